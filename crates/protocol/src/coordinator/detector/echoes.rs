//! Which next hops answer some workers and ignore others, as a firewall does that lacks a new instance's address.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ferry_wire::message::MAX_SILENT_NEXT_HOPS;
use ferry_wire::{Owner, WorkerId};

/// Each worker's last report of its next hops.
#[derive(Default)]
pub struct Echoes(BTreeMap<WorkerId, Report>);

/// Both lists are in order.
struct Report {
    from: Owner,
    silent: Vec<SocketAddr>,
    /// Those that are silent, or that ration their answers.
    sparing: Vec<SocketAddr>,
}

impl Echoes {
    pub fn handle_report(&mut self, from: Owner, silent: &[SocketAddr], sparing: &[SocketAddr]) {
        self.0.insert(from.worker, Report { from, silent: silent.into(), sparing: sparing.into() });
    }

    /// The next hops that one of these workers finds silent.
    pub fn silent(&self, workers: &[Owner]) -> BTreeSet<SocketAddr> {
        self.reports(workers).flat_map(|report| &report.silent).copied().collect()
    }

    /// Whether a next hop answers one of these workers, and has answers to spare. One that rations them may leave
    /// another worker without any, and still carry its packets. A full list says nothing of those beyond its last.
    pub fn answers(&self, via: SocketAddr, workers: &[Owner]) -> bool {
        self.reports(workers).any(|Report { sparing, .. }| {
            sparing.binary_search(&via).is_err_and(|position| position < MAX_SILENT_NEXT_HOPS)
        })
    }

    fn reports(&self, workers: &[Owner]) -> impl Iterator<Item = &Report> {
        workers.iter().filter_map(|&owner| self.0.get(&owner.worker).filter(|report| report.from == owner))
    }
}
