//! Which parts of a worker's huge pages are in use, and which pages are to be emptied.

use std::collections::BTreeMap;
use std::io;

use memmap2::{Advice, MmapMut};
use range_alloc::RangeAllocator;

use super::allocator::LARGEST_BYTES;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// An overflow area holds the largest block, and wastes little if one block that cannot move keeps it.
const OVERFLOW_AREA_BYTES: usize = 2 * LARGEST_BYTES;
/// Another huge page is worth having once so much has found no room.
const WORTH_A_PAGE_BYTES: usize = HUGE_PAGE_BYTES / 4;
/// And so much is worth a look at every slot.
const WORTH_A_ROUND_BYTES: usize = 64 << 10;
/// Tables that have lately grown by so much are expected to go on, and a huge page is kept ready for them.
const GROWING_FROM_BYTES: usize = HUGE_PAGE_BYTES / 4;
/// Holes may take one part in so many of all huge pages, besides a page and a quarter.
const HOLES_PART: usize = 32;

/// A huge page, or an overflow area of small ones.
pub struct Area {
    _mapping: MmapMut,
    room: RangeAllocator<usize>,
    free_bytes: usize,
    /// It takes no new blocks while its own are being moved out.
    is_closed: bool,
}

impl Area {
    /// This takes milliseconds if the kernel must first compact memory, or a hypervisor must find some.
    pub fn huge_page() -> io::Result<Self> {
        // Twice as much has an aligned page in it. The rest is never touched.
        let mut mapping = MmapMut::map_anon(2 * HUGE_PAGE_BYTES)?;
        let skipped = mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
        // On a kernel with no huge pages, small ones do.
        _ = mapping.advise_range(Advice::HugePage, skipped, HUGE_PAGE_BYTES);
        mapping[skipped..][..HUGE_PAGE_BYTES].iter_mut().step_by(4096).for_each(|byte| *byte = 1);
        Ok(Self::new(mapping, skipped, HUGE_PAGE_BYTES))
    }

    fn new(mut mapping: MmapMut, skipped: usize, bytes: usize) -> Self {
        let start = mapping[skipped..][..bytes].as_mut_ptr().expose_provenance();
        Self {
            _mapping: mapping,
            room: RangeAllocator::new(start..start + bytes),
            free_bytes: bytes,
            is_closed: false,
        }
    }

    fn take(&mut self, bytes: usize) -> Option<usize> {
        (!self.is_closed && self.free_bytes >= bytes).then_some(())?;
        let block = self.room.allocate_range(bytes).ok()?;
        self.free_bytes -= bytes;
        Some(block.start)
    }

    fn give_back(&mut self, address: usize, bytes: usize) {
        self.room.free_range(address..address + bytes);
        self.free_bytes += bytes;
    }

    fn has_room(&mut self, bytes: usize) -> bool {
        self.take(bytes).inspect(|&address| self.give_back(address, bytes)).is_some()
    }
}

#[derive(Default)]
pub struct Pages {
    /// By their addresses.
    huge: BTreeMap<usize, Area>,
    newest: usize,
    /// For the blocks that find no room in those. To map one takes no time, and it is resident only where it has been used.
    overflow: Vec<Area>,
    overflowed_bytes: usize,
    /// Of all blocks.
    used_bytes: usize,
    /// The least that those have been in this [period](Self::begin_period), and in the one before.
    least_used_bytes: [usize; 2],
    /// Whether a block has found no room since the newest huge page came.
    has_run_out: bool,
    /// Whether any block or huge page has come or gone since this was last cleared.
    pub has_changed: bool,
}

impl Pages {
    /// The address of a block. None if the kernel has no more memory. The newest page is used last, since it may be a spare.
    pub fn take(&mut self, bytes: usize) -> Option<usize> {
        (self.has_changed, self.used_bytes) = (true, self.used_bytes + bytes);
        let mut older =
            self.huge.iter_mut().filter(|&(&start, _)| start != self.newest).map(|(_, page)| page);
        let in_older = older.find_map(|page| page.take(bytes));
        in_older.or_else(|| self.huge.get_mut(&self.newest)?.take(bytes)).or_else(|| {
            let address = self.overflow.iter_mut().find_map(|area| area.take(bytes)).or_else(|| {
                self.overflow.push(Area::new(
                    MmapMut::map_anon(OVERFLOW_AREA_BYTES).ok()?,
                    0,
                    OVERFLOW_AREA_BYTES,
                ));
                self.overflow.last_mut()?.take(bytes)
            })?;
            (self.overflowed_bytes, self.has_run_out) = (self.overflowed_bytes + bytes, true);
            Some(address)
        })
    }

    pub fn give_back(&mut self, address: usize, bytes: usize) {
        (self.has_changed, self.used_bytes) = (true, self.used_bytes - bytes);
        self.least_used_bytes[0] = self.least_used_bytes[0].min(self.used_bytes);
        if let Some(page) = self.huge_page_of(address) {
            page.give_back(address, bytes);
        } else if let Some(area) =
            self.overflow.iter_mut().find(|it| it.room.initial_range().contains(&address))
        {
            area.give_back(address, bytes);
            self.overflowed_bytes -= bytes;
        }
    }

    fn huge_page_of(&mut self, address: usize) -> Option<&mut Area> {
        self.huge.get_mut(&(address - address % HUGE_PAGE_BYTES))
    }

    /// Growth is forgotten after one or two periods.
    pub fn begin_period(&mut self) {
        self.has_changed |= self.is_growing();
        self.least_used_bytes = [self.used_bytes, self.least_used_bytes[0]];
    }

    pub fn is_growing(&self) -> bool {
        self.least_used_bytes.iter().any(|&least| self.used_bytes >= least + GROWING_FROM_BYTES)
    }

    /// While the tables grow, the next page is wanted before the last is full. Each small page that overflows meanwhile is a
    /// fault in the worker's turn, and is copied later.
    pub fn wants_huge_page(&self) -> bool {
        let is_nearly_full = |page: &Area| page.free_bytes < HUGE_PAGE_BYTES / 2;
        self.has_run_out && self.overflowed_bytes >= WORTH_A_PAGE_BYTES
            || self.is_growing() && self.huge.get(&self.newest).is_some_and(is_nearly_full)
    }

    pub fn add(&mut self, page: Area) {
        (self.newest, self.has_run_out, self.has_changed) = (page.room.initial_range().start, false, true);
        self.huge.insert(self.newest, page);
    }

    /// Closes the emptiest huge pages, as many as the holes can spare. Returns whether there is anything to move or to release.
    ///
    /// A page that has just been filled lacks less than the largest block, so it is not closed in its turn.
    pub fn close_emptiest(&mut self) -> bool {
        let holes_bytes: usize = self.huge.values().map(|page| page.free_bytes).sum();
        let spare = self.spare();
        let spare_bytes = spare.map_or(0, |_| HUGE_PAGE_BYTES);
        let allowed_bytes =
            self.huge.len() * HUGE_PAGE_BYTES / HOLES_PART + HUGE_PAGE_BYTES / 4 + spare_bytes;
        let older = self.huge.iter_mut().filter(|&(&start, _)| start != self.newest).map(|(_, page)| page);
        let mut sparse = Vec::from_iter(older.filter(|page| page.free_bytes > LARGEST_BYTES));
        sparse.sort_by_key(|page| std::cmp::Reverse(page.free_bytes));
        sparse.truncate(holes_bytes.saturating_sub(allowed_bytes + self.overflowed_bytes) / HUGE_PAGE_BYTES);
        sparse.into_iter().for_each(|page| page.is_closed = true);
        self.overflowed_bytes >= WORTH_A_ROUND_BYTES && !self.huge.is_empty()
            || self
                .huge
                .iter()
                .any(|(&start, page)| page.is_closed || page.room.is_empty() && Some(start) != spare)
            || self.overflow.iter().any(|area| area.room.is_empty())
    }

    /// The page that is kept even if it is empty.
    fn spare(&self) -> Option<usize> {
        self.is_growing().then_some(self.newest)
    }

    /// Whether the block is in a closed page, or has overflowed and would now fit.
    pub fn is_misplaced(&mut self, address: usize, bytes: usize) -> bool {
        if let Some(page) = self.huge_page_of(address) {
            return page.is_closed;
        }
        let fits = self.huge.values_mut().any(|page| page.has_room(bytes));
        self.has_run_out |= !fits;
        fits
    }

    /// Opens every page again, and takes out the areas that are empty.
    pub fn take_empty(&mut self) -> Vec<Area> {
        self.huge.values_mut().for_each(|page| page.is_closed = false);
        let spare = self.spare();
        let huge = self.huge.extract_if(.., |&start, page| page.room.is_empty() && Some(start) != spare);
        huge.map(|(_, page)| page).chain(self.overflow.extract_if(.., |area| area.room.is_empty())).collect()
    }

    /// Of the huge pages, of the blocks that have overflowed, and of the areas that those are in.
    #[cfg(test)]
    pub fn bytes(&self) -> [usize; 3] {
        [self.huge.len() * HUGE_PAGE_BYTES, self.overflowed_bytes, self.overflow.len() * OVERFLOW_AREA_BYTES]
    }
}
