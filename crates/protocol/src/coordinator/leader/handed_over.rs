//! Logs when a public address that was given to a tenant has [nobody else's UDP](RoutingTable::handed_over) any more.
//!
//! Workers find such flows as they count their records. None can open on a tenant's own address, so one count of all slots
//! that finds none settles it. Their servers are then given one more timeout to fall silent.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use ferry_wire::log::Record;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::tenant::Counts;
use ferry_wire::{Owner, Time};

use crate::coordinator::state::ClusterState;

/// By address, and the version that listed it.
#[derive(Default)]
pub struct HandedOver(BTreeMap<(Ipv4Addr, Version), Wait>);

#[derive(Clone, Copy)]
enum Wait {
    /// For a count that began with this version of the table, or a later one.
    ForCount(Version),
    Until(Time),
}

impl HandedOver {
    /// `counts_of` gives a worker's last report.
    pub fn decide<'a>(
        &mut self,
        now: Time,
        cluster: &ClusterState,
        counts_of: impl Fn(Owner) -> Option<&'a Counts>,
    ) -> Option<Record> {
        let RoutingTable { handed_over, config, version, longest, .. } = &cluster.table;
        let reports = Vec::from_iter(cluster.table.workers().map(|(worker, _)| counts_of(worker)));
        let in_use = BTreeSet::from_iter(reports.iter().flatten().flat_map(|it| &it.used_by_others).copied());
        // These changed hands in format 8.
        let unlisted = Vec::from_iter(in_use.iter().copied().filter(|it| !handed_over.contains_key(it)));
        if !unlisted.is_empty() {
            return Some(Record::AddressesHandedOver(unlisted));
        }
        if handed_over.is_empty() {
            return None;
        }

        // A slot that has moved during the counts may be in none of them.
        let began_in = reports.iter().map(|it| it.map_or(0, |it| it.began_in)).min();
        let began_in =
            began_in.filter(|&it| it >= cluster.placed && cluster.moves.is_empty() && !cluster.has_orphans());
        let own = BTreeSet::from_iter(config.tenants.iter().flat_map(|it| &it.tenant.public));
        let listed = handed_over.iter().filter(|(address, _)| own.contains(address));
        let waits = listed.map(|(&address, &listed_in)| {
            let wait = match self.0.get(&(address, listed_in)).copied() {
                Some(Wait::ForCount(needed)) if began_in >= Some(needed) && !in_use.contains(&address) => {
                    Wait::Until(now + longest.udp)
                }
                known => known.unwrap_or(Wait::ForCount(*version)),
            };
            ((address, listed_in), wait)
        });
        self.0 = waits.collect();
        let is_over = |wait: &Wait| matches!(*wait, Wait::Until(until) if until <= now);
        let cleared = Vec::from_iter(self.0.iter().filter(|(_, wait)| is_over(wait)).map(|(&it, _)| it));
        (!cleared.is_empty()).then_some(Record::AddressesCleared(cleared))
    }
}
