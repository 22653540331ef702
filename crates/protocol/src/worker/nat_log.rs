//! A worker's part in the NAT log: it hands out what is to be logged, and has each new flow wait until its line is on the disk.
//!
//! The packets wait in [`Unlogged`](crate::next_hop::unlogged::Unlogged). If the disk takes nothing for [`PATIENCE`], the log
//! has stalled. The worker then refuses those flows and all new ones that need a public port, and asks to be drained.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_flows::{Discard, PortNote};
use ferry_wire::message::UnloggedFlow;
use ferry_wire::{Network, SlotId, Time};

use super::{Handler, State, Worker};
use crate::next_hop::unlogged::{TakenOver, volumes};
use crate::slots::Slots;

/// A client sends its SYN again after this long, so it would gain little by a longer wait.
const PATIENCE: Duration = Duration::from_secs(1);
/// A stalled log is in use again once it is less than this behind, so that a disk which is always slow does not come and go.
const CAUGHT_UP: Duration = Duration::from_millis(250);
/// A worker that has had no turn for so long was frozen, and so was the thread that writes its log.
const FROZEN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct DiskWatch {
    looked_at: Time,
    /// Until then the disk had no chance: the process stood still, or its lines waited for a lease.
    excused_until: Time,
}

impl Worker {
    /// From its next life on, a new NAT flow waits for [`Self::handle_nat_log_sync`].
    pub fn wait_for_nat_log(&mut self) {
        self.waits_for_nat_log = true;
    }

    /// Whether no packet leaves with a public port before its line is on a disk.
    pub fn logs_before_sending(&self) -> bool {
        self.waits_for_nat_log && self.state.is_some()
    }

    /// The ports that were handed out and freed since the last call. A life may keep no notes before the
    /// first, so whoever wants them asks after every poll.
    pub fn port_notes(&mut self) -> impl Iterator<Item = PortNote> {
        self.state.iter_mut().flat_map(|state| {
            state.read_port_notes();
            state.egress.unlogged.notes_read = 0;
            state.cx.port_notes.get_or_insert_default().drain(..)
        })
    }

    /// Likewise, the flows that moves have brought with packets still waiting. They come before those notes in the log.
    pub fn flows_taken_over(&mut self) -> Vec<TakenOver> {
        let taken_over = self.state.as_mut().and_then(|it| it.egress.unlogged.taken_over.replace(Vec::new()));
        taken_over.unwrap_or_default()
    }

    /// All that was handed out for the log, of what happened before `until`, is on the disk. True if the worker must be
    /// polled again at once, because that lets packets go.
    pub fn handle_nat_log_sync(&mut self, until: Time) -> bool {
        let Some(state) = self.state.as_mut().filter(|_| self.waits_for_nat_log) else { return false };
        state.egress.unlogged.synced_until.replace(until) != Some(until) && state.has_nat_log_work()
    }
}

impl State {
    pub(super) fn wait_for_nat_log(&mut self) {
        self.cx.port_notes = Some(Vec::new());
        self.egress.wait_for_nat_log();
    }

    #[inline]
    pub(super) fn read_port_notes(&mut self) {
        if let Some(notes) = &self.cx.port_notes {
            self.egress.unlogged.read_notes(notes);
        }
    }

    /// Whether there are packets to let go, or flows to refuse.
    pub(super) fn has_nat_log_work(&self) -> bool {
        self.egress.unlogged.has_due(self.cx.is_nat_log_stalled, |slot| is_held(&self.slots, slot))
    }
}

impl Handler<'_> {
    /// Sends the packets whose lines are on the disk, and refuses the flows that cannot go on waiting. Call it before any
    /// move may begin its hold.
    pub(super) fn poll_nat_log(&mut self) {
        self.watch_disk();
        self.state.read_port_notes();
        if self.state.egress.unlogged.is_empty() || !self.state.lease.holds(self.now) {
            return;
        }
        let State { egress, slots, cx, .. } = &mut *self.state;
        for flow in egress.unlogged.take_refused(cx.is_nat_log_stalled, |slot| is_held(slots, slot)) {
            self.refuse(flow);
        }
        let State { egress, slots, .. } = &mut *self.state;
        for (slot, packet) in egress.unlogged.take_due(|slot| is_held(slots, slot)) {
            egress
                .send_logged(Network::OUTSIDE, slot, &packet)
                .unwrap_or_else(|reason| self.counts.dropped.count(reason));
        }
    }

    fn watch_disk(&mut self) {
        let (now, State { disk_watch: watch, egress, lease, cx, .. }) = (self.now, &mut *self.state);
        let Some(synced_until) = egress.unlogged.synced_until else { return };
        if now - std::mem::replace(&mut watch.looked_at, now) >= FROZEN || !lease.holds(now) {
            watch.excused_until = now;
        }
        cx.is_nat_log_stalled = match cx.is_nat_log_stalled {
            true => now - synced_until >= CAUGHT_UP,
            false => now - synced_until.max(watch.excused_until) >= PATIENCE,
        };
        lease.is_nat_log_stalled = cx.is_nat_log_stalled;
    }

    #[cold]
    fn refuse(&mut self, UnloggedFlow { slot, flow, has_ended, packets }: UnloggedFlow) {
        let (State { egress, slots, cx, .. }, counts) = (&mut *self.state, &mut *self.counts);
        let reason = Discard::NatLogStalled.name();
        let owners =
            volumes::owners((flow.tenant, flow.from_backend), &self.membership.table().config.tenants);
        let mut count = |answered: Result<(), &'static str>| {
            let (fate, reason) = match answered {
                Ok(()) => (&mut counts.refused, reason),
                Err(reason) => (&mut counts.dropped, reason),
            };
            fate.count(reason);
            counts.accounting.discard_of(
                owners,
                Some((flow.protocol, flow.client, flow.server)),
                reason,
                answered.is_ok(),
            );
        };
        // The port of a flow that has ended may be another's by now.
        let (SocketAddr::V4(port), false) = (flow.mapping, has_ended) else {
            return packets.iter().for_each(|_| count(Err(reason)));
        };
        slots.change(slot, |flows| {
            flows.refuse_unlogged(port, packets.into_iter().map(|it| it.into_vec()), cx, |answer| {
                count(answer.map_or(Err(reason), |(to, answer)| egress.send(to, slot, answer)))
            })
        });
        self.state.read_port_notes();
    }
}

fn is_held(slots: &Slots, slot: SlotId) -> bool {
    slots.get(slot).is_some_and(|owned| owned.held)
}
