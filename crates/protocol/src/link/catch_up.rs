//! The pace at which a backlog leaves a link.
//!
//! A worker processes far faster than traffic comes, and nobody acknowledges what it sends on. Seconds of
//! packets let go at once would overflow some queue beyond it, where a loss cannot be made good.

use std::time::Duration;

use ferry_wire::Time;

use crate::timing::{LONG_STALL, STALL};

/// How long the backlog of slots that have moved may keep their new owner's other slots waiting.
const TAKE_OVER_WITHIN: Duration = Duration::from_millis(15);
/// A backlog leaves this many times as fast as it came,
const SPEED_UP: u32 = 12;
/// but within this, since fresh packets wait behind it.
const LONGEST_SPREAD: Duration = Duration::from_millis(400);
/// No network needs packets further apart than this.
const WIDEST_GAP: Duration = Duration::from_micros(200);
/// A turn that comes this late may still send all that fell due.
const SLACK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct CatchUp {
    /// By when the backlog is to have left.
    until: Time,
    surging_until: Time,
    /// When the next bundle may go.
    pub next_at: Time,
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

    /// Gives a bundle that holds this share of the link's store the same share of the time that is left.
    pub fn spend(&mut self, now: Time, packets: u32, share: f64) {
        if now < self.until {
            let gap = (self.until - now).mul_f64(share).min(WIDEST_GAP * packets);
            let due = if now - self.next_at > SLACK { now } else { self.next_at };
            self.next_at = self.until.min(due + gap);
        }
    }
}
