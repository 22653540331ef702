//! An instance that has asked to leave gets no slots, and takes no flow with it.

use ferry_wire::log::Record;
use ferry_wire::table::Placement;

use super::{Checker, Promise};
use crate::transcript::OwnerName;
use crate::world::node::Node;

impl Checker {
    pub(super) fn judge_departure(&mut self, record: &Record) {
        let cluster = &self.cluster;
        let (owner, wrong) = match *record {
            Record::Planned(ref of) if cluster.leaving.contains(&of.destination) => {
                (of.destination, "is a destination")
            }
            Record::Left { owner } if cluster.holdings.contains_key(&owner) => (owner, "still has slots"),
            _ => return,
        };
        self.fail(Promise::Steps, format!("{} is leaving, and {wrong}", OwnerName(owner)));
    }

    /// A worker's process ends of its own accord. It may own only what it inherited and never heard of.
    pub fn exits(&mut self, node: &Node) {
        if let Some(me) = self.life_of(node).filter(|&me| self.cluster.is_member(me)) {
            let moved_here =
                |placement: &Placement| placement.owner == me && placement.epoch > placement.lineage;
            if self.cluster.table.slots.iter().any(moved_here)
                || node.counters().get("packets_total") > 0 && !self.troubles.on_data_path
            {
                self.fail(Promise::NothingLost, format!("{} exits while the table lists it", OwnerName(me)));
            }
        }
        self.allow_for_a_restart(node.id);
        self.process_ends(node);
    }
}
