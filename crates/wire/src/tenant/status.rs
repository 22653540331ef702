//! What each named tenant uses: as a worker reports it, and as the leader shows it.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::format::is_default;
use crate::table::Version;
use crate::{Incarnation, TenantId};

/// One tenant, in one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub tenant: TenantId,
    pub ports: u32,
    /// The new flows that it has been refused since the worker's last report.
    pub refused: u32,
}

/// What a worker reports beside each tenant's [`Usage`]. Since format 9.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// How many slots the worker has.
    pub slots: u32,
    /// For each tenant that uses addresses of its own, the percentage of their ports that it has in its fullest slot.
    #[serde(with = "crate::fixed")]
    pub fullest_slots: Vec<(TenantId, u8)>,
    /// The tenants' own addresses on which it has other tenants' UDP flows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub used_by_others: Vec<Ipv4Addr>,
    /// The version of the table with which the count began. It is 0 while no address is
    /// [handed over](crate::table::RoutingTable::handed_over).
    #[serde(default, skip_serializing_if = "is_default")]
    pub began_in: Version,
}

/// The leader's answer to a worker's [`Counts`]. Since format 9.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub incarnation: Incarnation,
    /// The tenants that hold all the ports of their quota in the tier as a whole, each with that quota.
    #[serde(with = "crate::fixed")]
    pub at_quota: Vec<(TenantId, u32)>,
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
    /// On how many slots its flows lie, if it is folded onto a few.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub home_slots: Option<u32>,
    pub ports_used: u64,
    pub max_ports: Option<u32>,
    /// The percentage of its own addresses' ports that it uses in its fullest slot. None if it has no address of its own, or
    /// until the upgrade to format 9 is finalized.
    #[serde(default)]
    pub fullest_slot_percent: Option<u8>,
    /// The new flows that it has been refused, for any reason.
    pub refused: u64,
}
