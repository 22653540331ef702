//! Keeps the workers' reports of DNS and NTP flows that would outlast a quarantine, and hands them to successors.
//!
//! Every coordinator does so, in memory, since the leader may have just started or may die with the worker.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::config::MAX_FLOWS_PER_SLOT;
use ferry_wire::message::{LastingQuery, Message, Order};
use ferry_wire::table::{Placement, RoutingTable, Version};
use ferry_wire::{NodeId, SlotId, Time};

/// Each slot has an equal share of this.
const MOST_FLOWS: usize = 1 << 19;
/// An order may be lost, or come ahead of the table or in a hold. So it is sent again after each of these waits.
const REPEATS_MS: [u64; 4] = [100, 400, 1500, 2500];
const SWEEP_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LastingQueries {
    slots: BTreeMap<SlotId, OfSlot>,
    read_in: Version,
    /// When the next order is due.
    send_at: Time,
    sweep_at: Time,
}

struct OfSlot {
    /// Each flow's digest, and by when it has ended.
    flows: BTreeMap<u64, Time>,
    placement: Placement,
    /// Once the slot has started empty: how often its owner has been told, and when it next is.
    telling: Option<(usize, Time)>,
}

impl LastingQueries {
    pub fn handle_report(&mut self, now: Time, report: &[LastingQuery], table: &RoutingTable) {
        for &LastingQuery { slot, digest, lasts_s } in report {
            let Some(&placement) = table.slots.get(slot.index()) else { continue };
            let new = || OfSlot { flows: BTreeMap::new(), placement, telling: None };
            let flows = &mut self.slots.entry(slot).or_insert_with(new).flows;
            let ends = flows.entry(digest).or_default();
            *ends = (now + Duration::from_secs(lasts_s.into())).max(*ends);
            if flows.len() > (MOST_FLOWS / table.slots.len()).min(MAX_FLOWS_PER_SLOT as usize) {
                // Forged queries get no answer, and so end sooner than the flows of real sockets.
                let mut by_end = Vec::from_iter(flows.iter().map(|(&digest, &ends)| (ends, digest)));
                let (soonest, &mut last, _) = by_end.select_nth_unstable(flows.len() / 8);
                soonest.iter().chain([&last]).for_each(|(_, digest)| _ = flows.remove(digest));
            }
        }
    }

    /// Gives the orders that are due, and returns when the next are.
    pub fn poll(&mut self, now: Time, table: &RoutingTable, out: &mut Vec<(NodeId, Message)>) -> Time {
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_EVERY;
            self.slots.values_mut().for_each(|slot| slot.flows.retain(|_, ends| now < *ends));
            self.slots.retain(|_, slot| !slot.flows.is_empty());
        }
        if std::mem::replace(&mut self.read_in, table.version) == table.version && now < self.send_at {
            return self.send_at;
        }
        for (&id, slot) in &mut self.slots {
            let Some(&placement) = table.slots.get(id.index()) else { continue };
            let before = std::mem::replace(&mut slot.placement, placement);
            if before.lineage != placement.lineage || before != placement && slot.telling.is_some() {
                slot.telling = Some((0, now));
            }
            if let Some((sent, _)) = slot.telling.filter(|&(_, at)| at <= now) {
                slot.telling = REPEATS_MS.get(sent).map(|&ms| (sent + 1, now + Duration::from_millis(ms)));
                let order = Order::LostQueries(id, slot.flows.keys().copied().collect());
                out.push((NodeId::Worker(placement.owner.worker), Message::Order(table.identity, order)));
            }
        }
        self.send_at =
            self.slots.values().filter_map(|slot| Some(slot.telling?.1)).min().unwrap_or(Time::NEVER);
        self.send_at
    }
}
