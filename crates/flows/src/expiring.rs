//! A set of digests, each with a deadline: what a slot remembers of flows of which it has no record.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::clock::Deadline;

/// So many entries cost a move about as much as one record.
const ENTRIES_PER_RECORD: usize = 8;
/// Due entries are swept out this many times in the life of one.
const SWEEPS_PER_LIFE: u64 = 16;
/// Beyond this a peer's word is not taken, and the map grows as entries come.
const MAX_RESERVED_ENTRIES: u32 = 1 << 16;

/// It keeps `BYTES` of each digest. Digests are keyed, so the map's own hash need not be.
#[derive(Clone, Debug)]
pub struct Expiring<const BYTES: usize> {
    deadlines: HashMap<[u8; BYTES], Deadline, FixedState>,
    sweep_at_ns: u64,
    /// Present while the set is being copied. The copy does its own sweeping.
    unexported: Option<Vec<Entry<BYTES>>>,
}

#[derive(Clone, Copy, Debug, FromBytes, Immutable, IntoBytes)]
#[repr(C, packed)]
pub struct Entry<const BYTES: usize> {
    key: [u8; BYTES],
    deadline: Deadline,
}

impl<const BYTES: usize> Expiring<BYTES> {
    pub fn new() -> Self {
        Self { deadlines: HashMap::default(), sweep_at_ns: u64::MAX, unexported: None }
    }

    /// Those that are due but not yet swept out count too.
    pub fn len(&self) -> usize {
        self.deadlines.len()
    }

    pub fn contains(&self, digest: u64, now_ns: u64) -> bool {
        self.deadlines.get(&key(digest)).is_some_and(|deadline| !deadline.has_passed(now_ns))
    }

    /// A deadline never comes nearer.
    pub fn insert(&mut self, digest: u64, deadline: Deadline) {
        let entry = Entry { key: key(digest), deadline };
        self.import(entry);
        match &mut self.unexported {
            // A few entries that are renewed again and again must not make the list long.
            Some(entries) if entries.len() > 2 * self.deadlines.len() => self.begin_copy(),
            Some(entries) => entries.push(entry),
            None => {}
        }
    }

    /// Frees the memory of entries that are due, now and then.
    pub fn sweep(&mut self, now_ns: u64) {
        if now_ns < self.sweep_at_ns {
            return;
        }
        self.deadlines.retain(|_, deadline| !deadline.has_passed(now_ns));
        self.deadlines.shrink_to(self.len() + self.len() / 8);
        let last_ns = self.deadlines.values().map(|deadline| deadline.as_ns()).max();
        self.sweep_at_ns = last_ns.map_or(u64::MAX, |last_ns| now_ns + (last_ns - now_ns) / SWEEPS_PER_LIFE);
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<BYTES>> {
        self.deadlines.iter().map(|(&key, &deadline)| Entry { key, deadline })
    }

    pub fn begin_copy(&mut self) {
        self.unexported = Some(self.entries().collect());
    }

    pub fn end_copy(&mut self) {
        self.unexported = None;
    }

    /// What the copy still lacks, counted in records.
    pub fn changes_left(&self) -> usize {
        self.unexported.as_ref().map_or(0, |entries| entries.len().div_ceil(ENTRIES_PER_RECORD))
    }

    /// Takes as much of that as `records` allows, and lowers `records` by it.
    pub fn take_changes(&mut self, records: &mut usize) -> Vec<Entry<BYTES>> {
        let taken = self.changes_left().min(*records);
        *records -= taken;
        let Some(entries) = &mut self.unexported else { return Vec::new() };
        entries.split_off(entries.len().saturating_sub(taken * ENTRIES_PER_RECORD))
    }

    /// Sizes an empty set, so that filling it moves nothing.
    pub fn reserve(&mut self, entries: u32) {
        if self.deadlines.is_empty() {
            self.deadlines.reserve(entries.min(MAX_RESERVED_ENTRIES) as usize);
        }
    }

    pub fn import(&mut self, Entry { key, deadline }: Entry<BYTES>) {
        let known = self.deadlines.entry(key).or_insert(deadline);
        *known = std::cmp::max_by_key(*known, deadline, |deadline| deadline.as_ns());
        self.sweep_at_ns = self.sweep_at_ns.min(deadline.as_ns());
    }
}

impl<const BYTES: usize> Entry<BYTES> {
    pub fn is_due(&self, now_ns: u64) -> bool {
        self.deadline.has_passed(now_ns)
    }
}

fn key<const BYTES: usize>(digest: u64) -> [u8; BYTES] {
    std::array::from_fn(|byte| digest.to_le_bytes()[byte])
}
