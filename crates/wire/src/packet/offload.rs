//! The work that a sender has left to its network card: checksums, and cutting large packets into segments.
//!
//! A virtual link such as a veth has no card, and delivers such packets as they are. Linux knows them by flags that a
//! UDP socket cannot see, so here they are recognized by their checksum field, which holds just the pseudo-header's sum.

use std::mem::offset_of;

use zerocopy::{FromBytes, IntoBytes};

use super::checksum::{Checksum, Sum};
use super::{Protocol, ip, ipv6, tcp, udp};

/// Nothing says which segment size a TCP sender asked for, so its large packets are cut to a size that nearly every
/// path carries.
pub const TCP_PACKET_BYTES: usize = 1280;

/// Whether the packet's TCP or UDP checksum has been left to a card. The payload is read only if the field says so.
#[inline]
pub fn is_unfinished(packet: &[u8]) -> bool {
    // Once for each family, so that IPv4 is compiled without IPv6's branches.
    if ipv6::is_ipv6(packet) { is_unfinished_ipv6(packet) } else { has_only_pseudo_header(packet) }
}

#[inline(never)]
fn is_unfinished_ipv6(packet: &[u8]) -> bool {
    has_only_pseudo_header(packet)
}

#[inline(always)]
fn has_only_pseudo_header(packet: &[u8]) -> bool {
    let Ok((ip, payload)) = ip::split(packet) else { return false };
    let Some(field) = checksum_offset(ip).and_then(|at| payload.get(at..)?.first_chunk::<2>()) else {
        return false;
    };
    let pseudo_header = ip.pseudo_header(payload.len() as u16);
    // One right checksum in 65,536 looks the same.
    pseudo_header.checksum() == field.map(|byte| !byte)
        && !ip::is_fragment(packet)
        && !matches!(ip, ip::Header::V4(ip, options) if !ip.checksum_is_right(options))
        && !(pseudo_header + Sum::of(payload)).is_right()
}

#[inline(always)]
fn checksum_offset(ip: ip::Header) -> Option<usize> {
    match ip.protocol()? {
        Protocol::Tcp => Some(offset_of!(tcp::Header, checksum)),
        Protocol::Udp => Some(offset_of!(udp::Header, checksum)),
        Protocol::Icmp => None,
    }
}

/// Gives `emit` the packets that a card would have sent for an [unfinished](is_unfinished) one. `udp_segment_bytes` is
/// the size of the datagrams' data, if the packet stands for several.
pub fn finish(packet: &[u8], udp_segment_bytes: Option<usize>, mut emit: impl FnMut(&[u8])) {
    let Ok((ip, payload)) = ip::split(packet) else { return };
    let is_tcp = ip.protocol() == Some(Protocol::Tcp);
    let data = if is_tcp { tcp::split(payload).map(|it| it.2) } else { udp::split(payload).map(|it| it.1) };
    let Ok(data) = data else { return emit(packet) };
    let transport_bytes = if is_tcp { payload.len() - data.len() } else { size_of::<udp::Header>() };
    let headers = &packet[..ip.bytes() + transport_bytes];
    let most =
        if is_tcp { TCP_PACKET_BYTES - headers.len() } else { udp_segment_bytes.unwrap_or(usize::MAX) };
    let (count, mut segment) = (data.len().div_ceil(most).max(1), Vec::new());
    for number in 0..count {
        let rest = &data[number * most..];
        segment.clear();
        segment.extend_from_slice(headers);
        segment.extend_from_slice(&rest[..rest.len().min(most)]);
        if let Ok((ip::HeaderMut::V4(header), _)) = ip::split_mut(&mut segment) {
            header.identification.set(header.identification.get().wrapping_add(number as u16));
            if is_tcp && count > 1 {
                // The sender did not choose this size, so "fragmentation needed" could not make it choose a smaller one.
                header.fragment.set(0);
            }
        }
        ip::set_length(&mut segment).expect("it is no longer than the packet that it is cut from");
        let transport = &mut segment[ip.bytes()..];
        let pseudo_header = ip.pseudo_header(transport.len() as u16);
        if is_tcp {
            finish_tcp(transport, pseudo_header, number * most, number + 1 == count);
        } else {
            finish_udp(transport, pseudo_header);
        }
        emit(&segment);
    }
}

/// `offset` is where the segment's data was in the large packet.
fn finish_tcp(segment: &mut [u8], pseudo_header: Sum, offset: usize, is_last: bool) {
    use tcp::Flags as F;
    let Ok((header, rest)) = tcp::Header::mut_from_prefix(segment) else { return };
    if offset > 0 {
        let skipped = offset as u32 + u32::from(header.flags.any(F::SYN));
        header.sequence.set(header.sequence.get().wrapping_add(skipped));
        header.urgent.set(header.urgent.get().saturating_sub(offset as u16));
        header.flags.0 &= !(F::SYN | F::CWR).0;
    }
    if !is_last {
        header.flags.0 &= !(F::FIN | F::PSH).0;
    }
    header.checksum = Checksum::default();
    header.checksum = (pseudo_header + Sum::of(header.as_bytes()) + Sum::of(rest)).checksum();
}

fn finish_udp(datagram: &mut [u8], pseudo_header: Sum) {
    let total_bytes = datagram.len() as u16;
    let Ok((header, data)) = udp::Header::mut_from_prefix(datagram) else { return };
    (header.total_bytes, header.checksum) = (total_bytes.into(), Checksum::default());
    header.set_checksum((pseudo_header + Sum::of(header.as_bytes()) + Sum::of(data)).checksum());
}
