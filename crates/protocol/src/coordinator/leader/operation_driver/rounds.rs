//! How fast the leader begins the moves of a large plan in a large tier.
//!
//! There a flip costs a message to each of hundreds of switches, and many workers may share a host. If all moves began at
//! once, their copies would fill those hosts together, and each would be slow enough to go stale. So moves are planned and
//! granted in rounds, a few at a time. Those of one round end at about the same moment, and their flips share a message.
//!
//! A round waits for the steps that the last one began. Those take longer as hosts run out of time, so a tier that has none
//! to spare moves its slots more slowly, and its packets are not delayed for them.

use std::time::Duration;

use ferry_wire::log::Record;
use ferry_wire::{Epoch, Time};

use crate::coordinator::plan::MOVE_SLOTS;
use crate::coordinator::state::ClusterState;
use crate::timing::Timing;

/// Each move costs every switch the same, whatever its size, so those of a round are large.
pub const MOVE_FLOWS: u64 = 64_000;
/// A failover has every switch write its table twice, and look through all that it has stored for the dead worker.
/// That takes the time that rounds would, so none begins for this long after successors are named.
pub const AFTER_FAILOVER: Duration = Duration::from_millis(400);
/// Longer than a pre-copy takes as a rule, so that a move is granted in the round after its plan.
const SHORTEST_ROUND: Duration = Duration::from_millis(64);
/// A move may be slow for reasons of its own, and the others must go on.
const LONGEST_ROUND: Duration = Duration::from_millis(200);
/// A plan is spread over no more rounds than this, however large the tier is.
const MOST_ROUNDS: usize = 36;
/// A plan that has no more slots than this has no rounds.
const LEAST_SLOTS: usize = 2 * MOVE_SLOTS;

pub struct Rounds {
    /// A round plans no further move once its moves have this many slots.
    pub slots_each: usize,
    /// When the last round was, and the moves that it planned or granted.
    last: Option<(Time, Vec<Epoch>)>,
}

impl Rounds {
    /// For a plan that moves so many slots. One that `relieves` an overloaded worker has none, since packets are shed until it ends.
    pub fn new(slots: usize, relieves: bool, timing: &Timing) -> Option<Self> {
        let slots_each = slots.div_ceil(MOST_ROUNDS).max(LEAST_SLOTS);
        (timing.is_large && slots > LEAST_SLOTS && !relieves).then_some(Self { slots_each, last: None })
    }

    /// Whether this batch may plan and grant moves. It has the next record of each move that is ready for one.
    pub fn is_due(&self, now: Time, batch: &[Record], cluster: &ClusterState) -> bool {
        let Some((at, moves)) = &self.last else { return true };
        let is_ready = |epoch: &Epoch| {
            !cluster.moves.contains_key(epoch) || batch.iter().any(|record| move_of(record) == Some(*epoch))
        };
        now - *at >= LONGEST_ROUND || now - *at >= SHORTEST_ROUND && moves.iter().all(is_ready)
    }

    /// A batch that plans or grants a move is a round.
    pub fn follow(&mut self, now: Time, batch: &[Record]) {
        let steps = batch.iter().filter(|it| matches!(it, Record::Planned(_) | Record::Granted { .. }));
        let moves = Vec::from_iter(steps.filter_map(move_of));
        if !moves.is_empty() {
            self.last = Some((now, moves));
        }
    }
}

fn move_of(record: &Record) -> Option<Epoch> {
    match *record {
        Record::Planned(ref of) => Some(of.epoch),
        Record::Granted { epoch } | Record::Flipped { epoch, .. } | Record::RolledBack { epoch, .. } => {
            Some(epoch)
        }
        _ => None,
    }
}
