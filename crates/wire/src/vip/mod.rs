//! The load balancer's part of the configuration: VIPs, their backends and their health checks.

mod announce;
mod bloom_filter;
mod edit;
mod former_backends;
mod former_ports;
mod former_protocols;
mod name;
mod ranks;
mod service_ports;
mod taken_ports;
mod validate;
mod watch;

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;
use std::time::SystemTime;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::edit::{Patch, VipEdit, VipRemoval, apply_patch};
pub use self::former_backends::FormerBackends;
pub use self::former_ports::{FormerPort, PortRole};
pub use self::name::VipName;
pub use self::ranks::KeptRanks;
pub use self::service_ports::{FIRST_EPHEMERAL_PORT, ServicePort};
pub use self::taken_ports::TakenPorts;
pub use self::watch::{BackendStatus, CheckOrder, CheckResult, VipNews, VipStatus};
use crate::Config;
use crate::format::is_default;
use crate::packet::Protocol;

/// A balanced service. Two may have the same address, if one is for TCP and the other for UDP.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Vip {
    #[schema(value_type = String, example = "198.51.100.1:443")]
    pub address: SocketAddr,
    #[serde(default, skip_serializing_if = "is_default")]
    pub protocol: VipProtocol,
    /// The tenant whose hosts the backends are. Without one, they are on `edge.backends_vni`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub affinity: Affinity,
    /// The most flows that it may have in the whole tier. Each slot enforces an equal part of this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_flows: Option<u64>,
    pub backends: Vec<Backend>,
    /// Whether new connections avoid the backends that accept no TCP connection through the tunnel.
    #[serde(default)]
    pub health_check: bool,
    /// Another kind of check than that. It turns the checks on by itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub health: Option<HealthCheck>,
}

impl Vip {
    /// One for TCP and UDP, with no affinity, limit or health check.
    pub fn new(address: SocketAddr, backends: Vec<Backend>) -> Self {
        Self {
            address,
            protocol: VipProtocol::Both,
            tenant: None,
            affinity: Affinity::None,
            max_flows: None,
            backends,
            health_check: false,
            health: None,
        }
    }

    /// How its backends are checked, if they are.
    pub fn check(&self) -> Option<&HealthCheck> {
        self.health.as_ref().or(self.health_check.then_some(&HealthCheck { port: None, http: None }))
    }

    fn checks(&self) -> impl Iterator<Item = (BackendId, &HealthCheck)> {
        let present = self.backends.iter().filter(|it| it.state != BackendState::Gone);
        present.map_while(|backend| Some((self.id_of(backend), self.check()?)))
    }

    pub fn id(&self) -> VipId {
        VipId { address: self.address, protocol: self.protocol }
    }

    /// Whether the two would take some of the same connections.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.address == other.address
            && self.protocol.each().iter().any(|it| other.protocol.each().contains(it))
    }

    pub fn id_of(&self, backend: &Backend) -> BackendId {
        BackendId { vip: self.id(), address: backend.address }
    }
}

/// What tells a VIP from all others. It is written `198.51.100.1:53`, or `198.51.100.1:53/udp` if it has one protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VipId {
    pub address: SocketAddr,
    pub protocol: VipProtocol,
}

impl fmt::Display for VipId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.protocol {
            VipProtocol::Both => write!(f, "{}", self.address),
            protocol => write!(f, "{}/{protocol}", self.address),
        }
    }
}

/// One backend of one VIP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BackendId {
    pub vip: VipId,
    pub address: SocketAddr,
}

/// The protocols in which a VIP takes new connections.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum VipProtocol {
    #[default]
    Both,
    Tcp,
    Udp,
}

impl VipProtocol {
    pub fn union(self, other: Self) -> Self {
        if self == other { self } else { Self::Both }
    }

    pub fn singles(self) -> impl Iterator<Item = Self> {
        [Self::Tcp, Self::Udp].into_iter().filter(move |&one| self.union(one) == self)
    }

    pub fn each(self) -> &'static [Protocol] {
        match self {
            Self::Both => &[Protocol::Tcp, Protocol::Udp],
            Self::Tcp => &[Protocol::Tcp],
            Self::Udp => &[Protocol::Udp],
        }
    }
}

/// Which new connections get the same backend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Affinity {
    /// Each connection is balanced by itself.
    #[default]
    None,
    /// All from one client address, at this VIP and at any other with the same affinity, backend hosts and weights.
    ClientIp,
}

/// A TCP connection that an instance opens to each backend, through the tunnel.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct HealthCheck {
    /// By default, the backend's own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub port: Option<u16>,
    /// A path to GET. The check then passes only with a status from 200 to 399.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
}

impl HealthCheck {
    /// Where the check of this backend connects to.
    pub fn target(&self, backend: SocketAddr) -> SocketAddr {
        SocketAddr::new(backend.ip(), self.port.unwrap_or(backend.port()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Backend {
    #[schema(value_type = String, example = "172.16.0.2:8443")]
    pub address: SocketAddr,
    /// Its share of new connections. Open flows keep their backend whatever happens here.
    #[serde(default = "one")]
    pub weight: u16,
    #[serde(default)]
    pub state: BackendState,
    /// When the leader makes a draining backend gone.
    #[serde(default, with = "crate::date", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, example = "2030-01-01T12:00:00Z")]
    pub drain_until: Option<SystemTime>,
}

impl Backend {
    /// One that is serving.
    pub const fn new(address: SocketAddr, weight: u16) -> Self {
        Self { address, weight, state: BackendState::Serving, drain_until: None }
    }

    pub fn takes_new_connections(&self) -> bool {
        self.state == BackendState::Serving && self.weight > 0
    }

    /// Has its connections ended.
    pub fn make_gone(&mut self) {
        (self.state, self.drain_until) = (BackendState::Gone, None);
    }
}

/// What becomes of a backend's connections. One that is taken off its VIP's list, or has no weight, is draining.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BackendState {
    #[default]
    Serving,
    /// It gets no new connections, and keeps those that it still answers.
    Draining,
    /// It gets no new connections, and those that it had are ended.
    Gone,
}

fn one() -> u16 {
    1
}

/// A command line has the same words as a file.
macro_rules! words {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(f)
            }
        }

        impl FromStr for $name {
            type Err = serde::de::value::Error;

            fn from_str(word: &str) -> Result<Self, Self::Err> {
                Self::deserialize(word.into_deserializer())
            }
        }
    )*};
}

words!(VipProtocol, Affinity, BackendState);

impl Config {
    /// The backends whose health is checked, each with its check.
    pub fn checks(&self) -> impl Iterator<Item = (BackendId, &HealthCheck)> {
        self.vips.iter().flat_map(Vip::checks)
    }
}
