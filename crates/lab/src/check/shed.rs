//! The packets that switches say they have shed, counted by slot and time. The judge says which they might.

use ferry_wire::{SlotId, SwitchId, Time};
use serde::{Deserialize, Serialize};

use super::{Flags, INTERVAL, LocalSlot, ShardId, Span};

/// A switch's word, from its hook, that it has shed these packets of one shard.
#[derive(Debug, PartialEq)]
pub struct ShedNotice {
    pub switch: SwitchId,
    pub serials: Vec<u32>,
}

impl ShedNotice {
    /// Neither VXLAN nor an edge bundle begins so.
    const MAGIC: &[u8] = b"shed";
    /// So many fit a datagram at the least MTU.
    const SERIALS_PER_DATAGRAM: usize = 300;

    pub fn datagrams(&self) -> impl Iterator<Item = Vec<u8>> {
        self.serials.chunks(Self::SERIALS_PER_DATAGRAM).map(|serials| {
            let head = Self::MAGIC.iter().copied().chain(self.switch.0.to_le_bytes());
            head.chain(serials.iter().flat_map(|serial| serial.to_le_bytes())).collect()
        })
    }

    #[inline]
    pub fn read(datagram: &[u8]) -> Option<Self> {
        let (&switch, serials) = datagram.strip_prefix(Self::MAGIC)?.split_first_chunk()?;
        let serials = serials.as_chunks().0.iter().map(|&serial| u32::from_le_bytes(serial)).collect();
        Some(Self { switch: SwitchId(u16::from_le_bytes(switch)), serials })
    }
}

/// What the runner itself counted of one switch's packets, in the whole run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SwitchCounts {
    pub sent: u64,
    /// Those that it named in a [`ShedNotice`].
    pub named: u64,
}

/// What one slot was sent in one [`INTERVAL`] in which its shard had something shed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shed {
    pub slot: SlotId,
    /// The beginning of the interval.
    pub at: Time,
    pub packets: u32,
    /// From the sending of the first that was shed until word of the last, which came from this switch.
    pub span: Span,
    pub switch: SwitchId,
    /// Packets that neither open nor close a connection, which a switch has no reason to treat unalike.
    pub plain_sent: u32,
    pub plain_shed: u32,
}

/// Gathers one shard's [`Shed`]s.
pub struct Tally {
    shard: ShardId,
    slots: usize,
    origin: Time,
    /// By interval, and then by slot.
    intervals: Vec<Vec<Shed>>,
}

impl Tally {
    pub fn new(shard: ShardId, slots: usize, now: Time) -> Self {
        // Every shard of a host has the same intervals.
        let origin = Time::from_nanos(now.as_nanos() - now.as_nanos() % INTERVAL.as_nanos() as u64);
        Self { shard, slots, origin, intervals: Vec::new() }
    }

    #[inline]
    pub fn note_sent(&mut self, slot: LocalSlot, flags: Flags, scheduled: Time) {
        self.cell(slot, scheduled).plain_sent += u32::from(is_plain(flags));
    }

    pub fn note_shed(&mut self, slot: LocalSlot, flags: Flags, switch: SwitchId, span: Span) {
        let cell = self.cell(slot, span.first);
        (cell.span, cell.switch) = (if cell.packets == 0 { span } else { cell.span.joined(span) }, switch);
        cell.packets += 1;
        cell.plain_shed += u32::from(is_plain(flags));
    }

    pub fn finish(self) -> Vec<Shed> {
        let shed = self.intervals.into_iter().filter(|cells| cells.iter().any(|cell| cell.packets > 0));
        shed.flatten().collect()
    }

    #[inline]
    fn cell(&mut self, slot: LocalSlot, scheduled: Time) -> &mut Shed {
        let interval = ((scheduled - self.origin).as_nanos() as u64 / INTERVAL.as_nanos() as u64) as usize;
        while self.intervals.len() <= interval {
            self.begin_interval();
        }
        &mut self.intervals[interval][usize::from(slot.0)]
    }

    #[cold]
    fn begin_interval(&mut self) {
        let at = self.origin + INTERVAL * self.intervals.len() as u32;
        let (span, switch) = (Span::at(at), SwitchId(0));
        let blank = |slot| Shed { slot, at, packets: 0, span, switch, plain_sent: 0, plain_shed: 0 };
        let slots = (0..self.slots).map(|slot| self.shard.slot(LocalSlot(slot as u16)));
        self.intervals.push(slots.map(blank).collect());
    }
}

#[inline]
fn is_plain(flags: Flags) -> bool {
    !flags.intersects(Flags::SYN | Flags::FIN | Flags::RST)
}
