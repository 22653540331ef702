//! The clock, and waiting on it.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr;
use std::time::{Duration, SystemTimeError, UNIX_EPOCH};

use ferry_wire::Time;

const TIMER_SLACK_NS: libc::c_ulong = 5_000;

/// Reads `CLOCK_BOOTTIME`. Unlike `CLOCK_MONOTONIC` it runs while the host is suspended, so a lease does too.
pub fn now() -> Time {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the write.
    unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &raw mut time) };
    Time::from_nanos(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// For how long this thread has been on a core. Unlike [`now`], this costs a system call.
pub fn cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the write.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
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
