//! How busy each worker is as a plan goes on.
//!
//! A plan ends evenly, but its moves need not keep the tier so on the way. A worker that is to take a heavy slot in return for
//! many light ones would be overloaded if the heavy one came first.

use std::collections::BTreeMap;

use ferry_wire::{Owner, SlotId};

use crate::coordinator::detector::FailureDetector;
use crate::coordinator::state::ClusterState;

/// With this share of its time taken, a worker sheds its bursts.
const FULL: f64 = 0.9;

/// Shares of a worker's time, as they were measured when the plan was made. A slot that is moving counts at both ends.
pub struct Loads {
    slots: Vec<f64>,
    workers: BTreeMap<Owner, f64>,
}

impl Loads {
    pub fn new(cluster: &ClusterState, detector: &FailureDetector) -> Self {
        let mut loads = Self { slots: Vec::new(), workers: BTreeMap::new() };
        for (slot, placement) in cluster.table.placements() {
            loads.slots.push(detector.steady_loads.busy(slot));
            loads.add(placement.owner, &[slot]);
        }
        loads
    }

    pub fn of_slots(&self, slots: &[SlotId]) -> f64 {
        slots.iter().map(|slot| self.slots[slot.index()]).sum()
    }

    pub fn of_worker(&self, worker: Owner) -> f64 {
        self.workers.get(&worker).copied().unwrap_or(0.0)
    }

    pub fn add(&mut self, worker: Owner, slots: &[SlotId]) {
        *self.workers.entry(worker).or_default() += self.of_slots(slots);
    }

    pub fn remove(&mut self, worker: Owner, slots: &[SlotId]) {
        *self.workers.entry(worker).or_default() -= self.of_slots(slots);
    }

    pub fn is_full(&self, worker: Owner) -> bool {
        self.of_worker(worker) >= FULL
    }

    /// Whether a move of this load would fill its destination, and make that busier than its source is now.
    pub fn would_overload(&self, [source, destination]: [Owner; 2], load: f64) -> bool {
        self.of_worker(destination) + load > FULL.max(self.of_worker(source))
    }
}
