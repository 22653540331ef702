//! Which next hops answer some workers and ignore others, as a firewall does that lacks a new instance's address,
//! and which answer too late for a move.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::message::{MAX_SILENT_NEXT_HOPS, NextHopSilence};
use ferry_wire::{Owner, Time, WorkerId};

use super::routes::RouteIndex;
use crate::coordinator::state::ClusterState;

/// A warning names no more next hops than this.
const MOST_NAMED: usize = 4;
/// Workers notice the death of a next hop within this time of each other,
const NOTICED_WITHIN: Duration = Duration::from_secs(5);
/// and this much more for each next hop that there is, since they probe them in turn.
const NOTICED_WITHIN_EACH: Duration = Duration::from_millis(10);
/// A next hop that has answered nobody for this long has no connections left to protect, and bars no instance.
const OUTAGE_LASTS: Duration = Duration::from_mins(5);

/// The times in a [`Report`] are this much ahead of the clock, so that they can lie before this process began.
const HISTORY: Duration = Duration::from_mins(60);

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
    at: Time,
    /// For each of `silent`, since when this worker, or an earlier life of it, has found it so.
    silent_since: Vec<Time>,
    /// For each of `sparing`, when it last had answers to spare for this life of the worker.
    answered_at: Vec<Option<Time>>,
}

impl Report {
    fn silent_since(&self, via: SocketAddr) -> Option<Time> {
        Some(self.silent_since[self.silent.binary_search(&via).ok()?])
    }

    fn answered_at(&self, via: SocketAddr) -> Option<Time> {
        match self.sparing.binary_search(&via) {
            Ok(position) => self.answered_at[position],
            Err(_) => is_left_out(via, &self.sparing).then_some(self.at),
        }
    }
}

impl Echoes {
    pub fn handle_report(
        &mut self,
        now: Time,
        from: Owner,
        silent: &[SocketAddr],
        silences: &[NextHopSilence],
        sparing: &[SocketAddr],
        late: &[SocketAddr],
    ) {
        let ago = move |span| now + HISTORY.saturating_sub(span);
        let (now, last) = (ago(Duration::ZERO), self.0.get(&from.worker));
        // In format 9 a worker gives no history.
        let history = |via| silences.get(silent.binary_search(&via).ok()?);
        // A restart does not get an instance past a firewall.
        let silent_since = |&via: &_| {
            let reported = history(via).map(|it| ago(it.has_lasted));
            last.and_then(|it| it.silent_since(via)).or(reported).unwrap_or(now)
        };
        let answered_at = |&via: &_| match last.filter(|last| last.from == from) {
            Some(last) => last.answered_at(via),
            None => Some(ago(history(via)?.answered_ago?)),
        };
        let report = Report {
            from,
            silent: silent.into(),
            sparing: sparing.into(),
            late: late.into(),
            at: now,
            silent_since: silent.iter().map(silent_since).collect(),
            answered_at: sparing.iter().map(answered_at).collect(),
        };
        self.0.insert(from.worker, report);
    }

    /// Whether this life of a worker has reported. Its first report waits until it knows of every next hop.
    pub fn has_report(&self, worker: Owner) -> bool {
        self.reports(&[worker]).next().is_some()
    }

    /// The next hops that one of these workers finds silent.
    pub fn silent(&self, workers: &[Owner]) -> BTreeSet<SocketAddr> {
        self.reports(workers).flat_map(|report| &report.silent).copied().collect()
    }

    /// Whether this worker finds a next hop silent, and did not at that time.
    pub fn has_lost_one_since(&self, time: Time, worker: Owner) -> bool {
        self.reports(&[worker]).any(|report| report.silent_since.iter().any(|&since| since > time + HISTORY))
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

    /// When a next hop was last known to answer one of these workers, unless that is long ago.
    pub fn answered_at(&self, now: Time, via: SocketAddr, workers: &[Owner]) -> Option<Time> {
        let last = self.reports(workers).filter_map(|report| report.answered_at(via)).max();
        last.filter(|&last| now + HISTORY - last < OUTAGE_LASTS)
    }

    /// Whether one of these workers has found a next hop silent since well before it last answered another. If so it was
    /// being ignored, and has not just noticed an outage sooner.
    pub fn was_silent_before(
        &self,
        answered_at: Time,
        via: SocketAddr,
        workers: &[Owner],
        routes: &RouteIndex,
    ) -> bool {
        let margin = NOTICED_WITHIN + NOTICED_WITHIN_EACH * routes.count_next_hops();
        self.reports(workers)
            .filter_map(|report| report.silent_since(via))
            .any(|since| since + margin <= answered_at)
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
