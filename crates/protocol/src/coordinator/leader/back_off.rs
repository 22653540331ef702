//! The leader times the back-offs that the log lists, and logs their ends.

use std::collections::BTreeMap;

use ferry_wire::log::Record;
use ferry_wire::{InstanceId, Time};

use crate::coordinator::state::ClusterState;
use crate::coordinator::state::back_off::Failures;

/// Each instance's entry in the log, and when this leader first saw it.
#[derive(Default)]
pub struct BackOffTimers(BTreeMap<InstanceId, (Failures, Time)>);

impl BackOffTimers {
    pub fn decide(&mut self, now: Time, cluster: &ClusterState, records: &mut Vec<Record>) {
        self.0.retain(|instance, (seen, _)| cluster.failures.get(instance) == Some(seen));
        for (&instance, &failures) in &cluster.failures {
            let &mut (_, seen_at) = self.0.entry(instance).or_insert((failures, now));
            if now - seen_at >= failures.timeout(&cluster.table.config.timing) {
                records.push(Record::StayedUp { instance, since_unix_us: failures.last_unix_us });
            }
        }
    }
}
