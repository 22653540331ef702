//! Which of a route's next hops a slot uses, and from which source port.
//!
//! Every worker makes the same choice, so a flow keeps its next hop when it moves. The slot's remainder will not do:
//! slots are dealt to workers in turn, so with two next hops and an even number of workers, each would use only one.

use ferry_wire::SlotId;
use strength_reduce::StrengthReducedU32;

use crate::SOURCE_PORTS;

/// The choice for one route.
pub struct Spread {
    next_hops: StrengthReducedU32,
    ports: StrengthReducedU32,
}

impl Spread {
    pub fn new(next_hops: usize) -> Self {
        let [next_hops, ports] =
            [next_hops, Self::ports(next_hops)].map(|count| StrengthReducedU32::new(count as u32));
        Self { next_hops, ports }
    }

    /// Each further path shortens the runs that the kernel can send in one call. So a route takes only as many source
    /// ports as give it four paths, counting those to all its next hops.
    pub fn ports(next_hops: usize) -> usize {
        SOURCE_PORTS.div_ceil(next_hops)
    }

    /// The position of the slot's next hop in the route's `via`, and its source port.
    #[inline(always)]
    pub fn choose(&self, slot: SlotId) -> (usize, usize) {
        let (round, next_hop) = deal(slot.0, self.next_hops);
        (next_hop as usize, if self.ports.get() == 1 { 0 } else { deal(round, self.ports).1 as usize })
    }
}

/// Which of `count` other next hops takes a slot whose own is silent. It is independent of [`Spread::choose`].
pub fn substitute(slot: SlotId, count: usize) -> usize {
    scaled_hash(!slot.0, count as u32) as usize
}

/// Deals numbers out in rounds, each of which starts at a hashed position. All get an equal share, and no regular
/// subset of the numbers favours any. Returns the round and the position.
#[inline(always)]
fn deal(number: u32, among: StrengthReducedU32) -> (u32, u32) {
    let (round, place) = StrengthReducedU32::div_rem(number, among);
    let position = place + scaled_hash(round, among.get());
    (round, position.min(position.wrapping_sub(among.get())))
}

/// The second multiplier was picked so that small tiers use all their paths too, which a test checks.
#[inline(always)]
fn scaled_hash(number: u32, below: u32) -> u32 {
    let mixed = number.wrapping_mul(0x9E37_79B1);
    let mixed = (mixed ^ mixed >> 15).wrapping_mul(0x7FF7_54B1);
    ((u64::from(mixed) * u64::from(below)) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_worker_uses_every_path_of_a_route_at_any_size_of_tier() {
        for (next_hops, paths) in [(1, 4), (2, 4), (3, 6), (4, 4), (8, 8)] {
            let spread = Spread::new(next_hops);
            for workers in 1..=128 {
                for worker in 0..workers {
                    let slots = (worker..16_384).step_by(workers as usize).map(SlotId);
                    let used = BTreeSet::from_iter(slots.map(|slot| spread.choose(slot)));
                    assert_eq!(used.len(), paths, "worker {worker} of {workers}, {next_hops} next hops");
                }
            }
        }
    }

    #[test]
    fn so_it_does_in_a_small_tier_with_sixteen_slots_for_each_worker() {
        for (slots, next_hops) in [64, 128, 256].into_iter().flat_map(|slots| [1, 2, 4].map(|it| (slots, it)))
        {
            for (workers, worker) in (1..=slots / 16).flat_map(|all| (0..all).map(move |one| (all, one))) {
                let paths = (worker..slots)
                    .step_by(workers as usize)
                    .map(|slot| Spread::new(next_hops).choose(SlotId(slot)));
                assert_eq!(
                    BTreeSet::from_iter(paths).len(),
                    4,
                    "worker {worker} of {workers}, {slots} slots"
                );
            }
        }
    }

    #[test]
    fn next_hops_get_equal_shares_of_the_slots() {
        let (spread, mut shares) = (Spread::new(3), [0; 3]);
        (0..300).for_each(|slot| shares[spread.choose(SlotId(slot)).0] += 1);
        assert_eq!(shares, [100; 3]);
    }
}
