//! Ranks a link's packets as they arrive, by the same rules as [those in a queue](super::senders), at a small part of the cost.
//!
//! The senders are counted in a random sample of what has lately come. A source or a target that is rare in the sample makes no
//! difference to a packet's rank, so few ranks are left, and each is worked out once.

use std::ops::RangeInclusive;
use std::time::Duration;

use ferry_wire::{Network, Time};

use super::senders::{NOISE, Sender, Senders, draw_below};

/// A sample is counted once it has so many packets and has been gathered for this long, and at the latest after the second time.
const SAMPLE: RangeInclusive<usize> = 256..=1024;
const GATHERED_IN: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(1);
/// To count a packet costs more than to pass it on, so a sample takes no more than one in so many.
const LEAST_STRIDE: u32 = 32;
/// Nothing is shed until the first sample has been counted, so that is gathered this many times as fast.
const FIRST_HASTE: u32 = 16;
const BUCKETS: usize = 1024;
const REMEMBERED: usize = 64;

type Packet = (Sender, Network);

pub struct Arrivals {
    /// The next sample, and when it was begun.
    sample: Vec<Packet>,
    since: Time,
    /// It takes one packet in about so many, and skips so many before the next.
    stride: u32,
    skipped: u32,
    draws: u64,
    /// Whether there has been a sample. The rest is all of the last one.
    is_counted: bool,
    senders: Senders,
    /// How many of its packets have a source, and a target, with each hash.
    sources: [u8; BUCKETS],
    targets: [u8; BUCKETS],
    ranks: [Option<(Packet, f32)>; REMEMBERED],
}

impl Arrivals {
    pub fn new(now: Time) -> Self {
        Self {
            sample: Vec::new(),
            since: now,
            stride: LEAST_STRIDE / FIRST_HASTE,
            skipped: 0,
            draws: now.as_nanos(),
            is_counted: false,
            senders: Senders::default(),
            sources: [0; BUCKETS],
            targets: [0; BUCKETS],
            ranks: [None; REMEMBERED],
        }
    }

    /// So many packets have come. `packet_at` is asked for those that are drawn, in order.
    #[inline]
    pub fn note(&mut self, now: Time, packets: u32, mut packet_at: impl FnMut(u32) -> Packet) {
        while self.skipped < packets {
            self.sample.push(packet_at(self.skipped));
            self.skipped += 1 + draw_below(2 * self.stride - 1, &mut self.draws);
        }
        self.skipped -= packets;
        let (drawn, took) = (self.sample.len(), now - self.since);
        let as_if = if self.is_counted { took } else { took * FIRST_HASTE };
        if drawn >= *SAMPLE.start() && as_if >= *GATHERED_IN.start()
            || drawn >= 2 * SAMPLE.end()
            || as_if >= *GATHERED_IN.end()
        {
            // Packets are read in bursts, so one quick sample says little of their rate.
            let took_s = took.max(*GATHERED_IN.start() / 4).as_secs_f32();
            self.count(now, drawn as f32 * self.stride as f32 / took_s);
        }
    }

    /// Whether it can rank packets yet.
    #[inline]
    pub fn is_counted(&self) -> bool {
        self.is_counted
    }

    #[inline(never)]
    fn count(&mut self, now: Time, packets_per_s: f32) {
        self.senders.count_sample(&self.sample);
        self.is_counted = true;
        (self.sources, self.targets, self.ranks) = ([0; BUCKETS], [0; BUCKETS], [None; REMEMBERED]);
        for (sender, _) in self.sample.drain(..) {
            let [source, target] = buckets_of(sender);
            for count in [&mut self.sources[source], &mut self.targets[target]] {
                *count = count.saturating_add(1);
            }
        }
        let stride = packets_per_s * GATHERED_IN.start().as_secs_f32() / *SAMPLE.end() as f32;
        (self.since, self.stride) = (now, (stride as u32).clamp(LEAST_STRIDE, u16::MAX.into()));
    }

    /// The share of the link's packets that should be shed before this one.
    #[inline]
    pub fn heavier(&mut self, sender: Sender, network: Network) -> f32 {
        let ([source, target], is_rare) = (buckets_of(sender), |count: u8| u32::from(count) <= NOISE);
        let sender = Sender {
            source: if is_rare(self.sources[source]) { 0 } else { sender.source },
            target: if is_rare(self.targets[target]) { sender.target & 0xFF } else { sender.target },
        };
        let hash = (sender.source ^ sender.target ^ network.0.rotate_left(16)).wrapping_mul(0x9E37_79B9);
        match &mut self.ranks[(hash >> 24) as usize % REMEMBERED] {
            &mut Some((known, heavier)) if known == (sender, network) => heavier,
            place => place.insert(((sender, network), self.senders.rank(sender, network).heavier)).1,
        }
    }
}

#[inline]
fn buckets_of(sender: Sender) -> [usize; 2] {
    [sender.source, sender.target >> 8].map(|hash| hash as usize % BUCKETS)
}
