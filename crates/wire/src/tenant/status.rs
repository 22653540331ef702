//! What each named tenant uses: as a worker reports it, and as the leader shows it.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::TenantId;

/// One tenant, in one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub tenant: TenantId,
    pub ports: u32,
    /// The new flows that its quotas have refused since the worker's last report.
    pub refused: u32,
}

/// One tenant, in the whole tier. The counts are some seconds old.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantStatus {
    pub name: String,
    pub vni: u32,
    /// How many routes it has.
    pub routes: usize,
    /// Its own addresses. With none, it uses the shared ones.
    #[schema(value_type = Vec<String>)]
    pub public: Vec<Ipv4Addr>,
    /// How many of those are retired, and take no new flows.
    #[serde(default)]
    pub retired_addresses: usize,
    pub ports_used: u64,
    pub max_ports: Option<u32>,
    /// The new flows that its quotas have refused since this coordinator last began to hear the workers' reports.
    pub refused: u64,
}
