//! The part of the configuration that says how long flows last.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::validate::{Checked, within};

const MAX_TIMEOUT: Duration = Duration::from_hours(7 * 24);

/// How long a flow may stay silent, and a port is held down. An open flow keeps an idle timeout that is lowered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timeouts {
    /// RFC 4787 REQ-5.
    #[serde(with = "crate::duration")]
    pub udp: Duration,
    /// For a DNS or NTP lookup, from its last query (RFC 4787 REQ-5a). Stock resolvers wait up to ten seconds for an answer.
    #[serde(with = "crate::duration")]
    pub dns_ntp: Duration,
    /// RFC 5508 REQ-2.
    #[serde(with = "crate::duration")]
    pub icmp: Duration,
    /// RFC 5382 REQ-5.
    #[serde(with = "crate::duration")]
    pub tcp_established: Duration,
    /// While opening, or once both ends have sent a FIN. RFC 5382 REQ-5.
    #[serde(with = "crate::duration")]
    pub tcp_transitory: Duration,
    /// From a flow's end until its port may be used towards the same remote end. RFC 6888 REQ-8.
    #[serde(with = "crate::duration")]
    pub port_hold_down: Duration,
    /// How long a successor passes only those TCP segments from outside that prove their connection.
    #[serde(with = "crate::duration")]
    pub inherited_ports: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            udp: Duration::from_secs(120),
            dns_ntp: Duration::from_secs(10),
            icmp: Duration::from_secs(60),
            tcp_established: Duration::from_mins(124),
            tcp_transitory: Duration::from_mins(4),
            port_hold_down: Duration::from_secs(120),
            inherited_ports: Duration::from_secs(120),
        }
    }
}

impl Timeouts {
    pub fn connectionless(&self) -> Connectionless {
        Connectionless { udp: self.udp, dns_ntp: self.dns_ntp, icmp: self.icmp }
    }
}

/// The timeouts of flows that have no handshake. A successor must wait these out, or it would take an old flow for a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Connectionless {
    #[serde(with = "crate::duration")]
    pub udp: Duration,
    #[serde(with = "crate::duration")]
    pub dns_ntp: Duration,
    #[serde(with = "crate::duration")]
    pub icmp: Duration,
}

impl Connectionless {
    /// What a successor must allow for if a worker of format 8 may have had its slot. That keeps a busy lookup for as long as
    /// other UDP, and its table does not say which backends may answer late for another VIP.
    pub fn of_format_8(self, hold_down: Duration) -> Self {
        Self { dns_ntp: self.dns_ntp.max(self.udp).max(hold_down), ..self }
    }

    /// The longer of each.
    pub fn max(self, other: Self) -> Self {
        Self {
            udp: self.udp.max(other.udp),
            dns_ntp: self.dns_ntp.max(other.dns_ntp),
            icmp: self.icmp.max(other.icmp),
        }
    }
}

impl Connectionless {
    pub fn validate(&self) -> Checked {
        [("udp", self.udp), ("dns_ntp", self.dns_ntp), ("icmp", self.icmp)]
            .into_iter()
            .try_for_each(|(field, timeout)| within(field, timeout, Duration::ZERO..=MAX_TIMEOUT))
    }
}

impl Timeouts {
    pub fn validate(&self) -> Checked {
        let (shortest, longest) = (Duration::from_millis(100), MAX_TIMEOUT);
        within("udp", self.udp, shortest..=longest)?;
        within("dns_ntp", self.dns_ntp, shortest..=longest)?;
        within("icmp", self.icmp, shortest..=longest)?;
        within("tcp_established", self.tcp_established, shortest..=longest)?;
        within("tcp_transitory", self.tcp_transitory, shortest..=longest)?;
        within("port_hold_down", self.port_hold_down, Duration::ZERO..=longest)?;
        within("inherited_ports", self.inherited_ports, Duration::ZERO..=longest)
    }
}
