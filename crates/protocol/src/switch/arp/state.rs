//! The addresses for which a switch answers, and the hosts that may ask.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ferry_wire::config::Route;
use ferry_wire::tenant::Tenants;
use ferry_wire::{Config, Network, Side};
use foldhash::{HashMap, HashSet};

/// A next hop's address, and a MAC address behind it.
type Neighbour = (IpAddr, [u8; 6]);

/// What the routes say of who may ask, and for what.
#[derive(Default)]
pub struct Neighbours {
    pub(super) segments: HashMap<Network, Segment>,
    /// The networks that have a route to each neighbour, by VNI.
    networks: BTreeSet<(u32, Neighbour, Network)>,
    /// As of the last configuration.
    tenants: Tenants,
}

/// One network's part of that.
#[derive(Default)]
pub(super) struct Segment {
    pub(super) vni: u32,
    gateways: HashSet<IpAddr>,
    /// For IPv4 and for IPv6, whether any address that is no host's counts as a gateway.
    is_proxied: [bool; 2],
    /// The addresses that routes show to be hosts'. One that a tenant's router has outside its routes may be another router's
    /// gateway, so it comes with that router's MAC address.
    hosts: HashSet<(IpAddr, Option<[u8; 6]>)>,
    /// The port that each neighbour's next hop listens on.
    ports: BTreeMap<Neighbour, u16>,
}

impl Neighbours {
    /// Reads the routes of no tenant that has not changed.
    pub fn follow(&mut self, Config { edge, tenants, .. }: &Config) {
        for side in Side::ALL {
            let routes = edge.routes.iter().filter(|route| route.side == side).cloned();
            self.add(side.into(), edge.vni(side), &edge.gateways, routes);
        }
        let old = std::mem::replace(&mut self.tenants, tenants.clone());
        for [was, is] in tenants.replaced_since(&old) {
            was.inspect(|named| self.remove(named.id.into()));
            if let Some(named) = is {
                let routes = named.tenant.routes.iter().cloned().map(Route::from);
                self.add(named.id.into(), named.tenant.vni, &named.tenant.gateways, routes);
            }
        }
    }

    /// The rules are those of [`Edge::is_gateway`](ferry_wire::config::Edge::is_gateway).
    fn add(&mut self, network: Network, vni: u32, gateways: &[IpAddr], routes: impl Iterator<Item = Route>) {
        self.remove(network);
        let mut segment = Segment { vni, is_proxied: [true, false], ..Segment::default() };
        for Route { prefix, via, mac, gateway, .. } in routes {
            segment.is_proxied[1] |= prefix.addr().is_ipv6() || gateway.is_some_and(|it| it.is_ipv6());
            segment.hosts.extend((prefix == prefix.addr().into()).then_some((prefix.addr(), None)));
            let is_local = |it: IpAddr| network.named_tenant().is_some() && !prefix.contains(&it);
            segment.hosts.extend(gateway.map(|it| (it, is_local(it).then_some(mac))));
            segment.ports.extend(via.iter().map(|hop| ((hop.ip().to_canonical(), mac), hop.port())));
        }
        for &gateway in gateways {
            segment.gateways.insert(gateway);
            segment.is_proxied[usize::from(gateway.is_ipv6())] = false;
        }
        self.networks.extend(segment.ports.keys().map(|&neighbour| (vni, neighbour, network)));
        self.segments.insert(network, segment);
    }

    fn remove(&mut self, network: Network) {
        if let Some(Segment { vni, ports, .. }) = self.segments.remove(&network) {
            ports.into_keys().for_each(|neighbour| _ = self.networks.remove(&(vni, neighbour, network)));
        }
    }

    pub fn lists(&self, network: Network, gateway: IpAddr) -> bool {
        self.segments.get(&network).is_some_and(|segment| segment.lists(gateway))
    }

    /// The network of a neighbour, whose address has a route of the network `routed`. That address need not be one of its
    /// hosts': a router solicits from a link-local one, and Linux asks from its underlay address when that has been pinged.
    pub(super) fn network_of(
        &self,
        vni: u32,
        neighbour: Neighbour,
        routed: Option<Network>,
    ) -> Option<Network> {
        let mut found =
            self.networks.range((vni, neighbour, Network(0))..=(vni, neighbour, Network(u32::MAX)));
        let own = routed.filter(|&network| self.networks.contains(&(vni, neighbour, network)));
        own.or_else(|| found.next().map(|&(.., network)| network)).or(routed)
    }
}

impl Segment {
    pub(super) fn is_gateway(&self, address: IpAddr, asker: [u8; 6]) -> bool {
        let is_a_host = [None, Some(asker)].into_iter().any(|mac| self.hosts.contains(&(address, mac)));
        self.lists(address) || self.is_proxied[usize::from(address.is_ipv6())] && !is_a_host
    }

    pub(super) fn lists(&self, gateway: IpAddr) -> bool {
        self.gateways.contains(&gateway)
    }

    /// Failing a route to this MAC address, any route by the same next hop will do.
    pub(super) fn port_of(&self, neighbour @ (hop, _): Neighbour) -> Option<u16> {
        let mut of_hop = self.ports.range((hop, [0; 6])..=(hop, [u8::MAX; 6])).map(|(_, port)| port);
        self.ports.get(&neighbour).or_else(|| of_hop.next_back()).copied()
    }
}
