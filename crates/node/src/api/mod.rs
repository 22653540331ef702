//! The operator's HTTPS API: JSON under `/v1`, described at `/openapi.json`.

mod asker;
mod auth;
mod bounds;
mod client;
mod confirmation;
mod crowding;
mod endpoint;
mod failure;
mod handler;
mod keys;
mod looking;
mod page;
mod port_search;
mod relay;
#[cfg(test)]
mod repeat_tests;
pub mod roll;
mod routes;
mod server;
mod survey;
mod tenants;
#[cfg(test)]
mod tests;
mod traffic;
mod unconfirmed;
mod upgrade;
mod viewers;
mod vips;

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::ConfigFile;
use ferry_wire::api::OldTier;
use ferry_wire::config::Connectionless;
pub use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::asker::Question;
pub use self::client::{Client, Error};
use self::endpoint::Endpoint;
pub use self::keys::KeySources;
pub(crate) use self::page::address as page_address;
pub use self::server::Server;
pub use self::traffic::Trace;

const IDEMPOTENCY_KEY: &str = "idempotency-key";
const NO_SUCH_PATH: &str = "no such path; see /openapi.json";
/// How long a coordinator looks for a leader before it says that there is none.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// A coordinator serves the API on the port after the one at which nodes reach it.
pub(crate) fn address_of(coordinator: SocketAddr) -> SocketAddr {
    SocketAddr::new(coordinator.ip(), port_of(coordinator.port()))
}

pub(crate) fn port_of(coordinator: u16) -> u16 {
    coordinator.saturating_add(1)
}

/// A new tier.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Founding {
    /// It has the keys of the configuration file.
    #[schema(value_type = Object)]
    config: ConfigFile,
    old_tier: OldTier,
    /// The old tier's `udp`, `dns_ntp` and `icmp`, where they were longer than those of `config`.
    #[serde(default)]
    #[schema(value_type = Object)]
    old_timeouts: Connectionless,
}

/// A new configuration. Both have the keys of the configuration file.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Reconfiguration {
    /// If given, nothing changes unless this is still the configuration. A `revision` in `config` does the same.
    #[schema(value_type = Option<Object>)]
    expect: Option<ConfigFile>,
    #[schema(value_type = Object)]
    config: ConfigFile,
    /// Make the change even if it would drop live traffic. Without this, that gets 409.
    #[serde(default)]
    force: bool,
    /// Who makes the change, for the history. It is not checked.
    #[serde(default)]
    #[schema(max_length = 64)]
    author: Option<String>,
}

fn fresh_key() -> String {
    format!("{:032x}", u128::from_le_bytes(crate::keys::random()))
}
