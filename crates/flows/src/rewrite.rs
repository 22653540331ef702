//! Translation in place. Checksums are updated and not recomputed, so TCP and UDP payloads are never read.

use std::mem::offset_of;
use std::net::SocketAddr;

use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::ip::{self, HeaderMut};
use ferry_wire::packet::{Error, Protocol, icmp, ipv4, ipv6, tcp, udp};
use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, IntoBytes};

use crate::aliases::Aliases;
use crate::key::Tuple;

/// Gives a packet new addresses and ports, and counts this hop.
#[inline(always)]
pub fn packet(ip: &mut ipv4::Header, payload: &mut [u8], protocol: Protocol, to: Tuple) -> Result<(), Error> {
    transport(payload, protocol, to, ip.readdress(*to.source.ip(), *to.destination.ip(), 1))
}

/// The same for either family.
#[inline(always)]
pub fn any_packet(
    ip: HeaderMut,
    payload: &mut [u8],
    protocol: Protocol,
    to: Tuple,
    aliases: &Aliases,
) -> Result<(), Error> {
    match ip {
        HeaderMut::V4(ip) => packet(ip, payload, protocol, to),
        HeaderMut::V6(ip) => ipv6_packet(ip, payload, protocol, to, aliases),
    }
}

#[inline(never)]
pub fn ipv6_packet(
    ip: &mut ipv6::Header,
    payload: &mut [u8],
    protocol: Protocol,
    to: Tuple,
    aliases: &Aliases,
) -> Result<(), Error> {
    let Tuple { source, destination } = to.map(|end| ip::to_ipv6(aliases.real(end).ip()));
    transport(payload, protocol, to, ip.readdress(source, destination, 1))
}

/// Translates an ICMP error that travels as a packet of its flow would, `from` one tuple `to` another.
/// The packet that it quotes went the opposite way, and is put back as its sender knew it.
#[cold]
pub fn error(
    mut ip: HeaderMut,
    message: &mut [u8],
    protocol: Protocol,
    from: Tuple,
    to: Tuple,
    aliases: &Aliases,
) -> Result<(), Error> {
    let Tuple { source, destination } = aliases.real_tuple(to).map(|end: SocketAddr| end.ip());
    // A router outside keeps its address, if that can be forwarded. One inside is hidden, like the hosts behind it.
    let is_kept = from.source == to.source && !ip::is_martian(ip.source());
    ip.readdress(if is_kept { ip.source() } else { source }, destination, 1)?;
    let pseudo_header = ip.icmp_pseudo_header(message.len());

    let (header, quoted) = icmp::split_mut(message)?;
    let (mut quoted_ip, quoted_payload) = ip::split_mut(quoted)?;
    let addresses = quoted_ip.readdress(destination, source, 0)?;
    transport(quoted_payload, protocol, to.reversed(), addresses)?;
    header.checksum = [0; 2];
    header.checksum = (pseudo_header + Sum::of(header.as_bytes()) + Sum::of(quoted)).checksum();
    Ok(())
}

/// Sets the ports, and allows for a change of `addresses`. A TCP header may be cut short, as in a quote.
#[inline(always)]
fn transport(payload: &mut [u8], protocol: Protocol, to: Tuple, addresses: Sum) -> Result<(), Error> {
    match protocol {
        Protocol::Tcp => {
            let change = addresses + set_ports(payload, to)?;
            let tail = payload.get_mut(offset_of!(tcp::Header, checksum)..);
            if let Some(checksum) = tail.and_then(<[u8]>::first_chunk_mut) {
                *checksum = change.update(*checksum);
            }
        }
        Protocol::Udp => {
            let change = addresses + set_ports(payload, to)?;
            let (header, _) = udp::Header::mut_from_prefix(payload).map_err(|_| Error::Truncated)?;
            if header.checksum != udp::NO_CHECKSUM {
                header.set_checksum(change.update(header.checksum));
            }
        }
        Protocol::Icmp => {
            let (echo, _) = icmp::split_mut(payload)?;
            let asker = if echo.kind == icmp::ECHO_REQUEST { to.source } else { to.destination };
            echo.checksum = replace(&mut echo.identifier, asker.port()).update(echo.checksum);
            // An update cannot tell the two zeros apart, and a message of nothing but zeros needs the other.
            if payload.iter().all(|&byte| byte == 0) {
                icmp::split_mut(payload)?.0.checksum = [u8::MAX; 2];
            }
        }
    }
    Ok(())
}

#[inline(always)]
fn set_ports(payload: &mut [u8], to: Tuple) -> Result<Sum, Error> {
    let ([source, destination], _) = <[U16; 2]>::mut_from_prefix(payload).map_err(|_| Error::Truncated)?;
    Ok(replace(source, to.source.port()) + replace(destination, to.destination.port()))
}

#[inline]
fn replace(field: &mut U16, value: u16) -> Sum {
    Sum::change(std::mem::replace(field, value.into()).to_bytes(), value.to_be_bytes())
}
