//! Which switches are dead: neither this coordinator nor any worker has heard them for so long that the router has
//! left them. One that only the coordinators cannot reach is not dead, since it may carry traffic all the same.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::{NodeId, SwitchId, Time, WorkerId};

use super::FailureDetector;
use crate::coordinator::state::ClusterState;
use crate::timing::Timing;

#[derive(Default)]
pub struct DeadSwitches {
    /// When each worker last named the switches that it does not hear, and those.
    reports: BTreeMap<WorkerId, (Time, Vec<SwitchId>)>,
    /// The workers that hear no switch at all.
    pub deaf: BTreeSet<WorkerId>,
    /// The switches that nobody hears, and since when.
    silent_since: BTreeMap<SwitchId, Time>,
}

impl DeadSwitches {
    pub fn handle_report(&mut self, now: Time, from: WorkerId, silent: &[SwitchId]) {
        self.reports.insert(from, (now, silent.into()));
    }

    fn misses(&self, now: Time, worker: WorkerId, id: SwitchId, timing: &Timing) -> bool {
        self.reports
            .get(&worker)
            .is_some_and(|(at, silent)| now - *at < timing.silence() && silent.contains(&id))
    }

    pub fn is_dead(&self, now: Time, id: SwitchId, cluster: &ClusterState) -> bool {
        let hold_time = cluster.table.config.timing.router_leaves_within();
        self.silent_since.get(&id).is_some_and(|&since| now - since >= hold_time)
    }
}

impl FailureDetector {
    /// Whether the tier has voters, and this coordinator hears no switch.
    pub fn misses_every_switch(&self, now: Time, cluster: &ClusterState) -> bool {
        let timing = cluster.timing();
        cluster.table.has_voters()
            && !cluster.table.switches().any(|(id, _)| self.is_reachable(now, NodeId::Switch(id), &timing))
    }

    /// Whether this worker has just said that no switch has answered it for a lease.
    pub fn worker_misses_every_switch(&self, now: Time, worker: WorkerId, cluster: &ClusterState) -> bool {
        cluster.table.switches().all(|(id, _)| self.dead_switches.misses(now, worker, id, &cluster.timing()))
    }

    /// Whether a switch has been unheard for as long as another process takes to recover from its disk.
    pub fn may_have_restarted(&self, now: Time, id: SwitchId, timing: &Timing) -> bool {
        self.contacts.get(&NodeId::Switch(id)).is_some_and(|it| now - it.heard_at > timing.lease_round())
    }

    /// Only the workers that this coordinator hears can say. If it hears none, it may itself be cut off.
    pub(super) fn look_for_dead_switches(&mut self, now: Time, cluster: &ClusterState) {
        let timing = cluster.timing();
        let reporters = self.dead_switches.reports.keys().copied();
        self.dead_switches.deaf =
            reporters.filter(|&it| self.worker_misses_every_switch(now, it, cluster)).collect();
        let silent_since = &self.dead_switches.silent_since;
        let is_heard = |node| self.has_heard(node, cluster) && self.is_reachable(now, node, &timing);
        let is_silent = |&id: &SwitchId| {
            // A spare that has just started has yet to report.
            let has_spares_only = cluster.serving() == 0;
            let workers = cluster.table.workers().map(|(owner, _)| owner);
            let workers = workers.filter(|owner| has_spares_only || cluster.holdings.contains_key(owner));
            let mut workers =
                workers.map(|it| it.worker).filter(|&it| is_heard(NodeId::Worker(it))).peekable();
            workers.peek().is_some()
                && workers.all(|worker| self.dead_switches.misses(now, worker, id, &timing))
        };
        let unheard = cluster.table.switches().map(|(id, _)| id);
        let unheard = unheard.filter(|&id| !self.is_reachable(now, NodeId::Switch(id), &timing));
        let since = |id| (id, silent_since.get(&id).copied().unwrap_or(now));
        self.dead_switches.silent_since = unheard.filter(is_silent).map(since).collect();
    }
}
