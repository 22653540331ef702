//! What a copy of a table still lacks.

use std::collections::VecDeque;

use super::{Place, set_bits};
use crate::record::Flow;

/// Its size is bounded by the table's, and the cost of draining it follows the changes alone.
#[derive(Clone, Debug)]
pub struct Changes {
    /// One for each chunk of the table.
    marks: Vec<Marks>,
    /// The chunks with changed records, oldest first, so that busy flows cannot starve the rest.
    queue: VecDeque<usize>,
    changed: usize,
    /// Flows that the copy has, and the table no longer does.
    removed: Vec<Flow>,
}

/// A bit for each record of a chunk.
#[derive(Clone, Copy, Debug, Default)]
struct Marks {
    changed: u32,
    exported: u32,
    queued: bool,
}

impl Changes {
    /// For an empty copy, given the records in use in each chunk.
    pub fn everything(used: impl Iterator<Item = u32>) -> Self {
        let marks: Vec<_> = used.map(|changed| Marks { changed, exported: 0, queued: true }).collect();
        let changed = marks.iter().map(|marks| marks.changed.count_ones() as usize).sum();
        Self { queue: (0..marks.len()).collect(), marks, changed, removed: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.changed + self.removed.len()
    }

    #[inline]
    pub fn prefetch(&self, place: Place) {
        crate::prefetch::item(&self.marks, place.chunk());
    }

    pub fn note_change(&mut self, place: Place) {
        if self.marks.len() <= place.chunk() {
            self.marks.resize(place.chunk() + 1, Marks::default());
        }
        let marks = &mut self.marks[place.chunk()];
        self.changed += usize::from(marks.changed & place.bit() == 0);
        marks.changed |= place.bit();
        if !std::mem::replace(&mut marks.queued, true) {
            self.queue.push_back(place.chunk());
        }
    }

    pub fn note_removal(&mut self, place: Place, flow: Flow) {
        let marks = &mut self.marks[place.chunk()];
        self.changed -= usize::from(marks.changed & place.bit() != 0);
        if marks.exported & place.bit() != 0 {
            self.removed.push(flow);
        }
        marks.changed &= !place.bit();
        marks.exported &= !place.bit();
    }

    /// Takes up to `most` changes. No record comes before every removal has gone, so the copy never has
    /// a key or a port twice, even if it was freed and taken again.
    pub fn take(&mut self, most: usize) -> (Vec<Flow>, Vec<Place>) {
        let removed = self.removed.split_off(self.removed.len().saturating_sub(most));
        let wanted = self.changed.min(most - removed.len());
        let mut places = Vec::with_capacity(wanted);
        while places.len() < wanted
            && let Some(chunk) = self.queue.pop_front()
        {
            let marks = &mut self.marks[chunk];
            for offset in set_bits(marks.changed).take(wanted - places.len()) {
                let place = Place::new(chunk, offset);
                marks.changed &= !place.bit();
                marks.exported |= place.bit();
                places.push(place);
            }
            marks.queued = marks.changed != 0;
            if marks.queued {
                self.queue.push_back(chunk);
            }
        }
        self.changed -= places.len();
        (removed, places)
    }
}
