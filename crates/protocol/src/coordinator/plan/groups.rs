//! Keeps together the slots that leave by the same few next hops.
//!
//! A route may have dozens of next hops, and each slot uses one. A worker sends to each of its own in every turn, and a
//! move waits for each to answer a ping. So a worker should have enough for the network to spread its traffic, and no more.

use ferry_wire::{Config, SlotId};

use crate::SOURCE_PORTS;
use crate::next_hop::spread::Spread;

/// The groups of the route that has most next hops. They are as even as can be and none has fewer than four, so
/// with seven or fewer there is only one.
pub struct Groups {
    spread: Spread,
    next_hops: usize,
}

impl Groups {
    pub fn new(config: &Config) -> Self {
        Self::among(config.edge.routes.iter().map(|route| route.via.len()).fold(1, usize::max))
    }

    fn among(next_hops: usize) -> Self {
        Self { spread: Spread::new(next_hops), next_hops }
    }

    pub fn of(&self, slot: SlotId) -> usize {
        self.spread.choose(slot).0 * (self.next_hops / SOURCE_PORTS) / self.next_hops
    }

    /// Deals the same slots again, group by group, so that each share keeps its size.
    pub fn gather<'a>(&self, shares: impl Iterator<Item = &'a mut Vec<SlotId>>) {
        let mut shares = Vec::from_iter(shares);
        let mut slots = Vec::from_iter(shares.iter().flat_map(|share| share.iter().copied()));
        slots.sort_by_key(|&slot| self.of(slot));
        for share in shares.iter_mut().rev() {
            **share = slots.split_off(slots.len() - share.len());
            share.sort();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// How many next hops each of eight workers uses.
    fn next_hops_used(next_hops: usize) -> Vec<usize> {
        let groups = Groups::among(next_hops);
        let mut shares = Vec::from_iter((0..8).map(|first| (first..1024).step_by(8).map(SlotId).collect()));
        groups.gather(shares.iter_mut());
        assert!(shares.iter().all(|share| share.len() == 128));
        assert_eq!(BTreeSet::from_iter(shares.iter().flatten()).len(), 1024);
        let used =
            |share: &Vec<SlotId>| BTreeSet::from_iter(share.iter().map(|&slot| groups.spread.choose(slot).0));
        shares.iter().map(|share| used(share).len()).collect()
    }

    #[test]
    fn a_worker_uses_every_next_hop_of_a_narrow_route_and_four_of_a_wide_one() {
        assert_eq!([2, 4, 16].map(next_hops_used), [[2; 8], [4; 8], [4; 8]]);
    }

    #[test]
    fn no_worker_is_left_with_the_remainder_of_the_next_hops() {
        for next_hops in 4..=32 {
            let used = next_hops_used(next_hops);
            assert!(used.iter().all(|&used| used >= 4), "{used:?} of {next_hops}");
        }
    }
}
