//! The table's [removals](Removal), in the shape in which a flow can be looked up among them.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use ferry_wire::Network;
use ferry_wire::config::{ServicePort, VipProtocol};
use ferry_wire::removal::Removal;
use ferry_wire::table::Version;
use ferry_wire::tenant::Name;
use foldhash::HashMap;
use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use prefix_trie::PrefixMap;

use crate::Cause;
use crate::aliases::Aliases;
use crate::key::{Kind, Way};
use crate::record::Flow;

/// Each has the version of its latest removal.
#[derive(Clone, Debug, Default)]
pub struct Removals {
    pub latest: Version,
    /// Of the tenants that have lost hosts, which include those that are gone.
    pub names: HashMap<Network, Name>,
    /// By VIP, address and kind of flow.
    backends: BTreeMap<(SocketAddr, SocketAddr, Kind), Version>,
    /// By VIP and kind of flow, and then by the network whose flows are spared.
    vips: BTreeMap<(SocketAddr, Kind), BTreeMap<Option<Network>, Version>>,
    /// The translated flows from an inside host's port.
    source_ports: BTreeMap<(Network, SocketAddr, Kind), Version>,
    public_ports: BTreeMap<SocketAddr, Version>,
    hosts: HashMap<Network, PrefixMap<Ipv4Net, Version>>,
    ipv6_hosts: HashMap<Network, PrefixMap<Ipv6Net, Version>>,
}

impl Removals {
    pub fn new(oldest_first: &[(Version, Removal)]) -> Self {
        let mut all = Self::default();
        for &(version, removal) in oldest_first {
            all.latest = version;
            match removal {
                Removal::Backend { vip, backend, protocol } => all
                    .backends
                    .extend(kinds(protocol, Way::ToVip).map(|kind| ((vip, backend, kind), version))),
                Removal::Vip { vip, protocol } => all.add_vip(vip, protocol, None, version),
                Removal::VipReused { vip, protocol, tenant } => {
                    all.add_vip(vip, protocol, Some(tenant.map_or(Network::BACKENDS, Network::from)), version)
                }
                Removal::SourcePort(ServicePort(tenant, port), protocol) => {
                    let network = tenant.map_or(Network::BACKENDS, Network::from);
                    all.source_ports
                        .extend(kinds(protocol, Way::FromTenant).map(|kind| ((network, port, kind), version)))
                }
                Removal::PublicPort(port) => _ = all.public_ports.insert(port, version),
                Removal::Hosts { side, prefix } => all.add_hosts(side.into(), prefix, version),
                Removal::Tenant { tenant, name, prefix } => {
                    all.names.extend(name.map(|name| (tenant.into(), name)));
                    all.add_hosts(tenant.into(), prefix, version)
                }
            };
        }
        all
    }

    fn add_vip(&mut self, vip: SocketAddr, protocol: VipProtocol, spared: Option<Network>, version: Version) {
        for kind in kinds(protocol, Way::ToVip) {
            self.vips.entry((vip, kind)).or_default().insert(spared, version);
        }
    }

    fn add_hosts(&mut self, network: Network, prefix: IpNet, version: Version) {
        match prefix {
            IpNet::V4(prefix) => self.hosts.entry(network).or_default().insert(prefix, version),
            IpNet::V6(prefix) => self.ipv6_hosts.entry(network).or_default().insert(prefix, version),
        };
    }

    /// Why a flow must end, if something that it needs was removed `after` this version.
    pub fn cause(&self, flow: &Flow, aliases: &Aliases, after: Version) -> Option<Cause> {
        let host = aliases.real(if flow.kind.is_nat() { flow.client() } else { flow.mapping() });
        if self.took_route(flow.inside(), host.ip(), after) {
            return Some(Cause::RouteRemoved);
        }
        let is_later = |&version: &Version| version > after;
        if flow.kind.is_nat() {
            let lost_port = self.public_ports.get(&flow.mapping().into()).is_some_and(is_later)
                || self.source_ports.get(&(flow.inside(), host, flow.kind)).is_some_and(is_later);
            return lost_port.then_some(Cause::Killed);
        }
        let vip = aliases.real(flow.server());
        let mut of_vip = self.vips.get(&(vip, flow.kind)).into_iter().flatten();
        let is_gone = self.backends.get(&(vip, host, flow.kind)).is_some_and(is_later)
            || of_vip.any(|(&spared, version)| spared != Some(flow.inside()) && is_later(version));
        is_gone.then_some(Cause::BackendGone)
    }

    /// Whether this host lost its route `after` this version.
    pub fn took_route(&self, network: Network, host: IpAddr, after: Version) -> bool {
        let is_later = |&version: &Version| version > after;
        match host {
            IpAddr::V4(host) => {
                self.hosts.get(&network).is_some_and(|it| it.cover_values(&host.into()).any(is_later))
            }
            IpAddr::V6(host) => {
                self.ipv6_hosts.get(&network).is_some_and(|it| it.cover_values(&host.into()).any(is_later))
            }
        }
    }
}

fn kinds(protocol: VipProtocol, way: Way) -> impl Iterator<Item = Kind> {
    protocol.each().iter().map(move |&protocol| Kind::new(protocol, way))
}
