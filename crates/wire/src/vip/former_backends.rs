//! Which VIPs each backend has served by UDP.
//!
//! A backend's packet names no VIP. An owner notes for which VIP each of them may be, but a successor has lost those notes.
//! It can trust a backend's answer only if that backend has never served another VIP.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use super::{BackendState, ServicePort, VipProtocol};
use crate::Config;

/// So that a snapshot stays inside one write to the log.
const MOST_ENTRIES: usize = 2048;

/// Each backend that has left a VIP which takes UDP, with that VIP's address.
///
/// No entry is ever forgotten, since a flow may outlast any wait. To save room, many give way to one that covers them all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FormerBackends {
    entries: BTreeSet<(ServicePort, SocketAddr)>,
    /// There were too many to cover, so any backend may have served any VIP.
    has_overflowed: bool,
    /// The tier was restored, or took another's place. Nothing is known of that one's backends.
    pub follows_lost_log: bool,
}

/// Stands for every backend that has this one's tenant and port.
fn any_host(ServicePort(tenant, address): ServicePort) -> ServicePort {
    ServicePort(tenant, (Ipv4Addr::UNSPECIFIED, address.port()).into())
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
    pub(crate) fn follow(&mut self, old: &Config, new: &Config) {
        if self.has_overflowed || old.vips == new.vips {
            return;
        }
        let kept = BTreeSet::from_iter(new.udp_backends());
        for (backend, vip) in old.udp_backends().filter(|it| !kept.contains(it)) {
            if !self.entries.contains(&(any_host(backend), vip)) {
                self.entries.insert((backend, vip));
            }
        }
        while self.entries.len() > MOST_ENTRIES {
            self.shorten();
        }
    }

    /// A VIP whose backends come and go has most of the entries, and as a rule they have one port.
    fn shorten(&mut self) {
        let mut sizes = BTreeMap::<_, usize>::new();
        self.entries
            .iter()
            .for_each(|&(backend, vip)| *sizes.entry((any_host(backend), vip)).or_default() += 1);
        match sizes.into_iter().max_by_key(|&(_, size)| size) {
            Some((cover, 2..)) => {
                self.entries.retain(|&(backend, vip)| (any_host(backend), vip) != cover);
                self.entries.insert(cover);
            }
            _ => (self.entries, self.has_overflowed) = (BTreeSet::new(), true),
        }
    }

    /// The same, with the backends that are listed now.
    pub fn and_listed(&self, config: &Config) -> Self {
        let mut all = self.clone();
        all.entries.extend(config.udp_backends());
        all
    }

    /// Those that are listed for it, which are not all if there were too many.
    pub fn vips_of(&self, backend: ServicePort) -> impl Iterator<Item = SocketAddr> {
        [backend, any_host(backend)].into_iter().flat_map(|backend| {
            let from = self.entries.range((backend, (Ipv4Addr::UNSPECIFIED, 0).into())..);
            from.take_while(move |it| it.0 == backend).map(|it| it.1)
        })
    }

    /// Whether the backend has or may have served a VIP other than this one.
    pub fn has_other_vip(&self, backend: ServicePort, vip: SocketAddr) -> bool {
        self.has_overflowed || self.vips_of(backend).any(|it| it != vip)
    }

    /// Whether the backend has or may have served more than one VIP.
    pub fn is_shared(&self, backend: ServicePort) -> bool {
        self.has_overflowed || self.vips_of(backend).next().is_some_and(|it| self.has_other_vip(backend, it))
    }

    /// False only for a pair that parted before format 9.
    pub fn covers(&self, backend: ServicePort, vip: SocketAddr) -> bool {
        self.has_overflowed || self.vips_of(backend).any(|it| it == vip)
    }
}
