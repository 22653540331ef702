//! Ends the drains of backends at their deadlines.
//!
//! A deadline is a time of day, so that it outlasts its leader. But a clock may be set forward, and a connection cannot be
//! brought back. So the time that was left when this leader first saw the deadline must have passed too.
//! Each leader hands that time on to the next, whatever their own clocks say.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ferry_wire::api::ChangeTerms;
use ferry_wire::config::Backend;
use ferry_wire::log::Record;
use ferry_wire::{Config, Time};

use super::configure;
use super::context::LeaderContext;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_hours(365 * 24);

#[derive(Default)]
pub struct Drains {
    /// Each deadline by the monotonic clock.
    earliest: BTreeMap<SystemTime, Time>,
    look_at: Time,
}

impl Drains {
    /// Notes how long each new deadline has left, when the time of day is `unix_us`.
    pub fn follow(&mut self, now: Time, unix_us: u64, config: &Config) {
        let with_earliest = |deadline: SystemTime| {
            let left = deadline.duration_since(time_of_day(unix_us)).unwrap_or_default().min(LONGEST_WAIT);
            (deadline, self.earliest.get(&deadline).copied().unwrap_or(now + left))
        };
        let backends = config.vips.iter().flat_map(|vip| &vip.backends);
        self.earliest = backends.filter_map(|it| it.drain_until).map(with_earliest).collect();
    }

    /// The time of day at which the drains would have as long left as they have now, for the next leader. None if there is no drain.
    pub fn clock_us(&self, now: Time) -> Option<u64> {
        let running = self.earliest.iter().filter(|&(_, &earliest)| now < earliest);
        let by_running = running.map(|(deadline, &earliest)| {
            unix_us(*deadline).saturating_sub((earliest - now).as_micros() as u64)
        });
        by_running.min().or(self.earliest.keys().last().copied().map(unix_us))
    }

    /// The change of configuration that makes the backends gone whose deadlines have passed, if any have.
    pub fn decide(&mut self, context: &LeaderContext) -> Vec<Record> {
        let (now, config) = (context.now, context.cluster.config());
        if now < self.look_at {
            return Vec::new();
        }
        self.look_at = now + LOOK_EVERY;
        self.follow(now, context.unix_us, config);

        let (wall_clock, backends) =
            (time_of_day(context.unix_us), config.vips.iter().flat_map(|vip| &vip.backends));
        let is_due = |backend: &Backend| {
            backend.drain_until.is_some_and(|it| it <= wall_clock && self.earliest[&it] <= now)
        };
        if !backends.clone().any(is_due) {
            return Vec::new();
        }
        let mut config = config.clone();
        let backends = config.vips.iter_mut().flat_map(|vip| &mut vip.backends);
        backends.filter(|it| is_due(it)).for_each(Backend::make_gone);
        let terms = ChangeTerms { author: Some("a drain's deadline".into()), ..ChangeTerms::forced() };
        configure::decide(context, &config, &terms).unwrap_or_default()
    }
}

fn unix_us(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros().try_into().unwrap_or(u64::MAX)
}

fn time_of_day(unix_us: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_micros(unix_us)
}
