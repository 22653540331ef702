//! The budget for availability: a connection may be reset only if its owner died, or was out of reach while others were not.
//!
//! The checks of packets allow a reset only after a fence, so it is enough to judge the fences of workers that still run.
//! Reach is judged by leases, and not by the faults that were struck. A worker is out of reach once half of its lease has run
//! out unrenewed. Another was in reach meanwhile if it has been renewed since, or has joined the tier.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::event::Event;
use ferry_wire::{Owner, Time};

use super::{Checker, Promise};
use crate::transcript::OwnerName;
use crate::world::node::Node;

#[derive(Default)]
pub struct Availability {
    workers: BTreeMap<Owner, Reach>,
    /// When the latest lease of any worker ends. To join counts as a renewal.
    latest_until: Time,
}

#[derive(Default)]
struct Reach {
    /// In true time.
    leased_until: Time,
    /// It stays so, since a fence may land in the log long after its cause has gone.
    was_left_behind: bool,
}

impl Availability {
    pub(super) fn has_lease(&self, now: Time, worker: Owner) -> bool {
        self.workers.get(&worker).is_some_and(|reach| now < reach.leased_until)
    }

    fn review(&mut self, now: Time, worker: Owner, lease: Duration) -> Option<&mut Reach> {
        let reach = self.workers.get_mut(&worker)?;
        reach.was_left_behind |=
            reach.leased_until - now < lease / 2 && reach.leased_until < self.latest_until;
        Some(reach)
    }
}

impl Checker {
    pub(super) fn follow_reach(&mut self, now: Time, node: &Node, event: &Event) {
        let (availability, lease) = (&mut self.availability, self.setup.config.timing.lease);
        let until = match (event, &node.process) {
            (&Event::Leased { until }, Some(process)) => process.clock.when(until),
            (Event::Joined { .. }, _) if crate::fault::Site::Node(node.id).is_worker() => now + lease,
            _ => return,
        };
        if let Some(worker) = node.owner() {
            availability.review(now, worker, lease);
            availability.workers.entry(worker).or_default().leased_until = until;
        }
        availability.latest_until = availability.latest_until.max(until);
    }

    /// For a worker that still runs as the log fences it.
    pub(super) fn judge_availability(&mut self, now: Time, fenced: Owner) {
        let lease = self.setup.config.timing.lease;
        // A deposed leader may have renewed it after it lost everyone else, so it is enough that another is in reach now.
        let mut others = self.availability.workers.iter().filter(|(other, _)| **other != fenced);
        let is_another_in_reach = others.any(|(_, other)| other.leased_until - now >= lease / 2);
        let is_unjustified =
            self.availability.review(now, fenced, lease).is_some_and(|it| !it.was_left_behind);
        if is_unjustified && !is_another_in_reach && self.cluster.holdings.contains_key(&fenced) {
            let what = format!(
                "{} lost its flows, though no other worker was in reach while it was not",
                OwnerName(fenced)
            );
            self.fail(Promise::Available, what);
        }
    }
}
