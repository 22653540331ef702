//! The health checks that a worker has under way, and what it has yet to report.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ferry_wire::config::{BackendId, CheckOrder, CheckResult};
use ferry_wire::packet::{Protocol, ip, tcp};
use ferry_wire::table::{Placement, RoutingTable, Version};
use ferry_wire::{Network, SlotId, Time};

use super::super::health_check::Connection;

/// A check's network, its backend's end, and its own.
pub(super) type Ends = (Network, SocketAddr, SocketAddr);

#[derive(Default)]
pub struct VipWatch {
    /// Each with how often it has been made already.
    pub(super) ordered: Vec<(CheckOrder, u8)>,
    /// A check stays here until its timeout, so that the rest of an answer is not counted as refused.
    pub(super) running: BTreeMap<Ends, Check>,
    pub(super) timeouts: VecDeque<(Time, Ends)>,
    pub(super) retransmits: VecDeque<(Time, Ends)>,
    pub(super) outgoing: Vec<(Network, SlotId, Vec<u8>)>,
    pub(super) results: Vec<(BackendId, CheckResult)>,
    /// Half of a check's time, and when a packet last came that had waited for longer.
    pub(super) longest_fair_wait: Duration,
    pub(super) backlog_seen_at: Time,
    /// When the switches were last known to shed this worker's packets.
    pub(super) shed_at: Time,
    pub(super) step_at: Time,
    pub(super) results_at: Time,
    pub(super) counts_at: Time,
    pub(super) streams_at: Option<Time>,
    pub(super) drains_at: Time,
    /// The table under which the held ports were last reported.
    pub(super) ports_reported_in: Version,
    /// The backends that are checked in each network, at each port, and from each address.
    checked: BTreeMap<(Network, SocketAddr, IpAddr), Vec<BackendId>>,
    /// The configuration that those were last read from.
    checked_in: Option<Version>,
    pub(super) answered_after_move: BTreeSet<BackendId>,
}

pub(super) struct Check {
    pub(super) order: CheckOrder,
    /// How often it has been made, and under which configuration.
    pub(super) attempts: u8,
    pub(super) configured: Version,
    pub(super) began_at: Time,
    pub(super) slot: SlotId,
    /// Where that slot was when the check began.
    pub(super) placement: Placement,
    pub(super) connection: Connection,
}

impl VipWatch {
    /// Replaces any checks of the last round that have not begun.
    pub fn handle_order(&mut self, checks: Vec<CheckOrder>) {
        self.ordered.retain(|&(_, attempts)| attempts > 0);
        self.ordered.extend(checks.into_iter().map(|order| (order, 0)));
    }

    /// Takes a packet if it answers a health check. It has `waited` for at least so long in the tier.
    #[inline]
    pub fn takes(&mut self, now: Time, waited: Duration, from: Network, packet: &[u8]) -> bool {
        if !self.is_checking() {
            return false;
        }
        if waited > self.longest_fair_wait {
            self.backlog_seen_at = now;
        }
        self.handle_answer(from, packet).is_some()
    }

    /// Whether any packet may be the answer to a health check.
    pub fn is_checking(&self) -> bool {
        !self.running.is_empty()
    }

    /// Whether [`Self::takes`] would take this packet, or note its wait.
    pub fn heeds(&self, waited: Duration, from: Network, packet: &[u8]) -> bool {
        waited > self.longest_fair_wait
            || read_segment(packet)
                .is_some_and(|([target, own], ..)| self.running.contains_key(&(from, target, own)))
    }

    fn handle_answer(&mut self, from: Network, packet: &[u8]) -> Option<()> {
        let ([target, own], header, data) = read_segment(packet)?;
        let Check { order, slot, connection, .. } = self.running.get_mut(&(from, target, own))?;
        if connection.result.is_none() {
            self.outgoing.extend(connection.handle(header, data).map(|packet| (from, *slot, packet)));
            self.results.extend(connection.result.map(|result| (order.backend, result)));
        }
        Some(())
    }

    pub(super) fn retransmit(&mut self, now: Time, every: Duration) {
        while let Some((_, ends)) = self.retransmits.pop_front_if(|(at, _)| *at <= now) {
            if let Some(check) = self.running.get_mut(&ends).filter(|it| it.connection.result.is_none()) {
                self.outgoing
                    .extend(check.connection.retransmit().map(|packet| (ends.0, check.slot, packet)));
                self.retransmits.push_back((now + every, ends));
            }
        }
    }

    /// Notes a refused packet if it answers a check that its slot's last owner began.
    #[cold]
    pub fn note_refused(&mut self, from: Network, packet: &[u8], table: &RoutingTable) {
        let Some(([target, own], header, data)) = read_segment(packet) else { return };
        if from == Network::OUTSIDE || data.is_empty() && !header.flags.any(tcp::Flags::SYN) {
            return;
        }
        if self.checked_in.replace(table.configured) != Some(table.configured) {
            self.checked.clear();
            for CheckOrder { backend, tenant, check } in table.config.check_orders() {
                let network = tenant.map_or(Network::BACKENDS, Network::from);
                let ends = (network, check.target(backend.address), backend.vip.address.ip());
                self.checked.entry(ends).or_default().push(backend);
            }
        }
        self.answered_after_move.extend(self.checked.get(&(from, target, own.ip())).into_iter().flatten());
    }
}

/// A TCP segment's source and destination, its header, and its data.
fn read_segment(packet: &[u8]) -> Option<([SocketAddr; 2], &tcp::Header, &[u8])> {
    let (ip, segment) = ip::split(packet).ok().filter(|(ip, _)| ip.protocol() == Some(Protocol::Tcp))?;
    let (header, _, data) = tcp::split(segment).ok()?;
    let source = SocketAddr::new(ip.source(), header.source_port.get());
    Some(([source, SocketAddr::new(ip.destination(), header.destination_port.get())], header, data))
}
