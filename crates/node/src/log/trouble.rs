//! Why the log does not answer, kept where the API and the readiness probe can read it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Longer than one request takes to fail. A full log fails only writes, so a read that succeeds proves nothing.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// The last failure of a member or of the whole log. Clones share it.
#[derive(Clone, Default)]
pub struct Trouble(Arc<Mutex<Option<(Instant, String)>>>);

impl Trouble {
    pub(super) fn note(&self, what: String) {
        *self.0.lock() = Some((Instant::now(), what));
    }

    /// The failure, if it is recent.
    pub fn current(&self) -> Option<String> {
        self.0.lock().clone().filter(|(at, _)| at.elapsed() < REMEMBERED_FOR).map(|(_, what)| what)
    }

    /// Says that no coordinator leads, and why as far as this one knows.
    pub fn no_leader(&self) -> String {
        match self.current() {
            Some(what) => format!("no coordinator leads, and the log gives no reply: {what}"),
            None => "no coordinator leads; check that a majority of the log is up".into(),
        }
    }
}
