//! A switch's part: it notes which workers it reaches, and follows the leader's answer.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::message::Unreached;
use ferry_wire::table::Version;
use ferry_wire::{Owner, Time, WorkerId};

use crate::timing::Timing;

const STALLED_FOR_LEASES: u32 = 4;

#[derive(Default)]
pub struct Readiness {
    /// As the switch last told the router, for this reason or any other.
    pub is_ready: bool,
    paths: BTreeMap<Owner, Path>,
    /// When it last reached any worker but a spare, or there was none. A worker that has just been listed shows nothing.
    reached_at: Option<Time>,
    is_cut_off: bool,
    /// Whether it had missed some worker for long, when it last looked. An answer may be to an earlier report.
    may_be_at_fault: bool,
    /// It holds until every worker is reached, or a leader says otherwise.
    is_told_to_withdraw: bool,
    /// This lapses, since the switch may lose the leader too.
    told_to_stay_until: Time,
    /// A slot has no route until the switch has heard of its first owner, and never loses it.
    pub has_every_route: bool,
    /// Until then it counts as hearing the leader, and so is not missing the first assignment of the slots.
    led_until: Time,
    /// When a worker or the leader last showed that it hears this switch. A table shows no such thing.
    in_touch_at: Option<Time>,
    /// It has been out of touch for so long that a rollout may have passed it over. Until this it listens to the workers.
    listens_until: Time,
    /// The newest configuration that they had then.
    needs_configuration: Version,
}

#[derive(Default)]
struct Path {
    /// When the worker last showed that it has a lease and gets this switch's answers, or else when it was listed.
    worked_at: Time,
    /// The same, if it has shown that at all.
    reached_at: Option<Time>,
    stalled_since: Option<Time>,
    /// It has no slots while others have. To reach it delivers nothing, and does not keep the tier from giving up on this switch.
    is_spare: bool,
}

impl Readiness {
    /// Takes the configuration that a worker has as it asks for a lease.
    pub fn note_ask(&mut self, now: Time, configured: Version, timing: &Timing) {
        if now < self.listens_until || self.may_be_passed_over(now, timing) {
            self.needs_configuration = self.needs_configuration.max(configured);
        }
    }

    pub fn note_reached(&mut self, now: Time, worker: Owner, timing: &Timing) {
        let path = self.paths.entry(worker).or_default();
        (path.worked_at, path.reached_at) = (now, Some(now));
        if !path.is_spare {
            self.note_contact(now, timing);
            (self.reached_at, self.is_cut_off) = (Some(now), false);
        }
    }

    pub fn note_leader(&mut self, now: Time, timing: &Timing) {
        self.in_touch_at.get_or_insert(now);
        self.led_until = now + timing.silence();
    }

    /// What it reads first may have waited in its socket. Every worker has asked afresh a round later.
    fn note_contact(&mut self, now: Time, timing: &Timing) {
        if self.may_be_passed_over(now, timing) {
            self.listens_until = now + timing.lease_round() + timing.report() / 2;
        }
        self.in_touch_at = Some(now);
    }

    fn may_be_passed_over(&self, now: Time, timing: &Timing) -> bool {
        self.in_touch_at.is_some_and(|at| now - at >= timing.router_leaves_within - timing.lease)
    }

    pub fn handle_answer(&mut self, now: Time, stays_ready: bool, timing: &Timing) {
        self.note_contact(now, timing);
        self.note_leader(now, timing);
        self.is_told_to_withdraw = !stays_ready && self.may_be_at_fault;
        self.told_to_stay_until = if stays_ready { now + timing.lease } else { Time::ZERO };
    }

    /// Whether its configuration, its routes and its paths to the workers let it be ready.
    pub fn can_deliver(&self, now: Time, configured: Version) -> bool {
        now >= self.listens_until
            && configured >= self.needs_configuration
            && !self.is_told_to_withdraw
            && (!self.is_cut_off || now < self.told_to_stay_until)
            && (self.has_every_route || now < self.led_until)
    }

    /// Looks at the paths to these workers, each with whether it has slots, and gives a report for the leader if it needs an answer.
    pub fn review(
        &mut self,
        now: Time,
        workers: impl Iterator<Item = (Owner, bool)> + Clone,
        stalled: &BTreeSet<WorkerId>,
        timing: &Timing,
    ) -> Option<Unreached> {
        let (mut known, mut report) = (std::mem::take(&mut self.paths), Unreached::default());
        let has_owners = workers.clone().any(|(_, has_slots)| has_slots);
        for (owner, has_slots) in workers {
            let mut path = known.remove(&owner).unwrap_or(Path { worked_at: now, ..Path::default() });
            path.is_spare = has_owners && !has_slots;
            // Slots may pass through several workers before any of them asks again.
            self.reached_at = self.reached_at.max(path.reached_at.filter(|_| !path.is_spare));
            path.stalled_since = stalled.contains(&owner.worker).then(|| path.stalled_since.unwrap_or(now));
            let is_long_stalled =
                path.stalled_since.is_some_and(|at| now - at > timing.lease * STALLED_FOR_LEASES);
            if now - path.worked_at > timing.lease || is_long_stalled {
                report.for_long.push(owner);
            } else if now - path.worked_at > timing.silence() || path.stalled_since.is_some() {
                report.lately.push(owner);
            }
            self.paths.insert(owner, path);
        }
        self.in_touch_at.take_if(|_| self.paths.is_empty());
        let reached_at = self.reached_at.filter(|_| !self.paths.is_empty()).unwrap_or(now);
        (self.reached_at, self.is_cut_off) = (Some(reached_at), now - reached_at > timing.lease);
        self.may_be_at_fault = !report.for_long.is_empty();
        self.is_told_to_withdraw &= self.may_be_at_fault;
        let needs_leader = !self.has_every_route && self.led_until - now < timing.silence() - timing.report();
        (report != Unreached::default() || needs_leader).then_some(report)
    }
}
