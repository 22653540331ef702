//! A worker's part in watching the VIPs: it makes the health checks that the leader hands it, and reports its counts.
//!
//! A check takes the same path as a client's connection. It comes from the VIP's own address, and from a port that hashes to
//! one of this worker's slots, so the switches steer the answers here. If that slot moves meanwhile, the answers go to its
//! new owner, which resets them. Both workers tell the leader, which counts the check as failed only if neither had an answer.

mod average;
mod state;

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::config::{CheckOrder, CheckResult, FormerPort, ServicePort, VipNews};
use ferry_wire::format::FORMAT_10;
use ferry_wire::message::News;
use ferry_wire::{Network, Time};

pub use self::average::AverageSlots;
pub use self::state::VipWatch;
use self::state::{Check, Ends};
use super::health_check::Connection;
use super::{Handler, State};

/// How often a worker begins a few checks.
const STEP_EVERY: Duration = Duration::from_micros(250);
/// A check's request may be sent so many times before the check times out.
const TRIES: u32 = 4;
/// A check whose answer the tier may have lost is made again, up to so many times in all. Without an end to that, a dead
/// backend would stay in for as long as a flood lasted.
const MOST_ATTEMPTS: u8 = 30;
const COUNTS_EVERY: Duration = Duration::from_secs(2);
const DRAINS_EVERY: Duration = Duration::from_secs(10);
/// The leader waits ten times as long for word of a removed backend's stream.
const STREAMS_EVERY: Duration = Duration::from_secs(FormerPort::CLIENT_IS_KEPT.as_secs() / 4);

impl Handler<'_> {
    /// Does what is due, and returns when to look again. Timeouts and reports wait for the housekeeping's tick.
    pub fn poll_vips(&mut self) -> Time {
        let now = self.now;
        if !self.state.lease.holds(now) {
            self.state.vips = VipWatch::default();
            return Time::NEVER;
        }
        if self.state.overload.is_shedding() {
            self.state.vips.shed_at = now;
        }
        while let Some((_, ends)) = self.state.vips.timeouts.pop_front_if(|(at, _)| *at <= now) {
            self.time_out_check(ends);
        }
        self.state.vips.retransmit(now, self.membership.table().config.timing.health_interval / TRIES);
        if now >= self.state.vips.step_at && self.state.vips.has_orders() {
            self.state.vips.step_at = now + STEP_EVERY;
            self.state.vips.take_step().into_iter().for_each(|order| self.begin_check(order));
        }
        if !self.membership.table().held_ports.is_empty() {
            self.report_held_ports();
        }
        let State { vips, egress, cx, .. } = &mut *self.state;
        for (network, slot, packet) in vips.outgoing.drain(..) {
            // If the route has just gone, the next check says so.
            egress.send(network, slot, &packet).ok();
        }
        if now >= vips.results_at
            && let Some(results) = vips.take_results(self.membership.table())
        {
            vips.results_at = now + self.membership.table().config.timing.health_interval / 4;
            self.membership.tell_leader(News::Vips(VipNews::Checked(results)));
        }
        let names_tenants = self.membership.table().format >= FORMAT_10;
        if !cx.streaming_ports.is_empty() && now >= *vips.streams_at.get_or_insert(now + STREAMS_EVERY) {
            vips.streams_at = None;
            let ports = Vec::from_iter(std::mem::take(&mut cx.streaming_ports));
            let ipv4 = |it: &ServicePort| if let SocketAddr::V4(port) = it.1 { Some(port) } else { None };
            self.membership.tell_leader(News::Vips(match names_tenants {
                true => VipNews::StreamingPorts(ports),
                false => VipNews::Streaming(ports.iter().filter_map(ipv4).collect()),
            }));
        }
        if !cx.vip_counts.draining.is_empty() && now >= vips.drains_at {
            vips.drains_at = now + DRAINS_EVERY;
            let backends = Vec::from_iter(std::mem::take(&mut cx.vip_counts.draining));
            self.membership.tell_leader(News::Vips(match names_tenants {
                true => VipNews::DrainingPorts(backends),
                false => VipNews::Draining(backends.iter().map(|it| it.1).collect()),
            }));
        }
        if now >= vips.counts_at {
            vips.counts_at = now + COUNTS_EVERY;
            vips.forget_slow_links(now);
            cx.vip_counts
                .take()
                .into_iter()
                .for_each(|counts| self.membership.tell_leader(News::Vips(counts)));
        }
        if vips.has_orders() { vips.step_at } else { Time::NEVER }
    }

    fn report_held_ports(&mut self) {
        let (State { vips, cx, slots, .. }, version) = (&mut *self.state, self.membership.version());
        if std::mem::replace(&mut vips.ports_reported_in, version) == version && self.now < vips.counts_at {
            return;
        }
        let report =
            |(port, slot)| Some((port, slots.get(slot).filter(|it| !it.held)?.flows.can_release(port, cx)));
        let ports: Vec<_> = cx.policy.held_ports().filter_map(report).collect();
        if !ports.is_empty() {
            self.membership.tell_leader(News::Vips(VipNews::HeldPorts(ports)));
        }
        for (port, slot) in Vec::from_iter(cx.policy.held_ports()) {
            if let Some(senders) =
                slots.get(slot).filter(|it| !it.held).and_then(|it| it.flows.held_for(port, cx))
            {
                self.membership.tell_leader(News::Vips(VipNews::HeldFor(port, senders)));
            }
        }
    }

    fn begin_check(&mut self, (order, attempts): (CheckOrder, u8)) {
        let &CheckOrder { backend, tenant, ref check } = &order;
        let (State { vips, egress, cx, slots, .. }, table) = (&mut *self.state, self.membership.table());
        let is_served = |slot| slots.get(slot).is_some_and(|owned| !owned.held);
        let (network, target) =
            (tenant.map_or(Network::BACKENDS, Network::from), check.target(backend.address));
        let Some((source, slot, sequence)) =
            cx.health_check_source(backend.vip.address.ip(), network, is_served)
        else {
            return;
        };
        let ends = (network, target, source);
        if vips.running.contains_key(&ends) {
            return;
        }
        let mut connection = Connection::new(source, target, sequence, check.http.as_deref());
        if egress.send(network, slot, &connection.syn()).is_err() {
            return vips.results.extend((attempts == 0).then_some((backend, CheckResult::NoRoute)));
        }
        vips.running.insert(
            ends,
            Check {
                order,
                attempts: attempts + 1,
                began_at: self.now,
                slot,
                placement: table.slots[slot.index()],
                connection,
            },
        );
        vips.longest_fair_wait = table.config.timing.health_interval / 2;
        vips.timeouts.push_back((self.now + table.config.timing.health_interval, ends));
        vips.retransmits.push_back((self.now + table.config.timing.health_interval / TRIES, ends));
    }

    fn time_out_check(&mut self, ends: Ends) {
        let State { vips, slots, cx, egress, .. } = &mut *self.state;
        let unfinished = vips.running.remove(&ends).filter(|check| check.connection.result.is_none());
        let Some(Check { order, attempts, began_at, slot, placement, mut connection }) = unfinished else {
            return;
        };
        let table = self.membership.table();
        // Only a backend in service gets the benefit of the doubt. With its timeouts left out, one that is down would come back
        // on two passes that are any time apart.
        let is_up = !table.unhealthy.contains(&order.backend);
        // Its answer may be waiting behind other packets, which is no fault of the backend's.
        if is_up && vips.backlog_seen_at >= began_at {
            return;
        }
        let result = if slots.get(slot).is_some() && table.slots[slot.index()] == placement {
            vips.outgoing.extend(connection.end(CheckResult::TimedOut).map(|reset| (ends.0, slot, reset)));
            CheckResult::TimedOut
        } else {
            CheckResult::TimedOutAfterMove
        };
        // A switch tells of shedding with its packets, and so sooner than of any other loss, and in every format.
        let may_be_lost = vips.shed_at >= began_at || cx.losses.is_any_within(self.now, self.now - began_at);
        // The backlog of an outage leaves at once, and the check may have queued behind that beyond the tier.
        // Or it may have waited on this host, for a link that has more traffic than it carries.
        let may_be_late = began_at < vips.backlog_clears_at
            || egress.next_hop(ends.0, slot, ends.1.ip()).is_ok_and(|via| vips.has_been_slow(via, began_at));
        // Each round's check may be waiting to be made again, so if those could fail, one bad moment would count for them all.
        if attempts == MOST_ATTEMPTS || attempts == 1 && !(is_up && (may_be_lost || may_be_late)) {
            vips.results.push((order.backend, result));
        } else if is_up && vips.is_still_ordered(&order, table) {
            vips.repeat(order, attempts);
        }
    }
}
