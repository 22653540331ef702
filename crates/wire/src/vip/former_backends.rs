//! Which VIPs each backend has served by UDP.
//!
//! A backend's packet names no VIP. So after a failover, one that goes on sending to a client may be given that client's new
//! flow only if it has never served another VIP, whose stream would then pass in this one's name.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use super::{BackendState, ServicePort, VipProtocol};
use crate::Config;
use crate::format::FIRST_TAGGED;
use crate::table::RoutingTable;

/// A backend, and a VIP that it has left. None stands for any VIP.
pub type FormerBackend = (ServicePort, Option<SocketAddr>);

/// So that a snapshot stays inside one write to the log.
const MAX_FORMER_BACKENDS: usize = 2048;
/// Stands for all, once the list would be too long or may lack one.
const EVERY_BACKEND: FormerBackend =
    (ServicePort(None, SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0))), None);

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

impl RoutingTable {
    /// None if any backend may have served any VIP.
    pub fn known_former_backends(&self) -> Option<&[FormerBackend]> {
        // A lost log may have had any.
        let is_restored = self.identity != crate::Identity::at_founding(self.identity.tier);
        (self.format > FIRST_TAGGED && !is_restored && self.former_backends != [EVERY_BACKEND])
            .then_some(&self.former_backends)
    }

    pub(crate) fn keep_former_backends(&mut self, old: &Config) {
        if old.vips != self.config.vips {
            let kept = BTreeSet::from_iter(self.config.udp_backends());
            let left = old.udp_backends().filter(|it| !kept.contains(it));
            self.add_former_backends(left.map(|(backend, vip)| (backend, Some(vip))).collect());
        }
    }

    /// For changes that left no entries: those of format 7, or of a lost log.
    pub(crate) fn doubt_backends(&mut self) {
        let udp = self.config.vips.iter().filter(|vip| vip.protocol != VipProtocol::Tcp);
        if udp.count() + self.narrowed_vips.len() + self.retired_vips.len() > 1 {
            self.former_backends = vec![EVERY_BACKEND];
        }
    }

    fn add_former_backends(&mut self, more: BTreeSet<FormerBackend>) {
        if more.is_empty() || self.former_backends == [EVERY_BACKEND] {
            return;
        }
        let all = &mut self.former_backends;
        all.retain(|it| !more.contains(it));
        all.extend(more);
        if all.len() > MAX_FORMER_BACKENDS {
            *all = vec![EVERY_BACKEND];
        }
    }
}
