//! Looking into live workers, to find or kill flows or to audit the tier: what they are asked, and what comes of it.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes};

use crate::config::TakenPorts;
use crate::failover::ForeignNode;
use crate::packet::Protocol;
use crate::selector::Selector;
use crate::table::Version;
use crate::tenant::Name;
use crate::trace::{Ingress, Probe, Translation};
use crate::{Incarnation, Owner, SlotId};

/// From a coordinator to a worker or a switch. Only a kill changes anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Which slots do you take for your own?
    Claims,
    /// Look at some of this slot's records, from position `from`. The first is 0.
    Walk {
        slot: SlotId,
        from: u32,
        purpose: Purpose,
        /// A listing may leave out the flows that have none of these. A build of format 7 does not.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        only: Option<Arc<TakenPorts>>,
    },
    /// To a switch: where would you send this packet? Since format 9.
    Steer(Box<Probe>),
    /// What would you do with this packet, which comes `from` the network of this number? Since format 9.
    Translate { slot: SlotId, from: u32, probe: Box<Probe> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Find(Wanted),
    CheckPorts,
    /// Count the selected flows, and describe so many of them at most.
    List(Selector, u32),
    /// End the selected flows.
    Kill(Selector),
}

/// Why the tier ended a flow that had neither closed nor been idle for its timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// By `ferry flow kill`, or by the removal of its backend or VIP.
    Killed,
    BackendGone,
    RouteRemoved,
    /// Its backend was draining, and had stopped answering.
    Unanswered,
    /// It seemed idle, but a silent switch may have had its packets. Since format 9.
    GivenUp,
}

impl Cause {
    /// Every cause, in order, with the label that it is counted under.
    pub const ALL: [(Self, &str); 5] = [
        (Self::Killed, "killed"),
        (Self::BackendGone, "backend_gone"),
        (Self::RouteRemoved, "route_removed"),
        (Self::Unanswered, "unanswered"),
        (Self::GivenUp, "given_up"),
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Of the client, or else what Ferry chose for it: a public port, or a backend.
    #[schema(value_type = String, example = "203.0.113.7:40112")]
    pub address: SocketAddr,
    /// Of one more of the flow's ends.
    #[schema(value_type = Option<String>, example = "192.0.2.1:443")]
    pub remote: Option<SocketAddr>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub incarnation: Incarnation,
    pub version: Version,
    pub sight: Sight,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sight {
    Claims(Vec<SlotId>),
    Walked(Step),
    /// The slot is not this worker's.
    NotHere,
    /// With the number of the packet's network. Since format 9, as are the next two.
    Steered(Box<Ingress>, u32),
    NoSuchTenant,
    Translated(Box<Translation>),
}

/// What one step of a walk came across.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// Where to go on, unless the slot has no more records.
    pub next: Option<u32>,
    pub records: u32,
    /// How many flows were selected.
    pub matched: u32,
    pub flows: Vec<FlowState>,
    pub conflicts: Vec<Conflict>,
}

/// The part of a flow that never changes. An echo's identifier stands for the client's port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Ends {
    pub protocol: Protocol,
    /// Who opened the flow: a tenant, or a client of a VIP.
    #[schema(value_type = String)]
    pub client: SocketAddr,
    /// Whom the client addressed: a remote end, or a VIP.
    #[schema(value_type = String)]
    pub server: SocketAddr,
    /// What Ferry chose: a public address and port, or a backend.
    #[schema(value_type = String)]
    pub mapping: SocketAddr,
    /// The tenant that its inside end belongs to, if that has a name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub tenant: Option<Name>,
    /// Whether its client is a host on `edge.backends_vni`, which may have the same address as a tenant's host.
    #[serde(default, skip_serializing_if = "crate::format::is_default")]
    pub from_backend: bool,
}

impl fmt::Display for Ends {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} from {} to {}", self.protocol, self.client, self.server)?;
        if self.from_backend {
            write!(f, ", of a host on the backends' network")?;
        }
        self.tenant.map_or(Ok(()), |name| write!(f, ", of the tenant {name}"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FlowState {
    pub ends: Ends,
    /// Whether the mapping is a backend, and not a public port.
    pub balanced: bool,
    /// None unless it is TCP.
    pub phase: Option<Phase>,
    /// Until it is forgotten, if no more packets come.
    pub expires_in_ms: u64,
}

/// How far a TCP connection has got.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    Immutable,
    IntoBytes,
    KnownLayout,
    TryFromBytes,
)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Phase {
    #[default]
    SynSent,
    SynReceived,
    Established,
    /// The client has sent its FIN, and the server has not.
    ClientFinished,
    ServerFinished,
    /// Both have sent their FINs, and one is not yet acknowledged.
    Closing,
    /// By two acknowledged FINs, or a reset.
    Closed,
    /// The client has sent a reset after data that the server has yet to acknowledge.
    ClientReset,
    ServerReset,
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Conflict {
    /// A worker serves a slot that the log gives to another.
    SecondOwner { slot: SlotId, owner: Owner, claimant: Owner },
    /// The log gives a slot to a worker that does not have it.
    Unserved { slot: SlotId, owner: Owner },
    /// A flow's public port does not lead back to it: it leads to `other`, or is thought to be free.
    SharedPort { slot: SlotId, flow: Ends, other: Option<Ends> },
    /// A flow has a public port that another slot may hand out.
    ForeignPort { slot: SlotId, flow: Ends, belongs_to: SlotId },
}

impl Conflict {
    pub fn slot(&self) -> SlotId {
        let (Self::SecondOwner { slot, .. }
        | Self::Unserved { slot, .. }
        | Self::SharedPort { slot, .. }
        | Self::ForeignPort { slot, .. }) = *self;
        slot
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FoundFlow {
    pub owner: Owner,
    pub slot: SlotId,
    pub flow: FlowState,
}

/// What a search or an audit came to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    /// What a search found, up to a thousand, or as many as a listing asked for.
    pub flows: Vec<FoundFlow>,
    /// How many flows a listing selected or a kill ended, whether or not they are in `flows`.
    #[serde(default)]
    pub matched: u64,
    /// What an audit found, up to a thousand.
    pub conflicts: BTreeSet<Conflict>,
    pub slots_seen: u32,
    pub records_seen: u64,
    /// These were moving, had no living owner, or were not reached in time. Ask again for them.
    pub unseen: Vec<SlotId>,
    /// The workers that did not answer.
    pub silent: BTreeSet<Owner>,
    /// These are of another tier or history, and may be serving the same addresses.
    pub foreign: BTreeSet<ForeignNode>,
}

impl Purpose {
    /// How many flows its survey describes at most.
    pub fn most_flows(self) -> usize {
        if let Self::List(_, most) = self { most as usize } else { Survey::MAX_FINDINGS }
    }

    /// Whether its survey goes through every slot, however much it has found.
    pub fn is_exhaustive(self) -> bool {
        matches!(self, Self::List(..) | Self::Kill(_))
    }
}

impl Survey {
    pub const MAX_FINDINGS: usize = 1000;

    /// The most flows that one listing describes.
    pub const MAX_LISTED: u32 = 100_000;

    pub fn add_findings(
        &mut self,
        purpose: Purpose,
        flows: impl IntoIterator<Item = FoundFlow>,
        conflicts: impl IntoIterator<Item = Conflict>,
    ) {
        self.flows.extend(flows.into_iter().take(purpose.most_flows().saturating_sub(self.flows.len())));
        self.conflicts
            .extend(conflicts.into_iter().take(Self::MAX_FINDINGS.saturating_sub(self.conflicts.len())));
    }
}
