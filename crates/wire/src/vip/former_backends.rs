//! Which VIPs each backend has served by UDP.
//!
//! A backend's packet names no VIP. An owner notes for which VIP each of them may be, but a successor has lost those notes.
//! It can trust a backend's answer only if that backend has never served another VIP.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use super::bloom_filter::BloomFilter;
use super::{BackendState, ServicePort, VipProtocol};
use crate::Config;
use crate::format::{FORMAT_10, is_default};

/// So that a snapshot stays inside one write to the log.
const MOST_ENTRIES: usize = 2048;

/// Each backend that has left a VIP which takes UDP, with that VIP's address.
///
/// A flow may outlast any wait, so a backend is forgotten only with its tenant. To save room, many entries give way to one
/// that covers them all. If that is not enough, their backends are remembered without their VIPs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FormerBackends {
    entries: BTreeSet<(ServicePort, SocketAddr)>,
    /// There were too many to cover, so any backend may have served any VIP. Only format 9 sets it.
    has_overflowed: bool,
    /// The tier was restored, or took another's place. Nothing is known of that one's backends.
    pub follows_lost_log: bool,
    /// The backends whose entries there was no room for. Since format 10.
    #[serde(skip_serializing_if = "is_default")]
    of_unknown_vips: BloomFilter,
    /// The backends and VIPs that the entries for [some hosts](some_hosts) stand for. Since format 10.
    #[serde(skip_serializing_if = "is_default")]
    covered: BloomFilter,
}

/// Stands for every backend that has this one's tenant and port. Only format 9 makes such entries.
fn any_host(ServicePort(tenant, address): ServicePort) -> ServicePort {
    ServicePort(tenant, (Ipv4Addr::UNSPECIFIED, address.port()).into())
}

/// Stands for those of them that a filter has, so that one VIP's churn puts no other's backends in doubt.
fn some_hosts(ServicePort(tenant, address): ServicePort) -> ServicePort {
    ServicePort(tenant, (Ipv4Addr::BROADCAST, address.port()).into())
}

impl Config {
    /// Each backend that is not gone, with each of its VIPs that takes UDP.
    pub fn udp_backends(&self) -> impl Iterator<Item = (ServicePort, SocketAddr)> {
        let udp = self.vips.iter().filter(|vip| vip.protocol != VipProtocol::Tcp);
        udp.filter_map(|vip| Some((vip, self.tenant_of(vip)?))).flat_map(|(vip, tenant)| {
            let present = vip.backends.iter().filter(|it| it.state != BackendState::Gone);
            present.map(move |it| (ServicePort(tenant, it.address), vip.address))
        })
    }
}

impl FormerBackends {
    pub(crate) fn follow(&mut self, old: &Config, new: &Config, format: u8) {
        if self.has_overflowed || old.vips == new.vips {
            return;
        }
        let kept = BTreeSet::from_iter(new.udp_backends());
        for (backend, vip) in old.udp_backends().filter(|it| !kept.contains(it)) {
            if format >= FORMAT_10 && self.entries.contains(&(some_hosts(backend), vip)) {
                self.covered.insert(backend, Some(vip));
            } else if !self.entries.contains(&(any_host(backend), vip)) {
                self.entries.insert((backend, vip));
            }
        }
        if self.entries.len() <= MOST_ENTRIES {
            return;
        }
        if format >= FORMAT_10 {
            // No number is given to a tenant twice.
            let tenants = new.tenant_names();
            self.entries.retain(|(backend, _)| backend.0.is_none_or(|id| tenants.contains_key(&id)));
        }
        if self.merge(format) {
            return;
        }
        if format < FORMAT_10 {
            return (self.entries, self.has_overflowed) = (BTreeSet::new(), true);
        }
        // One that covers many would put its whole port in doubt, so those are the last to go.
        let is_cover = |&(backend, _): &(ServicePort, SocketAddr)| {
            [any_host(backend), some_hosts(backend)].contains(&backend)
        };
        let keeps_covers = self.entries.iter().filter(|it| is_cover(it)).count() <= MOST_ENTRIES;
        for entry @ (backend, _) in self.entries.extract_if(.., |it| !(keeps_covers && is_cover(it))) {
            self.of_unknown_vips.insert(if is_cover(&entry) { any_host(backend) } else { backend }, None);
        }
    }

    /// Replaces the largest groups by one entry each, if that makes the entries few enough. A VIP whose backends come and go
    /// has most of them, and as a rule they have one port. Among equal groups the last goes first, in every build.
    fn merge(&mut self, format: u8) -> bool {
        let cover_of = if format >= FORMAT_10 { some_hosts } else { any_host };
        let mut sizes = BTreeMap::<_, usize>::new();
        for &(backend, vip) in &self.entries {
            *sizes.entry((cover_of(backend), vip)).or_default() += 1;
        }
        if sizes.len() > MOST_ENTRIES {
            return false;
        }
        let mut groups = Vec::from_iter(sizes.into_iter().map(|(cover, size)| (size, cover)));
        groups.sort_unstable();
        let (mut covers, mut left) = (BTreeSet::new(), self.entries.len());
        while left > MOST_ENTRIES
            && let Some((size, cover)) = groups.pop()
        {
            left -= size - 1;
            covers.insert(cover);
        }
        for (backend, vip) in
            self.entries.extract_if(.., |&(backend, vip)| covers.contains(&(cover_of(backend), vip)))
        {
            if format >= FORMAT_10 {
                self.covered.insert(backend, Some(vip));
            }
        }
        self.entries.append(&mut covers);
        true
    }

    /// Whether it may have served VIPs that are not listed for it.
    fn may_have_served_any(&self, backend: ServicePort) -> bool {
        self.has_overflowed
            || [backend, any_host(backend)].into_iter().any(|it| self.of_unknown_vips.may_have(it, None))
    }

    /// The same, with the backends that are listed now.
    pub fn and_listed(&self, config: &Config) -> Self {
        let mut all = self.clone();
        all.entries.extend(config.udp_backends());
        all
    }

    /// Those that are listed for it, which are not all if there were too many.
    pub fn vips_of(&self, backend: ServicePort) -> impl Iterator<Item = SocketAddr> {
        let listed = move |backend| {
            let from = self.entries.range((backend, (Ipv4Addr::UNSPECIFIED, 0).into())..);
            from.take_while(move |it| it.0 == backend).map(|it| it.1)
        };
        let covered =
            listed(some_hosts(backend)).filter(move |&vip| self.covered.may_have(backend, Some(vip)));
        listed(backend).chain(listed(any_host(backend))).chain(covered)
    }

    /// Whether the backend has or may have served a VIP other than this one.
    pub fn has_other_vip(&self, backend: ServicePort, vip: SocketAddr) -> bool {
        self.may_have_served_any(backend) || self.vips_of(backend).any(|it| it != vip)
    }

    /// Whether the backend has or may have served more than one VIP.
    pub fn is_shared(&self, backend: ServicePort) -> bool {
        self.may_have_served_any(backend)
            || self.vips_of(backend).next().is_some_and(|it| self.has_other_vip(backend, it))
    }

    /// False only for a pair that parted before format 9.
    pub fn covers(&self, backend: ServicePort, vip: SocketAddr) -> bool {
        self.may_have_served_any(backend) || self.vips_of(backend).any(|it| it == vip)
    }
}

#[cfg(test)]
mod tests;
