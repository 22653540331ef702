//! Which switches a table lists, in few enough bytes to go with a lease.

use serde::{Deserialize, Serialize};

use crate::table::{RoutingTable, Version};
use crate::{MAX_SWITCHES, SwitchId};

/// A set of switches, with one bit for each id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SwitchSet(Vec<u8>);

impl SwitchSet {
    pub fn insert(&mut self, SwitchId(id): SwitchId) {
        let byte = usize::from(id / 8);
        self.0.resize(self.0.len().max(byte + 1), 0);
        self.0[byte] |= 1 << (id % 8);
    }

    /// Adds every switch of the other set.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len().min(usize::from(MAX_SWITCHES / 8))), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    /// Those of this set that the other lacks.
    pub fn without(mut self, other: &Self) -> Self {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours &= !theirs);
        while self.0.pop_if(|byte| *byte == 0).is_some() {}
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&byte| byte == 0)
    }

    /// In the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = SwitchId> {
        let bits = self.0.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        (0..MAX_SWITCHES).zip(bits).filter_map(|(id, is_listed)| is_listed.then_some(SwitchId(id)))
    }
}

/// A worker's flows end by the word of every switch, so it must know them all, even if it hears no leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Of the table that it was taken from.
    pub version: Version,
    listed: SwitchSet,
}

impl Roster {
    pub fn of(table: &RoutingTable) -> Self {
        let mut listed = SwitchSet::default();
        table.switches().for_each(|(id, _)| listed.insert(id));
        Self { version: table.version, listed }
    }

    pub fn switches(&self) -> impl Iterator<Item = SwitchId> {
        self.listed.iter()
    }

    /// Whether it lists every switch that the other does.
    pub fn covers(&self, other: &Self) -> bool {
        let ours = self.listed.0.iter().chain(std::iter::repeat(&0));
        other.listed.0.iter().zip(ours).all(|(theirs, ours)| theirs & !ours == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_long_it_is_it_lists_no_switch_that_cannot_be() {
        let roster = Roster { listed: SwitchSet(vec![u8::MAX; 1 << 16]), ..Roster::default() };
        assert!(roster.switches().eq((0..MAX_SWITCHES).map(SwitchId)));
    }
}
