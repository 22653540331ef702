//! The budget for availability: a connection may be reset only if its owner died, or was out of reach while others were not.

use std::collections::BTreeSet;
use std::time::Duration;

use ferry_node::local::Process;
use ferry_wire::{CoordinatorId, Owner, SlotId, SwitchId, Time};

use super::service::Service;
use super::timeline::Timeline;
use crate::check::Span;
use crate::recording::{Harm, Recording};

/// The figures of docs/design/failover.md. The grace is five leases, of which the judge demands four.
const HOLD_LEASES: u32 = 15;
const GRACE_LEASES: u32 = 4;
const RACK_INSTANCES: usize = 2;
/// The steps are looked at this often. No fault that is shorter could get a worker fenced.
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct Reach<'a> {
    recording: &'a Recording,
    timeline: &'a Timeline,
    instances: BTreeSet<Process>,
    /// The switches and the coordinators.
    renewers: Vec<Process>,
}

impl<'a> Reach<'a> {
    pub fn new(recording: &'a Recording, timeline: &'a Timeline, service: &Service) -> Self {
        let switches = (0..recording.scenario.switches_ever()).map(|id| Process::Switch(SwitchId(id)));
        let coordinators =
            (0..recording.scenario.tier.coordinators).map(|id| Process::Coordinator(CoordinatorId(id)));
        let instances = service.lives.keys().map(|&owner| owner.into()).collect();
        Self { recording, timeline, instances, renewers: switches.chain(coordinators).collect() }
    }

    /// Whether the steps justify the fence of a worker that was not killed.
    pub fn justifies_fence(&self, owner: Owner, fenced: Time) -> bool {
        let (instance, lease) = (Process::from(owner), self.recording.config.timing.lease);
        let is_all_out = |at| self.instances.iter().all(|&it| self.is_surely_out(it, at));
        let (mut at, mut all_out_for, mut grace_ends_at) = (self.first_fault(), Duration::ZERO, Time::ZERO);
        // It counts until the fence, which may come a little after its cause has gone.
        let mut left_behind_at = None;
        while at <= fenced {
            all_out_for = if is_all_out(at) { all_out_for + LOOK_EVERY } else { Duration::ZERO };
            if all_out_for >= lease {
                grace_ends_at = at + lease * GRACE_LEASES;
            }
            if !self.may_be_out(instance, at) {
                grace_ends_at = Time::ZERO;
            } else if all_out_for.is_zero() && at >= grace_ends_at {
                left_behind_at = Some(at);
            }
            at = at + LOOK_EVERY;
        }
        left_behind_at.is_some_and(|at| fenced - at <= lease * 2)
    }

    /// For how long a failover may be held back, if the owner fell silent then.
    pub fn hold_after(&self, died: Time) -> Duration {
        let lease = self.recording.config.timing.lease;
        let tenures = (0..self.recording.config.slots).flat_map(|slot| self.timeline.tenures(SlotId(slot)));
        let serving = tenures.filter(|it| it.span.includes(died)).map(|it| it.owner.into()).collect();
        let count = |group: &BTreeSet<Process>| {
            (group.iter().filter(|&&it| self.is_surely_out(it, died + lease / 2)).count(), group.len())
        };
        let is_most = |(out, all): (usize, usize)| out > RACK_INSTANCES && 2 * out > all;
        let (out, all) = count(&self.instances);
        let is_outage = out == all && all > 1 || is_most((out, all)) || is_most(count(&serving));
        if is_outage { lease * HOLD_LEASES } else { Duration::ZERO }
    }

    fn first_fault(&self) -> Time {
        self.recording.faults.iter().map(|fault| fault.span.first).min().unwrap_or(Time::NEVER)
    }

    fn harms(&self, at: Time) -> impl Iterator<Item = &Harm> {
        self.recording
            .faults
            .iter()
            .filter(move |fault| fault.span.meets(Span::at(at)))
            .map(|fault| &fault.harm)
    }

    fn may_be_out(&self, instance: Process, at: Time) -> bool {
        self.harms(at).any(|harm| match harm {
            Harm::Frozen(process) => *process == instance,
            Harm::Links(links) => self.renewers.iter().any(|&other| links.join(instance, other)),
            Harm::Killed(_) | Harm::Detour { .. } => false,
        })
    }

    fn is_surely_out(&self, instance: Process, at: Time) -> bool {
        let is_parted_from = |other| {
            self.harms(at).any(|harm| match harm {
                Harm::Killed(process) | Harm::Frozen(process) => [instance, other].contains(process),
                Harm::Links(links) => links.cut(instance, other),
                Harm::Detour { .. } => false,
            })
        };
        self.renewers.iter().copied().all(is_parted_from)
    }
}
