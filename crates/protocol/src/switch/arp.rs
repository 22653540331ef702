//! A switch answers ARP and neighbour solicitations, so that a host finds its gateway with no static neighbour entry.
//! It also answers pings to a gateway that the configuration lists.
//!
//! Any host can ask as often as it likes, on the packet thread. So an answer takes a few lookups, however many routes there are.

mod state;

use std::net::{IpAddr, SocketAddr};

use ferry_wire::edge;
use ferry_wire::edge_peer::Sides;
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::{icmp, ip};

pub use self::state::Neighbours;
use self::state::Segment;
use super::Life;

/// What a trace says of a ping that a switch would answer.
pub(super) const GATEWAY_PING: &str = "gateway_ping";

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
        let to =
            self.asker(sides, from, question, Segment::is_gateway).filter(|_| !request.is_about_its_sender());
        to.map(|to| self.edge_replies.push(to, |out| edge::write_arp_reply(out, vni, request))).is_some()
    }

    /// The same for IPv6. A host that checks an address of its own has none to send from, and must get no answer.
    #[cold]
    pub(super) fn answer_solicitation(&mut self, sides: Sides, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some((vni, sender_mac, request)) = edge::neighbour_solicitation(datagram) else { return false };
        let question =
            Question { vni, sender_mac, sender: request.sender.into(), target: request.target.into() };
        let to = self
            .asker(sides, from, question, Segment::is_gateway)
            .filter(|_| !request.sender.is_unspecified());
        let reply =
            |out: &mut Vec<u8>| edge::write_vxlan(out, vni, sender_mac, &request.reply(edge::GATEWAY_MAC));
        to.map(|to| self.edge_replies.push(to, reply)).is_some()
    }

    /// False unless the packet is a whole ping to a listed gateway. Any other address may be a server's.
    pub(super) fn answer_ping(
        &mut self,
        sides: Sides,
        from: SocketAddr,
        datagram: &[u8],
        vni: u32,
        packet: &[u8],
    ) -> bool {
        let Ok((ip, message)) = ip::split(packet) else { return false };
        let ping = ip
            .icmp(message)
            .filter(|(header, _)| header.kind == icmp::ECHO_REQUEST && !ip::is_fragment(packet));
        let (Some((request, payload)), Some(sender_mac)) = (ping, edge::source_mac(datagram)) else {
            return false;
        };
        let question = Question { vni, sender_mac, sender: ip.source(), target: ip.destination() };
        let Some(to) = self.asker(sides, from, question, |segment, target, _| segment.lists(target)) else {
            return false;
        };
        let [source, destination] = [ip.destination(), ip.source()].map(|host| SocketAddr::new(host, 0));
        let mut reply = Vec::new();
        IpPacket { source, destination, transport: Transport::EchoReply, payload }
            .write_answer_to(&request, &mut reply);
        self.edge_replies.push(to, |out| edge::write_vxlan(out, vni, sender_mac, &reply));
        true
    }

    /// Where the answer goes, if the target is the sender's gateway.
    fn asker(
        &self,
        sides: Sides,
        from: SocketAddr,
        question: Question,
        is_gateway: fn(&Segment, IpAddr, [u8; 6]) -> bool,
    ) -> Option<SocketAddr> {
        let Question { vni, sender_mac, sender, target } = question;
        self.side_of(vni).filter(|&side| sides.contains(side))?;
        let neighbour = (from.ip().to_canonical(), sender_mac);
        let routed = self.policy.routes.longest(vni, sender).map(|(_, route)| route.network);
        let network =
            self.neighbours.network_of(vni, neighbour, routed).or(self.edge.side(vni).map(Into::into))?;
        let segment =
            self.neighbours.segments.get(&network).filter(|it| is_gateway(it, target, sender_mac))?;
        // A VXLAN endpoint does not listen on the port that it sends from.
        let mut to = from;
        to.set_port(segment.port_of(neighbour).unwrap_or(0));
        Some(to)
    }
}
