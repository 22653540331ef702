//! The leader times the back-offs that the log lists, and logs their ends. The time counts only while an instance
//! is running, so a host that takes minutes to reboot does not sit out its back-off meanwhile.

use std::collections::BTreeMap;

use ferry_wire::log::Record;
use ferry_wire::{InstanceId, NodeId, Time, WorkerId};

use crate::coordinator::state::ClusterState;
use crate::coordinator::state::back_off::Failures;

/// Each instance's entry in the log, and when this leader first saw it.
#[derive(Default)]
pub struct BackOffTimers(BTreeMap<InstanceId, (Failures, Time)>);

impl BackOffTimers {
    pub fn decide(&mut self, now: Time, cluster: &ClusterState, records: &mut Vec<Record>) {
        let is_running = |id| cluster.table.members.contains_key(&NodeId::Worker(WorkerId::new(id, 0)));
        self.0.retain(|&instance, (seen, _)| {
            cluster.failures.get(&instance) == Some(seen) && is_running(instance)
        });
        for (&instance, &failures) in cluster.failures.iter().filter(|&(&instance, _)| is_running(instance)) {
            let &mut (_, seen_at) = self.0.entry(instance).or_insert((failures, now));
            if now - seen_at >= failures.timeout(&cluster.table.config.timing) {
                records.push(Record::StayedUp { instance, since_unix_us: failures.last_unix_us });
            }
        }
    }
}
