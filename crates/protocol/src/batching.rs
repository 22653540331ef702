//! How far apart a link's part-filled bundles go.
//!
//! A datagram costs each end as much as dozens of packets do, so a node that is short of time needs its packets in fewer
//! of them. The sign of that is how long its input waits in the socket, whether behind its own work or for a core that
//! it shares. Each node asks for a *gap* of a fixed multiple of that wait. A longer gap frees time, which shortens the
//! wait, so the gap settles by itself at what the load and the host require. On a host with time to spare it is tens of
//! microseconds, and a link that has been idle for the gap sends at once.

use std::time::Duration;

use ferry_wire::Time;

/// The gap is this many times the wait.
const MULTIPLE: u32 = 8;
/// The wait is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(100);
/// A longer wait is a stall, which fewer datagrams would not have prevented.
const LONGEST_WAIT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Batching {
    wait_s: f32,
    measured_at: Time,
}

impl Batching {
    /// `waited` is the longest that any input of a turn had waited.
    pub fn measure(&mut self, now: Time, waited: Duration) {
        let weight = (now - std::mem::replace(&mut self.measured_at, now)).div_duration_f32(MEMORY).min(1.0);
        self.wait_s += weight * (waited.min(LONGEST_WAIT).as_secs_f32() - self.wait_s);
    }

    pub fn gap(&self) -> Duration {
        Duration::from_micros((self.wait_s * 1e6) as u64) * MULTIPLE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_follows_the_wait_and_one_stall_moves_it_little() {
        let (mut batching, mut now) = (Batching::default(), Time::ZERO);
        let mut turns = |count: u32, waited_us: u64| {
            for _ in 0..count {
                now = now + Duration::from_millis(1);
                batching.measure(now, Duration::from_micros(waited_us));
            }
            (batching.gap().as_micros() + 50) / 100 * 100
        };
        assert_eq!([turns(1000, 500), turns(1000, 0), turns(1, 1_000_000)], [4000, 0, 200]);
    }
}
