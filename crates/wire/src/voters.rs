//! The sets of switches of which a majority can renew a worker's lease.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::SwitchId;
use crate::table::Version;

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

    pub fn vote(&self, of: SwitchId) -> Option<Vote> {
        let vote = Vote { proposed: self.proposed, majority: self.majority() as u16 };
        self.switches.contains(&of).then_some(vote)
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
