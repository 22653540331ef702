//! Whether an instance may be given slots that have live flows. Every plan, and every move of one, asks here.
//!
//! An instance that may not keeps the slots that it has. Those that cannot serve at all, because they are leaving or
//! cut off, are in no plan to begin with.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::log::Abort;
use ferry_wire::{InstanceId, Owner};

use super::choice::Leeway;
use super::fleet::{Fleet, Instance};
use crate::coordinator::state::ClusterState;

/// A worker is unreached once so many moves to it have failed in a row,
const UNREACHED_AFTER: u32 = 3;
/// over so long a time. A stall or a burst of load fails many moves too, but passes sooner.
const UNREACHED_AFTER_US: u64 = 5_000_000;

/// Why an instance is to get no more slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// The leader does not hear it, so it may lack the configuration, or be dead.
    Unheard,
    /// A next hop does not answer it, and does answer an instance that serves.
    Ignored,
    /// The next step of a rotation of the keys would cut it off.
    OldKeys,
    /// Moves to it keep failing, as when the other instances' firewalls lack its address.
    Unreached,
    /// It is not yet known whether a next hop ignores it. That takes about a second, so a plan counts on it, and its moves wait.
    Unchecked,
}

impl Instance {
    /// The weightiest objection that `leeway` does not waive.
    pub(super) fn objection(&self, leeway: Leeway) -> Option<Objection> {
        let objections = [
            (Objection::Unheard, !self.reachable && !leeway.unheard),
            (Objection::Ignored, !self.ignored_by.is_empty() && !leeway.ignored),
            (Objection::OldKeys, self.has_old_keys && !leeway.ignored),
            (Objection::Unreached, self.unreached && !leeway.unreached),
            (Objection::Unchecked, self.unchecked && !leeway.ignored),
        ];
        objections.into_iter().find_map(|(objection, holds)| holds.then_some(objection))
    }

    /// Whether a plan may give it slots.
    pub(super) fn may_take_slots(&self, leeway: Leeway) -> bool {
        matches!(self.objection(leeway), None | Some(Objection::Unchecked))
    }
}

impl Fleet<'_> {
    pub fn objections(&self, leeway: Leeway) -> BTreeMap<InstanceId, Objection> {
        self.instances.iter().filter_map(|(&id, instance)| Some((id, instance.objection(leeway)?))).collect()
    }
}

/// The workers that moves keep failing to reach. This is read from the log, so it outlasts an operation and a leader.
/// It ends when a move to or from the worker succeeds, or when the worker restarts.
pub(super) fn unreached(cluster: &ClusterState) -> BTreeSet<Owner> {
    let mut failures = BTreeMap::<Owner, (u32, [u64; 2])>::new();
    for past in &cluster.past_moves {
        match past.aborted {
            None => [past.of.source, past.of.destination].iter().for_each(|it| _ = failures.remove(it)),
            // The source gave up before the hold, because its flows change too fast.
            Some(Abort::Deadline) if past.held_us == 0 => {}
            Some(Abort::Deadline | Abort::Stalled | Abort::BadState | Abort::Format) => {
                let (count, [_, last_us]) =
                    failures.entry(past.of.destination).or_insert((0, [past.closed_unix_us; 2]));
                (*count, *last_us) = (*count + 1, past.closed_unix_us);
            }
            Some(_) => {}
        }
    }
    failures.retain(|_, &mut (count, [first_us, last_us])| {
        count >= UNREACHED_AFTER && last_us.abs_diff(first_us) >= UNREACHED_AFTER_US
    });
    failures.into_keys().collect()
}
