//! When a datagram from the edge reached the host. The answer may be too early, and must not be too late.
//!
//! The kernel's timestamps go by the wall clock, which can be set either way while a datagram is in the socket.

use std::time::Duration;

use ferry_wire::Time;

/// Cores that take in datagrams side by side may stamp them out of order, but by less than this.
const DISORDER: Duration = Duration::from_millis(250);

/// Both clocks, read at about the same moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    pub now: Time,
    /// Since the Unix epoch.
    pub wall: Duration,
}

impl Reading {
    /// What the wall clock shows at a later time, unless it is set.
    fn wall_at(self, time: Time) -> Duration {
        self.wall + (time - self.now)
    }
}

#[derive(Default)]
pub(super) struct Arrivals {
    /// Nothing that is still in the socket arrived before this.
    read_to: Time,
    /// From no later than that: what the wall clock is taken to have run on from.
    anchor: Reading,
}

impl Arrivals {
    pub fn note_empty(&mut self, began: Reading) {
        (self.read_to, self.anchor) = (self.read_to.max(began.now), began);
    }

    /// For the next datagram, which has this timestamp.
    pub fn arrival(&mut self, Reading { now, wall }: Reading, timestamp: Duration) -> Time {
        // The clock was set back before this one came. A busy socket may not be found empty for a long time.
        if timestamp + DISORDER < self.anchor.wall_at(self.read_to) {
            self.anchor = Reading { now: self.read_to, wall: timestamp };
        }
        let unless_set_back = self.anchor.wall_at(now);
        let waited = wall.max(unless_set_back).saturating_sub(timestamp);
        self.read_to = self.read_to + (now - self.read_to).saturating_sub(waited);
        self.read_to
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The socket is empty at 100 s. Datagrams come at 102 and 106 s, the wall clock is set between them, and they
    /// are read at 110 s. One more comes at 112 s, and is read at 113 s.
    fn arrivals_s(step_s: i64) -> [u64; 3] {
        let wall = |s: u64| {
            Duration::from_secs((1_000_000 + s).saturating_add_signed(if s > 104 { step_s } else { 0 }))
        };
        let at = |s| Reading { now: Time::ZERO + Duration::from_secs(s), wall: wall(s) };
        let mut arrivals = Arrivals::default();
        arrivals.note_empty(at(100));
        let [first, second] = [102, 106].map(|s| arrivals.arrival(at(110), wall(s)));
        arrivals.note_empty(at(110));
        [first, second, arrivals.arrival(at(113), wall(112))].map(|at| (at - Time::ZERO).as_secs())
    }

    #[test]
    fn no_setting_of_the_wall_clock_makes_a_datagram_seem_younger() {
        assert_eq!(arrivals_s(0), [102, 106, 112]);
        assert_eq!(arrivals_s(3600), [100, 106, 112]);
        assert_eq!(arrivals_s(-3), [102, 103, 112]);
        assert_eq!(arrivals_s(-3600), [102, 102, 112]);
    }

    /// A datagram comes each millisecond, and waits for twenty. The clock is set back twice, 5 ms apart.
    #[test]
    fn a_wall_clock_that_is_set_back_does_not_age_all_that_comes_to_a_socket_that_is_never_empty() {
        for step_ms in [1000, 3_600_000] {
            let steps = |ms: u64| u64::from(ms > 500) + u64::from(ms > 505);
            let wall = |ms: u64| Duration::from_millis(1_000_000_000 + ms - steps(ms) * step_ms);
            let at = |ms| Reading { now: Time::ZERO + Duration::from_millis(ms), wall: wall(ms) };
            let mut arrivals = Arrivals::default();
            arrivals.note_empty(at(0));
            for ms in 1..5000 {
                let arrival = (arrivals.arrival(at(ms + 20), wall(ms)) - Time::ZERO).as_millis() as u64;
                assert!((ms.saturating_sub(2)..=ms).contains(&arrival), "{arrival} ms for {ms} ms");
            }
        }
    }
}
