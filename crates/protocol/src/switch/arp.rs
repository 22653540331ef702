//! A switch answers ARP and neighbour solicitations, so that a host finds its gateway with no static neighbour entry.
//!
//! Any host can ask as often as it likes, on the packet thread. So an answer takes a few lookups, however many routes there are.

mod state;

use std::net::{IpAddr, SocketAddr};

use ferry_wire::edge;
use ferry_wire::edge_peer::Sides;

pub use self::state::Neighbours;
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
