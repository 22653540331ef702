//! How much of each turn the thread spent on a core.
//!
//! Its CPU clock costs a system call, so it is read about once a millisecond. Whatever the turns since the last reading
//! took beyond the CPU time that has passed, the thread spent waiting. A long wait ends in a reading, and so is taken off
//! its own turn. Short ones are taken off the next few.

use std::time::Duration;

use ferry_protocol::Work;
use ferry_wire::Time;

use super::Waiter;
use crate::sys;

const READ_EVERY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Meter {
    /// When the last turn did.
    ended: Time,
    read_at: Time,
    reading: Duration,
    /// The length of the turns since then.
    in_turns: Duration,
    /// Waiting that has yet to be taken off a turn.
    waited: Duration,
}

impl Meter {
    /// For a turn that had something to do. `on_moves` is by the ordinary clock.
    pub fn measure(&mut self, began: Time, ended: Time, on_moves: Duration, waiter: &mut Waiter) -> Work {
        let neighbours = waiter.take_neighbours().min(began - std::mem::replace(&mut self.ended, ended));
        let length = ended - began;
        self.in_turns += length;
        if ended - self.read_at >= READ_EVERY {
            let before = std::mem::replace(&mut self.reading, sys::cpu_time() - waiter.polled());
            self.waited += std::mem::take(&mut self.in_turns).saturating_sub(self.reading - before);
            self.read_at = ended;
        }
        let on_core = length.saturating_sub(self.waited);
        self.waited = self.waited.saturating_sub(length);
        Work { began, ended, on_core, on_moves: on_moves.min(on_core), neighbours }
    }
}
