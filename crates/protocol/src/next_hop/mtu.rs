//! What a router does about a packet that is too large for its way out, or a connection that would send such packets.

use std::net::{IpAddr, SocketAddr};

use arrayvec::ArrayVec;
use ferry_wire::Network;
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::{Protocol, ip, ipv4, ipv6, tcp};

/// How much of a packet an error quotes. That covers the headers of a tunnel or of QUIC, and fits any path back.
const QUOTED_BYTES: usize = 256;

/// What a segment size leaves out (RFC 6691).
#[inline]
fn tcp_ip_header_bytes(packet: &[u8]) -> usize {
    size_of::<tcp::Header>()
        + if ipv6::is_ipv6(packet) { size_of::<ipv6::Header>() } else { size_of::<ipv4::Header>() }
}

/// What bears on the size in which a packet leaves, besides its route.
#[derive(Clone, Copy)]
pub struct Sizes<'a> {
    pub original: Option<&'a Original>,
    /// Of those in which it came.
    pub largest_fragment: Option<u16>,
}

impl Sizes<'_> {
    #[inline(always)]
    pub fn are_ordinary(self) -> bool {
        self.original.is_none() && self.largest_fragment.is_none()
    }
}

/// A packet as its sender sent it, noted before translation because an MTU may concern it.
pub struct Original {
    pub side: Network,
    pub source: IpAddr,
    destination: IpAddr,
    start: ArrayVec<u8, QUOTED_BYTES>,
}

impl Original {
    /// None if the packet fits `least_mtu`, and so does any segment size that it announces.
    #[inline]
    pub fn note(side: Network, packet: &[u8], least_mtu: usize) -> Option<Self> {
        let (ip, payload) = ip::split(packet).ok()?;
        let mss = if ip.protocol() == Some(Protocol::Tcp) { tcp::mss(payload) } else { None };
        let largest = packet.len().max(mss.map_or(0, |mss| usize::from(mss) + tcp_ip_header_bytes(packet)));
        (largest > least_mtu).then(|| Self {
            side,
            source: ip.source(),
            destination: ip.destination(),
            start: packet.iter().copied().take(QUOTED_BYTES).collect(),
        })
    }

    /// The ICMP error that tells the sender the MTU (RFC 1191 and 8201). It comes from the address that the packet was for if
    /// that is the tier's, and else from `router`. None if the packet is itself an error.
    pub fn fragmentation_needed(&self, mtu: usize, router: Option<IpAddr>) -> Option<Vec<u8>> {
        let (ip, payload) = ip::split_quoted(&self.start).ok()?;
        if ip.protocol() == Some(Protocol::Icmp) && !ip.icmp(payload)?.0.is_query() {
            return None;
        }
        let from = if self.side == Network::OUTSIDE { self.destination } else { router? };
        let [source, destination] = [from, self.source].map(|address| SocketAddr::new(address, 0));
        let transport = Transport::FragmentationNeeded { mtu: mtu as u16 };
        Some(IpPacket { source, destination, transport, payload: &self.start }.to_vec())
    }
}

/// Lowers the segment size that a SYN announces, so that the other end sends nothing larger than `mtu`.
pub fn clamp_mss(packet: &mut [u8], mtu: usize) {
    let most = mtu - tcp_ip_header_bytes(packet);
    if ip::split(packet).is_ok_and(|(ip, _)| ip.protocol() == Some(Protocol::Tcp))
        && let Ok((_, segment)) = ip::split_mut(packet)
    {
        tcp::lower_mss(segment, most as u16);
    }
}
