//! Keeps a worker's flow tables on huge pages, and those pages full.
//!
//! A packet touches its slot, a bucket of the index and a record, each far from the last packet's. On small pages each costs a
//! page walk besides its cache miss. So the [allocator] packs these blocks, which it knows by their alignment, into huge pages.
//!
//! All of a huge page is resident, and slots that leave or grow leave holes in it. So the worker goes round its slots, a few in
//! each turn, and moves their blocks out of the emptiest pages, which then go back to the kernel.
//!
//! Another thread faults each page in, and keeps ahead of tables that are growing. A block that finds no room overflows onto small
//! pages, and is moved in by the next round. A worker with few flows never gets a huge page.

mod allocator;
mod pages;
#[cfg(test)]
mod tests;

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;
use std::{io, thread};

use ferry_flows::pages::IsMisplaced;
use ferry_wire::{SlotId, Time};

pub use self::allocator::Allocator;
use self::allocator::{Heap, LARGEST_BYTES, OWN, with_header};
use self::pages::Area;

/// From the start of one round to that of the next, unless a page comes.
const ROUNDS_APART: Duration = Duration::from_millis(50);
/// Longer than the gaps between the moves of one operation.
const GROWTH_PERIOD: Duration = Duration::from_millis(500);
/// A turn stops once it has copied so much, which takes some tens of microseconds. To look at a slot counts as so much.
const BYTES_PER_TURN: usize = 256 << 10;
const BYTES_PER_LOOK: usize = 2 << 10;

pub struct TableHeap {
    heap: &'static Heap,
    requests: SyncSender<()>,
    pages: Receiver<io::Result<Area>>,
    awaits_page: bool,
    /// The slot at which the round goes on, if one is under way.
    next: Option<SlotId>,
    round_at: Time,
    period_at: Time,
}

impl TableHeap {
    /// The thread that faults pages in has the cores and the priority of the caller.
    pub fn new() -> io::Result<Self> {
        let ((requests, requested), (supply, pages)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        thread::Builder::new()
            .name("huge pages".into())
            .spawn(move || requested.iter().try_for_each(|()| supply.send(Area::huge_page())))?;
        let heap = Box::leak(Box::default());
        Ok(Self {
            heap,
            requests,
            pages,
            awaits_page: false,
            next: None,
            round_at: Time::ZERO,
            period_at: Time::ZERO,
        })
    }

    /// From now on this thread's tables are allocated here.
    pub fn enter(&self) {
        OWN.set(Some(self.heap));
    }

    /// Call it after each turn. `relocate` is to move the misplaced blocks of the first slot from the given one on, and return
    /// the slot after that, or None if there was none.
    pub fn tidy(&mut self, now: Time, mut relocate: impl FnMut(SlotId, &mut IsMisplaced) -> Option<SlotId>) {
        if now >= self.period_at {
            self.period_at = now + GROWTH_PERIOD;
            self.heap.lock().begin_period();
        }
        self.get_page();
        if self.next.is_none() && self.heap.lock().has_changed && now >= self.round_at {
            let mut pages = self.heap.lock();
            (pages.has_changed, self.round_at) = (false, now + ROUNDS_APART);
            self.next = pages.close_emptiest().then_some(SlotId(0));
        }
        let mut done_bytes = 0;
        while let Some(slot) = self.next.filter(|_| done_bytes < BYTES_PER_TURN) {
            done_bytes += BYTES_PER_LOOK;
            self.next = relocate(slot, &mut |address, bytes| {
                let whole = with_header(bytes);
                let is_misplaced = whole <= LARGEST_BYTES && self.heap.lock().is_misplaced(address, whole);
                done_bytes += if is_misplaced { bytes } else { 0 };
                is_misplaced
            });
            if self.next.is_none() {
                let empty = self.heap.lock().take_empty();
                drop(empty);
            }
        }
    }

    fn get_page(&mut self) {
        if !self.awaits_page {
            self.awaits_page = self.heap.lock().wants_huge_page() && self.requests.try_send(()).is_ok();
        } else if let Ok(page) = self.pages.try_recv() {
            self.awaits_page = false;
            if let Ok(page) = page {
                self.heap.lock().add(page);
                self.round_at = Time::ZERO;
            }
        }
    }
}
