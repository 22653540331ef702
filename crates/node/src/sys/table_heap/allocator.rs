//! The process's allocator. It is the system's, but for the blocks that a worker aligns to a cache line.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::ptr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use ferry_flows::pages::LARGEST_PACKED_BYTES;
use ferry_flows::prefetch::LINE_BYTES;

use super::pages::Pages;

/// With its header.
pub const LARGEST_BYTES: usize = with_header(LARGEST_PACKED_BYTES);

/// The lock is for a block that another thread frees.
#[derive(Default)]
pub struct Heap(Mutex<Pages>);

/// While this exists its thread has no heap of its own. So whatever is allocated under the lock comes from the system, and
/// neither that nor freeing it takes the lock again.
pub struct Locked<'a> {
    pages: MutexGuard<'a, Pages>,
    own: Header,
}

impl Heap {
    pub fn lock(&self) -> Locked<'_> {
        Locked { own: OWN.take(), pages: self.0.lock().unwrap_or_else(PoisonError::into_inner) }
    }
}

impl Deref for Locked<'_> {
    type Target = Pages;

    fn deref(&self) -> &Pages {
        &self.pages
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut Pages {
        &mut self.pages
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        OWN.set(self.own);
    }
}

/// The cache line before such a block begins with this: the heap of the thread that allocated it.
type Header = Option<&'static Heap>;

thread_local!(pub static OWN: Cell<Header> = const { Cell::new(None) });

/// For `#[global_allocator]`. In a program that has another, the tables simply stay on small pages.
pub struct Allocator;

pub const fn with_header(bytes: usize) -> usize {
    LINE_BYTES + bytes.next_multiple_of(LINE_BYTES)
}

/// What such a block takes with its header. None for any other.
#[inline(always)]
fn packed(bytes: usize, align: usize) -> Option<Layout> {
    (align == LINE_BYTES && bytes <= LARGEST_PACKED_BYTES).then_some(())?;
    Layout::from_size_align(with_header(bytes), align).ok()
}

#[inline(never)]
fn allocate_packed(whole: Layout) -> *mut u8 {
    let heap = OWN.get();
    let start = match heap {
        Some(heap) => {
            heap.lock().take(whole.size()).map_or(ptr::null_mut(), ptr::with_exposed_provenance_mut)
        }
        // SAFETY: the layout is not empty.
        None => unsafe { System.alloc(whole) },
    };
    if start.is_null() {
        return start;
    }
    // SAFETY: `start` is aligned, and begins an unused stretch of more than a cache line.
    unsafe {
        start.cast::<Header>().write(heap);
        start.add(LINE_BYTES)
    }
}

/// The block must have come from [`allocate_packed`] with this layout, and be no longer in use.
#[inline(never)]
unsafe fn free_packed(block: *mut u8, whole: Layout) {
    // SAFETY: the header lies before the block, and says where the two came from.
    unsafe {
        let start = block.sub(LINE_BYTES);
        match start.cast::<Header>().read() {
            Some(heap) => heap.lock().give_back(start.addr(), whole.size()),
            None => System.dealloc(start, whole),
        }
    }
}

// SAFETY: a block's layout alone says whether it is packed, so each is freed as it was allocated. An area gives out no stretch
// twice, and is unmapped only once it is empty.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's duties are the same for both.
        packed(layout.size(), layout.align()).map_or_else(|| unsafe { System.alloc(layout) }, allocate_packed)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: likewise, and the block has so many bytes.
        unsafe {
            let Some(whole) = packed(layout.size(), layout.align()) else {
                return System.alloc_zeroed(layout);
            };
            let block = allocate_packed(whole);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the layout with which the block was allocated.
        unsafe {
            match packed(layout.size(), layout.align()) {
                Some(whole) => free_packed(block, whole),
                None => System.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: likewise, and a size that makes a valid layout. Both blocks have as many bytes as are copied.
        unsafe {
            if packed(layout.size().min(bytes), layout.align()).is_none() {
                return System.realloc(block, layout, bytes);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(bytes));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}
