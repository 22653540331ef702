//! What counts against a tenant's quota, a VIP's `max_flows` and the leader's plans: the flows that are live.
//!
//! A closed connection is kept for its late packets, and an idle flow for as long as a silent switch may have a packet for
//! it. Those take ports and room, for which [they give way](super::give_up). They are no reason to refuse their own tenant.

use std::time::Duration;

use super::Slot;
use super::shares::hurried_handshake_ns;
use crate::clock::Deadline;
use crate::context::{Stage, before};
use crate::record::{Key, Kind, Record, Way};
use crate::table::Place;
use crate::{Context, Discard};

/// A packet that waits for no longer than this finds its flow still counted. With no silent switch, nothing has to lapse.
const LAPSES_AFTER: Duration = Duration::from_secs(1);
/// A search for dead handshakes may read the whole table, so a run of refusals starts no more than one in this time.
const SEARCH_GAP_NS: u64 = 500_000_000;

impl Slot {
    /// [`Self::flows`], without those that have timed out.
    pub fn live_flows(&self) -> u32 {
        self.flows() - self.table.counts().lapsed
    }

    /// Stops counting the flows that have timed out, unless this worker is catching up with their packets.
    pub(super) fn lapse(&mut self, now_ns: u64, cx: &mut Context) {
        if cx.lag > cx.usual_lag + LAPSES_AFTER && cx.timeout != Duration::MAX {
            self.lapse_by(before(now_ns, LAPSES_AFTER), cx);
        }
    }

    fn lapse_by(&mut self, by_ns: u64, cx: &mut Context) {
        self.table.lapse(by_ns, |record| cx.quotas.note_port(self.id, &record.flow, -1));
    }

    #[inline]
    pub(super) fn has_lapsed(&self, place: Place) -> bool {
        self.table.get(place).has_lapsed(self.table.lapsed_by_ns())
    }

    /// A packet that came in time makes a lapsed flow count again, whatever the limit. A later one does so only as a new flow would.
    #[cold]
    pub(super) fn check_revival(&mut self, place: Place, now_ns: u64, cx: &Context) -> Result<(), Discard> {
        let record = self.table.get(place);
        if record.is_closed() || !record.has_lapsed(cx.earliest_ns(now_ns)) {
            return Ok(());
        }
        let key = record.flow.client_key();
        match cx.policy.routes.tenant(key.network) {
            Some(named) if cx.quotas.has_all_its_ports(named) => Err(Discard::PortQuota),
            _ if key.way == Way::ToVip && self.is_at_limit(&key, cx) => Err(Discard::VipFull),
            _ => Ok(()),
        }
    }

    /// Whether the VIP has this slot's part of its `max_flows`, even once dead handshakes have given way.
    pub(super) fn is_vip_full(&mut self, key: &Key, now_ns: u64, cx: &mut Context) -> bool {
        self.is_at_limit(key, cx) && {
            self.cut_dead_handshakes_short(now_ns, cx);
            self.is_at_limit(key, cx)
        }
    }

    fn is_at_limit(&mut self, key: &Key, cx: &Context) -> bool {
        let Some(service) = cx.policy.vips.get(self.aliases().real(key.tuple.destination), key.kind) else {
            return false;
        };
        service.max_flows_in(self.id, cx.policy.slots()).is_some_and(|most| {
            let held = |&protocol| self.table.live_at(key.tuple.destination, Kind::new(protocol, Way::ToVip));
            u64::from(service.id.protocol.each().iter().map(held).sum::<u32>()) >= most
        })
    }

    /// At VIPs with a limit, gives each handshake that has been silent for as long the deadline that it would have had in a flood.
    #[cold]
    fn cut_dead_handshakes_short(&mut self, now_ns: u64, cx: &mut Context) {
        if now_ns < self.searches_handshakes_at_ns {
            return;
        }
        self.searches_handshakes_at_ns = now_ns + SEARCH_GAP_NS;
        let hurried_ns = hurried_handshake_ns(&cx.policy.waits);
        let cut_ns = cx.policy.waits.transitory_ns - hurried_ns;
        // One that is due sooner may have been hurried already.
        let is_wanted = |Record { flow, deadline, .. }: &Record| {
            deadline.as_ns() > Deadline::after(now_ns, hurried_ns).as_ns()
                && cx
                    .policy
                    .vips
                    .get(self.aliases().real(flow.server()), flow.kind)
                    .is_some_and(|it| it.max_flows.is_some())
        };
        for place in self.table.due_by(Stage::Handshake, now_ns + cut_ns, is_wanted) {
            self.table.update(place, |it| {
                it.deadline = Deadline::after(it.deadline.as_ns().saturating_sub(cut_ns), 0)
            });
        }
        self.lapse(now_ns, cx);
        self.lapse_by(cx.watermark_ns(now_ns), cx);
    }
}
