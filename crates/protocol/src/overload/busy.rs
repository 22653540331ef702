//! Where a worker's time goes. Only its driver can tell, since much of it is spent in system calls.

use std::time::Duration;

use crate::timing::STALL;
use crate::{Counter, Work};

/// Since the worker started. Time in which it waited, or polled and found nothing, is in neither.
#[derive(Clone, Copy, Default)]
pub struct Busy {
    /// With the upkeep of flows and leases.
    pub on_packets: Duration,
    pub on_moves: Duration,
}

impl Busy {
    /// A turn as long as a stall is one, and says nothing of what packets cost.
    pub fn add(&mut self, work: Work) {
        if work.on_core < STALL {
            self.on_packets += work.on_core.saturating_sub(work.on_moves);
            self.on_moves += work.on_moves;
        }
    }

    pub fn counters(&self) -> [Counter; 2] {
        [("packets", self.on_packets), ("moves", self.on_moves)].map(|(reason, time)| Counter {
            name: "busy_microseconds_total",
            reason: Some(reason),
            value: time.as_micros() as u64,
        })
    }
}
