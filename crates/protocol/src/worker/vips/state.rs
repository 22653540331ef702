//! The health checks that a worker has under way, and what it has yet to report.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ferry_wire::config::{BackendId, CheckOrder, CheckResult};
use ferry_wire::packet::{Protocol, ip, tcp};
use ferry_wire::table::{Placement, RoutingTable, Version};
use ferry_wire::{Network, SlotId, Time};

use super::super::health_check::Connection;

/// In one step a worker begins so many checks. Each costs about as many hashes as the tier has workers.
const CHECKS_PER_STEP: usize = 16;
/// No more than so many of those are repeats, since the worker may be overloaded, and no more than so many repeats wait.
const REPEATS_PER_STEP: usize = 4;
const MOST_REPEATS: usize = 32_768;

/// A check's network, its backend's end, and its own.
pub(super) type Ends = (Network, SocketAddr, SocketAddr);

/// The same, with no port of its own.
type Path = (Network, SocketAddr, IpAddr);

#[derive(Default)]
pub struct VipWatch {
    ordered: Vec<CheckOrder>,
    /// The checks to make again, by how often they have been made already.
    repeats: BTreeMap<(u8, BackendId), CheckOrder>,
    /// A check stays here until its timeout, so that the rest of an answer is not counted as refused.
    pub(super) running: BTreeMap<Ends, Check>,
    pub(super) timeouts: VecDeque<(Time, Ends)>,
    pub(super) retransmits: VecDeque<(Time, Ends)>,
    pub(super) outgoing: Vec<(Network, SlotId, Vec<u8>)>,
    pub(super) results: Vec<(BackendId, CheckResult)>,
    /// Half of a check's time, and when a packet last came that had waited for longer.
    pub(super) longest_fair_wait: Duration,
    pub(super) backlog_seen_at: Time,
    /// A network that only just carries the traffic needs as long for a backlog as that has waited.
    pub(super) backlog_clears_at: Time,
    /// When the link to each next hop last kept a packet waiting for half of that fair time. An HTTP check takes it twice.
    slow_links: BTreeMap<SocketAddr, Time>,
    /// When the switches were last known to shed this worker's packets.
    pub(super) shed_at: Time,
    pub(super) step_at: Time,
    pub(super) results_at: Time,
    pub(super) counts_at: Time,
    pub(super) streams_at: Option<Time>,
    pub(super) drains_at: Time,
    /// The table under which the held ports were last reported.
    pub(super) ports_reported_in: Version,
    /// The checks that are made in each network, at each port, and from each address.
    checked: BTreeMap<Path, Vec<CheckOrder>>,
    /// The configuration that those were last read from.
    checked_in: Option<Version>,
    answered_after_move: BTreeSet<BackendId>,
    /// The backends that have passed a check that was made again.
    passed_repeats: BTreeSet<BackendId>,
}

pub(super) struct Check {
    pub(super) order: CheckOrder,
    /// How often it has been made.
    pub(super) attempts: u8,
    pub(super) began_at: Time,
    pub(super) slot: SlotId,
    /// Where that slot was when the check began.
    pub(super) placement: Placement,
    pub(super) connection: Connection,
}

impl VipWatch {
    /// Replaces any checks of the last round that have not begun.
    pub fn handle_order(&mut self, checks: Vec<CheckOrder>) {
        self.ordered = checks;
    }

    pub(super) fn has_orders(&self) -> bool {
        !(self.ordered.is_empty() && self.repeats.is_empty())
    }

    /// The checks to begin now, each with how often it has been made. Repeats get only the room that the leader's round leaves,
    /// and those that are closest to a result go first.
    pub(super) fn take_step(&mut self) -> Vec<(CheckOrder, u8)> {
        let fresh = self.ordered.split_off(self.ordered.len().saturating_sub(CHECKS_PER_STEP));
        let repeats = std::iter::from_fn(|| self.repeats.pop_last()).take(REPEATS_PER_STEP);
        let repeats = repeats.map(|((attempts, _), order)| (order, attempts));
        fresh.into_iter().map(|order| (order, 0)).chain(repeats).take(CHECKS_PER_STEP).collect()
    }

    pub(super) fn repeat(&mut self, order: CheckOrder, attempts: u8) {
        self.repeats.insert((attempts, order.backend), order);
        if self.repeats.len() > MOST_REPEATS {
            self.repeats.pop_first();
        }
    }

    /// Takes a packet if it answers a health check. It has `waited` for at least so long in the tier.
    #[inline]
    pub fn takes(&mut self, now: Time, waited: Duration, from: Network, packet: &[u8]) -> bool {
        if !self.is_checking() {
            return false;
        }
        if waited > self.longest_fair_wait {
            (self.backlog_seen_at, self.backlog_clears_at) = (now, self.backlog_clears_at.max(now + waited));
        }
        self.handle_answer(from, packet).is_some()
    }

    pub fn note_wait_for_link(&mut self, now: Time, via: SocketAddr, waited: Duration) {
        if self.is_checking() && waited > self.longest_fair_wait / 2 {
            self.slow_links.insert(via, now);
        }
    }

    pub(super) fn has_been_slow(&self, via: SocketAddr, since: Time) -> bool {
        self.slow_links.get(&via).is_some_and(|&at| at >= since)
    }

    /// Those that no check under way has met.
    pub(super) fn forget_slow_links(&mut self, now: Time) {
        self.slow_links.retain(|_, at| now - *at <= self.longest_fair_wait * 4);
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
        let Check { order, attempts, slot, connection, .. } = self.running.get_mut(&(from, target, own))?;
        if connection.result.is_none() {
            self.outgoing.extend(connection.handle(header, data).map(|packet| (from, *slot, packet)));
            match connection.result {
                Some(result) if *attempts == 1 => self.results.push((order.backend, result)),
                Some(CheckResult::Passed) => _ = self.passed_repeats.insert(order.backend),
                // The next round's check gets a bad answer too, and one such answer must not count for many.
                _ => {}
            }
        }
        Some(())
    }

    /// What to tell the leader, if anything. Many rounds' repeats can pass in one good moment. So they keep a backend in
    /// service, but bring none back.
    pub(super) fn take_results(&mut self, table: &RoutingTable) -> Option<Vec<(BackendId, CheckResult)>> {
        while let Some(backend) = self.passed_repeats.pop_first() {
            self.results
                .extend((!table.unhealthy.contains(&backend)).then_some((backend, CheckResult::Passed)));
        }
        while let Some(backend) = self.answered_after_move.pop_first() {
            self.results.push((backend, CheckResult::AnsweredAfterMove));
        }
        (!self.results.is_empty()).then(|| std::mem::take(&mut self.results))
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
        let backends =
            Vec::from_iter(self.checks_on((from, target, own.ip()), table).iter().map(|it| it.backend));
        self.answered_after_move.extend(backends);
    }

    /// Whether the present configuration has just this check.
    pub(super) fn is_still_ordered(&mut self, order: &CheckOrder, table: &RoutingTable) -> bool {
        self.checks_on(path_of(order), table).contains(order)
    }

    fn checks_on(&mut self, path: Path, table: &RoutingTable) -> &[CheckOrder] {
        if self.checked_in.replace(table.configured) != Some(table.configured) {
            self.checked.clear();
            table
                .config
                .check_orders()
                .for_each(|order| self.checked.entry(path_of(&order)).or_default().push(order));
        }
        self.checked.get(&path).map_or(&[], Vec::as_slice)
    }
}

fn path_of(&CheckOrder { backend, tenant, ref check }: &CheckOrder) -> Path {
    (tenant.map_or(Network::BACKENDS, Network::from), check.target(backend.address), backend.vip.address.ip())
}

/// A TCP segment's source and destination, its header, and its data.
fn read_segment(packet: &[u8]) -> Option<([SocketAddr; 2], &tcp::Header, &[u8])> {
    let (ip, segment) = ip::split(packet).ok().filter(|(ip, _)| ip.protocol() == Some(Protocol::Tcp))?;
    let (header, _, data) = tcp::split(segment).ok()?;
    let source = SocketAddr::new(ip.source(), header.source_port.get());
    Some(([source, SocketAddr::new(ip.destination(), header.destination_port.get())], header, data))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_repeats_keeps_a_rounds_checks_waiting() {
        let file = "vips = [{ address = '192.0.2.1:80', health_check = true, backends = [{ address = '10.0.0.2:80' }] }]";
        let config = toml::from_str::<ferry_wire::ConfigFile>(file).unwrap().resolve([1, 2]).unwrap();
        let order = |port| {
            let mut order = config.check_orders().next().unwrap();
            order.backend.address.set_port(port);
            order
        };
        let mut watch = VipWatch::default();
        watch.handle_order((0..30).map(order).collect());
        (0..50_000).for_each(|port| watch.repeat(order(port), if port < 2 { 29 } else { 1 }));
        let attempts = [(); 2].map(|()| Vec::from_iter(watch.take_step().into_iter().map(|it| it.1)));
        assert_eq!(attempts, [vec![0; 16], [vec![0; 14], vec![29; 2]].concat()]);
        assert_eq!(watch.repeats.len(), MOST_REPEATS - 2);
    }
}
