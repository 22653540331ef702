//! The leader's part: it compares the switches' reports, and says which of them are to become unready.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::message::{News, Order, Unreached};
use ferry_wire::roster::SwitchSet;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Incarnation, NodeId, Owner, SwitchId, Time};

use super::gossip::LatelyReady;
use super::silences::Silences;
use crate::timing::Timing;

#[derive(Default)]
pub struct Reports {
    /// When the first came. Until the others have had time to, the switches that are heard are no fair sample.
    since: Option<Time>,
    /// When each switch that is not leaving last reported.
    heard_at: BTreeMap<SwitchId, Time>,
    /// When each life of a switch was first heard.
    first_heard: BTreeMap<SwitchId, (Incarnation, Time)>,
    tables: BTreeMap<SwitchId, Tables>,
    unreached: BTreeMap<SwitchId, (Time, Unreached)>,
    /// Paths come back one by one after an outage, so a switch must have fared worse than the others for some time.
    suspected_since: BTreeMap<SwitchId, Time>,
    answer_at: Time,
    /// As of the last poll.
    lease: Duration,
    gossip: LatelyReady,
    silences: Silences,
}

/// The versions that one switch has reported.
struct Tables {
    /// It has had this one for long enough to have reported any worker in it that it misses.
    settled: Version,
    /// The one that will be settled next, and when that was first reported.
    next: (Version, Time),
}

impl Tables {
    fn note(&mut self, now: Time, version: Version, lease: Duration) {
        // It misses a worker after half a lease, and says so with its next report.
        if now - self.next.1 > lease * 3 / 4 {
            self.settled = self.next.0;
        }
        if self.settled == self.next.0 {
            self.next = (version, now);
        }
    }
}

impl Reports {
    /// Takes the switches that a worker knows to be ready, and gives the answer if other workers know of more.
    pub fn handle_ready(&mut self, now: Time, ready: &SwitchSet, timing: &Timing) -> Option<Order> {
        let others = self.gossip.exchange(now, ready, timing);
        (!others.is_empty()).then(|| Order::KeptReady(others.iter().collect()))
    }

    pub fn handle_news(&mut self, now: Time, from: SwitchId, life: Incarnation, news: &News) {
        if self.first_heard.get(&from).is_none_or(|it| it.0 != life) {
            self.first_heard.insert(from, (life, now));
        }
        self.since.get_or_insert(now);
        if let News::Switch { version, .. } = *news {
            let first = Tables { settled: version, next: (version, now) };
            self.tables.entry(from).or_insert(first).note(now, version, self.lease);
            self.silences.note_heard(now, from, self.lease);
        }
        match news {
            News::Switch { departure: None, .. } => _ = self.heard_at.insert(from, now),
            News::Switch { .. } => _ = self.heard_at.remove(&from),
            News::Unreached(report) => _ = self.unreached.insert(from, (now, report.clone())),
            _ => {}
        }
    }

    /// The share of the switches that the router may have used, and that may have delivered nothing to this worker, at some
    /// time `within` the recent past.
    pub fn share_undelivering(&self, now: Time, within: Duration, to: Owner, table: &RoutingTable) -> f32 {
        let (timing, since) = (Timing::new(table), self.since.unwrap_or(now));
        let misses = |(_, it): &(Time, Unreached)| it.lately.contains(&to) || it.for_long.contains(&to);
        // A suspect is made unready, and the router then leaves it.
        let is_left = |&at: &Time| now - at > timing.silence() + timing.router_leaves_within + within;
        let (mut failing, mut delivering) = (0_u16, 0);
        for (id, _) in table.switches() {
            let is_missing = self.unreached.get(&id).is_some_and(misses);
            if self.silences.may_have_swallowed(now, id, within, since, &timing)
                || is_missing && !self.suspected_since.get(&id).is_some_and(is_left)
            {
                failing += 1;
            } else if !is_missing
                && (self.silences.is_heard(now, id, &timing) || now - since <= timing.silence())
            {
                delivering += 1;
            }
        }
        // The router has left the rest. If that is all of them, nothing is delivered.
        if delivering == 0 { 1.0 } else { f32::from(failing) / f32::from(failing + delivering) }
    }

    /// Answers the reports if that is due, and returns when it next is.
    pub fn poll(&mut self, now: Time, table: &RoutingTable, orders: &mut Vec<(NodeId, Order)>) -> Time {
        self.lease = table.config.timing.lease;
        if self.unreached.is_empty() {
            self.suspected_since.clear();
            return Time::NEVER;
        } else if now < self.answer_at {
            return self.answer_at;
        }
        let timing = Timing::new(table);
        self.answer_at = now + timing.report() / 2;
        self.heard_at.retain(|_, at| now - *at <= timing.silence());
        self.unreached.retain(|id, (at, _)| now - *at <= timing.silence() && self.heard_at.contains_key(id));
        if self.since.is_some_and(|since| now - since >= timing.lease_round()) {
            self.answer(now, table, &timing, orders);
        }
        self.answer_at
    }

    fn answer(
        &mut self,
        now: Time,
        table: &RoutingTable,
        timing: &Timing,
        orders: &mut Vec<(NodeId, Order)>,
    ) {
        // A switch with an old table names workers that have since gone.
        let workers: BTreeSet<_> = table.workers().map(|(owner, _)| owner).collect();
        let listed =
            |list: &[Owner]| BTreeSet::from_iter(list.iter().copied().filter(|it| workers.contains(it)));
        // A switch that does not miss a worker may only be late to learn of it.
        let mut settled = Vec::from_iter(self.heard_at.keys().map(|id| self.tables[id].settled));
        settled.sort_unstable();
        let of_most = settled.get(settled.len().saturating_sub(1) / 2).copied();
        let well_known = BTreeSet::from_iter(
            workers.iter().copied().filter(|it| Some(it.incarnation.listed_in()) <= of_most),
        );
        let miss = |(&switch, (_, report)): (_, &(_, Unreached))| {
            let for_long = listed(&report.for_long);
            Misses { switch, all: &listed(&report.lately) | &for_long, for_long: &for_long & &well_known }
        };
        let reports = Vec::from_iter(self.unreached.iter().map(miss));
        // A switch that has just started has yet to miss any worker, which says nothing of whom it reaches.
        let is_new = |at: Time| {
            self.since.is_some_and(|since| at - since > timing.lease_round()) && now - at < timing.lease
        };
        let counts = |id: &&SwitchId| self.unreached.contains_key(id) || !is_new(self.first_heard[id].1);
        let mut suspects =
            find_suspects(&reports, self.heard_at.keys().filter(counts).count(), workers.len());
        // Every owner may be beyond a partition, with most of the voters. They will give up on the switches of this side.
        if table.voter_sets().any(|set| set.has_majority(|id| !self.silences.is_heard(now, id, timing))) {
            let owners = &BTreeSet::from_iter(table.slots.iter().map(|it| it.owner)) & &workers;
            let stranded = reports.iter().filter(|it| !owners.is_empty() && owners.is_subset(&it.all));
            suspects.extend(stranded.map(|it| (it.switch, owners.is_subset(&it.for_long))));
        }
        let since = |id| self.suspected_since.get(&id).copied().unwrap_or(now);
        self.suspected_since = suspects.keys().map(|&id| (id, since(id))).collect();

        let mut kept = BTreeMap::<Owner, Vec<SwitchId>>::new();
        for Misses { switch, all, .. } in reports {
            let is_suspect = suspects.get(&switch) == Some(&true);
            let withdraws = is_suspect && now - self.suspected_since[&switch] >= timing.silence();
            // Meanwhile it goes by the last answer, which may be an earlier leader's.
            if withdraws || !is_suspect {
                orders.push((NodeId::Switch(switch), Order::StayReady(!withdraws)));
            }
            all.into_iter()
                .filter(|_| !withdraws)
                .for_each(|worker| kept.entry(worker).or_default().push(switch));
        }
        orders.extend(kept.into_iter().map(|(to, ids)| (NodeId::Worker(to.worker), Order::KeptReady(ids))));
    }
}

/// The listed workers that one switch does not reach.
struct Misses {
    switch: SwitchId,
    all: BTreeSet<Owner>,
    for_long: BTreeSet<Owner>,
}

/// The switches that the tier would be better off without, and whether their faults have lasted long. Of so many `switches`,
/// those that have made no report reach every worker.
fn find_suspects(reports: &[Misses], switches: usize, workers: usize) -> BTreeMap<SwitchId, bool> {
    let (useless, useful): (Vec<_>, Vec<_>) = reports.iter().partition(|it| it.all.len() == workers);
    let carriers = switches - useless.len();
    if carriers == 0 {
        return BTreeMap::new();
    }
    let mut misses = BTreeMap::<Owner, usize>::new();
    useful.iter().flat_map(|it| &it.all).for_each(|&worker| *misses.entry(worker).or_default() += 1);
    // If over half of the switches miss a worker, the fault is that worker's, and the rest could not carry the load.
    let others_reach = |worker: &Owner| misses[worker] <= carriers / 2;
    let at_fault = useful.iter().filter(|it| it.all.iter().any(others_reach));
    let mut suspects = Vec::from_iter(at_fault.map(|it| (it.switch, it.for_long.iter().any(others_reach))));
    suspects.sort_by_key(|&(_, is_long)| !is_long);
    suspects.truncate(carriers / 2);
    // A switch that reaches no worker carries nothing, so any number of those may go.
    suspects.extend(useless.iter().map(|it| (it.switch, !it.for_long.is_empty())));
    debug_assert!(suspects.len() < switches, "every switch would be unready");
    suspects.into_iter().collect()
}

#[cfg(test)]
mod tests;
