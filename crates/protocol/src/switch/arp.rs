//! A switch answers ARP, so that a host finds its gateway with no static neighbour entry.

use std::net::SocketAddr;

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
        let Some(side) = self.edge.side(vni).filter(|&side| sides.contains(side)) else { return false };
        if request.is_about_its_sender() || !self.edge.is_gateway(side, request.target.into()) {
            return false;
        }
        // A VXLAN endpoint does not listen on the port that it sends from.
        let routes = self.edge.routes.iter().filter(|route| route.side == side);
        let own = routes.flat_map(|route| route.via.iter().map(|via| (route.mac == request.sender_mac, via)));
        let via = own.filter(|(_, via)| via.ip().to_canonical() == from.ip().to_canonical()).max();
        let mut to = from;
        to.set_port(via.map_or(0, |(_, via)| via.port()));
        self.edge_replies.push(to, |out| edge::write_arp_reply(out, vni, request));
        true
    }
}
