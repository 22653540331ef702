//! The waiting packets of a dead owner's flows, which no successor is owed.
//!
//! A failover leaves millions of them, and a switch that dropped them all in one turn would read nothing for a third of a second.
//! So they stay in the dead owner's queue, which numbers nothing more, and each turn drops a few thousand.

mod state;

use std::time::Duration;

use ferry_wire::api::Fate;
use ferry_wire::{SlotId, Time};

pub use self::state::Abandoned;
use self::state::PACKETS_PER_TURN;
use super::discards::Discards;
use super::routes::OWNER_DIED;
use super::{Counts, Life};

/// While there are more, the next turn follows within this time.
const TURN_EVERY: Duration = Duration::from_millis(1);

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
