//! How fast the leader begins the moves of a large plan in a large tier.
//!
//! There a flip costs a message to each of hundreds of switches, and many workers may share a host. If all moves began at
//! once, their copies would fill those hosts together, and each would be slow enough to go stale. So moves are planned and
//! granted in rounds, a few at a time. Those of one round end at about the same moment, and their flips share a message.
//!
//! A host sits rounds out while a step that it has begun is unfinished. Steps take longer as it runs out of time, so a host
//! that has none to spare moves its slots more slowly, and its packets are not delayed for them. The other hosts go on.
//! Where a scheduler measures a host's idle time, the gap between its rounds follows that too, so that they take about half of it.
//! Workers are taken to share a host if they share an IP address.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use ferry_wire::log::{Move, Record};
use ferry_wire::{Epoch, Owner, Time};

use crate::coordinator::detector::FailureDetector;
use crate::coordinator::plan::MOVE_SLOTS;
use crate::coordinator::state::ClusterState;
use crate::timing::Timing;

/// Each move costs every switch the same, whatever its size, so those of a round are large.
pub const MOVE_FLOWS: u64 = 64_000;
/// Longer than a pre-copy takes as a rule, so that a move is granted in the round after its plan.
const USUAL_GAP: Duration = Duration::from_millis(64);
/// On a host with ample time to spare. A pre-copy and its commit take about as long there.
const SHORTEST_GAP: Duration = Duration::from_millis(32);
/// Rounds leave this share of a host's time to bursts of packets,
const KEPT_SPARE: f32 = 0.04;
/// and beyond that, each leaves all its cores idle for this long. A round of a large plan takes about as much from 32 cores.
const IDLE_EACH_ROUND: Duration = Duration::from_millis(6);
/// A host's reports show what its rounds take only so long after the first.
const MEASURED_AFTER: Duration = Duration::from_millis(200);
/// A move may be slow for reasons of its own, and its hosts' others must go on.
const LONGEST_STEP: Duration = Duration::from_millis(200);
/// A plan is spread over no more rounds than this, however large the tier is.
const MOST_ROUNDS: usize = 36;
/// A plan that has no more slots than this has no rounds.
const LEAST_SLOTS: usize = 2 * MOVE_SLOTS;
/// A round begins as many slots as so many hosts may. With more, one stall of a next hop would abort much of the plan.
const HOSTS_WORTH: usize = 2;

pub struct Rounds {
    /// A round plans no further move for a host once that host's moves have this many slots.
    slots_each: usize,
    first_at: Option<Time>,
    /// When each host last took part in one.
    last_at: BTreeMap<Host, Time>,
    /// The moves that have lately been planned or granted, and when.
    steps: BTreeMap<Epoch, Time>,
    /// When the next may become due with no news of a move.
    pub wake_at: Time,
}

/// What one round may still begin.
pub struct Round<'a> {
    pub cluster: &'a ClusterState,
    /// The hosts that sit it out,
    behind: BTreeSet<Host>,
    /// and those for which it only grants. Their copies would go stale before their next round.
    resting: BTreeSet<Host>,
    slots_each: usize,
    /// The slots that it has planned, in all and for each host.
    slots: usize,
    slots_of: BTreeMap<Host, usize>,
}

/// None for a worker that is no member.
type Host = Option<IpAddr>;

impl Rounds {
    /// For a plan that moves so many slots. One that `relieves` an overloaded worker has none, since packets are shed until it ends.
    pub fn new(slots: usize, relieves: bool, timing: &Timing) -> Option<Self> {
        let slots_each = slots.div_ceil(MOST_ROUNDS).max(LEAST_SLOTS);
        let rounds = Self {
            slots_each,
            first_at: None,
            last_at: BTreeMap::new(),
            steps: BTreeMap::new(),
            wake_at: Time::NEVER,
        };
        (timing.is_large && slots > LEAST_SLOTS && !relieves).then_some(rounds)
    }

    /// The round that this batch may be. It has the next record of each move that is ready for one.
    pub fn due<'a>(
        &self,
        now: Time,
        batch: &[Record],
        cluster: &'a ClusterState,
        detector: &FailureDetector,
    ) -> Option<Round<'a>> {
        let (due_at, rests) = self.rests(now, detector);
        if now < due_at {
            return None;
        }
        let is_ready = |epoch| batch.iter().any(|record| move_of(record) == Some(epoch));
        let unfinished =
            self.steps.iter().filter(|&(&epoch, &at)| now - at < LONGEST_STEP && !is_ready(epoch));
        let moves = unfinished.filter_map(|(epoch, _)| cluster.moves.get(epoch));
        let busy = moves.flat_map(|open| hosts([open.of.source, open.of.destination], cluster));
        let nearly_due =
            rests.iter().filter(|&(_, &until)| until - now < SHORTEST_GAP).map(|(&host, _)| host);
        let (behind, resting) = (nearly_due.chain(busy).collect(), rests.into_keys().collect());
        Some(Round { behind, resting, slots_each: self.slots_each, ..Round::unlimited(cluster) })
    }

    /// When the next round may be at the soonest, and until when each host that is between two of its own rests.
    fn rests(&self, now: Time, detector: &FailureDetector) -> (Time, BTreeMap<Host, Time>) {
        let is_measured = self.first_at.is_some_and(|at| now - at >= MEASURED_AFTER);
        let left = |spare: f32| if is_measured { spare } else { spare.midpoint(KEPT_SPARE) };
        let gaps = detector.spare_time.hosts(now).map(|(host, spare)| (Some(host), gap(left(spare))));
        let gaps = BTreeMap::from_iter(gaps);
        let shortest = gaps.values().copied().fold(USUAL_GAP, Duration::min);
        let due_at = self.last_at.values().max().map_or(Time::ZERO, |&at| at + shortest);
        let rests =
            self.last_at.iter().map(|(&host, &at)| (host, at + *gaps.get(&host).unwrap_or(&USUAL_GAP)));
        (due_at, rests.filter(|&(_, until)| now < until).collect())
    }

    /// A batch that plans or grants a move is a round, but not for a host that rests.
    pub fn follow(
        &mut self,
        now: Time,
        batch: &[Record],
        cluster: &ClusterState,
        detector: &FailureDetector,
    ) {
        self.steps.retain(|_, at| now - *at < LONGEST_STEP);
        let (_, resting) = self.rests(now, detector);
        for record in batch {
            let of = match record {
                Record::Planned(of) => of,
                Record::Granted { epoch } => &cluster.moves[epoch].of,
                _ => continue,
            };
            self.steps.insert(of.epoch, now);
            self.first_at.get_or_insert(now);
            let hosts = hosts([of.source, of.destination], cluster).into_iter();
            self.last_at.extend(hosts.filter(|host| !resting.contains_key(host)).map(|host| (host, now)));
        }
        let (due_at, rests) = self.rests(now, detector);
        self.wake_at =
            Some(due_at).filter(|&at| now < at).or(rests.into_values().min()).unwrap_or(Time::NEVER);
    }
}

/// The time between two rounds on a host whose cores are idle for this share of their time, with the rounds going on.
fn gap(spare: f32) -> Duration {
    let seconds = IDLE_EACH_ROUND.as_secs_f32() / (spare - KEPT_SPARE).max(f32::EPSILON);
    Duration::from_secs_f32(seconds).clamp(SHORTEST_GAP, LONGEST_STEP)
}

impl<'a> Round<'a> {
    /// For a plan that has no rounds.
    pub fn unlimited(cluster: &'a ClusterState) -> Self {
        let (behind, resting, slots_of) = Default::default();
        Self { cluster, behind, resting, slots_each: usize::MAX, slots: 0, slots_of }
    }

    /// One host that is ready is enough, or two that are behind by turns would let the copy go stale.
    pub fn may_grant(&self, of: &Move) -> bool {
        hosts([of.source, of.destination], self.cluster).iter().any(|host| !self.behind.contains(host))
    }

    pub fn may_plan(&self, parties: [Owner; 2]) -> bool {
        let has_room = |host| self.slots_of.get(host).is_none_or(|&slots| slots < self.slots_each);
        let is_due = |host| !self.behind.contains(host) && !self.resting.contains(host);
        self.slots / HOSTS_WORTH < self.slots_each
            && hosts(parties, self.cluster).iter().all(|host| is_due(host) && has_room(host))
    }

    pub fn note_plan(&mut self, of: &Move) {
        self.slots += of.slots.len();
        for host in BTreeSet::from(hosts([of.source, of.destination], self.cluster)) {
            *self.slots_of.entry(host).or_default() += of.slots.len();
        }
    }
}

fn hosts(parties: [Owner; 2], cluster: &ClusterState) -> [Host; 2] {
    parties.map(|worker| cluster.table.member(worker).map(|member| member.applicant.address.ip()))
}

fn move_of(record: &Record) -> Option<Epoch> {
    match *record {
        Record::Planned(ref of) => Some(of.epoch),
        Record::Granted { epoch } | Record::Flipped { epoch, .. } | Record::RolledBack { epoch, .. } => {
            Some(epoch)
        }
        _ => None,
    }
}
