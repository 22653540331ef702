//! How fast a worker copies state, as a source or as a destination.
//!
//! A rescale must not overload the tier that it is meant to relieve. So a move takes only from the time that packets
//! leave: after each piece of work, the worker rests from copying for long enough to keep to its share. A source then
//! sends no part, and a destination confirms none.

use std::time::Duration;

use ferry_wire::Time;

use crate::Work;

/// The records in one part: few enough that it keeps no packet waiting for long.
pub const PART_RECORDS: usize = 512;
/// Of the time that packets leave. The rest is for their bursts.
const OF_SPARE_TIME: f32 = 0.5;
/// Of all the time. Moves end even on a worker that is just full, and do not crowd out others on a shared core.
const LEAST_SHARE: f32 = 0.02;
const MOST_SHARE: f32 = 0.25;
/// A source must not take a destination that rests for one that has stalled.
const LONGEST_REST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct PreCopy {
    pub resumes_at: Time,
}

impl PreCopy {
    /// An overloaded worker has no time to `spare`, and moving slots away is the cure. So moves get a fixed share.
    pub fn handle_work(&mut self, work: Work, spare: Option<f32>) {
        let share = spare.map_or(MOST_SHARE, |spare| (spare * OF_SPARE_TIME).clamp(LEAST_SHARE, MOST_SHARE));
        let rested_at = self.resumes_at.max(work.began) + work.on_moves.div_f32(share);
        self.resumes_at = rested_at.min(work.ended + LONGEST_REST);
    }
}
