//! Ending flows that have neither closed nor timed out: those that an operator kills, and those of a backend that is gone or
//! a route that is removed.
//!
//! A slot remembers up to which version of the table it has applied the removals, and takes that along when it moves. While
//! it is behind, it sweeps its records a few at a time, and these rules make the removal seem instant:
//!
//! - Every packet takes the slow path, which ends the packet's own flow first if that was removed.
//! - No flow opens that the sweep would end. So every record that a later removal covers is older than that removal.

use ferry_wire::packet::Protocol;

use super::Slot;
use super::expiry::end_flow;
use crate::clock::Deadline;
use crate::record::Flow;
use crate::table::Place;
use crate::{Cause, Context, Policy};

/// How many chunks of 32 records one step of a sweep looks at.
const SWEEP_CHUNKS: u32 = 8;

impl Slot {
    #[inline]
    pub fn has_removals_to_apply(&self, policy: &Policy) -> bool {
        self.removals_applied < policy.removals.latest
    }

    pub fn removals_applied(&self) -> ferry_wire::table::Version {
        self.removals_applied
    }

    /// Takes one step of the sweep for removed flows, which takes some tens of microseconds at most.
    pub fn apply_removals(&mut self, cx: &mut Context) {
        let (latest, now_ns) = (cx.policy.removals.latest, self.clock.read_ns(cx.now));
        let from = if self.sweep.0 == latest { self.sweep.1 } else { 0 };
        let (places, next) = self.table.places(from, SWEEP_CHUNKS);
        for place in places.collect::<Vec<_>>() {
            self.end_if_removed(place, now_ns, cx);
        }
        match next {
            Some(next) => self.sweep = (latest, next),
            None => self.removals_applied = self.removals_applied.max(latest),
        }
    }

    /// Finishes the sweep if this new flow is to a backend or from a tenant that was removed, and is already back.
    pub(super) fn apply_removals_before(&mut self, flow: &Flow, cx: &mut Context) {
        while self.removal_of(flow, &cx.policy).is_some() {
            self.apply_removals(cx);
        }
    }

    /// Returns whether it ended the flow.
    #[inline]
    pub(super) fn end_if_removed(&mut self, place: Place, now_ns: u64, cx: &mut Context) -> bool {
        let cause = self.removal_of(&self.table.get(place).flow, &cx.policy);
        cause.inspect(|&cause| self.end(place, cause, now_ns, cx)).is_some()
    }

    #[inline]
    fn removal_of(&self, flow: &Flow, policy: &Policy) -> Option<Cause> {
        self.has_removals_to_apply(policy)
            .then(|| policy.removals.cause(flow, self.aliases(), self.removals_applied))?
    }

    /// Ends a flow, and has both its ends told. Its port is held down like that of any other.
    pub(super) fn end(&mut self, place: Place, cause: Cause, now_ns: u64, cx: &mut Context) {
        let record = self.table.get(place);
        if record.flow.kind.protocol() == Protocol::Tcp && !record.is_closed() {
            // The hold-down of an open connection counts from its deadline, which may be hours away.
            self.table.update(place, |record| record.deadline = Deadline::after(now_ns, 0));
        }
        let (ending, record) = (self.ending(), self.table.remove(place));
        end_flow(ending, &mut self.ports, &mut self.quarantine, &record, Some(cause), now_ns, cx);
    }
}
