//! Which flow holds each address and port. Unlike a library's map, this one can be asked to fetch the
//! one cache line that a key needs, and never stops to rehash.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use super::{FlowId, resident};

const PLACES: usize = 6;
/// With this many in a bucket on average, one key in a hundred finds its bucket full.
const KEYS_PER_BUCKET: f64 = 2.5;

pub struct Holders {
    buckets: Vec<Bucket>,
    /// What did not fit its bucket.
    spilled: BTreeMap<SocketAddrV4, FlowId>,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    addresses: [u32; PLACES],
    ports: [u16; PLACES],
    flows: [u32; PLACES],
    /// A bit for each place.
    taken: u8,
    /// How many of its keys are in `spilled`. At the most that it can count, it stays.
    spills: u16,
}

impl Bucket {
    #[inline]
    fn place_of(&self, end: SocketAddrV4) -> Option<usize> {
        let same = |place| (self.addresses[place] == end.ip().to_bits()) & (self.ports[place] == end.port());
        let places = (0..PLACES).fold(0, |places, place: usize| places | u8::from(same(place)) << place);
        (places & self.taken != 0).then(|| (places & self.taken).trailing_zeros() as usize)
    }
}

impl Holders {
    /// More keys than `expected` only make it slower.
    pub fn new(expected: usize) -> Self {
        let count = (expected as f64 / KEYS_PER_BUCKET) as usize + 1;
        let mut buckets = resident(count, count);
        buckets.resize(count, Bucket::default());
        Self { buckets, spilled: BTreeMap::new() }
    }

    #[inline]
    pub fn prefetch(&self, end: SocketAddrV4) {
        ferry_flows::prefetch::distant(&self.buckets, self.position(end));
    }

    #[inline]
    pub fn get(&self, end: SocketAddrV4) -> Option<FlowId> {
        let bucket = &self.buckets[self.position(end)];
        match bucket.place_of(end) {
            Some(place) => Some(FlowId(bucket.flows[place])),
            None if bucket.spills > 0 => self.spilled.get(&end).copied(),
            None => None,
        }
    }

    /// Nobody may hold `end` yet.
    #[inline]
    pub fn insert(&mut self, end: SocketAddrV4, id: FlowId) {
        let position = self.position(end);
        let bucket = &mut self.buckets[position];
        let place = bucket.taken.trailing_ones() as usize;
        if place < PLACES {
            (bucket.addresses[place], bucket.ports[place]) = (end.ip().to_bits(), end.port());
            bucket.flows[place] = id.0;
            bucket.taken |= 1 << place;
        } else {
            bucket.spills = bucket.spills.saturating_add(1);
            self.spilled.insert(end, id);
        }
    }

    #[inline]
    pub fn remove(&mut self, end: SocketAddrV4) -> Option<FlowId> {
        let position = self.position(end);
        let bucket = &mut self.buckets[position];
        match bucket.place_of(end) {
            Some(place) => {
                bucket.taken &= !(1 << place);
                Some(FlowId(bucket.flows[place]))
            }
            None if bucket.spills > 0 => {
                self.spilled.remove(&end).inspect(|_| bucket.spills -= u16::from(bucket.spills < u16::MAX))
            }
            None => None,
        }
    }

    #[inline]
    fn position(&self, end: SocketAddrV4) -> usize {
        ((u128::from(scramble(end)) * self.buckets.len() as u128) >> 64) as usize
    }
}

/// Bits that look random, and are the same whenever `end` is.
#[inline]
pub fn scramble(end: SocketAddrV4) -> u64 {
    mix(u64::from(end.ip().to_bits()) << 16 | u64::from(end.port()))
}

/// The last steps of SplitMix64.
#[inline]
pub const fn mix(bits: u64) -> u64 {
    let bits = (bits ^ bits >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ bits >> 31
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_map_even_when_overfull() {
        let (mut holders, mut map, mut rng) = (Holders::new(40), BTreeMap::new(), SmallRng::seed_from_u64(1));
        for id in (0..20_000).map(FlowId) {
            let end = SocketAddrV4::new(rng.random_range(0..16u32).into(), rng.random_range(0..16));
            assert_eq!(holders.get(end), map.get(&end).copied());
            assert_eq!(holders.remove(end), map.remove(&end));
            if rng.random() {
                holders.insert(end, id);
                map.insert(end, id);
            }
        }
        assert!(!holders.spilled.is_empty());
    }
}
