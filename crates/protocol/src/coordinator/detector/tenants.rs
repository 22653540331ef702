//! What the workers say that each named tenant uses. It is only shown: nothing is decided by it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use ferry_wire::table::RoutingTable;
use ferry_wire::tenant::{Named, TenantStatus, Usage};
use ferry_wire::{Owner, TenantId};

/// How many tenants the status names.
const SHOWN: usize = 10;

/// Each worker's last report, and their sums.
#[derive(Default)]
pub struct TenantUsage {
    reports: BTreeMap<Owner, Vec<Usage>>,
    sums: BTreeMap<TenantId, Sum>,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    ports: u64,
    /// In the last reports, and in all.
    refused_lately: u64,
    refused: u64,
}

fn retired(table: &RoutingTable) -> BTreeSet<Ipv4Addr> {
    table.config.public.iter().filter(|it| it.retired).map(|it| it.address).collect()
}

impl TenantUsage {
    pub fn handle_news(&mut self, from: Owner, report: &[Usage], table: &RoutingTable) {
        let outdated =
            self.reports.extract_if(.., |&worker, _| worker == from || table.member(worker).is_none());
        for usage in outdated.flat_map(|(_, report)| report) {
            self.sums.entry(usage.tenant).and_modify(|sum| {
                sum.ports = sum.ports.saturating_sub(usage.ports.into());
                sum.refused_lately = sum.refused_lately.saturating_sub(usage.refused.into());
            });
        }
        for usage in report {
            let sum = self.sums.entry(usage.tenant).or_default();
            sum.ports += u64::from(usage.ports);
            sum.refused_lately += u64::from(usage.refused);
            sum.refused += u64::from(usage.refused);
        }
        self.reports.insert(from, report.to_vec());

        let tenants = table.config.tenants.iter();
        if self.sums.len() > 2 * tenants.len() {
            self.sums = tenants.filter_map(|named| self.sums.remove_entry(&named.id)).collect();
        }
    }

    /// In the order of their names.
    pub fn all(&self, table: &RoutingTable) -> Vec<TenantStatus> {
        let retired = retired(table);
        table.config.tenants.iter().map(|named| self.status(named, &retired)).collect()
    }

    /// Those that their quotas are refusing most, and then those with the most ports.
    pub fn busiest(&self, table: &RoutingTable) -> Vec<TenantStatus> {
        let mut tenants: Vec<_> = table.config.tenants.iter().collect();
        tenants.sort_by_cached_key(|named| {
            Reverse(self.sums.get(&named.id).map_or((0, 0), |it| (it.refused_lately, it.ports)))
        });
        let retired = retired(table);
        tenants.into_iter().take(SHOWN).map(|named| self.status(named, &retired)).collect()
    }

    fn status(&self, Named { name, id, tenant }: &Named, retired: &BTreeSet<Ipv4Addr>) -> TenantStatus {
        let Sum { ports, refused, .. } = self.sums.get(id).copied().unwrap_or_default();
        TenantStatus {
            name: name.clone(),
            vni: tenant.vni,
            routes: tenant.routes.len(),
            public: tenant.public.clone(),
            retired_addresses: tenant.public.iter().filter(|it| retired.contains(it)).count(),
            ports_used: ports,
            max_ports: tenant.max_ports,
            refused,
        }
    }
}
