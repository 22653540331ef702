//! The tables of nodes that have outlived a lost log, and whose configuration changed after the backup.
//!
//! Only the leader has them, and only in memory. A survivor keeps its table until the log has what it knew, so the next leader
//! can ask again.

use std::collections::BTreeMap;

use ferry_wire::table::RoutingTable;
use ferry_wire::{Epoch, Identity, NodeId};

use crate::coordinator::state::ClusterState;

#[derive(Default)]
pub struct Survivors {
    /// The latest of each history. There are several if a restored log has been lost in its turn.
    later: BTreeMap<u64, Survivor>,
    /// A node that knows of no change which the log lacks.
    pub agreeing: Option<(NodeId, Identity)>,
}

pub struct Survivor {
    pub node: NodeId,
    pub table: Box<RoutingTable>,
    /// Whether its configuration differed from the log's when it came.
    differs: bool,
}

impl Survivor {
    /// Whether the operator has yet to choose between its configuration and the log's.
    fn is_undecided(&self, cluster: &ClusterState) -> bool {
        self.differs && !cluster.has_confirmed_beside(&self.table)
    }
}

impl Survivors {
    /// Whether the table of a node whose configuration last changed in this version has yet to be fetched.
    pub fn lacks(&self, cluster: &ClusterState, history: u64, configured: u64) -> bool {
        cluster.needs_comparison(history, configured)
            && self.later.get(&history).is_none_or(|it| it.table.configured < configured)
    }

    pub fn add(&mut self, cluster: &ClusterState, node: NodeId, table: Box<RoutingTable>) {
        if self.lacks(cluster, table.identity.history, table.configured) {
            let differs = !cluster.differences_of(&table).is_empty();
            self.later.insert(table.identity.history, Survivor { node, table, differs });
        }
    }

    /// Drops those that the log has accounted for.
    pub fn prune(&mut self, cluster: &ClusterState) {
        self.later.retain(|&history, it| cluster.needs_comparison(history, it.table.configured));
    }

    /// Oldest first. Histories have no common clock, but one that was restored knows of more others than its backup's did.
    /// One that never served has only repeated some backup.
    pub fn in_order(&self) -> Vec<&Survivor> {
        let mut all = Vec::from_iter(self.later.values());
        all.sort_by_key(|Survivor { table, .. }| {
            (table.slots[0].epoch != Epoch(0), table.knows.len(), table.configured)
        });
        all
    }

    /// Whether no slot may be dealt out, and no old node be told to give up its flows, until the operator confirms. A
    /// confirmation does not cover a later configuration that is heard of only afterwards.
    pub fn await_confirmation(&self, cluster: &ClusterState) -> bool {
        cluster.takeover.as_ref().is_some_and(|takeover| {
            takeover.confirmed.is_none() || self.later.values().any(|it| it.is_undecided(cluster))
        })
    }
}
