//! Which next hops answer some workers and ignore others, as a firewall does that lacks a new instance's address,
//! and which answer too late for a move.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ferry_wire::message::MAX_SILENT_NEXT_HOPS;
use ferry_wire::{Owner, WorkerId};

use crate::coordinator::state::ClusterState;

/// A warning names no more next hops than this.
const MOST_NAMED: usize = 4;

/// Each worker's last report of its next hops.
#[derive(Default)]
pub struct Echoes(BTreeMap<WorkerId, Report>);

/// The lists are in order.
struct Report {
    from: Owner,
    silent: Vec<SocketAddr>,
    /// Those that are silent, or that ration their answers.
    sparing: Vec<SocketAddr>,
    late: Vec<SocketAddr>,
}

impl Echoes {
    pub fn handle_report(
        &mut self,
        from: Owner,
        silent: &[SocketAddr],
        sparing: &[SocketAddr],
        late: &[SocketAddr],
    ) {
        self.0.insert(
            from.worker,
            Report { from, silent: silent.into(), sparing: sparing.into(), late: late.into() },
        );
    }

    /// Whether this life of a worker has reported. Its first report waits until it knows of every next hop.
    pub fn has_report(&self, worker: Owner) -> bool {
        self.reports(&[worker]).next().is_some()
    }

    /// The next hops that one of these workers finds silent.
    pub fn silent(&self, workers: &[Owner]) -> BTreeSet<SocketAddr> {
        self.reports(workers).flat_map(|report| &report.silent).copied().collect()
    }

    /// Whether none of these workers finds a next hop silent.
    pub fn answers_all(&self, via: SocketAddr, workers: &[Owner]) -> bool {
        self.reports(workers).all(|report| is_left_out(via, &report.silent))
    }

    /// Whether a next hop answers one of these workers, and has answers to spare. One that rations them may leave
    /// another worker without any, and still carry its packets.
    pub fn answers(&self, via: SocketAddr, workers: &[Owner]) -> bool {
        self.reports(workers).any(|report| is_left_out(via, &report.sparing))
    }

    /// What an operator should know before slots move, if a next hop always answers some slot's owner too late for a hold.
    pub fn warning(&self, cluster: &ClusterState) -> Option<String> {
        let owners: Vec<_> = cluster.holdings.keys().copied().collect();
        let late: BTreeSet<_> = self.reports(&owners).flat_map(|report| &report.late).collect();
        let mut names: Vec<_> = late.iter().take(MOST_NAMED).map(ToString::to_string).collect();
        names.extend((late.len() > MOST_NAMED).then(|| format!("and {} more", late.len() - MOST_NAMED)));
        (!names.is_empty()).then(|| {
            format!(
                "pings to next hop {} always take longer than a move may pause a flow. To stay in order, the moved \
                 flows' packets for it will wait for the answer, which can take over 50 ms",
                names.join(", ")
            )
        })
    }

    fn reports(&self, workers: &[Owner]) -> impl Iterator<Item = &Report> {
        workers.iter().filter_map(|&owner| self.0.get(&owner.worker).filter(|report| report.from == owner))
    }
}

/// A full list says nothing of the next hops beyond its last.
fn is_left_out(via: SocketAddr, list: &[SocketAddr]) -> bool {
    list.binary_search(&via).is_err_and(|position| position < MAX_SILENT_NEXT_HOPS)
}
