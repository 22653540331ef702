//! Every reason for which a packet goes no further.

use ferry_wire::packet;

macro_rules! reasons {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// Why a packet went no further.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[repr(u8)]
        pub enum Discard {
            $($(#[$doc])* $variant,)*
        }

        impl Discard {
            /// Every reason, so that `ALL[reason as usize] == reason`.
            pub const ALL: [Self; [$($name),*].len()] = [$(Self::$variant),*];

            /// The label that the reason is counted under.
            pub const fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

reasons! {
    /// A header is cut short, or its lengths contradict each other.
    Malformed = "malformed",
    NotIpv4 = "not_ipv4",
    /// The checksum of the IP header, or of an ICMP error, is wrong.
    BadChecksum = "bad_checksum",
    /// Only a first fragment has ports, so the rest could not find their slot.
    Fragment = "fragment",
    /// Not TCP, UDP, an ICMP echo, or an ICMP error about one of those.
    UnsupportedProtocol = "unsupported_protocol",
    /// The source or the destination is not one host.
    BadAddress = "bad_address",
    TtlExceeded = "ttl_exceeded",
    /// It belongs to no flow, and cannot open one.
    NoFlow = "no_flow",
    /// It is for a public port whose flow has another remote end.
    WrongRemote = "wrong_remote",
    /// It is another slot's: its switch did not yet know a public address, a forwarded port or a backend.
    WrongSlot = "wrong_slot",
    /// It is from outside, for an address that is not the tier's.
    ForeignAddress = "foreign_address",
    /// It is a stray from outside, and too many of those have been answered lately.
    RateLimited = "rate_limited",
    /// It is a ping to a VIP, which the tier answers itself.
    VipPing = "vip_ping",
    /// No service has that address and port.
    NoVip = "no_vip",
    /// The service has no backend that takes new connections.
    NoBackend = "no_backend",
    /// The client's address and port reach every backend of this service through other VIPs, and no other port was found for it.
    BackendClash = "backend_clash",
    /// It belongs to an unfinished handshake or query, whose backend no longer takes new connections.
    BackendRetired = "backend_retired",
    /// The service has its `max_flows`.
    VipFull = "vip_full",
    TableFull = "table_full",
    /// The slot has no public port that is free towards this remote end.
    PortsFull = "ports_full",
    /// Its tenant holds its `max_ports`.
    PortQuota = "port_quota",
    /// Its tenant has tried to open more than its `max_new_flows_per_s`.
    RateQuota = "rate_quota",
    /// It would open a NAT flow, and the NAT log's disk has stopped taking lines.
    NatLogStalled = "nat_log_stalled",
    /// The slot's last owner died, and this could be one of its flows.
    Quarantine = "quarantine",
    /// TCP flags that make no sense together.
    TcpFlags = "tcp_flags",
    /// A TCP sequence or acknowledgement number that the other end would not accept.
    TcpWindow = "tcp_window",
    /// It would begin a connection on the ports of one that it may not replace, or it answers a SYN for such a one.
    OldConnection = "old_connection",
    /// It is from a tenant whose route has been removed.
    RouteRemoved = "route_removed",
    /// It waited in a silent switch until its slot gave up on it, and its flow has ended.
    Late = "late",
    /// It is one tenant's ICMP error about another's flow.
    WrongSource = "wrong_source",
    /// It is a reply that has waited for so long that no clock can tell whether its flow had opened when it came.
    DoubtfulAge = "doubtful_age",
}

impl From<packet::Error> for Discard {
    fn from(error: packet::Error) -> Self {
        match error {
            packet::Error::Version => Self::NotIpv4,
            packet::Error::Truncated | packet::Error::Length | packet::Error::Extensions => Self::Malformed,
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_reason_is_explained_to_operators() {
        for reason in super::Discard::ALL {
            assert!(ferry_wire::reasons::explain(reason.name()).is_some(), "{reason:?}");
        }
    }
}
