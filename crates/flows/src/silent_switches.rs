//! What a worker knows of switches that may be dead, and how far a slot has given up on them. `slot/give_up.rs` has the rules.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::timeouts::Class;

/// What a worker knows while switches that the router has left hold its watermark back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SilentSwitches {
    /// What [`Context::lag`] would be without them.
    pub lag_of_others: Duration,
    /// For how long, at least, the router has sent none of them a packet.
    pub unrouted_for: Duration,
}

impl SilentSwitches {
    /// Whether the others have delivered all that came for a whole timeout after the router left. The slot may have
    /// spent that time with an owner whose clock is a tenth slower.
    pub(crate) fn have_outlasted(self, timeout_ns: u64) -> bool {
        self.unrouted_for.saturating_sub(self.lag_of_others)
            >= Duration::from_nanos(timeout_ns + timeout_ns / 10)
    }
}

/// How far a slot has given up, by its own clock. It moves with the slot, and never goes back.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GivenUp {
    /// The latest moment at which it did.
    pub at_ns: u64,
    /// The same for the quarantine and the notes of each [`Class`], whose timeouts differ.
    pub by_class_ns: [u64; 4],
    pub searched_ns: u64,
}

impl GivenUp {
    /// Whether a slot whose clock has this reading can have got so far.
    pub fn is_possible_at(&self, now_ns: u64) -> bool {
        self.at_ns <= now_ns
    }

    /// Before this, no class needs its notes.
    pub fn of_all_classes_ns(&self) -> u64 {
        Class::CONNECTIONLESS.map(|class| self.by_class_ns[class as usize]).into_iter().min().unwrap_or(0)
    }
}
