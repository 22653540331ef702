//! When a UDP flow may have ended, though it came back on the same port and so looks as if it had lived on.
//!
//! The tier's word is not taken for that. It follows from when the flow's packets arrived, and when they came out.
//! A flow is kept past its timeout for a packet that arrived in time, however long that waits.

use std::time::Duration;

use ferry_wire::Time;

use super::by_any_clock;

/// A flow that has ended cannot have its port again sooner after its timeout than this.
const SHORTEST_HOLD_DOWN: Duration = Duration::from_secs(2);

/// Those of one flow.
#[derive(Default)]
pub struct Lapses {
    lapses: Vec<Lapse>,
}

/// A time in which nothing had renewed the flow for a whole timeout.
struct Lapse {
    timed_out_at: Time,
    /// When its next packet came out.
    reopened_at: Time,
    has_excused_a_refusal: bool,
}

impl Lapse {
    fn outlasts(&self, lag: Duration) -> bool {
        self.timed_out_at + lag <= self.reopened_at
    }
}

impl Lapses {
    /// A packet comes out. The flow's timeout, by the packets before it, ends at `times_out_at`.
    ///
    /// If it arrived in time for some lapse, then the flow was not idle, and had to be kept. That may come
    /// to light only after the lapse has excused a refusal, which is then an error.
    pub fn passed(&mut self, now: Time, arrived_at: Time, times_out_at: Time) -> Result<(), ()> {
        if times_out_at <= now {
            self.lapses.push(Lapse {
                timed_out_at: times_out_at,
                reopened_at: now,
                has_excused_a_refusal: false,
            });
        }
        let is_void = |lapse: &mut Lapse| arrived_at < lapse.timed_out_at;
        let mut void = self.lapses.extract_if(.., is_void);
        if void.any(|lapse| lapse.has_excused_a_refusal) { Err(()) } else { Ok(()) }
    }

    pub fn reopenings(&self) -> impl Iterator<Item = Time> {
        self.lapses.iter().map(|lapse| lapse.reopened_at)
    }

    /// Whether a reply that arrived then was for no live flow.
    pub fn excuse_refusal(&mut self, arrived_at: Time) -> bool {
        let covers = |lapse: &&mut Lapse| {
            lapse.outlasts(by_any_clock(SHORTEST_HOLD_DOWN))
                && (lapse.timed_out_at..lapse.reopened_at).contains(&arrived_at)
        };
        self.lapses.iter_mut().find(covers).map(|lapse| lapse.has_excused_a_refusal = true).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    fn at(millis: u64) -> Time {
        Time::ZERO + ms(millis)
    }

    /// The flow times out at 2 s. Its client's next packet arrives and comes out then.
    fn reopened(arrived_ms: u64, passed_ms: u64) -> Lapses {
        let mut lapses = Lapses::default();
        assert_eq!(lapses.passed(at(passed_ms), at(arrived_ms), at(2000)), Ok(()));
        lapses
    }

    #[test]
    fn only_a_reply_that_arrived_between_the_timeout_and_the_reopening_may_be_refused() {
        let excused = [1999, 2000, 4999, 5000].map(|ms| reopened(4000, 5000).excuse_refusal(at(ms)));
        assert_eq!(excused, [false, true, true, false]);
    }

    #[test]
    fn a_flow_that_has_its_port_within_the_hold_down_has_lived_on() {
        assert!(!reopened(3800, 3800).excuse_refusal(at(2500)));
    }

    #[test]
    fn a_flow_whose_client_wrote_in_time_has_not_ended_however_long_that_waited() {
        let excused = [9999, 10_000].map(|ms| reopened(1999, ms).excuse_refusal(at(3000)));
        assert_eq!(excused, [false, false]);
    }

    #[test]
    fn an_excuse_is_taken_back_if_a_packet_that_arrived_in_time_was_still_waiting() {
        for (arrived_ms, verdict) in [(1999, Err(())), (2000, Ok(()))] {
            let mut lapses = reopened(5000, 5000);
            assert!(lapses.excuse_refusal(at(3000)));
            assert_eq!(lapses.passed(at(6000), at(arrived_ms), at(7000)), verdict);
        }
    }
}
