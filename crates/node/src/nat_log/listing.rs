//! When each of a worker's slots next has its open flows listed in the log.
//!
//! A worker cannot know when the last owner of a slot listed it, so it takes that to be overdue. A flow therefore gets a line
//! every hour however often its slot moves and its instances restart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::survey::Ends;
use ferry_wire::{SlotId, Time};

const EVERY: Duration = Duration::from_hours(1);
/// A line that came sooner after a move could not be put in order with the last owner's, whose clock may differ.
const AFTER_MOVE: Duration = Duration::from_secs(30);
/// A step lists up to 512 flows, so a listing takes a small share of the queue and of the worker's time.
const STEP_EVERY: Duration = Duration::from_millis(100);
/// The same for a step that has found a few flows only.
const STEP_PER_FLOW: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Listing {
    due: BTreeMap<SlotId, Time>,
    /// The same, the earliest first.
    queue: BTreeSet<(Time, SlotId)>,
    /// The slot that is being listed, and where that goes on.
    under_way: Option<(SlotId, u32)>,
    step_at: Time,
}

impl Listing {
    /// Slots that are `inherited` come empty.
    pub fn add(&mut self, now: Time, slots: &[SlotId], inherited: bool) {
        self.remove(slots);
        slots.iter().for_each(|&slot| self.plan(slot, now + if inherited { EVERY } else { AFTER_MOVE }));
    }

    pub fn remove(&mut self, slots: &[SlotId]) {
        for &slot in slots {
            self.due.remove(&slot).into_iter().for_each(|at| _ = self.queue.remove(&(at, slot)));
            self.under_way.take_if(|it| it.0 == slot);
        }
    }

    fn plan(&mut self, slot: SlotId, at: Time) {
        self.due.insert(slot, at);
        self.queue.insert((at, slot));
    }

    /// Takes a step, if one is due. `read` gives some of a slot's flows from a place on, and the place of the rest.
    pub fn step(
        &mut self,
        now: Time,
        read: impl FnOnce(SlotId, u32) -> (Vec<Ends>, Option<u32>),
    ) -> Option<(SlotId, Vec<Ends>)> {
        let &(due_at, first) = self.queue.first().filter(|&&(at, _)| now >= at.max(self.step_at))?;
        let from = self.under_way.filter(|it| it.0 == first).map_or(0, |it| it.1);
        let (flows, rest) = read(first, from);
        self.step_at = now + STEP_EVERY.min(STEP_PER_FLOW * (10 + flows.len() as u32));
        self.under_way = rest.map(|from| (first, from));
        if rest.is_none() {
            self.remove(&[first]);
            self.plan(first, if now < due_at + EVERY { due_at } else { now } + EVERY);
        }
        Some((first, flows))
    }
}
