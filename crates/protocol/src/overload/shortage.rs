//! Whether a switch is too short of processor time to queue the packets that it will shed.
//!
//! A packet that waits for a window is copied twice more than one that passes, and is ranked and shed by itself. A switch with
//! no time for that falls ever further behind, and on a shared host it takes the time that its workers need to catch up.
//! So such a switch [sheds early](super::admission::early).

use std::net::IpAddr;
use std::time::Duration;

use ferry_wire::Time;

use super::admission::{GRACE_RUNS_OUT, grace_for};
use crate::Work;
use crate::timing::{LONG_STALL, Timing};

/// Its turns are judged over this long.
const INTERVAL: Duration = Duration::from_millis(40);
/// A switch that never waits for a core is short of time if it rests for less than this part of an interval.
const LEAST_REST_DIVISOR: u32 = 16;
/// If all switches together read fewer packets a second, their queues take a small part of one core, and explain no shortage.
const HEAVY_FROM_PER_S: f32 = 400_000.0;

#[derive(Default)]
pub struct Shortage {
    /// The switch's own address.
    host: Option<IpAddr>,
    /// Both are as of the last interval.
    has_heavy_traffic: bool,
    lacks_time: bool,
    /// When this interval began, and the switch's count of packets then.
    began: (Time, u64),
    /// For how much of it the switch has wanted no core, and has waited for one.
    rested: Duration,
    waited: Duration,
    /// When the last turn ended, and when it wanted the next.
    last_turn: Option<(Time, Time)>,
    /// For the switch's own stalls.
    stalls: Allowance,
}

/// How much of a backlog's age stalls explain. Unlike a link's grace, it does not add up the short waits of a full host.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    length: Duration,
    as_of: Time,
}

impl Allowance {
    pub fn new(now: Time, length: Duration) -> Self {
        Self { length, as_of: now }
    }

    pub fn left(self, now: Time) -> Duration {
        self.length.saturating_sub((now - self.as_of).mul_f32(GRACE_RUNS_OUT))
    }
}

impl Shortage {
    pub fn on(host: IpAddr) -> Self {
        Self { host: Some(host), ..Self::default() }
    }

    /// Whether a worker with this address may be kept from its core by this switch.
    pub fn may_starve(&self, worker: IpAddr) -> bool {
        self.host == Some(worker) || worker.is_loopback()
    }

    /// A turn is over. The switch has read so many `packets` in all, and wants its next turn by `wake_at`.
    pub fn note_turn(&mut self, work: Work, packets: u64, wake_at: Time, timing: &Timing) {
        let (ended, due) = self.last_turn.replace((work.ended, wake_at)).unwrap_or((work.began, work.began));
        let late = work.neighbours.max(work.began - due).min(work.began - ended);
        let waited = late + (work.ended - work.began).saturating_sub(work.on_core);
        self.rested += work.began - ended - late;
        self.waited += waited;
        let (now, stall) = (work.ended, grace_for(waited));
        if !stall.is_zero() {
            let left = self.stalls.left(now);
            self.stalls =
                Allowance::new(now, if waited >= LONG_STALL { left + stall } else { left.max(stall) });
        }
        let (length, read) = (now - self.began.0, packets - self.began.1);
        if length >= INTERVAL {
            self.has_heavy_traffic =
                read as f32 * f32::from(timing.fan_in) >= HEAVY_FROM_PER_S * length.as_secs_f32();
            self.lacks_time = self.rested < self.waited + length / LEAST_REST_DIVISOR;
            // It has read what came meanwhile, and the links that still have some of that have their own allowances.
            if !self.lacks_time && stall.is_zero() {
                self.stalls = Allowance::default();
            }
            (self.began, self.rested, self.waited) = ((now, packets), Duration::ZERO, Duration::ZERO);
        }
    }

    /// Whether it has so many packets that a shortage could be due to its queues.
    #[inline]
    pub fn has_heavy_traffic(&self) -> bool {
        self.has_heavy_traffic
    }

    pub fn is_short(&self) -> bool {
        self.has_heavy_traffic && self.lacks_time
    }

    /// What its own stalls explain of a backlog's age. One that has only just ended counts too.
    pub fn allowance(&self, now: Time) -> Duration {
        let latest = self.last_turn.map_or(Duration::ZERO, |(_, due)| now - due);
        self.stalls.left(now).max(grace_for(latest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each turn rests, waits for a core and then runs for so many microseconds. The tier has 25 switches.
    fn is_short(per_s: u64, [rests, waits, runs]: [u64; 3]) -> bool {
        let config = ferry_wire::ConfigFile::default().resolve([1, 2]).unwrap();
        let timing = Timing { fan_in: 25, ..Timing::new(&ferry_wire::table::RoutingTable::new(0, config)) };
        let (mut shortage, mut now, us) = (Shortage::default(), Time::ZERO, Duration::from_micros);
        for _ in 0..100 {
            let began = now + us(rests + waits);
            now = began + us(runs);
            let work = Work { began, ended: now, on_core: us(runs), on_moves: us(0), neighbours: us(0) };
            shortage.note_turn(work, now.as_nanos() * per_s / 1_000_000_000, now + us(rests), &timing);
        }
        shortage.is_short()
    }

    #[test]
    fn a_switch_with_heavy_traffic_is_short_of_time_if_it_hardly_rests_or_waits_for_longer_than_it_rests() {
        let turns = [[10, 0, 990], [200, 0, 800], [3000, 4000, 1000], [5000, 2000, 1000]];
        assert_eq!(turns.map(|turn| is_short(100_000, turn)), [true, false, true, false]);
        assert_eq!(turns.map(|turn| is_short(10_000, turn)), [false; 4]);
    }
}
