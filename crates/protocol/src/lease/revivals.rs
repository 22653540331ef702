//! How a switch avoids voting both for an owner and for its successor, though its table shows no fence.
//!
//! Most switches have a fence before there is a successor. But one of them forgets it if it starts again and joins a log
//! that was rewound, and can then make a majority with those that never had it. Only the successor can tell them so.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::datagram::{Holding, Standing};
use ferry_wire::table::RoutingTable;
use ferry_wire::{Incarnation, Owner, Time};

use crate::timing::{Timing, with_drift};

/// So many fit in a renewal.
const MOST_SUCCESSORS: usize = 32;

#[derive(Default)]
pub struct Revivals {
    /// The workers whose fence an earlier life may have had. A lease that holds has no successor, so to show one clears a worker.
    strangers: BTreeSet<Owner>,
    /// Until the earlier life's renewals are over. They may keep a successor leased, even one that the table does not list.
    waits_until: Option<Time>,
    /// The latest life of any switch in the table, and until when that may keep workers waiting so.
    latest_life: (Incarnation, Time),
    /// That time, for each worker whose lease has lapsed. It is set once in a lapse, or a switch that starts again and
    /// again would put off a fence for good.
    kept_until: BTreeMap<Owner, Time>,
    /// Each worker that has a slot in a later lineage than the table's, and until when a vote for it may count.
    unexplained: BTreeMap<Owner, (Holding, Time)>,
    /// Until when each worker may count a vote that was given before any successor of it had been heard.
    backed_until: BTreeMap<Owner, Time>,
}

impl Revivals {
    /// For a life that is a voter from its start. No earlier one has renewed anything since `lifeless_since`.
    pub fn after_restart(lifeless_since: Time, own: Incarnation, table: &RoutingTable) -> Self {
        let older = table.workers().map(|(owner, _)| owner).filter(|owner| owner.incarnation < own);
        let waits_until = Some(lifeless_since + with_drift(table.config.timing.lease));
        Self { strangers: older.collect(), waits_until, ..Self::default() }
    }

    /// Another voter that has started again waits too, and this switch must not get a worker fenced for that.
    pub fn follow_lives(&mut self, now: Time, own: Incarnation, table: &RoutingTable) {
        let known = own.max(self.latest_life.0);
        for (id, member) in table.switches().filter(|(_, member)| member.incarnation > known) {
            self.latest_life.0 = self.latest_life.0.max(member.incarnation);
            if table.has_voter(id) {
                self.latest_life.1 =
                    now + with_drift(table.config.timing.lease) + Timing::new(table).report();
            }
        }
    }

    /// `has_slots` is by this switch's routes.
    pub fn handle_ask(
        &mut self,
        now: Time,
        from: Owner,
        standing: Standing,
        has_slots: bool,
        table: &RoutingTable,
    ) {
        if !standing.lapsed || (standing.newest.is_none() && !has_slots) {
            self.strangers.remove(&from);
        }
        if !standing.lapsed {
            self.kept_until.remove(&from);
        } else if now < self.latest_life.1 {
            self.kept_until.entry(from).or_insert(self.latest_life.1);
        }
        let until = now + with_drift(table.config.timing.lease);
        match standing.newest.filter(|&newest| predecessor(table, newest).is_some()) {
            Some(newest) => self.unexplained.insert(from, (newest, until)),
            None => self.unexplained.remove(&from),
        };
    }

    pub fn note_vote(&mut self, now: Time, owner: Owner, table: &RoutingTable) {
        self.backed_until.insert(owner, now + with_drift(table.config.timing.lease));
    }

    /// Whether a request gets no vote, since the asker and another may be an owner and its successor.
    pub fn withholds_vote(&self, now: Time, from: Owner, standing: Standing, table: &RoutingTable) -> bool {
        let is_backed = |owner| self.backed_until.get(&owner).is_some_and(|&until| now < until);
        let rival = standing.newest.and_then(|newest| predecessor(table, newest)).filter(|&it| it != from);
        self.doubts(from) || (standing.lapsed && rival.is_some_and(is_backed))
    }

    /// Drops each doubt that the table, or time, has settled.
    pub fn review(&mut self, now: Time, table: &RoutingTable) {
        self.backed_until.retain(|_, until| now < *until);
        self.strangers.retain(|&owner| !table.has_fenced(owner));
        self.kept_until.retain(|&owner, _| !table.has_fenced(owner));
        self.waits_until = self.waits_until.filter(|&until| now < until);
        self.unexplained.retain(|&owner, &mut (newest, until)| {
            predecessor(table, newest).is_some() && (now < until || !table.has_fenced(owner))
        });
    }

    /// Whether some stranger may have a successor.
    pub fn is_wary(&self) -> bool {
        !(self.strangers.is_empty() || (self.waits_until.is_none() && self.unexplained.is_empty()))
    }

    pub fn strangers(&self) -> &BTreeSet<Owner> {
        &self.strangers
    }

    /// Whether this is a stranger that may have a successor.
    pub fn doubts(&self, owner: Owner) -> bool {
        self.is_wary() && self.strangers.contains(&owner)
    }

    /// Whether it may lack a vote only until some earlier life's renewals are over, so that it must not be called silent for
    /// want of a lease.
    pub fn keeps_waiting(&self, now: Time, owner: Owner) -> bool {
        self.waits_until.is_some() && self.strangers.contains(&owner)
            || self.kept_until.get(&owner).is_some_and(|&until| now < until)
    }

    /// What successors have shown of slots that the table gives to this worker, latest first. Only it knows which it has passed on.
    pub fn successors_of(&self, owner: Owner, table: &RoutingTable) -> Vec<Holding> {
        let shown = self.unexplained.values().map(|&(newest, _)| newest);
        let mut successors: Vec<_> =
            shown.filter(|&newest| predecessor(table, newest) == Some(owner)).collect();
        successors.sort_by_key(|it| Reverse(it.lineage));
        successors.truncate(MOST_SUCCESSORS);
        successors
    }
}

/// The table's owner of a slot that has since been inherited.
fn predecessor(table: &RoutingTable, held: Holding) -> Option<Owner> {
    table.slots.get(held.slot.index()).filter(|it| it.lineage < held.lineage).map(|it| it.owner)
}

#[cfg(test)]
mod tests {
    use ferry_wire::log::Record;
    use ferry_wire::table::Applicant;
    use ferry_wire::{ConfigFile, NodeId, SwitchId};

    use super::*;
    use crate::coordinator::ClusterState;

    #[test]
    fn a_voters_new_life_is_waited_for_though_a_new_switch_joins_in_the_same_write() {
        let waits_after = |joins: &[u16]| {
            let mut cluster = ClusterState::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
            let (address, formats) = (([127, 0, 0, 1], 1).into(), ferry_flows::FORMATS);
            let applicant = Applicant { nonce: 0, process: 0, address, threads: 1, formats };
            let join = |id| Record::Joined { node: NodeId::Switch(SwitchId(id)), applicant };
            let voters = Record::VotersProposed { switches: [0, 1].map(SwitchId).into() };
            let start = [join(0), join(1), voters, Record::VotersAdopted];
            start.into_iter().chain(joins.iter().copied().map(join)).for_each(|it| cluster.apply(&it, 0));

            let (table, mut revivals) = (&cluster.table, Revivals::default());
            revivals.follow_lives(Time::ZERO, table.switch(SwitchId(1)).unwrap().incarnation, table);
            let standing = Standing { lapsed: true, answered: true, newest: None };
            revivals.handle_ask(Time::ZERO, Owner::default(), standing, true, table);
            revivals.keeps_waiting(Time::ZERO, Owner::default())
        };
        assert_eq!([waits_after(&[2]), waits_after(&[2, 0]), waits_after(&[0, 2])], [false, true, true]);
    }
}
