//! What the workers say that each named tenant uses. The leader shows it, and tells the workers which tenants are at their quotas.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use ferry_wire::log::Record;
use ferry_wire::table::Version;
use ferry_wire::tenant::{Counts, Named, TenantStatus, Totals, Usage};
use ferry_wire::{Owner, TenantId, Time};

use super::handed_over::HandedOver;
use crate::coordinator::state::ClusterState;

/// How many tenants the status names.
const SHOWN: usize = 10;
/// How often the reports are added up.
const SUM_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct TenantUsage {
    reports: BTreeMap<Owner, Report>,
    sums: BTreeMap<TenantId, Sum>,
    at_quota: Vec<(TenantId, u32)>,
    handed_over: HandedOver,
    has_news: bool,
    sum_at: Time,
}

/// A worker's last.
#[derive(Default)]
struct Report {
    usage: Vec<Usage>,
    counts: Option<Counts>,
    /// The version in which a slot had last changed hands when it came. None while moves were open.
    placed: Option<Version>,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    ports: u64,
    refused_lately: u64,
    fullest_slot_percent: u8,
}

impl TenantUsage {
    pub fn handle_usage(&mut self, from: Owner, usage: &[Usage], cluster: &ClusterState) {
        let report = self.reports.entry(from).or_default();
        report.usage = usage.to_vec();
        report.placed = cluster.moves.is_empty().then_some(cluster.placed);
        self.has_news = true;
    }

    pub fn handle_counts(&mut self, from: Owner, counts: &Counts) -> Totals {
        self.reports.entry(from).or_default().counts = Some(counts.clone());
        self.has_news = true;
        Totals { incarnation: from.incarnation, at_quota: self.at_quota.clone() }
    }

    pub fn decide(&mut self, now: Time, cluster: &ClusterState) -> Vec<Record> {
        if now < self.sum_at || !std::mem::take(&mut self.has_news) {
            return Vec::new();
        }
        self.sum_at = now + SUM_EVERY;
        self.reports.retain(|&worker, _| cluster.is_member(worker));
        self.add_up();
        self.find_those_at_quota(cluster);
        let addresses = self.handed_over.decide(now, cluster, |it| self.reports.get(&it)?.counts.as_ref());
        addresses.into_iter().collect()
    }

    fn add_up(&mut self) {
        self.sums.clear();
        for Report { usage, counts, .. } in self.reports.values() {
            for usage in usage {
                let sum = self.sums.entry(usage.tenant).or_default();
                sum.ports += u64::from(usage.ports);
                sum.refused_lately += u64::from(usage.refused);
            }
            for &(tenant, percent) in counts.iter().flat_map(|counts| &counts.fullest_slots) {
                let sum = self.sums.entry(tenant).or_default();
                sum.fullest_slot_percent = sum.fullest_slot_percent.max(percent);
            }
        }
    }

    /// Workers report at different times, so a slot that has just moved may be in two reports or in none. The sum is then scaled
    /// to the tier's number of slots. That is only an estimate, so a tenant stays on the list until it is well below its quota.
    fn find_those_at_quota(&mut self, cluster: &ClusterState) {
        let slots = u64::from(cluster.table.config.slots);
        let counts = self.reports.values().filter_map(|report| report.counts.as_ref());
        let covered: u64 = counts.map(|counts| u64::from(counts.slots)).sum();
        if covered < slots.div_ceil(2) {
            return;
        }
        let is_exact = covered == slots && self.reports.values().all(|it| it.placed == Some(cluster.placed));
        let listed = BTreeSet::from_iter(self.at_quota.drain(..));
        let at_quota = cluster.table.config.tenants.iter().filter_map(|named| {
            let (quota, sum) = (named.tenant.max_ports?, self.sums.get(&named.id).map_or(0, |it| it.ports));
            let scaled = sum * slots / covered;
            let was_at_quota = listed.contains(&(named.id, quota));
            let is_at_quota = match was_at_quota && !is_exact {
                // Any one of its few slots is much of its count, and the others' number says nothing.
                _ if named.tenant.home.is_some() && !is_exact => was_at_quota,
                true => sum.max(scaled) >= u64::from(quota) * 3 / 4,
                false => sum.min(scaled) >= quota.into(),
            };
            is_at_quota.then_some((named.id, quota))
        });
        self.at_quota = at_quota.collect();
    }

    /// The ports of the tenants that are folded, which no slot's load includes.
    pub fn folded_ports(&self, cluster: &ClusterState) -> u64 {
        let folded = cluster.table.config.tenants.iter().filter(|it| it.tenant.home.is_some());
        folded.filter_map(|it| self.sums.get(&it.id)).map(|it| it.ports).sum()
    }

    /// In the order of their names.
    pub fn all(&self, cluster: &ClusterState) -> Vec<TenantStatus> {
        self.statuses(cluster.table.config.tenants.iter().map(|named| &**named), cluster)
    }

    /// Those that are being refused most, and then those with the most ports.
    pub fn busiest(&self, cluster: &ClusterState) -> Vec<TenantStatus> {
        let mut tenants: Vec<&Named> = cluster.table.config.tenants.iter().map(|named| &**named).collect();
        tenants.sort_by_cached_key(|named| {
            Reverse(self.sums.get(&named.id).map_or((0, 0), |it| (it.refused_lately, it.ports)))
        });
        self.statuses(tenants.into_iter().take(SHOWN), cluster)
    }

    /// The names of those that use at least this much of their own addresses' ports in some slot.
    pub fn fuller_than<'a>(&self, percent: u8, cluster: &'a ClusterState) -> impl Iterator<Item = &'a str> {
        let is_fuller = move |id| self.sums.get(&id).is_some_and(|it| it.fullest_slot_percent >= percent);
        cluster.table.config.tenants.iter().filter(move |it| is_fuller(it.id)).map(|it| &*it.name)
    }

    fn statuses<'a>(
        &self,
        tenants: impl Iterator<Item = &'a Named>,
        cluster: &ClusterState,
    ) -> Vec<TenantStatus> {
        let public = cluster.table.config.public.iter();
        let retired: BTreeSet<Ipv4Addr> = public.filter(|it| it.retired).map(|it| it.address).collect();
        let status = |Named { name, id, tenant }: &Named| {
            let sum = self.sums.get(id).copied().unwrap_or_default();
            let is_counted = !tenant.public.is_empty();
            TenantStatus {
                name: name.clone(),
                vni: tenant.vni,
                routes: tenant.routes.len(),
                public: tenant.public.clone(),
                retired_addresses: tenant.public.iter().filter(|it| retired.contains(it)).count(),
                home_slots: tenant.home.map(|it| it.count(cluster.table.config.slots)),
                ports_used: sum.ports,
                max_ports: tenant.max_ports,
                fullest_slot_percent: is_counted.then_some(sum.fullest_slot_percent),
                refused: cluster.traffic.ledger.refused_flows(*id),
            }
        };
        tenants.map(status).collect()
    }
}
