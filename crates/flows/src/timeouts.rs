//! How long each kind of flow may stay silent, in the units of a slot's clock.

use std::time::Duration;

use ferry_wire::config::{Connectionless, Timeouts};
use ferry_wire::packet::Protocol;

use crate::clock::{Deadline, Timeout};
use crate::queries::Queries;

/// For its late packets. After that only its port's hold-down is remembered.
const CLOSED_FLOW_LASTS: Duration = Duration::from_secs(2);
/// The part of an answered query's hold-down that is never waived. Nearly all late copies come within it.
const LEAST_HOLD_DOWN_NS: u64 = 20_000_000_000;

/// Those of DNS and NTP.
#[inline(always)]
pub fn is_query_port(port: u16) -> bool {
    matches!(port, 53 | 123)
}

/// Until when a UDP server may send again for a flow that timed out at `ended`. An owner guards against that, and so does
/// its successor.
pub fn stream_may_resume_until(ended: Deadline, timeout_ns: u64) -> Deadline {
    Deadline::after(ended.as_ns(), timeout_ns)
}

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
            Protocol::Udp if is_query_port(server_port) => Self::DnsNtp,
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
    /// How long a flow of queries lasts, whose port gives it this `timeout`.
    pub fn for_queries(&self, queries: Queries, timeout: Timeout) -> u64 {
        let ends_early = !queries.is_lookup() && queries.is_brief();
        if ends_early { timeout.min(self.idle[Class::DnsNtp as usize]) } else { timeout }.as_ns()
    }

    /// How much of an answered query's hold-down a slot may waive when it has no other port.
    pub fn waivable_hold_down_ns(&self) -> u64 {
        self.hold_down_ns.saturating_sub(LEAST_HOLD_DOWN_NS)
    }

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
