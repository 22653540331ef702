//! One view of IPv4 and IPv6 headers, for the code that treats both alike.

use std::net::{IpAddr, Ipv6Addr};

use zerocopy::FromBytes;

use super::checksum::Sum;
use super::ecn::Ecn;
use super::ipv6::{Extensions, FragmentHeader};
use super::{Error, Protocol, icmp, icmpv6, ipv4, ipv6};

/// All that comes before a packet's payload.
#[derive(Clone, Copy, Debug)]
pub enum Header<'a> {
    /// With its options.
    V4(&'a ipv4::Header, &'a [u8]),
    V6(&'a ipv6::Header, Extensions),
}

/// The fixed part of that, for rewriting.
#[derive(Debug)]
pub enum HeaderMut<'a> {
    V4(&'a mut ipv4::Header),
    V6(&'a mut ipv6::Header),
}

/// The headers and the payload. Padding after the payload is left out.
#[inline(always)]
pub fn split(packet: &[u8]) -> Result<(Header<'_>, &[u8]), Error> {
    let (header, rest) = split_quoted(packet)?;
    let payload_bytes = header.total_bytes().checked_sub(header.bytes());
    Ok((header, payload_bytes.and_then(|bytes| rest.get(..bytes)).ok_or(Error::Length)?))
}

/// Like [`split`], for a packet that an ICMP error may have cut short.
#[inline(always)]
pub fn split_quoted(packet: &[u8]) -> Result<(Header<'_>, &[u8]), Error> {
    if ipv6::is_ipv6(packet) {
        ipv6::split_quoted(packet).map(|(ip, extensions, rest)| (Header::V6(ip, extensions), rest))
    } else {
        ipv4::split_quoted(packet).map(|(ip, options, rest)| (Header::V4(ip, options), rest))
    }
}

/// The header, and as much of the payload as is there, for rewriting.
#[inline(always)]
pub fn split_mut(packet: &mut [u8]) -> Result<(HeaderMut<'_>, &mut [u8]), Error> {
    if !ipv6::is_ipv6(packet) {
        return ipv4::split_mut(packet).map(|(ip, payload)| (HeaderMut::V4(ip), payload));
    }
    let start = usize::from(ipv6::split_quoted(packet)?.1.bytes);
    let (ip, rest) = ipv6::Header::mut_from_prefix(packet).map_err(|_| Error::Truncated)?;
    let end = rest.len().min(ip.payload_bytes.get().into());
    Ok((HeaderMut::V6(ip), rest.get_mut(start..end).ok_or(Error::Length)?))
}

/// Whether the address names one host.
pub fn is_one_host(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => ipv4::is_one_host(address),
        IpAddr::V6(address) => !address.is_unspecified() && !address.is_multicast(),
    }
}

/// Whether no router may forward a packet from or to this address.
#[inline(always)]
pub fn is_martian(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => ipv4::is_martian(address),
        IpAddr::V6(address) => ipv6::is_martian(address),
    }
}

/// An IPv4 address becomes the one that stands for it in `::ffff:0:0/96`.
#[inline]
pub fn to_ipv6(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}

/// Makes the header say how long the packet now is. That fails if it is longer than IP allows.
pub fn set_length(packet: &mut [u8]) -> Result<(), Error> {
    let length = |bytes| u16::try_from(bytes).map_err(|_| Error::Length);
    match split_quoted(packet)?.0 {
        Header::V4(&ip, _) => {
            let total_bytes = length(packet.len())?.into();
            ipv4::Header { total_bytes, ..ip }.write_with_checksum(&mut packet[..ip.header_bytes()]);
        }
        Header::V6(..) => {
            let (ip, rest) = ipv6::Header::mut_from_prefix(packet).map_err(|_| Error::Truncated)?;
            ip.payload_bytes.set(length(rest.len())?);
        }
    }
    Ok(())
}

/// Where a fragment belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    /// The length of the headers that every fragment of its packet has. What follows them is its piece of the packet.
    pub header_bytes: usize,
    pub offset: usize,
    pub is_last: bool,
    /// Tells its packet from others between the same hosts.
    pub identification: u32,
}

impl Fragment {
    /// None for an IPv6 packet that has no Fragment header. Any other whole packet is its own only fragment.
    pub fn of(packet: &[u8]) -> Option<Self> {
        Some(match split_quoted(packet).ok()?.0 {
            Header::V4(ip, _) => Self {
                header_bytes: ip.header_bytes(),
                offset: usize::from(ip.fragment.get() & ipv4::FRAGMENT_OFFSET) * 8,
                is_last: ip.fragment.get() & ipv4::MORE_FRAGMENTS == 0,
                identification: u32::from(ip.protocol) << 16 | u32::from(ip.identification.get()),
            },
            Header::V6(_, extensions) => {
                let at = usize::from(extensions.fragment_at?.0);
                let (header, _) = FragmentHeader::ref_from_prefix(&packet[at..]).ok()?;
                Self {
                    header_bytes: at + size_of::<FragmentHeader>(),
                    offset: usize::from(header.offset_and_more.get() & !7),
                    is_last: header.offset_and_more.get() & 1 == 0,
                    identification: header.identification.get(),
                }
            }
        })
    }

    pub fn is_whole(self) -> bool {
        self.offset == 0 && self.is_last
    }

    /// Makes a packet's headers say how long it is, and where it belongs. IPv4's "don't fragment" is cleared.
    pub fn place(packet: &mut [u8], offset: usize, is_last: bool) -> Result<(), Error> {
        Self { offset, is_last, ..Self::of(packet).ok_or(Error::Extensions)? }.write(packet)
    }

    /// The same for a packet that has this fragment's headers, whatever follows them.
    pub fn write(self, packet: &mut [u8]) -> Result<(), Error> {
        let (at, field) = if ipv6::is_ipv6(packet) {
            (
                self.header_bytes - size_of::<FragmentHeader>()
                    + std::mem::offset_of!(FragmentHeader, offset_and_more),
                self.offset as u16 | u16::from(!self.is_last),
            )
        } else {
            (
                std::mem::offset_of!(ipv4::Header, fragment),
                (self.offset / 8) as u16 | if self.is_last { 0 } else { ipv4::MORE_FRAGMENTS },
            )
        };
        packet[at..][..2].copy_from_slice(&field.to_be_bytes());
        set_length(packet)
    }
}

/// Whether the packet is only a part of one.
pub fn is_fragment(packet: &[u8]) -> bool {
    Fragment::of(packet).is_some_and(|it| !it.is_whole())
}

impl Header<'_> {
    /// With the options or the extension headers.
    #[inline(always)]
    pub fn bytes(self) -> usize {
        match self {
            Self::V4(ip, _) => ip.header_bytes(),
            Self::V6(ip, extensions) => size_of_val(ip) + usize::from(extensions.bytes),
        }
    }

    /// The length that it claims for its packet.
    #[inline(always)]
    pub fn total_bytes(self) -> usize {
        match self {
            Self::V4(ip, _) => ip.total_bytes.get().into(),
            Self::V6(ip, _) => size_of_val(ip) + usize::from(ip.payload_bytes.get()),
        }
    }

    #[inline(always)]
    pub fn source(self) -> IpAddr {
        match self {
            Self::V4(ip, _) => ip.source().into(),
            Self::V6(ip, _) => ip.source().into(),
        }
    }

    #[inline(always)]
    pub fn destination(self) -> IpAddr {
        match self {
            Self::V4(ip, _) => ip.destination().into(),
            Self::V6(ip, _) => ip.destination().into(),
        }
    }

    /// Of the payload. ICMPv6 counts as ICMP.
    #[inline(always)]
    pub fn protocol(self) -> Option<Protocol> {
        match self {
            Self::V4(ip, _) => Protocol::from_number(ip.protocol),
            Self::V6(_, Extensions { protocol: ipv6::ICMP, .. }) => Some(Protocol::Icmp),
            Self::V6(_, it) => Protocol::from_number(it.protocol).filter(|&it| it != Protocol::Icmp),
        }
    }

    #[inline(always)]
    pub fn ecn(self) -> Ecn {
        match self {
            Self::V4(ip, _) => Ecn::of(ip.traffic_class),
            Self::V6(ip, _) => Ecn::of(ip.class_and_label[1] >> 4),
        }
    }

    /// What TCP's and UDP's checksums cover besides their own bytes.
    #[inline(always)]
    pub fn pseudo_header(self, payload_bytes: u16) -> Sum {
        match self {
            Self::V4(ip, _) => ip.pseudo_header(payload_bytes),
            Self::V6(ip, extensions) => ip.pseudo_header(extensions.protocol, payload_bytes),
        }
    }

    /// The payload's ICMP header, with the type and the code that it would have in IPv4, and what follows that.
    pub fn icmp(self, payload: &[u8]) -> Option<(icmp::Header, &[u8])> {
        let (&(mut header), rest) =
            icmp::split(payload).ok().filter(|_| self.protocol() == Some(Protocol::Icmp))?;
        if let Self::V6(..) = self {
            (header.kind, header.code) = icmpv6::to_icmp(header.kind, header.code);
        }
        Some((header, rest))
    }
}

impl HeaderMut<'_> {
    #[inline(always)]
    pub fn ttl(&self) -> u8 {
        match self {
            Self::V4(ip) => ip.ttl,
            Self::V6(ip) => ip.hop_limit,
        }
    }

    pub fn source(&self) -> IpAddr {
        match self {
            Self::V4(ip) => ip.source().into(),
            Self::V6(ip) => ip.source().into(),
        }
    }

    /// Sets both addresses, which must be of its family, and takes `hops` off the TTL. Returns the change to the sum of a
    /// pseudo-header.
    pub fn readdress(&mut self, source: IpAddr, destination: IpAddr, hops: u8) -> Result<Sum, Error> {
        match (self, source, destination) {
            (Self::V4(ip), IpAddr::V4(from), IpAddr::V4(to)) => Ok(ip.readdress(from, to, hops)),
            (Self::V6(ip), IpAddr::V6(from), IpAddr::V6(to)) => Ok(ip.readdress(from, to, hops)),
            _ => Err(Error::Version),
        }
    }

    pub fn set_ecn(&mut self, ecn: Ecn) {
        match self {
            Self::V4(ip) => {
                let marked = ip.traffic_class & !3 | ecn as u8;
                ip.checksum = Sum::change([0, ip.traffic_class], [0, marked]).update(ip.checksum);
                ip.traffic_class = marked;
            }
            Self::V6(ip) => ip.class_and_label[1] = ip.class_and_label[1] & !0x30 | (ecn as u8) << 4,
        }
    }

    /// What the checksum of an ICMP message covers besides its own bytes.
    pub fn icmp_pseudo_header(&self, message_bytes: usize) -> Sum {
        match self {
            Self::V4(_) => Sum::default(),
            Self::V6(ip) => ip.pseudo_header(ipv6::ICMP, message_bytes as u16),
        }
    }
}
