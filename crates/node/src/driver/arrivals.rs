//! When a datagram from the edge reached the host. The answer may be too early, and must not be too late.
//!
//! The kernel's timestamps go by the wall clock, which can be set either way while a datagram is in the socket.

use std::time::Duration;

use ferry_wire::Time;

/// Both clocks, read at about the same moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    pub now: Time,
    /// Since the Unix epoch.
    pub wall: Duration,
}

#[derive(Default)]
pub(super) struct Arrivals {
    /// Nothing that is still in the socket arrived before this.
    read_to: Time,
    /// From just before the socket was last found empty.
    emptied: Reading,
}

impl Arrivals {
    pub fn note_empty(&mut self, began: Reading) {
        (self.read_to, self.emptied) = (self.read_to.max(began.now), began);
    }

    /// For the next datagram, which has this timestamp.
    pub fn arrival(&mut self, Reading { now, wall }: Reading, timestamp: Duration) -> Time {
        let unless_set_back = self.emptied.wall + (now - self.emptied.now);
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
}
