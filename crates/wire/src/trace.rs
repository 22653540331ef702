//! Asking what would become of a packet. A switch says where it would send it, and the slot's owner tries it on a copy of the slot.
//! Nothing is sent or changed. All of this is since format 9.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::packet::build::{IpPacket, Transport};
use crate::packet::{Protocol, tcp};
use crate::{Side, SlotId};

/// A query for the root's name servers, with the identifier 1.
const DNS_QUERY: &[u8] = &[0, 1, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1];

/// A packet to trace. It is the first of its flow, unless that flow is open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Probe {
    /// The tenant whose VNI it comes in, if it is from inside. By default, `default`.
    #[serde(default)]
    pub tenant: Option<String>,
    /// By default it is from inside if a route leads to its source there, and else from outside if it is for one of the tier's addresses.
    #[serde(default)]
    #[schema(value_type = Option<String>, example = "outside")]
    pub from: Option<Side>,
    /// The host that sends it to a switch. By default, one that may.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub peer: Option<IpAddr>,
    /// With `icmp` it is an echo request, whose identifier is the source's port.
    pub protocol: Protocol,
    #[schema(value_type = String, example = "10.0.0.2:40000")]
    pub source: SocketAddr,
    #[schema(value_type = String, example = "192.0.2.1:443")]
    pub destination: SocketAddr,
}

/// What a switch would do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Ingress {
    pub hop: Hop,
    /// None if the switch would drop it.
    pub slot: Option<SlotId>,
    /// Why it would.
    pub reason: Option<String>,
}

/// Where a packet enters or leaves the tier.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hop {
    #[schema(value_type = String)]
    pub side: Side,
    /// None unless the side is the tenants'.
    pub tenant: Option<String>,
    pub vni: u32,
    /// The longest route to the packet's host on this side.
    #[schema(value_type = Option<String>)]
    pub route: Option<IpNet>,
    /// The peer that it comes from, or the next hop that it goes to.
    #[schema(value_type = Option<String>)]
    pub via: Option<IpAddr>,
}

/// What the slot's owner would do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Translation {
    /// None if it has no flow, and would get none.
    pub mapping: Option<Mapping>,
    /// None unless it would leave the tier.
    pub egress: Option<Hop>,
    /// Why it would not.
    pub reason: Option<String>,
    /// Whether its sender would then get a reset, an ICMP error, or the answer to its ping.
    pub answered: bool,
}

/// The addresses and ports with which a packet leaves.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Mapping {
    #[schema(value_type = String)]
    pub source: SocketAddr,
    #[schema(value_type = String)]
    pub destination: SocketAddr,
    /// The flow is not open yet. Other new flows may then take this public port first.
    pub is_new: bool,
}

impl Probe {
    /// What a client would send first. Ports 53 and 123 get a query, since a lookup has rules of its own.
    pub fn packet(&self) -> Vec<u8> {
        let syn = Transport::Tcp {
            flags: tcp::Flags::SYN,
            sequence: 1,
            acknowledgement: 0,
            window: u16::MAX,
            window_scale: None,
        };
        // Version 4, from a client.
        let ntp_query = [&[0x23][..], &[0; 47]].concat();
        let (transport, payload) = match (self.protocol, self.destination.port()) {
            (Protocol::Tcp, _) => (syn, &[][..]),
            (Protocol::Udp, 53) => (Transport::Udp, DNS_QUERY),
            (Protocol::Udp, 123) => (Transport::Udp, &ntp_query[..]),
            (Protocol::Udp, _) => (Transport::Udp, &[][..]),
            (Protocol::Icmp, _) => (Transport::EchoRequest, &[][..]),
        };
        IpPacket { source: self.source, destination: self.destination, transport, payload }.to_vec()
    }
}
