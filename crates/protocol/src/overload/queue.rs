//! The packets that wait at a switch for one worker's window, in order of arrival.
//!
//! They lie end to end in large blocks, which are used again, so a packet costs one copy and no allocation.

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
/// When it arrived, how many milliseconds later it was read, its slot, its length, and whether it has left an overload.
const HEADER_BYTES: usize = 8 + 2 + 4 + 2 + 1;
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

#[derive(Default)]
pub struct Queue {
    /// None is empty. The first is read from `start` on.
    blocks: VecDeque<Vec<u8>>,
    start: usize,
    spares: Spares,
    bytes: usize,
    /// The sender and the side of each packet. They lie apart, since a walk through a flood's blocks would stall the switch for milliseconds.
    from: VecDeque<(Sender, Network)>,
    senders: Senders,
    /// After so many more packets have come or gone, the senders must be counted again.
    changes_left: u32,
}

impl Queue {
    pub fn packets(&self) -> u32 {
        self.from.len() as u32
    }

    /// How the oldest packet compares with the others.
    pub fn rank_of_front(&mut self) -> Option<Rank> {
        let &(sender, network) = self.from.front()?;
        if self.changes_left == 0 {
            self.senders.count(self.packets(), self.from.iter().copied());
            self.changes_left = self.packets().div_ceil(RECOUNT_DIVISOR);
        }
        Some(self.senders.rank(sender, network))
    }

    /// What they will take in the retransmit buffer.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, it: Waiting) {
        let bytes = HEADER_BYTES + it.packet.len();
        if self.blocks.back().is_none_or(|block| block.capacity() - block.len() < bytes) {
            let mut block = self.spares.take();
            // Two of these fit at least, so that little is left over.
            block.reserve_exact(BLOCK_BYTES.max(2 * bytes));
            self.blocks.push_back(block);
        }
        let block = self.blocks.back_mut().expect("there is one with room");
        let unread_ms = it.unread_for.as_micros().div_ceil(1000).min(u16::MAX.into()) as u16;
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&it.arrived_at.as_nanos().to_le_bytes());
        header[8..10].copy_from_slice(&unread_ms.to_le_bytes());
        header[10..14].copy_from_slice(&it.slot.0.to_le_bytes());
        header[14..16].copy_from_slice(&(it.packet.len() as u16).to_le_bytes());
        header[16] = it.has_left_overload.into();
        block.extend_from_slice(&header);
        block.extend_from_slice(it.packet);
        self.from.push_back((it.sender, it.side));
        self.changes_left = self.changes_left.saturating_sub(1);
        self.bytes += ENTRY_BYTES + it.packet.len();
    }

    /// The oldest.
    #[inline]
    pub fn front(&self) -> Option<Waiting<'_>> {
        let &(sender, side) = self.from.front()?;
        let (header, rest) = self.blocks.front()?[self.start..].split_first_chunk::<HEADER_BYTES>()?;
        let short = |at: usize| u16::from_le_bytes([header[at], header[at + 1]]);
        Some(Waiting {
            arrived_at: Time::from_nanos(u64::from_le_bytes(*header.first_chunk()?)),
            unread_for: Duration::from_millis(short(8).into()),
            has_left_overload: header[16] != 0,
            slot: SlotId(u32::from_le_bytes(*header[10..].first_chunk()?)),
            sender,
            side,
            packet: &rest[..short(14).into()],
        })
    }

    /// Forgets the oldest.
    pub fn pop(&mut self) {
        let Some(length) = self.front().map(|it| it.packet.len()) else { return };
        self.from.pop_front();
        self.changes_left = self.changes_left.saturating_sub(1);
        self.bytes -= ENTRY_BYTES + length;
        self.start += HEADER_BYTES + length;
        // Each length leads to the next packet, and a long queue has left the cache.
        self.blocks
            .front()
            .into_iter()
            .for_each(|block| prefetch::item(block, self.start + READ_AHEAD_BYTES));
        if let Some(block) = self.blocks.pop_front_if(|block| block.len() == self.start) {
            self.spares.put(block);
            self.start = 0;
        }
    }

    /// Offers each packet to `take`, oldest first, and forgets those that it takes.
    pub fn give_up(&mut self, mut take: impl FnMut(Waiting) -> bool) {
        let mut all = std::mem::take(self);
        while let Some(it) = all.front() {
            if !take(it) {
                self.push(it);
            }
            all.pop();
        }
    }

    /// Adds another queue's packets, each at its place in the order of arrival.
    pub fn merge(&mut self, other: Self) {
        if other.from.is_empty() {
            return;
        }
        Self::interleave([std::mem::take(self), other], |it| self.push(it));
    }

    /// Shows the packets of both in order of arrival.
    pub fn interleave(mut both: [Self; 2], mut show: impl FnMut(Waiting)) {
        let arrival = |queue: &&mut Self| queue.front().map_or(Time::NEVER, |it| it.arrived_at);
        while let Some(older) = both.iter_mut().min_by_key(arrival)
            && let Some(it) = older.front()
        {
            show(it);
            older.pop();
        }
    }

    /// Frees the blocks that it has not needed since the last call. Returns all the bytes freed since then.
    pub fn shrink(&mut self) -> usize {
        self.blocks.shrink_to(2 * self.blocks.len());
        self.from.shrink_to(2 * self.from.len());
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
    fn a_merge_keeps_the_order_of_arrival() {
        let mut queue = queue_of([1, 4, 5]);
        queue.merge(queue_of([0, 2, 3, 6]));
        assert_eq!(numbers_in(queue), [0, 1, 2, 3, 4, 5, 6]);
    }
}
