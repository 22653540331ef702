//! How many slots a worker has on average, which a VIP's [default share](ferry_flows::Slot::count_vips) goes by.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::table::{RoutingTable, Version};

/// A count reads the owner of every slot, and a rescale changes the table hundreds of times a second.
const COUNT_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct AverageSlots {
    slots: u32,
    counted_in: Version,
    count_at: Time,
}

impl AverageSlots {
    /// Of the workers that have any.
    pub fn of(&mut self, now: Time, table: &RoutingTable) -> u32 {
        if table.version != self.counted_in && now >= self.count_at {
            let mut has_slots = vec![false; 1 << u16::BITS];
            let owners = table.slots.iter().map(|placement| usize::from(placement.owner.worker.0));
            let workers = owners.filter(|&worker| !std::mem::replace(&mut has_slots[worker], true)).count();
            let slots = (table.slots.len() / workers.max(1)) as u32;
            *self = Self { slots, counted_in: table.version, count_at: now + COUNT_EVERY };
        }
        self.slots
    }
}
