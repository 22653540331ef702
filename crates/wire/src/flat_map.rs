//! A hash map in which a lookup reads one cache line as a rule, and which can say beforehand which line that is.
//!
//! The standard map reads a line of control bytes and then the entry's, and shows neither address, so a batch of packets
//! could not prefetch them. This one keeps each key beside its value, and probes linearly.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;

/// It grows by half when more than three fifths of its places would be taken.
const MOST_TAKEN: (usize, usize) = (3, 5);

#[derive(Clone, Debug)]
pub struct FlatMap<T> {
    /// Some are always empty, unless there are none at all.
    places: Vec<Place<T>>,
    len: usize,
    hasher: RandomState,
}

/// It lies in one cache line, if the value has up to 20 bytes, or 24 with a niche.
#[derive(Clone, Debug)]
#[repr(align(32))]
struct Place<T> {
    key: u64,
    value: Option<T>,
}

impl<T> Default for FlatMap<T> {
    fn default() -> Self {
        Self { places: Vec::new(), len: 0, hasher: RandomState::default() }
    }
}

impl<T> FlatMap<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline(always)]
    pub fn get(&self, key: u64) -> Option<&T> {
        self.places.get(self.find(key))?.value.as_ref()
    }

    /// The address at which a lookup of this key begins.
    #[inline(always)]
    pub fn line(&self, key: u64) -> usize {
        self.places.as_ptr().wrapping_add(self.first_place(key)).addr()
    }

    pub fn insert(&mut self, key: u64, value: T) {
        if (self.len + 1) * MOST_TAKEN.1 > self.places.len() * MOST_TAKEN.0 {
            let places = std::iter::repeat_with(|| Place { key: 0, value: None })
                .take(self.places.len() * 3 / 2 + 4)
                .collect();
            for place in
                std::mem::replace(&mut self.places, places).into_iter().filter(|it| it.value.is_some())
            {
                let at = self.find(place.key);
                self.places[at] = place;
            }
        }
        let at = self.find(key);
        self.len += usize::from(self.places[at].value.is_none());
        self.places[at] = Place { key, value: Some(value) };
    }

    pub fn remove(&mut self, key: u64) {
        let mut gap = self.find(key);
        if self.places.get_mut(gap).and_then(|it| it.value.take()).is_none() {
            return;
        }
        self.len -= 1;
        // A lookup stops at an empty place, so each entry that lies beyond the gap and belongs before it moves up.
        let (mut at, count) = (self.after(gap), self.places.len());
        while let Place { key, value: Some(_) } = self.places[at] {
            let distance_from = |place| (at + count - place) % count;
            if distance_from(self.first_place(key)) >= distance_from(gap) {
                self.places.swap(std::mem::replace(&mut gap, at), at);
            }
            at = self.after(at);
        }
    }

    /// The place that has this key, or else the empty one that it would get.
    #[inline(always)]
    fn find(&self, key: u64) -> usize {
        let mut at = self.first_place(key);
        while self.places.get(at).is_some_and(|it| it.key != key && it.value.is_some()) {
            at = self.after(at);
        }
        at
    }

    #[inline(always)]
    fn first_place(&self, key: u64) -> usize {
        // One multiplication leaves runs of keys in runs of places, and this second one spreads them.
        let hash = self.hasher.hash_one(key).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        ((u128::from(hash) * self.places.len() as u128) >> u64::BITS) as usize
    }

    #[inline(always)]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.places.len() { 0 } else { place + 1 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_holds_what_a_tree_holds_through_insertions_and_removals() {
        for keys in [1, 3, 20, 300] {
            let (mut map, mut tree, mut random) = (FlatMap::default(), BTreeMap::new(), 1_u64);
            for step in 0..3000 {
                random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let key = (random >> 32) % keys;
                if random >> 62 == 0 || (1500..2200).contains(&step) {
                    map.remove(key);
                    tree.remove(&key);
                } else {
                    map.insert(key, step);
                    tree.insert(key, step);
                }
                assert!((0..=keys).all(|key| map.get(key) == tree.get(&key)));
                assert_eq!((map.len, map.is_empty()), (tree.len(), tree.is_empty()));
            }
        }
    }

    #[test]
    fn consecutive_keys_lie_next_to_where_their_lookups_begin() {
        for shift in [0, 8, 33] {
            let (mut map, keys) = (FlatMap::default(), || (0..10_000).map(|it| it << shift));
            keys().for_each(|key| map.insert(key, ()));
            let count = map.places.len();
            let passed: usize =
                keys().map(|key| (map.find(key) + count - map.first_place(key)) % count).sum();
            assert!(passed < 2 * keys().count(), "{passed}");
        }
    }
}
