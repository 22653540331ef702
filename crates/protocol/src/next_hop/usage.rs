//! Which paths carry packets that are not known to have arrived, and so need a barrier ping before a slot moves.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ferry_wire::log::Move;
use ferry_wire::{Epoch, SlotId};
use foldhash::HashMap;

use super::{NextHops, PATHS_PER_HOP, Pending};
use crate::EgressPath;

#[derive(Default)]
pub struct Usage {
    /// By the position of a path, the number of the first barrier ping to follow all its packets. It is set back to zero
    /// when a move finds that they have all arrived.
    used: Vec<u64>,
    /// The paths for which that is not zero.
    in_use: Vec<EgressPath>,
    /// The slots that are moving away, each with its move.
    moving: HashMap<SlotId, Epoch>,
    /// Like `used`, for what each move's slots have sent since its offer.
    used_by_moves: BTreeMap<Epoch, HashMap<usize, u64>>,
}

impl Usage {
    /// Takes the index that each next hop had before a change of routes, if it had one.
    pub fn configure(&mut self, old_indices: &[Option<usize>], removed: &BTreeSet<SocketAddr>) {
        let (old, _) = self.used.as_chunks::<PATHS_PER_HOP>();
        let mut new_indices = vec![None; old.len()];
        for (index, was_at) in old_indices.iter().enumerate() {
            was_at.iter().for_each(|&was_at| new_indices[was_at] = Some(index));
        }
        self.used =
            old_indices.iter().flat_map(|was_at| was_at.map(|at| old[at]).unwrap_or_default()).collect();
        self.in_use.retain(|path| !removed.contains(&path.via));
        let moved = |at: usize| Some(new_indices[at / PATHS_PER_HOP]? * PATHS_PER_HOP + at % PATHS_PER_HOP);
        for used in self.used_by_moves.values_mut() {
            *used = used.drain().filter_map(|(position, number)| Some((moved(position)?, number))).collect();
        }
    }

    pub fn has_moves(&self) -> bool {
        !self.moving.is_empty()
    }
}

impl NextHops {
    #[inline(always)]
    pub fn note_packet(&mut self, position: usize, slot: SlotId) {
        if std::mem::replace(&mut self.usage.used[position], self.last_number + 1) == 0 {
            self.note_in_use(position);
        }
        if let Some(&epoch) = self.usage.moving.get(&slot) {
            self.note_use_by_move(position, epoch);
        }
    }

    #[cold]
    fn note_in_use(&mut self, position: usize) {
        self.usage.in_use.push(self.path_at(position));
    }

    #[inline(never)]
    fn note_use_by_move(&mut self, position: usize, epoch: Epoch) {
        self.usage.used_by_moves.entry(epoch).or_default().insert(position, self.last_number + 1);
    }

    fn path_at(&self, position: usize) -> EgressPath {
        EgressPath { via: self.hops[position / PATHS_PER_HOP].via, port: (position % PATHS_PER_HOP) as u8 }
    }

    /// Begins to note which paths a move's slots use. Until now they may have used any, so it puts a barrier ping
    /// behind every packet that is not known to have arrived.
    pub fn watch(&mut self, of: &Move) -> Vec<Pending> {
        self.usage.moving.extend(of.slots.iter().map(|&slot| (slot, of.epoch)));
        let (mut in_use, mut pending) = (std::mem::take(&mut self.usage.in_use), Vec::new());
        in_use.sort();
        for path in in_use {
            let position = self.positions[&path.via] + usize::from(path.port);
            let barrier_ping = Pending { path, number: self.usage.used[position] };
            debug_assert!(barrier_ping.number > 0);
            if self.request(barrier_ping) {
                self.usage.in_use.push(path);
                pending.push(barrier_ping);
            } else {
                self.usage.used[position] = 0;
            }
        }
        pending
    }

    pub fn unwatch(&mut self, of: &Move) {
        of.slots.iter().for_each(|slot| _ = self.usage.moving.remove(slot));
        self.usage.used_by_moves.remove(&of.epoch);
    }

    /// Puts a barrier ping behind what a move's slots have sent since [`Self::watch`], if that is not known to have arrived.
    pub fn mark(&mut self, epoch: Epoch) -> Vec<Pending> {
        let used = self.usage.used_by_moves.get(&epoch).into_iter().flatten();
        let is_open = |&(&at, &number): &(&usize, &u64)| {
            self.hops[at / PATHS_PER_HOP].paths[at % PATHS_PER_HOP].answered < number
        };
        let mut pending: Vec<_> =
            used.filter(is_open).map(|(&at, &number)| Pending { path: self.path_at(at), number }).collect();
        pending.sort_unstable_by_key(|it| it.path);
        pending.retain(|&it| self.request(it));
        pending
    }

    /// Has this barrier ping sent, unless it is on its way. False if it has been answered already.
    fn request(&mut self, Pending { path, number }: Pending) -> bool {
        let may_answer = self.may_answer(path.via);
        let is_outstanding = self.change_path(path, |path| {
            // An earlier move may have given up on a barrier ping that was lost.
            let is_given_up = path.answered < number && path.retransmit_at.is_none() && may_answer;
            path.wanted |= path.sent < number || is_given_up;
            path.answered < number
        });
        is_outstanding == Some(true)
    }
}
