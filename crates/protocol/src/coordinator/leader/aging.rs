//! Logs when a failover's hold-downs have ended. A worker that joins later cannot date it, and would take it to be recent.

use std::time::Duration;

use ferry_wire::log::Record;
use ferry_wire::table::RoutingTable;
use ferry_wire::{Epoch, Time};

use crate::timing::with_drift;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A shorter hold-down costs a successor little, and may be raised to this default again.
const LEAST_WAIT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Aging {
    look_at: Time,
    /// The lineage that will be old enough by then.
    awaited: Option<Epoch>,
}

impl Aging {
    pub fn decide(&mut self, now: Time, table: &RoutingTable) -> Option<Record> {
        if now < self.look_at {
            return None;
        }
        if let Some(lineage) = self.awaited.take() {
            return Some(Record::Aged(lineage));
        }
        let inherited = table.slots.iter().zip(&table.deaths).filter(|&(_, &deaths)| deaths > 0);
        self.awaited = inherited.map(|(it, _)| it.lineage).max().filter(|&it| it > table.aged_lineage);
        let wait = with_drift(table.config.timeouts.port_hold_down.max(LEAST_WAIT));
        self.look_at = now + self.awaited.map_or(LOOK_EVERY, |_| wait);
        None
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::table::Change;
    use ferry_wire::{ConfigFile, Owner, SlotId, VERSION};

    use super::*;

    #[test]
    fn each_failover_is_logged_as_aged_once_and_not_within_its_hold_down() {
        let config = ConfigFile::default().resolve([1, 2]).unwrap();
        let mut table = RoutingTable { format: VERSION, ..RoutingTable::new(0, config) };
        let (mut aging, mut logged) = (Aging::default(), Vec::new());
        for second in 0..1000 {
            if [1, 10, 100].contains(&second) {
                table.apply(&Change::Inherited {
                    slots: vec![SlotId(0)],
                    owner: Owner::NOBODY,
                    epoch: Epoch(second),
                });
            }
            if let Some(Record::Aged(lineage)) =
                aging.decide(Time::ZERO + Duration::from_secs(second.into()), &table)
            {
                assert!(second >= lineage.0 + 120);
                table.apply(&Change::Aged(lineage));
                logged.push(lineage.0);
            }
        }
        assert_eq!(logged, [10, 100]);
    }
}
