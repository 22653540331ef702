//! How much traffic is asked for at each moment, and when each packet is due.

use std::time::Duration;

use ferry_wire::Time;

use crate::scenario::{Ramp, Traffic};

/// An open loop: what is due stays due, with its own time, however late the generator runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    gap_ns: f64,
    due: f64,
    as_of: Time,
    /// When the last that was taken was due. What is overdue from a higher rate would otherwise seem far older than it is.
    last_due: Time,
    /// All that has ever come due.
    pub asked: f64,
}

impl Pace {
    /// The rate has been `per_second` for the `elapsed` time until `now`.
    pub fn advance(&mut self, per_second: f64, elapsed: Duration, now: Time) {
        let more = per_second * elapsed.as_secs_f64();
        // What was sent ahead is made up for within a tenth of a second, or not at all.
        self.due = self.due.max(-1.0 - per_second / 10.0) + more;
        self.asked += more;
        if per_second > 0.0 {
            (self.gap_ns, self.as_of) = (1e9 / per_second, now);
        }
    }

    pub fn is_due(&self) -> bool {
        self.due >= 1.0
    }

    pub fn is_ahead(&self) -> bool {
        self.due < -1.0
    }

    /// When the earliest that is still to do was due.
    pub fn take(&mut self) -> Option<Time> {
        self.take_up_to(1).next()
    }

    /// The same for several, in order.
    #[inline]
    pub fn take_up_to(&mut self, most: usize) -> impl ExactSizeIterator<Item = Time> + use<> {
        /// Times are worked out in whole numbers, with this many bits for parts of a nanosecond.
        const FRACTION_BITS: u32 = 16;
        let count = (self.due as usize).min(most);
        let (first_ago_ns, as_of, least) =
            (((self.due - 1.0) * self.gap_ns) as u64, self.as_of.as_nanos(), self.last_due);
        let gap = ((self.gap_ns * f64::from(1 << FRACTION_BITS)) as u64).min(u64::MAX / most as u64);
        let due_at = move |number: usize| {
            let ago_ns = first_ago_ns.saturating_sub((number as u64 * gap) >> FRACTION_BITS);
            least.max(Time::from_nanos(as_of.saturating_sub(ago_ns)))
        };
        self.due -= count as f64;
        self.last_due = count.checked_sub(1).map_or(least, due_at);
        (0..count).map(due_at)
    }

    /// This many went at times of their own, in place of the next.
    pub fn skip(&mut self, count: u64) {
        self.due -= count as f64;
    }

    pub fn forgive(&mut self) {
        self.due = 0.0;
    }
}

/// What the `traffic` step can change, for all shards together.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub pps: Line,
    pub new_per_second: Line,
    pub flows: Line,
    pub flow_zipf: Line,
}

impl Demand {
    pub fn new(traffic: &Traffic) -> Self {
        let level = |value| Line { from: value, to: value, start: Time::ZERO, over: Duration::ZERO };
        Self {
            pps: level(traffic.pps as f64),
            new_per_second: level(traffic.new_per_second as f64),
            flows: level(traffic.flows as f64),
            flow_zipf: level(traffic.flow_zipf),
        }
    }

    pub fn ramp(&mut self, ramp: &Ramp, start: Time) {
        let count = |count: Option<u64>| count.map(|count| count as f64);
        for (line, to) in [
            (&mut self.pps, count(ramp.pps)),
            (&mut self.new_per_second, count(ramp.new_per_second)),
            (&mut self.flows, count(ramp.flows)),
            (&mut self.flow_zipf, ramp.flow_zipf),
        ] {
            if let Some(to) = to {
                *line = Line { from: line.at(start), to, start, over: ramp.over };
            }
        }
    }
}

/// A value that goes straight from one level to another, and stays there.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    from: f64,
    to: f64,
    start: Time,
    over: Duration,
}

impl Line {
    pub fn at(&self, now: Time) -> f64 {
        if now - self.start >= self.over {
            return self.to;
        }
        self.from + (self.to - self.from) * (now - self.start).div_duration_f64(self.over)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_a_batch_has_its_own_time() {
        let (mut pace, tick) = (Pace::default(), Duration::from_millis(1));
        pace.advance(1_500_000.0, tick, Time::ZERO + tick);
        let times = Vec::from_iter((0..7).flat_map(|_| pace.take_up_to(256)));
        assert_eq!((times.len(), pace.is_due()), (1500, false));
        assert!(times.iter().zip(1..).all(|(time, number)| time.as_nanos().abs_diff(number * 2000 / 3) <= 2));
    }

    #[test]
    fn a_step_down_makes_overdue_packets_no_older_than_those_before_them() {
        let (mut pace, tick) = (Pace::default(), Duration::from_millis(10));
        let start = Time::ZERO + Duration::from_secs(100);
        pace.advance(1_000_000.0, tick, start + tick);
        pace.take().unwrap();
        pace.advance(1000.0, tick, start + 2 * tick);
        let times = Vec::from_iter(std::iter::from_fn(|| pace.take()));
        assert_eq!(times.len(), 10_009);
        assert!(times.is_sorted() && times[0] >= start, "{:?}", times[0]);
    }
}
