//! Tells the backlog of short stalls from an overload, as on a host that takes a worker's core for tens of milliseconds.
//!
//! A switch gives [grace](super::admission) for a long silence, but cannot tell a short one from an ordinary wait for an
//! acknowledgement. Several of them leave a queue that passes any deadline, at a worker that could carry all of it.
//! The worker can tell: such a backlog shrinks whenever it runs, and that of an overload grows even then.

use std::time::Duration;

use super::windows::Windows;

/// Stalls that delay packets for longer leave the worker too little of its core, and its queue must be bounded.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// The backlog is compared with its average over about this much of the time in which the worker has run.
const MEMORY: Duration = Duration::from_millis(60);
/// It must shrink by this share of what the worker processes, so that no queue stands for ever behind one stall.
const LEAST_GAIN: f32 = 0.05;

/// All since the worker last caught up.
#[derive(Default)]
pub struct Stalls {
    has_stalled: bool,
    /// Shedding shrinks any backlog, which then proves nothing.
    has_shed: bool,
    /// How many packets would be waiting if the worker were offered just what it carries on a core of its own.
    backlog_if_full: f32,
}

impl Stalls {
    /// A turn `ran` on packets of this cost for so long, and lost the rest to a `stall` or to `moves`.
    pub fn note_turn(&mut self, [ran, stall, moves]: [Duration; 3], packet_cost_s: f32, windows: &Windows) {
        self.has_stalled |= !stall.is_zero();
        self.has_shed |= windows.shed_per_s > 0;
        let lost_s = (stall + moves).as_secs_f32() - LEAST_GAIN * ran.as_secs_f32();
        self.backlog_if_full +=
            ran.div_duration_f32(MEMORY).min(1.0) * (windows.packets - self.backlog_if_full);
        // A stall adds to what was waiting as it began, and the average may be behind that.
        if !stall.is_zero() {
            self.backlog_if_full = self.backlog_if_full.max(windows.packets);
        }
        self.backlog_if_full += lost_s / packet_cost_s.max(1e-7);
    }

    /// Whether they account for the packets that the switches have for this worker.
    pub fn explain(&self, windows: &Windows) -> bool {
        self.has_stalled
            && !self.has_shed
            && windows.packets < self.backlog_if_full
            && windows.longest_wait() < LONGEST_WAIT
    }
}
