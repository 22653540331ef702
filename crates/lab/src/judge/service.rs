//! Who served each slot when, by the workers' own word: the pauses, and any time that a slot had two owners.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_node::local::Process;
use ferry_wire::event::Event;
use ferry_wire::{CoordinatorId, Epoch, NodeId, Owner, SlotId, Time};

use super::timeline::{Tenure, Timeline};
use crate::check::Span;
use crate::recording::{Harm, Recording};

#[derive(Default)]
pub struct Service {
    pub lives: BTreeMap<Owner, WorkerRecord>,
    /// For each slot, in the order of their beginnings.
    stints: BTreeMap<SlotId, Vec<Stint>>,
    holds: Vec<Hold>,
}

#[derive(Default)]
pub struct WorkerRecord {
    pub joined: Time,
    pub killed: Option<Time>,
    /// When it learned of its fence.
    quit: Option<Time>,
    leased_until: Option<Time>,
}

/// An unbroken time in which one worker served one slot.
#[derive(Clone, Copy)]
struct Stint {
    owner: Owner,
    span: Span,
    /// The epoch that gave it the slot. None if it resumed after a hold.
    under: Option<Epoch>,
}

struct Hold {
    source: Owner,
    epoch: Epoch,
    at: Time,
    slots: Vec<SlotId>,
}

/// From a source's stop until some worker served the slot again.
pub struct Pause {
    pub epoch: Epoch,
    pub source: Owner,
    /// The worker that ended it.
    pub next: Owner,
    pub span: Span,
}

impl Service {
    pub fn new(recording: &Recording) -> Self {
        let mut service = Self::default();
        let mut current = BTreeMap::new();
        let mut events: Vec<_> = recording.trace.events.iter().collect();
        events.retain(|(_, node, _)| matches!(node, NodeId::Worker(_)));
        events.sort_by_key(|&&(at, ..)| at);
        for &(at, node, ref event) in events {
            let NodeId::Worker(worker) = node else { continue };
            if let Event::Joined { incarnation, .. } = *event {
                current.insert(worker, incarnation);
            }
            let incarnation = current.get(&worker).copied().unwrap_or_default();
            service.note(at, Owner { worker, incarnation }, event);
        }
        service.end_lives(recording);
        service
    }

    fn note(&mut self, at: Time, owner: Owner, event: &Event) {
        let life = self.lives.entry(owner).or_default();
        match *event {
            Event::Joined { .. } => life.joined = at,
            Event::Fenced => life.quit = life.quit.or(Some(at)),
            Event::Leased { until } => life.leased_until = life.leased_until.max(Some(until)),
            Event::Serving { epoch, ref slots, .. } => self.begin(at, owner, Some(epoch), slots),
            Event::Held { epoch, ref slots } => {
                for slot in slots {
                    let stints = self.stints.entry(*slot).or_default().iter_mut();
                    stints.filter(|stint| stint.owner == owner).for_each(|stint| stint.end_by(at));
                }
                self.holds.push(Hold { source: owner, epoch, at, slots: slots.clone() });
            }
            Event::Resumed { epoch, .. } => {
                let hold = self.holds.iter().rfind(|hold| (hold.source, hold.epoch) == (owner, epoch));
                let slots = hold.map(|hold| hold.slots.clone()).unwrap_or_default();
                self.begin(at, owner, None, &slots);
            }
            _ => {}
        }
    }

    fn begin(&mut self, at: Time, owner: Owner, under: Option<Epoch>, slots: &[SlotId]) {
        for &slot in slots {
            self.stints.entry(slot).or_default().push(Stint { owner, span: Span::since(at), under });
        }
    }

    /// A frozen or cut-off worker cannot say that it has stopped, so its last lease says it instead.
    /// A gap between two leases counts as service: nobody may inherit from a worker that can still renew.
    fn end_lives(&mut self, recording: &Recording) {
        for (owner, life) in &mut self.lives {
            let kill = Harm::Killed(Process::from(*owner));
            let kills = recording.faults.iter().filter(|fault| fault.harm == kill);
            life.killed = kills.map(|fault| fault.span.first).filter(|&at| at >= life.joined).min();
        }
        for stint in self.stints.values_mut().flatten() {
            let life = &self.lives[&stint.owner];
            [life.killed, life.quit, life.leased_until].into_iter().flatten().for_each(|at| stint.end_by(at));
        }
    }

    /// When some worker next began to serve the slot.
    pub fn next_served(&self, slot: SlotId, after: Time) -> Time {
        let mut starts = self.stints.get(&slot).into_iter().flatten().map(|stint| stint.span.first);
        starts.find(|&start| start >= after).unwrap_or(Time::NEVER)
    }

    pub fn pauses(&self) -> impl Iterator<Item = Pause> {
        self.holds.iter().flat_map(move |&Hold { source, epoch, at, ref slots }| {
            // Another host's clock can put the destination's beginning first. Its epoch shows that it came after.
            let follows = move |stint: &&Stint| stint.span.first >= at || stint.under >= Some(epoch);
            slots.iter().map(move |slot| {
                let next = self.stints.get(slot).into_iter().flatten().find(follows);
                let (next, until) =
                    next.map_or((source, Time::NEVER), |it| (it.owner, it.span.first.max(at)));
                Pause { epoch, source, next, span: Span::between(at, until) }
            })
        })
    }

    pub fn ownership(&self, recording: &Recording, timeline: &Timeline) -> Ownership {
        let mut ownership = Ownership::default();
        for (&slot, stints) in &self.stints {
            for (index, stint) in stints.iter().enumerate() {
                let rivals = stints[..index].iter().filter_map(|earlier| stint.follows(earlier, recording));
                let conditions = rivals.chain(stint.entitlement(slot, recording, timeline));
                let worst = conditions.max_by_key(|&(holds, _)| holds);
                match worst {
                    Some((Holds::No, flaw)) => {
                        ownership
                            .two_owners
                            .push(format!("worker {} served slot {slot} {flaw}", stint.owner.worker));
                    }
                    Some((Holds::TooCloseToCall, _)) => ownership.too_close_to_call += 1,
                    Some((Holds::Yes, _)) | None => {}
                }
            }
        }
        ownership
    }
}

#[derive(Default)]
pub struct Ownership {
    /// One sentence for each time that a worker served a slot that was not its own.
    pub two_owners: Vec<String>,
    /// How often the hosts' clocks could not show that a worker began to serve a slot only when it might.
    pub too_close_to_call: u64,
}

/// Whether a condition for serving was met, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Holds {
    Yes,
    TooCloseToCall,
    No,
}

/// With the words for its not holding.
type Condition = (Holds, String);

fn in_order(earlier: Time, later: Time, clock_error: Duration) -> Holds {
    if earlier + clock_error <= later {
        Holds::Yes
    } else if earlier <= later + clock_error {
        Holds::TooCloseToCall
    } else {
        Holds::No
    }
}

impl Stint {
    fn end_by(&mut self, at: Time) {
        self.span.last = self.span.last.min(at);
    }

    fn process(&self) -> Process {
        self.owner.into()
    }

    /// That one of the two had ended when this began, if they are rivals.
    fn follows(&self, earlier: &Self, recording: &Recording) -> Option<Condition> {
        let rivals = self.owner != earlier.owner && !self.span.length().is_zero();
        let error = recording.clock_error(self.process(), earlier.process(), self.span.first);
        let holds = in_order(earlier.span.last, self.span.first, error).min(in_order(
            self.span.last,
            earlier.span.first,
            error,
        ));
        rivals.then(|| (holds, format!("while worker {} still did", earlier.owner.worker)))
    }

    /// That the log had given it the slot, and the source too. None if it only resumed.
    fn entitlement(&self, slot: SlotId, recording: &Recording, timeline: &Timeline) -> Option<Condition> {
        let epoch = self.under?;
        let coordinators = (0..recording.scenario.tier.coordinators).map(CoordinatorId);
        let errors = coordinators
            .map(|id| recording.clock_error(Process::Coordinator(id), self.process(), self.span.first));
        let error = errors.max().unwrap_or_default();
        let in_time =
            |logged: Option<Time>| logged.map_or(Holds::No, |at| in_order(at, self.span.first, error));
        let Some(logged) = timeline.history.moves.get(&epoch) else {
            let given = |tenure: &&Tenure| (tenure.owner, tenure.epoch) == (self.owner, epoch);
            let inherited = timeline.tenures(slot).iter().find(given).map(|tenure| tenure.span.first);
            return Some((in_time(inherited), "before the log had made it the heir".into()));
        };
        let named = logged.of.destination == self.owner && logged.of.slots.contains(&slot);
        let granted = in_time(logged.granted.filter(|_| named));
        Some(if granted == Holds::No || timeline.releases.contains_key(&epoch) {
            (granted, "before its grant was in the log".into())
        } else {
            (Holds::No, "though the source never released it".into())
        })
    }
}
