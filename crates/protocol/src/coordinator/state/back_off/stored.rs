//! What the log keeps of an instance's failures.

use std::time::Duration;

use ferry_wire::config::TimingConfig;
use serde::{Deserialize, Serialize};

/// Of `timing.back_off`. By default the longest back-off is thus 16 minutes.
const MAX_DOUBLINGS: u32 = 5;
/// After this long out of back-off with no failure, the next failure counts as the first.
const FORGET_AFTER: Duration = Duration::from_mins(30);

/// An instance's recent failures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failures {
    /// How many back-offs they have begun. A failure during one only starts it afresh.
    pub back_offs: u32,
    pub is_backed_off: bool,
    /// When the last one was logged.
    pub last_unix_us: u64,
}

impl Failures {
    /// How long until the back-off ends or, if it has, until the failures are forgotten.
    pub fn timeout(&self, timing: &TimingConfig) -> Duration {
        match self.is_backed_off {
            true => timing.back_off * (1 << self.back_offs.saturating_sub(1).min(MAX_DOUBLINGS)),
            false => FORGET_AFTER,
        }
    }
}
