//! A coordinator's own copy of what it has read, for a store that can forget what it has confirmed.
//!
//! A running coordinator puts back the end of a log that has lost it. With this copy, so does one that has restarted. The copy
//! is used for nothing else, and only if the log proves to be an earlier state of it. So one that is old, cut short or of
//! another log does no harm: at worst it is like a coordinator that was frozen.

use ferry_wire::log::Batch;

#[derive(Default)]
pub struct LocalCopy {
    /// The batches that the copy lacks. None if it must be replaced whole.
    unsaved: Option<Vec<Batch>>,
    /// How many batches follow its snapshot, and their size.
    length: (u64, usize),
}

impl LocalCopy {
    pub fn add(&mut self, batch: &Batch, bytes: usize) {
        self.unsaved.iter_mut().for_each(|unsaved| unsaved.push(batch.clone()));
        self.length = (self.length.0 + 1, self.length.1 + bytes);
    }

    /// The coordinator has skipped some batches.
    pub fn break_off(&mut self) {
        self.unsaved = None;
    }

    /// The batches to add to it. None if it is to begin again with a snapshot, as it does once it `is_too_long`.
    pub fn take_batches(&mut self, is_too_long: fn(u64, usize) -> bool) -> Option<Vec<Batch>> {
        let unsaved = self.unsaved.replace(Vec::new()).filter(|_| !is_too_long(self.length.0, self.length.1));
        if unsaved.is_none() {
            self.length = (0, 0);
        }
        unsaved
    }
}
