//! A worker counts its named tenants' ports, for their [quotas](ferry_flows::Quotas), and reports them to the leader.

mod state;

use std::time::Duration;

use ferry_wire::message::News;
use ferry_wire::tenant::{Counts, Totals};
use ferry_wire::traffic::Account;

pub use self::state::TenantCensus;
use super::{Handler, State};

/// From the end of one count to the start of the next.
const COUNT_EVERY: Duration = Duration::from_secs(1);
/// A step counts whole slots until it has read this many records, which takes some tenths of a millisecond.
const RECORDS_PER_STEP: u32 = 8192;
/// Each line of a report puts off the next one by this much, so the leader hears of a thousand tenants a second from a worker.
const GAP_PER_TENANT: Duration = Duration::from_millis(1);

impl Handler<'_> {
    pub(super) fn handle_tenant_totals(&mut self, totals: &Totals) {
        let State { me, cx, .. } = &mut *self.state;
        if totals.incarnation == me.incarnation {
            cx.quotas.note_totals(self.now, &totals.at_quota);
        }
    }

    /// Takes one step. A tier with no named tenants counts nothing.
    pub(super) fn count_tenants(&mut self) {
        let State { slots, cx, housekeeping, .. } = &mut *self.state;
        let census = &mut housekeeping.tenants;
        if !cx.policy.routes.has_named_tenants() {
            return;
        }
        cx.quotas.note_part(slots.count() as f64 / f64::from(self.membership.table().config.slots));
        if cx.policy.has_homes() {
            cx.quotas.note_slots(slots.owned(), self.membership.table().config.slots);
        }
        if self.now < census.count_at {
            return;
        }
        if cx.quotas.next_slot.0 == 0 {
            census.began_in = self.membership.version();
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
        let used_by_others = Vec::from_iter(std::mem::take(&mut cx.quotas.used_by_others));
        census.count_at = self.now + COUNT_EVERY;
        if self.now >= census.report_at {
            let report = cx.quotas.take_report();
            census.report_at = self.now + GAP_PER_TENANT * report.len() as u32;
            let table = self.membership.table();
            let counts = Counts {
                used_by_others,
                began_in: if table.handed_over.is_empty() { 0 } else { census.began_in },
                slots: slots.count() as u32,
                fullest_slots: cx.quotas.fullest_slots(),
            };
            for usage in report.iter().filter(|it| it.refused > 0) {
                self.counts.accounting.open.of(Account::Tenant(usage.tenant)).refused_flows +=
                    u64::from(usage.refused);
            }
            self.membership.tell_leader(News::Tenants(report));
            self.membership.tell_leader(News::TenantCounts(counts));
        }
    }
}
