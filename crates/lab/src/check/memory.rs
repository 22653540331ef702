//! Keeping memory out of a packet's way: tables that never fault, and cache misses that overlap.

use std::mem::MaybeUninit;

use ferry_node::sys::vec_on_huge_pages;

const PAGE_BYTES: usize = 4096;
/// Fetches are begun this many in a row. One holds up the instructions after it while its page is looked
/// up, which in a virtual machine takes as long as the fetch, and only neighbours overlap in that.
const BURST: usize = 16;

/// An empty vector whose first `expected` places are in memory already. Touching a huge page for the
/// first time can stall a core for 100 ms in a virtual machine, and the tier would be blamed. So the rest are on ordinary pages.
pub fn resident<T>(expected: usize, capacity: usize) -> Vec<T> {
    let mut vec = vec_on_huge_pages(expected, capacity.max(expected));
    let places = vec.spare_capacity_mut()[..expected].iter_mut();
    places.step_by(PAGE_BYTES / size_of::<T>()).for_each(|place| *place = MaybeUninit::zeroed());
    std::hint::black_box(vec)
}

/// Does `work` for each item, in order. Some items earlier `far` has asked for what `near` reads, and
/// after that `near` has asked for what `work` reads.
#[inline(always)]
pub fn staggered<S, T>(
    state: &mut S,
    items: &[T],
    far: impl Fn(&S, &T),
    near: impl Fn(&S, &T),
    mut work: impl FnMut(&mut S, &T),
) {
    let (mut farthest, mut nearer) = (items.chunks(BURST), items.chunks(BURST));
    farthest.next().unwrap_or_default().iter().for_each(|item| far(state, item));
    let mut fetched: &[T] = &[];
    loop {
        farthest.next().unwrap_or_default().iter().for_each(|item| far(state, item));
        let coming = nearer.next().unwrap_or_default();
        coming.iter().for_each(|item| near(state, item));
        for item in std::mem::replace(&mut fetched, coming) {
            work(state, item);
        }
        if fetched.is_empty() {
            return;
        }
    }
}
