//! Keeping memory out of a packet's way: tables that never fault, and cache misses that overlap.

use std::mem::MaybeUninit;

use ferry_node::sys::vec_on_huge_pages;

const PAGE_BYTES: usize = 4096;
/// A line comes from the second-level cache in the time that the work on so many items takes.
const LEAD: usize = 6;

/// An empty vector whose first `expected` places are in memory already. Touching a huge page for the
/// first time can stall a core for 100 ms in a virtual machine, and the tier would be blamed. So the rest are on ordinary pages.
pub fn resident<T>(expected: usize, capacity: usize) -> Vec<T> {
    let mut vec = vec_on_huge_pages(expected, capacity.max(expected));
    let places = vec.spare_capacity_mut()[..expected].iter_mut();
    places.step_by(PAGE_BYTES / size_of::<T>()).for_each(|place| *place = MaybeUninit::zeroed());
    std::hint::black_box(vec)
}

/// Does `work` for each item, in order. A few items earlier, `next` has brought what it reads into the nearest cache.
///
/// That cache drops requests if it awaits many, so the caller first fetches it all as far as the second level.
#[inline(always)]
pub fn with_lead<S, T>(state: &mut S, items: &[T], next: impl Fn(&S, &T), mut work: impl FnMut(&mut S, &T)) {
    for (number, item) in items.iter().enumerate() {
        items.get(number + LEAD).inspect(|later| next(state, later));
        work(state, item);
    }
}
