//! What a router does about a packet that is too large for its way out, or a connection that would send such packets.

use std::net::{Ipv4Addr, SocketAddrV4};

use arrayvec::ArrayVec;
use ferry_wire::Network;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::{Protocol, icmp, ipv4, tcp};

/// How much of a packet an error quotes. That covers the headers of a tunnel or of QUIC, and fits any path back.
const QUOTED_BYTES: usize = 256;
/// What a segment size leaves out (RFC 6691).
const TCP_IP_HEADER_BYTES: usize = size_of::<ipv4::Header>() + size_of::<tcp::Header>();

/// A packet as its sender sent it, noted before translation because an MTU may concern it.
pub struct Original {
    pub side: Network,
    pub source: Ipv4Addr,
    destination: Ipv4Addr,
    start: ArrayVec<u8, QUOTED_BYTES>,
}

impl Original {
    /// None if the packet fits `least_mtu`, and so does any segment size that it announces.
    #[inline]
    pub fn note(side: Network, packet: &[u8], least_mtu: usize) -> Option<Self> {
        let (ip, _, payload) = ipv4::split(packet).ok()?;
        let mss = if ip.protocol == Protocol::Tcp as u8 { tcp::mss(payload) } else { None };
        let largest = packet.len().max(mss.map_or(0, |mss| usize::from(mss) + TCP_IP_HEADER_BYTES));
        (largest > least_mtu).then(|| Self {
            side,
            source: ip.source(),
            destination: ip.destination(),
            start: packet.iter().copied().take(QUOTED_BYTES).collect(),
        })
    }

    /// The ICMP error that tells the sender the MTU (RFC 1191). It comes from the address that the packet was for if
    /// that is the tier's, and else from `router`. None if the packet is itself an error.
    pub fn fragmentation_needed(&self, mtu: usize, router: Option<Ipv4Addr>) -> Option<Vec<u8>> {
        let (ip, _, payload) = ipv4::split_quoted(&self.start).ok()?;
        if ip.protocol == Protocol::Icmp as u8 && !icmp::split(payload).ok()?.0.is_query() {
            return None;
        }
        let from = if self.side == Network::OUTSIDE { self.destination } else { router? };
        let [source, destination] = [from, self.source].map(|address| SocketAddrV4::new(address, 0));
        let transport = Transport::FragmentationNeeded { mtu: mtu as u16 };
        Some(Packet { source, destination, transport, payload: &self.start }.to_vec())
    }
}

/// Lowers the segment size that a SYN announces, so that the other end sends nothing larger than `mtu`.
pub fn clamp_mss(packet: &mut [u8], mtu: usize) {
    if let Ok((ip, segment)) = ipv4::split_mut(packet)
        && ip.protocol == Protocol::Tcp as u8
    {
        tcp::lower_mss(segment, (mtu - TCP_IP_HEADER_BYTES) as u16);
    }
}
