//! The state of one move's slots, as its source cuts it into numbered parts and the destination confirms them.

use std::time::Duration;

use ferry_wire::log::Abort;
use ferry_wire::message::{Cursor, Patch, Transfer};
use ferry_wire::table::Placement;
use ferry_wire::{SlotId, SwitchId, Time};

use super::pre_copy::WINDOW_PARTS;
use super::{Party, digest};
use crate::age::tenures;
use crate::slots::Owned;

/// So many cursors cost a part about as much as one record.
const CURSORS_PER_RECORD: usize = 4;
/// How long the destination may leave a part unconfirmed.
const TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Export {
    /// How many more records this pass takes from the slot that it is at, once it has begun on that one.
    records_left: Option<usize>,
    /// How many of the slots have had their first patch,
    slots_begun: usize,
    /// and whether any of those had tenures.
    has_sent_tenures: bool,
    /// For each slot, the cursors as the destination has them. Few change in a round trip, so a final copy is small
    /// however many switches there are.
    copied_cursors: Vec<Vec<Cursor>>,
    /// The numbers of the last part to be sent, and of the last to be confirmed.
    sent: u32,
    confirmed: u32,
    digest: u64,
    progress_at: Time,
    /// How long the first part took to be confirmed.
    pub round_trip: Duration,
}

impl Export {
    pub fn new(slots: usize) -> Self {
        Self { copied_cursors: vec![Vec::new(); slots], ..Self::default() }
    }

    /// Whether the destination has confirmed all that has been sent.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed == self.sent
    }

    pub fn parts_sent(&self) -> u32 {
        self.sent
    }

    pub fn has_stalled(&self, now: Time) -> bool {
        !self.is_confirmed() && now - self.progress_at >= TIMEOUT
    }

    pub fn has_room_for_part(&self) -> bool {
        self.sent - self.confirmed < WINDOW_PARTS
    }

    /// The next part of a pass that has come to `slots[next]`, and whether it is full.
    pub fn part(&mut self, party: &mut Party, slots: &[SlotId], next: &mut usize) -> (Transfer, bool) {
        let (mut patches, mut budget) = (Vec::new(), party.portions.part_records);
        while budget > 0
            && let Some(&slot) = slots.get(*next)
            && let Some(owned) = party.slots.get_mut(slot)
        {
            // What changes meanwhile is left for the next pass, or a pass over a busy slot would never end.
            let records = owned.flows.unexported().min(self.records_left.unwrap_or(usize::MAX));
            let taken = records.min(budget);
            let format = party.membership.table().format;
            owned.shut_out(party.lives);
            let mut patch = export(format, party.now, slot, owned, taken, &mut self.copied_cursors[*next]);
            if *next == self.slots_begun {
                patch.tenures = owned.earlier_tenures(party.lag, party.me, party.now, party.clocks);
                self.has_sent_tenures |= !patch.tenures.is_empty();
                self.slots_begun += 1;
            }
            self.records_left = (taken < records).then_some(records - taken);
            *next += usize::from(self.records_left.is_none());
            budget =
                budget.saturating_sub(taken + patch.tenures.len() + patch.cursors.len() / CURSORS_PER_RECORD);
            patches.push(patch);
        }
        let number = self.count(party.now, &patches);
        (Transfer::Part { number, patches, is_urgent: party.is_urgent }, budget == 0)
    }

    /// All that has changed since the parts, and how many flows the slots have.
    pub fn final_copy(&mut self, party: &mut Party, slots: &[SlotId]) -> (Transfer, u64) {
        let (mut patches, mut lineages, mut flows) = (Vec::new(), Vec::new(), 0);
        for (&slot, copied_cursors) in slots.iter().zip(&mut self.copied_cursors) {
            if let (Some(Placement { lineage, .. }), Some(owned)) =
                (party.slots.placement(slot), party.slots.get_mut(slot))
            {
                let format = party.membership.table().format;
                owned.shut_out(party.lives);
                let patch = export(format, party.now, slot, owned, usize::MAX, copied_cursors);
                // Without its own, the earlier ones would seem to be the latest.
                let is_needed = self.has_sent_tenures || tenures::are_needed(party.lag);
                let own = is_needed.then(|| owned.own_tenure(party.me, party.now, party.clocks));
                patches.push(Patch { tenures: own.into_iter().collect(), ..patch });
                lineages.push(lineage);
                flows += u64::from(owned.flows.flows());
            }
        }
        let number = self.count(party.now, &patches);
        let configured = party.membership.table().configured;
        let (roster, unlogged) = (party.roster.clone(), party.unlogged.export(slots));
        (Transfer::FinalCopy { number, patches, lineages, configured, roster, unlogged }, flows)
    }

    /// Gives the next part its number.
    fn count(&mut self, now: Time, patches: &[Patch]) -> u32 {
        if self.sent == self.confirmed {
            self.progress_at = now;
        }
        self.digest = digest(self.digest, patches);
        self.sent += 1;
        self.sent
    }

    /// `miscounted` says that the destination has another number of flows than the last part left the slots with.
    pub fn confirm(&mut self, now: Time, number: u32, digest: u64, miscounted: bool) -> Result<(), Abort> {
        if number > self.sent || number == self.sent && (digest != self.digest || miscounted) {
            return Err(Abort::BadState);
        }
        if self.confirmed == 0 {
            self.round_trip = now - self.progress_at;
        }
        if number > self.confirmed {
            (self.confirmed, self.progress_at) = (number, now);
        }
        Ok(())
    }
}

/// A slot's next patch: at most so many records, and every cursor that differs from its copy.
fn export(
    format: u8,
    now: Time,
    slot: SlotId,
    owned: &mut Owned,
    records: usize,
    copied: &mut Vec<Cursor>,
) -> Patch {
    let mut patch = Patch { slot, bytes: Vec::new(), cursors: Vec::new(), tenures: Vec::new() };
    owned.flows.export_as(format, now, records, &mut patch.bytes);
    copied.resize(owned.cursors.len(), Cursor::default());
    for (switch, (copy, &cursor)) in (0..).zip(copied.iter_mut().zip(&owned.cursors)) {
        if std::mem::replace(copy, cursor) != cursor {
            patch.cursors.push((SwitchId(switch), cursor));
        }
    }
    patch
}
