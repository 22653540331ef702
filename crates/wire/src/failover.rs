//! What the status says while the leader holds a failover back.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Identity, InstanceId};

/// Instances that are out of reach, and keep their slots and flows for now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailoverHold {
    pub instances: Vec<InstanceId>,
    pub reason: HoldReason,
    /// How long until they fail over, if nothing changes. None while no other instance could take their slots.
    pub remaining_s: Option<u64>,
}

/// Why a failover is held back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    /// Most instances fell silent together, so the network is the likelier cause.
    Outage,
    /// No other instance can take their slots.
    NoSuccessor,
}

impl fmt::Display for FailoverHold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.instances[..] {
            [id] => write!(f, "failover is held back for instance {id}")?,
            _ => write!(f, "failover is held back for {} instances", self.instances.len())?,
        }
        if self.reason == HoldReason::Outage {
            write!(f, ": most instances fell silent together, so the network is the likelier cause")?;
        }
        match self.remaining_s {
            Some(seconds) => write!(f, "; it goes ahead in {seconds} s"),
            None => write!(f, "; no other instance can take the slots"),
        }
    }
}

/// A node that reports to these coordinators, and takes no orders from them. It may be serving.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct ForeignNode {
    /// Such as `switch 2`, or `worker 3.0` for the first thread of instance 3.
    pub node: String,
    pub identity: Identity,
    /// None until it has said.
    #[schema(value_type = Option<String>)]
    pub address: Option<SocketAddr>,
}
