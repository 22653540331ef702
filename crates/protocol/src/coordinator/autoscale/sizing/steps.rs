//! The rival law: thresholds and steps. It looks only at how busy the tier is, and never at how much is missing.

use ferry_wire::config::Autoscale;

use super::{Cause, Sizing, upper_bound};

impl Sizing {
    pub(super) fn step(&mut self, size: u16, config: &Autoscale) -> Option<(u16, Cause)> {
        let (&(now, demand), (level, _)) = (self.readings.front()?, self.level_and_trend()?);
        let busy_with = |size: u16| level / (f64::from(size) - demand.dedicated).max(0.01);
        let (larger, smaller) = match busy_with(size) {
            0.9.. => (size.saturating_mul(2), size),
            busy if busy > upper_bound(config) => (size.saturating_add(size.div_ceil(3)), size),
            busy if busy < config.target_busy / 2.0 => (size, size.div_ceil(2)),
            _ => (size, size - size.div_ceil(5)),
        };
        if larger.min(config.max) > size {
            return Some((larger.min(config.max), Cause::High { rising: 0.0 }));
        }
        let smaller = smaller.max(config.min);
        let fits = smaller < size && busy_with(smaller) < config.target_busy;
        self.surplus =
            fits.then(|| self.surplus.map_or((now, smaller), |(since, most)| (since, most.max(smaller))));
        self.surplus
            .filter(|&(since, _)| now - since >= config.shrink_after)
            .map(|(_, most)| (most, Cause::Low))
    }
}
