//! A switch answers ARP, so that a host finds its gateway with no static neighbour entry.

use std::net::{Ipv4Addr, SocketAddr};

use ferry_wire::config::Edge;
use ferry_wire::edge;
use ferry_wire::edge_peer::Sides;

use super::Life;

impl Life {
    /// False unless the datagram is a request that the tier answers.
    ///
    /// The tier has no address inside the tunnel, and a host may call its gateway anything. So this is proxy ARP
    /// (RFC 1027), unless `edge.gateways` names the addresses.
    #[cold]
    pub(super) fn answer_arp(&mut self, sides: Sides, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some((vni, request)) = edge::arp_request(datagram) else { return false };
        let Some(side) = self.side_of(vni).filter(|&side| sides.contains(side)) else { return false };
        let (routes, target) = (&self.policy.routes, request.target.into());
        let senders_route = routes.longest(vni, request.sender.into()).map(|(_, route)| route);
        // For a named tenant's host, that tenant's routes take the place of the edge's.
        let of_tenant = senders_route.and_then(|route| routes.tenant(route.network)).map(|named| Edge {
            gateways: named.tenant.gateways.clone(),
            routes: named
                .tenant
                .routes
                .iter()
                .filter(|it| {
                    [request.sender.into(), target].iter().any(|host: &Ipv4Addr| it.prefix.contains(host))
                })
                .cloned()
                .map(Into::into)
                .collect(),
            ..Edge::default()
        });
        let Some(edge) = of_tenant.as_ref().or(self.edge.side(vni).map(|_| &self.edge)) else { return false };
        if request.is_about_its_sender() || !edge.is_gateway(side, target) {
            return false;
        }
        // A VXLAN endpoint does not listen on the port that it sends from.
        let routes = edge.routes.iter().filter(|route| route.side == side);
        let own = routes.flat_map(|route| route.via.iter().map(|via| (route.mac == request.sender_mac, via)));
        let via = own.filter(|(_, via)| via.ip().to_canonical() == from.ip().to_canonical()).max();
        let mut to = from;
        to.set_port(via.map_or(0, |(_, via)| via.port()));
        self.edge_replies.push(to, |out| edge::write_arp_reply(out, vni, request));
        true
    }
}
