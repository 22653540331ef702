//! How VIPs are watched: the health checks that the leader hands out, what workers report, and what an operator is shown.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{BackendId, HealthCheck, ServicePort, Vip, VipId};
use crate::{Config, TenantId};

/// One health check that a worker is to make now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckOrder {
    pub backend: BackendId,
    /// None for a backend on `edge.backends_vni`.
    pub tenant: Option<TenantId>,
    pub check: HealthCheck,
}

/// What came of one health check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckResult {
    Passed,
    Reset,
    TimedOut,
    NoRoute,
    NotHttp,
    Status(u16),
    /// It timed out after its slot had moved, so another worker may have had the answer.
    TimedOutAfterMove,
    /// This worker has had an answer to another's check.
    AnsweredAfterMove,
}

impl fmt::Display for CheckResult {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Passed => f.write_str("passed"),
            Self::Reset => f.write_str("connection refused or reset"),
            Self::TimedOut | Self::TimedOutAfterMove => f.write_str("no answer"),
            Self::AnsweredAfterMove => f.write_str("interrupted by a move"),
            Self::NoRoute => f.write_str("no route"),
            Self::NotHttp => f.write_str("the answer is not HTTP"),
            Self::Status(status) => write!(f, "HTTP status {status}"),
        }
    }
}

/// What a worker tells the leader about the VIPs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum VipNews {
    Checked(Vec<(BackendId, CheckResult)>),
    /// For each [held port](crate::table::RoutingTable::held_ports) of its slots, whether that can be released.
    HeldPorts(Vec<(std::net::SocketAddrV4, bool)>),
    /// The [former ports](super::FormerPort) of which it has seen a balanced UDP flow or stream since its last such report.
    Streaming(Vec<std::net::SocketAddrV4>),
    /// The flows that it has opened, and the packets that it has refused, since its last such report.
    Counted {
        opened: Vec<(BackendId, u64)>,
        refused: Vec<(VipId, u64)>,
    },
    /// The draining backends of which it has seen a flow since its last such report. It sends this only while the table
    /// [has many](crate::table::RoutingTable::has_many_left_out) that were left out. Since format 8.
    Draining(Vec<SocketAddr>),
    /// A held port, and all the senders that keep it from being released. Since format 8.
    HeldFor(std::net::SocketAddrV4, Vec<std::net::SocketAddrV4>),
    /// How many of all its flows are of one protocol at its largest VIP that has no `max_flows`. Since format 9.
    Largest {
        flows: u64,
        of: u64,
    },
    /// In place of `Streaming`, which does not say whose ports they are. Since format 10.
    StreamingPorts(Vec<ServicePort>),
    /// The same for `Draining`.
    DrainingPorts(Vec<ServicePort>),
}

/// A VIP as the leader sees it. The counts begin again with each leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VipStatus {
    pub config: Vip,
    /// Packets that were refused a flow or a backend.
    pub refused_total: u64,
    /// Whether it still refuses UDP, because its port was the NAT pool's and an earlier flow's server may be sending to it.
    #[serde(default)]
    pub udp_held_down: bool,
    /// In the order of `config.backends`.
    pub backends: Vec<BackendStatus>,
}

impl VipStatus {
    /// How many backends take new connections, and pass their health checks.
    pub fn healthy_backends(&self) -> usize {
        let both = self.config.backends.iter().zip(&self.backends);
        both.filter(|(backend, status)| backend.takes_new_connections() && status.up).count()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BackendStatus {
    #[schema(value_type = String, example = "172.16.0.2:8443")]
    pub address: SocketAddr,
    /// False only while it fails its health checks.
    pub up: bool,
    /// The result of its latest health check, in words.
    pub last_check: Option<String>,
    /// Flows that were opened to it.
    pub connections_total: u64,
}

impl Config {
    /// One round of health checks.
    pub fn check_orders(&self) -> impl Iterator<Item = CheckOrder> {
        self.vips.iter().flat_map(|vip| {
            let tenant = self.tenant_of(vip);
            vip.checks().map_while(move |(backend, check)| {
                Some(CheckOrder { backend, tenant: tenant?, check: check.clone() })
            })
        })
    }
}
