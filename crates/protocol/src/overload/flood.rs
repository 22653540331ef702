//! A party that has most of a link's packets, and more than the link can carry, gets a queue of its own, so that nobody else waits behind it.
//!
//! A party is an address that the outside sends to, whatever sources it forges, or a named tenant. So all the packets of
//! one direction of a flow have the same party, and stay in order.
//!
//! Nobody may be starved for being the largest of the light senders. So a party is no flood if the backends' answers far
//! outnumber its packets, or if the others do not fit the link without it and have as many waiting.
//!
//! The flood's packets take the room that the others leave, and only up to a tenth of the window. That keeps the queue at
//! the worker short too, where no packet can overtake another. If other links keep that queue long, that would carry too
//! little. So the link may use all of its window for as long as it has under four fifths of the rate that the window stands for.

use std::time::Duration;

use ferry_wire::{Network, Side, Time};

use super::BUDGET;
use super::queue::{Queue, Waiting};
use crate::timing::before;

/// The part of the window that a flood may use.
const LEAST_PART: f32 = 0.1;
/// That may be too little for a switch that waits for its core. So it doubles whenever the worker has had time to spare
/// beside a flood, and halves again in this time.
const HALF_LIFE: Duration = Duration::from_millis(200);
/// The worker says the same with every acknowledgement until it has measured again.
const DOUBLES_EVERY: Duration = Duration::from_millis(20);
/// The part of its window's rate that a link keeps, whatever is withheld.
const ASSURED: f32 = 0.8;
/// It must first fall short by this much time. So the queue that the flood's start leaves at the worker is soon gone, and a stall leaves none.
const ASSURED_AFTER: Duration = Duration::from_millis(120);
/// It may make up for so long a time in which it had less.
const CATCH_UP: Duration = Duration::from_millis(4);
/// A flood begins at this many times that rate, or else once packets are shed.
const BEGINS_AT: f32 = 1.5;
/// A short count must exceed that by so many times its root.
const CHANCE: f32 = 1.5;
/// Windows swing from one link to another while a worker is behind, so that rate goes by their mean over about this long.
const USUAL_OVER: Duration = Duration::from_millis(100);
/// Packets are being shed if one has been within this time.
const SHEDDING_WITHIN: Duration = Duration::from_millis(100);
/// A flood that has been shed keeps its queue for so long afterwards. While its slots move, it may fit for a time on every link.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// A stall does not end one that was shed within this time before.
const OUTLASTS_STALL_FOR: Duration = Duration::from_secs(1);
/// Packets come in trains, so they are counted for this long at least.
const SHORTEST_COUNT: Duration = Duration::from_millis(4);
/// A party with half of the packets gains the first of these [leads](Vote::lead) by chance less than once in a million packets.
/// The others gain the second no more often over a party with three quarters.
const BEGINS_WITH_LEAD: u32 = 24;
const ENDS_WITH_LEAD: u32 = 64;
/// A smaller flood is in no hurry, and must be surer. A link that holds one back alone loses some of its part of the worker.
const SURE_LEAD: u32 = 256;
/// A change sorts all waiting packets again, so it also takes a lead of this part of those.
const LEAD_DIVISOR: u32 = 16;

/// A flood draws answers, which must not hide it. But it begins only with so many for each of its packets, and ends with more.
const BEGINS_WITH_ANSWERS: u32 = 2;
const ENDS_WITH_ANSWERS: u32 = 3;
/// After the others have overloaded the link by themselves, nobody is taken for a flood for this long.
const NO_FLOOD_FOR: Duration = Duration::from_secs(1);

/// Its network, and for the outside the address that it sends to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Party(Network, u128);

impl Party {
    #[inline]
    fn of(network: Network, packet: &[u8]) -> Option<Self> {
        let address = match network.side() {
            Side::Outside if packet.first()? >> 4 == 4 => {
                u32::from_be_bytes(*packet.get(16..)?.first_chunk()?).into()
            }
            Side::Outside => u128::from_be_bytes(*packet.get(24..)?.first_chunk()?),
            _ => network.named_tenant().map(|_| 0)?,
        };
        Some(Self(network, address))
    }
}

/// What a link knows of a flood. It goes with the packets of slots that move.
#[derive(Clone, Copy)]
pub struct Flood {
    party: Party,
    shed_at: Option<Time>,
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
    pub flooded: Queue,
    /// All of its party's waiting packets are in the flood's lane, and nobody else's.
    flood: Option<Flood>,
    began_at: Time,
    /// See [`NO_FLOOD_FOR`].
    no_flood_until: Time,
    vote: Vote,
    /// See [`USUAL_OVER`].
    usual_window: f32,
    /// The latest arrival of a packet that was counted, and what that was when the last flood ended.
    latest: Time,
    overtaken_until: Time,
    /// When a packet of either lane was last shed.
    shed_at: Option<Time>,
    /// The SYNs that have lately been shed, less the other packets, within bounds.
    syn_lead: u8,
    /// When the worker last had time to spare while the flood's packets waited, and the part of the window that the flood then got.
    starved: Option<(Time, f32)>,
    /// From then on the link has had less than its [`ASSURED`] rate.
    owed_from: Time,
}

/// The majority vote of Boyer and Moore, with weights.
#[derive(Default)]
struct Vote {
    candidate: Option<Party>,
    /// The candidate's packets less three times the others', which grows if it has over three quarters of all.
    /// In a flood it is twice the others' less the flood's, which grows if that has under two thirds.
    lead: u32,
    /// The candidate's packets, and when the first of them came.
    own: u32,
    since: Time,
    /// The backends' packets since then. In a flood, by how many they have lately exceeded what it could draw.
    answers: u32,
}

impl Lanes {
    pub fn packets(&self) -> u32 {
        self.ordinary.packets() + self.flooded.packets()
    }

    pub fn bytes(&self) -> usize {
        self.ordinary.bytes() + self.flooded.bytes()
    }

    pub fn flood(&self) -> Option<Flood> {
        self.flood
    }

    pub fn shed_at(&self) -> Option<Time> {
        self.shed_at
    }

    pub fn queue(&mut self, lane: Lane) -> &mut Queue {
        match lane {
            Lane::Ordinary => &mut self.ordinary,
            Lane::Flood => &mut self.flooded,
        }
    }

    /// The oldest of all.
    #[inline]
    pub fn front(&self) -> Option<Waiting<'_>> {
        self.ordinary.front().into_iter().chain(self.flooded.front()).min_by_key(|it| it.arrived_at)
    }

    pub fn lane_of(&self, network: Network, packet: &[u8]) -> Lane {
        match self.flood {
            Some(flood) if Party::of(network, packet) == Some(flood.party) => Lane::Flood,
            _ => Lane::Ordinary,
        }
    }

    pub fn push(&mut self, it: Waiting) {
        self.queue(self.lane_of(it.side, it.packet)).push(it);
    }

    /// Counts a packet that has just come to a link with this `window`.
    #[inline]
    pub fn count(
        &mut self,
        (arrived_at, network, packet): (Time, Network, &[u8]),
        window: u32,
        may_begin: bool,
    ) {
        self.latest = self.latest.max(arrived_at);
        let (party, least_lead, vote) =
            (Party::of(network, packet), self.packets() / LEAD_DIVISOR, &mut self.vote);
        if network == Network::BACKENDS {
            vote.answers = vote.answers.saturating_add(1);
            if self.flood.is_some() && vote.answers >= least_lead.max(SURE_LEAD) {
                self.end();
            }
        } else if let Some(flood) = self.flood {
            if party == Some(flood.party) {
                vote.lead = vote.lead.saturating_sub(1);
                vote.answers = vote.answers.saturating_sub(ENDS_WITH_ANSWERS);
            } else {
                vote.lead += 2;
            }
            if vote.lead >= least_lead.max(ENDS_WITH_LEAD) {
                self.end();
            }
        } else if vote.lead == 0 {
            *vote = Vote { candidate: party, lead: 1, own: 1, since: arrived_at, answers: 0 };
        } else if party != vote.candidate {
            vote.lead = vote.lead.saturating_sub(3);
        } else {
            (vote.lead, vote.own) = (vote.lead + 1, vote.own + 1);
            if vote.lead >= least_lead.max(BEGINS_WITH_LEAD) && arrived_at >= vote.since + SHORTEST_COUNT {
                self.decide(arrived_at, window, may_begin);
            }
        }
    }

    /// The candidate has won the vote. It is a flood if the link cannot carry it.
    #[cold]
    fn decide(&mut self, now: Time, window: u32, may_begin: bool) {
        let Vote { candidate, lead, own, since, answers } = self.vote;
        if answers / BEGINS_WITH_ANSWERS > own || now < self.no_flood_until {
            self.vote = Vote::default();
            return;
        }
        let windows =
            own as f32 * BUDGET.div_duration_f32(now - since) / self.usual_window.max(window.max(1) as f32);
        let shed_at = self.shed_at.filter(|&at| now - at < SHEDDING_WITHIN);
        // A count varies by about its root, so a link that just fits its window has such bursts by chance. The count then goes on.
        let is_over = may_begin && windows > BEGINS_AT;
        let is_sure = lead >= SURE_LEAD || windows * (1.0 - CHANCE / (own as f32).sqrt()) > BEGINS_AT;
        if is_over && is_sure || shed_at.is_some() && lead >= SURE_LEAD {
            self.begin(now, candidate.map(|party| Flood { party, shed_at }));
        }
        if shed_at.is_none() && (is_sure || !is_over) || lead >= SURE_LEAD {
            self.vote = Vote::default();
        }
    }

    fn was_shed_within(&self, span: Duration, now: Time) -> bool {
        self.flood.and_then(|it| it.shed_at).is_some_and(|at| now - at < span)
    }

    /// Gives a flood its lane, unless another has it.
    pub fn begin(&mut self, now: Time, flood: Option<Flood>) {
        match (&mut self.flood, flood) {
            (None, Some(_)) => {
                (self.flood, self.began_at, self.owed_from) = (flood, now, now + ASSURED_AFTER);
                self.vote = Vote::default();
                let all = std::mem::take(&mut self.ordinary);
                self.merge(all);
            }
            (Some(own), Some(flood)) if own.party == flood.party => {
                own.shed_at = own.shed_at.max(flood.shed_at)
            }
            _ => {}
        }
    }

    /// Puts all packets in the ordinary lane.
    pub fn end(&mut self) {
        if self.flood.take().is_some() {
            self.ordinary.merge(std::mem::take(&mut self.flooded));
            (self.overtaken_until, self.vote, self.syn_lead) = (self.latest, Vote::default(), 0);
        }
    }

    /// Adds packets, each at its place in its lane.
    pub fn merge(&mut self, mut packets: Queue) {
        if self.flood.is_some() {
            let mut flooded = Queue::default();
            packets.give_up(|it| {
                let is_flood = self.lane_of(it.side, it.packet) == Lane::Flood;
                is_flood.then(|| flooded.push(it)).is_some()
            });
            self.flooded.merge(flooded);
        }
        self.ordinary.merge(packets);
    }

    /// Offers each packet that arrived `since` then to `take`, oldest first, and forgets those that it takes.
    pub fn give_up(&mut self, since: Time, take: impl FnMut(Waiting) -> bool) {
        self.ordinary.give_up_with(&mut self.flooded, since, take);
    }

    /// A waiting packet that came before this may have been overtaken by a later one.
    pub fn overtaken_until(&self) -> Time {
        if self.flood.is_some() { Time::NEVER } else { self.overtaken_until }
    }

    pub fn note_shed(&mut self, now: Time, syns: u32, others: u32) {
        self.shed_at = Some(now);
        self.syn_lead = (u32::from(self.syn_lead) + syns).saturating_sub(others).min(u8::MAX.into()) as u8;
        self.flood.iter_mut().for_each(|flood| flood.shed_at = Some(now));
    }

    /// The ordinary lane has had to shed. A flood gets nothing while that lasts, which is fair only to the heaviest party.
    pub fn note_ordinary_shed(&mut self, now: Time) {
        if self.flood.is_some() && self.ordinary.packets() > self.flooded.packets() {
            self.no_flood_until = now + NO_FLOOD_FOR;
            self.end();
        }
    }

    /// Whether shedding SYNs is enough. The flooded address's open flows are then no part of the excess, and may use the whole window.
    pub fn sheds_mostly_syns(&self) -> bool {
        self.syn_lead > u8::MAX / 2
    }

    /// The link has had this `window` for so long.
    #[inline]
    pub fn note_window(&mut self, window: u32, span: Duration) {
        let weight = if self.usual_window == 0.0 { 1.0 } else { span.div_duration_f32(USUAL_OVER).min(1.0) };
        self.usual_window += weight * (window as f32 - self.usual_window);
    }

    /// The worker has acknowledged something, and says whether it `is_idle`. A flood ends once it no longer needs a queue.
    #[inline]
    pub fn note_ack(&mut self, now: Time, is_idle: bool) {
        // A worker takes a while to notice that it is behind.
        if self.flood.is_none() || now - self.began_at < BUDGET {
            return;
        }
        if self.flooded.packets() == 0 {
            if !self.was_shed_within(REMEMBERED_FOR, now) {
                self.end();
            }
        } else if is_idle && self.starved.is_none_or(|(at, _)| now - at >= DOUBLES_EVERY) {
            self.starved = Some((now, (2.0 * self.part(now)).min(1.0)));
        }
    }

    fn part(&self, now: Time) -> f32 {
        let left = |(at, part): (Time, f32)| part / (1.0 + (now - at).div_duration_f32(HALF_LIFE));
        self.starved.map_or(0.0, left).max(LEAST_PART)
    }

    /// A stall has kept packets waiting since then. Unless the flood was being shed before, it may be no more than that
    /// backlog. That must be served in order, or its oldest packets would outlast their grace.
    pub fn note_stall(&mut self, since: Time) {
        if !self.was_shed_within(OUTLASTS_STALL_FOR, since) {
            self.end();
        }
    }

    /// A link with this `window` has numbered a packet.
    pub fn note_numbered(&mut self, now: Time, window: u32) {
        if self.flood.is_some() && self.owed_from < now + ASSURED_AFTER {
            let takes_ns = BUDGET.as_nanos() as f32 / (ASSURED * window.max(1) as f32);
            self.owed_from =
                self.owed_from.max(before(now, CATCH_UP)) + Duration::from_nanos(takes_ns as u64);
        }
    }

    /// Whether the link has had less than its [`ASSURED`] rate.
    pub fn is_owed_a_packet(&self, now: Time) -> bool {
        self.owed_from <= now
    }

    /// The part of the window that the flood may not use. The rest covers the link's round trip twice.
    pub fn withheld(&self, now: Time, round_trip_us: u32) -> f32 {
        1.0 - (2.0 * round_trip_us as f32 / BUDGET.as_micros() as f32).clamp(self.part(now), 1.0)
    }

    /// Frees the blocks that it has not needed since the last call. Returns all the bytes freed since then.
    pub fn shrink(&mut self) -> usize {
        self.ordinary.shrink() + self.flooded.shrink()
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::{SlotId, TenantId};

    use super::*;
    use crate::overload::queue::Sender;

    /// Packet `n` arrived at that millisecond, from a source of its own.
    fn offer(lanes: &mut Lanes, numbers: std::ops::Range<u32>, to: impl Fn(u32) -> (Network, u32)) {
        for n in numbers {
            let ((side, destination), arrived_at) = (to(n), Time::ZERO + Duration::from_millis(n.into()));
            let packet =
                &[[0x45, 0, 0, 0], [0; 4], [0; 4], n.to_be_bytes(), destination.to_be_bytes()].concat();
            lanes.count((arrived_at, side, packet), 10, true);
            let (unread_for, slot, sender) = (Duration::ZERO, SlotId(n), Sender::of(packet, 0));
            lanes.push(Waiting {
                arrived_at,
                unread_for,
                has_left_overload: false,
                slot,
                sender,
                side,
                packet,
            });
        }
    }

    #[test]
    fn a_flood_takes_its_earlier_packets_along_and_they_return_to_their_places_when_it_ends() {
        let mut lanes = Lanes::default();
        offer(&mut lanes, 0..1000, |n| (Network::OUTSIDE, n % 4));
        assert!(lanes.flood.is_none());
        offer(&mut lanes, 1000..3000, |n| (Network::OUTSIDE, u32::from(n % 8 > 0)));
        assert_eq!([lanes.ordinary.packets(), lanes.flooded.packets()], [750 + 250, 250 + 1750]);
        offer(&mut lanes, 3000..9000, |n| (Network::OUTSIDE, n % 4));
        assert_eq!(lanes.flooded.packets(), 0);
        for n in 0..9000 {
            let it = lanes.front().unwrap();
            assert!(it.slot == SlotId(n) && (n >= 3000 || it.arrived_at < lanes.overtaken_until()));
            lanes.ordinary.pop();
        }
    }

    #[test]
    fn the_syns_that_were_shed_in_one_flood_say_nothing_of_the_next() {
        let mut lanes = Lanes::default();
        offer(&mut lanes, 0..100, |_| (Network::OUTSIDE, 1));
        lanes.note_shed(Time::ZERO, 1000, 10);
        assert!(lanes.sheds_mostly_syns());
        offer(&mut lanes, 100..300, |_| (Network::OUTSIDE, 2));
        assert!(lanes.flooded.packets() == 200 && !lanes.sheds_mostly_syns());
    }

    #[test]
    fn the_clients_of_backends_that_overload_a_link_are_no_flood() {
        let mostly_answers =
            |n: u32| (if n.is_multiple_of(10) { Network::OUTSIDE } else { Network::BACKENDS }, 1);
        let mut lanes = Lanes::default();
        lanes.note_shed(Time::ZERO + Duration::from_secs(60), 0, 10);
        offer(&mut lanes, 0..20_000, mostly_answers);
        assert!(lanes.flood.is_none(), "they have been taken for one");
        offer(&mut lanes, 20_000..30_000, |n| {
            (if n % 2 == 0 { Network::OUTSIDE } else { Network::BACKENDS }, 1)
        });
        assert!(lanes.flood.is_some(), "a flood is hidden by its answers");
        offer(&mut lanes, 30_000..40_000, mostly_answers);
        assert!(lanes.flood.is_none(), "they are still taken for the flood that has stopped");
    }

    #[test]
    fn a_flood_loses_its_lane_once_a_longer_queue_of_others_is_shed() {
        for (answers_in_five, keeps_lane) in [(2, true), (3, false)] {
            let to = |n: u32| (if n % 5 < answers_in_five { Network::BACKENDS } else { Network::OUTSIDE }, 1);
            let mut lanes = Lanes::default();
            offer(&mut lanes, 0..50, |_| (Network::OUTSIDE, 1));
            offer(&mut lanes, 50..1000, to);
            assert!(lanes.flood.is_some());
            lanes.note_ordinary_shed(lanes.latest);
            offer(&mut lanes, 1000..1500, |_| (Network::OUTSIDE, 1));
            assert_eq!(lanes.flood.is_some(), keeps_lane);
        }
    }

    #[test]
    fn a_named_tenant_is_one_party_whatever_it_sends_to_and_the_backends_are_none() {
        for (network, in_flood) in [(TenantId(1).into(), 100), (Network::BACKENDS, 0)] {
            let mut lanes = Lanes::default();
            offer(&mut lanes, 0..100, |n| (network, n));
            assert_eq!(lanes.flooded.packets(), in_flood);
        }
    }
}
