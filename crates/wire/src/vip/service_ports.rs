//! Which ports of inside hosts answer for a VIP.
//!
//! A switch keeps no state for a flow, so it tells a backend's answer from a connection that the same host opens by the
//! packet's source alone. On `edge.backends_vni` every port below [`FIRST_EPHEMERAL_PORT`] answers for a VIP, so ordinary
//! backends can come and go without the switches' knowledge. Any other port must be listed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use super::{Backend, BackendState, Vip, VipId, VipProtocol};
use crate::config::FIRST_PORT;
use crate::tenant::DEFAULT_NAME;
use crate::{Config, TenantId};

/// Where Linux begins to choose the ports of outgoing connections. Windows and macOS begin higher.
pub const FIRST_EPHEMERAL_PORT: u16 = 32_768;
/// Beyond this many the oldest are forgotten, so that a snapshot stays inside one write to the log.
pub(super) const MAX_RETIRED_PORTS: usize = 8192;

/// A backend's port that must be listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ServicePort(pub Option<TenantId>, pub SocketAddr);

impl Config {
    /// Whose hosts a VIP's backends are, where `Some(None)` is `edge.backends_vni`. It is None if there is no such tenant.
    pub fn tenant_of(&self, vip: &Vip) -> Option<Option<TenantId>> {
        self.tenant_named(vip.tenant.as_deref())
    }

    pub(super) fn tenant_named(&self, name: Option<&str>) -> Option<Option<TenantId>> {
        match name {
            None => Some(None),
            Some(DEFAULT_NAME) => Some(Some(TenantId::DEFAULT)),
            Some(name) => self.tenants.get(name).map(|named| Some(named.id)),
        }
    }

    pub(super) fn tenant_names(&self) -> BTreeMap<TenantId, &str> {
        let named = self.tenants.iter().map(|it| (it.id, it.name.as_str()));
        named.chain([(TenantId::DEFAULT, DEFAULT_NAME)]).collect()
    }

    /// Those of the backends that are not gone, and of their health checks, with the protocols in which they answer.
    pub fn service_ports(&self) -> BTreeSet<(ServicePort, VipProtocol)> {
        let checks = self
            .ports(|vip, it| vip.check().filter(|_| is_present(it)).map(|check| check.target(it.address)));
        let backends = self.backend_ports().into_iter().map(|(port, vip)| (port, vip.protocol));
        backends.chain(checks.into_iter().map(|(port, _)| (port, VipProtocol::Tcp))).collect()
    }

    pub(crate) fn backend_ports(&self) -> BTreeSet<(ServicePort, VipId)> {
        self.ports(|_, backend| is_present(backend).then_some(backend.address))
    }

    /// How format 7 remembers the ports that have left the `old` configuration. It forgets one that any VIP lists.
    pub(crate) fn retire_ports(&self, old: &Self, retired: &mut Vec<ServicePort>) {
        let [before, listed] = [old.backend_ports(), self.ports(|_, backend| Some(backend.address))]
            .map(|ports| BTreeSet::from_iter(ports.into_iter().map(|(port, _)| port)));
        retired.extend(before);
        retired.retain(|port| !listed.contains(port));
        retired.drain(..retired.len().saturating_sub(MAX_RETIRED_PORTS));
    }

    fn ports(
        &self,
        port_of: impl Fn(&Vip, &Backend) -> Option<SocketAddr>,
    ) -> BTreeSet<(ServicePort, VipId)> {
        let mut ports = BTreeSet::new();
        for (vip, tenant) in self.vips.iter().filter_map(|vip| Some((vip, self.tenant_of(vip)?))) {
            let all = vip.backends.iter().filter_map(|backend| port_of(vip, backend));
            let listed = all.filter(|&address| must_be_listed(vip, address));
            ports.extend(listed.map(|address| (ServicePort(tenant, address), vip.id())));
        }
        ports
    }

    /// Whether a switch steers every packet of a VIP as it would under `other`.
    pub fn steers_vips_like(&self, other: &Self) -> bool {
        self.service_ports() == other.service_ports() && self.vips_in_pool() == other.vips_in_pool()
    }

    /// The VIPs that take a port out of the NAT pool.
    pub fn vips_in_pool(&self) -> BTreeSet<SocketAddr> {
        let pool: BTreeSet<_> = self.public.iter().map(|public| IpAddr::V4(public.address)).collect();
        let addresses = self.vips.iter().map(|vip| vip.address);
        addresses.filter(|vip| vip.port() >= FIRST_PORT && pool.contains(&vip.ip())).collect()
    }
}

fn is_present(backend: &Backend) -> bool {
    backend.state != BackendState::Gone
}

pub(super) fn must_be_listed(vip: &Vip, port: SocketAddr) -> bool {
    vip.tenant.is_some() || port.port() >= FIRST_EPHEMERAL_PORT
}
