//! One move at its source: its stages from the offer to the release, and when each may begin.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::config::LONGEST_HOLD;
use ferry_wire::event::Event;
use ferry_wire::log::{Abort, Hold, Move};
use ferry_wire::message::{News, Progress, Transfer};
use ferry_wire::table::Placement;

use super::Party;
use super::barrier::{Barrier, Verdict};
use super::export::Export;
use super::long_holds::{LongHolds, Surge};
use super::retries::{self, Retries};
use super::stragglers::Stragglers;
use crate::pause::BUDGET;

/// Slots that change as fast as they are copied are held all the same after this many more passes,
/// unless a pause has no time for their changes.
const MAX_CATCH_UPS: u8 = 3;
/// Or after this long, in mid-pass if need be. Soon after, the leader would ask about the move, and so abort it.
const LONGEST_CATCH_UP: Duration = Duration::from_millis(100);
/// A [rescue](super::rescue) makes up to so many more passes before it asks for the grant. Other moves wait meanwhile.
const MAX_RESCUE_PASSES: u8 = 16;

pub struct Sending {
    pub of: Move,
    pub stage: Stage,
    pub copy: Export,
    pub barrier: Barrier,
    pub held_since: Option<Time>,
    /// How many changes there were when it was time for the hold.
    pub left_for_hold: usize,
    surge: Surge,
    rescue_passes: u8,
    /// How many passes over the slots have begun since the grant.
    catch_ups: u8,
    /// Never, until the first of those begins.
    catch_up_until: Time,
    /// Since when it has been ready for the hold, and how many packets the worker had processed when it last looked.
    ready: Option<(Time, u64)>,
    /// When it was offered, and how many packets its slots had had by then.
    offered: (Time, u64),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// The slots before this position in the move have been exported.
    PreCopying {
        next: usize,
    },
    PreCopied,
    Granted,
    /// The barrier pings are leaving, and the changes follow in the next turn.
    Held,
    HandedOver {
        flows: u64,
    },
}

/// How a move ends for its source.
pub enum End {
    Release { flows: u64 },
    Abort(Abort),
}

impl From<Abort> for End {
    fn from(why: Abort) -> Self {
        Self::Abort(why)
    }
}

impl Sending {
    /// Begins a move.
    pub fn offer(party: &mut Party, of: Move) -> Self {
        let mut flows = 0;
        for &slot in &of.slots {
            if let Some(owned) = party.slots.get_mut(slot) {
                owned.flows.begin_export();
                flows += u64::from(owned.flows.flows());
            }
        }
        let offer = Transfer::Offer {
            of: of.clone(),
            flows,
            roster: party.roster.clone(),
            mtus: party.next_hops.found_mtus.clone().into_iter().collect(),
            unready: party.watermark.routing.unready(party.now, party.membership.table().config.timing.lease),
            holds: party.watermark.holds(party.now, party.membership.table()),
        };
        party.membership.tell_worker(of.destination, of.epoch, offer);
        Self {
            stage: Stage::PreCopying { next: 0 },
            copy: Export::new(of.slots.len()),
            barrier: Barrier::new(party, &of),
            held_since: None,
            left_for_hold: 0,
            surge: Surge::default(),
            rescue_passes: 0,
            catch_ups: 0,
            catch_up_until: Time::NEVER,
            ready: None,
            offered: (party.now, packets(party, &of)),
            of,
        }
    }

    fn tell(&self, party: &mut Party, transfer: Transfer) {
        party.membership.tell_worker(self.of.destination, self.of.epoch, transfer);
    }

    /// The leader's own figure for the load is up to half a second old.
    pub fn report_pre_copy(&mut self, party: &mut Party) {
        let (since, before) = self.offered;
        let busy_s = packets(party, &self.of).saturating_sub(before) as f32 * party.packet_cost_s;
        let busy_ppm = (busy_s / (party.now - since).as_secs_f32() * 1e6) as u32;
        self.surge.reported_share = busy_ppm as f32 / 1e6;
        party.membership.tell_leader(News::Move(self.of.epoch, Progress::PreCopied { busy_ppm }));
    }

    fn hold(&mut self, party: &mut Party) {
        for &slot in &self.of.slots {
            if let Some(owned) = party.slots.get_mut(slot) {
                owned.held = true;
            }
        }
        (self.stage, self.held_since) = (Stage::Held, Some(party.now));
        self.barrier.hold(party, &self.of);
        party.membership.note(party.now, Event::Held { epoch: self.of.epoch, slots: self.of.slots.clone() });
    }

    /// A catch-up comes only after the grant.
    pub fn is_granted(&self) -> bool {
        self.stage == Stage::Granted || self.catch_ups > 0
    }

    pub fn has_part_to_send(&self) -> bool {
        matches!(self.stage, Stage::PreCopying { next } if next < self.of.slots.len())
            && self.copy.has_room_for_part()
    }

    /// True if it was full.
    pub fn send_part(&mut self, party: &mut Party) -> bool {
        let Stage::PreCopying { next } = &mut self.stage else { return false };
        let (part, is_full) = self.copy.part(party, &self.of.slots, next);
        self.tell(party, part);
        is_full
    }

    fn final_copy(&mut self, party: &mut Party) {
        let (final_copy, flows) = self.copy.final_copy(party, &self.of.slots);
        self.stage = Stage::HandedOver { flows };
        self.tell(party, final_copy);
    }

    pub fn confirm(&mut self, now: Time, number: u32, flows: u64, digest: u64) -> Result<(), Abort> {
        // Only a final copy leaves the copy equal to the slots, so only then can the flows be compared.
        let miscounted = matches!(self.stage, Stage::HandedOver { flows: sent } if sent != flows);
        self.copy.confirm(now, number, digest, miscounted)
    }

    /// When the hold must end, once it has begun.
    fn deadline(&self, party: &Party) -> Time {
        self.held_since
            .map_or(Time::NEVER, |since| since + party.membership.table().config.timing.hold_deadline)
    }

    pub fn measure_surge(&mut self, party: &Party) {
        self.held_since.into_iter().for_each(|since| self.surge.measure(party, &self.of, since));
    }

    /// Takes what [`Self::advance`] has decided, and aborts a hold instead if that would delay some packet for too long.
    pub fn keep_pause_short(
        &self,
        party: &Party,
        step: Result<Time, End>,
        long_holds: &mut LongHolds,
    ) -> Result<Time, End> {
        // No try would be short enough for a destination that is so far, which only a raised `hold_deadline` allows.
        let Some(since) = self.held_since.filter(|_| self.copy.round_trip < LONGEST_HOLD) else {
            return step;
        };
        let over_by = since + self.surge.longest_hold();
        let is_too_long = match step {
            Ok(at) if party.now < over_by => return Ok(at.min(over_by)),
            Ok(_) => true,
            // The pings of a source that has stalled leave late, and the wait for them counts from then.
            Err(End::Release { .. }) => self.barrier.silent_wait_until(party) >= since + BUDGET,
            Err(End::Abort(_)) => false,
        };
        if is_too_long && long_holds.aborts(party, since) { Err(End::Abort(Abort::Deadline)) } else { step }
    }

    /// Takes whatever step is due, and says when to look again, or how the move ends.
    pub fn advance(
        &mut self,
        party: &mut Party,
        retries: &mut Retries,
        part_takes: Duration,
        is_rescue: bool,
    ) -> Result<Time, End> {
        self.barrier.poll(party);
        let deadline = self.deadline(party);
        if party.now >= deadline && !self.copy.is_confirmed() {
            return Err(End::Abort(Abort::Deadline));
        }
        // Without a lease the last packets cannot be sent, and nothing may overtake them.
        if !party.leased || self.copy.has_stalled(party.now) {
            return Err(End::Abort(Abort::Stalled));
        }
        if party.membership.table().member(self.of.destination).is_none() {
            return Err(End::Abort(Abort::Stalled));
        }
        if party.now >= self.catch_up_until && matches!(self.stage, Stage::PreCopying { .. }) {
            (self.stage, self.catch_ups) = (Stage::Granted, MAX_CATCH_UPS);
        }
        // A destination may rest for longer than the leader waits. It takes a final copy at once, and all that is ahead of that.
        let is_out_of_time = self.stage == Stage::Granted && party.now >= self.catch_up_until;
        if self.catch_ups == 0 && matches!(self.stage, Stage::PreCopying { .. }) {
            self.barrier.during_pre_copy(party, &self.of, retries)?;
        }
        if party.now >= self.name_stragglers_at(party) {
            self.barrier.name_stragglers(party, &self.of);
        }
        match self.stage {
            // After a stall, the export would only prolong a pause that is bound to abort.
            Stage::Held if party.now + self.export_takes(party, part_takes) >= deadline => {
                return Err(End::Abort(Abort::Deadline));
            }
            Stage::Held => self.final_copy(party),
            _ if !self.copy.is_confirmed() && !is_out_of_time => {}
            Stage::PreCopying { next } if next < self.of.slots.len() => {}
            Stage::PreCopying { .. } if is_rescue && self.needs_rescue_pass(party, part_takes) => {
                (self.stage, self.rescue_passes) = (Stage::PreCopying { next: 0 }, self.rescue_passes + 1);
            }
            // A long queue is waited out here, since the leader gives a move only a short time once it has granted it.
            Stage::PreCopying { .. } if self.catch_ups == 0 && party.now < party.drains_until => {
                return Ok(party.drains_until);
            }
            // So is what the slots' last move has had this worker keep back, which no barrier ping follows yet.
            Stage::PreCopying { .. }
                if self.catch_ups == 0 && party.held_for_order.concerns(&self.of.slots) => {}
            Stage::PreCopying { .. } if self.catch_ups == 0 => {
                if let Verdict::WaitUntil(at) = self.barrier.before_hold(party, &self.of, retries)? {
                    return Ok(at);
                }
                self.stage = Stage::PreCopied;
                self.report_pre_copy(party);
            }
            Stage::PreCopied => {}
            // What this worker has just sent may stand in a queue, for the destination to overtake.
            Stage::Granted | Stage::PreCopying { .. }
                if party.now < party.calm_at.max(party.drains_until) =>
            {
                return Ok(party.calm_at.max(party.drains_until));
            }
            // The next sync of the NAT log lets these packets go.
            Stage::Granted | Stage::PreCopying { .. } if !party.unlogged.fit_in_move(&self.of.slots) => {}
            // A catch-up comes only after the grant, so one that has ended is back at that stage.
            Stage::Granted | Stage::PreCopying { .. } => {
                if let Verdict::WaitUntil(at) = self.catch_up_or_final_copy(party, part_takes)? {
                    return Ok(at);
                }
            }
            Stage::HandedOver { flows } => {
                return match self.barrier.before_release(party, &self.of, retries, deadline)? {
                    Verdict::Proceed => Err(End::Release { flows }),
                    Verdict::WaitUntil(at) => Ok(at),
                };
            }
        }
        Ok(self.deadline(party))
    }

    /// How much longer a pass before the grant will take at the pace so far. None unless one is under way.
    pub fn pass_needs(&self, party: &Party) -> Option<Duration> {
        let is_in_pass = matches!(self.stage, Stage::PreCopying { next } if next < self.of.slots.len());
        let each_part = (party.now - self.offered.0) / self.copy.parts_sent().max(1);
        (is_in_pass && self.catch_ups == 0).then(|| self.export_takes(party, each_part))
    }

    /// The destination may need twice as long to take the changes in, and both must fit the hold.
    fn needs_rescue_pass(&self, party: &Party, part_takes: Duration) -> bool {
        let hold_deadline = party.membership.table().config.timing.hold_deadline;
        self.catch_ups == 0
            && self.rescue_passes < MAX_RESCUE_PASSES
            && self.export_takes(party, part_takes) > hold_deadline / 4
    }

    fn changed_records(&self, party: &Party) -> usize {
        self.of
            .slots
            .iter()
            .filter_map(|&slot| party.slots.get(slot))
            .map(|owned| owned.flows.unexported())
            .sum()
    }

    /// How long the changes would take. Less than a part counts for nothing.
    fn export_takes(&self, party: &Party, part_takes: Duration) -> Duration {
        part_takes * (self.changed_records(party) / party.portions.part_records) as u32
    }

    /// When its barrier pings next need a look.
    pub fn look_at(&mut self, party: &mut Party) -> Time {
        self.barrier.look_at(party, self.name_stragglers_at(party))
    }

    fn name_stragglers_at(&self, party: &Party) -> Time {
        self.held_since
            .map_or(Time::NEVER, |since| self.barrier.name_stragglers_at(party, since, self.copy.round_trip))
    }

    fn catch_up_or_final_copy(&mut self, party: &mut Party, part_takes: Duration) -> Result<Verdict, End> {
        let hold_deadline = party.membership.table().config.timing.hold_deadline;
        self.left_for_hold = self.changed_records(party);
        if self.catch_ups < MAX_CATCH_UPS && self.left_for_hold > party.portions.final_copy_records {
            self.catch_ups += 1;
            self.catch_up_until = self.catch_up_until.min(party.now + LONGEST_CATCH_UP);
            self.stage = Stage::PreCopying { next: 0 };
        } else if self.export_takes(party, part_takes) > hold_deadline / 2 {
            // The destination needs as long again, so the hold would only pause the slots and then abort.
            return Err(End::Abort(Abort::Deadline));
        } else if let wait @ Verdict::WaitUntil(_) = self.await_tick(party) {
            return Ok(wait);
        } else {
            self.hold(party);
            // Nothing leaves until the turn ends, and a long export must not shorten the wait for the barrier pings.
            if self.changed_records(party) < party.portions.part_records {
                self.final_copy(party);
            }
        }
        Ok(Verdict::Proceed)
    }

    /// A worker that reads its packets once a tick begins a hold just after it has. The barrier pings then have all of the tick
    /// for their way, and are answered about when the slots' next packets come.
    fn await_tick(&mut self, party: &Party) -> Verdict {
        let (since, packets) = self.ready.get_or_insert((party.now, party.packets));
        let has_just_read = std::mem::replace(packets, party.packets) < party.packets && !party.has_backlog;
        let latest = *since + party.tick * 2;
        if has_just_read || party.now >= latest { Verdict::Proceed } else { Verdict::WaitUntil(latest) }
    }

    /// The point of no return.
    pub fn release(self, party: &mut Party, flows: u64) -> Option<Stragglers> {
        let Move { epoch, destination, .. } = self.of;
        party.next_hops.unwatch(&self.of);
        party.count_for_quotas(&self.of.slots, -1);
        // The destination has them, from the final copy.
        party.unlogged.take_slots(|slot| self.of.slots.contains(&slot));
        for &slot in &self.of.slots {
            if let Some(old) = party.slots.placement(slot) {
                let placement = Placement { owner: destination, epoch, ..old };
                party.slots.place(slot, placement);
                party.slots.releases.note(party.now, slot, placement, party.membership.table());
            }
        }
        party.membership.note(party.now, Event::Released { epoch });
        let next_hops = self.barrier.unconfirmed_by(party);
        retries::note_unconfirmed(party, &next_hops);
        let hold = Hold { held_us: self.held_us(party.now), unconfirmed_by: next_hops.first().copied() };
        if let Some(via) = hold.unconfirmed_by {
            party.slots.unconfirmed.insert(epoch, via);
            party.membership.note(party.now, Event::Unconfirmed { epoch, next_hops });
        }
        self.tell(party, Transfer::Release(hold));
        party.membership.tell_leader(News::Move(epoch, Progress::Released { flows, hold }));
        self.barrier.stragglers
    }

    pub fn resume(self, party: &mut Party, why: Abort) {
        party.next_hops.unwatch(&self.of);
        for &slot in &self.of.slots {
            if let Some(owned) = party.slots.get_mut(slot) {
                owned.flows.end_export();
                owned.held = false;
            }
            party.slots.stir(slot);
        }
        if self.held_since.is_some() {
            party.membership.note(party.now, Event::Resumed { epoch: self.of.epoch, why });
        }
        self.tell(party, Transfer::Abort(why));
        let held_us = self.held_us(party.now);
        party.membership.tell_leader(News::Move(self.of.epoch, Progress::Aborted { why, held_us }));
    }

    fn held_us(&self, now: Time) -> u32 {
        self.held_since.map_or(0, |since| (now - since).as_micros() as u32)
    }
}

fn packets(party: &Party, of: &Move) -> u64 {
    of.slots.iter().filter_map(|&slot| party.slots.get(slot)).map(|owned| owned.packets).sum()
}
