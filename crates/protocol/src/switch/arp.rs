//! A switch answers ARP and neighbour solicitations, so that a host finds its gateway with no static neighbour entry.
//!
//! Any host can ask as often as it likes, on the packet thread. So an answer takes a few lookups, however many routes there are.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use ferry_wire::config::Route;
use ferry_wire::edge_peer::Sides;
use ferry_wire::tenant::Tenants;
use ferry_wire::{Config, Network, Side, edge};
use foldhash::{HashMap, HashSet};

use super::Life;

/// A next hop's address, and a MAC address behind it.
type Neighbour = (IpAddr, [u8; 6]);

/// What the routes say of who may ask, and for what.
#[derive(Default)]
pub struct Neighbours {
    segments: HashMap<Network, Segment>,
    /// The networks that have a route to each neighbour, by VNI.
    networks: BTreeSet<(u32, Neighbour, Network)>,
    /// As of the last configuration.
    tenants: Tenants,
}

/// One network's part of that.
#[derive(Default)]
struct Segment {
    vni: u32,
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

    /// The network of a neighbour, whose address has a route of the network `routed`. That address need not be one of its
    /// hosts': a router solicits from a link-local one, and Linux asks from its underlay address when that has been pinged.
    fn network_of(&self, vni: u32, neighbour: Neighbour, routed: Option<Network>) -> Option<Network> {
        let mut found =
            self.networks.range((vni, neighbour, Network(0))..=(vni, neighbour, Network(u32::MAX)));
        let own = routed.filter(|&network| self.networks.contains(&(vni, neighbour, network)));
        own.or_else(|| found.next().map(|&(.., network)| network)).or(routed)
    }
}

impl Segment {
    fn is_gateway(&self, address: IpAddr, asker: [u8; 6]) -> bool {
        let is_a_host = [None, Some(asker)].into_iter().any(|mac| self.hosts.contains(&(address, mac)));
        self.gateways.contains(&address) || self.is_proxied[usize::from(address.is_ipv6())] && !is_a_host
    }

    /// Failing a route to this MAC address, any route by the same next hop will do.
    fn port_of(&self, neighbour @ (hop, _): Neighbour) -> Option<u16> {
        let mut of_hop = self.ports.range((hop, [0; 6])..=(hop, [u8::MAX; 6])).map(|(_, port)| port);
        self.ports.get(&neighbour).or_else(|| of_hop.next_back()).copied()
    }
}

/// What a host asks, in either family.
struct Question {
    vni: u32,
    sender_mac: [u8; 6],
    sender: IpAddr,
    target: IpAddr,
}

impl Life {
    /// False unless the datagram is a request that the tier answers.
    ///
    /// The tier has no address inside the tunnel, and a host may call its gateway anything. So this is proxy ARP
    /// (RFC 1027), unless `edge.gateways` names the addresses.
    #[cold]
    pub(super) fn answer_arp(&mut self, sides: Sides, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some((vni, request)) = edge::arp_request(datagram) else { return false };
        let question = Question {
            vni,
            sender_mac: request.sender_mac,
            sender: request.sender.into(),
            target: request.target.into(),
        };
        let to = self.asker(sides, from, question).filter(|_| !request.is_about_its_sender());
        to.map(|to| self.edge_replies.push(to, |out| edge::write_arp_reply(out, vni, request))).is_some()
    }

    /// The same for IPv6. A host that checks an address of its own has none to send from, and must get no answer.
    #[cold]
    pub(super) fn answer_solicitation(&mut self, sides: Sides, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some((vni, sender_mac, request)) = edge::neighbour_solicitation(datagram) else { return false };
        let question =
            Question { vni, sender_mac, sender: request.sender.into(), target: request.target.into() };
        let to = self.asker(sides, from, question).filter(|_| !request.sender.is_unspecified());
        let reply =
            |out: &mut Vec<u8>| edge::write_vxlan(out, vni, sender_mac, &request.reply(edge::GATEWAY_MAC));
        to.map(|to| self.edge_replies.push(to, reply)).is_some()
    }

    /// Where the answer goes, if the target is the sender's gateway.
    fn asker(&self, sides: Sides, from: SocketAddr, question: Question) -> Option<SocketAddr> {
        let Question { vni, sender_mac, sender, target } = question;
        self.side_of(vni).filter(|&side| sides.contains(side))?;
        let neighbour = (from.ip().to_canonical(), sender_mac);
        let routed = self.policy.routes.longest(vni, sender).map(|(_, route)| route.network);
        let network =
            self.neighbours.network_of(vni, neighbour, routed).or(self.edge.side(vni).map(Into::into))?;
        let segment =
            self.neighbours.segments.get(&network).filter(|it| it.is_gateway(target, sender_mac))?;
        // A VXLAN endpoint does not listen on the port that it sends from.
        let mut to = from;
        to.set_port(segment.port_of(neighbour).unwrap_or(0));
        Some(to)
    }
}
