//! Begins an operation whenever the tier is not as the log wants it. Nothing else in the leader begins one unasked.
//!
//! For example, three instances are wanted and one dies. Once the successors have its slots, two serve, so this
//! begins `keep 3`, which fills a spare. With no spare it does nothing until one joins.
//!
//! Timers: [`LOOK_EVERY`], [`CONFIRM_FOR`], [`WAIT_OUT_CUT`], [`FIRST_RETRY`] and [`OVERTAKE_AFTER`]. A new leader starts them afresh.
//!
//! Invariants: it never changes the wanted size, never goes above it, and never replaces an operator's operation.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::api::{Goal, Operation, OperationId, Outcome};
use ferry_wire::log::Record;
use ferry_wire::{Owner, Time};

use super::autoscale::Autoscaler;
use super::context::LeaderContext;
use crate::coordinator::plan::choice::{Leeway, Proposal};
use crate::coordinator::plan::fleet::Fleet;
use crate::coordinator::state::wanted::Wanted;
use crate::coordinator::state::{CANCELLED, ClusterState};

/// How often the tier is compared with its goal.
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Two reports of every worker. The balance is checked this long after an operation, and the autoscaler replaces
/// an instance that has been cut off for this long. One whose NAT log has stalled for this long is drained.
const CONFIRM_FOR: Duration = Duration::from_secs(1);
/// A tier whose size an operator sets gives a cut this long to heal, before it replaces the instance.
const WAIT_OUT_CUT: Duration = Duration::from_secs(30);
/// The wait after a plan that did not fit. It doubles with each operation in a row that gave up.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: usize = 9;
/// The wait for another plan while an instance wants to exit.
const URGENT_RETRY: Duration = Duration::from_millis(100);
/// An operation of the autoscaler's that has run this long may be replaced by one that grows further.
const OVERTAKE_AFTER: Duration = Duration::from_secs(5);
/// An operation has left the tier unbalanced if some worker should give up more than this share of its slots or flows.
const LOPSIDED: f64 = 0.2;

#[derive(Default)]
pub struct Reconciler {
    look_at: Time,
    /// When this leader last saw an operation run, or else took office.
    busy_at: Option<Time>,
    began_at: Time,
    /// The last operation whose balance has been checked.
    checked: OperationId,
    /// The last that ended while an instance that serves was not heard, and so could not be given its share.
    hindered: OperationId,
    /// The last that denied an instance its share, and has been made up for.
    evened: OperationId,
    /// Since when an instance that serves has been cut off.
    cut_off_since: Option<Time>,
    /// Since when one has needed a drain because its NAT log has stalled.
    stalled_since: Option<Time>,
    /// Why the last plan did not fit, unless the tier has since had no need of one.
    pub obstacle: Option<String>,
}

impl Reconciler {
    /// For a write that has nothing else in it, so that an operator comes first.
    pub fn decide(&mut self, context: &LeaderContext, autoscaler: &mut Autoscaler) -> Option<Record> {
        let LeaderContext { now, cluster, ref detector, .. } = *context;
        self.busy_at.take_if(|_| cluster.running().is_some());
        let idle_for = now - *self.busy_at.get_or_insert(now);
        let wanted = cluster.wanted.as_ref().filter(|_| now >= self.look_at)?;
        (self.look_at, self.obstacle) = (now + LOOK_EVERY, None);
        if !self.may_begin(now, idle_for, cluster) || detector.is_taking_over(now, cluster) {
            return None;
        }

        let fleet = Fleet::new(now, cluster, detector);
        if idle_for < CONFIRM_FOR && !fleet.hears_all_that_serve() {
            self.hindered = cluster.last_operation();
        }
        let size = wanted.instances.min(fleet.available());
        let (why, is_needed) = match self.difference(now, size, wanted, &fleet) {
            Some(why) => (why, Need::Always),
            None if cluster.running().is_some() || size != cluster.serving() => return None,
            None if idle_for >= CONFIRM_FOR && self.take_uneven(&fleet) => {
                ("an instance can now take the share that it lacks".into(), Need::IfAnythingMoves)
            }
            None if idle_for >= CONFIRM_FOR && self.take_unchecked(&fleet) => {
                ("the last operation left the tier unbalanced".into(), Need::IfLopsided)
            }
            None => (autoscaler.take_skew(now, cluster)?.to_string(), Need::IfAnythingMoves),
        };
        let goal = goal(size, why, wanted, cluster);
        let Ok(proposal) = propose(&goal, wanted, &fleet).map_err(|why| self.obstacle = Some(why)) else {
            self.look_at = now + if cluster.must_empty() { URGENT_RETRY } else { FIRST_RETRY };
            return None;
        };
        debug_assert!(proposal.instances <= wanted.instances);
        debug_assert!(cluster.running().is_none_or(|running| running.goal.is_autoscale()));
        is_needed.holds(&proposal, &fleet).then(|| {
            self.began_at = now;
            Record::Began { goal, instances: proposal.instances, key: None }
        })
    }

    /// An instance has asked to exit, and should not wait for a retry.
    pub fn wake(&mut self) {
        self.look_at = Time::ZERO;
    }

    fn may_begin(&self, now: Time, idle_for: Duration, cluster: &ClusterState) -> bool {
        // Successors come first.
        let is_failing_over = cluster.has_orphans() && cluster.is_dealt_out();
        match cluster.running() {
            Some(running) => {
                running.goal.is_autoscale()
                    && !(cluster.is_cancelled() || cluster.must_empty() || is_failing_over)
                    && now >= self.began_at + OVERTAKE_AFTER
            }
            None if cluster.must_empty() || !cluster.is_dealt_out() => true,
            None => !is_failing_over && idle_for >= retry_delay(cluster),
        }
    }

    /// Why other instances should serve than do, if `size` of them can.
    fn difference(&mut self, now: Time, size: u16, wanted: &Wanted, fleet: &Fleet) -> Option<String> {
        let (cluster, serving) = (fleet.cluster, fleet.cluster.serving());
        let cut_off = fleet.cut_off().find(|&(id, _)| cluster.serves(id));
        self.cut_off_since = cut_off.map(|_| self.cut_off_since.unwrap_or(now));
        let stalled = fleet.stalled_logs().find(|&id| cluster.serves(id));
        self.stalled_since = stalled.map(|_| self.stalled_since.unwrap_or(now));
        if let Some(running) = cluster.running() {
            return (size > running.instances).then(|| wanted.why.clone());
        }
        if cluster.must_empty() || size > serving {
            return Some(wanted.why.clone());
        }
        // An instance that is out of reach may be dead, and then one fewer need go. And if most are unfit, the fault
        // is more likely the network's than theirs.
        let is_heard = fleet.instances.values().all(|instance| instance.reachable || instance.slots == 0);
        if !is_heard || size < wanted.instances.min(serving).div_ceil(2) {
            return None;
        }
        // Instances that share a disk do not all report it at once.
        if let Some((id, since)) = stalled.zip(self.stalled_since) {
            return (now - since >= CONFIRM_FOR).then(|| format!("the NAT log of instance {id} has stalled"));
        }
        match cut_off.zip(self.cut_off_since) {
            Some(((id, from), since)) => {
                let wait = if cluster.table.config.autoscale.is_some() { CONFIRM_FOR } else { WAIT_OUT_CUT };
                (now - since >= wait).then(|| format!("instance {id} is {from}"))
            }
            None => {
                let is_draining = cluster.cordoned.keys().any(|&id| cluster.serves(id));
                (size < serving || is_draining).then(|| wanted.why.clone())
            }
        }
    }

    /// True once for an operation that was complete but for an instance's share, as soon as all that serve may take slots.
    fn take_uneven(&mut self, fleet: &Fleet) -> bool {
        let Some(last) = fleet.cluster.operations.back() else { return false };
        let objections = || fleet.objections(Leeway { unreached: true, ..Leeway::default() });
        let is_due = last.id != self.evened
            && last.outcome == Some(Outcome::Complete)
            && last.reason.is_some()
            && !objections().into_keys().any(|id| fleet.cluster.serves(id));
        if is_due {
            (self.evened, self.checked) = (last.id, last.id);
        }
        is_due
    }

    /// True once for each operation that may have left the tier unbalanced: it gave up, it was hindered, or it was
    /// planned from loads that a burst has since outdated. What this begins is not checked in turn, so changing traffic cannot keep
    /// flows moving for ever.
    fn take_unchecked(&mut self, fleet: &Fleet) -> bool {
        let is_unchecked = fleet.cluster.operations.back().is_some_and(|last| {
            last.id != self.checked
                && (gave_up(last)
                    || last.id == self.hindered
                    || !last.goal.is_automatic() && last.outcome == Some(Outcome::Complete))
        });
        let is_due = is_unchecked && fleet.hears_all_that_serve();
        if is_due {
            self.checked = fleet.cluster.last_operation();
        }
        is_due
    }
}

/// When a plan is worth an operation.
enum Need {
    Always,
    IfLopsided,
    IfAnythingMoves,
}

impl Need {
    fn holds(self, proposal: &Proposal, fleet: &Fleet) -> bool {
        match self {
            Self::Always => true,
            Self::IfAnythingMoves => !proposal.transfers.is_empty(),
            Self::IfLopsided => {
                // For each worker, what it has and what it would give up: in slots, and in flows.
                let mut balance = BTreeMap::<Owner, [[f64; 2]; 2]>::new();
                let mut add = |owner, column: usize, slot, sign: f64| {
                    let [slots, flows] = &mut balance.entry(owner).or_default()[column];
                    *slots += sign;
                    *flows += sign * f64::from(fleet.detector.load(slot).flows);
                };
                fleet.cluster.table.placements().for_each(|(slot, it)| add(it.owner, 0, slot, 1.0));
                for (&(source, destination), slots) in &proposal.transfers {
                    slots.iter().for_each(|&slot| add(source, 1, slot, 1.0));
                    slots.iter().for_each(|&slot| add(destination, 1, slot, -1.0));
                }
                // Hashing alone spreads n flows unevenly, by about the root of n. That is no reason to pause any.
                // The more workers there are, the further the unluckiest of them is from the mean.
                let deviations = (4.0 + 2.0 * (balance.len().max(2) as f64 / 2.0).ln()).sqrt();
                balance.values().any(|&[[slots, flows], [slots_given, flows_given]]| {
                    slots_given > LOPSIDED * slots
                        || flows_given > LOPSIDED * flows + deviations * flows.sqrt()
                })
            }
        }
    }
}

/// Each try pauses flows, so tries that keep failing become rare. A new goal, or a death, starts the count afresh.
fn retry_delay(cluster: &ClusterState) -> Duration {
    let since = cluster.wanted.as_ref().map(|wanted| wanted.why_unix_us);
    let failures = cluster.operations.iter().rev().take_while(|it| gave_up(it) && it.ended_unix_us >= since);
    let doublings = failures.count().checked_sub(1);
    doublings.map_or(Duration::ZERO, |doublings| FIRST_RETRY * (1 << doublings.min(MAX_DOUBLINGS)))
}

fn gave_up(operation: &Operation) -> bool {
    operation.outcome == Some(Outcome::RolledBack) && operation.reason.as_deref() != Some(CANCELLED)
}

/// The history shows an operation as the autoscaler's, unless it finishes what an operator or a SIGTERM began.
fn goal(size: u16, why: String, wanted: &Wanted, cluster: &ClusterState) -> Goal {
    let is_operators = cluster.must_empty()
        || cluster.takeover.is_some()
        || wanted.by_operator && size < cluster.serving() && cluster.running().is_none();
    match cluster.table.config.autoscale.is_some() && !is_operators {
        true => Goal::Autoscale { instances: size, why },
        false => Goal::Keep(wanted.instances),
    }
}

/// The autoscaler has judged the load for its own size. Any other shrink must not overload the tier, unless flows
/// would otherwise die with an instance that is leaving.
fn propose(goal: &Goal, wanted: &Wanted, fleet: &Fleet) -> Result<Proposal, String> {
    let proposal = fleet.propose(goal, wanted.instances, false)?;
    let is_judged = !wanted.by_operator && proposal.instances == wanted.instances;
    match fleet.overload(&proposal) {
        Some(overload) if !is_judged && !fleet.cluster.must_empty() => Err(overload),
        _ => Ok(proposal),
    }
}

/// Why no operation can empty the instances that are leaving, or take the tier to the size that it has instances for.
pub fn obstacle(fleet: &Fleet) -> Option<String> {
    let cluster = fleet.cluster;
    let wanted = cluster.wanted.as_ref().filter(|_| cluster.running().is_none())?;
    let size = wanted.instances.min(fleet.available());
    let is_off = cluster.must_empty() || size != cluster.serving() && !cluster.has_orphans();
    is_off.then(|| propose(&goal(size, String::new(), wanted, cluster), wanted, fleet).err())?
}
