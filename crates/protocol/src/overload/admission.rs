//! Which packets a switch takes on for one worker, and which it sheds before they have a number.
//!
//! A saturated worker [says](crate::worker) what share to admit. It says the same to every switch, so all shed
//! alike without knowing of each other. Each chooses which packets make up the rest.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::datagram::Admit;
use ferry_wire::packet::tcp::Flags;
use ferry_wire::packet::{Protocol, ipv4, tcp};

/// The reasons that a packet is shed under: it would open a connection, or belongs to one.
pub const NEW: &str = "new";
pub const OPEN: &str = "open";

/// What is offered is measured over at least this.
const RATE_OVER: Duration = Duration::from_millis(30);
/// SYNs are shed first only while they are this share of the traffic. To shed fewer would save next to nothing, and
/// would shut out all new connections for as long as somebody's bulk TCP keeps the worker full.
const SYN_FLOOD_FROM: f32 = 1.0 / 16.0;
/// That share is an average over about this many packets.
const SYN_SHARE_OVER: f32 = 256.0;
/// In a flood, other packets are shed only once this much of the debt is unpaid, and all are at twice as much.
const SPARED_DEBT: f32 = 16.0;
/// And this much more of the traffic is left for later SYNs to pay. Each SYN that gets through brings more packets
/// a queue's length later, in waves that the SYNs of that moment cannot make up for.
const LEFT_TO_SYNS: Duration = Duration::from_millis(50);

pub struct Admission {
    /// Since `counted_since`.
    packets: u64,
    /// The share of what is offered that is to be shed, if the worker last said that it is saturated.
    excess: Option<f32>,
    /// How many packets should have been shed in this flood, and have not.
    debt: f32,
    /// As of the last time that it was shedding.
    syn_share: f32,
    /// Nothing is shed for a worker that has fallen silent, and may only have stalled.
    shed_until: Time,
    counted_since: Time,
    pub packets_per_s: u32,
    random: fastrand::Rng,
}

impl Admission {
    pub fn new(now: Time) -> Self {
        let random = fastrand::Rng::with_seed(now.as_nanos());
        Self {
            packets: 0,
            excess: None,
            debt: 0.0,
            syn_share: 0.0,
            shed_until: now,
            counted_since: now,
            packets_per_s: 0,
            random,
        }
    }

    /// A link may be younger than the packets that waited in the socket. They were not offered in its time.
    #[inline]
    pub fn count(&mut self, arrived_at: Time) {
        self.packets += u64::from(arrived_at >= self.counted_since);
    }

    /// The error is the reason that the packet is shed under.
    #[inline]
    pub fn offer(&mut self, now: Time, packet: &[u8]) -> Result<(), &'static str> {
        match self.excess {
            Some(excess) if excess > 0.0 && now < self.shed_until => self.select(excess, is_syn(packet)),
            _ => Ok(()),
        }
    }

    /// By chance, since any pattern could fall in step with some flow.
    #[cold]
    fn select(&mut self, excess: f32, is_syn: bool) -> Result<(), &'static str> {
        self.debt += excess;
        self.syn_share += (f32::from(is_syn) - self.syn_share) / SYN_SHARE_OVER;
        let chance = if self.syn_share < SYN_FLOOD_FROM {
            // A quiet link would take long to run up a debt, and hundreds of those overload a worker all the same.
            self.debt = 0.0;
            excess
        } else if is_syn {
            self.debt
        } else {
            let left_to_syns = self.packets_per_s as f32 * LEFT_TO_SYNS.as_secs_f32();
            (self.debt - left_to_syns) / SPARED_DEBT - 1.0
        };
        if self.random.f32() >= chance {
            return Ok(());
        }
        self.debt -= 1.0;
        Err(if is_syn { NEW } else { OPEN })
    }

    /// Takes the worker's word: the share to `admit`, if it is saturated. That `lasts` so long, less its age.
    pub fn handle_word(&mut self, now: Time, admit: Option<Admit>, lasts: Duration) {
        self.excess = admit.map(|admit| 1.0 - admit.share);
        self.shed_until = now + lasts.saturating_sub(admit.map_or(lasts, |admit| admit.age));
        if self.excess.is_none_or(|excess| excess <= 0.0) {
            self.debt = 0.0;
        }
    }

    /// Whether the last word was to shed, and has run out.
    #[inline]
    pub fn has_lapsed(&self, now: Time) -> bool {
        self.excess.is_some_and(|excess| excess > 0.0) && now >= self.shed_until
    }

    #[inline]
    pub fn is_saturated(&self) -> bool {
        self.excess.is_some()
    }

    pub fn measure(&mut self, now: Time) {
        let span = now - self.counted_since;
        if span >= RATE_OVER {
            self.packets_per_s = (std::mem::take(&mut self.packets) as f32 / span.as_secs_f32()) as u32;
            self.counted_since = now;
        }
    }
}

/// Nothing is spared for its flags: a switch cannot tell whether a packet has a flow, so anyone could claim that.
fn is_syn(packet: &[u8]) -> bool {
    let segment = ipv4::split(packet).ok().filter(|(ip, ..)| ip.protocol == Protocol::Tcp as u8);
    let header = segment.and_then(|(.., segment)| tcp::split(segment).ok());
    header.is_some_and(|(header, ..)| header.flags.any(Flags::SYN) && !header.flags.any(Flags::ACK))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shedding_ends_when_the_workers_word_runs_out() {
        let (mut admission, until) = (Admission::new(Time::ZERO), Time::ZERO + RATE_OVER);
        admission.handle_word(Time::ZERO, Some(Admit { share: 0.5, age: RATE_OVER }), RATE_OVER * 2);
        let sheds = [Time::ZERO, until].map(|now| (0..1000).any(|_| admission.offer(now, &[]).is_err()));
        assert_eq!(sheds, [true, false]);
    }

    fn segment(flags: u8) -> [u8; 40] {
        let mut packet = [0; 40];
        (packet[0], packet[3], packet[8], packet[9]) = (0x45, 40, 64, Protocol::Tcp as u8);
        (packet[32], packet[33]) = (5 << 4, flags);
        packet
    }

    const SYN: u8 = 0x02;
    const RESET: u8 = 0x04;
    const ACK: u8 = 0x10;

    /// The percentages that are shed of ACKs, and of packets with `flags` that come as one in `every`.
    fn shed(admit: f32, flags: u8, every: u32) -> [u32; 2] {
        let mut admission = Admission::new(Time::ZERO);
        admission.handle_word(Time::ZERO, Some(Admit { share: admit, age: Duration::ZERO }), RATE_OVER);
        let mut shed = [0; 2];
        for turn in 0..10_000 * every {
            let is_other = turn % every == 0;
            let packet = segment(if is_other { flags } else { ACK });
            shed[usize::from(is_other)] += u32::from(admission.offer(Time::ZERO, &packet).is_err());
        }
        [shed[0] / (every - 1) / 100, shed[1] / 100]
    }

    #[test]
    fn a_flood_of_resets_does_no_more_harm_than_any_other() {
        let shed = shed(0.6, RESET, 2);
        assert!(shed.iter().all(|percent| (38..=42).contains(percent)), "{shed:?}");
    }

    #[test]
    fn a_flood_of_syns_bears_all_of_the_loss() {
        assert!(matches!(shed(0.8, SYN, 3), [0, 59..=60]));
    }

    #[test]
    fn a_slight_overload_lets_most_new_connections_through() {
        assert!(matches!(shed(0.97, SYN, 100), [2..=3, 2..=3]));
    }
}
