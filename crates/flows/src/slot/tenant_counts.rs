//! What a slot adds to its worker's [counts](Quotas) of the named tenants' ports.

use ferry_wire::{Side, TenantId};
use foldhash::HashMap;

use super::Slot;
use crate::record::{Flow, Record};
use crate::{Context, Quotas};

impl Slot {
    /// Adds this slot to the count that is under way.
    pub fn count_tenants_ports(&self, cx: &mut Context) {
        let Context { policy, quotas, .. } = cx;
        let mut on_own_addresses = HashMap::<TenantId, usize>::default();
        let flows = self.named_tenants_flows();
        quotas.count(self.id, flows.iter().filter_map(|flow| flow.inside().named_tenant()));
        for flow in flows.iter().filter(|_| !policy.pool.is_all_shared()) {
            // A flow on a retired address takes no port that a new flow could have.
            if !policy.pool.is_shared(flow.mapping())
                && policy.would_choose(flow, self.aliases())
                && let Some(tenant) = flow.inside().named_tenant()
            {
                *on_own_addresses.entry(tenant).or_default() += 1;
            }
        }
        if policy.tenants.has_own_addresses() {
            let found = self.table.records().filter_map(|it| policy.tenants.others_address_of(&it.flow));
            quotas.used_by_others.extend(found);
        }
        for (tenant, used) in on_own_addresses {
            let ports = policy.pool.ports_among(self.id, policy.own_addresses(tenant.into()));
            quotas.count_own_addresses(tenant, (100 * used / ports.max(used)) as u8);
        }
    }

    /// Counts at once a slot that has moved here, with 1, or is about to move away, with -1.
    pub fn count_moved_ports(&self, quotas: &mut Quotas, change: i32) {
        quotas.note_slot(self.id, change > 0);
        for tenant in self.named_tenants_flows().iter().filter_map(|flow| flow.inside().named_tenant()) {
            quotas.note_moved_port(self.id, tenant, change);
        }
    }

    /// Of [`Self::ports_used`], those of folded addresses.
    pub fn folded_ports_used(&self) -> u32 {
        // A port that a VIP takes from the pool may stay marked as taken.
        self.ports.folded_used().min(self.ports_used())
    }

    /// Those that hold a public port. It takes no branch on a record, since no processor could predict which those are.
    fn named_tenants_flows(&self) -> Vec<Flow> {
        let mut flows = Vec::with_capacity(self.ports_used() as usize + 1);
        self.table.records().for_each(|record @ Record { flow, .. }| {
            let is_named = flow.inside() > Side::Tenants.into();
            let holds_port = flow.kind.is_nat() & !record.has_lapsed(self.table.lapsed_by_ns());
            let count = flows.len() + usize::from(is_named & holds_port);
            flows.push(*flow);
            flows.truncate(count);
        });
        flows
    }
}
