//! A set of digests, each with a deadline: what a slot remembers of flows of which it has no record.
//!
//! Nearly all lie in one sorted block, with no room to spare. The latest wait in a small map to be merged into it.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::clock::Deadline;
use crate::hash::scale;
use crate::pages;

/// So many entries cost a move about as much as one record.
const ENTRIES_PER_RECORD: usize = 8;
/// The block is rewritten about this many times in the life of an entry.
const MERGES_PER_LIFE: usize = 16;

/// It keeps the highest `BYTES` of each digest. Digests are keyed, so they are spread evenly whatever a client does.
#[derive(Clone, Debug)]
pub struct Expiring<const BYTES: usize> {
    sorted: Vec<Entry<BYTES>>,
    /// None of these is in `sorted`, or above its last.
    latest: HashMap<[u8; BYTES], Deadline, FixedState>,
    sweep_at_ns: u64,
    /// Present while the set is being copied. The copy does its own sweeping.
    unexported: Option<Unexported<BYTES>>,
}

#[derive(Clone, Debug)]
struct Unexported<const BYTES: usize> {
    /// The sorted entries from this digest on, if any,
    from: Option<u64>,
    /// and these.
    changed: Vec<Entry<BYTES>>,
}

#[derive(Clone, Copy, Debug, FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C)]
pub struct Entry<const BYTES: usize> {
    key: [u8; BYTES],
    deadline: Deadline,
}

impl<const BYTES: usize> Entry<BYTES> {
    fn new(digest: u64, deadline: Deadline) -> Self {
        Self { key: std::array::from_fn(|byte| digest.to_be_bytes()[byte]), deadline }
    }

    fn digest(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|byte| self.key.get(byte).copied().unwrap_or(0)))
    }

    pub fn is_due(&self, now_ns: u64) -> bool {
        self.deadline.has_passed(now_ns)
    }
}

impl<const BYTES: usize> Expiring<BYTES> {
    pub fn new() -> Self {
        Self { sorted: Vec::new(), latest: HashMap::default(), sweep_at_ns: u64::MAX, unexported: None }
    }

    /// Those that are due but not yet swept out count too.
    pub fn len(&self) -> usize {
        self.sorted.len() + self.latest.len()
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<BYTES>> {
        self.sorted.iter().copied().chain(self.latest_entries())
    }

    fn latest_entries(&self) -> impl Iterator<Item = Entry<BYTES>> {
        self.latest.iter().map(|(&key, &deadline)| Entry { key, deadline })
    }

    /// How many sorted entries are below this digest. Its value says nearly where it is, which saves a binary
    /// search's cache misses.
    fn rank(&self, digest: u64) -> usize {
        let (below, above) = self.sorted.split_at(scale(digest, self.sorted.len() as u64) as usize);
        let too_far = below.iter().rev().take_while(|entry| entry.digest() >= digest).count();
        below.len() - too_far + above.iter().take_while(|entry| entry.digest() < digest).count()
    }

    pub fn contains(&self, digest: u64, now_ns: u64) -> bool {
        self.deadline_of(digest).is_some_and(|deadline| !deadline.has_passed(now_ns))
    }

    /// It may have passed.
    #[inline]
    pub fn deadline_of(&self, digest: u64) -> Option<Deadline> {
        let wanted = Entry::new(digest, Deadline::default());
        let sorted = self.sorted.get(self.rank(wanted.digest())).filter(|entry| entry.key == wanted.key);
        sorted.map(|entry| entry.deadline).or_else(|| self.latest.get(&wanted.key).copied())
    }

    pub fn insert(&mut self, digest: u64, deadline: Deadline) {
        let entry = Entry::new(digest, deadline);
        self.import(entry);
        let most = 2 * self.len();
        match &mut self.unexported {
            // A few entries that are renewed again and again must not make the list long.
            Some(unexported) if unexported.changed.len() > most => self.begin_copy(),
            Some(unexported) => unexported.changed.push(entry),
            None => {}
        }
    }

    /// A deadline never comes nearer.
    pub fn import(&mut self, entry: Entry<BYTES>) {
        self.sweep_at_ns = self.sweep_at_ns.min(entry.deadline.as_ns());
        if self.sorted.last().is_none_or(|last| last.digest() < entry.digest()) {
            let length = self.sorted.len();
            pages::reserve(&mut self.sorted, length + 1);
            return self.sorted.push(entry);
        }
        let rank = self.rank(entry.digest());
        let known = match &mut self.sorted[rank] {
            sorted if sorted.key == entry.key => &mut sorted.deadline,
            _ => self.latest.entry(entry.key).or_insert(entry.deadline),
        };
        *known = std::cmp::max_by_key(*known, entry.deadline, |deadline| deadline.as_ns());
    }

    /// Now and then, drops the entries that are due and merges the latest in.
    pub fn sweep(&mut self, now_ns: u64) {
        if now_ns < self.sweep_at_ns && self.latest.len() <= self.sorted.len() / MERGES_PER_LIFE {
            return;
        }
        self.sorted.retain(|entry| !entry.is_due(now_ns));
        let mut latest: Vec<_> = self.latest_entries().filter(|entry| !entry.is_due(now_ns)).collect();
        latest.sort_unstable_by_key(Entry::digest);
        self.latest = HashMap::default();
        self.merge(&latest);
        match self.sorted.iter().map(|entry| entry.deadline.as_ns()).max() {
            Some(last_ns) => self.sweep_at_ns = now_ns + (last_ns - now_ns) / MERGES_PER_LIFE as u64,
            None => (self.sorted, self.sweep_at_ns) = (Vec::new(), u64::MAX),
        }
    }

    /// In place, from the end.
    fn merge(&mut self, more: &[Entry<BYTES>]) {
        let mut unmoved = self.sorted.len();
        pages::reserve(&mut self.sorted, unmoved + more.len());
        self.sorted.extend_from_slice(more);
        for (before, entry) in more.iter().enumerate().rev() {
            let rank = self.sorted[..unmoved].partition_point(|old| old.digest() < entry.digest());
            self.sorted.copy_within(rank..unmoved, rank + before + 1);
            (self.sorted[rank + before], unmoved) = (*entry, rank);
        }
    }

    pub fn begin_copy(&mut self) {
        self.unexported = Some(Unexported { from: Some(0), changed: self.latest_entries().collect() });
    }

    pub fn end_copy(&mut self) {
        self.unexported = None;
    }

    fn sorted_left(&self) -> &[Entry<BYTES>] {
        let from = self.unexported.as_ref().and_then(|unexported| unexported.from);
        from.map_or(&[], |from| &self.sorted[self.rank(from)..])
    }

    /// What the copy still lacks, counted in records.
    pub fn changes_left(&self) -> usize {
        let changed = self.unexported.as_ref().map_or(0, |unexported| unexported.changed.len());
        (self.sorted_left().len() + changed).div_ceil(ENTRIES_PER_RECORD)
    }

    /// Takes as much of that as `records` allows, and lowers `records` by it. The sorted entries go first and in
    /// order, so the copy has only to append them.
    pub fn take_changes(&mut self, records: &mut usize) -> Vec<Entry<BYTES>> {
        let taken = self.changes_left().min(*records);
        *records -= taken;
        let (most, left) = (taken * ENTRIES_PER_RECORD, self.sorted_left());
        let (mut entries, next) = (left[..most.min(left.len())].to_vec(), left.get(most).map(Entry::digest));
        if let Some(Unexported { from, changed }) = &mut self.unexported {
            *from = next;
            entries.extend(changed.drain(changed.len().saturating_sub(most - entries.len())..));
        }
        entries
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const MS: u64 = 1_000_000;

    proptest! {
        /// Each step inserts a digest for some time, and then may sweep, and may send the copy a patch.
        #[test]
        fn it_and_its_copy_agree_with_a_map(
            steps in prop::collection::vec((any::<u8>(), 1..200_u64, any::<bool>(), 0..20_usize), 0..400),
        ) {
            let (mut set, mut copy, mut map) = (Expiring::<1>::new(), Expiring::new(), BTreeMap::new());
            let mut patch = |set: &mut Expiring<1>, mut records| {
                set.take_changes(&mut records).into_iter().for_each(|entry| copy.import(entry));
            };
            let end_ms = steps.len() as u64;
            for (now_ms, (key, life_ms, sweeps, records)) in (0..).zip(steps) {
                set.insert(u64::from(key) << 56, Deadline::after(now_ms * MS, life_ms * MS));
                let until_ms = map.entry(key).or_default();
                *until_ms = (now_ms + life_ms).max(*until_ms);
                if sweeps {
                    set.sweep(now_ms * MS);
                }
                if now_ms == end_ms / 2 {
                    set.begin_copy();
                }
                patch(&mut set, usize::from(records == 0));
            }
            patch(&mut set, usize::MAX);
            for (key, at_ms) in (0..=u8::MAX).flat_map(|key| [(key, end_ms), (key, end_ms + 100)]) {
                let answers = [&set, &copy].map(|set| set.contains(u64::from(key) << 56 | 7, at_ms * MS));
                prop_assert_eq!(answers, [map.get(&key).is_some_and(|&until_ms| at_ms < until_ms); 2]);
            }
        }
    }
}
