//! The packets that wait at a switch for one worker's window, in order of arrival, and how many each sender has among them.
//!
//! They lie end to end in large blocks, which are used again, so a packet costs one copy and no allocation.

use std::collections::VecDeque;
use std::time::Duration;

use ferry_wire::datagram::ENTRY_BYTES;
use ferry_wire::packet::tcp::Flags;
use ferry_wire::packet::{Protocol, ipv4, tcp};
use ferry_wire::{Network, SlotId, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::spares::Spares;

const BLOCK_BYTES: usize = 32 << 10;
/// When it arrived, how many milliseconds later it was read, its slot, its sender, its side and its length.
const HEADER_BYTES: usize = 8 + 2 + 4 + 2 + 4 + 2;
/// Source addresses are counted in this many buckets.
const SENDERS: usize = 1024;

/// Whose a packet is: a keyed hash of its source address. All SYNs count as one sender, since a flood of them has no true source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender(u16);

impl Sender {
    pub const SYNS: Self = Self(0);

    /// No other flag counts: a switch cannot tell whether a packet has a flow, so anyone could claim that.
    pub fn of(packet: &[u8], key: u64) -> Self {
        let segment = ipv4::split(packet).ok().filter(|(ip, ..)| ip.protocol == Protocol::Tcp as u8);
        let header = segment.and_then(|(.., segment)| tcp::split(segment).ok());
        if header.is_some_and(|(header, ..)| header.flags.any(Flags::SYN) && !header.flags.any(Flags::ACK)) {
            return Self::SYNS;
        }
        let source = packet.get(12..16).unwrap_or_default();
        Self(1 + (xxh3_64_with_seed(source, key) % (SENDERS as u64 - 1)) as u16)
    }
}

/// A packet that has no number yet.
#[derive(Clone, Copy)]
pub struct Waiting<'a> {
    /// When it reached the host, and for how long it then lay in the socket.
    pub arrived_at: Time,
    pub unread_for: Duration,
    pub slot: SlotId,
    pub sender: Sender,
    pub side: Network,
    pub packet: &'a [u8],
}

pub struct Queue {
    /// None is empty. The first is read from `start` on.
    blocks: VecDeque<Vec<u8>>,
    start: usize,
    spares: Spares,
    packets: u32,
    bytes: usize,
    by_sender: [u32; SENDERS],
    heaviest: Sender,
}

impl Default for Queue {
    fn default() -> Self {
        Self {
            blocks: VecDeque::new(),
            start: 0,
            spares: Spares::default(),
            packets: 0,
            bytes: 0,
            by_sender: [0; SENDERS],
            heaviest: Sender::SYNS,
        }
    }
}

impl Queue {
    pub fn packets(&self) -> u32 {
        self.packets
    }

    pub fn packets_of(&self, sender: Sender) -> u32 {
        self.by_sender[usize::from(sender.0)]
    }

    /// The sender with the most packets, as of the last that each has added.
    pub fn heaviest(&self) -> Sender {
        self.heaviest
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
        header[14..16].copy_from_slice(&it.sender.0.to_le_bytes());
        header[16..20].copy_from_slice(&it.side.0.to_le_bytes());
        header[20..].copy_from_slice(&(it.packet.len() as u16).to_le_bytes());
        block.extend_from_slice(&header);
        block.extend_from_slice(it.packet);
        self.by_sender[usize::from(it.sender.0)] += 1;
        if self.packets_of(it.sender) > self.packets_of(self.heaviest) {
            self.heaviest = it.sender;
        }
        (self.packets, self.bytes) = (self.packets + 1, self.bytes + ENTRY_BYTES + it.packet.len());
    }

    /// The oldest.
    #[inline]
    pub fn front(&self) -> Option<Waiting<'_>> {
        let (header, rest) = self.blocks.front()?[self.start..].split_first_chunk::<HEADER_BYTES>()?;
        let short = |at: usize| u16::from_le_bytes([header[at], header[at + 1]]);
        Some(Waiting {
            arrived_at: Time::from_nanos(u64::from_le_bytes(*header.first_chunk()?)),
            unread_for: Duration::from_millis(short(8).into()),
            slot: SlotId(u32::from_le_bytes(*header[10..].first_chunk()?)),
            sender: Sender(short(14)),
            side: Network(u32::from_le_bytes(*header[16..].first_chunk()?)),
            packet: &rest[..usize::from(short(20))],
        })
    }

    /// Forgets the oldest.
    pub fn pop(&mut self) {
        let Some((sender, length)) = self.front().map(|it| (it.sender, it.packet.len())) else { return };
        self.by_sender[usize::from(sender.0)] -= 1;
        (self.packets, self.bytes) = (self.packets - 1, self.bytes - ENTRY_BYTES - length);
        self.start += HEADER_BYTES + length;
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
        let mut both = [std::mem::take(self), other];
        let arrival = |queue: &&mut Self| queue.front().map_or(Time::NEVER, |it| it.arrived_at);
        while let Some(older) = both.iter_mut().min_by_key(arrival)
            && let Some(it) = older.front()
        {
            self.push(it);
            older.pop();
        }
    }

    /// Frees the blocks that it has not needed since the last call. Returns all the bytes freed since then.
    pub fn shrink(&mut self) -> usize {
        self.blocks.shrink_to(2 * self.blocks.len());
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
                slot: SlotId(n.into()),
                sender: Sender(n % 2),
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
                (Sender(n % 2), Network::BACKENDS, &vec![n as u8; n.into()][..])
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
        assert_eq!((queue.packets(), queue.packets_of(Sender(1))), (1003, 501));
        assert_eq!(numbers_in(queue), numbers[1000..]);
    }

    #[test]
    fn a_merge_keeps_the_order_of_arrival() {
        let mut queue = queue_of([1, 4, 5]);
        queue.merge(queue_of([0, 2, 3, 6]));
        assert_eq!(numbers_in(queue), [0, 1, 2, 3, 4, 5, 6]);
    }
}
