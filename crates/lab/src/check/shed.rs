//! The packets that were offered, and those that switches say they have shed, by slot and time. The judge says which they might.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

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

/// The packets of one slot that were sent in one [`INTERVAL`], and shed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shed {
    pub slot: SlotId,
    /// The beginning of the interval.
    pub at: Time,
    pub packets: u32,
    /// Those among them that would have opened a connection, floods apart.
    pub syns: u32,
    /// From the sending of the first that was shed until word of the last, which came from this switch.
    pub span: Span,
    pub switch: SwitchId,
    /// The least time from the sending of one until word that it was shed.
    pub least_wait: Duration,
}

/// What one shard sent in one [`INTERVAL`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Offered {
    /// The beginning of the interval.
    pub at: Time,
    pub packets: Vec<(SlotId, u32)>,
    /// If any was shed: each packet that neither opens nor closes a connection, since a switch has no reason to treat
    /// those unalike. A move may be far shorter than an interval, so each has its switch, its microsecond and its sender.
    pub plain_sent: Vec<(SlotId, SwitchId, u16, Ipv4Addr)>,
    pub plain_shed: Vec<(SlotId, SwitchId, u16, Ipv4Addr)>,
}

/// Gathers one shard's [`Shed`]s and [`Offered`]s.
pub struct Tally {
    shard: ShardId,
    slots: usize,
    origin: Time,
    intervals: Vec<Offered>,
    shed: BTreeMap<(Time, SlotId), Shed>,
}

impl Tally {
    pub fn new(shard: ShardId, slots: usize, now: Time) -> Self {
        // Every shard of a host has the same intervals.
        let origin = Time::from_nanos(now.as_nanos() - now.as_nanos() % INTERVAL.as_nanos() as u64);
        Self { shard, slots, origin, intervals: Vec::new(), shed: BTreeMap::new() }
    }

    #[inline(never)]
    pub fn note_sent(
        &mut self,
        local: LocalSlot,
        flags: Flags,
        (switch, sender): (SwitchId, Ipv4Addr),
        scheduled: Time,
    ) {
        let (interval, offset_us) = self.interval(scheduled);
        let (slot, packets) = &mut interval.packets[usize::from(local.0)];
        *packets += 1;
        if is_plain(flags) {
            interval.plain_sent.push((*slot, switch, offset_us, sender));
        }
    }

    pub fn note_shed(
        &mut self,
        local: LocalSlot,
        flags: Flags,
        is_spoofed: bool,
        (switch, sender): (SwitchId, Ipv4Addr),
        span: Span,
    ) {
        let slot = self.shard.slot(local);
        let (interval, offset_us) = self.interval(span.first);
        interval.plain_shed.extend(is_plain(flags).then_some((slot, switch, offset_us, sender)));
        let at = interval.at;
        let shed = self.shed.entry((at, slot)).or_insert(Shed {
            slot,
            at,
            packets: 0,
            syns: 0,
            span,
            switch,
            least_wait: Duration::MAX,
        });
        (shed.span, shed.switch) = (shed.span.joined(span), switch);
        shed.least_wait = shed.least_wait.min(span.length());
        shed.packets += 1;
        shed.syns += u32::from(flags == Flags::SYN && !is_spoofed);
    }

    pub fn finish(mut self) -> (Vec<Shed>, Vec<Offered>) {
        for interval in self.intervals.iter_mut().filter(|interval| interval.plain_shed.is_empty()) {
            interval.plain_sent = Vec::new();
        }
        (self.shed.into_values().collect(), self.intervals)
    }

    /// With the microseconds from its beginning.
    #[inline]
    fn interval(&mut self, scheduled: Time) -> (&mut Offered, u16) {
        const INTERVAL_US: u64 = INTERVAL.as_micros() as u64;
        let since_us = (scheduled - self.origin).as_micros() as u64;
        let index = (since_us / INTERVAL_US) as usize;
        while self.intervals.len() <= index {
            self.begin_interval();
        }
        (&mut self.intervals[index], (since_us % INTERVAL_US) as u16)
    }

    #[cold]
    fn begin_interval(&mut self) {
        let at = self.origin + INTERVAL * self.intervals.len() as u32;
        let packets = (0..self.slots).map(|slot| (self.shard.slot(LocalSlot(slot as u16)), 0)).collect();
        self.intervals.push(Offered { at, packets, ..Offered::default() });
    }
}

#[inline]
fn is_plain(flags: Flags) -> bool {
    !flags.intersects(Flags::SYN | Flags::FIN | Flags::RST)
}
