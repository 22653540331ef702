//! What a packet says about its flow, and the four ways in which it can cross the tier.

use std::net::SocketAddrV4;

use ferry_wire::packet::Protocol;
use ferry_wire::{Network, Side};
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes};

use crate::timeouts::Class;

/// What a packet says about its flow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Key {
    pub tuple: Tuple,
    pub kind: Kind,
    pub way: Way,
    /// Where it came from.
    pub network: Network,
}

impl Key {
    /// A backend's packets do not show their VIP's port, so all their UDP counts as ordinary.
    pub fn class(&self) -> Class {
        let server_port = match self.way {
            Way::FromTenant | Way::ToVip => self.tuple.destination.port(),
            Way::ToPublic => self.tuple.source.port(),
            Way::FromBackend => 0,
        };
        Class::of(self.kind.protocol(), server_port)
    }
}

/// An echo's identifier stands for the port of the end that asks. The other port is 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tuple<End = SocketAddrV4> {
    pub source: End,
    pub destination: End,
}

impl<End> Tuple<End> {
    #[inline]
    pub fn map<T>(self, mut change: impl FnMut(End) -> T) -> Tuple<T> {
        Tuple { source: change(self.source), destination: change(self.destination) }
    }

    #[inline]
    pub fn reversed(self) -> Self {
        Self { source: self.destination, destination: self.source }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Immutable, IntoBytes, KnownLayout, TryFromBytes,
)]
#[repr(u8)]
pub enum Kind {
    NatTcp,
    BalancedTcp,
    NatUdp,
    BalancedUdp,
    NatEcho,
}

impl Kind {
    #[inline]
    pub fn new(protocol: Protocol, way: Way) -> Self {
        let [nat, balanced] = match protocol {
            Protocol::Tcp => [Self::NatTcp, Self::BalancedTcp],
            Protocol::Udp => [Self::NatUdp, Self::BalancedUdp],
            Protocol::Icmp => [Self::NatEcho; 2],
        };
        std::hint::select_unpredictable(way.is_nat(), nat, balanced)
    }

    #[inline]
    pub fn is_nat(self) -> bool {
        matches!(self, Self::NatTcp | Self::NatUdp | Self::NatEcho)
    }

    #[inline]
    pub fn protocol(self) -> Protocol {
        match self {
            Self::NatTcp | Self::BalancedTcp => Protocol::Tcp,
            Self::NatUdp | Self::BalancedUdp => Protocol::Udp,
            Self::NatEcho => Protocol::Icmp,
        }
    }
}

/// How a packet crosses the tier. The four come in no order that a processor could predict, so the
/// packet path tells them apart by tables and not by branches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    FromTenant,
    ToPublic,
    ToVip,
    FromBackend,
}

impl Way {
    #[inline]
    pub fn is_nat(self) -> bool {
        matches!(self, Self::FromTenant | Self::ToPublic)
    }

    #[inline]
    pub fn is_from_client(self) -> bool {
        matches!(self, Self::FromTenant | Self::ToVip)
    }

    #[inline]
    pub fn opposite(self) -> Self {
        match self {
            Self::FromTenant => Self::ToPublic,
            Self::ToPublic => Self::FromTenant,
            Self::ToVip => Self::FromBackend,
            Self::FromBackend => Self::ToVip,
        }
    }

    #[inline]
    pub fn entry(self) -> Side {
        match self {
            Self::FromTenant => Side::Tenants,
            Self::ToPublic | Self::ToVip => Side::Outside,
            Self::FromBackend => Side::Backends,
        }
    }
}
