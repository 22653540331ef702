//! What a switch knows of the abandoned packets of one link.

use ferry_wire::{SlotId, Time};
use foldhash::{HashMap, HashSet};

use crate::link::sender::Link;
use crate::overload::admission::Admission;
use crate::overload::queue::Waiting;
use crate::timing::Timing;

/// A turn drops so many.
pub(super) const PACKETS_PER_TURN: usize = 4096;

/// So many of a dead owner's old packets are looked through as each successor speaks. A large tier has dozens of successors, and
/// hundreds of switches may do that on one host at the same moment.
fn most_looked_through(timing: &Timing) -> usize {
    if timing.is_large { 128 } else { PACKETS_PER_TURN }
}

/// Which of one link's packets are abandoned.
#[derive(Default)]
pub struct Abandoned {
    /// Those of each slot that arrived before then.
    pub(super) before: HashMap<SlotId, Time>,
    /// The slots whose successors have yet to be told of the loss.
    pub(super) untold: HashSet<SlotId>,
    /// No more are dropped before then.
    pub(super) drop_at: Time,
}

impl Abandoned {
    pub fn has(&self, it: &Waiting) -> bool {
        self.before.get(&it.slot).is_some_and(|&before| it.arrived_at < before)
    }

    /// Returns from when on the queue must be looked through now, if all that is owed to anyone arrived `since` then.
    /// Any slot may have packets in the part that is put off, and is `lost` until that ends.
    pub fn put_off(
        &self,
        queue: &Admission,
        since: Time,
        timing: &Timing,
        lost: &mut HashMap<SlotId, Time>,
    ) -> Time {
        let (packets, last_at) = queue.older_than(since);
        if packets <= most_looked_through(timing) {
            return Time::ZERO;
        }
        lost.extend(self.untold.iter().map(|&slot| (slot, last_at)));
        since
    }

    /// The same for the link's numbered packets. Returns how many of its bundles need no look now.
    pub fn put_off_numbered(
        &self,
        link: &Link,
        since: Time,
        timing: &Timing,
        lost: &mut HashMap<SlotId, Time>,
    ) -> usize {
        let older = link.older_than(since);
        if older.packets <= most_looked_through(timing) {
            return 0;
        }
        for &slot in &self.untold {
            let latest = lost.entry(slot).or_insert(older.last_at);
            *latest = older.last_at.max(*latest);
        }
        older.bundles
    }

    /// Whether a numbered packet that had come by then was put off earlier, and its slot's successor told of the loss.
    pub fn was_told(&self, slot: SlotId, came_by: Time) -> bool {
        self.before.get(&slot).is_some_and(|&before| came_by < before) && !self.untold.contains(&slot)
    }

    pub fn note_lost(&self, it: &Waiting, lost: &mut HashMap<SlotId, Time>) {
        if self.untold.contains(&it.slot) {
            lost.insert(it.slot, it.arrived_at);
        }
    }

    pub fn without_news(self) -> Self {
        Self { untold: HashSet::default(), ..self }
    }
}
