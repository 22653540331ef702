//! Which pairs of workers cannot complete a move, and through whom their slots can go instead.
//!
//! Two hosts may be too far apart for a final copy to fit its deadline, or cut off from each other, while both
//! are near to a third. The slots then make two moves, by way of that *relay*, and end up where the plan had them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::{InstanceId, Owner};

/// One abort may be a stall, and so may the next.
const GIVE_UP_AFTER: u32 = 3;

/// For each pair that has tried a move in this operation, how many have aborted since the last that flipped.
#[derive(Default)]
pub struct Detours(BTreeMap<[Owner; 2], u32>);

fn pair(a: Owner, b: Owner) -> [Owner; 2] {
    [a.min(b), a.max(b)]
}

impl Detours {
    pub fn note_flip(&mut self, from: Owner, to: Owner) {
        self.0.insert(pair(from, to), 0);
    }

    pub fn note_abort(&mut self, from: Owner, to: Owner) {
        *self.0.entry(pair(from, to)).or_default() += 1;
    }

    pub fn is_failing(&self, from: Owner, to: Owner) -> bool {
        self.0.get(&pair(from, to)).is_some_and(|&aborts| aborts >= GIVE_UP_AFTER)
    }

    /// One that has lately completed a move with both ends, or with either, comes before one that is untried.
    pub fn relay(&self, ends: [Owner; 2], candidates: impl Iterator<Item = Owner>) -> Option<Owner> {
        let may_work = |&relay: &Owner| ends.iter().all(|&end| end != relay && !self.is_failing(end, relay));
        let proofs =
            |&relay: &Owner| ends.iter().filter(|&&end| self.0.get(&pair(end, relay)) == Some(&0)).count();
        candidates.filter(may_work).min_by_key(|relay| Reverse(proofs(relay)))
    }

    pub fn failing_pairs(&self) -> Vec<[InstanceId; 2]> {
        let failing = self.0.keys().filter(|&&[a, b]| self.is_failing(a, b));
        let instances: BTreeSet<_> = failing.map(|pair| pair.map(|it| it.worker.instance())).collect();
        instances.into_iter().collect()
    }
}
