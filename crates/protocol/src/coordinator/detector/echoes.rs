//! Which next hops answer some workers and ignore others, as a firewall does that lacks a new instance's address,
//! and which answer too late for a move.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::message::MAX_SILENT_NEXT_HOPS;
use ferry_wire::{Owner, Time, WorkerId};

use crate::coordinator::state::ClusterState;

/// A warning names no more next hops than this.
const MOST_NAMED: usize = 4;
/// Workers notice the death of a next hop within this time of each other.
const NOTICED_WITHIN: Duration = Duration::from_secs(5);

/// Each worker's last report of its next hops.
#[derive(Default)]
pub struct Echoes(BTreeMap<WorkerId, Report>);

struct Report {
    from: Owner,
    /// Each has since when it has been listed.
    silent: BTreeMap<SocketAddr, Time>,
    /// The same of those that are silent or ration their answers. It is zero for one that has always been listed.
    sparing: BTreeMap<SocketAddr, Time>,
    late: Vec<SocketAddr>,
}

impl Report {
    /// Until when a next hop had answers to spare. A full list says nothing of those beyond its last.
    fn answered_until(&self, via: SocketAddr) -> Time {
        let is_beyond =
            self.sparing.len() >= MAX_SILENT_NEXT_HOPS && self.sparing.range(via..).next().is_none();
        self.sparing.get(&via).copied().unwrap_or(if is_beyond { Time::ZERO } else { Time::NEVER })
    }
}

impl Echoes {
    pub fn handle_report(
        &mut self,
        now: Time,
        from: Owner,
        silent: &[SocketAddr],
        sparing: &[SocketAddr],
        late: &[SocketAddr],
    ) {
        let last = self.0.get(&from.worker).filter(|last| last.from == from);
        let silent =
            silent.iter().map(|&via| (via, last.and_then(|it| it.silent.get(&via)).copied().unwrap_or(now)));
        let sparing =
            sparing.iter().map(|&via| (via, last.map_or(Time::ZERO, |it| it.answered_until(via).min(now))));
        let report = Report { from, silent: silent.collect(), sparing: sparing.collect(), late: late.into() };
        self.0.insert(from.worker, report);
    }

    /// Whether this life of a worker has reported. Its first report waits until it knows of every next hop.
    pub fn has_report(&self, worker: Owner) -> bool {
        self.reports(&[worker]).next().is_some()
    }

    /// The next hops that one of these workers finds silent.
    pub fn silent(&self, workers: &[Owner]) -> BTreeSet<SocketAddr> {
        self.reports(workers).flat_map(|report| report.silent.keys()).copied().collect()
    }

    /// Until when a next hop answered one of these workers, and had answers to spare. That is never, if it still does.
    /// One that rations them may leave another worker without any, and still carry its packets.
    pub fn answered_until(&self, via: SocketAddr, workers: &[Owner]) -> Time {
        let mut latest = Time::ZERO;
        for report in self.reports(workers) {
            latest = latest.max(report.answered_until(via));
            if latest == Time::NEVER {
                break;
            }
        }
        latest
    }

    /// Whether one of these workers has found a next hop silent since well before it last answered others. So an outage
    /// of the next hop does not hide that it ignores them.
    pub fn was_silent_by(&self, via: SocketAddr, workers: &[Owner], answered_until: Time) -> bool {
        let mut silences = self.reports(workers).filter_map(|report| report.silent.get(&via));
        silences.any(|&since| since + NOTICED_WITHIN <= answered_until)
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
