//! Which records are of live flows, and so count against quotas, a VIP's limit and the leader's plans.
//!
//! A flow is live unless it has closed or *lapsed*: timed out, and been kept only because a silent switch may have a packet
//! for it. Such a packet makes it live again.

use super::{FlowTable, Place};
use crate::due::{Due, Stage};
use crate::record::Record;

impl Record {
    /// Whether it had timed out before this reading.
    #[inline]
    pub fn has_lapsed(&self, by_ns: u64) -> bool {
        self.deadline.as_ns() < by_ns
    }
}

impl FlowTable {
    pub fn lapsed_by_ns(&self) -> u64 {
        self.lapsed_by_ns
    }

    /// Counts a record in that has this state, with 1, or out, with -1.
    #[inline]
    pub(super) fn count_liveness(&mut self, place: Place, is_closed: bool, has_lapsed: bool, change: i32) {
        match (is_closed, has_lapsed) {
            (true, _) => {}
            (false, true) => self.counts.lapsed = self.counts.lapsed.saturating_add_signed(change),
            (false, false) => self.holdings.count_live(&self.records[place.index()].record.flow, change),
        }
    }

    /// Lets the flows lapse whose deadlines are before this reading.
    pub fn lapse(&mut self, by_ns: u64, mut lapsed: impl FnMut(&Record)) {
        let since_ns = self.lapsed_by_ns;
        self.lapsed_by_ns = by_ns.max(since_ns);
        let is_new = |record: &Record| record.has_lapsed(by_ns) && !record.has_lapsed(since_ns);
        for place in self.search_chunks(|due| due.has_come(Due::at(by_ns)), is_new) {
            let is_closed = self.get(place).is_closed();
            self.count_liveness(place, is_closed, false, -1);
            self.count_liveness(place, is_closed, true, 1);
            lapsed(self.get(place));
        }
    }

    /// The `wanted` records of one stage whose deadlines are not after this reading.
    pub fn due_by(&self, stage: Stage, by_ns: u64, wanted: impl Fn(&Record) -> bool) -> Vec<Place> {
        self.search_chunks(
            |due| due.of(stage) <= by_ns,
            |it| it.stage() == stage && it.deadline.has_passed(by_ns) && wanted(it),
        )
    }

    fn search_chunks(&self, may_have: impl Fn(Due) -> bool, wanted: impl Fn(&Record) -> bool) -> Vec<Place> {
        let chunks = if may_have(self.due) { &self.chunks[..] } else { &[] };
        let numbers = (0..).zip(chunks).filter(|(_, chunk)| may_have(chunk.due));
        numbers
            .flat_map(|(number, _)| self.places(number, 1).0)
            .filter(|&place| wanted(self.get(place)))
            .collect()
    }
}
