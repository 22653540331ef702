//! One history serves at a time. A lost one may go on until a later one deals out its slots, and no longer.
//!
//! The steps of a lost history are judged only until the next begins, since the numbers in them then come again.

use ferry_protocol::ClusterState;
use ferry_wire::log::Record;
use ferry_wire::{Identity, Owner, Time};

use super::owners::Owners;
use super::{Checker, Promise};
use crate::Branch;
use crate::fault::Site;
use crate::world::node::Node;

#[derive(Default)]
pub struct Histories {
    /// Oldest first. The last is the cluster state's.
    all: Vec<Identity>,
    /// How many of them have lost their log.
    pub lost: usize,
    /// The last that dealt out its slots.
    serving: Option<Identity>,
    /// Whether the last takes over from another, and whether its operator has confirmed it.
    takes_over: bool,
    is_confirmed: bool,
}

impl Histories {
    /// Whether the log has been lost, and neither restored nor founded again.
    pub fn has_no_log(&self) -> bool {
        self.lost > 0 && self.lost == self.all.len()
    }

    pub fn position(&self, identity: Identity) -> usize {
        self.all.iter().rposition(|&it| it == identity).unwrap_or(self.all.len())
    }
}

impl Checker {
    pub fn log_is_lost(&mut self, now: Time, nodes: &[Node]) {
        self.silences.lose(now, Site::Log);
        self.histories.lost = self.histories.all.len();
        self.allow_for_no_leader(nodes);
        self.allow_for_no_successor(now);
    }

    pub fn history_begins(&mut self, now: Time, cluster: ClusterState, nodes: &[Node]) {
        if let Some(last) = self.histories.all.last() {
            let is_restored = cluster.table.identity.history != cluster.table.identity.tier;
            if !is_restored {
                self.branches.reach(Branch::FoundedOverLostTier);
            } else if last.tier == cluster.table.identity.tier {
                self.branches.reach(Branch::Restored);
            }
            self.allow_for_a_bad_start(nodes);
        }
        self.histories.takes_over = cluster.table.identity.history != cluster.table.identity.tier;
        self.histories.is_confirmed = false;
        self.histories.all.push(cluster.table.identity);
        (self.owners, self.cluster) = (Owners::new(cluster.table.config.slots), cluster);
        self.follow_config(now);
    }

    pub(super) fn judge_confirmation(&mut self, record: &Record) {
        match record {
            Record::Preceded(_) => self.histories.takes_over = true,
            Record::Confirmed { .. } => self.histories.is_confirmed = true,
            Record::Inherited { .. } if self.histories.takes_over && !self.histories.is_confirmed => {
                self.fail(Promise::OneOwner, "slots are dealt out before the operator has confirmed".into())
            }
            _ => {}
        }
    }

    pub(super) fn slots_are_dealt(&mut self) {
        self.histories.serving = Some(self.cluster.table.identity);
    }

    /// Who a worker is to the cluster state. None if it has no life, or has it in another history.
    pub(super) fn life_of(&self, node: &Node) -> Option<Owner> {
        node.owner().filter(|_| self.is_ours(node))
    }

    pub fn is_ours(&self, node: &Node) -> bool {
        node.identity() == Some(self.cluster.table.identity)
    }

    pub(super) fn look_at_foreign(&mut self, now: Time, node: &Node) {
        let (Some(identity), serving) = (node.identity(), node.serving(now)) else { return };
        let Some(slot) = self.setup.busy_slots.iter().find(|&&slot| serving(slot).is_some()) else { return };
        if self.histories.serving == Some(identity) {
            self.branches.reach(Branch::LostHistoryServed);
        } else {
            let what =
                format!("{} serves slot {slot} in {identity}, and a later one has dealt it out", node.id);
            self.fail(Promise::OneOwner, what);
        }
    }
}
