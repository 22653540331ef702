//! When a worker that is to exit puts its copies before its packets.
//!
//! A copy usually takes only from the time that packets leave, and a slot that changes faster than that waits until it is
//! quieter. A worker that is to exit cannot wait, since its flows would end with it. So it begins a *rescue*: from then on
//! copies get half of its time, though packets are delayed or shed for that.

use std::time::Duration;

use ferry_wire::Time;

/// One begins once no slot has left for this long, if a move has had more changes than its hold had time for.
const AFTER_FAILURE: Duration = Duration::from_secs(2);
/// Or else after this long,
const AFTER_SLOW_PASS: Duration = Duration::from_secs(10);
/// if the pass that is under way would make it this long. Soon after, the leader would give the move up.
const LONGEST_COPY: Duration = Duration::from_secs(25);

#[derive(Default)]
pub struct Rescue {
    pub has_begun: bool,
    /// Since when it has been trying to hand slots over, and has released none.
    trying_since: Option<Time>,
}

impl Rescue {
    /// A pass is under way, and at its pace so far it `needs` this much longer.
    pub fn note_pass(&mut self, now: Time, needs: Duration) {
        let waited = self.waited(now);
        self.has_begun |= waited >= AFTER_SLOW_PASS && waited + needs >= LONGEST_COPY;
    }

    pub fn note_too_many_changes(&mut self, now: Time) {
        self.has_begun |= self.waited(now) >= AFTER_FAILURE;
    }

    pub fn note_release(&mut self) {
        self.trying_since = None;
    }

    fn waited(&mut self, now: Time) -> Duration {
        now - *self.trying_since.get_or_insert(now)
    }
}
