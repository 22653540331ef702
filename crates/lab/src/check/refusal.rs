//! The packets that a tier makes itself: resets and ICMP errors.

use std::net::SocketAddrV4;

use etherparse::{Icmpv4Type, IpNumber, Ipv4Header, PacketHeaders, TransportHeader};

use super::Protocol;

/// Says that a packet from `source` to `destination` was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub protocol: Protocol,
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    /// What that packet acknowledged, or 0.
    pub acknowledged: u32,
}

impl Refusal {
    pub fn read(bytes: &[u8]) -> Result<Self, &'static str> {
        let parsed = PacketHeaders::from_ip_slice(bytes).map_err(|_| "it is malformed")?;
        let (ip, _) = parsed.net.as_ref().and_then(|net| net.ipv4_ref()).ok_or("it is not IPv4")?;
        let payload = parsed.payload.slice();
        let (refusal, intact) = match &parsed.transport {
            Some(TransportHeader::Tcp(tcp)) if tcp.rst => {
                let source = SocketAddrV4::new(ip.destination.into(), tcp.destination_port);
                let destination = SocketAddrV4::new(ip.source.into(), tcp.source_port);
                let refusal =
                    Self { protocol: Protocol::Tcp, source, destination, acknowledged: tcp.sequence_number };
                (refusal, same_checksum(tcp.calc_checksum_ipv4(ip, payload).unwrap_or(1), tcp.checksum))
            }
            Some(TransportHeader::Icmpv4(icmp)) => {
                let Icmpv4Type::DestinationUnreachable(_) = icmp.icmp_type else {
                    return Err("it is ICMP, and no refusal");
                };
                let refusal = Self::quoted(payload).ok_or("it quotes no packet of ours")?;
                (refusal, same_checksum(icmp.icmp_type.calc_checksum(payload), icmp.checksum))
            }
            _ => return Err("it has no stamp, and is no refusal"),
        };
        if !intact || !same_checksum(ip.calc_header_checksum(), ip.header_checksum) {
            return Err("a checksum is wrong");
        }
        if refusal.source.ip().octets() != ip.destination {
            return Err("it is not addressed to the sender of what it quotes");
        }
        Ok(refusal)
    }

    fn quoted(payload: &[u8]) -> Option<Self> {
        let (ip, transport) = Ipv4Header::from_slice(payload).ok()?;
        let protocol = match ip.protocol {
            IpNumber::TCP => Protocol::Tcp,
            IpNumber::UDP => Protocol::Udp,
            _ => return None,
        };
        let [source_port, destination_port] = transport.as_chunks().0.first_chunk()?.map(u16::from_be_bytes);
        let source = SocketAddrV4::new(ip.source.into(), source_port);
        Some(Self {
            protocol,
            source,
            destination: SocketAddrV4::new(ip.destination.into(), destination_port),
            acknowledged: 0,
        })
    }
}

/// Ones' complement has two zeros.
pub(super) fn same_checksum(one: u16, other: u16) -> bool {
    one % 0xFFFF == other % 0xFFFF
}
