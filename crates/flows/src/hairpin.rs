//! Keeps apart the fragments of the packets that the tier sends to itself.
//!
//! A tenant's packet for a VIP or a forward leaves from a public address, and the router sends it back. Tenants share such
//! addresses and choose their own identifications, so if a fragment is lost a switch may join two tenants' pieces (RFC 4963).
//! Only the transport's checksum shows that. So such a packet always has one, and the switch checks it.

use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::{Protocol, ipv4, udp};
use zerocopy::FromBytes;

use crate::Policy;

impl Policy {
    fn is_hairpinned(&self, ip: &ipv4::Header) -> bool {
        let [source, destination] = [ip.source(), ip.destination()];
        let is_from_pool_to_vip = |from, to: std::net::Ipv4Addr| {
            self.pool.has_address(from) && (self.pool.has_address(to) || self.vips.has_host(to.into()))
        };
        is_from_pool_to_vip(source, destination) || is_from_pool_to_vip(destination, source)
    }

    /// Gives a translated UDP datagram a checksum, if it has none and may come back in fragments.
    #[inline(always)]
    pub(crate) fn protect_if_hairpinned(&self, ip: &ipv4::Header, datagram: &mut [u8]) {
        if udp::Header::ref_from_prefix(datagram).is_ok_and(|(it, _)| it.checksum == udp::NO_CHECKSUM) {
            self.add_checksum(ip, datagram);
        }
    }

    #[cold]
    fn add_checksum(&self, ip: &ipv4::Header, datagram: &mut [u8]) {
        if ip.fragment.get() & ipv4::DONT_FRAGMENT == 0
            && self.is_hairpinned(ip)
            && let Some(sum) = udp_sum(ip, datagram)
            && let Ok((header, _)) = udp::Header::mut_from_prefix(datagram)
        {
            header.set_checksum(sum.checksum());
        }
    }

    /// Whether a reassembled packet is one that the tier sent to itself, and is not as it was sent.
    pub fn is_misassembled(&self, packet: &[u8]) -> bool {
        let Some((ip, _, payload)) = ipv4::split(packet).ok().filter(|(ip, ..)| self.is_hairpinned(ip))
        else {
            return false;
        };
        let sum = match Protocol::from_number(ip.protocol) {
            Some(Protocol::Tcp) => Some(ip.pseudo_header(payload.len() as u16) + Sum::of(payload)),
            // A worker of an earlier build has added none.
            Some(Protocol::Udp) if payload.get(6..8) != Some(&udp::NO_CHECKSUM) => udp_sum(ip, payload),
            // Every ICMP message is checked as it is steered.
            _ => None,
        };
        sum.is_some_and(|sum| !sum.is_right())
    }
}

fn udp_sum(ip: &ipv4::Header, datagram: &[u8]) -> Option<Sum> {
    let bytes = udp::split(datagram).ok()?.0.total_bytes.get();
    Some(ip.pseudo_header(bytes) + Sum::of(&datagram[..bytes.into()]))
}
