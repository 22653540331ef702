//! Neighbour discovery over Ethernet (RFC 4861), which is to IPv6 what ARP is to IPv4.

use std::net::Ipv6Addr;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::checksum::{Checksum, Sum};
use super::{ip, ipv6};

pub const SOLICITATION: u8 = 135;
pub const ADVERTISEMENT: u8 = 136;
/// Proves that a message has passed no router.
pub const HOP_LIMIT: u8 = 255;

/// The sender is a router, and was asked. A proxy leaves the Override flag clear, so that a host which really has the
/// address wins (section 7.2.8).
const ROUTER_AND_SOLICITED: [u8; 4] = [0xC0, 0, 0, 0];
/// The kind and the length of the option that has the target's MAC address.
const TARGET_MAC_OPTION: [u8; 2] = [2, 1];

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Message {
    kind_and_code: [u8; 2],
    checksum: Checksum,
    flags: [u8; 4],
    target: [u8; 16],
}

/// A host asks which MAC address the target has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Solicitation {
    pub sender: Ipv6Addr,
    pub target: Ipv6Addr,
}

impl Solicitation {
    /// None unless the packet is a valid one (section 7.1.1).
    pub fn read(packet: &[u8]) -> Option<Self> {
        let (header @ ip::Header::V6(ip, _), payload) = ip::split(packet).ok()? else { return None };
        let (message, _options) = Message::ref_from_prefix(payload).ok()?;
        let (sender, target) = (ip.source(), Ipv6Addr::from(message.target));
        let is_valid = (ip.next_header, ip.hop_limit) == (ipv6::ICMP, HOP_LIMIT)
            && message.kind_and_code == [SOLICITATION, 0]
            && ip::is_one_host(target.into())
            && !sender.is_multicast()
            && (header.pseudo_header(payload.len() as u16) + Sum::of(payload)).is_right();
        is_valid.then_some(Self { sender, target })
    }

    /// The IPv6 packet which says that the target has this MAC address.
    pub fn reply(self, mac: [u8; 6]) -> Vec<u8> {
        let option = [&TARGET_MAC_OPTION[..], &mac].concat();
        let payload_bytes = (size_of::<Message>() + option.len()) as u16;
        let ip = ipv6::Header {
            class_and_label: [0x60, 0, 0, 0],
            payload_bytes: payload_bytes.into(),
            next_header: ipv6::ICMP,
            hop_limit: HOP_LIMIT,
            source: self.target.octets(),
            destination: self.sender.octets(),
        };
        let mut message = Message {
            kind_and_code: [ADVERTISEMENT, 0],
            checksum: Checksum::default(),
            flags: ROUTER_AND_SOLICITED,
            target: self.target.octets(),
        };
        let sum = ip.pseudo_header(ipv6::ICMP, payload_bytes) + Sum::of(message.as_bytes());
        message.checksum = (sum + Sum::of(&option)).checksum();
        [ip.as_bytes(), message.as_bytes(), &option].concat()
    }
}
