//! The queues by which the workers of an instance pass each other datagrams. To its reader, one is like a second socket.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

/// More is dropped, as a full socket would drop it.
const MOST_BYTES: usize = 32 << 20;
/// The room that a queue keeps, however idle it is.
pub(super) const KEPT_BYTES: usize = 256 << 10;

/// One for each worker of an instance. A clone is a handle to the same ones.
#[derive(Clone)]
pub struct Mailboxes(Arc<[Mailbox]>);

#[repr(align(64))]
struct Mailbox {
    queue: Mutex<Queue>,
    signal: EventFd,
}

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    /// Whether the descriptor is readable, or a writer is about to make it so.
    is_signalled: bool,
}

impl Mailboxes {
    /// For an instance with so many workers.
    pub fn new(threads: u16) -> io::Result<Self> {
        let open = |_| {
            let signal = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
            Ok(Mailbox { queue: Mutex::default(), signal })
        };
        (0..threads).map(open).collect::<io::Result<_>>().map(Self)
    }

    pub(super) fn threads(&self) -> usize {
        self.0.len()
    }

    pub(super) fn descriptor(&self, thread: u8) -> BorrowedFd<'_> {
        self.0[usize::from(thread)].signal.as_fd()
    }

    /// False if there is no room.
    pub(super) fn post(&self, thread: u8, bytes: &[u8]) -> bool {
        let Mailbox { queue, signal } = &self.0[usize::from(thread)];
        let mut queue = queue.lock();
        if queue.bytes.len() + bytes.len() > MOST_BYTES {
            return false;
        }
        queue.bytes.extend_from_slice(bytes);
        let was_signalled = std::mem::replace(&mut queue.is_signalled, true);
        // The reader may take this core as it wakes.
        drop(queue);
        if !was_signalled {
            signal.write(1).expect("its count is zero");
        }
        true
    }

    /// Replaces `taken` with all that has been posted. The descriptor stays readable until a call finds nothing.
    pub(super) fn take(&self, thread: u8, taken: &mut Vec<u8>) {
        let Mailbox { queue, signal } = &self.0[usize::from(thread)];
        taken.clear();
        let mut queue = queue.lock();
        std::mem::swap(&mut queue.bytes, taken);
        if taken.is_empty() && queue.is_signalled && signal.read().is_ok() {
            queue.is_signalled = false;
        }
    }

    pub(super) fn shrink(&self, thread: u8) {
        self.0[usize::from(thread)].queue.lock().bytes.shrink_to(KEPT_BYTES);
    }
}
