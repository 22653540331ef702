//! Whether packets are young enough for the fast path, which does not ask whether a flow is younger than its packet.
//!
//! Working out an age takes two cache lines and several divisions, and in a large tier a run has only a few packets. But all
//! the runs that a switch sends within a tenth of a second have the same stamp, so the answer is kept.

use ferry_flows::prefetch;
use ferry_wire::datagram::{Origin, Stamp};
use ferry_wire::{Incarnation, SwitchId, Time};

use crate::age::clocks::{AGE_ERROR, Clocks};

/// By the id of the switch: until when the packets of one incarnation and stamp are sure to be fresh.
#[derive(Default)]
pub struct Freshness(Vec<(Incarnation, Stamp, Time)>);

impl Freshness {
    /// Whether the packets of this origin are surely no older than [`AGE_ERROR`].
    #[inline]
    pub fn is_fresh(&mut self, now: Time, origin: &Origin, clocks: &Clocks) -> bool {
        let covers =
            |&(life, stamp, until): &_| (life, stamp) == (origin.incarnation, origin.arrived) && now < until;
        let is_known = self.0.get(origin.switch.index()).is_some_and(covers);
        debug_assert!(!is_known || fresh_until(now, origin, clocks).is_some());
        is_known || self.work_out(now, origin, clocks)
    }

    #[inline(never)]
    fn work_out(&mut self, now: Time, origin: &Origin, clocks: &Clocks) -> bool {
        let Some(until) = fresh_until(now, origin, clocks) else { return false };
        self.0.resize(self.0.len().max(origin.switch.index() + 1), Default::default());
        self.0[origin.switch.index()] = (origin.incarnation, origin.arrived, until);
        true
    }

    /// A new reading of this switch's clock may show that its packets are older than they seemed.
    pub fn forget(&mut self, switch: SwitchId) {
        self.0.get_mut(switch.index()).map(std::mem::take);
    }

    #[inline]
    pub fn prefetch(&self, switch: SwitchId) {
        prefetch::item(&self.0, switch.index());
    }
}

/// None unless they are fresh now. No estimate of an age grows twice as fast as this worker's clock runs.
fn fresh_until(now: Time, origin: &Origin, clocks: &Clocks) -> Option<Time> {
    let (age, [_, most]) = (clocks.age(now, origin)?, clocks.limits(now, origin, Time::ZERO)?);
    Some(now + AGE_ERROR.checked_sub(age.max(most))? / 2)
}
