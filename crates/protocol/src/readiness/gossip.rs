//! Tells a worker that a switch which it cannot hear is still ready, with or without a leader.
//!
//! A worker [gives up](crate::age::routing) on a silent switch because the router must have left it. That is wrong if the
//! switch is silent only to this worker and stays ready. But such a switch reaches some other worker that has a lease,
//! and whoever renews that lease can pass the news on:
//!
//! ```text
//! switch 0 ──"I am ready"──► worker B ──"0 is ready"──► switch 1, or the leader ──"0 is ready"──► worker A
//! ```
//!
//! Two majorities of the voters always share a switch, so the news gets through while no coordinator leads. A worker
//! reports only what a switch has told it directly. So the news cannot circulate, and dies out within [`lifetime`].

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::roster::SwitchSet;

use crate::timing::Timing;

/// The switches that a node has lately been told are ready. Each stays for between one period and two.
#[derive(Default)]
pub struct LatelyReady {
    period: u64,
    current: SwitchSet,
    previous: SwitchSet,
}

impl LatelyReady {
    /// The set to which to add those that are reported now.
    pub fn current(&mut self, now: Time, timing: &Timing) -> &mut SwitchSet {
        let period = now.as_nanos() / period(timing).as_nanos() as u64;
        if period != self.period {
            let last = std::mem::take(&mut self.current);
            self.previous = if period == self.period + 1 { last } else { SwitchSet::default() };
            self.period = period;
        }
        &mut self.current
    }

    pub fn all(&mut self, now: Time, timing: &Timing) -> SwitchSet {
        let mut all = self.current(now, timing).clone();
        all.merge(&self.previous);
        all
    }

    /// Takes one worker's report, and returns the switches that only other workers have reported.
    pub fn exchange(&mut self, now: Time, reported: &SwitchSet, timing: &Timing) -> SwitchSet {
        self.current(now, timing).merge(reported);
        self.all(now, timing).without(reported)
    }
}

/// A little longer than the time between two requests for a lease.
fn period(timing: &Timing) -> Duration {
    timing.lease_round() + timing.report() / 2
}

/// For how long after a switch has stopped a worker may still be told that it is ready.
pub fn lifetime(timing: &Timing) -> Duration {
    period(timing) * 4 + timing.lease_round()
}

#[cfg(test)]
mod tests {
    use ferry_wire::table::RoutingTable;
    use ferry_wire::{ConfigFile, SwitchId};

    use super::*;

    #[test]
    fn one_workers_report_of_a_ready_switch_reaches_the_others_and_then_dies_out() {
        let timing = Timing::new(&RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap()));
        let (mut gossip, nothing, mut report) =
            (LatelyReady::default(), SwitchSet::default(), SwitchSet::default());
        report.insert(SwitchId(3));
        assert!(gossip.exchange(Time::ZERO, &report, &timing).is_empty());
        assert_eq!(gossip.exchange(Time::ZERO + timing.lease_round(), &nothing, &timing), report);
        assert!(gossip.exchange(Time::ZERO + lifetime(&timing), &nothing, &timing).is_empty());
    }
}
