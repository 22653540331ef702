//! The end of the log as one coordinator has seen it, from which that puts back what an operator's own etcd has lost.
//!
//! An unmodified member votes even on an old disk, and the cluster can then forget confirmed writes. The same writes are
//! made again, in order, each only if the head is still the one that was found. So the log only moves forward along its
//! own history, as if it had been out of reach meanwhile. Several coordinators may do this at once, and the one that has
//! seen most has the last word. If none has seen all, the witnesses keep the log from acting, as they would have anyway.

use std::collections::{BTreeMap, VecDeque};

use ferry_wire::log::{Batch, Head, Record, Request, Snapshot};

/// Only a leader sees the snapshots that make batches needless. This is several times what a log has between two.
const MOST_BATCHES: usize = 4096;
const MOST_BYTES: usize = 8 << 20;
const MOST_TERMS: usize = 1024;

#[derive(Default)]
pub struct Recent {
    head: Head,
    /// Each term that has been seen, with its leader's nonce.
    terms: VecDeque<(u64, u64)>,
    snapshot: Option<Snapshot>,
    /// By index, each with its size.
    batches: BTreeMap<u64, (Batch, usize)>,
    bytes: usize,
}

impl Recent {
    /// Takes what has been read or written. The last of the batches is the head's.
    pub fn note(&mut self, head: Head, snapshot: Option<&Snapshot>, batches: &[Batch]) {
        if head.identity != self.head.identity {
            *self = Self::default();
        } else if head.index < self.head.index {
            return;
        }
        self.head = head;
        if self.terms.back() != Some(&(head.term, head.nonce)) {
            self.terms.drain(..self.terms.len().saturating_sub(MOST_TERMS));
            self.terms.push_back((head.term, head.nonce));
        }
        if snapshot.is_some() {
            self.snapshot = snapshot.cloned();
        }
        for (index, batch) in (1..=head.index).rev().zip(batches.iter().rev()) {
            let bytes = ferry_wire::encode(batch).len();
            self.bytes += bytes;
            self.bytes -= self.batches.insert(index, (batch.clone(), bytes)).map_or(0, |(_, bytes)| bytes);
        }
        let covered = self.snapshot.as_ref().map_or(0, |snapshot| snapshot.index);
        while let Some((&index, &(_, bytes))) = self.batches.first_key_value()
            && (index <= covered || self.batches.len() > MOST_BATCHES || self.bytes - bytes > MOST_BYTES)
        {
            self.batches.remove(&index);
            self.bytes -= bytes;
        }
    }

    /// The next write that a log with this head has lost, if it has lost any and that is known here.
    pub fn lost_write(&self, found: Head) -> Option<Request> {
        // A leader that was never seen may have been elected since the loss, and made other writes under the same numbers.
        let is_ancestor = found != Head::default()
            && found.identity == self.head.identity
            && self.terms.contains(&(found.term, found.nonce))
            && (found.index, found.beat) < (self.head.index, self.head.beat)
            && found.beat <= self.head.beat;
        if !is_ancestor {
            return None;
        }
        let snapshot = self.snapshot.as_ref().filter(|snapshot| found.index < snapshot.index);
        let (index, format, batch) = match snapshot {
            Some(snapshot) => (snapshot.index, self.head.format, None),
            None if found.index == self.head.index => (found.index, found.format, None),
            None => {
                let (batch, _) = self.batches.get(&(found.index + 1))?;
                (found.index + 1, Record::finalized(&batch.records).or(found.format), Some(batch.clone()))
            }
        };
        let head = if index == self.head.index { self.head } else { Head { index, format, ..found } };
        Some(Request::Write { expect: found, head, batch, snapshot: snapshot.cloned() })
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::Identity;

    use super::*;

    /// A new leader is elected after every third batch.
    fn head(index: u64) -> Head {
        let identity = Some(Identity::at_founding(1));
        Head { identity, term: 1 + index / 3, nonce: 7, index, beat: index * 10, ..Head::default() }
    }

    fn seen(last: u64) -> Recent {
        let mut recent = Recent::default();
        (1..=last).for_each(|index| recent.note(head(index), None, &[Batch::new(index, Vec::new())]));
        recent
    }

    #[test]
    fn coordinators_that_have_seen_different_amounts_may_write_in_any_order() {
        for turns in 0..1 << 8 {
            let (coordinators, mut log, mut written) = ([seen(5), seen(9)], head(2), Vec::new());
            for turn in (0..8).map(|bit| turns >> bit & 1).chain([1; 8]) {
                if let Some(Request::Write { expect, head, batch, .. }) = coordinators[turn].lost_write(log) {
                    assert_eq!(std::mem::replace(&mut log, head), expect);
                    written.extend(batch.map(|batch| (head.index, batch)));
                }
            }
            let lost = (3..=9).map(|index| (index, Batch::new(index, Vec::new())));
            assert_eq!((log, written), (head(9), lost.collect()));
        }
    }

    #[test]
    fn nothing_is_written_to_a_log_that_may_have_gone_another_way() {
        let restored = Head { identity: Some(Identity::at_founding(2)), ..head(2) };
        for found in [head(5), head(6), Head::default(), restored, Head { nonce: 8, ..head(3) }] {
            assert_eq!(seen(5).lost_write(found), None);
        }
    }

    #[test]
    fn a_snapshot_stands_in_for_batches_and_none_is_skipped_without_one() {
        let mut recent = seen(MOST_BATCHES as u64 + 100);
        assert_eq!(recent.batches.len(), MOST_BATCHES);
        recent.batches.remove(&4001);
        assert_eq!(recent.lost_write(head(4000)), None);
        recent.note(recent.head, Some(&Snapshot { index: 4100, bytes: vec![1] }), &[]);
        let write = recent.lost_write(head(4000));
        assert!(matches!(write, Some(Request::Write { head, snapshot: Some(_), .. }) if head.index == 4100));
    }
}
