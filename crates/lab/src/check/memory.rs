//! Keeping memory out of a packet's way: tables that never fault.

use std::mem::MaybeUninit;

use ferry_node::sys::vec_on_huge_pages;

const PAGE_BYTES: usize = 4096;

/// An empty vector whose first `expected` places are in memory already. Touching a huge page for the
/// first time can stall a core for 100 ms in a virtual machine, and the tier would be blamed. So the rest are on ordinary pages.
pub fn resident<T>(expected: usize, capacity: usize) -> Vec<T> {
    let mut vec = vec_on_huge_pages(expected, capacity.max(expected));
    let places = vec.spare_capacity_mut()[..expected].iter_mut();
    places.step_by(PAGE_BYTES / size_of::<T>()).for_each(|place| *place = MaybeUninit::zeroed());
    std::hint::black_box(vec)
}
