//! Where a link meets [overload control](crate::overload): packets take their numbers as the worker's window allows.

use std::time::Duration;

use ferry_wire::datagram::{Admit, Demand, Label};
use ferry_wire::{Network, Time};

use super::Link;
use crate::link::store::RetransmitBuffer;
use crate::overload::admission::early::{self, Gate};
use crate::overload::admission::{Credit, Lag};
use crate::overload::flood::Lane;
use crate::overload::queue::{Queue, Waiting};
use crate::overload::shortage::Shortage;
use crate::timing::Timing;

impl Link {
    /// Has the packets that have just been read counted, if they may be part of a flood.
    #[inline]
    pub fn watch<'a>(&mut self, packets: impl Iterator<Item = (Time, Network, &'a [u8])>, timing: &Timing) {
        if self.admission.is_watched(self.queued_packets, timing) {
            self.admission.count(packets);
        }
    }

    /// Whether a packet that has just been read may be numbered at once. It may pass a flood.
    #[inline]
    pub fn is_open_to(&mut self, now: Time, arrived_at: Time, network: Network, packet: &[u8]) -> bool {
        if !self.admission.is_flooded() {
            return self.admission.waiting_bytes() == 0 && self.has_room(|| now - arrived_at);
        }
        let is_open = self.admission.passes_flood(network, packet) && self.has_room(|| now - arrived_at);
        if is_open {
            self.admission.note_numbered(now);
        }
        is_open
    }

    #[inline]
    fn has_room(&self, age: impl FnOnce() -> Duration) -> bool {
        self.admission.has_room(self.queued_packets, age)
    }

    /// Whether a packet waits that could be numbered now.
    #[inline]
    pub fn may_admit(&self, now: Time) -> bool {
        self.admission.waiting_bytes() > 0 && self.lane_with_room(now).is_some()
            || self.side.as_ref().is_some_and(|side| self.has_room_for(now, side))
    }

    /// What waits for an owner that is fenced stays where it is, until its slots have new owners.
    fn lane_with_room(&self, now: Time) -> Option<Lane> {
        let (lane, has_room) = self.admission.next_lane(now, self.queued_packets)?;
        (has_room && self.address.is_some()).then_some(lane)
    }

    /// Takes the window that comes with an acknowledgement.
    #[inline]
    pub(super) fn handle_admit(&mut self, now: Time, admit: Option<Admit>) {
        let lag = || Lag {
            oldest: self.oldest_accepted(),
            has_stalled: self.catch_up.is_under_way(now),
            took_over_at: Some(self.mixed_until).filter(|&at| self.catch_up.is_surging(at)),
        };
        let lag = self.admission.needs_lag(now, self.queued_packets).then(lag);
        self.admission.handle_admit(now, admit, self.queued_packets, lag);
    }

    /// Takes the window that comes with a request for a lease. A link that has packets goes by their acks, which are in order.
    pub fn handle_idle_admit(&mut self, now: Time, admit: Option<Admit>) {
        if self.stored_bytes() == 0 {
            self.handle_admit(now, admit);
        }
    }

    /// Whether [`Self::review`] has anything to look at.
    #[inline]
    pub fn may_lag(&self, now: Time) -> bool {
        self.admission.may_lag(now, self.queued_packets)
    }

    /// Returns whether it now [sheds early](early).
    pub fn review(&mut self, now: Time, shortage: &Shortage) -> bool {
        let times = [self.oldest_accepted(), self.mixed_until];
        let shares_host = self.has_ring() || self.address.is_some_and(|it| shortage.may_starve(it.ip()));
        self.admission.review(now, (shortage, shares_host), self.queued_packets, times)
            && self.side.is_none()
            && self.address.is_some()
    }

    /// None unless it sheds early. It first looks for room that the worker has made in its ring.
    pub fn gate(&mut self, now: Time, (store, timing): (&RetransmitBuffer, &Timing)) -> Option<Gate<'_>> {
        if self.side.is_some() {
            return None;
        }
        if !self.has_unpublished() {
            self.collect_receipts(now, store, timing);
        }
        self.admission.gate(now, self.queued_packets, self.oldest_unprocessed())
    }

    /// Sheds the waiting packets that are past their deadlines, and numbers those for which there is room. If it sheds early,
    /// it is given the `shortage` that is the cause.
    pub fn admit(
        &mut self,
        now: Time,
        shortage: Option<&Shortage>,
        (store, timing): (&RetransmitBuffer, &Timing),
        mut number: impl FnMut(&Waiting) -> Label,
        mut shed: impl FnMut(&Waiting, &'static str),
    ) {
        let store_used = self.stored_bytes() as f32 / store.limit(self.stored_bytes()).max(1) as f32;
        self.admission.expire_held(now);
        self.admission.measure(now);
        let mut left = early::PACKETS_PER_TURN;
        loop {
            let spared = match shortage {
                None => self.admission.shed(now, (store_used, self.queued_packets), &mut shed),
                Some(shortage) => {
                    left -= self.admission.shed_overdue(now, shortage, left, &mut shed);
                    None
                }
            };
            let with_room = self.lane_with_room(now);
            let Some(lane) = with_room.or(spared) else { return self.feed_side_queue(now, number, timing) };
            self.admit_oldest(lane, with_room.is_some(), &mut number, timing);
            self.admission.note_numbered(now);
        }
    }

    fn admit_oldest(
        &mut self,
        lane: Lane,
        has_room: bool,
        number: impl FnOnce(&Waiting) -> Label,
        timing: &Timing,
    ) {
        let mut backlog = self.admission.lend();
        backlog.spared = if has_room { 0 } else { backlog.spared + 1 };
        let overtaken_until = backlog.lanes.overtaken_until();
        if let Some(it) = backlog.lanes.queue(lane).front() {
            self.push(it.arrived_at, number(&it), it.packet, timing);
            if it.arrived_at < self.mixed_until {
                self.note_taken_over(it.arrived_at);
            } else if it.arrived_at < overtaken_until {
                self.taken_over.push(self.origin(self.bundles.len()).bundle, it.arrived_at);
            }
        }
        self.admission.pop(backlog, lane);
    }

    /// Some slots have come from another link. Their packets that had no number yet go on waiting here.
    pub fn take_over_waiting(&mut self, now: Time, packets: Queue, credit: Credit) {
        if let Some(side) = packets.front().and_then(|it| self.side_queue_of(it.slot)) {
            return side.take_over(packets);
        }
        self.admission.take_over(now, packets, credit);
        self.mixed_until = now;
    }

    /// What the worker is told with each bundle.
    #[inline]
    pub(super) fn demand(&self, now: Time) -> Demand {
        self.with_side_queue(self.admission.demand(now, self.queued_packets, self.oldest_unprocessed()))
    }

    /// When the oldest numbered packet arrived. What a move has set aside does not wait for this worker.
    #[inline]
    fn oldest_unprocessed(&self) -> Time {
        let oldest = self.stored().find(|it| !it.set_aside).map_or(Time::NEVER, |it| it.accepted_at);
        oldest.min(self.oldest_unread_in_ring())
    }
}
