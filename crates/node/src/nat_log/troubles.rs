//! What a worker and its scribe tell each other, and the metrics, of how the log is doing.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ferry_wire::WorkerId;

use crate::metrics::Sheet;

#[derive(Default)]
pub struct Troubles {
    pub(super) worker: WorkerId,
    pub(super) lost: AtomicU64,
    pub(super) errors: AtomicU64,
    /// How many entries are on the disk.
    pub(super) saved: AtomicU64,
    /// Whether new flows wait for their lines.
    pub(super) waits: bool,
    /// It is called whenever `saved` has risen.
    pub wake_worker: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Troubles {
    pub fn write(&self, sheet: &mut Sheet) {
        for (name, count) in [("nat_log_lost_total", &self.lost), ("nat_log_errors_total", &self.errors)] {
            sheet.add("worker", name, &[("worker", &self.worker)], count.load(Relaxed));
        }
    }
}
