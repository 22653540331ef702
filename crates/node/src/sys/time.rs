//! The clock, and waiting on it.

use std::cell::Cell;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{Duration, SystemTimeError, UNIX_EPOCH};

use ferry_wire::Time;

const TIMER_SLACK_NS: libc::c_ulong = 5_000;

/// If `CLOCK_BOOTTIME` has gained this much on the raw clock, the host may have been suspended.
const LEAST_SUSPENSION_NS: u64 = 1_000_000;

/// The raw clock runs for far longer than this while the kernel freezes all processes, suspends, resumes and thaws them.
const LEAST_TIME_TO_SUSPEND_NS: i64 = 100_000;

static CLOCK: Clock = Clock::new();

thread_local! {
    /// Until the raw clock shows this, no suspension can have ended since the thread last looked for one.
    static AWAKE_UNTIL_NS: Cell<i64> = const { Cell::new(0) };
}

/// The time by which leases and the ages of packets are measured. It is the same for all processes of a host.
///
/// A time daemon may slew `CLOCK_BOOTTIME` by a twelfth, and `CLOCK_MONOTONIC_RAW` stands still while the host is
/// suspended. So this is the raw clock, plus the time spent suspended.
#[inline]
pub fn now() -> Time {
    AWAKE_UNTIL_NS.with(|awake_until_ns| CLOCK.read(awake_until_ns, read_ns))
}

struct Clock {
    suspended_ns: AtomicI64,
    /// How far `CLOCK_BOOTTIME` was ahead of the raw clock when that was last worked out.
    boot_ahead_ns: AtomicI64,
}

impl Clock {
    const fn new() -> Self {
        Self { suspended_ns: AtomicI64::new(0), boot_ahead_ns: AtomicI64::new(i64::MIN) }
    }

    #[inline]
    fn read(&self, awake_until_ns: &Cell<i64>, read_ns: impl Fn(libc::clockid_t) -> i64) -> Time {
        let raw_ns = read_ns(libc::CLOCK_MONOTONIC_RAW);
        if raw_ns >= awake_until_ns.get() {
            self.count_suspensions(raw_ns, read_ns);
            awake_until_ns.set(raw_ns + LEAST_TIME_TO_SUSPEND_NS);
        }
        Time::from_nanos((raw_ns + self.suspended_ns.load(Relaxed)).unsigned_abs())
    }

    fn count_suspensions(&self, raw_ns: i64, read_ns: impl Fn(libc::clockid_t) -> i64) {
        let ahead_ns = read_ns(libc::CLOCK_BOOTTIME) - raw_ns;
        if ahead_ns.abs_diff(self.boot_ahead_ns.load(Acquire)) > LEAST_SUSPENSION_NS {
            // These two are slewed alike, and differ only by suspensions. An interruption between them makes the
            // difference too small, so the greatest counts.
            let suspended_ns = |_| read_ns(libc::CLOCK_BOOTTIME) - read_ns(libc::CLOCK_MONOTONIC);
            self.suspended_ns.fetch_max((0..3).map(suspended_ns).fold(0, i64::max), Relaxed);
            self.boot_ahead_ns.store(ahead_ns, Release);
        }
    }
}

#[inline]
fn read_ns(clock: libc::clockid_t) -> i64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the write.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// The clock that an XDP program can read.
pub fn boot_time_ns() -> u64 {
    read_ns(libc::CLOCK_BOOTTIME).unsigned_abs()
}

/// For how long this thread has been on a core. Unlike [`now`], this costs a system call.
pub fn cpu_time() -> Duration {
    Duration::from_nanos(read_ns(libc::CLOCK_THREAD_CPUTIME_ID).unsigned_abs())
}

/// The [`cpu_time`] of one thread, for other threads to read while that one lives.
#[derive(Clone, Copy)]
pub struct ThreadClock(libc::clockid_t);

impl ThreadClock {
    pub fn of_this_thread() -> Self {
        let mut clock = 0;
        // SAFETY: the thread is this one, so it exists and the call cannot fail. `clock` is valid for the write.
        unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) };
        Self(clock)
    }

    pub fn read(self) -> Duration {
        Duration::from_nanos(read_ns(self.0).unsigned_abs())
    }
}

/// The wall clock. No lease or timeout depends on it.
pub fn unix_us() -> Result<u64, SystemTimeError> {
    Ok(UNIX_EPOCH.elapsed()?.as_micros() as u64)
}

/// How far the wall clock may be from the true time, if a time service keeps it and has told the kernel.
pub fn clock_error() -> Option<Duration> {
    // SAFETY: it is a C structure of integers, for which zero is valid. With no mode set, the call changes nothing.
    let (state, clock) = unsafe {
        let mut clock: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&raw mut clock), clock)
    };
    let error_us = u64::try_from(clock.maxerror).ok().filter(|_| ![-1, libc::TIME_ERROR].contains(&state));
    error_us.map(Duration::from_micros)
}

/// Has this thread's timeouts end on time. By default the kernel may add 50 µs to each.
pub fn sharpen_timers() {
    // SAFETY: this option takes one number and no pointer.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, TIMER_SLACK_NS) };
}

/// Sleeps until one of `sources` can be read or `timeout` has passed, and says which can be read.
/// A signal ends the wait early.
pub fn wait<const N: usize>(sources: [Option<BorrowedFd<'_>>; N], timeout: Duration) -> [bool; N] {
    let mut polled = sources.map(|source| libc::pollfd {
        fd: source.map_or(-1, |fd| fd.as_raw_fd()),
        events: libc::POLLIN,
        revents: 0,
    });
    let timeout = libc::timespec {
        tv_sec: timeout.as_secs().min(i32::MAX as u64) as libc::time_t,
        tv_nsec: timeout.subsec_nanos().into(),
    };
    // SAFETY: `polled` has `N` entries, and both it and `timeout` outlive the call.
    unsafe { libc::ppoll(polled.as_mut_ptr(), N as libc::nfds_t, &raw const timeout, ptr::null()) };
    polled.map(|entry| entry.revents != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const S: i64 = 1_000_000_000;

    /// The kernel's clocks on a host that has been awake and suspended for so long, and slewed by so much.
    fn host(awake_s: i64, suspended_s: i64, slewed_s: i64) -> impl Fn(libc::clockid_t) -> i64 {
        move |clock| match clock {
            libc::CLOCK_MONOTONIC_RAW => awake_s * S,
            libc::CLOCK_MONOTONIC => (awake_s + slewed_s) * S,
            libc::CLOCK_BOOTTIME => (awake_s + slewed_s + suspended_s) * S,
            other => panic!("clock {other} was read"),
        }
    }

    #[test]
    fn the_clock_ignores_a_time_daemon_and_runs_on_while_the_host_is_suspended() {
        let (clock, awake_until_ns) = (Clock::new(), Cell::new(0));
        let hosts = [host(100, 7, 0), host(160, 7, 5), host(220, 7, -5), host(221, 67, -5), host(281, 67, 0)];
        assert_eq!(
            hosts.map(|host| (clock.read(&awake_until_ns, host) - Time::ZERO).as_secs()),
            [107, 167, 227, 288, 348]
        );
    }

    #[test]
    fn every_thread_notices_a_suspension_for_which_the_raw_clock_ran_only_half_a_millisecond() {
        let (clock, threads) = (Clock::new(), [Cell::new(0), Cell::new(0)]);
        threads.iter().for_each(|thread| _ = clock.read(thread, host(100, 0, 0)));
        let resumed = |clock| host(100, 60, 0)(clock) + S / 2000;
        assert_eq!(threads.map(|thread| (clock.read(&thread, resumed) - Time::ZERO).as_secs()), [160; 2]);
    }
}
