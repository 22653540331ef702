//! A defect that the lab and the simulator plant in a worker from outside, to show that their checkers see it.

use std::collections::BTreeMap;

use ferry_flows::{Policy, Slot, Start};
use ferry_wire::message::{Message, Order, Patch, Transfer};
use ferry_wire::{Epoch, SlotId, Time};

/// Makes slots arrive at a worker without their flows. It takes the state out of the messages that bring it, and
/// then forges the worker's confirmations, since the source would abort the move on the true ones.
#[derive(Default)]
pub struct ForgetState {
    policy: Option<Policy>,
    moves: BTreeMap<Epoch, Taken>,
}

/// What the worker would have had of one move.
#[derive(Default)]
struct Taken {
    copies: BTreeMap<SlotId, Slot>,
    /// The flows and the digest after each part.
    confirmations: Vec<(u64, u64)>,
}

impl ForgetState {
    /// Sees each message before the worker does.
    pub fn incoming(&mut self, message: &mut Message) {
        match message {
            Message::Order(_, Order::RoutingTable(table)) => self.policy = Some(Policy::new(&table.config)),
            Message::Order(_, Order::Closed { below, .. }) => self.moves.retain(|epoch, _| epoch >= below),
            Message::Transfer {
                epoch,
                transfer: Transfer::Part { number, patches, .. } | Transfer::FinalCopy { number, patches, .. },
                ..
            } => {
                if let Some(policy) = &self.policy {
                    self.moves.entry(*epoch).or_default().add(*number, patches, policy);
                    // The cursors stay, or the slot would wait for ever for packets that have been processed.
                    for Patch { slot, bytes, .. } in patches {
                        bytes.clear();
                        Slot::new(*slot, Start::Fresh, policy, Time::ZERO).export(Time::ZERO, 0, bytes);
                    }
                }
            }
            _ => {}
        }
    }

    /// Sees each message that the worker sends.
    pub fn outgoing(&self, message: &mut Message) {
        if let Message::Transfer { epoch, transfer: Transfer::Confirm { number, flows, digest }, .. } =
            message
            && let Some(taken) = self.moves.get(epoch)
            && let Some(&forged) = taken.confirmations.get(*number as usize - 1)
        {
            (*flows, *digest) = forged;
        }
    }
}

impl Taken {
    fn add(&mut self, number: u32, patches: &[Patch], policy: &Policy) {
        if number as usize != self.confirmations.len() + 1 {
            return;
        }
        for Patch { slot, bytes, .. } in patches {
            let fresh = || Slot::new(*slot, Start::Fresh, policy, Time::ZERO);
            // A copy that goes wrong is miscounted, and its move aborts.
            self.copies.entry(*slot).or_insert_with(fresh).import(bytes, policy, Time::ZERO).ok();
        }
        let flows = self.copies.values().map(|copy| u64::from(copy.flows())).sum();
        let so_far = self.confirmations.last().map_or(0, |&(_, digest)| digest);
        self.confirmations.push((flows, ferry_protocol::digest(so_far, patches)));
    }
}
