//! A hash chain over the steps of the log that nodes act on. The [witnesses](crate::coordinator::leader::witnesses)
//! store its end, and the leader checks by it that whatever they have stored lies on the way to where the log is now.

use std::collections::VecDeque;

use ferry_wire::log::Move;
use ferry_wire::table::Digest;
use ferry_wire::witness::Position;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::push_bounded;

/// A position that is further back than this cannot be checked, and is taken to be merely old. A rewound log gets
/// nowhere near so far, since without its witnesses it can neither move a slot nor complete a join.
const KEPT_STEPS: usize = 8192;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    end: Position,
    /// The digests before that, oldest first.
    earlier: VecDeque<u64>,
}

impl Chain {
    pub fn end(&self) -> Position {
        self.end
    }

    /// Whether the log has been at this position.
    pub fn has(&self, position: Position) -> bool {
        let Some(behind) = self.end.height.checked_sub(position.height) else { return false };
        let ours = self.earlier.iter().chain([&self.end.digest]).nth_back(behind as usize);
        ours.is_none_or(|&ours| ours == position.digest)
    }

    /// Adds a change of the table, by the digest that the table has after it.
    pub(super) fn add_change(&mut self, digest: Digest) {
        self.add(digest);
    }

    pub(super) fn add_move(&mut self, of: &Move) {
        self.add(of.digest());
    }

    fn add(&mut self, step: Digest) {
        let bytes = [self.end.digest, step.into()].map(u64::to_le_bytes).concat();
        push_bounded(&mut self.earlier, self.end.digest, KEPT_STEPS);
        self.end = Position { height: self.end.height.saturating_add(1), digest: xxh3_64(&bytes) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chain(changes: &[Digest]) -> Chain {
        let mut chain = Chain::default();
        changes.iter().for_each(|&change| chain.add_change(change));
        chain
    }

    #[test]
    fn a_log_has_only_the_positions_that_it_has_passed() {
        let others: [&[Digest]; 6] = [&[], &[1], &[1, 2, 3], &[1, 2, 3, 4], &[1, 9], &[1, 9, 3]];
        let has = others.map(|other| chain(&[1, 2, 3]).has(chain(other).end()));
        assert_eq!(has, [true, true, true, false, false, false]);
    }
}
