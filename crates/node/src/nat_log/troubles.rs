//! What a worker and its scribe tell each other, and the metrics, of how the log is doing.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ferry_wire::{Time, WorkerId};
use parking_lot::Mutex;

use crate::metrics::Sheet;

#[derive(Default)]
pub struct Troubles {
    pub(super) worker: WorkerId,
    pub(super) lost: AtomicU64,
    pub(super) errors: AtomicU64,
    /// How many entries are on the disk.
    pub(super) saved: AtomicU64,
    /// How many should be there as soon as they can.
    pub(super) wanted: AtomicU64,
    /// Only the worker's thread takes this lock.
    pub(super) turns: Mutex<Turns>,
    /// Whether new flows wait for their lines.
    pub(super) waits: bool,
    /// It is called whenever `saved` has risen.
    pub wake_worker: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
pub(super) struct Turns {
    /// Once so many entries are on the disk, so is all that happened before this time.
    pub unsynced: VecDeque<(u64, Time)>,
    synced_until: Time,
}

impl Troubles {
    /// All that happened before this time is on the disk. It is for the worker's thread.
    pub fn synced_until(&self) -> Time {
        let (mut turns, saved) = (self.turns.lock(), self.saved.load(Relaxed));
        while let Some((_, until)) = turns.unsynced.pop_front_if(|&mut (queued, _)| queued <= saved) {
            turns.synced_until = until;
        }
        turns.synced_until
    }

    pub fn write(&self, sheet: &mut Sheet) {
        for (name, count) in [("nat_log_lost_total", &self.lost), ("nat_log_errors_total", &self.errors)] {
            sheet.add("worker", name, &[("worker", &self.worker)], count.load(Relaxed));
        }
    }
}
