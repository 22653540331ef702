//! When the leader fences a worker. A fence is final and ends the worker's flows, so it is logged only when all of these hold:
//!
//! 1. The switches and the leader have both lost the worker.
//! 2. They did not lose it in an [outage](crate::outage), or the wait for it is over.
//!    While more instances are still falling silent it is too early to tell, and the leader waits for up to two leases in all.
//! 3. If it has flows, another worker can take its slots now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::failover::{FailoverHold, HoldReason};
use ferry_wire::log::Record;
use ferry_wire::{Incarnation, InstanceId, NodeId, Owner, SwitchId, Time, WorkerId};

use super::{Contact, FailureDetector};
use crate::coordinator::state::ClusterState;
use crate::outage::{Missing, Sighting};
use crate::timing::{Timing, with_drift};

/// A worker asks eight times a lease, so from the first of these to the last is about three quarters of one. They are
/// counted, and not timed, since a slow log makes them few.
const DEAF_AFTER_RENEWALS: u8 = 7;

#[derive(Default)]
pub struct Fences {
    /// When this coordinator's own census last showed an outage, or it had just started or woken and could not know.
    outage_seen_at: Time,
    /// The workers that this coordinator itself lost in an outage. It speaks for a switch that has restarted since.
    missing: Missing,
    /// Those of them that some switch has awaited too. Without that, the fault may have been this coordinator's own.
    awaited_by_switches: BTreeSet<Owner>,
    /// Each switch's latest incarnation, and when this coordinator first knew of it.
    switch_lives: BTreeMap<SwitchId, (Incarnation, Time)>,
    /// When each worker last asked to join, if that was lately.
    pub joining: BTreeMap<WorkerId, Time>,
    /// The spares that have told a switch that they are about to exit.
    leaving: BTreeSet<Owner>,
    /// When a new process last asked for each instance's place. One at another address cannot join until the old one is fenced.
    applicants: BTreeMap<InstanceId, Time>,
}

/// Why a worker that is lost is not fenced.
#[derive(Clone, Copy)]
struct Reprieve {
    /// For how much longer the switches ask the leader to wait.
    awaited_for: Option<Duration>,
    lacks_successor: bool,
}

impl FailureDetector {
    /// The fences and expiries that are due.
    pub fn decide(&self, now: Time, cluster: &ClusterState, records: &mut Vec<Record>) {
        let due = self.lost_workers(now, cluster).filter(|&it| self.reprieve(now, it, cluster).is_none());
        let due = due.filter(|&it| !self.may_be_first_of_an_outage(now, it, cluster));
        // Until the log has that it is leaving, its fence would count as a failure.
        let due = due.filter(|&it| self.leaving_spares(cluster).all(|spare| spare != it));
        records.extend(due.map(|owner| Record::Fenced { owner }));
        let expired = cluster.fenced.keys().filter(|&&owner| self.expiry.is_due(now, owner, cluster));
        records.extend(expired.map(|&owner| Record::Expired { owner }));
    }

    /// Which instances are lost and not failed over, and why.
    pub fn failover_hold(&self, now: Time, cluster: &ClusterState) -> Option<FailoverHold> {
        let held =
            self.lost_workers(now, cluster).filter_map(|it| Some((it, self.reprieve(now, it, cluster)?)));
        let (workers, reprieves): (Vec<_>, Vec<_>) = held.unzip();
        let awaited_for = reprieves.iter().map(|it| it.awaited_for).max()?;
        let has_end = !reprieves.iter().any(|it| it.lacks_successor);
        let instances: BTreeSet<_> = workers.iter().map(|it| it.worker.instance()).collect();
        Some(FailoverHold {
            instances: instances.into_iter().collect(),
            reason: if awaited_for.is_some() { HoldReason::Outage } else { HoldReason::NoSuccessor },
            remaining_s: awaited_for.filter(|_| has_end).map(|left| left.as_secs_f64().ceil() as u64),
        })
    }

    /// Takes a request to join from a process whose id the table lists for another.
    pub fn note_applicant(&mut self, now: Time, node: NodeId) {
        if let NodeId::Worker(worker) = node {
            self.fences.applicants.insert(worker.instance(), now);
        }
    }

    pub fn note_request_to_join(&mut self, now: Time, node: NodeId) {
        if let NodeId::Worker(worker) = node {
            self.fences.joining.insert(worker, now);
        }
    }

    /// The spares that have told the switches that they are leaving, and of which the log does not say so yet.
    pub fn leaving_spares(&self, cluster: &ClusterState) -> impl Iterator<Item = Owner> {
        self.fences
            .leaving
            .iter()
            .copied()
            .filter(|&it| cluster.is_member(it) && !cluster.leaving.contains(&it))
    }

    pub(super) fn note_leaving_spare(&mut self, worker: Owner) {
        self.fences.leaving.insert(worker);
    }

    pub(super) fn look_for_outage(&mut self, now: Time, cluster: &ClusterState) {
        let silence = cluster.timing().silence();
        let sighting = |(worker, _)| Sighting {
            worker,
            has_slots: cluster.holdings.contains_key(&worker),
            is_silent: self.contact_of(worker).is_none_or(|it| now - it.leased_at >= silence),
        };
        let workers = Vec::from_iter(cluster.table.workers().map(sighting));
        let Fences { missing, awaited_by_switches, switch_lives, outage_seen_at, .. } = &mut self.fences;
        missing.review(now, &workers, &cluster.timing());
        if self.stalled_for >= silence || missing.is_outage() {
            *outage_seen_at = now;
        }
        for (&node, report) in self.contacts.iter().filter(|(_, it)| now - it.heard_at < silence) {
            if let NodeId::Switch(id) = node {
                awaited_by_switches.extend(report.awaited.iter().map(|&(worker, _)| worker));
                let life = report.life.max(report.incarnation);
                if switch_lives.get(&id).is_none_or(|&(known, _)| known != life) {
                    switch_lives.insert(id, (life, now));
                }
            }
        }
        awaited_by_switches.retain(|&worker| missing.awaits(now, worker).is_some());
        self.fences.joining.retain(|_, &mut asked_at| now - asked_at < silence);
        self.fences.leaving.retain(|&worker| cluster.is_member(worker));
        self.fences.applicants.retain(|_, &mut asked_at| now - asked_at < silence);
    }

    fn contact_of(&self, worker: Owner) -> Option<&Contact> {
        self.contacts.get(&NodeId::Worker(worker.worker))
    }

    /// The members that neither the switches nor this coordinator can keep leased.
    fn lost_workers(&self, now: Time, cluster: &ClusterState) -> impl Iterator<Item = Owner> {
        let timing = cluster.timing();
        // No successor could start sooner, so an earlier fence would only end the flows of a worker that is just coming back.
        let lost = move |contact: &Contact| {
            self.listened(now, contact.heard_at) >= with_drift(timing.lease)
                || contact.vain_renewals.max(contact.late_renewals) >= DEAF_AFTER_RENEWALS
        };
        self.suspects.keys().copied().filter(move |&owner| {
            // The suspicion must last, since the switches' reports are a little older than the worker's own.
            let lasting =
                self.is_lost_for_long(now, owner, &timing) && !self.may_hold_by_votes(now, owner, &timing);
            lasting
                && cluster.is_member(owner)
                && self.contact_of(owner).is_some_and(lost)
                && !self.awaits_first_table(now, owner, cluster)
        })
    }

    /// Whether a worker that has joined does not know it yet, and still asks to. A large table can take minutes to reach
    /// it. It has nothing to fail over, and after a fence it would only have to wait for another table.
    fn awaits_first_table(&self, now: Time, worker: Owner, cluster: &ClusterState) -> bool {
        let node = NodeId::Worker(worker.worker);
        let is_asking = |&at: &Time| self.listened(now, at) < with_drift(cluster.timing().lease);
        self.asked_to_join_at.get(&node).is_some_and(is_asking)
            && !self.has_heard(node, cluster)
            && !may_have_flows(worker, cluster)
    }

    /// Whether the switches went on renewing a suspect after this coordinator had last heard it, and that lease may not have run
    /// out. Between two short cuts a worker gets through to the switches, while its TCP connections are still backing off.
    fn may_hold_by_votes(&self, now: Time, worker: Owner, timing: &Timing) -> bool {
        self.contact_of(worker).zip(self.suspects.get(&worker)).is_some_and(|(contact, &since)| {
            // A switch that has just started is late to report a silence, though it has renewed nobody.
            let is_new = |(node, it): (&NodeId, &Contact)| {
                matches!(node, NodeId::Switch(_)) && it.in_reach_since > contact.heard_at
            };
            since - contact.heard_at > with_drift(timing.silence() + timing.report() * 2)
                && timing.silence() + self.listened(now, since) < with_drift(timing.lease)
                && !self.contacts.iter().any(is_new)
        })
    }

    /// Whether another instance has fallen silent too recently for the switches' reports to show it, and there is still
    /// time to wait for those and fail this worker over within five seconds.
    fn may_be_first_of_an_outage(&self, now: Time, worker: Owner, cluster: &ClusterState) -> bool {
        let timing = cluster.timing();
        let is_unreported = |(other, _): (Owner, _)| {
            let recently = timing.report() * 3 / 2..timing.lease - timing.report() / 2;
            other.worker.instance() != worker.worker.instance()
                && self
                    .heard_from(NodeId::Worker(other.worker), cluster)
                    .is_some_and(|it| recently.contains(&(now - it.heard_at)))
        };
        // Its reports may have come late, but it was silent a round before it became a suspect.
        let silent_for = |(contact, &since): (&Contact, &Time)| {
            (now - contact.leased_at).max(now - since + timing.lease_round())
        };
        let silent_for = self.contact_of(worker).zip(self.suspects.get(&worker)).map(silent_for);
        may_have_flows(worker, cluster)
            && silent_for.is_some_and(|it| it < timing.lease * 2)
            && cluster.table.workers().any(is_unreported)
    }

    fn reprieve(&self, now: Time, worker: Owner, cluster: &ClusterState) -> Option<Reprieve> {
        // Whoever runs the tier has replaced the process, so it will not be back.
        if self.fences.applicants.contains_key(&worker.worker.instance()) {
            return None;
        }
        let awaited_for = self.awaited_for(now, worker, cluster);
        let lacks_successor = may_have_flows(worker, cluster) && !self.has_successor(now, worker, cluster);
        (awaited_for.is_some() || lacks_successor).then_some(Reprieve { awaited_for, lacks_successor })
    }

    /// None if the worker was lost alone or with a few others, or if enough switches have stopped waiting for it.
    fn awaited_for(&self, now: Time, worker: Owner, cluster: &ClusterState) -> Option<Duration> {
        // If this coordinator has heard most instances all along, then the outage was only the switches' own.
        let leased_at = self.contact_of(worker)?.leased_at;
        if leased_at > self.fences.outage_seen_at {
            return None;
        }
        let timing = cluster.timing();
        // Each worker asks a switch once a round, so an earlier report may have only the first that fell silent.
        let complete_at = *self.suspects.get(&worker)? + timing.lease_round();
        let reports = cluster.table.switches().filter_map(|(id, _)| {
            let report = self.heard_from(NodeId::Switch(id), cluster)?;
            (now - report.heard_at < timing.silence() && report.silent.contains(&worker))
                .then_some((id, report))
        });
        let (mut given_up, mut longest) = (BTreeSet::new(), Duration::ZERO);
        let own_wait = self.fences.missing.awaits(now, worker);
        let own_wait = own_wait.filter(|_| self.fences.awaited_by_switches.contains(&worker));
        for (id, report) in reports {
            let its_wait = report.awaited.iter().find(|(awaited, _)| *awaited == worker).map(|it| it.1);
            // A switch that has started since the worker fell silent did not see how the outage began.
            let has_restarted =
                self.fences.switch_lives.get(&id).is_some_and(|&(_, since)| since > leased_at);
            match its_wait.or(own_wait.filter(|_| has_restarted)) {
                Some(left) => longest = longest.max(left),
                None if report.heard_at >= complete_at => _ = given_up.insert(id),
                None => {}
            }
        }
        (given_up.is_empty() || !cluster.is_blocked_by(|id| given_up.contains(&id))).then_some(longest)
    }

    /// Whether another worker could be given this one's slots at once.
    fn has_successor(&self, now: Time, of: Owner, cluster: &ClusterState) -> bool {
        let timing = cluster.timing();
        let can_inherit = |other: Owner| {
            let Some(contact) = self.heard_from(NodeId::Worker(other.worker), cluster) else { return false };
            let (serves, is_sibling) =
                (cluster.holdings.contains_key(&other), other.worker.instance() == of.worker.instance());
            if self.is_lost(other) {
                // One switch of two is enough to make suspects of all.
                return serves && !is_sibling && now - contact.leased_at < timing.silence();
            }
            // Whatever brought this one into reach may have brought the other too, above all if they share a host.
            let settles_in = if is_sibling { timing.lease } else { timing.silence() };
            let is_renewed = contact.has_lease || !self.misses_renewals(now, other, &timing);
            is_renewed
                && now - contact.in_reach_since >= settles_in
                && (serves || !cluster.leaving.contains(&other))
        };
        // Until the witnesses have stored a fence it brings no successor nearer, and only keeps the worker from a lease.
        (!self.doubts_witnesses() || self.witnesses_answer)
            && self.obstacle(now, cluster).is_none()
            && cluster.table.workers().any(|(other, _)| other != of && can_inherit(other))
    }
}

fn may_have_flows(worker: Owner, cluster: &ClusterState) -> bool {
    cluster.holdings.contains_key(&worker) || cluster.moves.values().any(|open| open.of.destination == worker)
}
