//! From an IPv6 packet to its slot and the key of its flow. This takes over where [`lookup`](crate::lookup) finds no IPv4.
//!
//! IPv6 is only balanced. A packet from inside that does not answer for a VIP can have no flow, and is refused.

use std::net::{IpAddr, SocketAddr};

use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::ip::{self, Fragment};
use ferry_wire::packet::{Protocol, icmp, ipv6};
use ferry_wire::{Network, Side};

use crate::aliases::first_choice;
use crate::key::{Key, Kind, Tuple, Way};
use crate::lookup::check_transport;
use crate::{Discard, Lookup, Policy, Steering};

/// What a sound packet says by itself.
pub struct Reading {
    /// For an ICMP error, that of an answer to the packet that it quotes. Only TCP and UDP have ports.
    pub tuple: Tuple<SocketAddr>,
    /// None if it is not even an echo.
    protocol: Option<Protocol>,
    is_error: bool,
}

pub fn read(packet: &[u8]) -> Result<Reading, Discard> {
    if !ipv6::is_ipv6(packet) {
        return Err(Discard::NotIpv4);
    }
    let (ip, payload) = ip::split(packet)?;
    if ip::is_fragment(packet) {
        return Err(Discard::Fragment);
    }
    if !ip::is_one_host(ip.source()) || !ip::is_one_host(ip.destination()) {
        return Err(Discard::BadAddress);
    }
    let protocol = ip.protocol();
    let ports = match protocol {
        Some(protocol @ (Protocol::Tcp | Protocol::Udp)) => {
            check_transport(protocol, payload).map(|()| payload)?
        }
        Some(Protocol::Icmp) => match ip.icmp(payload).ok_or(Discard::Malformed)? {
            _ if !(ip.pseudo_header(payload.len() as u16) + Sum::of(payload)).is_right() => {
                return Err(Discard::BadChecksum);
            }
            (header, quoted) if header.is_error() => return read_error(ip.destination(), quoted),
            (header, _) if header.is_query() => &[0; 4],
            _ => return Err(Discard::UnsupportedProtocol),
        },
        None => &[0; 4],
    };
    Ok(Reading { tuple: tuple(ip, ports)?, protocol, is_error: false })
}

fn read_error(destination: IpAddr, quoted: &[u8]) -> Result<Reading, Discard> {
    let (ip, payload) = ip::split_quoted(quoted).map_err(|_| Discard::Malformed)?;
    if payload.len() < icmp::QUOTED_PAYLOAD_BYTES || ip.source() != destination {
        return Err(Discard::Malformed);
    }
    let has_ports = matches!(ip.protocol(), Some(Protocol::Tcp | Protocol::Udp))
        && Fragment::of(quoted).is_none_or(|it| it.offset == 0);
    if !has_ports {
        return Err(Discard::NoFlow);
    }
    Ok(Reading { tuple: tuple(ip, payload)?.reversed(), protocol: ip.protocol(), is_error: true })
}

#[inline]
fn tuple(ip: ip::Header, ports: &[u8]) -> Result<Tuple<SocketAddr>, Discard> {
    let &[a, b, c, d] = ports.first_chunk().ok_or(Discard::Malformed)?;
    Ok(Tuple {
        source: SocketAddr::new(ip.source(), u16::from_be_bytes([a, b])),
        destination: SocketAddr::new(ip.destination(), u16::from_be_bytes([c, d])),
    })
}

/// Reads the payload as TCP or UDP.
#[inline]
pub fn port_tuple(ip: &ipv6::Header, payload: &[u8]) -> Option<Tuple<SocketAddr>> {
    tuple(ip::Header::V6(ip, Default::default()), payload).ok()
}

impl Policy {
    /// Like [`Self::steering`].
    #[inline(never)]
    pub fn steering_ipv6(
        &self,
        from: Network,
        vni: Option<u32>,
        packet: &[u8],
    ) -> Result<Steering<IpAddr>, Discard> {
        let reading = read(packet)?;
        let Tuple { source, destination } = reading.tuple;
        let route =
            vni.filter(|_| from.side() == Side::Tenants).and_then(|it| self.routes.longest(it, source.ip()));
        let named_route = route.map(|(_, &target)| target).filter(|it| it.network.named_tenant().is_some());
        let network = named_route.map_or(from, |it| it.network);
        if let Some(vni) = vni.filter(|_| reading.is_error && from.side() == Side::Tenants) {
            self.check_errors_sender(vni, network, packet)?;
        }
        let (way, flowless) = self.way_of(network, &reading);
        let home = match way {
            Way::ToVip => reading.protocol.and_then(|protocol| self.home_of_vip(destination, protocol)),
            _ => self.home_of(network),
        };
        let slot = self.slot_of_client(if way.is_from_client() { source } else { destination }, home);
        Ok(Steering { slot, source: source.ip(), is_flowless: flowless.is_some(), named_route })
    }

    /// The key has the first choice of each alias, which its slot corrects.
    #[inline(never)]
    pub(crate) fn classify_ipv6(&self, network: Network, packet: &[u8]) -> Result<Lookup, Discard> {
        let reading = read(packet)?;
        let (way, flowless) = self.way_of(network, &reading);
        let kind = Kind::new(reading.protocol.unwrap_or(Protocol::Icmp), way);
        let key = Key { tuple: reading.tuple.map(|end| first_choice(end, &self.hasher)), kind, way, network };
        Ok(Lookup { hash: self.hasher.key(&key), key, is_error: reading.is_error, flowless })
    }

    /// The packet's way, and why it can never have a flow.
    fn way_of(&self, network: Network, reading: &Reading) -> (Way, Option<Discard>) {
        match (network == Network::OUTSIDE, reading.protocol) {
            (true, Some(Protocol::Tcp | Protocol::Udp)) => (Way::ToVip, None),
            (true, Some(Protocol::Icmp)) => (Way::ToVip, Some(Discard::NoFlow)),
            (true, None) => (Way::ToVip, Some(Discard::UnsupportedProtocol)),
            (false, Some(protocol @ (Protocol::Tcp | Protocol::Udp)))
                if self.service_ports.contains_ipv6(network, protocol, reading.tuple.source) =>
            {
                (Way::FromBackend, None)
            }
            (false, _) => (Way::FromTenant, Some(Discard::UnsupportedProtocol)),
        }
    }
}
