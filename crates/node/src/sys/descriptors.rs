//! The process's descriptors, and the shares of those who could otherwise take them all.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The sockets of the paths to next hops, of all workers together.
pub static PATHS: Share = Share::one_in(2);
/// Those that other paths borrow, while they wait for a link address.
pub static LENT: Share = Share::one_in(32);
/// Callers that have yet to show a key, at all listeners together.
pub static STRANGERS: Share = Share::one_in(8);

/// How many the kernel's table has room for from the start.
const TABLE: u64 = 1 << 16;

/// A part of the limit.
pub struct Share {
    one_in: u64,
    taken: AtomicU64,
}

/// The right to one descriptor, until it is dropped.
pub struct Ticket(&'static Share);

impl Share {
    const fn one_in(one_in: u64) -> Self {
        Self { one_in, taken: AtomicU64::new(0) }
    }

    pub fn take(&'static self) -> Option<Ticket> {
        let ticket = Ticket(self);
        (self.taken.fetch_add(1, Relaxed) < limit().rlim_cur / self.one_in).then_some(ticket)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.0.taken.fetch_sub(1, Relaxed);
    }
}

fn limit() -> libc::rlimit {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` is valid for the write.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &raw mut limit) };
    limit
}

/// Lets the process open as many as it may. A coordinator of a large tier needs more than the usual 1,024.
///
/// It also grows the kernel's table. Each doubling of that would put a thread to sleep for tens of milliseconds.
pub fn raise_limit() {
    let limit = libc::rlimit { rlim_cur: limit().rlim_max, ..limit() };
    let highest = limit.rlim_cur.min(TABLE) as libc::c_int - 1;
    // SAFETY: `limit` is valid for the read, and the descriptor that is closed is the one that has just been made.
    unsafe {
        libc::setrlimit(libc::RLIMIT_NOFILE, &raw const limit);
        libc::close(libc::fcntl(libc::STDERR_FILENO, libc::F_DUPFD_CLOEXEC, highest));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_of_descriptors_is_grown_before_any_packet_could_wait_for_that() {
        raise_limit();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let room = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(room.trim().parse::<u64>().unwrap() >= limit().rlim_cur.min(TABLE));
    }
}
