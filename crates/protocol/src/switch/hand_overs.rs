//! A switch's part while some worker's table lacks a [hand-over](ferry_wire::removal::hand_over) that its own has.
//!
//! That worker would take the next holder's packets for the last one's, and send the answers there. So the switch sends it
//! none of them, and tells it what it has missed.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use ferry_flows::Policy;
use ferry_wire::removal::hand_over::HandOver;
use ferry_wire::removal::removed_routes::RemovedRoutes;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Network, Owner, Time};

#[derive(Default)]
pub struct HandOvers {
    has_table: bool,
    /// Those that the table lists, oldest first.
    listed: Vec<(Version, HandOver)>,
    /// For each that this life has seen come, the version of the one before, and when it came. Oldest first.
    arrivals: Vec<(Version, Time)>,
    /// Those that have asked for a lease. No other processes this switch's packets, since none has read its clock.
    workers: BTreeMap<Owner, Worker>,
    /// The oldest of their tables, if that lacks a hand-over.
    oldest_table: Option<Version>,
    /// Whether one has been listed since the workers were last prompted to ask.
    pub has_news: bool,
    /// The last holders, who may go on sending.
    pub removed_routes: RemovedRoutes,
}

#[derive(Default)]
struct Worker {
    version: Version,
    /// How many hand-overs it has been sent. If it lacks more than fit a renewal, they take turns.
    told: usize,
}

impl HandOvers {
    pub fn follow(&mut self, now: Time, table: &RoutingTable) {
        let before = self.latest();
        let listed = table.removals.iter().filter_map(|(version, it)| Some((*version, HandOver::of(it)?)));
        self.listed = listed.collect();
        self.removed_routes = RemovedRoutes::new(table);
        if self.latest() > before && self.has_table {
            self.arrivals.push((before, now));
        }
        self.has_table = true;
        self.has_news |= self.latest() > before && !self.workers.is_empty();
        self.workers.retain(|&worker, _| !table.has_fenced(worker));
        self.find_oldest_table();
    }

    /// See [`RenewalTrailer`](ferry_wire::datagram::RenewalTrailer). The oldest packet that the switch keeps has `waited` so long.
    pub fn former_table(&mut self, now: Time, waited: Duration) -> Option<(Version, Duration)> {
        self.arrivals.retain(|&(_, at)| now - at <= waited);
        Some((self.arrivals.first()?.0, now - self.arrivals.last()?.1))
    }

    fn latest(&self) -> Version {
        self.listed.last().map_or(0, |&(version, _)| version)
    }

    fn find_oldest_table(&mut self) {
        self.oldest_table = self.workers.values().map(|it| it.version).min().filter(|&it| it < self.latest());
    }

    /// Takes the version with which a worker asks for a lease, and gives some of the hand-overs that it lacks.
    pub fn handle_ask(&mut self, from: Owner, version: Version) -> Vec<(Version, HandOver)> {
        let worker = self.workers.entry(from).or_default();
        let is_news = version > worker.version;
        worker.version = version.max(worker.version);
        let lacked = &self.listed[self.listed.partition_point(|it| it.0 <= worker.version)..];
        let turns = worker.told..worker.told + lacked.len().min(HandOver::PER_RENEWAL);
        worker.told = turns.end;
        let some = turns.map(|turn| lacked[turn % lacked.len()]).collect();
        if is_news && (self.oldest_table.is_some() || version < self.latest()) {
            self.find_oldest_table();
        }
        some
    }

    /// Whether any worker still takes this host for its last holder's.
    #[inline(always)]
    pub fn is_unknown_to_any(&self, policy: &Policy, network: Network, host: IpAddr) -> bool {
        self.oldest_table.is_some_and(|version| policy.has_changed_hands(network, host, version))
    }

    /// Whether this one does.
    pub fn is_unknown_to(&self, worker: Owner, policy: &Policy, network: Network, host: IpAddr) -> bool {
        self.workers.get(&worker).is_some_and(|it| policy.has_changed_hands(network, host, it.version))
    }
}
