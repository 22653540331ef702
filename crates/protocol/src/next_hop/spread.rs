//! Which of a route's next hops a slot uses, and from which source port.
//!
//! Every worker makes the same choice, so a flow keeps its next hop when it moves.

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
        (next_hop as usize, deal(round, self.ports).1 as usize)
    }
}

/// Which of `count` other next hops takes a slot whose own is silent. It is independent of [`Spread::choose`].
pub fn substitute(slot: SlotId, count: usize) -> usize {
    scaled_hash(!slot.0, count as u32) as usize
}

/// Deals numbers out in rounds. Returns the round and the position.
#[inline(always)]
fn deal(number: u32, among: StrengthReducedU32) -> (u32, u32) {
    StrengthReducedU32::div_rem(number, among)
}

#[inline(always)]
fn scaled_hash(number: u32, below: u32) -> u32 {
    let mixed = number.wrapping_mul(0x9E37_79B1);
    let mixed = (mixed ^ mixed >> 15).wrapping_mul(0x7FF7_54B1);
    ((u64::from(mixed) * u64::from(below)) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_hops_get_equal_shares_of_the_slots() {
        let (spread, mut shares) = (Spread::new(3), [0; 3]);
        (0..300).for_each(|slot| shares[spread.choose(SlotId(slot)).0] += 1);
        assert_eq!(shares, [100; 3]);
    }
}
