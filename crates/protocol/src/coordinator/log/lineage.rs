//! Whether the log still has the batches that a coordinator has applied.
//!
//! A log that has lost its end gives the same numbers to other batches. So the head has a [digest](Head::digest) of all
//! of them. It is a sum, so that a reader can work out what it was before any batches that the reader knows.

use std::collections::VecDeque;

use ferry_wire::log::{Batch, Head};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::coordinator::state::push_bounded;

/// Their hashes take half a megabyte.
const KEPT_BATCHES: usize = 1 << 16;
/// A snapshot has the hashes of this many, in 37 KB. It must fit a request to an etcd that has the default limits.
const IN_A_SNAPSHOT: usize = 4096;

/// The hashes of the latest batches that have been applied, oldest first.
#[derive(Default)]
pub struct Lineage(VecDeque<u64>);

impl Lineage {
    pub fn from_snapshot(hashes: Vec<u64>) -> Self {
        Self(hashes.into())
    }

    pub fn for_snapshot(&self) -> Vec<u64> {
        self.0.range(self.0.len().saturating_sub(IN_A_SNAPSHOT)..).copied().collect()
    }

    pub fn add(&mut self, index: u64, batch: &Batch) {
        push_bounded(&mut self.0, hash(index, batch), KEPT_BATCHES);
    }

    /// Whether the two logs have the same batches, as far as the shorter one goes. None if that cannot be told.
    /// `later` are those that the log which was found has beyond ours.
    pub fn agrees(&self, ours: Head, found: Head, later: &[Batch]) -> Option<bool> {
        let lost = usize::try_from(ours.index.saturating_sub(found.index)).ok()?;
        let lost = self.0.range(self.0.len().checked_sub(lost)?..).copied();
        let later = (ours.index + 1..).zip(later).map(|(index, batch)| hash(index, batch));
        Some(lost.fold(ours.digest?, u64::wrapping_sub) == later.fold(found.digest?, u64::wrapping_sub))
    }
}

/// The digest of the head that follows this one.
pub fn digest_after(head: Head, batch: Option<&Batch>) -> u64 {
    head.digest.unwrap_or(0).wrapping_add(batch.map_or(0, |batch| hash(head.index + 1, batch)))
}

/// It is the same in every build, since it takes the records' digests as they were logged.
fn hash(index: u64, batch: &Batch) -> u64 {
    let digests = batch.logged().flat_map(|(_, digest)| digest.to_le_bytes());
    xxh3_64_with_seed(&Vec::from_iter(digests.chain(batch.unix_us.to_le_bytes())), index)
}
