//! The rest after a death: no heir hands out a port that an owner who died lately may have been using.
//!
//! Two owners seldom draw the same port, so this judges whole halves: one port handed out taints its half.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use ferry_wire::config::{FIRST_PORT, PORTS_PER_ADDRESS};
use ferry_wire::{SlotId, Time};

use super::{Checker, Promise, by_any_clock};
use crate::Branch;

#[derive(Default)]
pub struct Usage {
    /// For each slot that has had an owner, oldest first.
    generations: BTreeMap<SlotId, Vec<Generation>>,
}

struct Generation {
    used: [bool; 2],
    /// When the log named an heir.
    ended_at: Time,
}

impl Usage {
    pub fn inherited(&mut self, now: Time, slots: &[SlotId]) {
        for &slot in slots {
            let generations = self.generations.entry(slot).or_default();
            if let Some(last) = generations.last_mut() {
                last.ended_at = now;
            }
            generations.push(Generation { used: [false; 2], ended_at: Time::NEVER });
        }
    }
}

impl Checker {
    /// A slot has handed out a port. Generations count from 1.
    pub(super) fn judge_half(&mut self, now: Time, slot: SlotId, generation: usize, port: SocketAddrV4) {
        let table = &self.ledger.table;
        let position = table.config.public.iter().position(|public| public.address == *port.ip());
        let Some(position) = position else {
            return self.fail(Promise::Stable, format!("{port} is not public"));
        };
        let stripe = position as u32 * PORTS_PER_ADDRESS + u32::from(port.port() - FIRST_PORT);
        let half = (stripe / table.config.slots % 2) as usize;

        let generations = self.usage.generations.entry(slot).or_default();
        let own = &mut generations[generation - 1];
        own.used[half] = true;
        if own.used == [true; 2] && own.ended_at == Time::NEVER {
            let logged = table.halves[slot.index()].open;
            self.branches.reach(if logged { Branch::SpilledOnceLogged } else { Branch::SpilledUnlogged });
        }
        let rest = by_any_clock(table.config.timeouts.inherited_ports);
        let mut resting =
            generations[..generation - 1].iter().filter(|dead| now < dead.ended_at + rest).peekable();
        if resting.peek().is_some() {
            self.branches.reach(Branch::HeirUsedCleanHalf);
        }
        if resting.any(|dead| dead.used[half]) {
            self.fail(
                Promise::PortsRest,
                format!("slot {slot} hands out {port}, which a dead owner may have used"),
            );
        }
    }
}
