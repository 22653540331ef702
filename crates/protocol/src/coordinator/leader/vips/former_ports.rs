//! Logs that a former backend has no UDP flow left, and has stopped sending to its former clients.
//!
//! Only a client's slot knows of such a stream, and a failover loses that. So until a port is logged as quiet, a successor must
//! take all that it goes on sending for streams, and refuse it.
//!
//! The table forgets the oldest of these ports when it has too many. So one that still has flows is logged again in good time,
//! and a change that would push it out all the same counts as harmful.
//!
//! Workers report only the ports that are in use. So silence shows something only for as long as every worker is heard.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::config::{FormerPort, PortRole, ServicePort, VipProtocol};
use ferry_wire::log::Record;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Config, Time};

/// A port that has flows is logged again once so many without any are newer than it.
const MOST_NEWER_PORTS: usize = 256;
const RENEW_EVERY: Duration = Duration::from_secs(20);
/// A worker searches its fullest slot in 21 s, and reports within 10 s. This leaves time for a slot to move, or a report to be lost.
const FLOWS_ARE_REPORTED_WITHIN: Duration = Duration::from_secs(60);
/// Far less than a worker must be silent for to count as unheard.
const LISTEN_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct FormerPorts {
    /// The draining backends that workers have reported since the last renewal.
    with_flows: BTreeSet<ServicePort>,
    /// While workers report those: for each backend that was left out, and its VIP, since when none of them has reported it.
    unreported_since: BTreeMap<(SocketAddr, SocketAddr), Time>,
    /// When some worker was last unheard, and when that is next looked at.
    unheard_at: Time,
    listen_at: Time,
    renew_at: Time,
    /// For each port that is not yet quiet, when this leader saw it leave or last heard of it. `NEVER` stands for the next decision.
    silent_since: BTreeMap<FormerPort, Time>,
    /// The configuration that they were read from.
    read_in: Version,
    look_at: Time,
}

/// The former ports that a report of format 9 may mean.
pub fn of_any_tenant(addresses: impl Iterator<Item = SocketAddr>, table: &RoutingTable) -> Vec<ServicePort> {
    let addresses = BTreeSet::from_iter(addresses);
    table.former_ports.iter().map(|it| it.0).filter(|it| addresses.contains(&it.1)).collect()
}

impl FormerPorts {
    pub fn handle_news(&mut self, streaming: &[ServicePort]) {
        let streaming = BTreeSet::from_iter(streaming);
        for (_, since) in self.silent_since.iter_mut().filter(|(it, _)| streaming.contains(&it.0)) {
            (*since, self.look_at) = (Time::NEVER, Time::ZERO);
        }
    }

    pub fn handle_flows(&mut self, now: Time, draining: &[ServicePort]) {
        self.with_flows.extend(draining);
        let addresses = BTreeSet::from_iter(draining.iter().map(|it| it.1));
        let reported =
            self.unreported_since.iter_mut().filter(|((backend, _), _)| addresses.contains(backend));
        reported.for_each(|(_, since)| *since = now);
    }

    pub fn listen(&mut self, now: Time, hears_every_worker: impl FnOnce() -> bool) {
        if now >= self.listen_at && !(self.silent_since.is_empty() && self.unreported_since.is_empty()) {
            self.listen_at = now + LISTEN_EVERY;
            if !hears_every_worker() {
                self.unheard_at = now;
            }
        }
    }

    /// Says so if going to `wanted` would make the table forget a backend that may have flows.
    pub fn harm(&self, now: Time, table: &RoutingTable, wanted: &Config) -> Option<String> {
        let has_none = |pair: &_| {
            let since = self.unreported_since.get(pair).filter(|_| self.read_in == table.configured);
            since.is_some_and(|&since| now - since.max(self.unheard_at) >= FLOWS_ARE_REPORTED_WITHIN)
        };
        let (backend, vip) = table.drains_forgotten_for(wanted).into_iter().find(|it| !has_none(it))?;
        Some(format!(
            "vips: too many backends have been left out, so {vip} would end any connections that it still has to {backend}; \
             try again in a minute, or leave out fewer at once"
        ))
    }

    pub fn decide(&mut self, now: Time, table: &RoutingTable, records: &mut Vec<Record>) {
        if !self.with_flows.is_empty() && now >= self.renew_at {
            self.renew_at = now + RENEW_EVERY;
            records.extend(self.renew(table));
        }
        if std::mem::replace(&mut self.read_in, table.configured) != table.configured {
            self.read(now, table);
        } else if now < self.look_at {
            return;
        }
        // A slot waits for a stream until its flow would have timed out, and as long again. The rest is for the report.
        let wait =
            table.longest.udp.max(table.config.timeouts.port_hold_down).max(FormerPort::CLIENT_IS_KEPT) * 5
                / 2;
        self.silent_since.values_mut().for_each(|since| *since = now.min(*since).max(self.unheard_at));
        let quiet = self.silent_since.extract_if(.., |_, since| *since + wait <= now);
        let quiet = Vec::from_iter(
            quiet.map(|(FormerPort(port, protocol, vip, _), _)| FormerPort(port, protocol, vip, true)),
        );
        records.extend((!quiet.is_empty()).then_some(Record::PortsQuiet(quiet)));
        self.look_at = self.silent_since.values().min().map_or(Time::NEVER, |&since| since + wait);
    }

    /// The record makes its ports the newest, and says of each whether it is quiet. These stay as they are.
    fn renew(&mut self, table: &RoutingTable) -> Option<Record> {
        let (with_flows, mut newer) = (std::mem::take(&mut self.with_flows), 0);
        let draining = table.former_ports.iter().rev().filter(|it| it.2.is_some()).copied();
        let old = Vec::from_iter(draining.filter(|it| {
            let has_flows = with_flows.contains(&it.0);
            newer += usize::from(!has_flows);
            has_flows && newer > MOST_NEWER_PORTS
        }));
        (!old.is_empty()).then_some(Record::PortsQuiet(old))
    }

    /// A port that still serves some VIP can get new clients. IPv6 is never translated.
    fn read(&mut self, now: Time, table: &RoutingTable) {
        let known = std::mem::take(&mut self.unreported_since);
        if table.has_many_left_out() {
            let vips = table.config.vips.iter();
            let listed = BTreeSet::from_iter(
                vips.flat_map(|vip| vip.backends.iter().map(|it| (it.address, vip.address))),
            );
            let left_out = table.former_ports.iter().filter_map(|it| Some((it.0.1, it.2?)));
            let since = |pair| (pair, known.get(&pair).copied().unwrap_or(now));
            self.unreported_since = left_out.filter(|it| !listed.contains(it)).map(since).collect();
        }
        let serving = table
            .steered_ports()
            .filter(|&(_, protocol, role)| protocol != VipProtocol::Tcp && role == PortRole::Listed);
        let serving = BTreeSet::from_iter(serving.map(|(port, ..)| port));
        let gone = table.former_ports.iter().filter(|&&FormerPort(port, protocol, _, is_quiet)| {
            !is_quiet && protocol != VipProtocol::Tcp && port.1.is_ipv4() && !serving.contains(&port)
        });
        self.silent_since =
            gone.map(|&it| (it, self.silent_since.get(&it).copied().unwrap_or(Time::NEVER))).collect();
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::config::Backend;
    use ferry_wire::table::Change;
    use ferry_wire::{ConfigFile, TenantId, VERSION};

    use super::*;

    const FORWARD: &str =
        "vips = [{ address = '192.0.2.1:99', tenant = 'default', backends = [{ address = '10.0.0.2:99' }] }]";

    /// The seconds at which the port is logged as quiet.
    fn quiet_at(is_listed: impl Fn(u64) -> bool, streams: impl Fn(u64) -> bool) -> Vec<u64> {
        quiet_while_hearing(is_listed, streams, |_| true)
    }

    fn quiet_while_hearing(
        is_listed: impl Fn(u64) -> bool,
        streams: impl Fn(u64) -> bool,
        hears_all: impl Fn(u64) -> bool,
    ) -> Vec<u64> {
        let with = toml::from_str::<ConfigFile>(FORWARD).unwrap().resolve([1, 2]).unwrap();
        let without = Config { vips: Vec::new(), ..with.clone() };
        let (mut table, mut watch) = (RoutingTable::new(0, with.clone()), FormerPorts::default());
        table.format = VERSION;
        let step = |&second: &u64| {
            let config = if is_listed(second) { &with } else { &without };
            table.apply(&Change::Configured { config: config.clone().into() });
            // Another tenant has the same address, and streams all the time.
            let address = "10.0.0.2:99".parse().unwrap();
            watch.handle_news(&[ServicePort(Some(TenantId(7)), address)]);
            if streams(second) {
                watch.handle_news(&[ServicePort(Some(TenantId::DEFAULT), address)]);
            }
            let mut records = Vec::new();
            watch.listen(Time::ZERO + Duration::from_secs(second), || hears_all(second));
            watch.decide(Time::ZERO + Duration::from_secs(second), &table, &mut records);
            let Some(Record::PortsQuiet(ports)) = records.pop() else { return false };
            table.apply(&Change::FormerPorts(ports));
            assert!(table.steered_ports().map(|it| it.2).eq([PortRole::Quiet]));
            true
        };
        (0..2000).filter(step).collect()
    }

    #[test]
    fn a_backend_that_has_flows_outlasts_any_number_of_later_ones_that_have_none() {
        let mut config = toml::from_str::<ConfigFile>(FORWARD).unwrap().resolve([1, 2]).unwrap();
        let (mut table, mut watch) = (RoutingTable::new(0, config.clone()), FormerPorts::default());
        table.format = VERSION;
        let first = config.vips[0].backends[0];
        for round in 0..20 {
            let backend = |port| Backend::new(([10, 1, 0, round], port).into(), 1);
            config.vips[0].backends = (1..1000).map(backend).collect();
            table.apply(&Change::Configured { config: config.clone().into() });
            assert!(
                table.former_ports.iter().any(|it| it.0.1 == first.address),
                "it is forgotten in round {round}"
            );
            watch.with_flows.extend(of_any_tenant(
                table.has_many_left_out().then_some(first.address).into_iter(),
                &table,
            ));
            let mut records = Vec::new();
            watch.decide(Time::ZERO + RENEW_EVERY * round.into(), &table, &mut records);
            for record in records {
                let Record::PortsQuiet(ports) = record else { unreachable!() };
                table.apply(&Change::FormerPorts(ports));
            }
        }
    }

    #[test]
    fn a_port_is_quiet_five_minutes_after_each_removal_and_its_last_stream() {
        assert_eq!(quiet_at(|_| false, |_| false), [300]);
        assert_eq!(quiet_at(|_| false, |second| second <= 900 && second % 30 == 0), [1200]);
        assert_eq!(quiet_at(|second| (200..700).contains(&second), |_| false), [1000]);
        assert_eq!(quiet_at(|second| second == 500, |_| false), [300, 801]);
    }

    /// That worker may be the only one that sees the port's stream.
    #[test]
    fn no_port_becomes_quiet_while_a_worker_is_unheard_or_soon_after() {
        assert_eq!(
            quiet_while_hearing(|_| false, |_| false, |second| !(100..=700).contains(&second)),
            [1000]
        );
    }

    #[test]
    fn a_change_is_harmful_if_it_pushes_out_a_backend_that_has_not_been_seen_to_have_no_flows() {
        let mut config = toml::from_str::<ConfigFile>(FORWARD).unwrap().resolve([1, 2]).unwrap();
        let (mut table, mut watch) = (RoutingTable::new(0, config.clone()), FormerPorts::default());
        table.format = VERSION;
        let first = ServicePort(Some(TenantId::DEFAULT), config.vips[0].backends[0].address);
        let at = |second| Time::ZERO + Duration::from_secs(second);
        for host in 0..4 {
            config.vips[0].backends =
                (0..2731).map(|n| Backend::new(([10, 1, 0, host], 1 + n).into(), 1)).collect();
            watch.decide(at(0), &table, &mut Vec::new());
            assert_eq!(watch.harm(at(0), &table, &config).is_some(), host == 3);
            if host < 3 {
                table.apply(&Change::Configured { config: config.clone().into() });
            }
        }
        let is_harmful = |watch: &FormerPorts, seconds: [u64; 2]| {
            seconds.map(|second| watch.harm(at(second), &table, &config).is_some())
        };
        assert_eq!(is_harmful(&watch, [59, 60]), [true, false]);
        watch.handle_flows(at(100), &[first]);
        assert_eq!(is_harmful(&watch, [159, 160]), [true, false]);
        watch.listen(at(200), || false);
        assert_eq!(is_harmful(&watch, [259, 260]), [true, false]);
    }
}
