//! The pace at which a backlog leaves a link.
//!
//! A worker processes far faster than traffic comes, and nobody acknowledges what it sends on. Seconds of
//! packets let go at once would overflow some queue beyond it, where a loss cannot be made good.

use std::time::Duration;

use ferry_wire::Time;

use crate::pace::{LONG_STALL, STALL};

/// How long the backlog of slots that have moved may keep their new owner's other slots waiting.
const TAKE_OVER_WITHIN: Duration = Duration::from_millis(15);
/// A backlog leaves this many times as fast as it came,
const SPEED_UP: u32 = 12;
/// but within this, since fresh packets wait behind it.
const LONGEST_SPREAD: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct CatchUp {
    /// By when the backlog is to have left.
    until: Time,
    surging_until: Time,
}

impl CatchUp {
    pub fn begin(&mut self, now: Time, stalled_for: Duration) {
        if stalled_for >= STALL {
            self.until = self.until.max(now + (stalled_for / SPEED_UP).min(LONGEST_SPREAD));
        }
        if stalled_for >= LONG_STALL {
            self.surging_until = self.until;
        }
    }

    /// For a link that takes over a part of another's backlog.
    pub fn take_over(&mut self, now: Time) {
        self.until = self.until.max(now + TAKE_OVER_WITHIN);
        self.surging_until = self.until;
    }

    pub fn is_under_way(&self, now: Time) -> bool {
        now < self.until
    }

    pub fn is_surging(&self, now: Time) -> bool {
        now < self.surging_until
    }
}
