//! What the log remembers only so that operators can look back: failovers, and changes of configuration.

use std::collections::{BTreeSet, VecDeque};

use ferry_wire::api::{ConfigChange, Failover};
use ferry_wire::table::RoutingTable;
use ferry_wire::{Owner, SlotId};
use serde::{Deserialize, Serialize};

use super::push_bounded;

const KEPT_FAILOVERS: usize = 256;
const KEPT_CONFIG_CHANGES: usize = 128;

/// The most recent of each kind, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub failovers: VecDeque<Failover>,
    pub config_changes: VecDeque<ConfigChange>,
}

impl History {
    /// Notes that `successor` takes these slots from whoever has them in `table`.
    pub fn note_failover(&mut self, table: &RoutingTable, slots: &[SlotId], successor: Owner, unix_us: u64) {
        let owners = slots.iter().map(|slot| table.slots[slot.index()].owner);
        for instance in owners.filter(|&owner| owner != Owner::NOBODY).map(|owner| owner.worker.instance()) {
            // Each successor has a record of its own, and the leases of an instance's workers run out at different times.
            let lease_us = table.config.timing.lease.as_micros() as u64;
            let is_this = |it: &Failover| it.instance == instance && it.unix_us.abs_diff(unix_us) < lease_us;
            if !self.failovers.iter().rev().any(is_this) {
                let failover = Failover { instance, unix_us, slots: 0, successors: BTreeSet::new() };
                push_bounded(&mut self.failovers, failover, KEPT_FAILOVERS);
            }
            if let Some(failover) = self.failovers.iter_mut().rfind(|it| is_this(it)) {
                failover.slots += 1;
                failover.successors.insert(successor.worker.instance());
            }
        }
    }

    pub fn note_config_change(&mut self, change: ConfigChange) {
        push_bounded(&mut self.config_changes, change, KEPT_CONFIG_CHANGES);
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::{ConfigFile, Incarnation, InstanceId, WorkerId};

    use super::*;

    #[test]
    fn the_workers_of_an_instance_that_dies_make_one_failover_and_its_next_death_another() {
        let mut table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let worker = |instance, thread| Owner {
            worker: WorkerId::new(InstanceId(instance), thread),
            incarnation: Incarnation(1),
        };
        let mut history = History::default();
        for (thread, unix_us) in [(0, 5_000_000), (1, 5_400_000), (0, 9_000_000)] {
            table.slots[0].owner = worker(3, thread);
            history.note_failover(&table, &[SlotId(0)], worker(4, 0), unix_us);
        }
        assert_eq!(Vec::from_iter(history.failovers.iter().map(|it| it.slots)), [2, 1]);
    }
}
