//! The totals of what each tenant and VIP has sent, received and been refused.

use std::collections::BTreeSet;

use ferry_wire::TenantId;
use ferry_wire::traffic::{Account, Totals};

use super::ClusterState;

/// So many accounts of removed tenants and VIPs may pile up before they are looked for.
const SPARE_ACCOUNTS: usize = 64;

impl ClusterState {
    pub(super) fn count_traffic(&mut self, new: &Totals) {
        let Self { traffic, table, .. } = self;
        traffic.ledger.add(&new.ledger);
        traffic.last_batches.extend(&new.last_batches);
        traffic.last_batches.retain(|node, _| table.members.contains_key(node));
        let (tenants, vips) = (table.config.tenants.iter(), table.config.vips.iter());
        if traffic.ledger.0.len()
            > tenants.len() + 2 * (vips.len() + table.retired_vips.len()) + SPARE_ACCOUNTS
        {
            let tenants = BTreeSet::from_iter(tenants.map(|named| named.id).chain([TenantId::DEFAULT]));
            let vips = BTreeSet::from_iter(vips.map(|vip| &vip.address).chain(&table.retired_vips));
            traffic.ledger.0.retain(|account, _| match account {
                Account::Tenant(id) => tenants.contains(id),
                Account::Vip(address, _) => vips.contains(address),
                Account::Other => true,
            });
        }
    }
}
