use ferry_flows::pages::relocate;

use super::pages::HUGE_PAGE_BYTES;
use super::*;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[derive(Clone, Copy, PartialEq)]
#[repr(align(64))]
struct Line(usize);

/// Each slot's table is filled with its number.
struct Worker {
    heap: TableHeap,
    tables: Vec<Vec<Line>>,
    now: Time,
}

impl Worker {
    fn new(slots: usize) -> Self {
        let heap = TableHeap::new().unwrap();
        heap.enter();
        Self { heap, tables: vec![Vec::new(); slots], now: Time::ZERO }
    }

    fn resize(&mut self, lines: impl Fn(usize) -> usize) {
        for (slot, table) in self.tables.iter_mut().enumerate() {
            table.resize(lines(slot), Line(slot));
            table.shrink_to_fit();
        }
    }

    /// Returns how many rounds it has begun.
    fn turn(&mut self, after: Duration) -> usize {
        let mut rounds = 0;
        self.now = self.now + after;
        self.heap.tidy(self.now, |slot, is_misplaced| {
            relocate(self.tables.get_mut(slot.index())?, is_misplaced);
            rounds += usize::from(slot.0 == 0);
            Some(SlotId(slot.0 + 1))
        });
        rounds
    }

    /// Takes turns until the heap has nothing left to do. Returns the bytes in use, and then `Pages::bytes`.
    fn settle(&mut self) -> [usize; 4] {
        let mut rounds = 0;
        loop {
            rounds += self.turn(ROUNDS_APART);
            assert!(rounds < 100, "blocks are moved for ever");
            let pages = self.heap.heap.lock();
            if self.heap.next.is_none()
                && !self.heap.awaits_page
                && !pages.has_changed
                && !pages.is_growing()
                && !pages.wants_huge_page()
            {
                assert!(
                    self.tables.iter().enumerate().all(|(slot, it)| it.iter().all(|&it| it == Line(slot)))
                );
                let [in_pages, overflowed, in_areas] = pages.bytes();
                return [
                    self.tables.iter().map(|it| it.len() * size_of::<Line>()).sum(),
                    in_pages,
                    overflowed,
                    in_areas,
                ];
            }
        }
    }

    #[track_caller]
    fn assert_packed(&mut self) {
        let [used, in_pages, overflowed, in_areas] = self.settle();
        assert!(
            overflowed < HUGE_PAGE_BYTES / 4 && in_areas < 2 * HUGE_PAGE_BYTES,
            "{overflowed} bytes take {in_areas}"
        );
        assert!(in_pages < used + used / 7 + HUGE_PAGE_BYTES * 5 / 4, "{used} bytes take {in_pages}");
    }
}

#[test]
fn pages_stay_full_while_slots_grow_and_leave_and_all_go_back_in_the_end() {
    for (slots, lines) in [(400, 700), (80, 3500), (4000, 40)] {
        let mut worker = Worker::new(slots);
        for eighths in 1..=8 {
            worker.resize(|slot| (lines + slot % 7 * lines / 50) * eighths / 8);
            worker.assert_packed();
        }
        for kept in [5, 2, 8] {
            worker.resize(|slot| if slot % 8 < kept { lines } else { 0 });
            worker.assert_packed();
        }
        worker.resize(|_| 0);
        assert_eq!(worker.settle(), [0; 4]);
    }
}

#[test]
fn slots_that_keep_coming_find_their_huge_page_ready() {
    let mut worker = Worker::new(400);
    for slots in (10..=400).step_by(10) {
        worker.resize(|slot| if slot < slots { 700 } else { 0 });
        let [in_pages, overflowed, _] = worker.heap.heap.lock().bytes();
        assert!(slots <= 40 || overflowed == 0, "{overflowed} bytes of {slots} slots have overflowed");
        assert!(in_pages < slots * 700 * size_of::<Line>() + 2 * HUGE_PAGE_BYTES);
        worker.turn(ROUNDS_APART);
        while worker.heap.awaits_page || worker.heap.next.is_some() {
            worker.turn(Duration::ZERO);
        }
    }
    worker.assert_packed();
}

#[test]
fn a_worker_with_few_flows_or_only_large_tables_gets_no_page() {
    for (slots, lines) in [(100, 50), (10, 5000)] {
        let mut worker = Worker::new(slots);
        worker.resize(|_| lines);
        assert_eq!(worker.settle()[1], 0);
    }
}

#[test]
fn a_table_may_outgrow_the_pages_and_be_freed_by_another_thread() {
    let mut worker = Worker::new(100);
    for lines in [1000, 5000, 1000] {
        worker.resize(|_| lines);
        worker.assert_packed();
    }
    let tables = std::mem::take(&mut worker.tables);
    thread::spawn(move || drop(tables)).join().unwrap();
    assert_eq!(worker.settle(), [0; 4]);
}

#[test]
fn an_aligned_block_may_be_allocated_and_freed_under_the_heaps_own_lock() {
    let (done, is_done) = mpsc::channel();
    thread::spawn(move || {
        let worker = Worker::new(0);
        let pages = worker.heap.heap.lock();
        drop(std::hint::black_box(vec![Line(1); 8]));
        drop(pages);
        let _table = std::hint::black_box(vec![Line(1); 8]);
        let [_, overflowed, _] = worker.heap.heap.lock().bytes();
        done.send(overflowed)
    });
    assert_eq!(is_done.recv_timeout(Duration::from_secs(30)), Ok(with_header(8 * size_of::<Line>())));
}
