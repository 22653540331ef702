//! How a slot forgets its flows, and what each leaves behind.

use ferry_wire::SlotId;

use super::eighths::would_surprise_successor;
use super::{Slot, backend_streams, clean, free_port};
use crate::ports::Ports;
use crate::quarantine::Quarantine;
use crate::record::Record;
use crate::table::Place;
use crate::{Cause, Context};

impl Slot {
    /// Forgets flows whose time is up, looking at about `budget` records. Returns whether it finished a
    /// lap of the slot. This only frees memory and lowers the counts: packets never see a flow that is due.
    pub fn expire(&mut self, cx: &mut Context, budget: usize) -> bool {
        let now_ns = self.clock.read_ns(cx.now);
        self.ports.hold_downs.sweep(now_ns);
        // Room is the whole worker's, so this slot's idle flows may be what keeps another's new ones out.
        // A port that waits to be forwarded keeps new flows out too.
        if cx.is_crowded
            || cx.reason_to_keep().is_some() && cx.policy.held_ports().any(|(_, slot)| slot == self.id)
        {
            self.give_up(now_ns, cx);
        }
        self.excuse_backends(now_ns, cx);
        self.probe_after_resets(now_ns, cx);
        self.lapse(now_ns, cx);
        self.report_draining_ports(cx);
        self.seek_unclean_flows(&cx.policy);
        self.note_watermark(cx.lag, cx);
        self.sweep_notes(now_ns, cx);
        let ending = self.ending();
        self.table.expire(cx.due(now_ns), cx.may_be_live(now_ns), budget, |record| {
            // Its draining backend has left its client waiting.
            let cause = record.tcp.retransmits_in_vain().then_some(Cause::Unanswered);
            end_flow(ending, &mut self.ports, &mut self.quarantine, &record, cause, now_ns, cx)
        })
    }

    pub(super) fn ending(&self) -> Ending {
        Ending { slot: self.id, deaths: self.deaths, lapsed_by_ns: self.table.lapsed_by_ns() }
    }

    pub(super) fn remove(&mut self, place: Place, now_ns: u64, cx: &mut Context) {
        let (ending, record) = (self.ending(), self.table.remove(place));
        end_flow(ending, &mut self.ports, &mut self.quarantine, &record, None, now_ns, cx);
    }
}

/// What [`end_flow`] must know of a slot whose table is busy.
#[derive(Clone, Copy)]
pub(super) struct Ending {
    slot: SlotId,
    deaths: u8,
    lapsed_by_ns: u64,
}

/// Every flow that ends here does so through this, unlike one that a patch says has ended at the source. If it has a
/// `cause`, its ends do not expect that, and are told.
pub(super) fn end_flow(
    Ending { slot, deaths, lapsed_by_ns }: Ending,
    ports: &mut Ports,
    quarantine: &mut Quarantine,
    record: &Record,
    cause: Option<Cause>,
    now_ns: u64,
    cx: &mut Context,
) {
    if let Some(cause) = cause {
        cx.announce_end(slot, record, &ports.aliases, cause);
    }
    let (had_lapsed, record) = (record.has_lapsed(lapsed_by_ns), &cx.as_last_renewed(record, now_ns));
    if would_surprise_successor(&record.flow, &ports.aliases, slot, deaths, &cx.policy) {
        quarantine.hold_down_successors_port(record.held_down_until(&cx.policy.waits, cx.age_error));
    }
    clean::note_end(ports, slot, deaths, record, cx);
    if record.flow.kind.is_nat() {
        ports.hold_down(record, now_ns, cx);
    } else {
        backend_streams::note(ports, record, &cx.policy);
    }
    if !had_lapsed {
        cx.quotas.note_port(slot, &record.flow, -1);
    }
    cx.note_port(slot, &record.flow, &ports.aliases, false);
    if let Some(cause) = cause {
        cx.note_cause(&record.flow, cause);
    }
    free_port(ports, &record.flow, &cx.policy.pool);
}
