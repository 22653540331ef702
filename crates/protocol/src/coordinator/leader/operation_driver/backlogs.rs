//! How the leader hands an overloaded worker's queue over, a little at a time.
//!
//! A slot takes its waiting packets with it, and all later packets for its destination wait behind them. A destination's whole
//! share of a source's queue is about 60 ms of work. So such moves are small, and a destination is granted the next one only
//! when it has had time to work off the last. To shed the queue instead would lose packets that the destinations can carry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::log::Move;
use ferry_wire::{Epoch, Owner, Time};

use super::loads::Loads;

/// How much of a slot's traffic waits in the switches while its overloaded source hands slots over.
const QUEUE: Duration = Duration::from_millis(76);
/// The share of a worker that one move from an overloaded source may take. It brings about 5 ms of work.
const MOVE_BUSY: f64 = 0.06;
/// A destination is taken to have this much time to spare at least, since the source sheds packets while it waits.
const LEAST_SPARE: f64 = 0.25;
/// A move that has not ended so long after its grant no longer keeps the others waiting.
const LONGEST_TURN: Duration = Duration::from_millis(50);

pub struct Backlogs {
    /// Those that were overloaded when the plan was made. A queue outlasts its overload, so they stay listed.
    sources: BTreeSet<Owner>,
    /// The latest for each destination.
    turns: BTreeMap<Owner, Turn>,
}

struct Turn {
    epoch: Epoch,
    /// How long the destination needs for what this move brings.
    work_off: Duration,
    ends_at: Time,
}

impl Backlogs {
    pub fn new(sources: impl Iterator<Item = Owner>, loads: &Loads) -> Self {
        Self { sources: sources.filter(|&it| loads.of_worker(it) >= 1.0).collect(), turns: BTreeMap::new() }
    }

    /// The share of a worker that one move from this source may take.
    pub fn move_busy(&self, source: Owner) -> f64 {
        if self.sources.contains(&source) { MOVE_BUSY } else { super::MOVE_BUSY }
    }

    /// A destination that is full would never be done, so nothing waits for it.
    pub fn may_grant(&self, now: Time, of: &Move, loads: &Loads) -> bool {
        !self.sources.contains(&of.source)
            || loads.is_full(of.destination)
            || self.turns.get(&of.destination).is_none_or(|turn| now >= turn.ends_at)
    }

    pub fn note_grant(&mut self, now: Time, of: &Move, loads: &Loads) {
        if self.sources.contains(&of.source) {
            let spare = (1.0 - loads.of_worker(of.destination)).max(LEAST_SPARE);
            let work_off = QUEUE.mul_f64((loads.of_slots(&of.slots) / spare).min(1.0));
            self.turns
                .insert(of.destination, Turn { epoch: of.epoch, work_off, ends_at: now + LONGEST_TURN });
        }
    }

    pub fn note_end(&mut self, now: Time, epoch: Epoch, has_flipped: bool) {
        if let Some(turn) = self.turns.values_mut().find(|turn| turn.epoch == epoch) {
            turn.ends_at = if has_flipped { now + turn.work_off } else { now };
        }
    }

    /// When a grant that has had to wait may next be due.
    pub fn next_turn_at(&self, now: Time) -> Time {
        self.turns.values().map(|turn| turn.ends_at).filter(|&at| at > now).min().unwrap_or(Time::NEVER)
    }
}
