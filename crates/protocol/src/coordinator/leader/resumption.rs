//! Whether the leader may trust its log, and how it goes on when the log has restarted with most of its witnesses.
//!
//! A disk is put back only while its process is stopped. So a witness that has run ever since a trusted leader vouched for it
//! still has all that it stored, and half of the witnesses in that state vouch for the log. So does a coordinator's own unbroken
//! view of a trusted log. That covers every ordinary change of leader.
//!
//! Failing both, the log and its witnesses may be old copies, which look just as they would after a power cut. The leader then:
//!
//! 1. Calls the roll. It logs only an operator's commands and renews no lease, until it has heard every node that the log lists,
//!    or the operator has confirmed the log. A node that knows of a later table [stops it](crate::coordinator::state::rewind).
//! 2. Logs a [resumption](ferry_wire::table::RoutingTable::resumption). A switch that has it never goes over to a worker that
//!    joined after the copy was taken, and for which nobody has therefore waited.
//! 3. Is trusted, once enough switches have that on their disks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::format::FORMAT_9;
use ferry_wire::log::Record;
use ferry_wire::message::Order;
use ferry_wire::problems::{Problem, Severity};
use ferry_wire::table::{Applicant, Version};
use ferry_wire::witness::{Store, Stored};
use ferry_wire::{NodeId, SwitchId, Time, WorkerId};

use super::context::LeaderContext;
use super::witnesses::{self, Witnesses};
use crate::coordinator::state::ClusterState;

const ASK_EVERY: Duration = Duration::from_millis(100);
/// The status names no more nodes than this.
const MOST_NAMED: usize = 16;

#[derive(Default)]
pub enum Resumption {
    #[default]
    Trusted,
    CallsTheRoll(Box<RollCall>),
    /// The log has the resumption in this version.
    AwaitsSwitches(Version),
}

#[derive(Default)]
pub struct RollCall {
    since: Time,
    ask_at: Time,
    /// Each switch's latest answer.
    switches: BTreeMap<SwitchId, Stored>,
    /// Those that have left the tier, and knew no more than the log.
    left: BTreeSet<SwitchId>,
    workers: BTreeSet<WorkerId>,
    is_confirmed: bool,
}

impl Resumption {
    pub fn in_doubt(now: Time) -> Self {
        Self::CallsTheRoll(Box::new(RollCall { since: now, ..RollCall::default() }))
    }

    pub fn is_trusted(&self) -> bool {
        matches!(self, Self::Trusted)
    }

    pub fn calls_the_roll(&self) -> bool {
        matches!(self, Self::CallsTheRoll(_))
    }

    /// Takes the operator's word that no node which is missing knows more than the log.
    pub fn confirm(&mut self) {
        if let Self::CallsTheRoll(roll) = self {
            roll.is_confirmed = true;
        }
    }

    /// For a listed worker whose table the log accounts for.
    pub fn handle_report(&mut self, from: WorkerId) {
        if let Self::CallsTheRoll(roll) = self {
            roll.workers.insert(from);
        }
    }

    /// A request to join from a worker's own address shows that its listed life is over. `version` is that of its last table.
    pub fn handle_join(&mut self, cluster: &ClusterState, from: WorkerId, new: Applicant, version: Version) {
        let listed = cluster.table.members.get(&NodeId::Worker(from));
        if let Self::CallsTheRoll(roll) = self
            && version <= cluster.table.version
            && listed.is_some_and(|old| old.applicant.address == new.address)
        {
            // The instance may have started again with fewer threads.
            let dropped = (new.threads..WorkerId::PER_INSTANCE).map(|it| WorkerId::new(from.instance(), it));
            roll.workers.extend(dropped.chain([from]));
        }
    }

    /// Takes an answer that the log accounts for.
    pub fn handle_answer(&mut self, context: &LeaderContext, from: SwitchId, answer: Stored) {
        if let Self::CallsTheRoll(roll) = self
            && witnesses::is_from_listed_disk(context, from, &answer)
            && answer.token.1 >= roll.switches.get(&from).map_or(roll.since, |known| known.token.1)
        {
            roll.switches.insert(from, answer);
        }
    }

    /// Sends the questions that are due, and returns when the next are.
    pub fn poll(
        &mut self,
        context: &LeaderContext,
        witnesses: &mut Witnesses,
        orders: &mut Vec<(NodeId, Order)>,
    ) -> Time {
        let LeaderContext { now, cluster, head, ref detector, .. } = *context;
        match self {
            Self::CallsTheRoll(roll) if roll.is_needless(cluster) => {
                self.end_roll_call(Self::Trusted, context, witnesses)
            }
            Self::CallsTheRoll(roll) => {
                if now >= roll.ask_at {
                    roll.ask_at = now + ASK_EVERY;
                    roll.left.extend(
                        cluster
                            .table
                            .switches()
                            .map(|(id, _)| id)
                            .filter(|&id| detector.has_left(id, cluster)),
                    );
                    let ask =
                        Store { token: (head.nonce, now), replace: None, vouch: None, calls_the_roll: true };
                    orders.extend(
                        cluster.table.switches().map(|(id, _)| (NodeId::Switch(id), Order::Store(ask))),
                    );
                }
                return roll.ask_at;
            }
            &mut Self::AwaitsSwitches(version)
                if cluster.is_blocked_by(|id| detector.saved_version(id, cluster) >= Some(version)) =>
            {
                *self = Self::Trusted
            }
            _ => {}
        }
        Time::NEVER
    }

    /// The record that ends the roll call, once that is due.
    pub fn decide(&self, &LeaderContext { cluster, head, .. }: &LeaderContext) -> Option<Record> {
        let resumed = Record::Resumed { nonce: head.nonce.wrapping_add(cluster.table.version) };
        (self.calls_the_roll() && !self.awaits_confirmation(cluster)).then_some(resumed)
    }

    pub fn handle_commit(&mut self, context: &LeaderContext, record: &Record, witnesses: &mut Witnesses) {
        // If the log was slow to answer, another roll call has begun, and this record does not end it.
        if matches!(record, Record::Resumed { .. }) && self.decide(context).is_some() {
            self.end_roll_call(Self::AwaitsSwitches(context.cluster.table.version), context, witnesses);
        }
    }

    fn end_roll_call(&mut self, next: Self, context: &LeaderContext, witnesses: &mut Witnesses) {
        if let Self::CallsTheRoll(roll) = std::mem::replace(self, next) {
            roll.switches.into_iter().for_each(|(id, answer)| witnesses.handle_answer(context, id, answer));
        }
    }

    /// Whether only the missing nodes or the operator can end the roll call.
    pub fn awaits_confirmation(&self, cluster: &ClusterState) -> bool {
        matches!(self, Self::CallsTheRoll(roll) if !roll.is_confirmed && roll.missing(cluster).next().is_some())
    }

    /// Says whom the leader waits for, once every node that runs has had time to report.
    pub fn problem(&self, now: Time, cluster: &ClusterState) -> Option<Problem> {
        let Self::CallsTheRoll(roll) = self else { return None };
        if !self.awaits_confirmation(cluster) || now - roll.since < cluster.timing().silence() {
            return None;
        }
        let mut names = Vec::from_iter(roll.missing(cluster).map(|node| match node {
            NodeId::Worker(worker) => format!("instance {}", worker.instance()),
            other => other.to_string(),
        }));
        names.dedup();
        if let more @ 1.. = names.len().saturating_sub(MOST_NAMED) {
            names.splice(MOST_NAMED.., [format!("and {more} more")]);
        }
        let message = format!(
            "the log may be an old copy, since most of its witnesses have restarted with it or are down. Leases, moves, failovers and joins wait \
             to hear from {}; start them, or run `ferry confirm` if they have stopped or no disk was put back",
            names.join(", ")
        );
        Some(Problem { severity: Severity::Critical, topic: "restart".into(), message })
    }
}

impl RollCall {
    /// Whether enough witnesses vouch for the log, or it has no node to wait for. Before format 9 no switch can say whether it has restarted.
    fn is_needless(&self, cluster: &ClusterState) -> bool {
        let vouches = |id: &&SwitchId| self.switches.get(id).is_some_and(|answer| answer.is_vouched);
        let is_half = |set: &Vec<_>| 2 * set.iter().filter(vouches).count() >= set.len();
        let sets = cluster.witness_sets();
        cluster.table.format < FORMAT_9
            || cluster.table.members.is_empty()
            || sets.iter().any(|set| !set.is_empty()) && sets.iter().all(is_half)
    }

    /// The listed nodes that have not been heard.
    fn missing(&self, cluster: &ClusterState) -> impl Iterator<Item = NodeId> {
        cluster.table.members.keys().copied().filter(|node| match node {
            NodeId::Switch(id) => !self.switches.contains_key(id) && !self.left.contains(id),
            NodeId::Worker(id) => !self.workers.contains(id),
            NodeId::Coordinator(_) => false,
        })
    }
}
