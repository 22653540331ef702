//! What a switch says of a packet that it is only [asked about](ferry_wire::trace), and whose the packets are that it drops.

use std::net::IpAddr;

use ferry_flows::Policy;
use ferry_wire::packet::{Protocol, ip};
use ferry_wire::survey::{Answer, Query, Sight};
use ferry_wire::table::RoutingTable;
use ferry_wire::tenant::{DEFAULT_NAME, Named};
use ferry_wire::trace::{Hop, Ingress, Probe};
use ferry_wire::{CoordinatorId, Epoch, Identity, Network, Side};

use super::arp::GATEWAY_PING;
use super::ingress::{NO_VOTERS, Steered, UNKNOWN_PEER};
use super::numbering::NO_OWNER;
use super::{Counts, Life, Switch};

/// So many peers are tried, if the operator has named none.
const MOST_PEERS: usize = 256;

impl Switch {
    pub(super) fn handle_query(&mut self, from: CoordinatorId, of: Identity, token: u64, query: &Query) {
        if let (Some(life), Query::Steer(probe)) = (&self.life, query)
            && of == self.membership.identity()
        {
            let (version, sight) = (self.membership.version(), life.trace(probe, self.membership.table()));
            self.membership.answer(from, token, Answer { incarnation: life.incarnation, version, sight });
        }
    }
}

impl Counts {
    #[cold]
    pub(super) fn drop_packet(
        &mut self,
        policy: &Policy,
        from: Network,
        packet: &[u8],
        reason: &'static str,
    ) {
        self.dropped.count(reason);
        self.accounting.discard(policy, from, packet, reason, false);
    }
}

impl Life {
    fn trace(&self, probe: &Probe, table: &RoutingTable) -> Sight {
        let named = match probe.tenant.as_deref().filter(|&name| name != DEFAULT_NAME) {
            None => None,
            Some(name) => match table.config.tenants.get(name) {
                Some(named) => Some(&**named),
                None => return Sight::NoSuchTenant,
            },
        };
        let vni_of = |side| match named {
            Some(named) if side == Side::Tenants => named.tenant.vni,
            _ => self.edge.vni(side),
        };
        let side = probe.from.unwrap_or_else(|| self.likely_side(probe, vni_of));
        let (vni, packet) = (vni_of(side), probe.packet());
        let steer = |peer| {
            let behind = self.sources.behind(peer);
            if behind.sides.is_empty() {
                Err(UNKNOWN_PEER)
            } else {
                self.steer(behind.sides, &behind, vni, &packet)
            }
        };
        let peers =
            probe.peer.map_or_else(|| self.likely_peers(probe, (side, vni), named), |peer| vec![peer]);
        // A peer that is not listed on this side says less about the packet than one that is.
        let peer = peers
            .into_iter()
            .min_by_key(|&peer| (steer(peer).is_err(), !self.sources.behind(peer).sides.contains(side)));
        let is_answered = probe.protocol == Protocol::Icmp
            && peer.is_some_and(|peer| self.sources.behind(peer).sides.contains(side))
            && self.neighbours.lists(self.network_of(vni, &packet), probe.destination.ip());
        let steered = if is_answered { Err(GATEWAY_PING) } else { peer.map_or(Err(UNKNOWN_PEER), steer) };
        let steered = steered.and_then(|steered| match steered {
            _ if !self.has_voters => Err(NO_VOTERS),
            Steered { slot, .. } if self.routes[slot.index()].epoch == Epoch(0) => Err(NO_OWNER),
            steered => Ok(steered),
        });
        let network = steered.map_or_else(|_| self.network_of(vni, &packet), |it| it.side);
        let hop = self.policy.routes.hop(network, probe.source.ip());
        let hop = match hop {
            Some(hop) if hop.vni == vni => Hop { via: peer, ..hop },
            _ => Hop { side, tenant: probe.tenant.clone(), vni, route: None, via: peer },
        };
        let (slot, reason) = (steered.ok().map(|it| it.slot), steered.err().map(String::from));
        Sight::Steered(Box::new(Ingress { hop, slot, reason }), network.0)
    }

    fn likely_side(&self, probe: &Probe, vni_of: impl Fn(Side) -> u32) -> Side {
        let is_for_us = self.policy.has_address(probe.destination.ip());
        // A default route leads to the clients of a VIP too.
        let is_routed = |&side: &Side| {
            let route = self.policy.routes.longest(vni_of(side), probe.source.ip());
            route.is_some_and(|(prefix, _)| prefix.prefix_len() > 0 || !is_for_us)
        };
        let mut inside = [Side::Tenants].into_iter().chain(probe.tenant.is_none().then_some(Side::Backends));
        inside.find(is_routed).unwrap_or(if is_for_us { Side::Outside } else { Side::Tenants })
    }

    /// The next hops towards the source, the tenant's others, and then those that are listed on this side.
    fn likely_peers(&self, probe: &Probe, (side, vni): (Side, u32), named: Option<&Named>) -> Vec<IpAddr> {
        let routes = &self.policy.routes;
        let own = routes.longest(vni, probe.source.ip()).map_or(&[][..], |(_, it)| routes.next_hops(it));
        let tenants = named.iter().flat_map(|it| &it.tenant.routes).flat_map(|route| &route.via);
        let listed = self.edge.peers.iter().filter(|peer| peer.side.is_none_or(|it| it == side));
        let hops = own.iter().chain(tenants).map(|hop| hop.ip().to_canonical());
        hops.take(MOST_PEERS / 2).chain(listed.map(|peer| peer.prefix.addr())).take(MOST_PEERS).collect()
    }

    /// Counts a packet that came in this VNI, and that the switch drops before it knows its slot.
    #[cold]
    pub(super) fn drop_unsteered(&self, vni: u32, packet: &[u8], reason: &'static str, counts: &mut Counts) {
        counts.drop_packet(&self.policy, self.network_of(vni, packet), packet, reason);
    }

    /// The one whose route leads to the packet's source, or else the only one in this VNI. The backends stand for nobody.
    fn network_of(&self, vni: u32, packet: &[u8]) -> Network {
        let routes = &self.policy.routes;
        let routed = || Some(routes.longest(vni, ip::split_quoted(packet).ok()?.0.source())?.1.network);
        let by_vni = || self.edge.side(vni).map(Network::from).or_else(|| routes.only_tenant_in(vni));
        routed().or_else(by_vni).unwrap_or(Network::BACKENDS)
    }
}
