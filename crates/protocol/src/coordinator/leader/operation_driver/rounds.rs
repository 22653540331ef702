//! How fast the leader begins the moves of a large plan in a large tier.
//!
//! There a flip costs a message to each of hundreds of switches, and many workers may share a host. If all moves began at
//! once, their copies would fill those hosts together, and each would be slow enough to go stale. So moves are planned and
//! granted in rounds, a few at a time. Those of one round end at about the same moment, and their flips share a message.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::log::Record;

use crate::coordinator::plan::MOVE_SLOTS;
use crate::timing::Timing;

/// Longer than a pre-copy takes as a rule, so that a move is granted in the round after its plan.
const ROUND: Duration = Duration::from_millis(50);
/// A plan is spread over no more rounds than this, however large the tier is.
const MOST_ROUNDS: usize = 40;
/// A plan that has no more slots than this has no rounds.
const LEAST_SLOTS: usize = 2 * MOVE_SLOTS;

pub struct Rounds {
    /// A round plans no further move once its moves have this many slots.
    pub slots_each: usize,
    length: Duration,
    next_at: Time,
}

impl Rounds {
    /// For a plan that moves so many slots.
    pub fn new(slots: usize, timing: &Timing) -> Self {
        let (slots_each, length) = match timing.is_large && slots > LEAST_SLOTS {
            true => (slots.div_ceil(MOST_ROUNDS).max(LEAST_SLOTS), ROUND),
            false => (usize::MAX, Duration::ZERO),
        };
        Self { slots_each, length, next_at: Time::ZERO }
    }

    /// Whether the next batch may plan and grant moves.
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.next_at
    }

    /// A batch that plans or grants a move is a round.
    pub fn follow(&mut self, now: Time, batch: &[Record]) {
        if batch.iter().any(|record| matches!(record, Record::Planned(_) | Record::Granted { .. })) {
            self.next_at = now + self.length;
        }
    }
}
