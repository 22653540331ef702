//! IPv4 (RFC 791).

use std::net::Ipv4Addr;
use std::ops::Range;

use zerocopy::network_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::Error;
use super::checksum::{Checksum, Sum};

pub const DONT_FRAGMENT: u16 = 0x4000;
pub const MORE_FRAGMENTS: u16 = 0x2000;
pub const FRAGMENT_OFFSET: u16 = 0x1fff;

const OPTION_END: u8 = 0;
pub const OPTION_PADDING: u8 = 1;
const OPTION_LOOSE_SOURCE_ROUTE: u8 = 131;
const OPTION_STRICT_SOURCE_ROUTE: u8 = 137;

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    pub version_and_words: u8,
    pub traffic_class: u8,
    pub total_bytes: U16,
    pub identification: U16,
    pub fragment: U16,
    pub ttl: u8,
    pub protocol: u8,
    pub checksum: Checksum,
    pub source: U32,
    pub destination: U32,
}

/// The header, its options and the payload. Padding after the payload is left out.
#[inline]
pub fn split(packet: &[u8]) -> Result<(&Header, &[u8], &[u8]), Error> {
    let (header, options, rest) = split_quoted(packet)?;
    let payload_bytes = usize::from(header.total_bytes.get()).checked_sub(header.header_bytes());
    let payload = payload_bytes.and_then(|bytes| rest.get(..bytes)).ok_or(Error::Length)?;
    Ok((header, options, payload))
}

/// Like [`split`], for a packet that an ICMP error may have cut short.
#[inline]
pub fn split_quoted(packet: &[u8]) -> Result<(&Header, &[u8], &[u8]), Error> {
    let (header, rest) = Header::ref_from_prefix(packet).map_err(|_| Error::Truncated)?;
    let (options, payload) = rest.split_at_checked(header.option_bytes()?).ok_or(Error::Truncated)?;
    Ok((header, options, payload))
}

/// The header, and as much of the payload as is there, for rewriting.
#[inline]
pub fn split_mut(packet: &mut [u8]) -> Result<(&mut Header, &mut [u8]), Error> {
    let (header, rest) = Header::mut_from_prefix(packet).map_err(|_| Error::Truncated)?;
    let end = usize::from(header.total_bytes.get()).saturating_sub(size_of::<Header>()).min(rest.len());
    let payload = rest.get_mut(header.option_bytes()?..end).ok_or(Error::Length)?;
    Ok((header, payload))
}

/// Whether a flow can have this address at one of its ends.
#[inline]
pub fn is_one_host(address: Ipv4Addr) -> bool {
    !(address.is_unspecified() || address.is_multicast() || address.is_broadcast())
}

/// Whether no router may forward a packet from or to this address: 0/8, loopback, link-local, multicast or reserved
/// (RFC 1812, section 5.3.7, and RFC 3927, section 2.7).
#[inline(always)] // It has no branch, so that a switch can ask it of several packets at once.
pub fn is_martian(address: Ipv4Addr) -> bool {
    let (first_byte, first_two) = (address.to_bits() >> 24, address.to_bits() >> 16);
    (first_byte == 0) | (first_byte == 127) | (first_byte >= 224) | (first_two == 169 << 8 | 254)
}

/// The kind and the place of each option, up to the first that is malformed. TCP's options have the same form.
pub fn options(bytes: &[u8]) -> impl Iterator<Item = (u8, Range<usize>)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let (kind, length) = match bytes[at..] {
            [OPTION_PADDING, ..] => (OPTION_PADDING, 1),
            [kind, length @ 2..=u8::MAX, ..] if kind != OPTION_END => (kind, usize::from(length)),
            _ => return None,
        };
        let place = at..at + length;
        at = place.end.min(bytes.len());
        (place.end == at).then_some((kind, place))
    })
}

/// Whether a header's options choose the packet's route, which could take it past a filter (RFC 7126, section 4.3).
#[cold]
pub fn has_source_route(option_bytes: &[u8]) -> bool {
    options(option_bytes)
        .any(|(kind, _)| matches!(kind, OPTION_LOOSE_SOURCE_ROUTE | OPTION_STRICT_SOURCE_ROUTE))
}

impl Header {
    /// Writes this over the start of a header whose options are in place, with the checksum of both.
    pub fn write_with_checksum(mut self, header: &mut [u8]) {
        let (fixed, options) = header.split_at_mut(size_of::<Self>());
        self.checksum = Checksum::default();
        self.checksum = (Sum::of(self.as_bytes()) + Sum::of(options)).checksum();
        fixed.copy_from_slice(self.as_bytes());
    }

    /// With the options.
    #[inline]
    pub fn header_bytes(&self) -> usize {
        usize::from(self.version_and_words & 0xf) * 4
    }

    #[inline]
    fn option_bytes(&self) -> Result<usize, Error> {
        if self.version_and_words >> 4 != 4 {
            return Err(Error::Version);
        }
        self.header_bytes().checked_sub(size_of::<Self>()).ok_or(Error::Length)
    }

    #[inline]
    pub fn source(&self) -> Ipv4Addr {
        self.source.get().into()
    }

    #[inline]
    pub fn destination(&self) -> Ipv4Addr {
        self.destination.get().into()
    }

    #[inline]
    pub fn is_fragment(&self) -> bool {
        self.fragment.get() & (MORE_FRAGMENTS | FRAGMENT_OFFSET) != 0
    }

    /// Whether the payload begins with the transport's header, as all but later fragments do.
    #[inline]
    pub fn has_transport_header(&self) -> bool {
        self.fragment.get() & FRAGMENT_OFFSET == 0
    }

    #[inline]
    pub fn checksum_is_right(&self, options: &[u8]) -> bool {
        let fixed = Sum::of(self.as_bytes());
        (if options.is_empty() { fixed } else { fixed + Sum::of(options) }).is_right()
    }

    /// Sets both addresses, and takes `hops` off the TTL. Returns the change to the sum of a pseudo-header.
    #[inline(always)]
    pub fn readdress(&mut self, source: Ipv4Addr, destination: Ipv4Addr, hops: u8) -> Sum {
        let (source, destination, ttl) =
            (source.octets(), destination.octets(), self.ttl.saturating_sub(hops));
        let addresses = Sum::change(self.source.to_bytes(), source)
            + Sum::change(self.destination.to_bytes(), destination);
        self.checksum = (addresses + Sum::change([self.ttl, 0], [ttl, 0])).update(self.checksum);
        (self.source, self.destination, self.ttl) = (source.into(), destination.into(), ttl);
        addresses
    }

    /// What TCP's and UDP's checksums cover besides their own bytes.
    #[inline]
    pub fn pseudo_header(&self, payload_bytes: u16) -> Sum {
        Sum::of(self.source.as_bytes())
            + Sum::of(self.destination.as_bytes())
            + Sum::of(&[0, self.protocol])
            + Sum::of(&payload_bytes.to_be_bytes())
    }
}
