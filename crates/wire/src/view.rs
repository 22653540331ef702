//! The leader's view of the slots, for programs and for the page.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::{ForeignNode, Operation, Status};
use crate::log::Abort;
use crate::table::Version;
use crate::{Epoch, InstanceId, Owner};

/// Who owns each slot, as the log has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SlotMap {
    #[schema(value_type = u64)]
    pub version: Version,
    /// All that are not fenced, spares too. A worker's number is 16 times its instance's, plus its thread's.
    pub workers: Vec<Owner>,
    /// In the order of their numbers, from 0.
    pub slots: Vec<SlotStatus>,
    /// These are of another tier or history, and may be serving any slot.
    pub foreign: Vec<ForeignNode>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlotStatus {
    /// None if it is fenced, or if the slot has had none yet.
    pub owner: Option<Owner>,
    pub epoch: Epoch,
    /// The epoch in which the slot last started empty.
    pub lineage: Epoch,
    /// The destination of an open move. It may be serving already.
    pub moving_to: Option<Owner>,
}

/// All that the page shows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The leader's clock, which the other times here are on too.
    pub unix_us: u64,
    pub status: Status,
    /// The address of each coordinator's API.
    #[serde(default)]
    pub coordinators: Vec<String>,
    /// The instance of each slot, if it has a living owner.
    pub owners: Vec<Option<InstanceId>>,
    /// The most ports that one slot has in use. It refuses flows when it has used its share of the pool.
    pub most_ports_in_a_slot: u32,
    pub max_flows_per_instance: u64,
    /// The last few, oldest first.
    pub operations: Vec<Operation>,
    /// The most recent, oldest first.
    pub moves: Vec<MoveSummary>,
    /// Up to ten tenants and VIPs: those that have lately had packets discarded, and then those with the most bytes.
    #[serde(default)]
    pub traffic: Vec<crate::traffic::AccountStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoveSummary {
    pub epoch: Epoch,
    pub from: InstanceId,
    pub to: InstanceId,
    pub closed_unix_us: u64,
    /// None if it flipped.
    pub aborted: Option<Abort>,
    pub flows: u64,
    /// Zero if the log does not know.
    pub held_us: u32,
}

impl SlotMap {
    /// The slots that have a living owner. No other has a flow.
    pub fn served(&self) -> std::collections::BTreeSet<crate::SlotId> {
        (0..).map(crate::SlotId).zip(&self.slots).filter_map(|(slot, it)| it.owner.and(Some(slot))).collect()
    }
}
