//! The load balancer's part of the configuration: VIPs and their backends.

mod validate;

use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};

use crate::Config;

/// A balanced service, for TCP and UDP alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vip {
    pub address: SocketAddrV4,
    pub backends: Vec<Backend>,
    /// Whether new connections avoid the backends that accept no TCP connection from the leader.
    #[serde(default)]
    pub health_check: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backend {
    pub address: SocketAddrV4,
    /// Its share of new connections. Open flows keep their backend whatever happens here.
    #[serde(default = "one")]
    pub weight: u16,
    #[serde(default)]
    pub state: BackendState,
}

impl Backend {
    /// One that is serving.
    pub const fn new(address: SocketAddrV4, weight: u16) -> Self {
        Self { address, weight, state: BackendState::Serving }
    }

    pub fn takes_new_connections(&self) -> bool {
        self.state == BackendState::Serving && self.weight > 0
    }
}

/// What becomes of a backend's connections. One that is taken off its VIP's list, or has no weight, is draining.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

impl Config {
    /// The backends whose health is checked. One that is behind several VIPs comes as often.
    pub fn checked_backends(&self) -> impl Iterator<Item = SocketAddrV4> {
        let checked = self.vips.iter().filter(|vip| vip.health_check);
        checked
            .flat_map(|vip| &vip.backends)
            .filter(|it| it.state != BackendState::Gone)
            .map(|backend| backend.address)
    }
}
