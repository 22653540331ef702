//! A fault's backlog that has come to a link with its slots. It waits beside the link's own packets, and uses the room that they leave.
//!
//! Later packets of those slots join it, so each slot stays in order. Each of those lets an older one go, as if it had gone
//! itself, so the queue grows only while the window is full.
//!
//! Nothing is shed from it. It is merged with the link's own packets if it fails to shrink, before any slot leaves
//! the link, and when the owner is fenced. So the rules for shedding, for moves and for successors never meet a side queue.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferry_wire::datagram::{Demand, ENTRY_BYTES, Label};
use ferry_wire::{SlotId, Time};

use super::Link;
use crate::overload::admission::{Credit, GRACE_RUNS_OUT};
use crate::overload::queue::{Queue, Waiting};
use crate::timing::{STALL, Timing};

/// Spare room is what the link has below this part of its window, so its own packets wait behind 8 ms of the backlog at the worker.
const WINDOW_DIVISOR: u32 = 4;
/// That is too little for a worker that is far away. One that still has time to spare after this long gets the whole window.
const BUSY_WITHIN: Duration = Duration::from_millis(100);
/// How far the queue may lag behind one that shrinks as fast as [grace runs out](GRACE_RUNS_OUT).
const LONGEST_LAG: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct SideQueue {
    slots: BTreeSet<SlotId>,
    /// These go first. There are no more than other links' windows had room for.
    numbered: VecDeque<Numbered>,
    numbered_bytes: usize,
    waiting: Queue,
    /// How many may go without waiting for spare room.
    due: u32,
    /// When slots last joined it, and how old its oldest packet then was.
    joined_at: Time,
    first_age: Duration,
}

/// A packet that another link has numbered.
struct Numbered {
    accepted_at: Time,
    /// When the oldest of this and all behind it was accepted.
    oldest: Time,
    is_unsent: bool,
    label: Label,
    packet: Box<[u8]>,
}

impl SideQueue {
    /// What its packets will take in the retransmit buffer.
    pub(super) fn bytes(&self) -> usize {
        self.numbered_bytes + self.waiting.bytes()
    }

    fn packets(&self) -> u32 {
        self.numbered.len() as u32 + self.waiting.packets()
    }

    /// When its oldest packet arrived. Never, if it has none.
    pub(super) fn oldest(&self) -> Time {
        let waiting = self.waiting.front().map_or(Time::NEVER, |it| it.arrived_at);
        self.numbered.front().map_or(waiting, |it| it.oldest.min(waiting))
    }

    /// Whether it still has packets that another link has kept.
    pub(super) fn has_moved_packets(&self) -> bool {
        self.oldest() <= self.joined_at
    }

    fn is_lagging(&self, now: Time) -> bool {
        now - self.oldest() + (now - self.joined_at).mul_f32(GRACE_RUNS_OUT) > self.first_age + LONGEST_LAG
    }

    pub(super) fn push_numbered(&mut self, accepted_at: Time, is_unsent: bool, label: Label, packet: &[u8]) {
        for before in self.numbered.iter_mut().rev().take_while(|it| it.oldest > accepted_at) {
            before.oldest = accepted_at;
        }
        self.numbered_bytes += ENTRY_BYTES + packet.len();
        let packet = packet.into();
        self.numbered.push_back(Numbered { accepted_at, oldest: accepted_at, is_unsent, label, packet });
    }

    /// Takes a packet that has just been read.
    pub fn push(&mut self, it: Waiting) {
        self.waiting.push(it);
        self.due += 1;
    }

    /// Takes the packets that waited on another link.
    pub(super) fn take_over(&mut self, packets: Queue) {
        self.waiting.merge(packets);
    }

    /// Has the link store the next packet that has a number. False if there is none.
    fn pass_numbered(&mut self, now: Time, link: &mut Link, timing: &Timing) -> bool {
        let Some(it) = self.numbered.pop_front() else { return false };
        self.numbered_bytes -= ENTRY_BYTES + it.packet.len();
        link.take_over(now, it.accepted_at, it.is_unsent, it.label, &it.packet, timing);
        true
    }
}

impl Link {
    /// A fault's backlog is about to come: the slot and the arrival of each packet. It gets a side queue, unless it is no more
    /// than an idle link has spare room for, or the link's own packets are a backlog or a flood too.
    pub fn expect_backlog(&mut self, now: Time, packets: &[(SlotId, Time)]) {
        let is_prompt = now - self.oldest_accepted() < STALL && !self.admission.is_flooded();
        let is_needed = self.side.is_some() || is_prompt && packets.len() > self.spare_window() as usize;
        if is_needed && self.address.is_some() {
            let side = self.side.get_or_insert_default();
            side.slots.extend(packets.iter().map(|&(slot, _)| slot));
            let oldest = packets.iter().map(|&(_, at)| at).fold(side.oldest(), Time::min);
            (side.joined_at, side.first_age) = (now, now - oldest);
            self.admission.allow_for_backlog(side.first_age);
        }
    }

    /// The side queue, if this slot's packets must go there.
    #[inline]
    pub fn side_queue_of(&mut self, slot: SlotId) -> Option<&mut SideQueue> {
        self.side.as_deref_mut().filter(|side| side.slots.contains(&slot))
    }

    /// Whether any packet waits for the window, in either queue.
    #[inline]
    pub fn has_waiting(&self) -> bool {
        self.admission.waiting_bytes() > 0 || self.side.is_some()
    }

    /// Those that have no number yet.
    pub fn waiting_packets(&self) -> u32 {
        self.admission.waiting_packets() + self.side.as_ref().map_or(0, |side| side.waiting.packets())
    }

    fn spare_window(&self) -> u32 {
        self.admission.window().div_ceil(WINDOW_DIVISOR)
    }

    /// Whether the next packet of this side queue may go.
    pub(super) fn has_room_for(&self, now: Time, side: &SideQueue) -> bool {
        let is_due = side.due > 0 || !self.admission.is_behind() && now >= side.joined_at + BUSY_WITHIN;
        self.admission.waiting_bytes() == 0
            && (self.queued_packets < self.spare_window()
                || is_due && self.admission.has_room(self.queued_packets, || Duration::MAX))
    }

    /// Stores as much of the side queue as the link has room for.
    pub(super) fn feed_side_queue(
        &mut self,
        now: Time,
        mut number: impl FnMut(&Waiting) -> Label,
        timing: &Timing,
    ) {
        let Some(mut side) = self.side.take() else { return };
        while side.packets() > 0 && self.has_room_for(now, &side) {
            side.due = side.due.saturating_sub(1);
            if !side.pass_numbered(now, self, timing)
                && let Some(it) = side.waiting.front()
            {
                self.push(it.arrived_at, number(&it), it.packet, timing);
                self.note_taken_over(it.arrived_at);
                self.mixed_until = now;
                side.waiting.pop();
            }
        }
        let is_lagging = side.is_lagging(now);
        self.side = (side.packets() > 0).then_some(side);
        if is_lagging {
            self.merge_side_queue(now, timing);
        }
    }

    /// From now on its packets are like any that have come from another link.
    pub fn merge_side_queue(&mut self, now: Time, timing: &Timing) {
        let Some(mut side) = self.side.take() else { return };
        while side.pass_numbered(now, self, timing) {}
        if side.waiting.packets() > 0 {
            self.take_over_waiting(now, side.waiting, Credit::default());
        }
    }

    /// A worker shares out its time by what the links have for it, and by how late that is. The link's grace is the
    /// backlog's, and must not cost its own packets their turn.
    #[inline]
    pub(super) fn with_side_queue(&self, demand: Demand) -> Demand {
        let Some(side) = &self.side else { return demand };
        let late_ms = demand.age_ms.try_into().unwrap_or(i16::MAX);
        Demand { packets: demand.packets + side.packets(), late_ms, is_waiting: true, ..demand }
    }
}
