//! A worker counts its named tenants' ports, for their [quotas](ferry_flows::Quotas), and reports them to the leader.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::message::News;

use super::{Life, State};

/// From the end of one count to the start of the next.
const COUNT_EVERY: Duration = Duration::from_secs(1);
/// A step counts whole slots until it has read this many records, which takes some tenths of a millisecond.
const RECORDS_PER_STEP: u32 = 8192;
/// Each line of a report puts off the next one by this much, so the leader hears of a thousand tenants a second from a worker.
const GAP_PER_TENANT: Duration = Duration::from_millis(1);

/// When the next count and the next report are due.
#[derive(Default)]
pub struct TenantCensus {
    count_at: Time,
    report_at: Time,
}

impl Life<'_> {
    /// Takes one step. A tier with no named tenants counts nothing.
    pub(super) fn count_tenants(&mut self) {
        let State { slots, cx, housekeeping, .. } = &mut *self.state;
        let census = &mut housekeeping.tenants;
        if !cx.policy.routes.has_named_tenants() {
            return;
        }
        cx.quotas.note_part(slots.count() as f64 / f64::from(self.membership.table().config.slots));
        if self.now < census.count_at {
            return;
        }
        let mut left: Vec<_> = slots.owned().filter(|&slot| slot >= cx.quotas.next_slot).collect();
        left.sort_unstable();
        let mut records = 0;
        for owned in left.into_iter().filter_map(|slot| slots.get(slot)) {
            if records >= RECORDS_PER_STEP {
                return;
            }
            owned.flows.count_tenants_ports(cx);
            records += 1 + owned.flows.flows().max(owned.flows.ports_used());
        }
        cx.quotas.finish_count(self.now);
        census.count_at = self.now + COUNT_EVERY;
        if self.now >= census.report_at {
            let report = cx.quotas.take_report();
            census.report_at = self.now + GAP_PER_TENANT * report.len() as u32;
            self.membership.tell_leader(News::Tenants(report));
        }
    }
}
