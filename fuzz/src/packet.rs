//! Packets to start from, and the mending that gets a changed one past the first checks.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use ferry_wire::Side;
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::tcp::Flags;
use ferry_wire::packet::{Protocol, icmp, ip, ipv4, ipv6};

pub const CLIENT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1)), 4000);
pub const SERVER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(198, 51, 100, 1)), 443);
pub const VIP: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 80);
pub const IPV6_CLIENT: SocketAddr = ipv6_end(1, 4000);
pub const IPV6_VIP: SocketAddr = ipv6_end(2, 80);

pub const fn ipv6_end(host: u16, port: u16) -> SocketAddr {
    SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, host)), port)
}

const IP_BYTES: usize = size_of::<ipv4::Header>();
const ICMP_BYTES: usize = size_of::<icmp::Header>();

pub fn packet(source: SocketAddr, destination: SocketAddr, transport: Transport) -> Vec<u8> {
    IpPacket { source, destination, transport, payload: &[] }.to_vec()
}

pub fn tcp(flags: Flags, sequence: u32, acknowledgement: u32) -> Transport {
    let window_scale = flags.any(Flags::SYN).then_some(7);
    Transport::Tcp { flags, sequence, acknowledgement, window: 1000, window_scale }
}

/// For each kind of flow: its client's side, its two ends, and how it opens.
pub fn kinds() -> [(Side, SocketAddr, SocketAddr, Transport); 7] {
    [
        (Side::Tenants, CLIENT, SERVER, tcp(Flags::SYN, 0, 0)),
        (Side::Tenants, CLIENT, SERVER, Transport::Udp),
        (Side::Tenants, CLIENT, SERVER, Transport::EchoRequest),
        (Side::Outside, CLIENT, VIP, tcp(Flags::SYN, 0, 0)),
        (Side::Outside, CLIENT, VIP, Transport::Udp),
        (Side::Outside, IPV6_CLIENT, IPV6_VIP, tcp(Flags::SYN, 0, 0)),
        (Side::Outside, IPV6_CLIENT, IPV6_VIP, Transport::Udp),
    ]
}

pub fn openings() -> [(Side, Vec<u8>); 7] {
    kinds().map(|(side, from, to, transport)| (side, packet(from, to, transport)))
}

/// Sets the length and every checksum, those of a quoted packet included.
pub fn mend(packet: &mut [u8]) {
    ip::set_length(packet).ok();
    let Some(header_bytes) = mend_header(packet) else { return };
    let Some((pseudo_header, at)) = transport_checksum(packet) else { return };
    let is_ipv4 = !ipv6::is_ipv6(packet);
    let payload = &mut packet[header_bytes..];
    if icmp::split(payload).is_ok_and(|(header, _)| at == 2 && is_ipv4 && header.is_error()) {
        mend_header(&mut payload[ICMP_BYTES..]);
    }
    set_checksum(payload, at, pseudo_header);
}

/// Whether the IP checksum is right, and the transport's too.
pub fn is_sound(packet: &[u8]) -> bool {
    let Ok((ip, payload)) = ip::split(packet) else { return false };
    let transport_is_right = |(pseudo_header, at): (Sum, usize)| {
        let unused = ip.protocol() == Some(Protocol::Udp) && payload[at..at + 2] == [0; 2];
        unused || (pseudo_header + Sum::of(payload)).is_right()
    };
    !matches!(ip, ip::Header::V4(ip, options) if !ip.checksum_is_right(options))
        && transport_checksum(packet).is_some_and(transport_is_right)
}

fn mend_header(packet: &mut [u8]) -> Option<usize> {
    if ipv6::is_ipv6(packet) {
        return Some(ip::split_quoted(packet).ok()?.0.bytes());
    }
    let header_bytes = IP_BYTES + ipv4::split_quoted(packet).ok()?.1.len();
    set_checksum(&mut packet[..header_bytes], 10, Sum::default());
    Some(header_bytes)
}

/// What the transport's checksum starts from, and where in the payload it lies.
fn transport_checksum(packet: &[u8]) -> Option<(Sum, usize)> {
    let (ip, payload) = ip::split(packet).ok()?;
    let pseudo_header = ip.pseudo_header(payload.len() as u16);
    let (sum, at) = match ip.protocol()? {
        Protocol::Tcp => (pseudo_header, 16),
        Protocol::Udp => (pseudo_header, 6),
        Protocol::Icmp if ip.source().is_ipv6() => (pseudo_header, 2),
        Protocol::Icmp => (Sum::default(), 2),
    };
    (payload.len() >= at + 2).then_some((sum, at))
}

fn set_checksum(bytes: &mut [u8], at: usize, start: Sum) {
    bytes[at..at + 2].fill(0);
    let checksum = (start + Sum::of(bytes)).checksum();
    bytes[at..at + 2].copy_from_slice(&checksum);
}
