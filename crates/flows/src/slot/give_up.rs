//! When a slot stops waiting for a switch that may be dead.
//!
//! Flows, quarantines and the notes of streams end by the watermark, which a silent switch holds back: it may be frozen,
//! with packets that keep any of them alive. But the router leaves such a switch within its hold time, and a packet
//! keeps a flow alive for only one timeout. After both, whatever the switch holds can no longer make a flow live.
//!
//! Those packets can still be delivered if their flows are kept, so a slot gives up on them only to admit a flow that
//! it would otherwise refuse. It records that moment. A packet from before it opens no flow, and passes only on a flow
//! older than itself.
//!
//! A router may be slower than the configuration says, and then such a flow is live after all. So both ends of UDP or an echo are told.
//! A dead owner's flows cannot be told, so a successor counts each new flow that could be one of those.

use std::cell::Cell;
use std::time::Duration;

use ferry_wire::packet::Protocol;

use super::Slot;
use super::expiry::end_flow;
use super::shares::hurried_handshake_ns;
use crate::clock::Deadline;
use crate::context::before;
use crate::due::Stage;
use crate::key::Key;
use crate::record::Record;
use crate::table::Place;
use crate::timeouts::{Class, Waits};
use crate::{Cause, Context, Discard};

/// A search for idle flows may read the whole table, so a run of refusals starts no more than one in this time.
const SEARCH_GAP_NS: u64 = 100_000_000;
/// The flows that are kept for losses give way in so many groups, by their age.
const AGE_GROUPS: u64 = 4;
/// For so long after a search, the shares that guard against kept flows do not apply.
const SEARCH_LASTS_NS: u64 = 1_000_000_000;

impl Slot {
    /// No packet of this class that reached the tier before this reading is still waited for.
    pub(super) fn settled_ns(&self, class: Class, now_ns: u64, cx: &Context) -> u64 {
        self.notes_due_ns(class, now_ns, cx.lag, cx).max(self.given_up.by_class_ns[class as usize])
    }

    /// Whether the watermark is far behind, and the slot may have kept idle flows with this timeout for over a second.
    pub(super) fn keeps_idle_flows(&self, timeout_ns: u64, cx: &Context) -> bool {
        let has_searched = self.clock.read_ns(cx.now) < self.given_up.searched_ns + SEARCH_LASTS_NS;
        let timeout = Duration::from_nanos(timeout_ns);
        cx.lag > cx.timeout
            && !(has_searched && cx.silent_switches.is_some_and(|it| it.have_outlasted(timeout_ns)))
            || cx.losses.lag_of_giving_way(cx.now, Duration::ZERO, timeout) > Duration::ZERO
    }

    /// [`Self::flows`], without the timed-out ones that the slot would give up if room ran short. The others move with
    /// the slot, so a plan must find room for them.
    pub fn flows_needing_room(&self, cx: &Context) -> u32 {
        let Some(silent) = cx.reason_to_keep().filter(|_| self.live_flows() < self.flows()) else {
            return self.flows();
        };
        let now_ns = self.clock.read_ns(cx.now);
        let by_ns = self.table.lapsed_by_ns().min(before(now_ns, silent.lag_of_others));
        let must_stay = cx.must_stay(now_ns, silent.lag_of_others);
        let gives_way = |record: &Record| {
            record.has_lapsed(by_ns)
                && !must_stay(record)
                && silent.have_outlasted(awaited_ns(record, &cx.policy.waits))
        };
        let count = |stage| self.table.due_by(stage, by_ns, gives_way).len() as u32;
        self.flows() - count(Stage::Handshake) - count(Stage::Open)
    }

    /// Whether the packet in hand may be one that the slot has given up on.
    #[inline]
    pub(super) fn is_late(&self, now_ns: u64, cx: &Context) -> bool {
        cx.earliest_ns(now_ns) + (cx.age_error.as_nanos() as u64) < self.given_up.at_ns
    }

    /// Whether a new flow is let in only on the router's word: a silent switch may hold the packets of a lost one with these ends.
    pub(super) fn opens_in_doubt(&self, key: &Key, class: Class, now_ns: u64, cx: &Context) -> bool {
        self.given_up.at_ns > 0
            && self.may_be_orphan(
                key,
                class,
                self.answered_ns.max(self.notes_due_ns(class, now_ns, cx.lag, cx)),
                &cx.policy,
            )
    }

    /// A late UDP packet or echo may be of an earlier flow with the same addresses. TCP has its sequence numbers for that.
    #[cold]
    pub(super) fn check_late_packet(&self, place: Place, now_ns: u64, cx: &Context) -> Result<(), Discard> {
        let latest_opening_ns = cx.arrived_ns(now_ns) + cx.age_error.as_nanos() as u64;
        (self.table.get(place).tcp.opened_ns() <= latest_opening_ns).then_some(()).ok_or(Discard::Late)
    }

    /// Has the kept flows give way, oldest first, until `fits` says that a new one has found its place.
    #[cold]
    pub(super) fn give_way(
        &mut self,
        now_ns: u64,
        cx: &mut Context,
        mut fits: impl FnMut(&mut Self, &mut Context) -> bool,
    ) {
        // This is rounded so that flows which must stay cannot make every refusal start a search.
        let latest_ns = cx.watermark_ns(now_ns) / SEARCH_GAP_NS * SEARCH_GAP_NS;
        let span_ns = latest_ns.saturating_sub(self.table.earliest_deadline_ns());
        let is_by_age = cx.silent_switches.is_none() && !cx.losses.is_empty() && span_ns > 0;
        let older = (1..AGE_GROUPS).rev().map(|it| latest_ns - span_ns / AGE_GROUPS * it);
        for due_by_ns in older.filter(|_| is_by_age).chain([u64::MAX]) {
            if self.give_up_those_due_by(due_by_ns, now_ns, cx) && fits(self, cx) {
                return;
            }
        }
    }

    /// Ends what is kept only for switches that the router left over a timeout ago, or for short losses.
    #[cold]
    pub(super) fn give_up(&mut self, now_ns: u64, cx: &mut Context) {
        self.give_up_those_due_by(u64::MAX, now_ns, cx);
    }

    /// Returns whether a new flow may now fit.
    fn give_up_those_due_by(&mut self, due_by_ns: u64, now_ns: u64, cx: &mut Context) -> bool {
        let Some(silent) = cx.reason_to_keep() else { return false };
        let (moment_ns, left_ns) =
            (before(now_ns, silent.lag_of_others), before(now_ns, silent.unrouted_for));
        let mut has_ended_some = false;
        for class in Class::CONNECTIONLESS {
            let is_over = silent.have_outlasted(self.quarantine.timeout_ns(class, &cx.policy));
            let due_ns = self.notes_due_ns(class, now_ns, silent.lag_of_others, cx);
            let settled_ns = &mut self.given_up.by_class_ns[class as usize];
            if is_over && due_ns > *settled_ns {
                (*settled_ns, has_ended_some) = (due_ns, true);
            }
        }
        let searches = now_ns >= self.given_up.searched_ns + SEARCH_GAP_NS;
        let searches_all = searches && due_by_ns >= moment_ns;
        if searches_all {
            self.given_up.searched_ns = now_ns;
        }
        if searches {
            let (waits, ending) = (cx.policy.waits, self.ending());
            let lifetime_ns = |record: &Record| awaited_ns(record, &waits);
            let (must_stay, may_be_live) =
                (cx.must_stay(now_ns, silent.lag_of_others), cx.may_be_live(now_ns));
            let is_silent = cx.silent_switches.is_some();
            let is_idle = |record: &Record| silent.have_outlasted(lifetime_ns(record)) && !must_stay(record);
            let can_tell = Cell::new(cx.room_to_announce() > 0);
            let may_end = |record: &Record| can_tell.get() && is_idle(record);
            self.table.expire_those(moment_ns.min(due_by_ns), may_end, |mut record| {
                let may_be_live = is_silent || may_be_live(&record);
                // Its port is held down as if the last packet that a silent switch can have had been this flow's.
                let renewed = Deadline::after(left_ns, lifetime_ns(&record));
                record.deadline = std::cmp::max_by_key(record.deadline, renewed, |it| it.as_ns());
                // A connection needs no word, since its next segment is reset.
                let cause =
                    (may_be_live && record.flow.kind.protocol() != Protocol::Tcp).then_some(Cause::GivenUp);
                end_flow(ending, &mut self.ports, &mut self.quarantine, &record, cause, now_ns, cx);
                can_tell.set(cx.room_to_announce() > 0);
                has_ended_some = true;
            });
        }
        if has_ended_some && cx.silent_switches.is_some() {
            self.given_up.at_ns = self.given_up.at_ns.max(moment_ns);
        }
        has_ended_some || searches_all
    }
}

/// For how long a silent switch's packet could keep this flow alive.
fn awaited_ns(record: &Record, waits: &Waits) -> u64 {
    match record.stage() {
        Stage::Handshake => hurried_handshake_ns(waits),
        Stage::Open | Stage::Closed => record.lifetime_ns(record.flow.kind.protocol(), waits),
    }
}
