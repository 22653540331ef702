//! Cutting an IPv4 packet into fragments (RFC 791, section 3.2).

use super::ipv4::{self, DONT_FRAGMENT, MORE_FRAGMENTS};

/// The largest header and the smallest payload.
pub const MIN_MTU: usize = 68;

/// An option whose kind has this bit goes into every fragment.
const COPIED: u8 = 0x80;

/// Whether the packet is larger than `mtu`, and its sender has forbidden fragments. Padding does not count.
pub fn is_too_big(packet: &[u8], mtu: usize) -> bool {
    ipv4::split(packet).is_ok_and(|(ip, ..)| {
        usize::from(ip.total_bytes.get()) > mtu && ip.fragment.get() & DONT_FRAGMENT != 0
    })
}

/// Gives `emit` the fragments of a whole packet, in order. One that fits once its padding is gone stays whole.
pub fn split(packet: &[u8], mtu: usize, mut emit: impl FnMut(&[u8])) {
    debug_assert!(mtu >= MIN_MTU);
    let Ok((ip, options, payload)) = ipv4::split(packet) else { return };
    if usize::from(ip.total_bytes.get()) <= mtu {
        return emit(&packet[..ip.total_bytes.get().into()]);
    }
    let (most, mut fragment) = ((mtu - ip.header_bytes()) / 8 * 8, packet[..ip.header_bytes()].to_vec());
    for (piece, offset) in payload.chunks(most).zip((0..).step_by(most)) {
        fragment.truncate(ip.header_bytes());
        fragment.extend_from_slice(piece);
        if offset == most {
            for (kind, place) in ipv4::options(options) {
                if kind & COPIED == 0 {
                    fragment[size_of::<ipv4::Header>()..][place].fill(ipv4::OPTION_PADDING);
                }
            }
        }
        let (mut header, more) = (*ip, if offset + piece.len() < payload.len() { MORE_FRAGMENTS } else { 0 });
        header.total_bytes.set(fragment.len() as u16);
        header.fragment.set(more | (offset / 8) as u16);
        header.write_with_checksum(&mut fragment[..ip.header_bytes()]);
        emit(&fragment);
    }
}
