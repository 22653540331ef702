//! Cutting TCP into smaller segments, as a network card does. Each gets new checksums.

use zerocopy::{FromBytes, IntoBytes};

use super::checksum::{Checksum, Sum};
use super::tcp::Flags;
use super::{Protocol, ip, ipv4, ipv6, tcp};

/// The start of the Hop-by-Hop header in which some versions of Linux give a large packet's length (RFC 2675), after its
/// Next Header field.
const JUMBO_OPTION: [u8; 3] = [0, 0xC2, 4];
const JUMBO_HEADER_BYTES: usize = 8;

/// Like [`ip::split`], but it also takes a packet of BIG TCP, which is too long for its length field and has zero there.
#[inline(always)]
pub fn split_large(packet: &[u8]) -> Option<(ip::Header<'_>, &[u8])> {
    let (ip, rest) = ip::split_quoted(packet).ok()?;
    let has_no_length = || match ip {
        ip::Header::V4(ip, _) => ip.total_bytes == 0,
        ip::Header::V6(ip, _) => ip.payload_bytes == 0,
    };
    if packet.len() > u16::MAX.into() && has_no_length() {
        return Some((ip, rest));
    }
    Some((ip, rest.get(..ip.total_bytes().checked_sub(ip.bytes())?)?))
}

/// Gives `emit` a TCP packet's segments, each of `most_bytes` at most with its headers. One that
/// [may not be cut](tcp::Header::may_be_cut) stays whole. None if the packet is not sound TCP, or is too long to stay whole.
pub fn split_tcp(packet: &[u8], most_bytes: usize, mut emit: impl FnMut(&[u8])) -> Option<()> {
    let (ip, payload) = split_large(packet).filter(|(ip, _)| ip.protocol() == Some(Protocol::Tcp))?;
    let (&whole, options, data) = tcp::split(payload).ok()?;
    let mut segment = ip_headers(packet, ip);
    let start = segment.len();
    let room = most_bytes.checked_sub(start + payload.len() - data.len());
    let most = room.filter(|&room| room > 0 && whole.may_be_cut(options)).unwrap_or(usize::MAX);
    for (number, piece) in pieces(data, most).enumerate() {
        let offset = number * most;
        let mut header = header_of_piece(whole, options, offset, offset + piece.len() == data.len());
        header.checksum = Checksum::default();
        let bytes = u16::try_from(size_of_val(&header) + options.len() + piece.len()).ok()?;
        let sum = ip.pseudo_header(bytes) + Sum::of(header.as_bytes()) + Sum::of(options) + Sum::of(piece);
        header.checksum = sum.checksum();
        segment.truncate(start);
        [header.as_bytes(), options, piece].into_iter().for_each(|it| segment.extend_from_slice(it));
        if let Some(header) = ipv4_header(&mut segment)
            && data.len() > most
        {
            // The sender did not choose this size, so "fragmentation needed" could not make it choose a smaller one.
            header.fragment.set(0);
        }
        emit_numbered(&mut segment, number, &mut emit)?;
    }
    Some(())
}

/// No data at all is one piece.
fn pieces(data: &[u8], most: usize) -> impl Iterator<Item = &[u8]> {
    data.chunks(most).chain(data.is_empty().then_some(data))
}

/// All that comes before the transport's header, but for a jumbo length.
fn ip_headers(packet: &[u8], ip: ip::Header) -> Vec<u8> {
    let (mut headers, fixed) = (packet[..ip.bytes()].to_vec(), size_of::<ipv6::Header>());
    if let ip::Header::V6(header, _) = ip
        && header.next_header == ipv6::HOP_BY_HOP
        && headers[fixed + 1..].starts_with(&JUMBO_OPTION)
    {
        headers[std::mem::offset_of!(ipv6::Header, next_header)] = headers[fixed];
        headers.drain(fixed..fixed + JUMBO_HEADER_BYTES);
    }
    headers
}

/// Gives a piece its length, and in IPv4 the identification after that of the piece before it.
fn emit_numbered(piece: &mut [u8], number: usize, emit: &mut impl FnMut(&[u8])) -> Option<()> {
    if let Some(header) = ipv4_header(piece) {
        header.identification.set(header.identification.get().wrapping_add(u16::from(number > 0)));
    }
    ip::set_length(piece).ok().map(|()| emit(piece))
}

fn ipv4_header(packet: &mut [u8]) -> Option<&mut ipv4::Header> {
    if ipv6::is_ipv6(packet) { None } else { Some(ipv4::Header::mut_from_prefix(packet).ok()?.0) }
}

/// `offset` is where the piece's data was in the whole.
fn header_of_piece(mut header: tcp::Header, options: &[u8], offset: usize, is_last: bool) -> tcp::Header {
    header.sequence.set(header.sequence.get().wrapping_add(offset as u32));
    if offset > 0 && !header.has_accurate_ecn(options) {
        header.flags.0 &= !Flags::CWR.0;
    }
    if offset > 0 && header.flags.any(Flags::URG) {
        // The pointer is to the byte after the urgent data (RFC 6093). With zero there, Linux takes the next byte for urgent.
        header.urgent.set(usize::from(header.urgent.get()).saturating_sub(offset) as u16);
        if header.urgent == 0 {
            header.flags.0 &= !Flags::URG.0;
        }
    }
    if !is_last {
        header.flags.0 &= !(Flags::FIN | Flags::PSH).0;
    }
    header
}
