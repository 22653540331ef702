//! Whether the leader may trust its log, and how it goes on when the log has restarted with most of its witnesses.
//!
//! A disk is put back only while its process is stopped. So a log that was trusted stays so [until its store restarts](crate::coordinator::log).
//! After that the leader asks the switches, and meanwhile renews no lease and lets no node join or be fenced. A witness that has
//! run ever since a trusted leader vouched for it still has all that it stored, and half of the witnesses in that state vouch
//! for the log. If fewer than half answer at all, the leader waits for them, as it does whenever most witnesses are down.
//!
//! That leaves a half which only restarted witnesses make up. They and the log may be old copies, which look just as they would
//! after a power cut. The leader then:
//!
//! 1. Waits until it has heard every node that the log lists, or the operator lets it go on without the rest. A node that
//!    knows of a later table [stops it](crate::coordinator::state::rewind). It also waits for a lease after each switch's
//!    first answer, since the process before may have renewed a successor that the log lacks.
//! 2. Logs a [resumption](ferry_wire::table::RoutingTable::resumption). A switch that has it never goes over to a worker that
//!    joined after the copy was taken, and for which nobody has therefore waited.
//! 3. Is trusted, once enough switches have that on their disks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::api::Request;
use ferry_wire::confirmation::{Question, Review};
use ferry_wire::log::{Record, Verdict};
use ferry_wire::message::Order;
use ferry_wire::problems::{Problem, Severity};
use ferry_wire::table::{Applicant, Version};
use ferry_wire::witness::{Memory, Store, Stored};
use ferry_wire::{NodeId, SwitchId, Time, WorkerId};

use super::context::LeaderContext;
use super::witnesses::{self, Witnesses};
use crate::coordinator::state::ClusterState;
use crate::timing::with_drift;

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
    workers: BTreeSet<WorkerId>,
    /// When the latest of the switches' processes was first heard.
    heard_at: Time,
    is_confirmed: bool,
}

impl Resumption {
    pub fn after_restart(now: Time, cluster: &ClusterState) -> Self {
        match cluster.table.members.is_empty() {
            true => Self::Trusted,
            false => {
                Self::CallsTheRoll(Box::new(RollCall { since: now, heard_at: now, ..RollCall::default() }))
            }
        }
    }

    pub fn is_trusted(&self) -> bool {
        matches!(self, Self::Trusted)
    }

    pub fn calls_the_roll(&self) -> bool {
        matches!(self, Self::CallsTheRoll(_))
    }

    /// Whether most witnesses have just answered the roll call, and so hear this leader.
    pub fn is_answered(&self, now: Time, cluster: &ClusterState) -> bool {
        let Self::CallsTheRoll(roll) = self else { return false };
        let is_fresh = |answer: &Stored| now - answer.token.1 < cluster.timing().lease_round();
        cluster.has_most_witnesses(|id| roll.switches.get(&id).is_some_and(is_fresh))
    }

    /// Takes the operator's word that no node which is missing knows more than the log. It must name them all, so that a
    /// confirmation of something else does not pass for it. None if the request is about something else.
    pub fn confirm(&mut self, cluster: &ClusterState, request: &Request) -> Option<Verdict> {
        let Request::Confirm { confirmation, .. } = request else { return None };
        let unheard = self.unheard(cluster);
        match self {
            Self::CallsTheRoll(roll) if !unheard.is_empty() => {
                roll.is_confirmed = unheard.iter().all(|name| confirmation.unheard.contains(name));
                Some(match roll.is_confirmed {
                    true => Verdict::Done,
                    false => Verdict::Refused(format!(
                        "the log has restarted with most of its witnesses, and waits to hear from {}; to go on without \
                         them, run `ferry confirm` with no option, or name them all under `unheard` in the API",
                        list(unheard)
                    )),
                })
            }
            _ => (!confirmation.unheard.is_empty()).then_some(Verdict::Needless),
        }
    }

    /// Whether the operator's word, if that was given, would be lost with this leader. The next would call the roll again.
    pub fn is_under_way(&self) -> bool {
        match self {
            Self::Trusted => false,
            Self::CallsTheRoll(roll) => roll.is_confirmed,
            Self::AwaitsSwitches(_) => true,
        }
    }

    /// What a switch has last said that it remembers, if it has answered a roll call that is still open.
    pub fn memory_of(&self, id: SwitchId) -> Option<Memory> {
        let Self::CallsTheRoll(roll) = self else { return None };
        Some(roll.switches.get(&id)?.memory)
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
            && roll.switches.insert(from, answer).is_none_or(|known| known.process != answer.process)
        {
            roll.heard_at = context.now;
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
            Self::CallsTheRoll(roll) if roll.is_vouched_for(cluster) => {
                self.end_roll_call(Self::Trusted, context, witnesses)
            }
            Self::CallsTheRoll(roll) => {
                if now >= roll.ask_at {
                    roll.ask_at = now + ASK_EVERY;
                    let ask =
                        Store { token: (head.nonce, now), replace: None, vouch: None, is_in_doubt: true };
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
    pub fn decide(&self, &LeaderContext { now, cluster, head, .. }: &LeaderContext) -> Option<Record> {
        let resumed = Record::Resumed { nonce: head.nonce.wrapping_add(cluster.table.version) };
        let Self::CallsTheRoll(roll) = self else { return None };
        let has_waited = now - roll.heard_at >= with_drift(cluster.timing().lease);
        (has_waited && roll.needs_restarted_witnesses(cluster) && self.unheard(cluster).is_empty())
            .then_some(resumed)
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

    /// The names of the nodes that only the operator can let the leader do without.
    fn unheard(&self, cluster: &ClusterState) -> Vec<String> {
        let Self::CallsTheRoll(roll) = self else { return Vec::new() };
        if roll.is_confirmed || !roll.needs_restarted_witnesses(cluster) {
            return Vec::new();
        }
        let mut names = Vec::from_iter(roll.missing(cluster).map(|node| match node {
            NodeId::Worker(worker) => format!("instance {}", worker.instance()),
            other => other.to_string(),
        }));
        names.dedup();
        names
    }

    /// Whether some node that runs may not have had time to report.
    fn is_listening(&self, now: Time, cluster: &ClusterState) -> bool {
        matches!(self, Self::CallsTheRoll(roll) if now - roll.since < cluster.timing().silence())
    }

    /// None unless the leader waits for some node.
    pub fn review(&self, now: Time, cluster: &ClusterState) -> Option<Review> {
        Some(Review {
            is_awaited: true,
            question: Some(Question::Restarted),
            unheard: Some(self.unheard(cluster)).filter(|names| !names.is_empty())?,
            is_listening: self.is_listening(now, cluster),
            ..Review::default()
        })
    }

    /// Says whom the leader waits for.
    pub fn problem(&self, now: Time, cluster: &ClusterState) -> Option<Problem> {
        let review = self.review(now, cluster).filter(|review| !review.is_listening)?;
        let message = format!(
            "the log may be an old copy, since it has restarted with most of its witnesses. Leases, moves, failovers and \
             joins wait to hear from {}; start them, or run `ferry confirm` if they have stopped or no disk was put back",
            list(review.unheard)
        );
        Some(Problem { severity: Severity::Critical, topic: "restart".into(), message })
    }
}

fn list(mut names: Vec<String>) -> String {
    if let more @ 1.. = names.len().saturating_sub(MOST_NAMED) {
        names.splice(MOST_NAMED.., [format!("and {more} more")]);
    }
    names.join(", ")
}

impl RollCall {
    /// Whether half of the witnesses of each set have given such an answer.
    fn has_half(&self, cluster: &ClusterState, counts: fn(&Stored) -> bool) -> bool {
        let counts = |id: &&SwitchId| self.switches.get(id).is_some_and(counts);
        cluster.witness_sets().iter().all(|set| 2 * set.iter().filter(counts).count() >= set.len())
    }

    /// A copy from before the tier had voters names no witness, so nobody vouches for it.
    fn is_vouched_for(&self, cluster: &ClusterState) -> bool {
        cluster.witness_sets().iter().any(|set| !set.is_empty()) && self.has_half(cluster, |it| it.is_vouched)
    }

    /// Whether the log would have enough witnesses, but only with some that have restarted.
    fn needs_restarted_witnesses(&self, cluster: &ClusterState) -> bool {
        !self.is_vouched_for(cluster) && self.has_half(cluster, |it| matches!(it.memory, Memory::At(_)))
    }

    /// The listed nodes that have not been heard.
    fn missing(&self, cluster: &ClusterState) -> impl Iterator<Item = NodeId> {
        cluster.table.members.keys().copied().filter(|node| match node {
            NodeId::Switch(id) => !self.switches.contains_key(id),
            NodeId::Worker(id) => !self.workers.contains(id),
            NodeId::Coordinator(_) => false,
        })
    }
}
