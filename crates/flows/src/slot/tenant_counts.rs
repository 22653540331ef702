//! What a slot adds to its worker's [counts](Quotas) of the named tenants' ports.

use ferry_wire::TenantId;
use foldhash::HashMap;

use super::Slot;
use crate::record::Flow;
use crate::{Context, Quotas};

impl Slot {
    /// Adds this slot to the count that is under way.
    pub fn count_tenants_ports(&self, cx: &mut Context) {
        let Context { policy, quotas, .. } = cx;
        let mut on_own_addresses = HashMap::<TenantId, usize>::default();
        let holders = self.named_tenants_flows().map(|(tenant, flow)| {
            // A flow on a retired address takes no port that a new flow could have.
            if !policy.pool.is_shared(flow.mapping()) && policy.would_choose(&flow, self.aliases()) {
                *on_own_addresses.entry(tenant).or_default() += 1;
            }
            tenant
        });
        quotas.count(self.id, holders);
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
        self.named_tenants_flows().for_each(|(tenant, _)| quotas.note_moved_port(self.id, tenant, change));
    }

    /// Of [`Self::ports_used`], those of folded addresses.
    pub fn folded_ports_used(&self) -> u32 {
        // A port that a VIP takes from the pool may stay marked as taken.
        self.ports.folded_used().min(self.ports_used())
    }

    /// Those that hold a public port.
    fn named_tenants_flows(&self) -> impl Iterator<Item = (TenantId, Flow)> {
        let live = self.table.records().filter(|it| !it.has_lapsed(self.table.lapsed_by_ns()));
        let translated = live.map(|it| it.flow).filter(|flow| flow.kind.is_nat());
        translated.filter_map(|flow| Some((flow.inside().named_tenant()?, flow)))
    }
}
