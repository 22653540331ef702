//! When a worker learned of each slot's last few deaths.
//!
//! A successor hands out ports in the same order as the fourth owner before it. It must wait until that one's hold-downs
//! would have ended. A worker that has only just joined, or has missed some deaths, dates them by when it heard.
//! So the leader logs when they have become too old to matter.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::table::PORT_ORDERS;
use ferry_wire::{SlotId, Time};

#[derive(Default)]
pub struct Deaths(BTreeMap<SlotId, OfSlot>);

#[derive(Default)]
struct OfSlot {
    count: u8,
    /// For each order, by when its last owner had died.
    died_by: [Option<Time>; PORT_ORDERS as usize],
}

impl Deaths {
    pub fn note(&mut self, now: Time, slot: SlotId, count: u8) {
        if count == 0 {
            return;
        }
        let known = self.0.entry(slot).or_default();
        for back in 1..=count.wrapping_sub(known.count).min(PORT_ORDERS) {
            known.died_by[usize::from(count.wrapping_sub(back) % PORT_ORDERS)] = Some(now);
        }
        known.count = count;
    }

    /// For a count whose deaths are all too old to matter.
    pub fn note_aged(&mut self, slot: SlotId, count: u8) {
        if count > 0 {
            self.0.insert(slot, OfSlot { count, ..OfSlot::default() });
        }
    }

    /// For how long, at least, nobody has had the order of the slot's latest successor.
    pub fn order_unused_for(&self, now: Time, slot: SlotId) -> Duration {
        let died_by =
            self.0.get(&slot).and_then(|known| known.died_by[usize::from(known.count % PORT_ORDERS)]);
        died_by.map_or(Duration::MAX, |died_by| now - died_by)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After these counts, of which it hears one a second.
    fn unused_for_s(counts: &[u8]) -> u64 {
        let (mut deaths, mut now) = (Deaths::default(), Time::ZERO);
        for &count in counts {
            now = now + Duration::from_secs(1);
            deaths.note(now, SlotId(0), count);
        }
        deaths.order_unused_for(now, SlotId(0)).as_secs()
    }

    #[test]
    fn an_order_comes_again_with_the_fourth_death() {
        assert_eq!(unused_for_s(&[0, 1, 2, 3]), u64::MAX);
        assert_eq!(unused_for_s(&[0, 1, 1, 2, 3, 4]), 4);
    }

    #[test]
    fn deaths_that_a_worker_did_not_see_count_from_when_it_heard() {
        assert_eq!([&[9][..], &[9, 9, 10], &[1, 1, 6], &[255, 255, 4]].map(unused_for_s), [0, 2, 0, 0]);
    }
}
