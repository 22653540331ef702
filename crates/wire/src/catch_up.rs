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

/// From a worker: how far it has come, and what it knows of that switch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableStatus {
    /// The process whose query this answers, if any.
    pub answers: Option<u32>,
    pub address: SocketAddr,
    /// These two are its table's.
    pub version: Version,
    pub format: u8,
    pub has_lease: bool,
    /// The latest incarnation of the switch that it knows of, and which process had it, if that has said so.
    pub life: (Incarnation, Option<u32>),
}

/// From a worker: some of its encoded table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TablePart {
    pub version: Version,
    pub whole_bytes: u32,
    pub offset: u32,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}
