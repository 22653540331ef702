//! The VIPs, in the shape that a new connection needs them.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use ferry_wire::config::{Affinity, Backend, BackendId, BackendState, KeptRanks, Vip, VipId, VipProtocol};
use ferry_wire::{Config, Network, SlotId};
use foldhash::{HashMap, HashSet};

use crate::aliases::Aliases;
use crate::balance::Candidate;
use crate::hash::Hasher;
use crate::key::{Kind, Tuple, Way};
use crate::prefetch;
use crate::record::Flow;
use crate::timeouts::is_query_port;

/// The processor fetches the rest of a longer list by itself.
const PREFETCHED_CANDIDATES: usize = 16;

/// A VIP for both protocols is here twice.
#[derive(Clone, Debug)]
pub struct Vips {
    services: HashMap<(u128, u32), Service>,
    addresses: BTreeSet<SocketAddr>,
    /// The candidates of all services, by their numbers.
    pub backends: Arc<[BackendId]>,
    /// For each address that takes UDP, the network to which that leads, or None if it leads to several.
    pub udp_networks: HashMap<IpAddr, Option<Network>>,
    /// The candidates of all IPv4 services. Every retransmission asks whether its backend is one, in the fast path.
    ipv4_candidates: HashSet<(u128, Network)>,
    /// For each backend that is not gone, its VIP, or None if it has several that take UDP.
    udp_vips: HashMap<(Network, SocketAddr), Option<SocketAddr>>,
    /// For each VIP that shares a backend's UDP with one at the port of DNS or NTP, that port.
    query_ports: HashMap<SocketAddr, u16>,
}

/// One VIP, for one protocol.
#[derive(Clone, Debug)]
pub struct Service {
    pub id: VipId,
    kind: Kind,
    /// Where its backends are.
    pub network: Network,
    /// The backends that take new connections.
    pub candidates: Vec<Candidate>,
    /// Those that would, but for their health checks.
    down: Vec<Candidate>,
    pub affinity: Affinity,
    pub max_flows: Option<u64>,
}

impl Vips {
    pub fn new(config: &Config, ranks: &KeptRanks, hasher: &Hasher) -> Self {
        let (mut services, mut backends) = (HashMap::default(), Vec::new());
        for vip in &config.vips {
            for kind in vip.protocol.each().iter().map(|&protocol| Kind::new(protocol, Way::ToVip)) {
                let service = Service::new(vip, kind, config, ranks, hasher, backends.len() as u32);
                backends.extend(
                    service.candidates.iter().map(|it| BackendId { vip: service.id, address: it.address }),
                );
                services.insert(service_key(vip.address, kind), service);
            }
        }
        let addresses = config.vips.iter().map(|vip| vip.address).collect();
        let mut udp_vips = HashMap::default();
        for vip in config.vips.iter().filter(|vip| vip.protocol != VipProtocol::Tcp) {
            let network = network_of(vip, config);
            for backend in vip.backends.iter().filter(|it| it.state != BackendState::Gone) {
                udp_vips
                    .entry((network, backend.address))
                    .and_modify(|it| *it = None)
                    .or_insert(Some(vip.address));
            }
        }
        let query_ports = query_ports(config);
        let udp_networks = udp_networks(&services);
        Self {
            ipv4_candidates: services.values().flat_map(|it| it.ipv4_keys(&it.candidates)).collect(),
            services,
            addresses,
            backends: backends.into(),
            udp_networks,
            udp_vips,
            query_ports,
        }
    }

    /// The port of DNS or NTP under which this server's answers may come, if any.
    pub fn query_port_of(&self, server: SocketAddrV4) -> Option<u16> {
        Some(server.port())
            .filter(|&it| is_query_port(it))
            .or_else(|| self.query_ports.get(&server.into()).copied())
    }

    /// Whether this backend's UDP can only be for clients of this VIP.
    pub fn is_only_vip_of(&self, vip: SocketAddr, backend: (Network, SocketAddr)) -> bool {
        self.udp_vips.get(&backend) == Some(&Some(vip))
    }

    /// Keeps new connections from the backends of this VIP that are down, and from no others. If all are, the checks leave no
    /// better choice, and all are used.
    pub fn avoid(&mut self, vip: VipId, is_down: impl Fn(BackendId) -> bool) {
        let is_down = |it: &Candidate| is_down(BackendId { vip, address: it.address });
        for &protocol in vip.protocol.each() {
            let service = self.services.get_mut(&service_key(vip.address, Kind::new(protocol, Way::ToVip)));
            let Some(service) = service.filter(|it| it.id == vip) else { continue };
            self.ipv4_candidates.extend(service.ipv4_keys(&service.down));
            service.candidates.append(&mut service.down);
            service.candidates.sort_by_key(|it| it.number);
            if !service.candidates.iter().all(is_down) {
                service.down.extend(service.candidates.extract_if(.., |it| is_down(it)));
            }
            service.ipv4_keys(&service.down).for_each(|key| _ = self.ipv4_candidates.remove(&key));
        }
    }

    #[inline(always)]
    pub fn get(&self, vip: SocketAddr, kind: Kind) -> Option<&Service> {
        self.services.get(&service_key(vip, kind))
    }

    /// For a connection that is about to be given a backend.
    pub fn prefetch(&self, vip: SocketAddr, kind: Kind) {
        if let Some(service) = self.get(vip, kind) {
            prefetch::whole(service);
            (0..service.candidates.len().min(PREFETCHED_CANDIDATES))
                .for_each(|it| prefetch::item(&service.candidates, it));
        }
    }

    pub fn len(&self) -> usize {
        self.addresses.len()
    }

    pub fn has_host(&self, host: IpAddr) -> bool {
        self.addresses.range(SocketAddr::new(host, 0)..=SocketAddr::new(host, u16::MAX)).next().is_some()
    }

    /// Whether a new connection could still get this flow's backend.
    #[inline]
    pub fn would_choose(&self, flow: &Flow, aliases: &Aliases) -> bool {
        if flow.is_ipv6() {
            return self.would_choose_ipv6(flow, aliases);
        }
        self.ipv4_candidates
            .contains(&(candidate_key(flow.server(), flow.kind, flow.mapping()), flow.inside()))
    }

    #[inline(never)]
    fn would_choose_ipv6(&self, flow: &Flow, aliases: &Aliases) -> bool {
        let backend = aliases.real(flow.mapping());
        self.of(flow, aliases)
            .is_some_and(|service| service.candidates.iter().any(|it| it.address == backend))
    }

    /// Whether only its health checks keep new connections from this flow's backend.
    pub fn is_down(&self, flow: &Flow, aliases: &Aliases) -> bool {
        let backend = aliases.real(flow.mapping());
        self.of(flow, aliases).is_some_and(|service| service.down.iter().any(|it| it.address == backend))
    }

    #[inline(always)]
    fn of(&self, flow: &Flow, aliases: &Aliases) -> Option<&Service> {
        self.get(aliases.real(flow.server()), flow.kind).filter(|service| service.network == flow.inside())
    }
}

/// Two numbers are hashed and compared faster than a `SocketAddr`.
#[inline(always)]
fn service_key(vip: SocketAddr, kind: Kind) -> (u128, u32) {
    (ferry_wire::packet::ip::to_ipv6(vip.ip()).to_bits(), u32::from(vip.port()) << 8 | kind as u32)
}

#[inline(always)]
fn candidate_key(vip: SocketAddrV4, kind: Kind, backend: SocketAddrV4) -> u128 {
    let word = |end: SocketAddrV4| u128::from(end.ip().to_bits()) << 16 | u128::from(end.port());
    word(vip) << 64 | word(backend) << 8 | kind as u128
}

/// Where its backends are.
fn network_of(vip: &Vip, config: &Config) -> Network {
    config.tenant_of(vip).flatten().map_or(Network::BACKENDS, Network::from)
}

fn query_ports(config: &Config) -> HashMap<SocketAddr, u16> {
    let udp = config.vips.iter().filter(|vip| vip.protocol != VipProtocol::Tcp);
    let pairs = udp.flat_map(|vip| {
        let network = network_of(vip, config);
        vip.backends.iter().map(move |it| ((network, it.address), vip.address))
    });
    let answering = HashMap::from_iter(pairs.clone().filter(|(_, vip)| is_query_port(vip.port())));
    pairs.filter_map(|(backend, vip)| Some((vip, answering.get(&backend)?.port()))).collect()
}

fn udp_networks(services: &HashMap<(u128, u32), Service>) -> HashMap<IpAddr, Option<Network>> {
    let mut networks = HashMap::default();
    for service in services.values().filter(|service| service.kind == Kind::BalancedUdp) {
        let only = networks.entry(service.id.address.ip()).or_insert(Some(service.network));
        *only = only.filter(|&it| it == service.network);
    }
    networks
}

impl Service {
    /// What stands for these of its backends in [`Vips::ipv4_candidates`].
    fn ipv4_keys(&self, backends: &[Candidate]) -> impl Iterator<Item = (u128, Network)> {
        backends.iter().filter_map(|candidate| match (self.id.address, candidate.address) {
            (SocketAddr::V4(vip), SocketAddr::V4(backend)) => {
                Some((candidate_key(vip, self.kind, backend), self.network))
            }
            _ => None,
        })
    }

    fn new(
        vip: &Vip,
        kind: Kind,
        config: &Config,
        ranks: &KeptRanks,
        hasher: &Hasher,
        first_number: u32,
    ) -> Self {
        let ranks = (vip.affinity == Affinity::ClientIp).then(|| ranks.of(vip));
        let name = |backend: &Backend| match &ranks {
            None => backend.address,
            Some(ranks) => SocketAddr::new(backend.address.ip(), ranks[&backend.address]),
        };
        let tenant = config.tenant_of(vip);
        let serving =
            vip.backends.iter().filter(|backend| tenant.is_some() && backend.takes_new_connections());
        Self {
            id: vip.id(),
            kind,
            network: network_of(vip, config),
            candidates: serving
                .zip(first_number..)
                .map(|(it, number)| Candidate {
                    address: it.address,
                    name: hasher.end(name(it)),
                    weight: it.weight,
                    number,
                })
                .collect(),
            down: Vec::new(),
            affinity: vip.affinity,
            max_flows: vip.max_flows,
        }
    }

    /// A slot's part of its limit. The parts add up to the whole, unless that is less than one for each slot.
    pub fn max_flows_in(&self, slot: SlotId, slots: u32) -> Option<u64> {
        self.max_flows.map(|most| most.saturating_sub(slot.0.into()).div_ceil(slots.into()).max(1))
    }

    /// The part of a connection's addresses that its backend is chosen by.
    pub fn hashed_part(&self, connection: Tuple<SocketAddr>) -> Tuple<SocketAddr> {
        match self.affinity {
            Affinity::None => connection,
            Affinity::ClientIp => {
                let client = SocketAddr::new(connection.source.ip(), 0);
                Tuple { source: client, destination: client }
            }
        }
    }
}
