//! The waiting packets of a dead owner's flows, which no successor is owed.
//!
//! A failover leaves millions of them, and a switch that dropped them all in one turn would read nothing for a third of a second.
//! So they stay in the dead owner's queue, which numbers nothing more, and each turn drops a few thousand.

use std::time::Duration;

use ferry_wire::api::Fate;
use ferry_wire::{SlotId, Time};
use foldhash::{HashMap, HashSet};

use super::discards::Discards;
use super::routes::OWNER_DIED;
use super::{Counts, Life};
use crate::overload::admission::Admission;
use crate::overload::queue::Waiting;

/// A turn drops so many, and the next follows within this time.
const PACKETS_PER_TURN: usize = 4096;
const TURN_EVERY: Duration = Duration::from_millis(1);

/// Which of one link's waiting packets are abandoned.
#[derive(Default)]
pub struct Abandoned {
    /// Those of each slot that arrived before then.
    before: HashMap<SlotId, Time>,
    /// The slots whose successors have yet to be told of the loss.
    untold: HashSet<SlotId>,
}

impl Abandoned {
    pub fn has(&self, it: &Waiting) -> bool {
        self.before.get(&it.slot).is_some_and(|&before| it.arrived_at < before)
    }

    /// Returns from when on the queue must be looked through now, if all that is owed to anyone arrived `since` then.
    /// Any slot may have packets in the part that is put off, and is `lost` until that ends.
    pub fn put_off(&self, queue: &Admission, since: Time, lost: &mut HashMap<SlotId, Time>) -> Time {
        let (packets, last_at) = queue.older_than(since);
        if packets <= PACKETS_PER_TURN {
            return Time::ZERO;
        }
        lost.extend(self.untold.iter().map(|&slot| (slot, last_at)));
        since
    }

    pub fn note_lost(&self, it: &Waiting, lost: &mut HashMap<SlotId, Time>) {
        if self.untold.contains(&it.slot) {
            lost.insert(it.slot, it.arrived_at);
        }
    }

    pub fn without_news(self) -> Self {
        Self { untold: HashSet::default(), ..self }
    }
}

impl Life {
    /// The slot is leaving this link, and its waiting packets from `before` then are of dead flows.
    pub(super) fn abandon(&mut self, link: u16, slot: SlotId, before: Time) {
        if before > Time::ZERO {
            let abandoned = self.abandoned.entry(link).or_default();
            abandoned.before.insert(slot, before);
            abandoned.untold.insert(slot);
        }
    }

    /// Returns when to go on. It stops at a packet whose slot has no successor yet.
    pub(super) fn drop_abandoned(&mut self, now: Time, counts: &mut Counts) -> Time {
        if self.abandoned.is_empty() {
            return Time::NEVER;
        }
        let (mut discards, mut dropped) = (Discards::new(&self.policy, counts), 0);
        self.abandoned.retain(|&link, abandoned| {
            let queue = &mut self.links[usize::from(link)].admission;
            queue.give_up_oldest(|it| {
                let is_taken = dropped < PACKETS_PER_TURN
                    && (self.routes[it.slot.index()].link != link || abandoned.has(it));
                if is_taken {
                    discards.count(Fate::Dropped, OWNER_DIED, it.side, it.packet);
                    dropped += 1;
                }
                is_taken
            });
            queue.waiting_bytes() > 0
        });
        drop(discards);
        counts.packets += dropped as u64;
        if dropped == PACKETS_PER_TURN { now + TURN_EVERY } else { Time::NEVER }
    }
}
