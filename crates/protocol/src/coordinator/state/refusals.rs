//! The named tenants' counts of refused flows.

use std::collections::BTreeSet;

use ferry_wire::tenant::Refusals;

use super::ClusterState;

impl ClusterState {
    pub(super) fn count_refusals(&mut self, new: &Refusals) {
        let Self { refusals, table, .. } = self;
        refusals.add(new.by_tenant.iter().map(|(&tenant, &count)| (tenant, count)));
        refusals.last_numbers.extend(&new.last_numbers);
        refusals.last_numbers.retain(|&worker, _| table.member(worker).is_some());
        // No later tenant gets a removed one's number, so its count only takes room.
        if refusals.by_tenant.len() > 2 * table.config.tenants.iter().len() {
            let listed: BTreeSet<_> = table.config.tenants.iter().map(|named| named.id).collect();
            refusals.by_tenant.retain(|tenant, _| listed.contains(tenant));
        }
    }
}
