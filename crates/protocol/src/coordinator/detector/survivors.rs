//! The tables of nodes that have outlived a lost log.
//!
//! Only the leader has them, and only in memory. A survivor keeps its table until the log has what it knew, so the next leader
//! can ask again.

use std::collections::BTreeMap;

use ferry_wire::holding::Remains;
use ferry_wire::log::Record;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Epoch, Identity, NodeId};

use crate::coordinator::state::ClusterState;

#[derive(Default)]
pub struct Survivors {
    /// The latest of each history. There are several if a restored log has been lost in its turn.
    latest: BTreeMap<u64, Survivor>,
    /// The latest configuration of each history that a node has said that it has, and that node.
    announced: BTreeMap<u64, (Version, NodeId)>,
    /// A node that knows of no change which the log lacks.
    pub agreeing: Option<(NodeId, Identity)>,
}

pub struct Survivor {
    pub node: NodeId,
    pub table: Box<RoutingTable>,
    /// Whether the backup has all that it knows.
    is_covered: bool,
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
            && self.latest.get(&history).is_none_or(|it| it.table.configured < configured)
    }

    pub fn announce(&mut self, node: NodeId, history: u64, configured: Version) {
        let latest = self.announced.entry(history).or_insert((configured, node));
        if configured >= latest.0 {
            *latest = (configured, node);
        }
    }

    /// A node that has announced a table which has yet to come. It may take long, and its silence meanwhile shows nothing,
    /// since its reports wait behind that table.
    pub fn awaited(&self, cluster: &ClusterState) -> Option<NodeId> {
        let mut announced = self.announced.iter().filter(|_| cluster.takeover.is_some());
        announced.find(|&(&history, it)| self.lacks(cluster, history, it.0)).map(|(_, it)| it.1)
    }

    /// The operator wants the backup's configuration, whatever those tables have. A node that runs announces its own again.
    pub fn do_without_the_awaited(&mut self) {
        self.announced.clear();
    }

    pub fn add(&mut self, cluster: &ClusterState, node: NodeId, table: Box<RoutingTable>) {
        if self.lacks(cluster, table.identity.history, table.configured) {
            let is_covered = cluster.backup_covers(&table);
            if is_covered {
                self.agreeing = Some((node, table.identity));
            }
            let differs = !is_covered && !cluster.differences_of(&table).is_empty();
            self.latest.insert(table.identity.history, Survivor { node, table, is_covered, differs });
        }
    }

    /// Drops those that the log has accounted for.
    pub fn prune(&mut self, cluster: &ClusterState) {
        self.latest.retain(|&history, it| cluster.needs_comparison(history, it.table.configured));
    }

    /// The records that account for those which add nothing to the backup but word of its workers.
    pub fn account_for_the_covered(&self, cluster: &ClusterState) -> Vec<Record> {
        let covered = self.latest.iter().filter(|(_, it)| it.is_covered);
        let compared = |(&history, it): (_, &Survivor)| Record::Compared {
            history,
            configured: it.table.configured,
            remains: Some(Remains::default().with_workers_of(&it.table, &cluster.table))
                .filter(|it| !cluster.is_dealt_out() && *it != Remains::default()),
        };
        covered.map(compared).collect()
    }

    /// The others, oldest first. Histories have no common clock, but one that was restored knows of more others than its
    /// backup's did. One that never served has only repeated some backup.
    pub fn in_order(&self) -> Vec<&Survivor> {
        let mut all = Vec::from_iter(self.latest.values().filter(|it| !it.is_covered));
        all.sort_by_key(|Survivor { table, .. }| {
            (table.slots[0].epoch != Epoch(0), table.knows.len(), table.configured)
        });
        all
    }

    /// Whether no slot may be dealt out, and no old node be told to give up its flows, until the operator confirms. A
    /// confirmation does not cover a later configuration that is heard of only afterwards.
    pub fn await_confirmation(&self, cluster: &ClusterState) -> bool {
        cluster.takeover.as_ref().is_some_and(|takeover| {
            takeover.confirmed.is_none() || self.latest.values().any(|it| it.is_undecided(cluster))
        })
    }
}
