//! Order towards a next hop that has not answered by the time of the release: the destination's side.
//!
//! These packets have been processed, and would overtake the [source's](crate::moves::stragglers) if they left.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_flows::Charge;
use ferry_wire::log::Move;
use ferry_wire::message::Transfer;
use ferry_wire::{Epoch, Network, Owner, SlotId, Time};
use foldhash::{HashMap, HashSet};

use super::NextHops;
use super::unlogged::public_port;
use crate::membership::Membership;

/// A worker's queue keeps nothing for over five seconds, and the kernel gives up on ARP sooner. A path that delivers
/// nothing for so long is taken to have lost it.
pub const LONGEST_WAIT: Duration = Duration::from_secs(6);

/// How often a source is asked whether its waits go on. The first time is after half of this.
const ASK_EVERY: Duration = Duration::from_millis(20);
/// Most waits end soon, and a next hop may ration its echoes. So it is called only in this last part of a wait,
const CALL_WITHIN: Duration = Duration::from_millis(400);
/// and this often.
const CALL_EVERY: Duration = Duration::from_millis(100);
/// With more than this in all, the wait that has the most is over.
const MOST_BYTES: usize = 64 << 20;
/// What a packet takes beside its own bytes.
const OVERHEAD_BYTES: usize = 48;
/// A turn lets this many more packets go than it has kept, so that other next hops' packets do not wait for them all.
const LET_GO_PER_TURN: usize = 256;
/// To find the packets of flows that have ended takes a pass over all, so that is done no more often than this.
const SEEK_FREED_EVERY: Duration = Duration::from_millis(10);

/// A side, a slot and a destination address: all that a flow's packets in one direction are routed by.
type Line = (Network, SlotId, u32);
type Packet = (Line, Box<[u8]>, Option<Charge>);
/// A next hop, and a move.
type WaitId = (SocketAddr, Epoch);

#[derive(Default)]
pub struct HeldForOrder {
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
    ask_at: Time,
    /// The public ports that have been freed since their packets were last sought, and when those may next be.
    freed: HashSet<SocketAddr>,
    seek_freed_at: Time,
}

struct Wait {
    source: Owner,
    began: Time,
    call_at: Time,
    /// Whether the next hop has answered this worker since. Only then may the source make the wait longer.
    is_answering: bool,
    until: Time,
    /// Later packets line up behind these until the last has gone, though the wait is over.
    packets: VecDeque<Packet>,
    bytes: usize,
}

impl HeldForOrder {
    /// For a move that is not served yet.
    pub fn begin(&mut self, now: Time, of: &Move, next_hops: impl Iterator<Item = SocketAddr>) {
        if self.waits.is_empty() {
            self.ask_at = now + ASK_EVERY / 2;
        }
        for via in next_hops {
            let wait = Wait {
                source: of.source,
                began: now,
                call_at: now,
                is_answering: false,
                until: now + LONGEST_WAIT,
                packets: VecDeque::new(),
                bytes: 0,
            };
            self.waits.entry((via, of.epoch)).or_insert(wait);
        }
        // A word about an earlier try may come late.
        for &slot in &of.slots {
            self.slots.entry(slot).and_modify(|it| *it = of.epoch.max(*it)).or_insert(of.epoch);
        }
        self.due_at = Time::ZERO;
    }

    /// A move's waits last no longer than these from now. Those that are not among them are over.
    pub fn revise(&mut self, now: Time, of: (Owner, Epoch), waits: &BTreeMap<SocketAddr, Duration>) {
        for ((via, _), wait) in self.waits.iter_mut().filter(|((_, epoch), it)| (it.source, *epoch) == of) {
            let asked = waits.get(via).map(|&left| now + left);
            wait.is_answering &= asked.is_some();
            let longest = if wait.is_answering { wait.began + LONGEST_WAIT } else { wait.until };
            wait.until = asked.unwrap_or(now).min(longest);
        }
        self.due_at = Time::ZERO;
    }

    /// Finds out which of the next hops answer this worker, and asks each source whether its waits go on. Returns when to
    /// do so again.
    pub fn ask(&mut self, now: Time, hops: &mut NextHops, membership: &mut Membership) -> Time {
        if self.waits.is_empty() {
            return Time::NEVER;
        }
        // A word has just come, and its wait may be shorter than the time between two questions.
        if now < self.ask_at && self.due_at > Time::ZERO {
            return self.ask_at;
        }
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        for (&(via, epoch), wait) in self.waits.iter_mut().filter(|(_, wait)| now < wait.until) {
            // Nobody else can hear the answer, so the wait runs its course.
            if membership.table().member(wait.source).is_none() {
                continue;
            }
            let answering = questions.entry((wait.source, epoch)).or_default();
            wait.is_answering = hops.has_answered_call(via, wait.began);
            if wait.is_answering {
                answering.push(via);
            } else if now >= wait.call_at && wait.until - now <= CALL_WITHIN {
                wait.call_at = now + CALL_EVERY;
                hops.call(via);
            }
        }
        if now >= self.ask_at {
            self.ask_at = now + ASK_EVERY;
            for ((source, epoch), answering) in questions {
                membership.tell_worker(source, epoch, Transfer::Waiting { answering });
            }
        }
        self.ask_at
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
    pub fn keep(
        &mut self,
        via: SocketAddr,
        line @ (_, slot, _): Line,
        packet: &[u8],
        charge: Option<Charge>,
    ) -> bool {
        let Some(&epoch) = self.slots.get(&slot) else { return false };
        let id = self.lines.get(&line).map_or((via, epoch), |&(id, _)| id);
        let Some(wait) = self.waits.get_mut(&id) else { return false };
        self.lines.entry(line).or_insert((id, 0)).1 += 1;
        wait.packets.push_back((line, packet.into(), charge));
        wait.bytes += packet.len() + OVERHEAD_BYTES;
        self.bytes += packet.len() + OVERHEAD_BYTES;
        self.kept_in_turn += 1;
        true
    }

    /// The NAT log is told that this port is free, and will soon name another flow for it. So its packets wait no longer.
    pub fn note_freed(&mut self, slot: SlotId, port: SocketAddr) {
        if self.bytes > 0 && self.slots.contains_key(&slot) {
            self.freed.insert(port);
        }
    }

    /// Drops the packets that `which` picks, by the network that each goes to. Returns their charges.
    pub fn drop_those(&mut self, which: impl Fn(Network, &[u8]) -> bool) -> Vec<Option<Charge>> {
        self.take_those(which).into_iter().map(|(.., charge)| charge).collect()
    }

    fn take_of_freed_ports(&mut self, now: Time) -> Vec<Packet> {
        if self.freed.is_empty() || now < self.seek_freed_at {
            return Vec::new();
        }
        self.seek_freed_at = now + SEEK_FREED_EVERY;
        let freed = std::mem::take(&mut self.freed);
        self.take_those(|to, packet| {
            to == Network::OUTSIDE && public_port(packet).is_some_and(|it| freed.contains(&it.into()))
        })
    }

    fn take_those(&mut self, which: impl Fn(Network, &[u8]) -> bool) -> Vec<Packet> {
        let mut taken = Vec::new();
        for wait in self.waits.values_mut() {
            wait.packets.retain_mut(|(line, packet, charge)| {
                let is_picked = which(line.0, packet);
                if is_picked {
                    wait.bytes -= packet.len() + OVERHEAD_BYTES;
                    self.bytes -= packet.len() + OVERHEAD_BYTES;
                    shorten(&mut self.lines, *line);
                    taken.push((*line, std::mem::take(packet), *charge));
                }
                !is_picked
            });
        }
        taken
    }

    /// Some of the packets whose wait is over, in order. Call it once a turn.
    pub fn take_due(&mut self, now: Time) -> Vec<Packet> {
        let (most, mut due) =
            (LET_GO_PER_TURN + std::mem::take(&mut self.kept_in_turn), self.take_of_freed_ports(now));
        if self.bytes > MOST_BYTES
            && let Some(longest) = self.waits.values_mut().max_by_key(|wait| wait.bytes)
        {
            (longest.until, longest.is_answering, self.due_at) = (Time::ZERO, false, Time::ZERO);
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
                shorten(&mut self.lines, packet.0);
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
        if self.freed.is_empty() { self.due_at } else { self.due_at.min(self.seek_freed_at) }
    }
}

fn shorten(lines: &mut HashMap<Line, (WaitId, usize)>, line: Line) {
    if let Entry::Occupied(line) = lines.entry(line).and_modify(|(_, count)| *count -= 1)
        && line.get().1 == 0
    {
        line.remove();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_hop_that_fills_the_room_ends_no_other_ones_wait_and_loses_nothing() {
        let [heavy, light]: [SocketAddr; 2] = ["192.0.2.1:1", "192.0.2.2:1"].map(|it| it.parse().unwrap());
        let (mut kept, slot, owner) = (HeldForOrder::default(), SlotId(0), Owner::default());
        let of = Move { epoch: Epoch(1), source: owner, destination: owner, slots: vec![slot] };
        kept.begin(Time::ZERO, &of, [heavy, light].into_iter());
        assert!(kept.keep(light, (Network::BACKENDS, slot, 2), &[0; 100], None));
        let mut gone = 0;
        for _ in 0..2000 {
            gone += usize::from(!kept.keep(heavy, (Network::BACKENDS, slot, 1), &[0; 60_000], None));
            gone += kept.take_due(Time::ZERO).len();
            assert!(kept.bytes() <= MOST_BYTES);
        }
        assert_eq!((gone, kept.bytes(), kept.lines.len()), (2000, 100 + OVERHEAD_BYTES, 1));
    }
}
