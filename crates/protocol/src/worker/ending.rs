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
        self.poll_hand_overs().min(self.repeat_refusals()).min(self.take_ending_step())
    }

    /// A slot's next owner may open another flow between the same ends. A hold waits for what was sent before it.
    pub fn send_notices_before_holds(&mut self) {
        let state = &mut *self.state;
        if state.lease.holds(self.now) {
            state.source.slots_about_to_be_held().for_each(|slot| state.cx.hasten_notices_of(slot));
            state.send_urgent_notices();
        }
    }

    fn repeat_refusals(&mut self) -> Time {
        if self.state.lease.holds(self.now) { self.state.cx.hasten_repeats(self.now) } else { Time::NEVER }
    }

    fn take_ending_step(&mut self) -> Time {
        if !self.state.lease.holds(self.now) {
            return Time::NEVER;
        }
        self.state.send_urgent_notices();
        let State { cx, egress, slots, ending_at, .. } = &mut *self.state;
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

impl State {
    #[inline]
    pub(super) fn send_urgent_notices(&mut self) {
        if self.cx.has_urgent_notices() {
            while let Some((slot, side, packet)) = self.cx.take_urgent_notice() {
                self.egress.send(side, slot, &packet).ok();
            }
        }
    }
}
