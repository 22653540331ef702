//! Which switches a table lists, in few enough bytes to go with a lease.

use serde::{Deserialize, Serialize};

use crate::table::{RoutingTable, Version};
use crate::{MAX_SWITCHES, SwitchId};

/// A worker's flows end by the word of every switch, so it must know them all, even if it hears no leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Of the table that it was taken from.
    pub version: Version,
    /// One bit for each id.
    listed: Vec<u8>,
}

impl Roster {
    pub fn of(table: &RoutingTable) -> Self {
        let mut listed = Vec::new();
        for (SwitchId(id), _) in table.switches() {
            let byte = usize::from(id / 8);
            listed.resize(listed.len().max(byte + 1), 0);
            listed[byte] |= 1 << (id % 8);
        }
        Self { version: table.version, listed }
    }

    pub fn switches(&self) -> impl Iterator<Item = SwitchId> {
        let bits = self.listed.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        (0..MAX_SWITCHES).zip(bits).filter_map(|(id, is_listed)| is_listed.then_some(SwitchId(id)))
    }

    /// Whether it lists every switch that the other does.
    pub fn covers(&self, other: &Self) -> bool {
        let ours = self.listed.iter().chain(std::iter::repeat(&0));
        other.listed.iter().zip(ours).all(|(theirs, ours)| theirs & !ours == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_long_it_is_it_lists_no_switch_that_cannot_be() {
        let roster = Roster { listed: vec![u8::MAX; 1 << 16], ..Roster::default() };
        assert!(roster.switches().eq((0..MAX_SWITCHES).map(SwitchId)));
    }
}
