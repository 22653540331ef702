//! The leader's record of which slots may have ports in use outside their home half.
//!
//! An heir trusts the other half of any slot that is not logged as open, so every doubt opens it.

use std::collections::{BTreeSet, VecDeque};

use ferry_wire::log::Record;
use ferry_wire::table::Table;
use ferry_wire::{Epoch, Owner, SlotId, Time};

use super::ledger::Ledger;
use super::watch::Watch;
use crate::pace::with_drift;

/// A rest is seen to be over at most this fraction of it late.
const SAMPLES_PER_REST: u32 = 32;

/// Times the rests that heirs began. A coordinator that has just started takes all to begin now.
#[derive(Default)]
pub struct Rests {
    /// At each time, every lineage below the epoch had begun.
    samples: VecDeque<(Time, Epoch)>,
    over_below: Epoch,
}

impl Rests {
    pub fn poll(&mut self, now: Time, ledger: &Ledger) {
        let rest = ledger.table.config.timeouts.inherited_ports;
        if self.samples.back().is_none_or(|&(at, _)| now - at >= rest / SAMPLES_PER_REST) {
            self.samples.push_back((now, ledger.next_epoch));
        }
        while let Some((_, epoch)) = self.samples.pop_front_if(|&mut (at, _)| now - at >= with_drift(rest)) {
            self.over_below = epoch;
        }
    }

    fn is_over(&self, lineage: Epoch) -> bool {
        lineage <= Table::FIRST_EPOCH || lineage < self.over_below
    }
}

/// Opens what must be open, ahead of a batch's other records: the slots of workers that are spilling,
/// those of an expiring worker that may have been, and those that die while their other half still rests.
pub fn open(mut spilling: BTreeSet<Owner>, ledger: &Ledger, watch: &Watch, records: &mut Vec<Record>) {
    let mut doubtful = Vec::new();
    for record in records.iter() {
        match *record {
            Record::Expired { owner } if !watch.is_vouched_for(owner, ledger) => _ = spilling.insert(owner),
            Record::Inherited { ref slots, .. } => doubtful.extend(
                slots.iter().filter(|slot| !watch.rests.is_over(ledger.table.slots[slot.index()].lineage)),
            ),
            _ => {}
        }
    }
    if !spilling.is_empty() {
        let owned = ledger.table.placements().filter(|(_, at)| spilling.contains(&at.owner));
        doubtful.extend(owned.map(|(slot, _)| slot));
        // A destination serves before the log has the flip.
        let arriving = ledger.moves.values().filter(|open| spilling.contains(&open.of.destination));
        doubtful.extend(arriving.flat_map(|open| &open.of.slots));
    }
    doubtful.retain(|slot: &SlotId| !ledger.table.halves[slot.index()].open);
    if !doubtful.is_empty() {
        records.insert(0, Record::Opened { slots: doubtful });
    }
}
