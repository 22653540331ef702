//! A worker's part in the NAT log: it hands out what is to be logged, and has each new flow wait until its line is on the disk.
//!
//! The packets wait in [`Unlogged`](crate::next_hop::unlogged::Unlogged). If the disk takes nothing for [`PATIENCE`], the log
//! has stalled. The worker then refuses those flows and all new ones that need a public port, and asks to be drained.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_flows::{Charge, Discard, Owners, PortNote};
use ferry_wire::message::UnloggedFlow;
use ferry_wire::packet::ip;
use ferry_wire::survey::Ends;
use ferry_wire::tenant::Tenants;
use ferry_wire::{Network, SlotId, TenantId, Time};

use super::{Handler, State, Worker};
use crate::next_hop::unlogged::{Due, TakenOver};
use crate::slots::Slots;

/// A client sends its SYN again after this long, so it would gain little by a longer wait.
const PATIENCE: Duration = Duration::from_secs(1);
/// A stalled log is in use again as soon as it is less than this behind.
const CAUGHT_UP: Duration = Duration::from_millis(250);
/// A worker that has had no turn for so long was frozen, and so was the thread that writes its log.
const FROZEN: Duration = Duration::from_millis(250);

const FLOW_ENDED: &str = "flow_ended";

#[derive(Default)]
pub struct DiskWatch {
    looked_at: Time,
    /// Until then the disk had no chance: the process stood still, or its lines waited for a lease.
    excused_until: Time,
    /// During a stall, when the disk was last too far behind to serve a new flow.
    failed_at: Option<Time>,
}

impl DiskWatch {
    /// Whether the log has stalled. A slower disk is in use again too, once a flow that came at any moment of a whole wait would
    /// have been served. So a disk that was good enough before a stall ends it, and one that is too slow does not come and go.
    fn look(&mut self, now: Time, synced_until: Time, is_leased: bool) -> bool {
        if now - std::mem::replace(&mut self.looked_at, now) >= FROZEN || !is_leased {
            self.excused_until = now;
        }
        self.failed_at = match self.failed_at {
            None => (now - synced_until.max(self.excused_until) >= PATIENCE).then_some(now),
            Some(_) if now - synced_until >= PATIENCE => Some(now),
            Some(at) => (now - synced_until >= CAUGHT_UP && now - at < PATIENCE).then_some(at),
        };
        self.failed_at.is_some()
    }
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

    /// Whether it is amid a pass over its rings, so that the next turn comes at once and may open more flows.
    pub fn has_more_to_read(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.rings.have_backlog())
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
            self.egress.read_port_notes(notes);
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
        let client_of = |flow: &Ends| network_of(flow, &self.membership.table().config.tenants);
        for Due { slot, from, has_ended, packet } in
            egress.unlogged.take_due(|slot| is_held(slots, slot), client_of)
        {
            // A move may have brought it, and that carries no charges.
            let bytes = ip::split(&packet).map_or(packet.len(), |(ip, _)| ip.total_bytes());
            let charge = from.map(|from| Charge::outbound(from, bytes));
            // The log says that its port is free, and another flow may have that by now.
            let sent = if has_ended {
                Err(FLOW_ENDED)
            } else {
                egress.send_logged(Network::OUTSIDE, slot, &packet, charge)
            };
            sent.unwrap_or_else(|reason| self.counts.count_unsent(charge, reason));
        }
    }

    fn watch_disk(&mut self) {
        let (now, State { disk_watch, egress, lease, cx, .. }) = (self.now, &mut *self.state);
        let Some(synced_until) = egress.unlogged.synced_until else { return };
        cx.is_nat_log_stalled = disk_watch.look(now, synced_until, lease.holds(now));
        lease.is_nat_log_stalled = cx.is_nat_log_stalled;
    }

    #[cold]
    fn refuse(&mut self, UnloggedFlow { slot, flow, has_ended, packets }: UnloggedFlow) {
        let (State { egress, slots, cx, .. }, counts) = (&mut *self.state, &mut *self.counts);
        let reason = Discard::NatLogStalled.name();
        let owners = Owners::new(network_of(&flow, &self.membership.table().config.tenants), None);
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

/// Where a NAT flow's client is. None if its tenant has been removed.
fn network_of(flow: &Ends, tenants: &Tenants) -> Option<Network> {
    match flow.tenant {
        _ if flow.from_backend => Some(Network::BACKENDS),
        None => Some(TenantId::DEFAULT.into()),
        Some(name) => tenants.get(name.as_str()).map(|named| named.id.into()),
    }
}

fn is_held(slots: &Slots, slot: SlotId) -> bool {
    slots.get(slot).is_some_and(|owned| owned.held)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The disk stands still for three seconds, and then each sync takes this long. Gives the times at which the log is stalled.
    fn stalled_ms(sync_ms: u64) -> Vec<u64> {
        let (mut watch, at) = (DiskWatch::default(), |ms| Time::ZERO + Duration::from_millis(ms));
        let synced = |ms: u64| if ms < 3000 { 0 } else { (ms / sync_ms - 1) * sync_ms };
        (0..20_000).step_by(10).filter(|&ms| watch.look(at(ms), at(synced(ms)), true)).collect()
    }

    #[test]
    fn a_stall_ends_if_the_disk_can_serve_new_flows_again_and_only_then() {
        for (sync_ms, last_ms) in [(10, 2990), (400, 3980), (490, 3980), (600, 19_990)] {
            assert_eq!(stalled_ms(sync_ms), Vec::from_iter((1000..=last_ms).step_by(10)), "{sync_ms}");
        }
    }
}
