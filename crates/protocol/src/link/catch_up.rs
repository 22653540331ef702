//! The pace at which a backlog leaves: twelve times as fast as it came.
//!
//! A worker processes far faster than traffic comes, and nobody acknowledges what it sends on. Seconds of
//! packets let go at once would overflow some queue beyond it, where a loss cannot be made good.
//!
//! Whoever holds the backlog paces it: a switch what it has stored, and a worker what piled up in its socket and its
//! rings while it stood still. The backlog is spread evenly over a twelfth of the time that was lost. But a long
//! interruption says little about its backlog, since the buffers may have filled early on. So the even spread lasts
//! [`LONGEST_SPREAD`] at most, and a longer backlog goes by the times at which its packets arrived.
//! Those times repeat if the backlogs of several links have been joined. So it also keeps up with an even spread over the whole twelfth.

use std::time::Duration;

use ferry_wire::Time;

use crate::timing::{LONG_STALL, STALL};

/// How long the backlog of slots that have moved may keep their new owner's other slots waiting.
const TAKE_OVER_WITHIN: Duration = Duration::from_millis(15);
/// A backlog leaves this many times as fast as it came.
const SPEED_UP: u32 = 12;
/// The longest that a backlog is spread over, unless its packets' arrival times call for more.
const LONGEST_SPREAD: Duration = Duration::from_millis(400);
/// No network needs packets further apart than this.
const WIDEST_GAP: Duration = Duration::from_micros(200);
/// A turn that comes this late may still send all that fell due.
const SLACK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct CatchUp {
    /// When the even spread ends.
    spread_until: Time,
    /// By when a backlog that is too long for that should have left.
    long_until: Time,
    long: Option<Box<Long>>,
    surging_until: Time,
    /// When the next bundle may go.
    pub next_at: Time,
}

/// The two paces of a long backlog, of which it keeps to the one that is ahead.
struct Long {
    /// When the last bundle to be sent had arrived, and when the next is due by that.
    last_arrival: Time,
    by_arrival: Time,
    /// The most that the link has stored, the time for all that, and when the next bundle is due by those.
    most_bytes: usize,
    takes: Duration,
    by_bytes: Time,
}

impl CatchUp {
    /// An interruption of this length has just ended.
    pub fn begin(&mut self, now: Time, stalled_for: Duration) {
        let takes = stalled_for / SPEED_UP;
        if stalled_for >= STALL {
            self.spread_until = self.spread_until.max(now + takes.min(LONGEST_SPREAD));
        }
        if stalled_for >= LONG_STALL {
            self.surging_until = self.spread_until;
        }
        if takes > LONGEST_SPREAD {
            self.long_until = now + LONGEST_SPREAD;
            let long =
                Long { last_arrival: Time::NEVER, by_arrival: now, most_bytes: 0, takes, by_bytes: now };
            self.long = Some(Box::new(long));
        }
    }

    /// For a link that takes over a part of another's backlog.
    pub fn take_over(&mut self, now: Time) {
        self.spread_until = self.spread_until.max(now + TAKE_OVER_WITHIN);
        self.surging_until = self.spread_until;
    }

    #[inline]
    pub fn is_under_way(&self, now: Time) -> bool {
        now < self.spread_until.max(self.long_until)
    }

    /// Whether the worker should put off final copies, because the backlog may stand in queues beyond it.
    pub fn is_surging(&self, now: Time) -> bool {
        now < self.surging_until
    }

    /// Some packets have left, which were this `share` of the backlog. They get the same share of the time that is left.
    pub fn spend(&mut self, now: Time, packets: u32, share: f64) {
        if now < self.spread_until {
            let gap = (self.spread_until - now).mul_f64(share);
            self.next_at = self.spread_until.min(after(self.next_at, now, gap, packets));
        }
    }

    /// The same for a bundle that had so many `bytes` of those `stored`, and `arrived_at` a known time.
    /// A long backlog is paced for as long as its bundles are old.
    pub fn spend_bundle(
        &mut self,
        now: Time,
        packets: u32,
        (bytes, stored): (usize, usize),
        arrived_at: Time,
    ) {
        let mut due = Time::ZERO;
        if now < self.long_until
            && now - arrived_at >= STALL
            && let Some(long) = &mut self.long
        {
            let apart = arrived_at - std::mem::replace(&mut long.last_arrival, arrived_at);
            long.by_arrival = after(long.by_arrival.max(self.next_at), now, apart / SPEED_UP, packets);
            long.most_bytes = long.most_bytes.max(stored);
            let gap = long.takes.mul_f64(bytes as f64 / long.most_bytes as f64);
            long.by_bytes = after(long.by_bytes.max(self.next_at), now, gap, packets);
            due = long.by_arrival.min(long.by_bytes);
            self.long_until = due + STALL + (now - arrived_at) / SPEED_UP;
        }
        self.spend(now, packets, bytes as f64 / stored as f64);
        self.next_at = self.next_at.max(due);
    }
}

/// When the next may go, if these packets were `due` then and are to be followed by this `gap`.
fn after(due: Time, now: Time, gap: Duration, packets: u32) -> Time {
    (if now - due > SLACK { now } else { due }) + gap.min(WIDEST_GAP * packets)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four links' backlogs of the same 24 s follow each other, as a switch appends them when their slots move to one worker.
    #[test]
    fn merged_backlogs_leave_in_a_twelfth_of_their_length() {
        let (mut catch_up, cut) = (CatchUp::default(), Duration::from_secs(24));
        let healed_at = Time::ZERO + cut;
        catch_up.begin(healed_at, cut);
        for bundle in 0..96_000 {
            let arrived_at = Time::ZERO + Duration::from_millis(bundle % 24_000);
            catch_up.spend_bundle(
                catch_up.next_at.max(healed_at),
                1,
                (1, 96_000 - bundle as usize),
                arrived_at,
            );
        }
        let took = catch_up.next_at - healed_at;
        assert!(took < cut / 10, "the backlog took {took:?}");
        assert!(took > cut / 13, "the backlog left in {took:?}");
    }
}
