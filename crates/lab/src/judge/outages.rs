//! What the steps took away: the owners that died, and the times with no coordinator or log.

use std::collections::BTreeSet;
use std::time::Duration;

use ferry_node::local::Process;
use ferry_wire::{CoordinatorId, Owner, SlotId, SwitchId, Time};

use super::availability::Reach;
use super::service::{Service, WorkerRecord};
use super::timeline::Timeline;
use crate::check::Span;
use crate::recording::{Fault, Harm, Recording};
use crate::scenario::LOG_MEMBERS;

/// A worker that was killed or fenced. One with no slots counts too, because it may have been forwarding.
pub struct Death {
    pub owner: Owner,
    /// When the step that brought it about took effect; with no such step, when it was fenced.
    pub at: Time,
    pub by_step: bool,
    /// False if it was fenced though it had not been out of reach while others were. Its flows were then owed their lives.
    pub is_justified: bool,
    /// For how long its failover may be held back, since most instances fell silent with it.
    pub hold: Duration,
    pub slots: BTreeSet<SlotId>,
}

pub fn deaths(recording: &Recording, timeline: &Timeline, service: &Service) -> Vec<Death> {
    let reach = Reach::new(recording, timeline, service);
    let death = |(&owner, life): (&Owner, &WorkerRecord)| {
        let fenced = timeline.history.fenced.get(&owner).copied();
        let (at, by_step) = match (life.killed, fenced) {
            (Some(killed), fenced) if fenced.is_none_or(|fenced| killed <= fenced) => (killed, true),
            (_, fenced) => {
                cause_of_fence(recording, owner, fenced?).map_or((fenced?, false), |at| (at, true))
            }
        };
        let slots = slots_lost(owner, timeline, recording.config.slots);
        let is_justified =
            life.killed == Some(at) || fenced.is_some_and(|at| reach.justifies_fence(owner, at));
        Some(Death { owner, at, by_step, is_justified, hold: reach.hold_after(at), slots })
    };
    service.lives.iter().filter_map(death).collect()
}

/// The last freeze of the worker, or cut between it and those that vouch for it, shortly before its fence.
fn cause_of_fence(recording: &Recording, owner: Owner, fenced: Time) -> Option<Time> {
    let instance = Process::from(owner);
    let vouches = |process: &&Process| matches!(process, Process::Switch(_) | Process::Coordinator(_));
    let silences = |fault: &&Fault| match &fault.harm {
        Harm::Killed(_) | Harm::Detour { .. } => false,
        Harm::Frozen(process) => *process == instance,
        Harm::Links(links) => {
            links.near.union(&links.far).filter(vouches).any(|&other| links.cut(instance, other))
        }
    };
    let shortly_before = Span::before(fenced, recording.config.timing.lease);
    let causes = recording.faults.iter().filter(silences).filter(|fault| fault.span.meets(shortly_before));
    causes.map(|fault| fault.span.first).max()
}

/// Those that it never released, and those whose release died with it.
fn slots_lost(owner: Owner, timeline: &Timeline, slots: u32) -> BTreeSet<SlotId> {
    let all = || (0..slots).map(SlotId);
    let kept = all().filter(|&slot| timeline.tenures(slot).last().is_some_and(|last| last.owner == owner));
    let unflipped = all().filter(|&slot| {
        timeline.tenures(slot).windows(2).any(|pair| pair[0].owner == owner && pair[1].restarted)
    });
    let inherited = timeline.history.inheritances.iter().flat_map(|inheritance| &inheritance.slots);
    let inherited = inherited.filter(|(_, previous)| *previous == Some(owner)).map(|&(slot, _)| slot);
    kept.chain(unflipped).chain(inherited).collect()
}

/// The times at which the steps had left this switch no coordinator with a working log, in order.
pub fn blackouts(recording: &Recording, switch: SwitchId) -> Vec<Span> {
    let matters = |fault: &&Fault| match fault.harm {
        Harm::Killed(process) | Harm::Frozen(process) => {
            matches!(process, Process::Log(_) | Process::Coordinator(_))
        }
        Harm::Links(_) => true,
        Harm::Detour { .. } => false,
    };
    let faults: Vec<_> = recording.faults.iter().filter(matters).collect();
    let edges: BTreeSet<_> = faults.iter().flat_map(|fault| [fault.span.first, fault.span.last]).collect();
    let stretches = edges.iter().zip(edges.iter().skip(1)).map(|(&first, &last)| Span::between(first, last));
    let dark = |stretch: &Span| {
        let in_force = faults.iter().filter(|fault| fault.span.shared(*stretch) == Some(*stretch));
        let harms: Vec<_> = in_force.map(|fault| &fault.harm).collect();
        !has_control(&harms, switch, recording.scenario.tier.coordinators)
    };
    stretches.filter(dark).collect()
}

fn has_control(harms: &[&Harm], switch: SwitchId, coordinators: u8) -> bool {
    let talk = |one: Process, other: Process| {
        !harms.iter().any(|harm| match harm {
            Harm::Killed(process) | Harm::Frozen(process) => *process == one || *process == other,
            Harm::Links(links) => links.cut(one, other),
            Harm::Detour { .. } => false,
        })
    };
    let members = || (0..LOG_MEMBERS).map(Process::Log);
    let in_majority =
        |member| members().filter(|&other| talk(member, other)).count() > usize::from(LOG_MEMBERS / 2);
    (0..coordinators).map(|id| Process::Coordinator(CoordinatorId(id))).any(|coordinator| {
        talk(coordinator, Process::Switch(switch))
            && members().any(|member| talk(coordinator, member) && in_majority(member))
    })
}
