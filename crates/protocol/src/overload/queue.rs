//! The packets that wait at a switch for one worker's window, in order of arrival.
//!
//! They lie end to end in large blocks, which are used again, so a packet costs one copy and no allocation.
//! Their order is kept in an index. A flood's queue has half a million packets, and a switch that copied them all whenever
//! a slot came or went would stand still for 10 to 30 ms.

use std::collections::VecDeque;
use std::time::Duration;

use ferry_flows::prefetch;
use ferry_wire::datagram::ENTRY_BYTES;
use ferry_wire::{Network, SlotId, Time};

pub use super::senders::Sender;
use super::senders::{Rank, Senders};
use crate::spares::Spares;

const BLOCK_BYTES: usize = 32 << 10;
const READ_AHEAD_BYTES: usize = 512;
/// How many milliseconds after its arrival it was read, and whether it has left an overload.
const HEADER_BYTES: usize = 2 + 1;
const INDEX_GROWS_BY_DIVISOR: usize = 4;
const LEAST_INDEX: usize = 64;
/// The senders are counted again once this part of the queue has come or gone, so that an eighth of it is new. With older
/// counts, a sender that has stopped would be shed in place of one that has begun.
const RECOUNT_DIVISOR: u32 = 4;

/// A packet that has no number yet.
#[derive(Clone, Copy)]
pub struct Waiting<'a> {
    /// When it reached the host, and for how long it then lay in the socket.
    pub arrived_at: Time,
    pub unread_for: Duration,
    /// Whether it waited for an overloaded worker before its slot moved.
    pub has_left_overload: bool,
    pub slot: SlotId,
    pub sender: Sender,
    pub side: Network,
    pub packet: &'a [u8],
}

/// All that a walk through the queue needs of a packet, and where the rest lies.
#[derive(Clone, Copy)]
struct Entry {
    arrived_at: Time,
    sender: Sender,
    slot: SlotId,
    side: Network,
    length: u16,
    start: u16,
    block: u32,
}

impl From<&Entry> for (Sender, Network) {
    fn from(entry: &Entry) -> Self {
        (entry.sender, entry.side)
    }
}

#[derive(Default)]
struct Block {
    bytes: Vec<u8>,
    /// How many of its packets still wait.
    packets: u32,
}

#[derive(Default)]
pub struct Queue {
    index: VecDeque<Entry>,
    /// In the first, some packet still waits. Their numbers count up from `first_block`, and wrap.
    blocks: VecDeque<Block>,
    first_block: u32,
    spares: Spares,
    bytes: usize,
    senders: Senders,
    /// After so many more packets have come or gone, the senders must be counted again.
    changes_left: u32,
}

impl Queue {
    pub fn packets(&self) -> u32 {
        self.index.len() as u32
    }

    /// How the oldest packet compares with the others.
    pub fn rank_of_front(&mut self) -> Option<Rank> {
        let &Entry { sender, side, .. } = self.index.front()?;
        if self.changes_left == 0 {
            self.senders.count(self.packets(), self.index.iter());
            self.changes_left = self.packets().div_ceil(RECOUNT_DIVISOR);
        }
        Some(self.senders.rank(sender, side))
    }

    /// What they will take in the retransmit buffer.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, it: Waiting) {
        let bytes = HEADER_BYTES + it.packet.len();
        let fits = |block: &[u8], capacity| block.len() <= u16::MAX.into() && block.len() + bytes <= capacity;
        if !self.blocks.back().is_some_and(|block| fits(&block.bytes, block.bytes.capacity())) {
            let mut block = self.spares.take();
            // Two of these fit at least, so that little is left over.
            block.reserve_exact(BLOCK_BYTES.max(2 * bytes));
            self.blocks.push_back(Block { bytes: block, packets: 0 });
        }
        let number = self.first_block.wrapping_add(self.blocks.len() as u32 - 1);
        let block = self.blocks.back_mut().expect("there is one with room");
        let Waiting { arrived_at, sender, slot, side, packet, .. } = it;
        let (length, start) = (packet.len() as u16, block.bytes.len() as u16);
        // An entry is twice as large as what the store charges for it, so an index that doubled could break the store's bound.
        if self.index.len() == self.index.capacity() {
            self.index.reserve_exact((self.index.len() / INDEX_GROWS_BY_DIVISOR).max(LEAST_INDEX));
        }
        self.index.push_back(Entry { arrived_at, sender, slot, side, length, block: number, start });
        let unread_ms = (it.unread_for.as_micros() as u64).div_ceil(1000).min(u16::MAX.into()) as u16;
        let [low, high] = unread_ms.to_le_bytes();
        block.bytes.extend_from_slice(&[low, high, it.has_left_overload.into()]);
        block.bytes.extend_from_slice(packet);
        block.packets += 1;
        self.changes_left = self.changes_left.saturating_sub(1);
        self.bytes += ENTRY_BYTES + packet.len();
    }

    /// The slot and the arrival of each.
    pub fn arrivals(&self) -> impl Iterator<Item = (SlotId, Time)> {
        self.index.iter().map(|entry| (entry.slot, entry.arrived_at))
    }

    /// The oldest.
    #[inline]
    pub fn front(&self) -> Option<Waiting<'_>> {
        self.index.front().map(|entry| self.read(entry))
    }

    #[inline(always)]
    fn read(&self, &Entry { arrived_at, sender, slot, side, length, block, start }: &Entry) -> Waiting<'_> {
        let block = &self.blocks[block.wrapping_sub(self.first_block) as usize];
        let (header, packet) =
            block.bytes[usize::from(start)..][..HEADER_BYTES + usize::from(length)].split_at(HEADER_BYTES);
        let unread_for = Duration::from_millis(u16::from_le_bytes([header[0], header[1]]).into());
        Waiting { arrived_at, unread_for, has_left_overload: header[2] != 0, slot, sender, side, packet }
    }

    /// Forgets the oldest.
    pub fn pop(&mut self) {
        let Some(entry) = self.index.pop_front() else { return };
        self.changes_left = self.changes_left.saturating_sub(1);
        self.free(&entry);
    }

    /// For a packet that has left the index.
    #[inline]
    fn free(&mut self, entry: &Entry) {
        self.bytes -= ENTRY_BYTES + usize::from(entry.length);
        let block = &mut self.blocks[entry.block.wrapping_sub(self.first_block) as usize];
        block.packets -= 1;
        // A long queue has left the cache.
        prefetch::item(&block.bytes, usize::from(entry.start) + READ_AHEAD_BYTES);
        while let Some(block) = self.blocks.pop_front_if(|block| block.packets == 0) {
            self.spares.put(block.bytes);
            self.first_block = self.first_block.wrapping_add(1);
        }
    }

    /// Offers each packet to `take`, oldest first, and forgets those that it takes.
    pub fn give_up(&mut self, take: impl FnMut(Waiting) -> bool) {
        self.give_up_with(&mut Self::default(), Time::ZERO, take);
    }

    /// How many arrived before then, and when the last of those did.
    pub fn older_than(&self, at: Time) -> (usize, Time) {
        let older = self.index.partition_point(|it| it.arrived_at < at);
        (older, older.checked_sub(1).map_or(Time::ZERO, |last| self.index[last].arrived_at))
    }

    /// The same for two queues together, and only for the packets that arrived `since` then.
    pub fn give_up_with(&mut self, other: &mut Self, since: Time, mut take: impl FnMut(Waiting) -> bool) {
        let mut offer = |queue: &mut Self, (seen, kept): &mut (usize, usize)| {
            let entry = queue.index[*seen];
            *seen += 1;
            if take(queue.read(&entry)) {
                queue.free(&entry);
            } else {
                queue.index[*kept] = entry;
                *kept += 1;
            }
        };
        let [mut own, mut others] = [&*self, &*other].map(|it| it.older_than(since).0).map(|it| (it, it));
        loop {
            let until = self.index.get(own.0).map(|it| it.arrived_at);
            while other.index.get(others.0).is_some_and(|it| until.is_none_or(|at| it.arrived_at < at)) {
                offer(other, &mut others);
            }
            if until.is_none() {
                break;
            }
            offer(self, &mut own);
        }
        for (queue, (_, kept)) in [(self, own), (other, others)] {
            queue.index.truncate(kept);
            queue.forget_senders();
            queue.close_gaps();
        }
    }

    /// The store counts only the packets that wait, so those that have left must not keep much memory.
    fn close_gaps(&mut self) {
        if self.blocks.iter().map(|it| it.bytes.len()).sum::<usize>() > 2 * self.bytes {
            let all = std::mem::take(self);
            all.index.iter().for_each(|entry| self.push(all.read(entry)));
        }
    }

    fn forget_senders(&mut self) {
        (self.senders, self.changes_left) = (Senders::default(), 0);
    }

    /// Adds another queue's packets, each at its place in the order of arrival.
    pub fn merge(&mut self, other: Self) {
        if other.index.is_empty() {
            return;
        }
        // The index is a ring, and goes round once.
        let mut left = self.index.len();
        for entry in &other.index {
            let older = self.index.range(..left).take_while(|it| it.arrived_at <= entry.arrived_at).count();
            self.index.rotate_left(older);
            left -= older;
            self.push(other.read(entry));
        }
        self.index.rotate_left(left);
        self.forget_senders();
    }

    /// Frees the blocks that it has not needed since the last call. Returns all the bytes freed since then.
    pub fn shrink(&mut self) -> usize {
        self.blocks.shrink_to(2 * self.blocks.len());
        // A flood's queue swings by half, and to shrink its index takes milliseconds.
        if self.index.capacity() > 4 * self.index.len() {
            self.index.shrink_to(2 * self.index.len());
        }
        self.spares.shrink()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Packet `n` arrived at that nanosecond, and is that many bytes of `n`.
    fn queue_of(numbers: impl IntoIterator<Item = u16>) -> Queue {
        let mut queue = Queue::default();
        for n in numbers {
            queue.push(Waiting {
                arrived_at: Time::from_nanos(n.into()),
                unread_for: Duration::ZERO,
                has_left_overload: false,
                slot: SlotId(n.into()),
                sender: Sender { source: n.into(), target: !u32::from(n) },
                side: Network::BACKENDS,
                packet: &vec![n as u8; n.into()],
            });
        }
        queue
    }

    fn numbers_in(mut queue: Queue) -> Vec<u16> {
        let mut numbers = Vec::new();
        queue.give_up(|it| {
            let n = it.slot.0 as u16;
            assert_eq!(
                (it.sender, it.side, it.packet),
                (
                    Sender { source: n.into(), target: !u32::from(n) },
                    Network::BACKENDS,
                    &vec![n as u8; n.into()][..]
                )
            );
            numbers.push(n);
            true
        });
        numbers
    }

    #[test]
    fn packets_of_any_size_come_out_as_they_went_in() {
        let numbers = Vec::from_iter((0..2000).chain([65_000, 65_000, 3]));
        let mut queue = queue_of(numbers.clone());
        (0..1000).for_each(|_| queue.pop());
        assert_eq!(queue.packets(), 1003);
        assert_eq!(numbers_in(queue), numbers[1000..]);
    }

    /// One sender fills the queue and stops, and another takes its place.
    #[test]
    fn a_sender_that_has_stopped_is_soon_no_longer_the_heaviest() {
        let length = 1000;
        for stops_at in (0..length).step_by(50) {
            let (one, mut queue) = (queue_of([1]), Queue::default());
            let of = |source| Waiting { sender: Sender { source, target: 0 }, ..one.front().unwrap() };
            (0..length).for_each(|_| queue.push(of(0)));
            for turn in 0..stops_at + length * 3 / 4 {
                queue.rank_of_front();
                queue.pop();
                queue.push(of((turn >= stops_at).into()));
            }
            assert!(!queue.rank_of_front().unwrap().is_heavy, "with a quarter of the queue, {stops_at}");
        }
    }

    #[test]
    fn packets_that_stay_are_not_copied_when_others_come_and_go() {
        let mut queue = queue_of((1..1000).map(|n| 2 * n));
        let place = |queue: &Queue| queue.front().unwrap().packet.as_ptr();
        let before = place(&queue);
        queue.give_up(|it| it.slot.0 % 8 == 0);
        queue.merge(queue_of((1..1000).map(|n| 2 * n + 1)));
        assert_eq!(place(&queue), before);
        assert_eq!(numbers_in(queue), Vec::from_iter((2..2000).filter(|n| n % 8 != 0)));
    }

    #[test]
    fn packets_that_have_left_keep_no_more_memory_than_those_that_stay() {
        let mut queue = queue_of(1..2000);
        queue.give_up(|it| it.slot.0 % 20 != 1);
        assert!(queue.blocks.len() * BLOCK_BYTES < 2 * queue.bytes());
        assert_eq!(numbers_in(queue), Vec::from_iter((1..2000).step_by(20)));
    }

    #[test]
    fn a_queue_of_short_packets_takes_no_more_than_twice_what_it_is_charged() {
        let queue = queue_of(std::iter::repeat_n(28, 70_000));
        let taken = queue.index.capacity() * size_of::<Entry>() + queue.blocks.len() * BLOCK_BYTES;
        assert!(taken <= 2 * queue.bytes(), "it takes more than twice what it is charged");
    }

    #[test]
    fn two_queues_give_up_their_packets_in_order_of_arrival() {
        let (mut one, mut other, mut offered) = (queue_of([1, 4, 5]), queue_of([0, 2, 3, 6]), Vec::new());
        one.give_up_with(&mut other, Time::ZERO, |it| {
            offered.push(it.slot.0);
            it.slot.0 % 2 == 0
        });
        assert_eq!(offered, [0, 1, 2, 3, 4, 5, 6]);
        assert_eq!([one, other].map(numbers_in), [vec![1, 5], vec![3]]);
    }

    #[test]
    fn a_merge_keeps_the_order_of_arrival() {
        let mut queue = queue_of([1, 4, 5]);
        queue.merge(queue_of([0, 2, 3, 6]));
        assert_eq!(numbers_in(queue), [0, 1, 2, 3, 4, 5, 6]);
    }
}
