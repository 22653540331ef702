//! The leader times the back-offs that the log lists, and logs their ends. The time counts only while an instance
//! is running, so a host that takes minutes to reboot does not sit out its back-off meanwhile.
//!
//! A spare that gets SIGTERM while there is no leader exits all the same, and the log takes that for a failure. So a
//! new leader at once ends the back-off of a spare that was gone when it took office, unless it had failed before.

use std::collections::BTreeMap;

use ferry_wire::log::Record;
use ferry_wire::{InstanceId, NodeId, Owner, Time, WorkerId};

use crate::coordinator::detector::FailureDetector;
use crate::coordinator::state::ClusterState;
use crate::coordinator::state::back_off::Failures;

#[derive(Default)]
pub struct BackOffTimers {
    /// Each instance's entry in the log, and when this leader first saw it.
    timers: BTreeMap<InstanceId, (Failures, Time)>,
    /// When it took office, or last went on after a stall, in which it answered nobody either.
    watching_since: Option<Time>,
    looked_at: Time,
    /// The workers of the spares that this leader has yet to hear.
    unseen: Vec<Owner>,
}

impl BackOffTimers {
    pub fn decide(
        &mut self,
        now: Time,
        cluster: &ClusterState,
        detector: &FailureDetector,
        records: &mut Vec<Record>,
    ) {
        self.excuse_unseen(now, cluster, detector, records);
        let is_running = |id| cluster.table.members.contains_key(&NodeId::Worker(WorkerId::new(id, 0)));
        self.timers.retain(|&instance, (seen, _)| {
            cluster.failures.get(&instance) == Some(seen) && is_running(instance)
        });
        for (&instance, &failures) in cluster.failures.iter().filter(|&(&instance, _)| is_running(instance)) {
            let &mut (_, seen_at) = self.timers.entry(instance).or_insert((failures, now));
            if now - seen_at >= failures.timeout(&cluster.table.config.timing) {
                records.push(Record::StayedUp { instance, since_unix_us: failures.last_unix_us });
            }
        }
    }

    fn excuse_unseen(
        &mut self,
        now: Time,
        cluster: &ClusterState,
        detector: &FailureDetector,
        records: &mut Vec<Record>,
    ) {
        let timing = cluster.timing();
        let gap = now - std::mem::replace(&mut self.looked_at, now);
        self.watching_since.take_if(|_| gap >= timing.silence());
        let watching_since = *self.watching_since.get_or_insert_with(|| {
            let is_sound_spare = |owner: &Owner| {
                let id = owner.worker.instance();
                !cluster.serves(id)
                    && !cluster.emptied.contains_key(owner)
                    && !cluster.failures.contains_key(&id)
            };
            self.unseen = cluster.table.workers().map(|(owner, _)| owner).filter(is_sound_spare).collect();
            now
        });
        self.unseen.retain(|&owner| {
            // At first a worker may seem to be in reach by what it sent before it exited.
            let is_seen = now - watching_since >= timing.lease
                && detector.is_reachable(now, NodeId::Worker(owner.worker), &timing);
            if cluster.is_member(owner) {
                return !is_seen;
            }
            let instance = owner.worker.instance();
            if cluster.failures.get(&instance).is_some_and(|it| it.is_backed_off && it.back_offs == 1) {
                records.extend(cluster.forget_failures(instance));
            }
            false
        });
    }
}
