//! A fault's backlog that has come to a link with its slots. It waits beside the link's own packets, and uses the room that they leave.
//!
//! Later packets of those slots join it, so each slot stays in order. Nothing is shed from it. If it grows, the worker cannot
//! carry both, and it is merged with the link's own packets. So it is before any slot leaves the link, or its owner is
//! fenced, and the rules for those never meet a side queue.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferry_wire::datagram::{Demand, Label};
use ferry_wire::{SlotId, Time};

use super::Link;
use crate::overload::admission::Credit;
use crate::overload::queue::{Queue, Waiting};
use crate::timing::Timing;

/// It fills no more than this part of the window, so the link's own packets wait behind 15 ms of it at the worker.
const WINDOW_DIVISOR: u32 = 2;
/// It is merged if the link has had no room for it for this long.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct SideQueue {
    slots: BTreeSet<SlotId>,
    /// The entries of the packets that have numbers, from `start` on. For each, when it arrived and whether it is surely unsent.
    entries: Vec<u8>,
    start: usize,
    numbered: VecDeque<(Time, bool)>,
    /// No later than the oldest of those.
    numbered_since: Option<Time>,
    waiting: Queue,
    /// The fewest packets that it has had since slots last joined it.
    least: Option<u32>,
    fed_at: Time,
}

impl SideQueue {
    pub fn bytes(&self) -> usize {
        self.entries.len() - self.start + self.waiting.bytes()
    }

    fn packets(&self) -> u32 {
        self.numbered.len() as u32 + self.waiting.packets()
    }

    pub fn waiting_packets(&self) -> u32 {
        self.waiting.packets()
    }

    /// No later than the arrival of its oldest packet. Never, if it has none.
    pub fn oldest(&self) -> Time {
        let waiting = self.waiting.front().map(|it| it.arrived_at);
        waiting.into_iter().chain(self.numbered_since).min().unwrap_or(Time::NEVER)
    }

    /// Takes a packet that another link has numbered.
    pub fn push_numbered(&mut self, accepted_at: Time, is_unsent: bool, label: Label, packet: &[u8]) {
        label.write_entry(&mut self.entries, packet);
        self.numbered.push_back((accepted_at, is_unsent));
        self.numbered_since = Some(self.numbered_since.map_or(accepted_at, |it| it.min(accepted_at)));
    }

    /// Takes a packet that has just been read.
    pub fn push(&mut self, it: Waiting) {
        self.waiting.push(it);
    }

    /// Takes the packets that waited on another link.
    pub fn take_over(&mut self, packets: Queue) {
        self.waiting.merge(packets);
    }

    /// Has the link store the next packet that has a number. False if there is none.
    fn pass_numbered(&mut self, now: Time, link: &mut Link, timing: &Timing) -> bool {
        let Some((accepted_at, is_unsent)) = self.numbered.pop_front() else { return false };
        let mut rest = &self.entries[self.start..];
        let (label, packet) = Label::read_entry(&mut rest).expect("it wrote that entry");
        link.take_over(now, accepted_at, is_unsent, label, packet, timing);
        self.start = self.entries.len() - rest.len();
        if self.numbered.is_empty() {
            (self.entries, self.start, self.numbered_since) = (Vec::new(), 0, None);
        }
        true
    }
}

impl Link {
    /// These slots are about to bring a fault's backlog of so many packets. It gets a side queue, unless it fits the window.
    pub fn expect_backlog(&mut self, now: Time, slots: BTreeSet<SlotId>, packets: u32) {
        eprintln!("EXPECT {packets} {}", self.admission.window());
        if crate::x::x("NOSIDE") == 0 && packets > self.admission.window() && self.address.is_some() {
            let side = self.side.get_or_insert_default();
            side.slots.extend(slots);
            (side.least, side.fed_at, self.mixed_until) = (None, now, now);
        }
    }

    /// The side queue, if this slot's packets must go there.
    #[inline]
    pub fn side_queue_of(&mut self, slot: SlotId) -> Option<&mut SideQueue> {
        self.side.as_deref_mut().filter(|side| side.slots.contains(&slot))
    }

    /// Whether any packet has yet to be numbered, or is in the side queue.
    #[inline]
    pub fn has_waiting(&self) -> bool {
        self.admission.waiting_bytes() > 0 || self.side.is_some()
    }

    /// Those that have no number yet.
    pub fn waiting_packets(&self) -> u32 {
        self.admission.waiting_packets() + self.side.as_ref().map_or(0, |side| side.waiting_packets())
    }

    #[inline]
    pub(super) fn has_spare_room(&self) -> bool {
        self.admission.waiting_bytes() == 0
            && self.queued_packets < self.admission.window().div_ceil(WINDOW_DIVISOR)
    }

    /// Stores as much of the side queue as the link has spare room for.
    pub(super) fn feed_side_queue(
        &mut self,
        now: Time,
        mut number: impl FnMut(&Waiting) -> Label,
        timing: &Timing,
    ) {
        let Some(mut side) = self.side.take() else { return };
        while self.has_spare_room() && side.packets() > 0 {
            side.fed_at = now;
            if !side.pass_numbered(now, self, timing)
                && let Some(it) = side.waiting.front()
            {
                self.push(it.arrived_at, number(&it), it.packet, timing);
                self.note_taken_over(it.arrived_at);
                self.mixed_until = now;
                side.waiting.pop();
            }
        }
        let packets = side.packets();
        let least = side.least.map_or(packets, |least| least.min(packets));
        let is_stuck = packets - least > self.admission.window() || now - side.fed_at >= LONGEST_WAIT;
        side.least = Some(least);
        self.side = (packets > 0).then_some(side);
        if is_stuck { eprintln!("STUCK {packets} {least} {}", self.admission.window()); }
        if is_stuck || self.address.is_none() {
            self.merge_side_queue(now, timing);
        }
    }

    /// From now on its packets are like any that have come from another link.
    pub fn merge_side_queue(&mut self, now: Time, timing: &Timing) {
        let Some(mut side) = self.side.take() else { return };
        while side.pass_numbered(now, self, timing) {}
        if let Some(oldest) = side.waiting.front().map(|it| it.arrived_at) {
            self.take_over_waiting(now, side.waiting, Credit::of_backlog(now - oldest));
        }
    }

    /// A worker shares out its time by what the links have for it. It is not told that the side queue is late.
    #[inline]
    pub(super) fn with_side_queue(&self, demand: Demand) -> Demand {
        let Some(side) = &self.side else { return demand };
        Demand { packets: demand.packets + side.packets(), is_waiting: true, ..demand }
    }
}
