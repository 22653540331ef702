//! What a worker does from time to time: it ends flows that are due, reports its load, and frees memory.

use std::time::Duration;

use ferry_flows::Slot;
use ferry_flows::pages::IsMisplaced;
use ferry_wire::api::Fate;
use ferry_wire::config::VipNews;
use ferry_wire::message::News;
use ferry_wire::{SlotId, Time};

use super::tenants::TenantCensus;
use super::vips::AverageSlots;
use super::{Counts, Handler, State, Worker};
use crate::next_hop::egress::KEPT_CHARGES;
use crate::timing::LOAD_WINDOW;
use crate::{Outbox, SHRINK_EVERY};

const TICK: Duration = Duration::from_millis(20);
/// Every slot is visited for expiry once in this many ticks.
const TICKS_PER_LAP: usize = 16;
/// What a final copy usually takes at most.
const FINAL_COPY: Duration = Duration::from_millis(1);
const LONGEST_PUT_OFF: Duration = Duration::from_millis(100);
const FREE_AGAIN: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Housekeeping {
    average_slots: AverageSlots,
    pub tenants: TenantCensus,
    not_before: Time,
    tick_at: Time,
    measure_at: Time,
    report_at: Time,
    shrink_at: Time,
    /// Whether this turn is to end with a review of the watermark.
    owes_review: bool,
    /// Whether some switch was silent at the last report.
    misses_a_switch: bool,
    /// When the leader asked for the load, by its own clock, until it has been told.
    census: Option<Time>,
}

impl Housekeeping {
    pub fn measure_now(&mut self, asked_at: Time) {
        (self.measure_at, self.census) = (Time::ZERO, Some(asked_at));
    }

    /// Some housekeeping take as long as a whole final copy, so they make way for one, though not for ever.
    pub fn put_off(&mut self, now: Time) {
        self.not_before = (now + FINAL_COPY).min(self.tick_at + LONGEST_PUT_OFF);
    }
}

impl Worker {
    /// Allocates afresh the misplaced blocks of its first slot `from` this one on, and returns the slot after that.
    pub fn relocate(&mut self, from: SlotId, is_misplaced: &mut IsMisplaced) -> Option<SlotId> {
        self.state.as_mut()?.slots.relocate(from, is_misplaced)
    }
}

impl Handler<'_> {
    /// A review goes over all the switches. A large tier's renewals come by the dozen, and while a node is dead or the host is
    /// behind, each calls for one. So there they share one at the end of the turn.
    pub fn review_watermark_soon(&mut self) {
        self.state.housekeeping.owes_review = true;
        if !self.state.timing.is_large {
            self.review_watermark_if_owed();
        }
    }

    fn review_watermark_if_owed(&mut self) {
        let State { housekeeping, watermark, timing, directory, .. } = &mut *self.state;
        if std::mem::take(&mut housekeeping.owes_review) {
            watermark.review(self.now, timing, directory);
        }
    }

    /// Does those that are due, and returns when to look again.
    pub fn do_housekeeping(&mut self, out: &mut Outbox) -> Time {
        self.review_watermark_if_owed();
        if self.now >= self.state.housekeeping.tick_at.max(self.state.housekeeping.not_before) {
            self.count_tenants();
        }
        let (
            now,
            State {
                acks,
                housekeeping,
                directory,
                lease,
                destination,
                overload,
                watermark,
                slots,
                cx,
                egress,
                forwards,
                words,
                fabric,
                timing,
                ..
            },
        ) = (self.now, &mut *self.state);
        if now < housekeeping.not_before {
            return housekeeping.tick_at.max(housekeeping.not_before);
        }
        if now >= housekeeping.tick_at {
            housekeeping.tick_at = now + TICK;
            if watermark.settled_at == Time::NEVER
                && destination.open_moves() == 0
                && slots.are_all_in(self.membership.table())
            {
                watermark.settled_at = now;
            }
            watermark.review(now, timing, directory);
            watermark.evidence.show(cx);
            cx.usual_lag = timing.lease_round();
            slots.expire(
                self.membership.table(),
                acks,
                |listed_at| watermark.lag_of_listed(now, listed_at),
                cx,
                slots.count().div_ceil(TICKS_PER_LAP),
            );
            let average = housekeeping.average_slots.of(now, self.membership.table());
            Slot::count_vips(slots.tables(), |id| Some(&slots.get(id)?.flows), slots.max_flows, average, cx);
            // Only the watermark can end it, and by now no switch waits for the ack of an earlier packet.
            if slots.take_quarantine_end(Time::ZERO + (now - Time::ZERO).saturating_sub(timing.ack_delay * 2))
            {
                lease.ask_everyone(directory);
                return now;
            }
        }
        if (now >= housekeeping.measure_at || slots.has_outgrown_measure()) && slots.count() > 0 {
            housekeeping.measure_at = now + LOAD_WINDOW;
            let (demand, packet_cost_s) = overload.take_demand(self.counts.packet_cost.measure(now));
            let loads = slots.measure(now, packet_cost_s, demand, cx);
            self.membership.tell_coordinators(News::Load(loads));
            if self.membership.table().config.autoscale.is_some() {
                let flows = Slot::flows_of_largest_vip(slots.tables(), &cx.policy);
                self.membership.tell_leader(News::Vips(VipNews::Largest { flows, of: slots.flows }));
            }
        }
        if let Some(asked_at) = housekeeping.census.take() {
            self.membership.tell_leader(News::Measured(asked_at));
        }
        if now >= housekeeping.report_at {
            housekeeping.report_at = now + timing.report();
            fabric.report(Vec::new(), Vec::new(), self.membership);
            let silent = lease.silent_switches(now, directory);
            // A worker that has just joined has heard no switch yet.
            if std::mem::replace(&mut housekeeping.misses_a_switch, !silent.is_empty()) && !silent.is_empty()
            {
                self.membership.tell_coordinators(News::SilentSwitches(silent));
            }
            let table = self.membership.table();
            if !table.deaths_since_clean.are_all_clean() {
                let report =
                    |slot| Some((slot, slots.get(slot).filter(|it| !it.held)?.flows.report_clean(cx)?));
                let (configured, slots) =
                    (table.configured, Vec::from_iter(slots.owned().filter_map(report)));
                if !slots.is_empty() {
                    self.membership.tell_leader(News::CleanSlots { configured, slots });
                }
            }
            let Counts { reporter, refused, dropped, accounting, .. } = self.counts;
            let (life, table) = (self.membership.incarnation(), self.membership.table());
            if let Some(news) = accounting.poll(now, life, table) {
                self.membership.tell_leader(news);
            }
            if let Some(news) = reporter.poll(now, [(Fate::Refused, refused), (Fate::Dropped, dropped)]) {
                self.membership.tell_coordinators(news);
            }
        }
        if now >= housekeeping.shrink_at {
            housekeeping.shrink_at = now + SHRINK_EVERY;
            egress.shrink();
            forwards.shrink();
            words.shrink();
            fabric.shrink();
            out.egress.shrink();
            out.charges.shrink_to(KEPT_CHARGES);
            out.datagrams.shrink();
        }
        // Giving one slot's pages back takes tens of microseconds, and a move frees dozens. So a turn frees only one.
        slots.retired.pop();
        if slots.retired.is_empty() {
            housekeeping.tick_at
        } else {
            housekeeping.tick_at.min(now + FREE_AGAIN)
        }
    }
}
