//! Tells the switches where slots have moved, ahead of the table's changes.
//!
//! A source forwards a slot's packets until their switch has the new route, and after 42 ms the switch also
//! retransmits them. A change of the table takes longer than that in a large tier, since it waits for the witnesses'
//! disks and for the next broadcast.
//!
//! A route need not wait for the witnesses. They stored the move's plan before it was granted, and its source has
//! released the slots for good, so no log can give them back to it. The route stays true until a later epoch replaces it.

use std::time::Duration;

use ferry_wire::datagram::Redirect;
use ferry_wire::log::Record;
use ferry_wire::message::Order;
use ferry_wire::{NodeId, Time};

use super::witnesses::Witnesses;
use crate::coordinator::state::ClusterState;

/// For each switch. It is some four times what a message costs the leader, and flips share messages meanwhile.
const GAP: Duration = Duration::from_micros(40);
/// How long a flip may wait for others that have been granted. Its packets are forwarded meanwhile.
const LONGEST_WAIT: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct Flips {
    unsent: Vec<Redirect>,
    /// When the first of those was committed.
    unsent_since: Option<Time>,
    send_at: Time,
}

impl Flips {
    /// Takes note of a record that this leader has committed.
    pub fn handle_commit(&mut self, record: &Record, cluster: &ClusterState, witnesses: &Witnesses) {
        if let Record::Flipped { epoch, .. } = *record
            // A rewound log may flip a move that was never granted, on the word of a release that it has lost.
            && witnesses.has_plan(epoch)
            && let Some(past) = cluster.past_moves.iter().rfind(|past| past.of.epoch == epoch)
            && let Some(destination) = cluster.table.member(past.of.destination)
        {
            let slots = past.of.slots.iter().map(|&slot| (slot, cluster.table.slots[slot.index()]));
            self.unsent.push(Redirect {
                owner: past.of.destination,
                address: destination.applicant.address,
                epoch,
                slots: slots
                    .filter(|(_, it)| it.epoch == epoch)
                    .map(|(slot, it)| (slot, it.lineage))
                    .collect(),
                began: Time::ZERO,
            });
        }
    }

    /// Returns when to call again. Nothing is repeated, since the table follows.
    pub fn poll(&mut self, now: Time, cluster: &ClusterState, orders: &mut Vec<(NodeId, Order)>) -> Time {
        if self.unsent.is_empty() {
            return Time::NEVER;
        }
        // The moves of one round end within milliseconds of each other, so the first waits a little for the rest.
        let since = *self.unsent_since.get_or_insert(now);
        let timing = cluster.timing();
        let expects_more = timing.is_large && cluster.moves.values().any(|open| open.granted);
        let wait = if expects_more { (GAP * timing.fan_in.into()).min(LONGEST_WAIT) } else { Duration::ZERO };
        if now < self.send_at.max(since + wait) {
            return self.send_at.max(since + wait);
        }
        self.unsent_since = None;
        let routes = std::mem::take(&mut self.unsent);
        self.send_at = now;
        for (id, _) in cluster.table.switches() {
            orders.push((NodeId::Switch(id), Order::Flipped(routes.clone())));
            self.send_at = self.send_at + GAP;
        }
        Time::NEVER
    }
}
