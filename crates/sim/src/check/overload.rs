//! Which workers have been overloaded, by the time that the world has charged them, and what that excuses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ferry_wire::{NodeId, SlotId, Time, WorkerId};

use super::Checker;
use super::packets::LONGEST_PAUSE;
use crate::{Branch, ms};

/// A worker is overloaded if it was busy for 95% of this.
const WINDOW: Duration = ms(100);
const LEAST_BUSY: Duration = ms(95);
const LONGEST_QUEUE: Duration = ms(250);
/// How long a switch may take to hear that an overload is over.
pub const WORD_TAKES: Duration = ms(100);

#[derive(Default)]
pub struct Overloads {
    turns: BTreeMap<WorkerId, Turns>,
    /// See [`Checker::forwarded`].
    beyond_reach_at: Option<Time>,
}

#[derive(Default)]
struct Turns {
    /// The end and the length of each that reaches into the window.
    recent: VecDeque<(Time, Duration)>,
    busy: Duration,
    overloaded_at: Option<Time>,
    /// When it had last been as busy for as long as a packet may pause. An overload begins so.
    restless_at: Option<Time>,
    /// The first and the last of the latest run of packets that were forwarded to it.
    forwarded: Option<(Time, Time)>,
}

impl Checker {
    pub fn worked(&mut self, worker: WorkerId, until: Time, length: Duration) {
        let turns = self.overloads.turns.entry(worker).or_default();
        turns.recent.extend((!length.is_zero()).then_some((until, length)));
        turns.busy += length;
        while let Some((_, length)) = turns.recent.pop_front_if(|&mut (end, _)| until - end >= WINDOW) {
            turns.busy -= length;
        }
        if !length.is_zero() && turns.busy + WINDOW >= LONGEST_PAUSE + LEAST_BUSY {
            let lately = turns.recent.iter().rev().take_while(|&&(end, _)| until - end < LONGEST_PAUSE);
            if lately.map(|&(_, length)| length).sum::<Duration>() + WINDOW >= LONGEST_PAUSE + LEAST_BUSY {
                turns.restless_at = Some(until);
            }
        }
        if turns.busy >= LEAST_BUSY {
            turns.overloaded_at = Some(until);
            self.branches.reach(Branch::Overloaded);
        }
    }

    /// How long the node's last turn took, if its packets take time.
    pub(super) fn last_turn(&self, node: NodeId) -> Duration {
        let turns = if let NodeId::Worker(worker) = node { self.overloads.turns.get(&worker) } else { None };
        turns.and_then(|turns| turns.recent.back()).map_or(Duration::ZERO, |&(_, length)| length)
    }

    /// Faults can delay word of an overload, and what it has caused, without limit.
    pub(super) fn was_overloaded(&self, worker: WorkerId, now: Time, within: Duration) -> bool {
        let overloaded_at = self.overloads.turns.get(&worker).and_then(|turns| turns.overloaded_at);
        overloaded_at.is_some_and(|at| now - at <= within || self.troubles.on_data_path)
    }

    /// Whether [that was so](Self::was_overloaded) of any worker that a switch may send this slot's packets through.
    pub(super) fn had_overloaded_owner(&self, slot: SlotId, now: Time, within: Duration) -> bool {
        self.owners_of(slot).any(|worker| self.was_overloaded(worker, now, within))
    }

    /// How long a packet of this slot may have taken. A destination that a move overloads may not shed at once, so its
    /// queue comes on top of the source's.
    pub(super) fn longest_queue(&self, slot: SlotId, now: Time) -> Duration {
        let queues = |worker: &WorkerId| {
            self.overloads
                .turns
                .get(worker)
                .and_then(|turns| turns.restless_at)
                .is_some_and(|at| now - at < ms(1000))
        };
        let queues = self.owners_of(slot).filter(queues).collect::<BTreeSet<_>>().len() as u32;
        if queues > 0 && self.was_beyond_reach(now) { Duration::MAX } else { LONGEST_QUEUE * queues }
    }

    /// Whether [such a queue](Self::forwarded) may still be there.
    pub(super) fn was_beyond_reach(&self, now: Time) -> bool {
        self.overloads.beyond_reach_at.is_some_and(|at| now - at < ms(5000))
    }

    /// A switch sheds only for the worker that it sends to. While a fault keeps a flip from it, nothing bounds the
    /// queue of a destination that the source's forwarding overloads.
    pub fn forwarded(&mut self, now: Time, to: WorkerId) {
        let turns = self.overloads.turns.entry(to).or_default();
        let since =
            turns.forwarded.filter(|&(_, last)| now - last < LONGEST_PAUSE).map_or(now, |(since, _)| since);
        turns.forwarded = Some((since, now));
        if now - since > LONGEST_PAUSE && turns.restless_at.is_some_and(|at| now - at < WINDOW) {
            self.overloads.beyond_reach_at = Some(now);
        }
    }

    fn owners_of(&self, slot: SlotId) -> impl Iterator<Item = WorkerId> {
        let past = self.ledger.past_moves.iter().rev().map(|past| &past.of);
        let moves = self.ledger.moves.values().map(|open| &open.of).chain(past);
        let parties =
            moves.filter(move |of| of.slots.contains(&slot)).flat_map(|of| [of.source, of.destination]);
        // After a fault a switch may still send to an owner that has since died.
        let any = self.overloads.turns.keys().copied().filter(|_| self.troubles.on_data_path);
        [self.ledger.table.slots[slot.index()].owner]
            .into_iter()
            .chain(parties)
            .map(|it| it.worker)
            .chain(any)
    }
}
