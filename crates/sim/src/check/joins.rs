//! When a worker may have had no way to learn that a switch has joined.
//!
//! It learns that from its table, or from any other switch that renews its lease. So once all the running switches
//! have the join in their tables, no worker that hears one of them has an excuse.

use std::collections::BTreeMap;

use ferry_wire::event::Event;
use ferry_wire::table::Version;
use ferry_wire::{SwitchId, Time};

#[derive(Default)]
pub struct Joins(BTreeMap<SwitchId, Running>);

#[derive(Default)]
struct Running {
    version: Version,
    joined_in: Version,
    /// When another switch's table last came to have this one's join.
    spread_at: Time,
}

impl Joins {
    pub fn event(&mut self, now: Time, switch: SwitchId, event: &Event) {
        match *event {
            Event::Joined { incarnation, .. } => {
                self.0.entry(switch).or_default().joined_in = incarnation.listed_in()
            }
            Event::Applied { version } => {
                let old = std::mem::replace(&mut self.0.entry(switch).or_default().version, version);
                // A switch that has only now got a table has renewed no lease.
                let is_news =
                    |other: &&mut Running| old > 0 && (old + 1..=version).contains(&other.joined_in);
                self.0.values_mut().filter(is_news).for_each(|other| other.spread_at = now);
            }
            _ => {}
        }
    }

    pub fn switch_died(&mut self, switch: SwitchId) {
        self.0.remove(&switch);
    }

    /// Whether some other switch lacked this one's join at that time.
    pub fn was_spreading(&self, switch: SwitchId, at: Time) -> bool {
        self.0
            .get(&switch)
            .is_some_and(|it| at < it.spread_at || self.0.values().any(|other| other.version < it.joined_in))
    }
}
