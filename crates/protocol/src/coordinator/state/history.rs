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
            // Each successor has a record of its own, and all the records of one batch have the same time.
            let is_this = |it: &Failover| (it.instance, it.unix_us) == (instance, unix_us);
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
