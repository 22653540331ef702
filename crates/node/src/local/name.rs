//! The names of a tier's processes.

use std::fmt;

use ferry_wire::{CoordinatorId, InstanceId, NodeId, Owner, SwitchId};
use serde::{Deserialize, Serialize};

/// A process of the tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Process {
    Log(u8),
    Coordinator(CoordinatorId),
    Switch(SwitchId),
    Instance(InstanceId),
}

impl From<NodeId> for Process {
    fn from(node: NodeId) -> Self {
        match node {
            NodeId::Coordinator(id) => Self::Coordinator(id),
            NodeId::Switch(id) => Self::Switch(id),
            NodeId::Worker(id) => Self::Instance(id.instance()),
        }
    }
}

impl From<Owner> for Process {
    fn from(owner: Owner) -> Self {
        Self::Instance(owner.worker.instance())
    }
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log(id) => write!(f, "log-{id}"),
            Self::Coordinator(id) => write!(f, "coordinator-{id}"),
            Self::Switch(id) => write!(f, "switch-{id}"),
            Self::Instance(id) => write!(f, "instance-{id}"),
        }
    }
}
