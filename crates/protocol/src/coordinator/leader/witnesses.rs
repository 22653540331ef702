//! The leader acts on the log only as far as a majority of the witnesses has stored its position.
//!
//! The log's disks can be put back to an old copy, and nothing in the log shows that. So a few of the voters keep its
//! [position](crate::coordinator::state::chain) on their own disks, and each moves only to a position that follows from
//! the one it has. A log that has lost a step that a majority stored can never get a majority again.
//!
//! | what waits | for what |
//! | --- | --- |
//! | any change of the table, on its way to any node | a majority has stored it |
//! | the grant of a move | a majority has stored the move's plan, which it does during the pre-copy |
//! | the question to a move's destination, once its source is fenced | a majority has stored the fence |
//! | an operation's `complete` | a majority has stored the log's present position |
//! | the renewal of a lease that has lapsed, and the first position of a switch that has none | enough witnesses to meet every majority have answered since the request, and none is ahead of the log |
//!
//! Each switch has one request outstanding, and whatever the log gains meanwhile shares the next write to its disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ferry_wire::event::Event;
use ferry_wire::message::{News, Order};
use ferry_wire::witness::{Memory, Store, Stored};
use ferry_wire::{Epoch, Incarnation, NodeId, SwitchId, Time};

use super::context::LeaderContext;
use crate::coordinator::state::ClusterState;

/// How long a request may go unanswered before it is repeated.
const RETRY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Witnesses {
    switches: BTreeMap<SwitchId, Contact>,
    /// The switches that ask to join and that nothing is known of, or that have no position, and when each last asked.
    applicants: BTreeMap<SwitchId, Time>,
    /// The witnesses of each set of voters that has a say, the adopted one first, as of this height and this many
    /// former sets. One of those expires with no step of the chain.
    sets: (Option<(u64, usize)>, Vec<Vec<SwitchId>>),
    /// The greatest height that is stored. None until this leader has heard a majority.
    stored: Option<u64>,
    /// The plan of every move below this epoch is stored.
    stored_epoch: Epoch,
    /// The heights beyond those, each with the next epoch as of then, and when the log reached it.
    unstored: VecDeque<(u64, Epoch, Time)>,
    /// The log lacks nothing that had taken effect by then.
    confirmed_at: Option<Time>,
    /// Something waits for that to reach this time.
    wanted_at: Option<Time>,
    /// Changes of the table, each with the height that it waits for and the time since when.
    held: VecDeque<(u64, Time, NodeId, Order)>,
    has_said_stuck: bool,
    /// The switches whose disks keep a fence from being logged, or would.
    stalled: BTreeSet<SwitchId>,
    /// Since when too few witnesses have been left that can write.
    unwritable_since: Option<Time>,
}

#[derive(Default)]
struct Contact {
    /// Its latest answer. The log has passed the position in it.
    answer: Option<Stored>,
    /// The greatest height that it has had on its disk.
    synced: Option<u64>,
    /// When it was first heard with no position.
    blank_since: Time,
    /// When the request that it has not answered was sent.
    asked_at: Option<Time>,
    /// When it last asked to join. Until it has joined, nothing else shows that it runs.
    applied_at: Option<Time>,
    /// The latest life that it has recovered to from its disk. Such a process does not ask to join.
    recovered: Incarnation,
    /// Whether it may have restarted since a leader last vouched for it.
    may_lack_vouch: bool,
}

/// Whether an answer is to this leader, and from the switch that the log lists. Another process may have been started with the
/// same id at another address, and has another disk.
pub fn is_from_listed_disk(context: &LeaderContext, from: SwitchId, answer: &Stored) -> bool {
    let listed_at = context.cluster.table.switch(from).map(|member| member.applicant.address);
    answer.token.0 == context.head.nonce && listed_at.is_none_or(|address| address == answer.address)
}

impl Contact {
    fn position_told_at(&self) -> Option<Time> {
        self.answer.filter(|answer| matches!(answer.memory, Memory::At(_))).map(|answer| answer.token.1)
    }
}

impl Witnesses {
    /// Whether a majority has stored the plan of this move.
    pub fn has_plan(&self, epoch: Epoch) -> bool {
        epoch < self.stored_epoch
    }

    /// Whether a majority has stored all that the log has.
    pub fn has_all(&self, cluster: &ClusterState) -> bool {
        self.stored >= Some(cluster.chain.end().height)
    }

    /// Has the witnesses asked afresh whether they know more than the log.
    pub fn confirm(&mut self, now: Time) {
        self.wanted_at = Some(now);
    }

    /// Whether they have said, in answer to requests sent at this time or later, that they do not.
    pub fn has_confirmed(&self, since: Time) -> bool {
        self.confirmed_at >= Some(since)
    }

    pub fn has_confirmed_within(&self, now: Time, span: Duration) -> bool {
        self.confirmed_at.is_some_and(|at| now - at < span)
    }

    /// Takes note of a switch that asks to join. It needs a position first.
    pub fn note_applicant(&mut self, now: Time, id: SwitchId, process: u32) {
        self.switches.entry(id).and_modify(|contact| contact.applied_at = Some(now));
        if !self.has_position(id, process) {
            self.applicants.insert(id, now);
        }
    }

    /// A witness that has recovered from its disk must be vouched for again.
    pub fn handle_news(&mut self, from: SwitchId, news: &News) {
        if let (&News::Switch { life, .. }, Some(contact)) = (news, self.switches.get_mut(&from))
            && life.is_recovered()
            && life > contact.recovered
        {
            (contact.recovered, contact.may_lack_vouch) = (life, true);
        }
    }

    /// What a switch has last said that it remembers. The answers to a roll call come here only once that is over.
    pub fn memory_of(&self, id: SwitchId) -> Option<Memory> {
        Some(self.switches.get(&id)?.answer?.memory)
    }

    /// Whether this process of a switch has a position, so that it may join. A listed voter without one could not help
    /// to make a majority, and would be needed for it.
    pub fn has_position(&self, id: SwitchId, process: u32) -> bool {
        let answer = self.switches.get(&id).and_then(|contact| contact.answer);
        answer.is_some_and(|answer| answer.process == process && matches!(answer.memory, Memory::At(_)))
    }

    /// Tells the detector whether a fence could be stored. If too few witnesses report while one may be due, it asks them.
    /// So it does while no switch reports, since leases then depend on their answers.
    pub fn vouch_for_fences(&mut self, context: &mut LeaderContext) {
        let is_in_doubt = context.detector.has_suspects() && context.detector.doubts_witnesses();
        if (is_in_doubt || context.detector.misses_every_switch(context.now, context.cluster))
            && self.wanted_at.is_none_or(|at| context.now - at >= context.cluster.timing().report())
        {
            self.confirm(context.now);
        }
        context.detector.witnesses_answer = is_in_doubt && self.are_in_reach(context, None);
        let is_unwritable = !context.detector.stalled_disks.is_empty() && !self.are_in_reach(context, None);
        self.unwritable_since = is_unwritable.then(|| self.unwritable_since.unwrap_or(context.now));
        let has_lasted = |since| context.now - since >= context.cluster.timing().lease;
        let holds_up = is_in_doubt && !context.detector.witnesses_answer
            || self.unwritable_since.is_some_and(has_lasted);
        self.stalled = context.detector.stalled_disks.iter().copied().filter(|_| holds_up).collect();
    }

    /// Whether a majority runs, counting any applicant that has just been `heard`. For a fence there is none, and the
    /// majority must also be able to write.
    pub fn are_in_reach(&self, context: &LeaderContext, heard: Option<SwitchId>) -> bool {
        let LeaderContext { now, cluster, ref detector, .. } = *context;
        let timing = cluster.timing();
        let has_answered = |contact: &Contact| {
            contact
                .position_told_at()
                .is_some_and(|at| now - contact.applied_at.unwrap_or(at).max(at) < timing.silence())
        };
        let runs = |&&id: &&SwitchId| {
            Some(id) == heard
                || (heard.is_some() || !detector.stalled_disks.contains(&id))
                    && (detector.is_reachable(now, NodeId::Switch(id), &timing)
                        || self.switches.get(&id).is_some_and(has_answered))
        };
        self.sets
            .1
            .first()
            .is_none_or(|set| set.is_empty() || set.iter().filter(runs).count() > set.len() / 2)
    }

    /// Whether most witnesses have just shown that they hear this leader. What has not reached them then waits only for their disks.
    pub fn have_just_answered(&self, now: Time, cluster: &ClusterState) -> bool {
        cluster.has_most_witnesses(|id| {
            let asked_at = self.switches.get(&id).and_then(Contact::position_told_at);
            asked_at.is_some_and(|at| now - at < cluster.timing().lease_round())
        })
    }

    /// Takes an answer whose position, if it has one, the log has passed.
    pub fn handle_answer(&mut self, context: &LeaderContext, from: SwitchId, answer: Stored) {
        if !is_from_listed_disk(context, from, &answer) {
            return;
        }
        let contact = self.switches.entry(from).or_default();
        if contact.answer.is_some_and(|known| known.token.1 > answer.token.1) {
            return;
        }
        match answer.memory {
            Memory::At(position) if answer.is_synced => {
                contact.synced = contact.synced.max(Some(position.height))
            }
            Memory::At(_) => {}
            blank if contact.answer.is_some_and(|known| known.memory == blank) => {}
            Memory::Blank(_) => {
                (contact.synced, contact.blank_since) = (None, context.now);
                self.wanted_at = Some(context.now);
            }
        }
        contact.answer = Some(answer);
        contact.may_lack_vouch &= !answer.is_vouched;
        // One whose disk is busy answers again when it is done.
        contact.asked_at.take_if(|&mut at| answer.is_synced && answer.token.1 >= at);
        if self.has_position(from, answer.process) {
            self.applicants.remove(&from);
        }
        self.count(context);
    }

    /// Works out what is stored and confirmed.
    pub fn count(&mut self, &LeaderContext { now, cluster, .. }: &LeaderContext) {
        let height = cluster.chain.end().height;
        if self.sets.0.is_none_or(|(known, _)| known != height) {
            self.unstored.push_back((height, cluster.next_epoch, now));
        }
        let as_of = Some((height, cluster.former_voters.len()));
        if self.sets.0 != as_of {
            self.sets = (as_of, cluster.witness_sets());
        }
        let (mut stored, mut confirmed_at) = (Some(height), Some(now));
        for (number, set) in self.sets.1.iter().enumerate().filter(|(_, set)| !set.is_empty()) {
            let (majority, meets_every_majority) = (set.len() / 2 + 1, set.len().div_ceil(2));
            // A set that is only proposed has to show that no other log has adopted it, and no more.
            let needed = if number == 0 { majority } else { meets_every_majority };
            stored = stored.min(self.reached_by(needed, set, |contact| contact.synced));
            confirmed_at =
                confirmed_at.min(self.reached_by(meets_every_majority, set, Contact::position_told_at));
        }
        (self.stored, self.confirmed_at) = (self.stored.max(stored), self.confirmed_at.max(confirmed_at));
        while let Some((_, epoch, _)) = self.unstored.pop_front_if(|it| Some(it.0) <= self.stored) {
            self.stored_epoch = epoch;
        }
        debug_assert!(self.stored <= Some(height), "the witnesses have stored what the log lacks");
    }

    /// The greatest value that so many of the set have reached.
    fn reached_by<T: Ord + Copy>(
        &self,
        needed: usize,
        set: &[SwitchId],
        value: impl Fn(&Contact) -> Option<T>,
    ) -> Option<T> {
        let mut values = Vec::from_iter(set.iter().map(|id| self.switches.get(id).and_then(&value)));
        *values.select_nth_unstable(set.len() - needed).1
    }

    /// Sends the requests that are due, and returns when to repeat them. A leader that [trusts its log](super::resumption)
    /// vouches for each witness that it brings up to date, and for any that has restarted with nothing to catch up on.
    pub fn poll(
        &mut self,
        context: &mut LeaderContext,
        is_trusted: bool,
        orders: &mut Vec<(NodeId, Order)>,
    ) -> Time {
        self.count(context);
        let LeaderContext { now, cluster, head, .. } = *context;
        self.applicants.retain(|_, &mut at| now - at < cluster.timing().silence());
        let witnesses = self.sets.1.iter().flatten();
        let (end, mut wake) = (cluster.chain.end(), Time::NEVER);
        for id in witnesses.chain(self.applicants.keys()).copied().collect::<BTreeSet<_>>() {
            let contact = self.switches.entry(id).or_default();
            let vouch = (is_trusted && contact.may_lack_vouch).then_some(end);
            let replaces = contact.answer.map(|answer| answer.memory).filter(|&memory| match memory {
                Memory::At(position) => position != end,
                Memory::Blank(_) => self.confirmed_at >= Some(contact.blank_since),
            });
            // What an applicant said may be from an earlier process. A blank one waits for the others.
            let is_blank = contact.answer.is_some() && contact.position_told_at().is_none();
            let is_unsure = contact.synced < Some(end.height)
                || self.applicants.contains_key(&id)
                || vouch.is_some()
                || contact.position_told_at() < self.wanted_at && self.confirmed_at < self.wanted_at;
            let asked_at = contact.asked_at.or_else(|| {
                contact.answer.filter(|_| is_blank && replaces.is_none()).map(|answer| answer.token.1)
            });
            if replaces.is_none() && !is_unsure {
                continue;
            }
            if asked_at.is_none_or(|at| now - at >= RETRY) {
                contact.asked_at = Some(now);
                let replace = replaces.map(|memory| (memory, end));
                let store = Store { token: (head.nonce, now), replace, vouch, is_in_doubt: !is_trusted };
                contact.may_lack_vouch |= !is_trusted;
                orders.push((NodeId::Switch(id), Order::Store(store)));
            }
            wake = wake.min(contact.asked_at.or(asked_at).unwrap_or(now) + RETRY);
        }
        self.say_if_stuck(context);
        wake
    }

    /// Whether something has waited a whole lease to be stored.
    pub fn is_stuck(&self, now: Time, cluster: &ClusterState) -> bool {
        self.unstored.front().is_some_and(|&(.., since)| now - since >= cluster.timing().lease)
    }

    /// The witnesses that keep the tier waiting, or whose disks would, once that has lasted a whole lease.
    pub fn awaited(&self, now: Time, cluster: &ClusterState) -> Vec<SwitchId> {
        let waiting = self.unstored.front().filter(|_| self.is_stuck(now, cluster)).map(|it| it.0);
        let is_behind = |id: &SwitchId| {
            self.switches.get(id).and_then(|it| it.synced) < waiting || self.stalled.contains(id)
        };
        let behind: BTreeSet<_> = self.sets.1.iter().flatten().copied().filter(is_behind).collect();
        behind.into_iter().collect()
    }

    fn say_if_stuck(&mut self, context: &mut LeaderContext) {
        let is_stuck = self.is_stuck(context.now, context.cluster);
        if std::mem::replace(&mut self.has_said_stuck, is_stuck) != is_stuck {
            let switches = self.awaited(context.now, context.cluster);
            context.events.push((context.now, Event::AwaitsWitnesses { switches }));
        }
    }

    /// Holds back those of these orders that carry, or rest on, changes which are not stored yet, and returns all that may go now.
    /// A change that has waited for long is dropped. Its node draws another, as it does for one that is lost.
    pub fn release(
        &mut self,
        now: Time,
        cluster: &ClusterState,
        orders: impl Iterator<Item = (NodeId, Order)>,
    ) -> Vec<(NodeId, Order)> {
        let timeout = cluster.timing().lease;
        while self.held.pop_front_if(|it| Some(it.0) > self.stored && now - it.1 > timeout).is_some() {}
        let stored = std::iter::from_fn(|| self.held.pop_front_if(|it| Some(it.0) <= self.stored));
        let mut going = Vec::from_iter(stored.map(|(.., to, order)| (to, order)));
        for (to, order) in orders {
            let must_be_stored = match &order {
                Order::RoutingTable(_) | Order::Changes { .. } => true,
                // The destination throws its copy away, so no log that lacks the fence may take the source's word.
                Order::Ask(of) | Order::PassOn(_, of) => !cluster.is_member(of.source),
                _ => false,
            };
            if must_be_stored && !self.has_all(cluster) {
                self.held.push_back((cluster.chain.end().height, now, to, order));
            } else {
                going.push((to, order));
            }
        }
        going
    }
}
