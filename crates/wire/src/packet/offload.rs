//! The work that a sender has left to its network card: checksums, and cutting large TCP packets into segments.
//!
//! A virtual link such as a veth has no card, and delivers such packets as they are. Linux knows them by flags that a
//! UDP socket cannot see, so here they are recognized by their checksum field, which holds just the pseudo-header's sum.
//!
//! If the packet belongs to a tunnel of the sender's own, only the innermost checksum is left. Linux has cut such a packet
//! already, and has given the tunnel's UDP either no checksum or one that is right once the innermost is.

use std::mem::offset_of;

use super::checksum::Sum;
use super::segment::{self, split_large};
use super::{Protocol, ip, ipv6, tcp, udp};

/// Nothing says which segment size a TCP sender asked for, so its large packets are cut to a size that nearly every
/// path carries.
pub const TCP_PACKET_BYTES: usize = 1280;

/// A tunnel's own headers, between its UDP header and the packet that it carries, are shorter than this. Geneve's are the
/// longest, with 260 bytes before the Ethernet header.
const TUNNEL_HEADER_BYTES: usize = 288;
/// The innermost packet is sought this far into a datagram, which is enough for a few tunnels inside each other.
const NESTED_HEADER_BYTES: usize = 4 * TUNNEL_HEADER_BYTES;

/// Whether one of the packet's TCP or UDP checksums has been left to a card. The whole payload is read only if a field says so.
#[inline]
pub fn is_unfinished(packet: &[u8]) -> bool {
    // Once for each family, so that IPv4 is compiled without IPv6's branches.
    if ipv6::is_ipv6(packet) { is_unfinished_ipv6(packet) } else { has_unfinished_checksum(packet) }
}

#[inline(never)]
fn is_unfinished_ipv6(packet: &[u8]) -> bool {
    has_unfinished_checksum(packet)
}

#[inline(always)]
fn has_unfinished_checksum(packet: &[u8]) -> bool {
    let Some((ip, payload)) = split_large(packet) else { return false };
    if has_only_pseudo_header(packet, ip, payload) {
        // One right checksum in 65,536 looks the same.
        return !is_right(ip, payload) || packet.len() > u16::MAX.into();
    }
    ip.protocol() == Some(Protocol::Udp) && may_carry_packet(payload) && unfinished_inside(packet).is_some()
}

/// Whether the bytes are one packet that waits for a card, with nothing after it.
fn is_one_packet(bytes: &[u8]) -> bool {
    split_large(bytes).is_some_and(|(ip, payload)| {
        ip.bytes() + payload.len() == bytes.len() && has_only_pseudo_header(bytes, ip, payload)
    })
}

#[inline(always)]
fn has_only_pseudo_header(packet: &[u8], ip: ip::Header, payload: &[u8]) -> bool {
    let Some(field) = checksum_offset(ip).and_then(|at| payload.get(at..)?.first_chunk::<2>()) else {
        return false;
    };
    pseudo_header(ip, payload).checksum() == field.map(|byte| !byte) && is_sound(packet, ip)
}

fn is_sound(packet: &[u8], ip: ip::Header) -> bool {
    !ip::is_fragment(packet) && !matches!(ip, ip::Header::V4(ip, options) if !ip.checksum_is_right(options))
}

/// A length of more than 16 bits counts as two words.
#[inline(always)]
fn pseudo_header(ip: ip::Header, payload: &[u8]) -> Sum {
    ip.pseudo_header(payload.len() as u16) + Sum::of(&((payload.len() >> 16) as u16).to_be_bytes())
}

fn is_right(ip: ip::Header, payload: &[u8]) -> bool {
    (pseudo_header(ip, payload) + Sum::of(payload)).is_right()
}

#[inline(always)]
fn checksum_offset(ip: ip::Header) -> Option<usize> {
    match ip.protocol()? {
        Protocol::Tcp => Some(offset_of!(tcp::Header, checksum)),
        Protocol::Udp => Some(offset_of!(udp::Header, checksum)),
        Protocol::Icmp => None,
    }
}

/// Whether a word near the start of a UDP datagram's data could be the length field of a packet that ends with it. This
/// knows no tunnel's format, and has no branch for each word, so that it compiles to a few vector instructions.
#[inline]
fn may_carry_packet(datagram: &[u8]) -> bool {
    // By how much each family's field exceeds the bytes that are left from it on.
    const IPV4: u16 = 2;
    const IPV6: u16 = 4u16.wrapping_sub(size_of::<ipv6::Header>() as u16);
    let data = datagram.get(size_of::<udp::Header>()..).unwrap_or_default();
    let (words, _) = data[..data.len().min(TUNNEL_HEADER_BYTES)].as_chunks();
    let (mut left, mut is_found) = (data.len() as u16, false);
    for &word in words {
        let excess = u16::from_be_bytes(word).wrapping_sub(left);
        is_found |= (excess == IPV4) | (excess == IPV6);
        left = left.wrapping_sub(2);
    }
    is_found
}

/// Where in a tunnel's packet the innermost checksum is, and what it should be, if it has been left to a card.
///
/// A datagram whose own checksum is right is never changed, even if it carries a copy of such a packet, as a capture may.
#[cold]
fn unfinished_inside(packet: &[u8]) -> Option<(usize, [u8; 2])> {
    let (outer, datagram) = ip::split(packet).ok().filter(|&(ip, _)| is_sound(packet, ip))?;
    let (tunnel, data) = udp::split(datagram).ok()?;
    let end = outer.bytes() + size_of_val(tunnel) + data.len();
    let mut starts = (0..data.len().min(NESTED_HEADER_BYTES)).step_by(2);
    let inner = starts.find_map(|start| Some(&data[start..]).filter(|it| is_one_packet(it)))?;
    let (ip, payload) = ip::split(inner).ok().filter(|&(ip, payload)| !is_right(ip, payload))?;
    let at = end - payload.len() + checksum_offset(ip)?;
    let checksum = finished_checksum(ip, payload);
    let change = Sum::change([packet[at], packet[at + 1]], checksum);
    let is_awaited = || (pseudo_header(outer, datagram) + Sum::of(datagram) + change).is_right();
    (tunnel.checksum == udp::NO_CHECKSUM || is_awaited()).then_some((at, checksum))
}

/// Gives `emit` the packets that a card would have sent for this one, which is itself if there is nothing to do. UDP is never
/// cut here, since the kernel has done that.
pub fn finish(packet: &[u8], mut emit: impl FnMut(&[u8])) {
    let finished = split_large(packet).filter(|_| is_unfinished(packet)).and_then(|(ip, payload)| {
        let (at, checksum) = if !has_only_pseudo_header(packet, ip, payload) {
            unfinished_inside(packet)?
        } else if ip.protocol() == Some(Protocol::Tcp) {
            return segment::split_tcp(packet, TCP_PACKET_BYTES, &mut emit);
        } else {
            udp::split(payload)
                .ok()
                .filter(|(header, _)| usize::from(header.total_bytes.get()) == payload.len())?;
            (ip.bytes() + checksum_offset(ip)?, finished_checksum(ip, payload))
        };
        emit(&[&packet[..at], &checksum, &packet[at + checksum.len()..]].concat());
        Some(())
    });
    finished.unwrap_or_else(|| emit(packet));
}

/// The payload's checksum field stands in for the pseudo-header.
fn finished_checksum(ip: ip::Header, payload: &[u8]) -> [u8; 2] {
    match Sum::of(payload).checksum() {
        udp::NO_CHECKSUM if ip.protocol() == Some(Protocol::Udp) => [u8::MAX; 2],
        checksum => checksum,
    }
}
