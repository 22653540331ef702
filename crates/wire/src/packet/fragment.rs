//! Cutting a packet into fragments (RFC 791, section 3.2, and RFC 8200, section 4.5).
//!
//! Only its sender may fragment an IPv6 packet. So a switch that reassembles one leaves the Fragment header in, and a
//! worker cuts up only the packets that have one.

use super::ip::{self, Fragment, Header};
use super::ipv4::{self, DONT_FRAGMENT};
use super::ipv6::{self, Extensions, FragmentHeader};

/// The largest IPv4 header and the smallest payload.
pub const MIN_MTU: usize = 68;

/// An option whose kind has this bit goes into every fragment.
const COPIED: u8 = 0x80;

/// Whether the packet is larger than `mtu`, and may not be fragmented. Padding does not count.
pub fn is_too_big(packet: &[u8], mtu: usize) -> bool {
    let may_be_cut = |header: Header| match header {
        Header::V4(ip, _) => ip.fragment.get() & DONT_FRAGMENT == 0,
        // The first fragment must have all the headers (RFC 7112).
        Header::V6(_, extensions) => extensions.fragment_at.is_some() && header.bytes() + 8 <= mtu,
    };
    ip::split(packet).is_ok_and(|(header, _)| header.total_bytes() > mtu && !may_be_cut(header))
}

/// Whether this is an IPv6 packet that came in fragments, and so must go through [`split`] whatever the MTU is.
pub fn was_reassembled(packet: &[u8]) -> bool {
    ipv6::split_quoted(packet).is_ok_and(|(_, extensions, _)| extensions.fragment_at.is_some())
}

/// Gives `emit` the fragments of a whole packet that is not [too big](is_too_big), in order. One that fits once its padding
/// is gone stays whole.
///
/// IPv6 fragments have 1,280 bytes at most. Their sender did not choose the size, so "packet too big" could not lower it.
pub fn split(packet: &[u8], mut mtu: usize, mut emit: impl FnMut(&[u8])) {
    debug_assert!(mtu >= MIN_MTU && !is_too_big(packet, mtu));
    let Ok((header, _)) = ip::split(packet) else { return };
    let packet = &packet[..header.total_bytes()];
    if let Header::V6(_, Extensions { fragment_at: Some((at, announced_at)), .. }) = header {
        mtu = mtu.min(ipv6::MIN_MTU);
        if packet.len() - size_of::<FragmentHeader>() <= mtu {
            // Nobody should send a Fragment header in a whole packet (RFC 8021).
            let (before, rest) = packet.split_at(at.into());
            let mut plain = [before, &rest[size_of::<FragmentHeader>()..]].concat();
            plain[usize::from(announced_at)] = rest[0];
            return ip::set_length(&mut plain).map_or((), |()| emit(&plain));
        }
    }
    let Some(whole) = Fragment::of(packet).filter(|_| packet.len() > mtu) else { return emit(packet) };
    let (headers, payload) = packet.split_at(whole.header_bytes);
    let (most, mut fragment) = ((mtu - headers.len()) / 8 * 8, headers.to_vec());
    for (piece, offset) in payload.chunks(most).zip((0..).step_by(most)) {
        fragment.truncate(headers.len());
        fragment.extend_from_slice(piece);
        if let Header::V4(_, options) = header
            && offset == most
        {
            for (_, place) in ipv4::options(options).filter(|(kind, _)| kind & COPIED == 0) {
                fragment[size_of::<ipv4::Header>()..][place].fill(ipv4::OPTION_PADDING);
            }
        }
        let place = Fragment { offset, is_last: offset + piece.len() == payload.len(), ..whole };
        if place.write(&mut fragment).is_ok() {
            emit(&fragment);
        }
    }
}

/// Lets a packet that has no options or extension headers be cut up on its way.
pub fn allow(packet: &mut Vec<u8>, identification: u32) {
    if ipv6::is_ipv6(packet) {
        let field = &mut packet[std::mem::offset_of!(ipv6::Header, next_header)];
        let next_header = std::mem::replace(field, ipv6::FRAGMENT);
        let header =
            FragmentHeader { next_header, identification: identification.into(), ..Default::default() };
        let at = size_of::<ipv6::Header>();
        packet.splice(at..at, zerocopy::IntoBytes::as_bytes(&header).iter().copied());
    }
    // It fails only for a packet of nearly 64 KiB, which no edge datagram can have brought.
    Fragment::place(packet, 0, true).ok();
}
