//! A worker takes part in no final copy while it works off a long backlog, but does not wait for calm for ever.

use std::time::Duration;

use ferry_wire::Time;

/// How long the queues beyond this worker are given to empty after a backlog.
const CALM_AFTER: Duration = Duration::from_millis(100);
/// Longer than any one backlog is spread over. If one follows another, moving slots away may be the only cure.
/// Switches that keep stalling may report workers as silent after a second, and the leader then stops the move.
const LONGEST_WAIT: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct Calm {
    disturbed_since: Time,
    disturbed_until: Time,
}

impl Calm {
    pub fn disturb(&mut self, now: Time) {
        if now >= self.disturbed_until {
            self.disturbed_since = now;
        }
        self.disturbed_until = now + CALM_AFTER;
    }

    /// When final copies may go on.
    pub fn at(&self) -> Time {
        self.disturbed_until.min(self.disturbed_since + LONGEST_WAIT)
    }
}
