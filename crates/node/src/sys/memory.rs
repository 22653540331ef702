//! Advice to the kernel and to the allocator about memory.

use std::ffi::{c_int, c_void};
use std::{ptr, slice};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// An empty vector whose room is to be made of huge pages, where the kernel has them. Random access to
/// a large table then misses the TLB far less, but memory becomes resident 2 MiB at a time.
pub fn vec_on_huge_pages<T>(capacity: usize) -> Vec<T> {
    let mut vec = Vec::<T>::with_capacity(capacity);
    let room = vec.as_mut_ptr().cast::<u8>();
    let skipped = room.align_offset(HUGE_PAGE_BYTES);
    let bytes = (capacity * size_of::<T>()).saturating_sub(skipped) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    // SAFETY: the range lies inside the vector's allocation, and this advice changes no contents.
    unsafe { libc::madvise(room.wrapping_add(skipped).cast(), bytes, libc::MADV_HUGEPAGE) };
    vec
}

/// Gives the allocator's free pages back to the kernel. By itself, glibc keeps all that lie below one in use.
pub fn return_free_memory() {
    // SAFETY: it takes no pointer, and changes nothing that is allocated.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Has large blocks go back to the kernel whenever they are freed or shrunk. glibc begins that way, but
/// once one is freed it puts others of that size in the heap, which keeps their pages.
pub fn keep_large_blocks_out_of_the_heap() {
    // SAFETY: it takes no pointer, and changes nothing that is allocated.
    #[cfg(target_env = "gnu")]
    unsafe {
        const LARGE_BLOCK_BYTES: c_int = 128 << 10;
        libc::mallopt(libc::M_MMAP_THRESHOLD, LARGE_BLOCK_BYTES);
    }
}

/// Unmaps the code and constants of the program and its libraries, most of which only starting up needs.
/// What is used again comes back from the page cache.
pub fn unmap_start_up_pages() {
    unsafe extern "C" fn unmap(object: *mut libc::dl_phdr_info, _: usize, _: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that stays loaded during the call.
        let (base, segments, page_bytes) = unsafe {
            let segments = slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            ((*object).dlpi_addr as usize, segments, libc::sysconf(libc::_SC_PAGESIZE) as usize)
        };
        let loaded = segments.iter().filter(|segment| segment.p_type == libc::PT_LOAD);
        for segment in loaded.filter(|segment| segment.p_flags & libc::PF_W == 0) {
            let start = base + segment.p_vaddr as usize;
            let whole_pages = start.next_multiple_of(page_bytes)..start + segment.p_memsz as usize;
            let bytes = whole_pages.len() / page_bytes * page_bytes;
            // SAFETY: nothing writes to these pages, so the file has the same bytes.
            unsafe { libc::madvise(whole_pages.start as *mut c_void, bytes, libc::MADV_DONTNEED) };
        }
        0
    }
    // SAFETY: `unmap` has the signature that is asked for, and ignores the pointer.
    unsafe { libc::dl_iterate_phdr(Some(unmap), ptr::null_mut()) };
}
