//! How much of its input a turn reads.

use ferry_protocol::Found;
use ferry_wire::Time;

use crate::sys::{self, Inbox, Udp};

/// A turn reads no more than this for each microsecond that it has left, since it must send all that too.
const TURN_BYTES_PER_US: usize = 1 << 10;

/// What is left of a turn for one source of datagrams.
pub(super) struct Budget {
    until: Time,
    bytes: usize,
}

impl Budget {
    pub fn until(until: Time) -> Self {
        Self { until, bytes: (until - sys::now()).as_micros() as usize * TURN_BYTES_PER_US }
    }

    /// Takes off a batch that has been read. False if there is no room for another.
    pub fn spend(&mut self, bytes: usize) -> bool {
        self.bytes = self.bytes.saturating_sub(bytes);
        self.bytes > 0 && sys::now() < self.until
    }
}

/// Gives `handle` one batch after another, and the time. It gets the first however late that is.
pub(super) fn drain(
    socket: &mut Udp,
    inbox: &mut Inbox,
    until: Time,
    mut handle: impl FnMut(Time, &mut Inbox),
) -> Found {
    let (mut found, mut budget) = (Found::Nothing, Budget::until(until));
    loop {
        let more = socket.receive(inbox);
        let Some(bytes) = inbox.buffers().map(|buffer| buffer.bytes.len()).reduce(|sum, it| sum + it) else {
            return found;
        };
        found = Found::Emptied;
        handle(sys::now(), inbox);
        if !more {
            return found;
        }
        if !budget.spend(bytes) {
            return Found::More;
        }
    }
}
