//! A party that has three quarters of a link's packets, and more than the link can carry, gets a queue of its own, so that nobody else waits behind it.
//!
//! A party is an address that the outside sends to, whatever sources it forges, or a named tenant. So all the packets of
//! one direction of a flow have the same party, and stay in order.
//!
//! The flood's packets take the room that the others leave, and only up to about a seventh of the window. That keeps the queue at
//! the worker short too, where no packet can overtake another. If other links keep that queue long, that would carry too
//! little. So the link may use all of its window for as long as it has under four fifths of the rate that the window stands for.

use std::time::Duration;

use ferry_wire::{Network, Side, Time};

use super::BUDGET;
use super::queue::{Queue, Sender, Waiting};
use crate::timing::before;

/// The part of the window that is kept from a flood.
const WITHHELD: f32 = 0.85;
/// The rest may be too little for a switch that waits for its core. So what is withheld is halved whenever the worker has had
/// time to spare beside a flood. From nothing it would grow back in this time.
const WITHHELD_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The worker says the same with every acknowledgement until it has measured again.
const HALVED_EVERY: Duration = Duration::from_millis(20);
/// The part of its window's rate that a link keeps, whatever is withheld.
const ASSURED: f32 = 0.8;
/// At first it keeps none, so that the queue which the flood has left at the worker is soon gone.
const ASSURED_AFTER: Duration = Duration::from_millis(120);
/// It may make up for so long a time in which it had less.
const CATCH_UP: Duration = Duration::from_millis(4);
/// A flood begins at this many times that rate.
const BEGINS_AT: f32 = 1.5;
/// Packets come in trains, so they are counted for this long at least.
const SHORTEST_COUNT: Duration = Duration::from_millis(4);
/// So many packets are counted at least before a flood is taken to have begun, and to have ended.
const LEAST_COUNTED: [u32; 2] = [32, 256];
/// And this part of those that wait, since a change sorts them all again.
const COUNTED_DIVISOR: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Party(Network, u32);

impl Party {
    fn of(sender: Sender, network: Network) -> Option<Self> {
        match network.side() {
            Side::Outside => Some(Self(network, sender.destination())),
            _ => network.named_tenant().map(|_| Self(network, 0)),
        }
    }
}

/// One of a link's two queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Ordinary,
    Flood,
}

/// The packets that wait for one link. Each lane is in order of arrival.
#[derive(Default)]
pub struct Lanes {
    pub ordinary: Queue,
    pub flood: Queue,
    /// All of its waiting packets are in the flood's lane, and nobody else's.
    party: Option<Party>,
    vote: Vote,
    /// The latest arrival of a packet that was counted, and what that was when the last flood ended.
    latest: Time,
    overtaken_until: Time,
    /// When the worker last had time to spare while the flood's packets waited, and what was then left of the withheld part.
    starved: Option<(Time, f32)>,
    /// From then on the link has had less than its [`ASSURED`] rate.
    owed_from: Time,
    began_at: Time,
}

/// The majority vote of Boyer and Moore, over the packets since the last decision.
#[derive(Default)]
struct Vote {
    candidate: Option<Party>,
    lead: u32,
    /// The candidate's packets, since it became that.
    own: u32,
    all: u32,
    since: Option<Time>,
}

impl Lanes {
    pub fn packets(&self) -> u32 {
        self.ordinary.packets() + self.flood.packets()
    }

    pub fn bytes(&self) -> usize {
        self.ordinary.bytes() + self.flood.bytes()
    }

    pub fn party(&self) -> Option<Party> {
        self.party
    }

    pub fn queue(&mut self, lane: Lane) -> &mut Queue {
        match lane {
            Lane::Ordinary => &mut self.ordinary,
            Lane::Flood => &mut self.flood,
        }
    }

    /// The oldest of all.
    #[inline]
    pub fn front(&self) -> Option<Waiting<'_>> {
        self.ordinary.front().into_iter().chain(self.flood.front()).min_by_key(|it| it.arrived_at)
    }

    pub fn lane_of(&self, sender: Sender, network: Network) -> Lane {
        if self.party.is_some() && self.party == Party::of(sender, network) {
            Lane::Flood
        } else {
            Lane::Ordinary
        }
    }

    pub fn push(&mut self, it: Waiting) {
        self.queue(self.lane_of(it.sender, it.side)).push(it);
    }

    /// Counts a packet that has just come to a link with this `window`.
    /// A flood ends once its party has under two thirds of them, or no longer needs a queue.
    pub fn count(
        &mut self,
        arrived_at: Time,
        sender: Sender,
        network: Network,
        (window, may_begin): (u32, bool),
    ) {
        self.latest = self.latest.max(arrived_at);
        // A flood draws answers, which must not hide it.
        if network == Network::BACKENDS {
            return;
        }
        let (party, packets, vote) = (Party::of(sender, network), self.packets(), &mut self.vote);
        if vote.lead == 0 && self.party.is_none() {
            (vote.candidate, vote.own) = (party, 0);
        }
        let is_own = party == self.party.or(vote.candidate);
        vote.lead = if is_own { vote.lead + 1 } else { vote.lead.saturating_sub(1) };
        (vote.own, vote.all) = (vote.own + u32::from(is_own), vote.all + 1);
        let span = arrived_at - *vote.since.get_or_insert(arrived_at);
        let least = LEAST_COUNTED[usize::from(self.party.is_some())];
        if vote.all < least.max(packets / COUNTED_DIVISOR) || span < SHORTEST_COUNT {
            return;
        }
        let Vote { candidate, own, all, .. } = std::mem::take(vote);
        let windows = own as f32 * BUDGET.div_duration_f32(span) / window.max(1) as f32;
        if self.party.is_some() && (3 * own < 2 * all || windows < 1.0 && self.flood.packets() == 0) {
            self.end();
        } else if 4 * own >= 3 * all && may_begin && windows > BEGINS_AT {
            self.begin(arrived_at, candidate);
        }
    }

    /// Gives a party the flood's lane, unless another has it.
    pub fn begin(&mut self, now: Time, party: Option<Party>) {
        if self.party.is_none() && party.is_some() {
            (self.party, self.vote, self.owed_from) = (party, Vote::default(), now + ASSURED_AFTER);
            self.began_at = now;
            let all = std::mem::take(&mut self.ordinary);
            self.merge(all);
        }
    }

    pub fn end(&mut self) {
        if self.party.take().is_some() {
            self.ordinary.merge(std::mem::take(&mut self.flood));
            self.overtaken_until = self.latest;
        }
    }

    /// Adds packets, each at its place in its lane.
    pub fn merge(&mut self, mut packets: Queue) {
        if self.party.is_some() {
            let mut flood = Queue::default();
            packets.give_up(|it| {
                let is_flood = self.lane_of(it.sender, it.side) == Lane::Flood;
                is_flood.then(|| flood.push(it)).is_some()
            });
            self.flood.merge(flood);
        }
        self.ordinary.merge(packets);
    }

    /// Offers each packet to `take`, oldest first, and forgets those that it takes.
    pub fn give_up(&mut self, mut take: impl FnMut(Waiting) -> bool) {
        let both = [&mut self.ordinary, &mut self.flood].map(std::mem::take);
        Queue::interleave(both, |it| {
            if !take(it) {
                self.push(it);
            }
        });
    }

    /// A waiting packet that came before this may have been overtaken by a later one.
    pub fn overtaken_until(&self) -> Time {
        if self.party.is_some() { Time::NEVER } else { self.overtaken_until }
    }

    pub fn note_idle_worker(&mut self, now: Time) {
        // It takes a while to notice that it is behind.
        if now - self.began_at < BUDGET {
            return;
        }
        if self.flood.packets() == 0 {
            self.end();
        } else if self.starved.is_none_or(|(at, _)| now - at >= HALVED_EVERY) {
            self.starved = Some((now, self.regrown(now) / 2.0));
        }
    }

    fn regrown(&self, now: Time) -> f32 {
        self.starved
            .map_or(1.0, |(at, left)| left + (now - at).div_duration_f32(WITHHELD_AGAIN_AFTER))
            .min(1.0)
    }

    /// A link with this `window` has numbered a packet.
    pub fn note_numbered(&mut self, now: Time, window: u32) {
        if self.party.is_some() && self.owed_from < now + BUDGET {
            let takes = BUDGET.div_f32(ASSURED * window.max(1) as f32);
            self.owed_from = self.owed_from.max(before(now, CATCH_UP)) + takes;
        }
    }

    pub fn is_owed_a_packet(&self, now: Time) -> bool {
        self.owed_from <= now
    }

    /// Ends a flood of which nothing has been shed. It may have been the backlog of this stall, which must be served in order,
    /// or its oldest packets would outlast their grace.
    pub fn note_stall(&mut self, shed_at: Option<Time>) {
        if shed_at < Some(self.began_at) {
            self.end();
        }
    }

    /// The part of the window that the flood may not use. The rest covers the link's `round_trip` twice.
    pub fn withheld(&self, now: Time, round_trip: Duration) -> f32 {
        (1.0 - 2.0 * round_trip.div_duration_f32(BUDGET)).clamp(0.0, WITHHELD) * self.regrown(now)
    }

    /// Frees the blocks that it has not needed since the last call. Returns all the bytes freed since then.
    pub fn shrink(&mut self) -> usize {
        self.ordinary.shrink() + self.flood.shrink()
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::{SlotId, TenantId};

    use super::*;

    /// Packet `n` arrived at that millisecond, from a source of its own.
    fn offer(lanes: &mut Lanes, numbers: std::ops::Range<u32>, to: impl Fn(u32) -> (Network, u32)) {
        for n in numbers {
            let ((side, destination), arrived_at) = (to(n), Time::ZERO + Duration::from_millis(n.into()));
            // A flow's SYN and its later segments are of two kinds.
            let sender = Sender { source: n, target: destination << 8 | (n % 7) };
            lanes.count(arrived_at, sender, side, (10, true));
            let (unread_for, slot) = (Duration::ZERO, SlotId(n));
            lanes.push(Waiting {
                arrived_at,
                unread_for,
                has_left_overload: false,
                slot,
                sender,
                side,
                packet: &[],
            });
        }
    }

    #[test]
    fn a_flood_takes_its_earlier_packets_along_and_they_return_to_their_places_when_it_ends() {
        let mut lanes = Lanes::default();
        offer(&mut lanes, 0..1000, |n| (Network::OUTSIDE, n % 4));
        assert_eq!(lanes.party, None);
        offer(&mut lanes, 1000..3000, |n| (Network::OUTSIDE, u32::from(n % 8 > 0)));
        assert_eq!([lanes.ordinary.packets(), lanes.flood.packets()], [750 + 250, 250 + 1750]);
        offer(&mut lanes, 3000..9000, |n| (Network::OUTSIDE, n % 4));
        assert_eq!(lanes.flood.packets(), 0);
        for n in 0..9000 {
            let it = lanes.front().unwrap();
            assert!(it.slot == SlotId(n) && (n >= 3000 || it.arrived_at < lanes.overtaken_until()));
            lanes.ordinary.pop();
        }
    }

    #[test]
    fn a_named_tenant_is_one_party_whatever_it_sends_to_and_the_backends_are_none() {
        for (network, in_flood) in [(TenantId(1).into(), 100), (Network::BACKENDS, 0)] {
            let mut lanes = Lanes::default();
            offer(&mut lanes, 0..100, |n| (network, n));
            assert_eq!(lanes.flood.packets(), in_flood);
        }
    }
}
