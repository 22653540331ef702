//! IPv6 (RFC 8200).

use std::net::Ipv6Addr;

use zerocopy::network_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::Error;
use super::checksum::Sum;

/// Every link carries a packet of this size.
pub const MIN_MTU: usize = 1280;
/// A packet with longer extension headers counts as malformed, which bounds the work of reading one (RFC 8883).
pub const MAX_EXTENSION_BYTES: usize = 128;
/// Every host on a link listens to this address.
pub const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

pub const HOP_BY_HOP: u8 = 0;
pub const ROUTING: u8 = 43;
pub const FRAGMENT: u8 = 44;
pub const ICMP: u8 = 58;
pub const DESTINATION_OPTIONS: u8 = 60;

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    /// Four bits of version, eight of traffic class, and twenty of flow label.
    pub class_and_label: [u8; 4],
    /// With the extension headers.
    pub payload_bytes: U16,
    pub next_header: u8,
    pub hop_limit: u8,
    pub source: [u8; 16],
    pub destination: [u8; 16],
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct FragmentHeader {
    pub next_header: u8,
    pub reserved: u8,
    /// The offset in bytes, which is a multiple of 8. The lowest bit says that more fragments follow.
    pub offset_and_more: U16,
    pub identification: U32,
}

/// What lies between the fixed header and the payload.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extensions {
    pub bytes: u8,
    /// Of the payload.
    pub protocol: u8,
    /// Where in the packet the Fragment header is, and the Next Header field that announces it.
    pub fragment_at: Option<(u8, u8)>,
    /// Whether a Routing header would send the packet on from its destination.
    pub has_source_route: bool,
}

/// Whether the packet says that it is IPv6.
#[inline(always)]
pub fn is_ipv6(packet: &[u8]) -> bool {
    packet.first().is_some_and(|first| first >> 4 == 6)
}

/// The header, its extensions, and all that follows them. An ICMP error may have cut that short.
pub fn split_quoted(packet: &[u8]) -> Result<(&Header, Extensions, &[u8]), Error> {
    if !is_ipv6(packet) {
        return Err(Error::Version);
    }
    let (header, mut rest) = Header::ref_from_prefix(packet).map_err(|_| Error::Truncated)?;
    let mut found = Extensions { protocol: header.next_header, ..Extensions::default() };
    let mut announced_at = std::mem::offset_of!(Header, next_header) as u8;
    while matches!(found.protocol, HOP_BY_HOP | ROUTING | FRAGMENT | DESTINATION_OPTIONS) {
        let &[next, words, third, fourth] = rest.first_chunk().ok_or(Error::Truncated)?;
        let (kind, at) = (found.protocol, size_of::<Header>() as u8 + found.bytes);
        let bytes = if kind == FRAGMENT { size_of::<FragmentHeader>() } else { (usize::from(words) + 1) * 8 };
        if usize::from(found.bytes) + bytes > MAX_EXTENSION_BYTES
            || kind == HOP_BY_HOP && found.bytes > 0
            || kind == FRAGMENT && found.fragment_at.replace((at, announced_at)).is_some()
        {
            return Err(Error::Extensions);
        }
        rest = rest.get(bytes..).ok_or(Error::Truncated)?;
        found.has_source_route |= kind == ROUTING && fourth > 0;
        (found.bytes, found.protocol, announced_at) = (found.bytes + bytes as u8, next, at);
        // A later fragment begins anywhere in its packet.
        if kind == FRAGMENT && u16::from_be_bytes([third, fourth]) >= 8 {
            break;
        }
    }
    Ok((header, found, rest))
}

/// Whether no router may forward a packet from or to this address: multicast, link-local, or in `::/80`, which has the
/// unspecified and loopback addresses, and those that stand for IPv4 ones (RFC 4291, section 2.5).
pub fn is_martian(address: Ipv6Addr) -> bool {
    address.is_multicast() || address.is_unicast_link_local() || address.to_bits() >> 48 == 0
}

impl Header {
    pub fn source(&self) -> Ipv6Addr {
        self.source.into()
    }

    pub fn destination(&self) -> Ipv6Addr {
        self.destination.into()
    }

    /// Sets both addresses, and takes `hops` off the hop limit. Returns the change to the sum of a pseudo-header.
    pub fn readdress(&mut self, source: Ipv6Addr, destination: Ipv6Addr, hops: u8) -> Sum {
        self.hop_limit = self.hop_limit.saturating_sub(hops);
        let replace = |field: &mut [u8; 16], new| Sum::change(std::mem::replace(field, new), new);
        replace(&mut self.source, source.octets()) + replace(&mut self.destination, destination.octets())
    }

    /// What the checksums of TCP, UDP and ICMPv6 cover besides their own bytes.
    pub fn pseudo_header(&self, protocol: u8, payload_bytes: u16) -> Sum {
        let [high, low] = payload_bytes.to_be_bytes();
        Sum::of(&self.source) + Sum::of(&self.destination) + Sum::of(&[0, protocol, high, low])
    }
}
