//! From a packet to the key of its flow. Whatever is wrong with a packet in itself is found here.

use std::hint::select_unpredictable;
use std::net::SocketAddrV4;

use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::{Protocol, icmp, ipv4, tcp, udp};
use ferry_wire::{Network, Side};

use crate::key::{Key, Kind, Tuple, Way};
use crate::{Discard, Policy};

/// A packet that has been read, and is ready for its slot.
#[derive(Clone, Copy, Debug)]
pub struct Lookup {
    pub(crate) hash: u64,
    pub(crate) key: Key,
    /// The packet is an ICMP error, and the key is that of an answer to the packet that it quotes.
    pub(crate) is_error: bool,
    /// Why the packet can never have a flow. Its key then has only its addresses, and leads to a slot that refuses it.
    pub(crate) flowless: Option<Discard>,
}

/// The key of a packet that [`read`] turned down for this `reason`, if it is sound and its sender is owed an answer.
#[cold]
pub fn read_flowless(network: Network, packet: &[u8], reason: Discard) -> Result<Key, Discard> {
    if !matches!(reason, Discard::NoFlow | Discard::UnsupportedProtocol) {
        return Err(reason);
    }
    let (ip, _, payload) = ipv4::split(packet)?;
    if ip.protocol == Protocol::Icmp as u8
        && !(icmp::split(payload)?.0.is_query() && Sum::of(payload).is_right())
    {
        return Err(reason);
    }
    let way = match network.side() {
        Side::Tenants => Way::FromTenant,
        Side::Outside => Way::ToVip,
        Side::Backends => Way::FromBackend,
    };
    Ok(Key { tuple: tuple(ip, 0, 0), kind: Kind::NatEcho, way, network })
}

/// The packet's key, and whether it is an ICMP error.
#[inline(always)]
pub fn read(network: Network, packet: &[u8], policy: &Policy) -> Result<(Key, bool), Discard> {
    let (ip, options, payload) = ipv4::split(packet)?;
    if !ip.checksum_is_right(options) {
        return Err(Discard::BadChecksum);
    }
    if ip.is_fragment() {
        return Err(Discard::Fragment);
    }
    if !ipv4::is_one_host(ip.source()) || !ipv4::is_one_host(ip.destination()) {
        return Err(Discard::BadAddress);
    }
    let protocol = protocol(ip)?;
    if protocol == Protocol::Icmp {
        return read_icmp(network, ip, payload, policy);
    }
    check_transport(protocol, payload)?;
    Ok((port_key(network, protocol, port_tuple(ip, payload)?, policy), false))
}

#[inline]
fn protocol(ip: &ipv4::Header) -> Result<Protocol, Discard> {
    Protocol::from_number(ip.protocol).ok_or(Discard::UnsupportedProtocol)
}

/// Checks the header of TCP or UDP.
#[inline(always)]
pub fn check_transport(protocol: Protocol, payload: &[u8]) -> Result<(), Discard> {
    if protocol == Protocol::Tcp {
        check_flags(tcp::split(payload)?.0.flags)
    } else {
        Ok(udp::split(payload).map(drop)?)
    }
}

#[inline]
fn check_flags(flags: tcp::Flags) -> Result<(), Discard> {
    use tcp::Flags as F;
    let sensible = if flags.any(F::SYN) { !flags.any(F::FIN | F::RST) } else { flags.any(F::ACK | F::RST) };
    if sensible { Ok(()) } else { Err(Discard::TcpFlags) }
}

#[inline]
fn tuple(ip: &ipv4::Header, source_port: u16, destination_port: u16) -> Tuple {
    Tuple {
        source: SocketAddrV4::new(ip.source(), source_port),
        destination: SocketAddrV4::new(ip.destination(), destination_port),
    }
}

/// TCP and UDP both begin with their ports.
#[inline]
pub fn port_tuple(ip: &ipv4::Header, payload: &[u8]) -> Result<Tuple, Discard> {
    let &[a, b, c, d] = payload.first_chunk().ok_or(Discard::Malformed)?;
    Ok(tuple(ip, u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d])))
}

#[inline(always)]
pub fn port_key(network: Network, protocol: Protocol, tuple: Tuple, policy: &Policy) -> Key {
    let from_outside = select_unpredictable(
        policy.pool.receives(tuple.source, tuple.destination, protocol),
        Way::ToPublic,
        Way::ToVip,
    );
    let from_inside = select_unpredictable(
        policy.service_ports.contains(network, protocol, tuple.source),
        Way::FromBackend,
        Way::FromTenant,
    );
    let way = select_unpredictable(network == Network::OUTSIDE, from_outside, from_inside);
    Key { tuple, kind: Kind::new(protocol, way), way, network }
}

#[cold]
fn read_icmp(
    network: Network,
    ip: &ipv4::Header,
    message: &[u8],
    policy: &Policy,
) -> Result<(Key, bool), Discard> {
    let (header, quoted) = icmp::split(message)?;
    if !header.is_error() {
        return Ok((
            echo_key(network, header.kind == icmp::ECHO_REQUEST, echo_tuple(ip, header)?, policy)?,
            false,
        ));
    }
    // An error gets a new checksum, which must not bless a damaged message (RFC 5508 REQ-3).
    let (quoted_ip, options, payload) = ipv4::split_quoted(quoted)?;
    if !Sum::of(message).is_right() || !quoted_ip.checksum_is_right(options) {
        return Err(Discard::BadChecksum);
    }
    if !quoted_ip.has_transport_header() {
        return Err(Discard::Fragment);
    }
    if payload.len() < icmp::QUOTED_PAYLOAD_BYTES || quoted_ip.source() != ip.destination() {
        return Err(Discard::Malformed);
    }
    let key = match protocol(quoted_ip)? {
        Protocol::Icmp => {
            let (echo, _) = icmp::split(payload)?;
            echo_key(network, echo.kind == icmp::ECHO_REPLY, echo_tuple(quoted_ip, echo)?.reversed(), policy)?
        }
        protocol => port_key(network, protocol, port_tuple(quoted_ip, payload)?.reversed(), policy),
    };
    Ok((key, true))
}

/// The sequence number of the TCP segment that an ICMP error quotes.
pub fn quoted_sequence(message: &[u8]) -> Result<u32, Discard> {
    let (_, _, segment) = ipv4::split_quoted(icmp::split(message)?.1)?;
    let &[.., a, b, c, d] = segment.first_chunk::<8>().ok_or(Discard::Malformed)?;
    Ok(u32::from_be_bytes([a, b, c, d]))
}

fn echo_tuple(ip: &ipv4::Header, echo: &icmp::Header) -> Result<Tuple, Discard> {
    match echo.kind {
        icmp::ECHO_REQUEST => Ok(tuple(ip, echo.identifier.get(), 0)),
        icmp::ECHO_REPLY => Ok(tuple(ip, 0, echo.identifier.get())),
        _ => Err(Discard::UnsupportedProtocol),
    }
}

/// Only inside hosts can ping through the tier.
fn echo_key(network: Network, is_request: bool, tuple: Tuple, policy: &Policy) -> Result<Key, Discard> {
    let way = match (network.side(), is_request) {
        (Side::Tenants | Side::Backends, true) => Way::FromTenant,
        (Side::Outside, false) if policy.pool.contains(tuple.destination) => Way::ToPublic,
        _ => return Err(Discard::NoFlow),
    };
    Ok(Key { tuple, kind: Kind::NatEcho, way, network })
}
