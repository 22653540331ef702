//! Who owned each slot when, and when each switch knew it.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::event::Event;
use ferry_wire::message::Departure;
use ferry_wire::table::Version;
use ferry_wire::{Epoch, NodeId, Owner, SlotId, SwitchId, Time};

use crate::check::Span;
use crate::history::{Commit, History};
use crate::recording::Recording;

pub struct Timeline {
    pub history: History,
    /// When each source said that it had released.
    pub releases: BTreeMap<Epoch, Time>,
    /// The indexes at which coordinators were told of different batches, so that the log had forgotten one.
    pub forks: BTreeSet<u64>,
    /// For each slot, in order.
    tenures: Vec<Vec<Tenure>>,
    /// For each switch, in order.
    applied: Vec<Vec<(Time, Version)>>,
    /// When each life of each switch began.
    joined: BTreeSet<(SwitchId, Time)>,
    /// When each that had SIGTERM took its last packet.
    left: BTreeSet<(SwitchId, Time)>,
}

/// One owner's time with a slot: from a release or an inheritance, until the next.
#[derive(Clone, Copy, Debug)]
pub struct Tenure {
    pub owner: Owner,
    pub epoch: Epoch,
    pub span: Span,
    /// Whether the slot began empty after an earlier owner's death.
    pub restarted: bool,
    /// The commit that tells switches of this owner.
    pub announced: Option<Commit>,
    /// The first commit that tells them of a later one.
    superseded: Option<Commit>,
}

impl Timeline {
    pub fn new(recording: &Recording) -> Self {
        let mut applied = vec![Vec::new(); recording.scenario.switches_ever().into()];
        let (mut releases, mut joined, mut left) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        let mut batches = Vec::new();
        for &(at, node, ref event) in &recording.trace.events {
            match (node, event) {
                (NodeId::Switch(switch), &Event::Applied { version }) => {
                    applied[switch.index()].push((at, version))
                }
                (NodeId::Switch(switch), Event::Joined { .. }) => drop(joined.insert((switch, at))),
                (NodeId::Switch(switch), Event::Departing(Departure::Done)) => _ = left.insert((switch, at)),
                (_, &Event::Released { epoch }) => drop(releases.entry(epoch).or_insert(at)),
                (_, &Event::Logged { index, version, ref records }) => {
                    batches.push((index, Commit { at, version }, records));
                }
                _ => {}
            }
        }
        applied.iter_mut().for_each(|versions| versions.sort());
        batches.sort_by_key(|&(index, commit, _)| (index, commit.at));
        let forked = batches.windows(2).filter(|pair| pair[0].0 == pair[1].0 && pair[0].2 != pair[1].2);
        let forks = forked.map(|pair| pair[0].0).collect();
        let mut history = History::default();
        batches.into_iter().for_each(|(index, commit, records)| history.apply(index, commit, records));
        let tenures = tenures(&history, &releases, recording.config.slots);
        Self { history, releases, forks, tenures, applied, joined, left }
    }

    pub fn tenures(&self, slot: SlotId) -> &[Tenure] {
        self.tenures.get(slot.index()).map_or(&[], Vec::as_slice)
    }

    /// When the slot began empty after a death.
    pub fn restarts(&self, slot: SlotId) -> impl Iterator<Item = Time> {
        self.tenures(slot).iter().filter(|tenure| tenure.restarted).map(|tenure| tenure.span.first)
    }

    /// When the switch first had this version or a later one.
    pub fn learned(&self, switch: SwitchId, version: Version) -> Time {
        let applied = &self.applied[switch.index()];
        applied.get(applied.partition_point(|&(_, had)| had < version)).map_or(Time::NEVER, |&(at, _)| at)
    }

    /// When the switch next took a table.
    pub fn next_applied(&self, switch: SwitchId, after: Time) -> Time {
        let applied = &self.applied[switch.index()];
        applied.get(applied.partition_point(|&(at, _)| at < after)).map_or(Time::NEVER, |&(at, _)| at)
    }

    /// When a new life of the switch could first pass packets.
    pub fn next_joined(&self, switch: SwitchId, after: Time) -> Time {
        self.joined.range((switch, after)..=(switch, Time::NEVER)).next().map_or(Time::NEVER, |&(_, at)| at)
    }

    /// When the switch next left the tier of its own accord. None if it had left already, or was yet to be added.
    pub fn stays_until(&self, switch: SwitchId, at: Time, is_added: bool) -> Option<Time> {
        let last =
            |times: &BTreeSet<_>| times.range((switch, Time::ZERO)..=(switch, at)).next_back().copied();
        let is_away = last(&self.left) > last(&self.joined) || is_added && last(&self.joined).is_none();
        let next = self.left.range((switch, at)..=(switch, Time::NEVER)).next();
        (!is_away).then(|| next.map_or(Time::NEVER, |&(_, at)| at))
    }

    /// For how long the switch's packets went to this owner, which at the end may only have forwarded them.
    pub fn on_path(&self, tenure: &Tenure, switch: Option<SwitchId>) -> Span {
        let moved_on =
            |commit: Commit| switch.map_or(commit.at, |switch| self.learned(switch, commit.version));
        Span::between(tenure.span.first, tenure.superseded.map_or(Time::NEVER, moved_on))
    }
}

fn tenures(history: &History, releases: &BTreeMap<Epoch, Time>, slots: u32) -> Vec<Vec<Tenure>> {
    let mut starts = vec![BTreeMap::new(); slots as usize];
    let mut start = |slot: SlotId, epoch: Epoch, owner, at, restarted, announced| {
        let tenure = Tenure { owner, epoch, span: Span::since(at), restarted, announced, superseded: None };
        starts.get_mut(slot.index()).map(|starts| starts.insert(epoch, tenure));
    };
    for inheritance in &history.inheritances {
        let commit = inheritance.commit;
        for &(slot, previous) in &inheritance.slots {
            let died = previous.is_some_and(|owner| history.fenced.contains_key(&owner));
            start(slot, inheritance.epoch, inheritance.successor, commit.at, died, Some(commit));
        }
    }
    for (epoch, logged) in &history.moves {
        let Some(&at) = releases.get(epoch) else { continue };
        for &slot in &logged.of.slots {
            start(slot, *epoch, logged.of.destination, at, false, logged.flipped);
        }
    }
    starts.into_iter().map(|starts| end_each_at_the_next(starts.into_values().collect())).collect()
}

fn end_each_at_the_next(mut tenures: Vec<Tenure>) -> Vec<Tenure> {
    for index in (1..tenures.len()).rev() {
        let next = tenures[index];
        tenures[index - 1].span.last = next.span.first;
        tenures[index - 1].superseded = next.announced.or(next.superseded);
    }
    tenures
}
