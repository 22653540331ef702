//! A switch answers ARP and neighbour solicitations, so that a host finds its gateway with no static neighbour entry.

use std::net::{IpAddr, SocketAddr};

use ferry_wire::config::Edge;
use ferry_wire::edge;
use ferry_wire::edge_peer::Sides;
use ferry_wire::tenant::TenantRoute;

use super::Life;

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
        let side = self.side_of(vni).filter(|&side| sides.contains(side))?;
        let routes = &self.policy.routes;
        let senders_route = routes.longest(vni, sender).map(|(_, route)| route);
        let is_asker = |via: &SocketAddr| via.ip().to_canonical() == from.ip().to_canonical();
        let leads_to_asker = |route: &TenantRoute| route.mac == sender_mac && route.via.iter().any(is_asker);
        let named = match sender {
            // A router solicits from its link-local address, and so does any host that only confirms a neighbour.
            IpAddr::V6(it) if it.is_unicast_link_local() => routes
                .tenants_at(vni, sender_mac)
                .find(|named| named.tenant.routes.iter().any(leads_to_asker)),
            _ => senders_route.and_then(|route| routes.tenant(route.network)),
        };
        // For a named tenant's host, that tenant's routes take the place of the edge's.
        let of_tenant = named.map(|named| Edge {
            gateways: named.tenant.gateways.clone(),
            routes: named
                .tenant
                .routes
                .iter()
                .filter(|it| it.prefix.contains(&sender) || it.prefix.contains(&target) || leads_to_asker(it))
                .cloned()
                .map(Into::into)
                .collect(),
            ..Edge::default()
        });
        let edge = of_tenant.as_ref().or(self.edge.side(vni).map(|_| &self.edge));
        let edge = edge.filter(|edge| edge.is_gateway(side, target))?;
        // A VXLAN endpoint does not listen on the port that it sends from.
        let routes = edge.routes.iter().filter(|route| route.side == side);
        let own = routes.flat_map(|route| route.via.iter().map(|via| (route.mac == sender_mac, via)));
        let via = own.filter(|(_, via)| is_asker(via)).max();
        let mut to = from;
        to.set_port(via.map_or(0, |(_, via)| via.port()));
        Some(to)
    }
}
