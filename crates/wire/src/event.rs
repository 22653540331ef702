//! What a state machine says has happened: the source of a node's log lines, and of a scenario's trace.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::log::{Abort, Move, Record};
use crate::message::{Delay, Departure};
use crate::table::Version;
use crate::{Epoch, Identity, Incarnation, NodeId, SlotId, SwitchId, Time, WorkerId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// A switch or a worker found itself in the table, and begins this life.
    Joined { identity: Identity, incarnation: Incarnation },
    /// A switch or a worker now has this version of the table.
    Applied { version: Version },
    /// A switch now sends the slots of these moves to their destinations, though its table may lack the flips.
    Rerouted { epochs: Vec<Epoch> },
    /// This life is over, and its slots are gone. The node starts a new one.
    Fenced,
    /// A switch that has not joined tries this life, by the table on its disk. [`Self::Joined`] follows if a worker answers.
    Recovering { identity: Identity, incarnation: Incarnation },
    /// The tier will not have this node. It exits.
    Refused { reason: String },
    /// This node lives in another tier or history than the coordinators. It is said by them, and by the node.
    Foreign { node: NodeId, identity: Identity },

    /// A worker that wants to exit must wait, for this new reason.
    Staying(Delay),
    /// Whether traffic should be routed to this switch: it has joined, the tier has voters, and it is not leaving.
    Ready(bool),
    /// A switch that wants to exit has got this far.
    Departing(Departure),
    /// It has waited as long as it may, and exits though the table lists it, with whatever it still keeps.
    GaveUp { stored_bytes: u64 },

    /// The path to a worker carries `mtu` bytes. That is less than `configured`, or has been until now.
    PathMtu { to: WorkerId, mtu: u16, configured: u16 },
    /// A switch has long had a packet for this worker that is not processed, or has it no longer.
    Link { to: WorkerId, stalled: bool },

    /// A worker may serve until then, and no longer unless another of these follows.
    Leased { until: Time },
    /// A worker starts to serve these slots: on a release, or empty, as their successor.
    Serving { epoch: Epoch, slots: Vec<SlotId>, inherited: bool },
    /// A source stops serving these slots, for the move with this epoch.
    Held { epoch: Epoch, slots: Vec<SlotId> },
    /// A source serves again what it held.
    Resumed { epoch: Epoch, why: Abort },
    /// A source has given up what it held, for good.
    Released { epoch: Epoch },
    /// It did so before these next hops had answered, so its last packets may yet be overtaken.
    Unconfirmed { epoch: Epoch, next_hops: Vec<SocketAddr> },
    /// A next hop has stopped answering this worker's barrier pings, or answers again.
    NextHop { via: SocketAddr, answers: bool },
    /// Likewise for its router in a further VNI whose routes have a health check.
    Router { via: SocketAddr, vni: u32, answers: bool },

    /// A coordinator leads in this term.
    Leading { term: u64 },
    /// A coordinator no longer leads.
    Deposed,
    /// The log no longer holds the history that this coordinator had read.
    LogLost { identity: Identity },
    /// The log lacks something of its own history that this node has told of. It must not be led.
    LogRewound { witness: NodeId },
    /// The leader has waited a lease for a majority of the witnesses, and these have not stored the log's position.
    /// With none, the wait is over.
    AwaitsWitnesses { switches: Vec<SwitchId> },
    /// A coordinator learned that the log has these records, which bring the table to `version`.
    /// The leader that wrote them says so before it acts on them; the others, when they read them.
    Logged { index: u64, version: Version, records: Vec<Record> },

    /// A move is at a moment where a scenario may strike. Nothing that follows from it has been sent.
    Reached(Moment, Move),
}

/// A point in a move at which a scenario or the simulator can strike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Moment {
    /// Reached by the destination; the rest, by the leader.
    StateInTransit,
    InstalledNotLogged,
    Granted,
    Released,
    LoggedNotOnAllSwitches,
}
