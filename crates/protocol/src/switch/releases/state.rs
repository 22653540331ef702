//! The releases that a switch has heard of ahead of its table.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::{Epoch, Owner, SlotId};

#[derive(Default)]
pub struct Releases {
    /// The slots of each move and destination, and whether that was in doubt at the last review.
    pub(super) of: BTreeMap<(Epoch, Owner), (BTreeSet<SlotId>, bool)>,
    /// For each slot that is parked, its owner in the epoch of its route.
    pub(super) parked: BTreeMap<SlotId, Owner>,
    pub(super) has_changed: bool,
}

impl Releases {
    pub fn is_empty(&self) -> bool {
        self.of.is_empty()
    }

    /// The slot has a new route.
    pub fn note_placed(&mut self, slot: SlotId) {
        self.parked.remove(&slot);
        self.has_changed |= !self.of.is_empty();
    }
}
