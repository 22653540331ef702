//! A new switch gets its first table, and so takes its first packet, only once the workers are sure to learn of it.
//!
//! A worker ends no flow until it has heard from every switch that it lists. If one of those knows of the newcomer it
//! says so, and the worker waits. So if all say that there is none, the worker needs no leader to tell it that.
//!
//! Failing that, the workers must know of it themselves, but for the spares. A spare has no flow, and whoever gives it a
//! slot gives it a roster too: the source of a move, or the leader or a switch that names it successor.

use ferry_wire::NodeId;

use crate::coordinator::detector::FailureDetector;
use crate::coordinator::state::ClusterState;

/// Whether this node must have no table yet.
pub fn must_wait(node: NodeId, cluster: &ClusterState, detector: &FailureDetector) -> bool {
    let table = &cluster.table;
    let (NodeId::Switch(id), Some(member)) = (node, table.members.get(&node)) else { return false };
    // A switch is proposed as a voter only once it has been heard, and so has had a table. But a voter that was forgotten
    // and has come back is a newcomer again, since some rosters lack it.
    let listed_since = cluster.listed_since.get(&id).copied().unwrap_or(0);
    let is_known = table.voter_sets().any(|set| set.switches.contains(&id) && set.proposed > listed_since);
    // With no voters, no switch that is unaware of this one says that there is none.
    if !table.has_voters() || is_known || detector.has_heard(node, cluster) {
        return false;
    }
    let listed_in = member.incarnation.listed_in();
    let knows = |other| detector.has_heard(other, cluster) && detector.version(other) >= listed_in;
    // Any later successor follows a fence, which the old switches cannot hear of without hearing of this one.
    let is_spare = |owner| !cluster.may_serve(owner);
    let all_workers_know = cluster.fenced.is_empty()
        && table.workers().all(|(owner, _)| knows(NodeId::Worker(owner.worker)) || is_spare(owner));
    // If it is the oldest, each switch that an older table lists has stopped, or has started again and knows of it.
    let is_oldest = table.switches().all(|(_, other)| other.incarnation.listed_in() >= listed_in);
    !(table.switches().any(|(other, _)| knows(NodeId::Switch(other))) || all_workers_know || is_oldest)
}
