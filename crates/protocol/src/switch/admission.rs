//! Which packets a switch takes on for one worker, and which it sheds before they have a number.
//!
//! A saturated worker [says](crate::worker) what share to admit. It says the same to every switch, so all shed
//! alike without knowing of each other. Each chooses which packets make up the rest.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::packet::tcp::Flags;
use ferry_wire::packet::{Protocol, ipv4, tcp};

/// The reasons that a packet is shed under: it would open a connection, or belongs to one.
pub const NEW: &str = "new";
pub const OPEN: &str = "open";

/// What is offered is measured over at least this.
const RATE_OVER: Duration = Duration::from_millis(30);

pub struct Admission {
    /// Since `counted_since`.
    packets: u64,
    /// The share of what is offered that is to be shed, if the worker last said that it is saturated.
    excess: Option<f32>,
    /// How many packets should have been shed, and have not. See [`Priority`].
    debt: f32,
    /// Nothing is shed for a worker that has fallen silent, and may only have stalled.
    shed_until: Time,
    counted_since: Time,
    pub packets_per_s: u32,
    random: fastrand::Rng,
}

/// Any packet adds to the debt, and it is paid from the lowest priority that can keep it down.
#[derive(Clone, Copy)]
enum Priority {
    /// A SYN.
    Opens,
    Ordinary,
    /// A FIN or a reset. Without it, its flow would keep a record and a port for hours.
    Closes,
}

impl Admission {
    pub fn new(now: Time) -> Self {
        let random = fastrand::Rng::with_seed(now.as_nanos());
        Self {
            packets: 0,
            excess: None,
            debt: 0.0,
            shed_until: now,
            counted_since: now,
            packets_per_s: 0,
            random,
        }
    }

    /// The error is the reason that the packet is shed under.
    #[inline]
    pub fn offer(&mut self, now: Time, packet: &[u8]) -> Result<(), &'static str> {
        self.packets += 1;
        match self.excess {
            Some(excess) if excess > 0.0 && now < self.shed_until => {
                self.select(excess, Priority::of(packet))
            }
            _ => Ok(()),
        }
    }

    /// By chance, since any pattern could fall in step with some flow.
    #[cold]
    fn select(&mut self, excess: f32, priority: Priority) -> Result<(), &'static str> {
        let (spared_below, certain_at, reason) = match priority {
            Priority::Opens => (0.0, 1.0, NEW),
            Priority::Ordinary => (16.0, 32.0, OPEN),
            Priority::Closes => (32.0, 40.0, OPEN),
        };
        self.debt += excess;
        if self.debt <= spared_below + self.random.f32() * (certain_at - spared_below) {
            return Ok(());
        }
        self.debt -= 1.0;
        Err(reason)
    }

    /// Takes the worker's word: the share to `admit`, if it is saturated.
    pub fn handle_word(&mut self, admit: Option<f32>, until: Time) {
        (self.excess, self.shed_until) = (admit.map(|share| 1.0 - share), until);
        if self.excess.is_none_or(|excess| excess <= 0.0) {
            self.debt = 0.0;
        }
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

impl Priority {
    fn of(packet: &[u8]) -> Self {
        let segment = ipv4::split(packet).ok().filter(|(ip, ..)| ip.protocol == Protocol::Tcp as u8);
        match segment.and_then(|(.., segment)| tcp::split(segment).ok()).map(|(header, ..)| header.flags) {
            Some(flags) if flags.any(Flags::FIN | Flags::RST) => Self::Closes,
            Some(flags) if !flags.any(Flags::ACK) => Self::Opens,
            _ => Self::Ordinary,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shedding_ends_when_the_workers_word_runs_out() {
        let (mut admission, until) = (Admission::new(Time::ZERO), Time::ZERO + RATE_OVER);
        admission.handle_word(Some(0.5), until);
        let sheds = [Time::ZERO, until].map(|now| (0..1000).any(|_| admission.offer(now, &[]).is_err()));
        assert_eq!(sheds, [true, false]);
    }
}
