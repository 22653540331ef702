//! The time before which every packet that a switch has accepted has been processed.
//!
//! Flows end by this, and not by the clock. Otherwise a packet that was accepted in time, and then waited, could
//! find its flow gone or its port given to another. Each switch says with each lease how long its oldest has waited.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::{SwitchId, Time};

use crate::pace::Pace;

/// A switch that is silent for this many leases may be dead, and flows must end all the same.
const LONGEST_LAG_LEASES: u32 = 4;

#[derive(Default)]
pub struct Watermark {
    /// For each switch, when it was last asked, and its watermark then.
    switches: BTreeMap<SwitchId, (Time, Time)>,
    lowest: Option<Time>,
}

impl Watermark {
    pub fn handle_word(&mut self, from: SwitchId, asked_at: Time, waited: Duration) {
        let mark = Time::from_nanos((asked_at - Time::ZERO).saturating_sub(waited).as_nanos() as u64);
        let known = self.switches.entry(from).or_default();
        *known = (asked_at, mark).max(*known);
        self.lowest = Some(self.lowest.map_or(mark, |lowest| lowest.min(mark)));
    }

    /// Only this raises it, since that takes a pass over the switches.
    pub fn raise(&mut self, now: Time, pace: &Pace) {
        self.switches.retain(|_, &mut (asked_at, _)| now - asked_at < Self::longest_lag(pace));
        self.lowest = self.switches.values().map(|&(_, mark)| mark).min();
    }

    pub fn lag(&self, now: Time, pace: &Pace) -> Duration {
        (now - self.lowest.unwrap_or(now)).min(Self::longest_lag(pace))
    }

    fn longest_lag(pace: &Pace) -> Duration {
        pace.lease * LONGEST_LAG_LEASES
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;
    use ferry_wire::table::Table;

    use super::*;

    #[test]
    fn it_waits_for_the_switch_that_is_furthest_behind_for_four_leases_at_most() {
        let pace = Pace::new(&Table::new(0, ConfigFile::default().resolve([1, 2]).unwrap()));
        let (mut watermark, start) = (Watermark::default(), Time::ZERO + pace.lease * 10);
        watermark.handle_word(SwitchId(0), start, pace.lease);
        let lags = [0, 1, 4].map(|leases| {
            let now = start + pace.lease * leases;
            watermark.handle_word(SwitchId(1), now, Duration::ZERO);
            watermark.raise(now, &pace);
            watermark.lag(now, &pace)
        });
        assert_eq!(lags, [pace.lease, pace.lease * 2, Duration::ZERO]);
    }
}
