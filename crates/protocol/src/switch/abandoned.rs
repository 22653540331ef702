//! The stored packets of a dead owner's flows, which no successor is owed.
//!
//! A failover leaves millions of them, and a switch that dropped them all in one turn would read nothing for a third of a second.
//! So they stay on the dead owner's link, which numbers nothing more, and a few thousand are dropped each millisecond.

mod state;

use std::time::Duration;

use ferry_wire::api::Fate;
use ferry_wire::{SlotId, Time};

pub use self::state::Abandoned;
use self::state::PACKETS_PER_TURN;
use super::discards::Discards;
use super::routes::OWNER_DIED;
use super::{Counts, Life};

/// While there are more, they are dropped this often. A switch that is behind takes many short turns, and needs those for live flows.
const DROP_EVERY: Duration = Duration::from_millis(1);

impl Life {
    /// The slot is leaving this link, and its packets from `before` then are of dead flows.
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
        let (mut discards, mut waiting) = (Discards::new(&self.policy, counts), 0);
        let mut wake = Time::NEVER;
        self.abandoned.retain(|&index, abandoned| {
            let link = &mut self.links[usize::from(index)];
            if now >= abandoned.drop_at {
                let mut left = PACKETS_PER_TURN;
                let mut take = |is_abandoned: bool, side, packet: &[u8]| {
                    let is_taken = is_abandoned && left > 0;
                    if is_taken {
                        discards.count(Fate::Dropped, OWNER_DIED, side, packet);
                        left -= 1;
                    }
                    is_taken
                };
                link.give_up_oldest(|label, packet| {
                    take(label.epoch < self.routes[label.slot.index()].lineage, label.side, packet)
                });
                link.admission.give_up_oldest(|it| {
                    let has_left = self.routes[it.slot.index()].link != index;
                    let is_taken = take(has_left || abandoned.has(it), it.side, it.packet);
                    waiting += u64::from(is_taken);
                    is_taken
                });
                if left == 0 {
                    abandoned.drop_at = now + DROP_EVERY;
                }
            }
            if now < abandoned.drop_at {
                wake = wake.min(abandoned.drop_at);
            }
            link.stored_bytes() > 0
        });
        drop(discards);
        counts.packets += waiting;
        wake
    }
}
