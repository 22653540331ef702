//! What the voters must come to, and what a switch that was asked to exit owes its packets.

use std::collections::BTreeSet;
use std::time::Duration;

use ferry_protocol::ClusterState;
use ferry_wire::log::Record;
use ferry_wire::{NodeId, SwitchId, Time};

use super::{Checker, Promise, by_any_clock};
use crate::Branch;
use crate::fault::{Fault, Harm};
use crate::world::node::Node;

/// A switch that has had SIGTERM.
#[derive(Clone, Copy)]
pub struct Draining {
    since: Time,
    lasts: Duration,
}

impl Draining {
    /// Whether it may turn a packet away.
    pub fn may_have_closed(&self, now: Time) -> bool {
        now - self.since >= by_any_clock(self.lasts)
    }
}

impl Checker {
    pub fn switch_terminated(&mut self, now: Time, id: SwitchId, lasts: Duration) {
        self.packets.draining(id).get_or_insert(Draining { since: now, lasts });
        self.stops_early(now, lasts);
    }

    /// Whether it would be excused for turning a packet away. Until then a switch that has had SIGTERM works as ever.
    pub fn may_have_closed(&mut self, now: Time, id: SwitchId) -> bool {
        self.packets.draining(id).is_some_and(|draining| draining.may_have_closed(now))
    }

    /// A switch's process ends of its own accord. That excuses nothing, unless its time had run out.
    pub fn switch_exits(&mut self, now: Time, id: SwitchId, nodes: &[Node]) {
        let node = nodes.iter().find(|node| node.id == NodeId::Switch(id)).expect("it is of the tier");
        let drains_for = self.packets.draining(id).map_or(Duration::ZERO, |it| it.lasts);
        // A worker that has missed its last words counts the router's hold time from about now.
        self.stops_early(now, drains_for);
        let timeout = by_any_clock(drains_for + self.setup.config.timing.lease * 5);
        if self.packets.draining(id).is_some_and(|draining| now - draining.since >= timeout) {
            self.branches.reach(Branch::SwitchGaveUp);
            if !self.troubles.on_data_path {
                self.packets.owe_all(id);
            }
            self.fault(
                now,
                &Fault { victims: vec![node.id.into()], harm: Harm::Crash, lasts: timeout },
                nodes,
            );
        } else {
            self.packets.owe_all(id);
        }
        // Until the log has its last word, which may have reached nobody, it is as silent as a dead one.
        if self.cluster.table.switch(id).is_some() {
            self.silences.lose(now, node.id.into());
        }
        self.process_ends(node);
    }

    /// Only SIGTERM, the end of its life, or a fault between it and the workers may take a switch out of service.
    pub(super) fn judge_unreadiness(&mut self, now: Time, node: &Node) {
        let lives = node.process.as_ref().is_some_and(|process| process.incarnation.is_some());
        if let NodeId::Switch(id) = node.id
            && lives
            && !self.troubles.disturbed(now)
            && !self.troubles.has_lately_parted(node.id, now, self.setup.config.timing.lease)
            && self.packets.draining(id).is_none()
            && !self.may_have_missed_the_first_owners(node)
        {
            self.fail(Promise::NothingLost, format!("switch {id} has stopped being ready"));
        }
    }

    pub(super) fn note_voters(&mut self, record: &Record) {
        let changing = self.cluster.voter_sets().count() > 1;
        match record {
            Record::VotersProposed { .. } if self.cluster.table.next_voters.is_some() => {
                self.branches.reach(Branch::ProposalReplaced)
            }
            Record::Expired { .. } if changing => self.branches.reach(Branch::ExpiredAmidChangeOfVoters),
            Record::SwitchLeft { .. } => self.branches.reach(Branch::SwitchLeft),
            _ => {}
        }
    }
}

/// In a tier at peace, every switch that runs votes, and none that has left.
pub fn are_settled(cluster: &ClusterState, nodes: &[Node]) -> Result<(), String> {
    let voters = &cluster.table.voters.switches;
    let runs = |id| nodes.iter().any(|node| node.id == NodeId::Switch(id) && node.process.is_some());
    let listed: BTreeSet<_> = cluster.table.switches().map(|(id, _)| id).collect();
    let all_run = listed.iter().all(|&id| runs(id));
    if all_run && (cluster.voter_sets().count() > 1 || *voters != listed) {
        return Err(format!("{listed:?} run, and {:?} vote", Vec::from_iter(cluster.voter_sets())));
    }
    Ok(())
}
