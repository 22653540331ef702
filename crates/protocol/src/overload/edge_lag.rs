//! Whether a switch itself is offered more than it can carry, which shows in how long packets lie in its edge socket.
//!
//! A packet that waits for a window costs a switch several times as much as one that passes. A switch with too little time for
//! that would fall ever further behind, and on a shared host would take the time that its workers need to catch up. So a switch
//! that is **behind** sheds in two cheaper ways, which take no account of who the heaviest senders are:
//!
//! - It sheds what has lain in its socket for too long, before it works out whose slot that is.
//! - It sheds what an overloaded worker's window has no room for, before it copies that.
//!
//! A stall is no overload, so its length is allowed for, as [grace](super::admission) is on a link.

use std::time::Duration;

use ferry_wire::Time;

use super::admission::GRACE_RUNS_OUT;
use crate::timing::{LONG_STALL, STALL, before};

/// A switch is behind once its lag is this long, and has not shrunk for so long.
const BEHIND_FROM: Duration = Duration::from_millis(100);
const WATCHED_FOR: Duration = Duration::from_millis(40);
/// It then keeps its lag to this.
const LONGEST_LAG: Duration = STALL;
/// It tries its queues again this long after it was last seen to be behind, and is quick to give them up for a while more.
const BEHIND_FOR: Duration = Duration::from_secs(2);
const WARY_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct EdgeLag {
    /// When the switch last read packets, and when the last of those had arrived.
    read_at: Time,
    arrived_at: Time,
    /// The part of the lag that stalls explain.
    grace: Duration,
    /// While the lag is long: when it was last compared, and how long it was then.
    watched: Option<(Time, Duration)>,
    behind_until: Option<Time>,
}

impl EdgeLag {
    /// Takes the arrivals of the first and the last of some packets that have just been read. Those that came before
    /// the time that it returns are to be shed.
    #[inline]
    pub fn note_read(&mut self, now: Time, [first, last]: [Time; 2]) -> Time {
        let since = now - std::mem::replace(&mut self.read_at, now);
        self.arrived_at = self.arrived_at.max(last);
        if now - first > LONGEST_LAG {
            return self.judge(now, now - first, since);
        }
        (self.grace, self.watched) = (Duration::ZERO, None);
        Time::ZERO
    }

    #[cold]
    fn judge(&mut self, now: Time, lag: Duration, since_last_read: Duration) -> Time {
        let stall = since_last_read.min(lag);
        let left = self.grace.saturating_sub(since_last_read.mul_f32(GRACE_RUNS_OUT));
        // Short waits for a core do not add up, since an overloaded host has no end of them.
        self.grace = if stall >= LONG_STALL { self.grace + stall } else { left.max(stall) }.min(lag);
        // Only a switch that has been running shows whether it can keep up.
        self.watched.take_if(|_| stall >= STALL);
        let (watched_at, earlier_lag) = *self.watched.get_or_insert((now, lag));
        let is_compared = now >= watched_at + WATCHED_FOR;
        if is_compared {
            self.watched = Some((now, lag));
        }
        let is_wary = self.behind_until.is_some_and(|until| now < until + WARY_FOR);
        let is_late = match is_wary {
            true => lag > LONGEST_LAG + self.grace,
            false => lag > BEHIND_FROM + self.grace && is_compared && lag >= earlier_lag,
        };
        if !is_late {
            return Time::ZERO;
        }
        self.behind_until = Some(now + BEHIND_FOR);
        before(now, LONGEST_LAG + self.grace)
    }

    #[inline]
    pub fn is_behind(&self, now: Time) -> bool {
        self.behind_until.is_some_and(|until| now < until)
    }

    /// All that it has read arrived before this.
    pub fn read_until(&self) -> Time {
        self.arrived_at + Duration::from_nanos(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_that_grows_only_by_stalls_sheds_nothing() {
        let (mut lag, at) = (EdgeLag::default(), |ms| Time::ZERO + Duration::from_millis(ms));
        for stall in 1..10 {
            assert_eq!(lag.note_read(at(stall * 200), [at(stall * 10); 2]), Time::ZERO);
        }
    }
}
