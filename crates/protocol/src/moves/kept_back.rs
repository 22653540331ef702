//! Order towards a next hop that has not answered by the time of the release: the destination's side.
//!
//! These packets have been processed, and would overtake the [source's](super::stragglers) if they left.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::log::Move;
use ferry_wire::{Epoch, Side, SlotId, Time};
use foldhash::HashMap;

use super::stragglers::LONGEST_WAIT;

/// With more than this in all, the wait that has the most is over.
const MOST_BYTES: usize = 64 << 20;
/// What a packet takes beside its own bytes.
const OVERHEAD_BYTES: usize = 48;
/// A turn lets this many more packets go than it has kept, so that other next hops' packets do not wait for them all.
const LET_GO_PER_TURN: usize = 256;

/// A side, a slot and a destination address: all that a flow's packets in one direction are routed by.
type Line = (Side, SlotId, u32);
type Packet = (Line, Box<[u8]>);
/// A next hop, and a move.
type WaitId = (SocketAddr, Epoch);

#[derive(Default)]
pub struct KeptBack {
    waits: BTreeMap<WaitId, Wait>,
    /// The slots of the moves that have a wait.
    slots: BTreeMap<SlotId, Epoch>,
    /// Where each line's packets wait, and how many they are. Later ones join them though their route has changed, or
    /// has failed over.
    lines: HashMap<Line, (WaitId, usize)>,
    bytes: usize,
    kept_in_turn: usize,
    /// No wait is over before this.
    due_at: Time,
}

struct Wait {
    until: Time,
    /// Later packets line up behind these until the last has gone, though the wait is over.
    packets: VecDeque<Packet>,
    bytes: usize,
}

impl KeptBack {
    /// For a move that is not served yet.
    pub fn begin(&mut self, now: Time, of: &Move, next_hops: impl Iterator<Item = SocketAddr>) {
        for via in next_hops {
            let wait = Wait { until: now + LONGEST_WAIT, packets: VecDeque::new(), bytes: 0 };
            self.waits.entry((via, of.epoch)).or_insert(wait);
        }
        // A word about an earlier try may come late.
        for &slot in &of.slots {
            self.slots.entry(slot).and_modify(|it| *it = of.epoch.max(*it)).or_insert(of.epoch);
        }
        self.due_at = Time::ZERO;
    }

    /// A move's waits last no longer than these from now. Those that are not among them are over.
    pub fn shorten(&mut self, now: Time, epoch: Epoch, waits: &BTreeMap<SocketAddr, Duration>) {
        for ((via, _), wait) in self.waits.iter_mut().filter(|((_, of), _)| *of == epoch) {
            wait.until = wait.until.min(now + waits.get(via).copied().unwrap_or_default());
        }
        self.due_at = Time::ZERO;
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    pub fn concerns(&self, slots: &[SlotId]) -> bool {
        slots.iter().any(|slot| self.slots.contains_key(slot))
    }

    /// False if the packet need not wait.
    #[cold]
    pub fn keep(&mut self, via: SocketAddr, line @ (_, slot, _): Line, packet: &[u8]) -> bool {
        let Some(&epoch) = self.slots.get(&slot) else { return false };
        let id = self.lines.get(&line).map_or((via, epoch), |&(id, _)| id);
        let Some(wait) = self.waits.get_mut(&id) else { return false };
        self.lines.entry(line).or_insert((id, 0)).1 += 1;
        wait.packets.push_back((line, packet.into()));
        wait.bytes += packet.len() + OVERHEAD_BYTES;
        self.bytes += packet.len() + OVERHEAD_BYTES;
        self.kept_in_turn += 1;
        true
    }

    /// Some of the packets whose wait is over, in order. Call it once a turn.
    pub fn take_due(&mut self, now: Time) -> Vec<Packet> {
        let (most, mut due) = (LET_GO_PER_TURN + std::mem::take(&mut self.kept_in_turn), Vec::new());
        if self.bytes > MOST_BYTES
            && let Some(longest) = self.waits.values_mut().max_by_key(|wait| wait.bytes)
        {
            (longest.until, self.due_at) = (Time::ZERO, Time::ZERO);
        }
        if now < self.due_at {
            return due;
        }
        self.waits.retain(|_, wait| {
            while now >= wait.until
                && due.len() < most
                && let Some(packet) = wait.packets.pop_front()
            {
                wait.bytes -= packet.1.len() + OVERHEAD_BYTES;
                self.bytes -= packet.1.len() + OVERHEAD_BYTES;
                if let Entry::Occupied(line) = self.lines.entry(packet.0).and_modify(|(_, count)| *count -= 1)
                    && line.get().1 == 0
                {
                    line.remove();
                }
                due.push(packet);
            }
            now < wait.until || !wait.packets.is_empty()
        });
        if self.waits.is_empty() {
            self.lines.shrink_to_fit();
        }
        let open: BTreeSet<_> = self.waits.keys().map(|&(_, epoch)| epoch).collect();
        self.slots.retain(|_, epoch| open.contains(epoch));
        self.due_at = self.waits.values().map(|wait| wait.until.max(now)).min().unwrap_or(Time::NEVER);
        due
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn due_at(&self) -> Time {
        self.due_at
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::Owner;

    use super::*;

    #[test]
    fn the_next_hop_that_fills_the_room_ends_no_other_ones_wait_and_loses_nothing() {
        let [heavy, light]: [SocketAddr; 2] = ["192.0.2.1:1", "192.0.2.2:1"].map(|it| it.parse().unwrap());
        let (mut kept, slot, owner) = (KeptBack::default(), SlotId(0), Owner::default());
        let of = Move { epoch: Epoch(1), source: owner, destination: owner, slots: vec![slot] };
        kept.begin(Time::ZERO, &of, [heavy, light].into_iter());
        assert!(kept.keep(light, (Side::Tenants, slot, 2), &[0; 100]));
        let mut gone = 0;
        for _ in 0..2000 {
            gone += usize::from(!kept.keep(heavy, (Side::Tenants, slot, 1), &[0; 60_000]));
            gone += kept.take_due(Time::ZERO).len();
            assert!(kept.bytes() <= MOST_BYTES);
        }
        assert_eq!((gone, kept.bytes(), kept.lines.len()), (2000, 100 + OVERHEAD_BYTES, 1));
    }
}
