//! What switches keep on their disks, and what the leader and the witnesses tell each other. A witness is a voter that
//! keeps the log's position.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::format::is_default;
use crate::table::{RoutingTable, Version};
use crate::{Identity, Incarnation, Time};

/// How far a log has come. Only what nodes act on counts: each change of the table, and each planned move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// How many such steps there have been.
    pub height: u64,
    /// A hash of all of them. It tells apart two logs that reached one height by different steps.
    pub digest: u64,
}

/// What a switch has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    /// Nothing of this history. The number names the process, so that no order for an earlier one applies to it.
    Blank(u32),
    At(Position),
}

/// Ties an answer to its request: the leader's process, and a reading of that process's clock.
pub type Token = (u64, Time);

/// The leader asks a switch what it has stored, and may have it store something else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Store {
    pub token: Token,
    /// If the switch has the first, it is to store the second in its place. The leader has checked that its log leads
    /// from the one to the other.
    pub replace: Option<(Memory, Position)>,
    /// Vouches for a switch that has this position already, as `replace` does for one that takes it. Since format 9.
    #[serde(default, skip_serializing_if = "is_default")]
    pub vouch: Option<Position>,
    /// The leader does not know yet that its log is no old copy, and so vouches for nobody. Since format 9.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_in_doubt: bool,
}

/// The answer to a [`Store`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub token: Token,
    pub memory: Memory,
    /// Whether that would survive a power cut.
    pub is_synced: bool,
    /// As in the switch's request to join.
    pub process: u32,
    pub address: SocketAddr,
    /// Whether a leader has vouched for this process, whose position is therefore no old copy. It says so only to a
    /// leader that is in doubt or has just [vouched](Store::vouch). Since format 9.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_vouched: bool,
    /// For a leader in doubt, the latest table that this process has had, found on its disk, or heard of from a worker. Since format 9.
    #[serde(default, skip_serializing_if = "is_default")]
    pub newest: Version,
}

/// The contents of a switch's file `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionFile {
    pub identity: Identity,
    pub position: Position,
}

/// The contents of a switch's file `table`, from which it can carry on while no coordinator leads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableFile {
    pub table: RoutingTable,
    /// The latest that the switch has had.
    pub incarnation: Incarnation,
    /// This member has been asked to exit, so the log may have let it resign.
    #[serde(default, skip_serializing_if = "is_default")]
    pub was_leaving: bool,
}
