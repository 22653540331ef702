//! The datagrams by which a switch that has only its disk catches up with the workers.
//!
//! Its file may be too old to name the present incarnation of either end, so they go between [any](Incarnation::ANY) two.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::Incarnation;
use crate::table::Version;

/// So much of a table fits a datagram on any path.
pub const PART_BYTES: usize = 440;
/// One query draws this much of it.
pub const WINDOW_BYTES: usize = 32 * PART_BYTES;

/// From a switch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableQuery {
    /// As in its request to join.
    pub process: u32,
    pub address: SocketAddr,
    /// Where the parts that it wants begin. Without this it wants a [`TableStatus`].
    pub offset: Option<u32>,
}

/// The latest incarnation of a switch that a worker has heard, and which process had it, if that has said so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownLife {
    pub incarnation: Incarnation,
    pub process: Option<u32>,
}

/// Follows a request for a lease if the switch has recovered, or has stopped answering and so may be recovering.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AskTrailer {
    /// The worker's incarnation, which the seal lacks if the request is sent to any life,
    pub from: Incarnation,
    /// and the only one of the switch that may answer.
    pub to: Incarnation,
    pub known: KnownLife,
}

/// From a worker: how far its table has come, and what it knows of that switch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableStatus {
    /// The process whose query this answers.
    pub answers: u32,
    pub address: SocketAddr,
    pub version: Version,
    pub has_lease: bool,
    pub known: KnownLife,
}

/// From a worker: some of its encoded table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TablePart {
    pub version: Version,
    /// A build that lacks the table's format may be unable to decode it.
    pub format: u8,
    pub whole_bytes: u32,
    pub offset: u32,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}
