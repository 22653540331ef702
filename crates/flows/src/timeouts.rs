//! How long each kind of flow may stay silent, in the units of a slot's clock.

use std::time::Duration;

use ferry_wire::config::{Connectionless, Timeouts};
use ferry_wire::packet::Protocol;

use crate::clock::Timeout;

/// For its late packets. After that only its port's hold-down is remembered.
const CLOSED_FLOW_LASTS: Duration = Duration::from_secs(2);

/// Flows that have one idle timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Tcp,
    Udp,
    DnsNtp,
    Echo,
}

impl Class {
    /// Those that have no handshake.
    pub const CONNECTIONLESS: [Self; 3] = [Self::Udp, Self::DnsNtp, Self::Echo];

    #[inline(always)]
    pub fn of(protocol: Protocol, server_port: u16) -> Self {
        match protocol {
            Protocol::Tcp => Self::Tcp,
            Protocol::Udp if matches!(server_port, 53 | 123) => Self::DnsNtp,
            Protocol::Udp => Self::Udp,
            Protocol::Icmp => Self::Echo,
        }
    }
}

/// One for each [`Class`].
pub type IdleTimeouts = [Timeout; 4];

pub fn idle_timeouts(tcp: Duration, Connectionless { udp, dns_ntp, icmp }: Connectionless) -> IdleTimeouts {
    [tcp, udp, dns_ntp, icmp].map(Timeout::at_least)
}

#[derive(Clone, Copy, Debug)]
pub struct Waits {
    pub idle: IdleTimeouts,
    pub transitory_ns: u64,
    pub closed_ns: u64,
    pub hold_down_ns: u64,
    pub inherited_ports_ns: u64,
}

impl Waits {
    pub fn new(timeouts: &Timeouts) -> Self {
        let ns = |wait: Duration| u64::try_from(wait.as_nanos()).unwrap_or(u64::MAX);
        Self {
            idle: idle_timeouts(timeouts.tcp_established, timeouts.connectionless()),
            transitory_ns: ns(timeouts.tcp_transitory),
            closed_ns: ns(timeouts.port_hold_down.min(CLOSED_FLOW_LASTS)),
            hold_down_ns: ns(timeouts.port_hold_down),
            inherited_ports_ns: ns(timeouts.inherited_ports),
        }
    }
}
