//! Keeps apart the fragments of the packets that the tier sends to itself.
//!
//! A tenant's packet for a VIP or a forward leaves from a public address, and the router sends it back. Tenants share such
//! addresses and choose their own identifications, so if a fragment is lost a switch may join two tenants' pieces (RFC 4963).
//! The transport's checksum shows that, so such a packet always has one, and the switch checks it. But that misses one wrong
//! join in 65,536, and all of them if the two senders' bytes have equal sums. So the worker also replaces the identification
//! by a keyed hash of the payload, and the switch checks that too.
//!
//! An outside server's fragments for two tenants can be joined likewise. Those have only their checksum, so they must also
//! come near each other, and UDP that has none is refused at an address that tenants share. What the tier cuts up on its way out from there is given one.

use std::hash::Hasher;
use std::net::{IpAddr, SocketAddr};

use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::{Protocol, icmp, ip, ipv4, trailer, udp};
use zerocopy::FromBytes;

use crate::Policy;
use crate::key::{Kind, Way};

const UNFRAGMENTED_BYTES: u16 = trailer::UNFRAGMENTED_BYTES as u16;

/// How a packet's fragments came, among all those between its two hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spacing {
    Near,
    /// So far apart that Linux would not join them.
    Scattered,
}

impl Policy {
    fn is_hairpinned(&self, ip: &ipv4::Header) -> bool {
        let [source, destination] = [ip.source(), ip.destination()];
        let is_from_pool_to_vip = |from, to: std::net::Ipv4Addr| {
            self.pool.has_address(from) && (self.pool.has_address(to) || self.vips.has_host(to.into()))
        };
        is_from_pool_to_vip(source, destination) || is_from_pool_to_vip(destination, source)
    }

    /// Lets a switch tell whether a packet that is about to leave is whole, if it may come back in fragments.
    #[inline(always)]
    pub(crate) fn protect_if_hairpinned(&self, ip: &mut ipv4::Header, payload: &mut [u8]) {
        let lacks_checksum =
            || ip.protocol == Protocol::Udp as u8 && payload.get(6..8) == Some(&udp::NO_CHECKSUM);
        if ip.fragment.get() & ipv4::DONT_FRAGMENT == 0
            && (ip.total_bytes.get() > UNFRAGMENTED_BYTES || lacks_checksum())
        {
            self.protect(lacks_checksum(), ip, payload);
        }
    }

    #[inline(never)]
    fn protect(&self, lacks_checksum: bool, ip: &mut ipv4::Header, payload: &mut [u8]) {
        if !self.is_hairpinned(ip) {
            return;
        }
        if lacks_checksum {
            add_checksum(ip, payload);
        }
        if let Some(identification) = self.identification(ip, payload) {
            let change = Sum::change(ip.identification.to_bytes(), identification.to_be_bytes());
            (ip.identification, ip.checksum) = (identification.into(), change.update(ip.checksum));
        }
    }

    /// None for a packet that keeps its sender's: a short one, or an ICMP error.
    fn identification(&self, ip: &ipv4::Header, payload: &[u8]) -> Option<u16> {
        let is_echo = matches!(payload.first(), Some(&(icmp::ECHO_REQUEST | icmp::ECHO_REPLY)));
        let has_flow = Protocol::from_number(ip.protocol)? != Protocol::Icmp || is_echo;
        (has_flow && ip.total_bytes.get() > UNFRAGMENTED_BYTES).then(|| {
            let mut hasher = self.slot_hasher;
            hasher.write(payload);
            hasher.finish() as u16
        })
    }

    /// Whether nobody but the tier sends from there. A retired address may be in use elsewhere, and so may the other ports of a
    /// VIP's address, until the router sends that here.
    fn is_own_source(&self, ip: &ipv4::Header, payload: &[u8]) -> bool {
        let vip = || {
            let protocol = Protocol::from_number(ip.protocol).filter(|&it| it != Protocol::Icmp)?;
            let source = (ip.source(), u16::from_be_bytes(*payload.first_chunk()?));
            self.vips.get(source.into(), Kind::new(protocol, Way::ToVip))
        };
        self.pool.only(ip.source()).is_some() || vip().is_some()
    }

    /// Whether UDP at this address may be of more than one tenant. It may unless all that leads there is known to be one's.
    /// A retired VIP, and an address that is retired or handed over, keep the flows that they had.
    fn is_shared(&self, address: IpAddr) -> bool {
        let of_vips = self.vips.udp_networks.get(&address);
        let is_ones = match address {
            IpAddr::V4(it) if self.pool.has_address(it) => {
                let holder = self.tenants.holder_of(address);
                holder.is_some()
                    && self.pool.only(it).is_some()
                    && !self.handed_over.contains(&it)
                    && of_vips.is_none_or(|&network| network == holder)
            }
            _ => of_vips.is_some_and(Option::is_some),
        };
        let [first, last] = [0, u16::MAX].map(|port| SocketAddr::new(address, port));
        !is_ones || self.retired_vips.range(first..=last).next().is_some()
    }

    /// Readies a packet for being fragmented on its way out. Its server could join two tenants' pieces from a shared address,
    /// so UDP gets a checksum if it has none.
    pub fn protect_fragments(&self, packet: &mut [u8]) {
        if let Ok((ip::HeaderMut::V4(ip), payload)) = ip::split_mut(packet)
            && lacks_checksum(ip::Header::V4(ip, &[]), payload)
            && self.is_shared(ip.source().into())
        {
            add_checksum(ip, payload);
        }
    }

    /// Whether a reassembled packet from outside could have another tenant's bytes, with no checksum to show it.
    pub fn is_unprotected(&self, packet: &[u8]) -> bool {
        ip::split(packet)
            .is_ok_and(|(ip, payload)| lacks_checksum(ip, payload) && self.is_shared(ip.destination()))
    }

    /// Whether a reassembled packet from outside may have pieces of two.
    pub fn is_misassembled(&self, packet: &[u8], spacing: Spacing) -> bool {
        let Ok((ip, payload)) = ip::split(packet) else { return true };
        if !is_covered_by_its_checksum(ip, payload) {
            return true;
        }
        let ip::Header::V4(ip, _) = ip else { return false };
        // A checksum misses one wrong join in 65,536. So the tier's own hash must fit too, or else the pieces must be near.
        let is_hashed = self.is_hairpinned(ip) && self.is_own_source(ip, payload);
        let hash = is_hashed.then(|| self.identification(ip, payload)).flatten();
        hash.map_or(spacing == Spacing::Scattered, |it| it != ip.identification.get())
    }
}

/// Whether the checksum is right, and no byte lies outside it. UDP may have none, and other protocols reach no tenant.
fn is_covered_by_its_checksum(ip: ip::Header, payload: &[u8]) -> bool {
    let is_right = || (ip.pseudo_header(payload.len() as u16) + Sum::of(payload)).is_right();
    match (ip.protocol(), ip) {
        (None, _) => true,
        (Some(Protocol::Icmp), ip::Header::V4(..)) => Sum::of(payload).is_right(),
        (Some(Protocol::Icmp | Protocol::Tcp), _) => is_right(),
        (Some(Protocol::Udp), _) => {
            udp::split(payload)
                .is_ok_and(|(header, _)| usize::from(header.total_bytes.get()) == payload.len())
                && (lacks_checksum(ip, payload) || is_right())
        }
    }
}

fn lacks_checksum(ip: ip::Header, payload: &[u8]) -> bool {
    ip.protocol() == Some(Protocol::Udp) && payload.get(6..8) == Some(&udp::NO_CHECKSUM)
}

fn add_checksum(ip: &ipv4::Header, datagram: &mut [u8]) {
    if let Some(sum) = udp_sum(ip, datagram)
        && let Ok((header, _)) = udp::Header::mut_from_prefix(datagram)
    {
        header.set_checksum(sum.checksum());
    }
}

fn udp_sum(ip: &ipv4::Header, datagram: &[u8]) -> Option<Sum> {
    let bytes = udp::split(datagram).ok()?.0.total_bytes.get();
    Some(ip.pseudo_header(bytes) + Sum::of(&datagram[..bytes.into()]))
}
