//! A worker's part in ending flows: it sweeps its slots for those that were removed, and tells the ends of each.
//! Both go in small steps, which leave most of its time to packets.

use std::time::Duration;

use ferry_wire::Time;

use super::{Handler, State};

/// In one step a worker sends so many resets and ICMP errors of its own accord,
const NOTICES_PER_STEP: usize = 32;
/// and looks through so many runs of 256 records.
const SWEEPS_PER_STEP: usize = 4;
const STEP_EVERY: Duration = Duration::from_micros(250);

impl Handler<'_> {
    /// Does what is due after a removal, and returns when more will be.
    pub fn poll_ending(&mut self) -> Time {
        self.poll_hand_overs().min(self.take_ending_step())
    }

    fn take_ending_step(&mut self) -> Time {
        let State { cx, egress, lease, slots, ending_at, .. } = &mut *self.state;
        if !lease.holds(self.now) {
            return Time::NEVER;
        }
        if self.now < *ending_at {
            return *ending_at;
        }
        let sweeps = (0..SWEEPS_PER_STEP).take_while(|_| slots.apply_removals(cx)).count();
        if sweeps == 0 && !cx.has_notices() {
            return Time::NEVER;
        }
        for (slot, side, packet) in std::iter::from_fn(|| cx.take_notice()).take(NOTICES_PER_STEP) {
            // An end that has no route can be told nothing, and no packet of a flow is lost by that.
            egress.send(side, slot, &packet).ok();
        }
        *ending_at = self.now + STEP_EVERY;
        *ending_at
    }
}
