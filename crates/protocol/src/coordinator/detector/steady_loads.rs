//! How busy each slot has been over a whole [`LOAD_WINDOW`].
//!
//! The leader asks for fresh loads before an operation, which cuts each worker's window short. So short a sample shows a burst,
//! but a steady rate comes out with the luck of which packets fell into it.

use ferry_wire::message::SlotLoad;
use ferry_wire::{SlotId, Time};

use crate::timing::LOAD_WINDOW;

#[derive(Default)]
pub struct SteadyLoads {
    /// By slot: when it was last reported, and its share of its worker's time.
    slots: Vec<Option<(Time, f64)>>,
}

impl SteadyLoads {
    /// A short sample is joined to what came before it, unless the two differ by more than chance explains.
    pub fn handle_report(&mut self, now: Time, slots: usize, load: &SlotLoad) {
        self.slots.resize(slots, None);
        let Some(known) = self.slots.get_mut(load.slot.index()) else { return };
        let (since, before) = known.unwrap_or((now, load.busy()));
        let window = (now - since).min(LOAD_WINDOW);
        // A count of n packets is uncertain by its square root.
        let chance = load.busy() / (f64::from(load.packets_per_s) * window.as_secs_f64()).max(1.0).sqrt();
        let change = load.busy() - before;
        let weight = if change.abs() <= chance { window.div_duration_f64(LOAD_WINDOW) } else { 1.0 };
        *known = Some((now, before + change * weight));
    }

    pub fn forget(&mut self, slot: SlotId) {
        self.slots.get_mut(slot.index()).map(Option::take);
    }

    pub fn busy(&self, slot: SlotId) -> f64 {
        self.slots.get(slot.index()).copied().flatten().map_or(0.0, |(_, busy)| busy)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// In percent, after a report of 250 packets a second and then one of this rate. Each packet takes a millisecond.
    fn busy_after(millis: u64, packets_per_s: u32) -> f64 {
        let (mut loads, slot) = (SteadyLoads::default(), SlotId(0));
        for (millis, packets_per_s) in [(0, 250), (millis, packets_per_s)] {
            let busy_ppm = packets_per_s * 1000;
            let load =
                SlotLoad { slot, flows: 1, ports_used: 0, packets_per_s, busy_ppm, within_timeouts_of: None };
            loads.handle_report(Time::ZERO + Duration::from_millis(millis), 1, &load);
        }
        (loads.busy(slot) * 1000.0).round() / 10.0
    }

    #[test]
    fn a_short_sample_counts_for_its_length_unless_the_load_has_clearly_changed() {
        assert_eq!(busy_after(100, 270), 25.4);
        assert_eq!(busy_after(500, 270), 27.0);
        assert_eq!([busy_after(100, 400), busy_after(100, 0)], [40.0, 0.0]);
    }
}
