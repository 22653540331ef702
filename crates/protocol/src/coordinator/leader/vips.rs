//! The leader's part in watching the VIPs: it hands out health checks and judges their results,
//! and adds up the workers' counts.
//!
//! Each backend is checked once in `timing.health_interval`, each time by the next instance. So a backend's load does not grow
//! with the tier, and one instance that cannot reach it neither takes it out for all nor keeps it out.
//!
//! A check's answer comes back through whichever switch the router picks. If that one is dead or frozen, the check times out
//! though the backend is well. So a timeout counts for less the more switches are silent: with one of three, it takes 13.

mod former_ports;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ferry_wire::api::Request;
use ferry_wire::config::{
    BackendId, BackendStatus, CheckResult, Vip, VipId, VipNews, VipProtocol, VipStatus,
};
use ferry_wire::log::Record;
use ferry_wire::message::Order;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::tenant::Home;
use ferry_wire::{Config, NodeId, Time, WorkerId};

use self::former_ports::FormerPorts;
use super::drains::Drains;
use super::held_ports::HeldPorts;
use crate::coordinator::detector::FailureDetector;
use crate::coordinator::state::ClusterState;

/// How many checks in a row must contradict what the table says of a backend.
const FAILURES: u8 = 3;
const SUCCESSES: u8 = 2;
/// A timeout counts in full unless over this share of the switches may have swallowed its answer.
const ORDINARY_LOSS: f32 = 0.01;
/// One check's answer may be reported before the last one's timeout, but never before that of the one before.
const MOST_MOVED_ANSWERS: u8 = 2;

#[derive(Default)]
pub struct VipWatch {
    pub held_ports: HeldPorts,
    former_ports: FormerPorts,
    polled_at: Option<Time>,
    pub drains: Drains,
    backends: BTreeMap<BackendId, Seen>,
    refused: BTreeMap<VipId, u64>,
    /// The configuration to whose VIPs and backends those were last cut down.
    pruned_for: Version,
    rounds: usize,
    round_at: Time,
    has_new_verdicts: bool,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    last_check: Option<CheckResult>,
    /// How many checks in a row have passed, or failed, as the last one did.
    streak: f32,
    /// How many have passed with nothing in between but a few timeouts, which may be the fault of the instances that checked.
    passes: u8,
    /// Answers that have reached another worker than the one that asked. Each cancels a timeout that followed a move.
    moved_answers: u8,
    connections: u64,
}

impl Seen {
    /// `undelivering` is the share of the switches that may have swallowed an answer.
    fn note(&mut self, result: CheckResult, undelivering: f32) {
        match result {
            CheckResult::AnsweredAfterMove => {
                self.moved_answers = MOST_MOVED_ANSWERS.min(self.moved_answers + 1);
                return;
            }
            CheckResult::TimedOutAfterMove if self.moved_answers > 0 => {
                self.moved_answers -= 1;
                return;
            }
            _ => {}
        }
        let passed = |result| result == CheckResult::Passed;
        let goes_on = self.last_check.replace(result).map(passed) == Some(passed(result));
        // By this weight, a healthy backend is as unlikely to go down as with three ordinary losses in a row.
        let is_timeout = matches!(result, CheckResult::TimedOut | CheckResult::TimedOutAfterMove);
        let weight = if is_timeout { undelivering.log(ORDINARY_LOSS).min(1.0) } else { 1.0 };
        self.streak = if goes_on { self.streak + weight } else { weight };
        if passed(result) {
            self.passes = self.passes.saturating_add(1);
        } else if !is_timeout || self.is_down() == Some(true) {
            self.passes = 0;
        }
    }

    /// None while the latest checks disagree.
    fn is_down(&self) -> Option<bool> {
        let has_failed = self.last_check? != CheckResult::Passed;
        let is_sure = if has_failed { self.streak >= f32::from(FAILURES) } else { self.passes >= SUCCESSES };
        is_sure.then_some(has_failed)
    }
}

impl VipWatch {
    /// Hands out a round of checks if one is due, and returns when the next is.
    pub fn poll(&mut self, now: Time, cluster: &ClusterState, orders: &mut Vec<(NodeId, Order)>) -> Time {
        let config = &cluster.table.config;
        self.polled_at = Some(now);
        if now < self.round_at {
            return self.round_at;
        }
        (self.round_at, self.rounds) = (now + config.timing.health_interval, self.rounds + 1);
        self.prune(&cluster.table);
        let owners = cluster.holdings.keys().filter(|&&owner| cluster.is_member(owner));
        let workers: Vec<_> = owners.map(|owner| owner.worker).collect();
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        let mut at_home = BTreeMap::new();
        for (check, worker) in config.check_orders().zip(in_turn(&workers, self.rounds)) {
            // A folded tenant's backend answers to a home slot, so their owners take the turns.
            let worker = match home_of(check.backend.vip, &cluster.table) {
                None => Some(worker),
                Some(home) => {
                    let (owners, turn) =
                        at_home.entry(home).or_insert_with(|| (owners_of(home, cluster), self.rounds));
                    *turn += 1;
                    in_turn(owners, *turn).next()
                }
            };
            worker.into_iter().for_each(|it| shares.entry(it).or_default().push(check.clone()));
        }
        orders.extend(
            shares.into_iter().map(|(worker, checks)| (NodeId::Worker(worker), Order::CheckHealth(checks))),
        );
        self.round_at
    }

    pub fn listen(&mut self, now: Time, cluster: &ClusterState, detector: &FailureDetector) {
        let is_heard =
            |node| detector.has_heard(node, cluster) && detector.is_reachable(now, node, &cluster.timing());
        self.former_ports
            .listen(now, || cluster.table.workers().all(|(it, _)| is_heard(NodeId::Worker(it.worker))));
    }

    /// A harm of this configuration that only the workers' reports show.
    pub fn harm(&self, now: Time, cluster: &ClusterState, wanted: &Config) -> Option<String> {
        self.former_ports.harm(now, &cluster.table, wanted)
    }

    /// The same request, with such a harm if it has one.
    pub fn with_harm<'a>(&self, now: Time, cluster: &ClusterState, request: &'a Request) -> Cow<'a, Request> {
        let harm = |wanted: &Config| self.harm(now, cluster, wanted);
        let harm = match request {
            Request::Configure { config, terms, .. } if !terms.force => harm(config),
            Request::EditVip { name, edit, terms, .. }
                if !terms.force && cluster.table.has_many_left_out() =>
            {
                edit.applied_to(cluster.config(), **name).ok().and_then(|it| harm(&it))
            }
            _ => None,
        };
        let mut request = Cow::Borrowed(request);
        if harm.is_some()
            && let Request::Configure { terms, .. } | Request::EditVip { terms, .. } = request.to_mut()
        {
            terms.harms.extend(harm);
        }
        request
    }

    fn prune(&mut self, table: &RoutingTable) {
        if std::mem::replace(&mut self.pruned_for, table.configured) != table.configured {
            let vips = table.config.vips.iter();
            let listed: BTreeSet<_> =
                vips.clone().flat_map(|vip| vip.backends.iter().map(|it| vip.id_of(it))).collect();
            let vips: BTreeMap<_, _> = vips.map(|vip| (vip.id(), vip.check().is_some())).collect();
            self.refused.retain(|vip, _| vips.contains_key(vip));
            self.backends.retain(|backend, _| listed.contains(backend));
            self.backends
                .iter_mut()
                .filter(|(it, _)| !vips[&it.vip])
                .for_each(|(_, seen)| (seen.last_check, seen.passes) = (None, 0));
        }
    }

    /// `undelivering` is the share of the switches that may lately have delivered nothing to the worker that reports.
    pub fn handle_news(&mut self, news: &VipNews, undelivering: f32, table: &RoutingTable) {
        let now = self.polled_at.unwrap_or_default();
        let add = |total: &mut u64, more| *total = total.saturating_add(more);
        match news {
            VipNews::Checked(results) => {
                for &(backend, result) in results {
                    let seen = self.backends.entry(backend).or_default();
                    seen.note(result, undelivering);
                    self.has_new_verdicts |= seen.is_down() == Some(!table.unhealthy.contains(&backend));
                }
            }
            VipNews::StreamingPorts(ports) => self.former_ports.handle_news(ports),
            VipNews::DrainingPorts(backends) => self.former_ports.handle_flows(now, backends),
            VipNews::Streaming(ports) => {
                self.former_ports
                    .handle_news(&former_ports::of_any_tenant(ports.iter().map(|&it| it.into()), table));
            }
            VipNews::Draining(backends) => {
                self.former_ports
                    .handle_flows(now, &former_ports::of_any_tenant(backends.iter().copied(), table));
            }
            VipNews::HeldFor(port, senders) => self.held_ports.handle_senders(*port, senders),
            VipNews::HeldPorts(ports) => self.held_ports.handle_news(ports),
            // It is for the autoscaler.
            VipNews::Largest { .. } => {}
            VipNews::Counted { opened, refused } => {
                opened
                    .iter()
                    .for_each(|&(it, more)| add(&mut self.backends.entry(it).or_default().connections, more));
                refused.iter().for_each(|&(vip, more)| add(self.refused.entry(vip).or_default(), more));
            }
        }
    }

    /// Logs the backends that have gone down, or come back, and the former ones that have become quiet.
    pub fn decide(&mut self, table: &RoutingTable, records: &mut Vec<Record>) {
        if let Some(now) = self.polled_at {
            self.former_ports.decide(now, table, records);
        }
        if std::mem::take(&mut self.has_new_verdicts) {
            let changed = table.config.checks().filter_map(|(backend, _)| {
                let is_down = self.backends.get(&backend)?.is_down()?;
                (is_down != table.unhealthy.contains(&backend)).then_some((backend, !is_down))
            });
            let verdicts: Vec<_> = changed.collect();
            records.extend((!verdicts.is_empty()).then_some(Record::Health { verdicts }));
        }
    }

    pub fn status(&self, cluster: &ClusterState) -> Vec<VipStatus> {
        let of_backend = |backend: BackendId| {
            let seen = self.backends.get(&backend).copied().unwrap_or_default();
            BackendStatus {
                address: backend.address,
                up: !cluster.table.unhealthy.contains(&backend),
                last_check: seen.last_check.map(|result| result.to_string()),
                connections_total: seen.connections,
            }
        };
        let of_vip = |vip: &Vip| VipStatus {
            config: vip.clone(),
            udp_held_down: vip.protocol != VipProtocol::Tcp
                && cluster.table.held_ports.iter().any(|&port| vip.address == port.into()),
            refused_total: self.refused.get(&vip.id()).copied().unwrap_or(0),
            backends: vip.backends.iter().map(|backend| of_backend(vip.id_of(backend))).collect(),
        };
        cluster.config().vips.iter().map(of_vip).collect()
    }
}

fn home_of(vip: VipId, table: &RoutingTable) -> Option<Home> {
    table.vip_homes.get(&VipId { protocol: vip.protocol.singles().next()?, ..vip }).copied()
}

/// Those that are alive, sorted.
fn owners_of(home: Home, cluster: &ClusterState) -> Vec<WorkerId> {
    let owners = home.slots(cluster.table.config.slots).map(|slot| cluster.table.slots[slot.index()].owner);
    Vec::from_iter(BTreeSet::from_iter(owners.filter(|&it| cluster.is_member(it)).map(|it| it.worker)))
}

/// Goes round the instances from turn `first` on, and takes another of an instance's workers at each visit. `workers` are sorted.
fn in_turn(workers: &[WorkerId], first: usize) -> impl Iterator<Item = WorkerId> {
    let instances: Vec<_> = workers.chunk_by(|a, b| a.instance() == b.instance()).collect();
    (first..).map_while(move |turn| {
        let threads = instances[turn.checked_rem(instances.len())?];
        Some(threads[turn / instances.len() % threads.len()])
    })
}

/// The backends that fail the checks of any VIP.
pub fn down(table: &RoutingTable) -> BTreeSet<SocketAddr> {
    table.unhealthy.iter().map(|backend| backend.address).collect()
}

#[cfg(test)]
mod tests {
    use ferry_wire::InstanceId;

    use super::CheckResult::{AnsweredAfterMove, Passed, Reset, Status, TimedOut, TimedOutAfterMove};
    use super::*;
    use ferry_wire::config::Backend;

    #[test]
    fn it_takes_three_failures_running_to_go_down_and_two_successes_to_come_back() {
        let is_down_after = |results: &[CheckResult]| {
            let mut seen = Seen::default();
            results.iter().fold(false, |was_down, &result| {
                seen.note(result, 0.0);
                seen.is_down().unwrap_or(was_down)
            })
        };
        assert!(!is_down_after(&[Reset, TimedOut, Passed, Reset, Reset]));
        assert!(is_down_after(&[Reset, TimedOut, Status(500), Passed]));
        assert!(!is_down_after(&[Reset, Reset, Reset, Passed, Passed]));
    }

    #[test]
    fn it_takes_more_timeouts_the_more_switches_are_silent_and_no_more_refusals() {
        let checks_until_down = |result, undelivering| {
            let mut seen = Seen::default();
            (1..100).find(|_| {
                seen.note(result, undelivering);
                seen.is_down() == Some(true)
            })
        };
        let shares = [0.0, 1.0 / 200.0, 1.0 / 3.0, 2.0 / 3.0, 1.0];
        assert_eq!(
            shares.map(|it| checks_until_down(TimedOut, it)),
            [Some(3), Some(3), Some(13), Some(35), None]
        );
        assert_eq!(shares.map(|it| checks_until_down(Reset, it)), [Some(3); 5]);
    }

    #[test]
    fn an_instance_that_cannot_reach_a_backend_does_not_take_it_out() {
        one_of_two_instances_cannot_reach_a_backend(false);
    }

    #[test]
    fn nor_does_it_keep_one_out_that_has_recovered() {
        one_of_two_instances_cannot_reach_a_backend(true);
    }

    fn one_of_two_instances_cannot_reach_a_backend(was_down: bool) {
        for threads in [1, 4] {
            let workers = Vec::from_iter(
                (0..2 * threads).map(|it| WorkerId::new(InstanceId(it / threads), it % threads)),
            );
            let (mut seen, mut is_down) = (Seen::default(), was_down);
            for round in 0..20 {
                let instance = in_turn(&workers, round).next().unwrap().instance();
                seen.note(if instance.0 == 0 { TimedOut } else { Passed }, 0.0);
                is_down = seen.is_down().unwrap_or(is_down);
                assert!(
                    !is_down || was_down && round < 3,
                    "a healthy backend is down in round {round}, with {threads} threads"
                );
            }
        }
    }

    #[test]
    fn a_folded_tenants_backend_is_checked_by_each_owner_of_a_home_slot_in_turn_and_by_no_other() {
        let file = "slots = 2048
            vips = [{ address = '192.0.2.1:80', tenant = 'a', health_check = true, backends = [{ address = '10.0.0.2:80' }] }]
            tenants.a = { vni = 9, public = ['203.0.113.1'] }";
        let mut config = toml::from_str::<ferry_wire::ConfigFile>(file).unwrap().resolve([1, 2]).unwrap();
        config.settle_homes(None, ferry_wire::VERSION).unwrap();
        let home = Vec::from_iter(config.public[1].home.unwrap().slots(2048));
        let mut cluster = ClusterState::new(0, config);
        let workers = [0, 1, 2].map(|it| WorkerId::new(InstanceId(it), 0));
        for (worker, slots) in workers.into_iter().zip([
            (0..2048).map(ferry_wire::SlotId).collect(),
            home[..15].into(),
            home[15..].into(),
        ]) {
            let (node, address) = (NodeId::Worker(worker), ([127, 0, 0, 1], 1).into());
            let applicant = ferry_wire::table::Applicant {
                nonce: 0,
                process: 0,
                address,
                threads: 1,
                formats: ferry_wire::FORMATS,
            };
            cluster.apply(&Record::Joined { node, applicant }, 0);
            let successor =
                ferry_wire::Owner { worker, incarnation: cluster.table.members[&node].incarnation };
            cluster.apply(&Record::Inherited { epoch: RoutingTable::FIRST_EPOCH, successor, slots }, 0);
        }
        let (mut watch, mut orders, mut now) = (VipWatch::default(), Vec::new(), Time::ZERO);
        (0..4).for_each(|_| now = watch.poll(now, &cluster, &mut orders));
        let checkers = Vec::from_iter(orders.iter().map(|it| it.0));
        assert_eq!(checkers, [1, 2, 1, 2].map(|it| NodeId::Worker(workers[it])));
    }

    #[test]
    fn a_backend_that_fails_for_two_vips_is_down_once() {
        let mut table = RoutingTable::new(0, ferry_wire::ConfigFile::default().resolve([0; 2]).unwrap());
        let backend = Backend::new("172.16.0.2:80".parse().unwrap(), 1);
        let vips = ["192.0.2.1:80", "192.0.2.2:80"].map(|it| Vip::new(it.parse().unwrap(), Vec::new()));
        table.unhealthy.extend(vips.map(|vip| vip.id_of(&backend)));
        assert_eq!(down(&table), [backend.address].into());
    }

    #[test]
    fn while_every_checks_slot_moves_a_silent_backend_goes_down_and_a_slow_one_does_not() {
        let goes_down = |results: &[CheckResult]| {
            let mut seen = Seen::default();
            results.repeat(FAILURES.into()).into_iter().any(|result| {
                seen.note(result, 0.0);
                seen.is_down() == Some(true)
            })
        };
        let (answer, timeout) = (AnsweredAfterMove, TimedOutAfterMove);
        assert!(goes_down(&[timeout]) && goes_down(&[answer, TimedOut]));
        assert!(!goes_down(&[answer, timeout]) && !goes_down(&[timeout, answer]));
        assert!(!goes_down(&[answer, answer, timeout, timeout]));
    }
}
