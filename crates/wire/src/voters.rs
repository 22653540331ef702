//! The sets of switches of which a majority can renew a worker's lease.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::SwitchId;
use crate::table::Version;

/// The most switches of a set that keep the log's position on their disks. Each planned move is a write to all of those.
pub const MOST_WITNESSES: usize = 7;

/// One such set. It never changes: a switch is added or removed by putting another set in its place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    /// The version of the table that proposed the set, which is also its name.
    pub proposed: Version,
    pub switches: BTreeSet<SwitchId>,
}

/// A switch's renewal, as it counts in one set. It says all that a worker needs in order to count it, so
/// a worker whose table is old follows the voters all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote {
    /// The set's name.
    pub proposed: Version,
    pub majority: u16,
}

impl Voters {
    /// How many of them it takes to renew a lease.
    pub fn majority(&self) -> usize {
        self.switches.len() / 2 + 1
    }

    /// Those of them that keep the log's position. They are about evenly spaced among the ids, by a step that has no
    /// factor in common with their number. So few share a rack, whether ids were dealt out rack by rack or to each in turn.
    pub fn witnesses(&self) -> impl Iterator<Item = SwitchId> {
        let (all, count) = (Vec::from_iter(&self.switches), self.switches.len());
        let is_coprime =
            |step: &usize| (2..=*step).all(|it| !step.is_multiple_of(it) || !count.is_multiple_of(it));
        let step = (count.div_ceil(MOST_WITNESSES).max(1)..count).find(is_coprime).unwrap_or(1);
        (0..count.min(MOST_WITNESSES)).map(move |turn| *all[turn * step % count])
    }

    pub fn vote(&self, of: SwitchId) -> Option<Vote> {
        let vote = Vote { proposed: self.proposed, majority: self.majority() as u16 };
        self.switches.contains(&of).then_some(vote)
    }

    /// The same vote, as it counts towards a renewal that takes every switch of the set.
    pub fn unanimous_vote(&self, of: SwitchId) -> Option<Vote> {
        self.vote(of).map(|vote| Vote { majority: self.switches.len() as u16, ..vote })
    }

    pub fn count(&self, passes: impl Fn(SwitchId) -> bool) -> usize {
        self.switches.iter().filter(|&&id| passes(id)).count()
    }

    pub fn has_majority(&self, passes: impl Fn(SwitchId) -> bool) -> bool {
        self.count(passes) >= self.majority()
    }

    /// Whether every majority includes a switch that passes the test.
    pub fn is_blocked_by(&self, passes: impl Fn(SwitchId) -> bool) -> bool {
        !self.has_majority(|id| !passes(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_rack_of_five_or_more_has_a_majority_of_the_witnesses() {
        for (racks, per_rack) in (5..=20).flat_map(|racks| (1..=40).map(move |it| (racks, it))) {
            let voters = Voters { proposed: 0, switches: (0..racks * per_rack).map(SwitchId).collect() };
            let witnesses = BTreeSet::from_iter(voters.witnesses().map(|id| id.0));
            assert_eq!(witnesses.len(), voters.switches.len().min(MOST_WITNESSES));
            for rack in 0..racks {
                let by_rack = witnesses.iter().filter(|&id| id / per_rack == rack).count();
                let in_turn = witnesses.iter().filter(|&id| id % racks == rack).count();
                assert!(by_rack.max(in_turn) * 2 < witnesses.len(), "{racks} racks of {per_rack}");
            }
        }
    }
}
