//! The router in front of the switches: which there are, and over which it spreads the flows.

use std::collections::BTreeSet;
use std::time::Duration;

use ferry_wire::SwitchId;

/// How long the router takes to notice that a switch is no longer ready.
pub const CONVERGENCE: Duration = Duration::from_millis(100);

pub struct Router {
    /// Those that run or are meant to, oldest first. No id is used twice.
    fleet: BTreeSet<SwitchId>,
    next_id: u16,
    /// A switch that is killed or frozen stays in this, so that the fault meets traffic.
    ready: BTreeSet<SwitchId>,
}

impl Router {
    pub fn new(switches: u16) -> Self {
        let fleet: BTreeSet<_> = (0..switches).map(SwitchId).collect();
        Self { ready: fleet.clone(), fleet, next_id: switches }
    }

    pub fn add(&mut self, count: u16) -> Vec<SwitchId> {
        let added: Vec<_> = (self.next_id..self.next_id + count).map(SwitchId).collect();
        self.next_id += count;
        self.fleet.extend(&added);
        added
    }

    /// Never the last.
    pub fn retire_oldest(&mut self, count: u16) -> Vec<SwitchId> {
        let count = usize::from(count).min(self.fleet.len().saturating_sub(1));
        (0..count).filter_map(|_| self.fleet.pop_first()).collect()
    }

    pub fn retire(&mut self, id: SwitchId) {
        self.fleet.remove(&id);
    }

    /// Returns the switches to route to, if they have changed. With none ready, packets go where they went.
    pub fn note(&mut self, id: SwitchId, ready: bool) -> Option<Vec<SwitchId>> {
        let changed = if ready { self.ready.insert(id) } else { self.ready.remove(&id) };
        (changed && !self.ready.is_empty()).then(|| self.ready.iter().copied().collect())
    }
}
