//! Ends the drains of backends at their deadlines.
//!
//! A deadline is a time of day, so that it outlasts its leader. But a clock may be set forward, and a connection cannot be
//! brought back. So the time that was left when this leader first saw the deadline must have passed too.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ferry_wire::Time;
use ferry_wire::api::ChangeTerms;
use ferry_wire::config::Backend;
use ferry_wire::log::Record;

use super::configure;
use super::context::LeaderContext;

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Drains {
    /// Each deadline by the monotonic clock.
    earliest: BTreeMap<SystemTime, Time>,
    look_at: Time,
}

impl Drains {
    /// The change of configuration that makes the backends gone whose deadlines have passed, if any have.
    pub fn decide(&mut self, context: &LeaderContext) -> Vec<Record> {
        let (now, config) = (context.now, context.cluster.config());
        if now < self.look_at {
            return Vec::new();
        }
        self.look_at = now + LOOK_EVERY;
        let wall_clock = UNIX_EPOCH + Duration::from_micros(context.unix_us);
        let with_earliest = |deadline: SystemTime| {
            let left =
                deadline.duration_since(wall_clock).unwrap_or_default().min(Duration::from_hours(365 * 24));
            (deadline, self.earliest.get(&deadline).copied().unwrap_or(now + left))
        };
        let backends = config.vips.iter().flat_map(|vip| &vip.backends);
        self.earliest = backends.clone().filter_map(|it| it.drain_until).map(with_earliest).collect();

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
