//! The sets of switches of which a majority can renew a worker's lease.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::SwitchId;
use crate::table::Version;

/// The most switches of a set that keep the log's position on their disks. Each planned move is a write to all of those.
pub const MOST_WITNESSES: usize = 7;
/// The witnesses are spread for tiers of up to this many racks.
const MOST_RACKS: usize = 20;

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

    /// Those of them that keep the log's position. Few share a rack, whether ids were dealt out rack by rack or to each
    /// rack in turn: there is one from each seventh of the ids, chosen to share few remainders with those before it.
    ///
    /// Every build that can lead one log must choose alike, so a change to this takes a new format.
    pub fn witnesses(&self) -> impl Iterator<Item = SwitchId> {
        let all = Vec::from_iter(self.switches.iter().copied());
        let (count, runs) = (all.len(), all.len().min(MOST_WITNESSES));
        // For each number of racks, how many of the chosen each rack would have.
        let mut chosen = [[0; MOST_RACKS]; MOST_RACKS + 1];
        (0..runs).filter_map(move |run| {
            let crowding = |id: &SwitchId| -> usize {
                (3..=MOST_RACKS).map(|racks| usize::pow(chosen[racks][id.index() % racks], 2) * racks).sum()
            };
            let id =
                all[run * count / runs..(run + 1) * count / runs].iter().copied().min_by_key(crowding)?;
            (3..=MOST_RACKS).for_each(|racks| chosen[racks][id.index() % racks] += 1);
            Some(id)
        })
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

    /// The racks need not be equal, and a switch may have left.
    #[test]
    fn no_rack_of_four_or_more_has_a_majority_of_the_witnesses() {
        for count in 4..=800 {
            for missing in [count, 0, count / 2] {
                let ids = (0..count).filter(|&id| id != missing || count <= 7);
                let voters = Voters { proposed: 0, switches: ids.map(SwitchId).collect() };
                let witnesses = BTreeSet::from_iter(voters.witnesses().map(|id| id.0));
                assert_eq!(witnesses.len(), voters.switches.len().min(MOST_WITNESSES));
                for (racks, rack) in (4..=count.min(20)).flat_map(|all| (0..all).map(move |it| (all, it))) {
                    let by_rack = witnesses.iter().filter(|&id| id * racks / count == rack).count();
                    let in_turn = witnesses.iter().filter(|&id| id % racks == rack).count();
                    assert!(by_rack.max(in_turn) * 2 < witnesses.len(), "{count} switches in {racks} racks");
                }
            }
        }
    }
}
