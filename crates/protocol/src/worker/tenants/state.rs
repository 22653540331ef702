//! How far a worker has got in counting its tenants' flows.

use std::collections::BTreeMap;

use ferry_wire::table::Version;
use ferry_wire::tenant::{Counts, Usage};
use ferry_wire::{TenantId, Time};

#[derive(Default)]
pub struct TenantCensus {
    pub(super) count_at: Time,
    pub(super) report_at: Time,
    /// The version of the table with which the count that is under way began.
    pub(super) began_in: Version,
    /// The refusals that are reported under `number` until the log has them, so that each is counted once whoever leads.
    pub(super) unlogged: Vec<(TenantId, u64)>,
    pub(super) number: u64,
    /// Those that have come since.
    unreported: BTreeMap<TenantId, u64>,
}

impl TenantCensus {
    pub(super) fn counts(
        &mut self,
        slots: u32,
        report: &[Usage],
        fullest_slots: Vec<(TenantId, u8)>,
    ) -> Counts {
        for usage in report.iter().filter(|usage| usage.refused > 0) {
            *self.unreported.entry(usage.tenant).or_default() += u64::from(usage.refused);
        }
        if self.unlogged.is_empty() && !self.unreported.is_empty() {
            self.unlogged.extend(std::mem::take(&mut self.unreported));
            self.number += 1;
        }
        Counts {
            slots,
            fullest_slots,
            number: self.number,
            refusals: self.unlogged.clone(),
            ..Counts::default()
        }
    }
}
