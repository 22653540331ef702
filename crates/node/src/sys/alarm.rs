//! A deadline for a thread's sends, which holds even if the thread stops between its last look at the clock and the call.
//!
//! The kernel signals the thread at the deadline. One that was stopped, frozen or off its core handles that before it runs
//! another instruction of its own, and the handler spoils the call that it was about to make.

use std::cell::RefCell;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed, Ordering::SeqCst, compiler_fence};
use std::{io, mem, ptr};

use ferry_wire::Time;
use tracing::warn;

thread_local! {
    /// The first message of the call that this thread is about to make, until that is over or spoilt.
    static IMMINENT: AtomicPtr<libc::mmsghdr> = const { AtomicPtr::new(ptr::null_mut()) };
    static ALARM: RefCell<Option<Alarm>> =
        RefCell::new(Alarm::new().inspect_err(|error| warn!(%error, "no timer for the end of the lease")).ok());
}

struct Alarm {
    timer: libc::timer_t,
    at: Time,
}

/// Takes the place of this thread's last deadline. It costs a system call only if that was another.
pub fn spoil_sends_at(deadline: Time) {
    ALARM.with_borrow_mut(|alarm| alarm.iter_mut().for_each(|alarm| alarm.set(deadline)));
}

/// `sendmmsg`, unless `may_send` says no or the deadline comes after it has said yes. Either looks like a full socket.
///
/// # Safety
///
/// There must be a header, and each must point at memory of the size that it states.
pub(super) unsafe fn send_in_time(
    socket: BorrowedFd<'_>,
    headers: &mut [libc::mmsghdr],
    may_send: &dyn Fn() -> bool,
) -> io::Result<usize> {
    let (first, count) = (headers.as_mut_ptr(), headers.len());
    compiler_fence(SeqCst);
    IMMINENT.with(|imminent| imminent.store(first, Relaxed));
    compiler_fence(SeqCst);
    let sent = may_send().then(|| {
        // SAFETY: the caller vouches for the headers. The kernel writes only to `msg_len`.
        let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), first, count as _, 0) };
        usize::try_from(sent).map_err(|_| io::Error::last_os_error())
    });
    let is_spoilt = take_imminent().is_null();
    sent.filter(|sent| sent.is_ok() || !is_spoilt).unwrap_or(Err(io::ErrorKind::WouldBlock.into()))
}

fn take_imminent() -> *mut libc::mmsghdr {
    IMMINENT.with(|imminent| imminent.swap(ptr::null_mut(), SeqCst))
}

/// The kernel refuses a message of so many parts, and tries none after one that it has refused.
extern "C" fn spoil(_: libc::c_int) {
    let first = take_imminent();
    if !first.is_null() {
        // SAFETY: this thread is inside `send_in_time`, which has the headers and leaves them to the kernel.
        unsafe { (&raw mut (*first).msg_hdr.msg_iovlen).write_volatile((libc::UIO_MAXIOV + 1) as _) };
    }
}

impl Alarm {
    fn new() -> io::Result<Self> {
        // SAFETY: zero is valid for these C structures, each pointer outlives its call, and the handler touches only
        // a variable of its own thread that needs no setting up.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (spoil as *const () as usize, libc::SA_RESTART);
            let mut event: libc::sigevent = mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::gettid();
            let mut timer = ptr::null_mut();
            let has_failed = libc::sigaction(libc::SIGRTMIN(), &raw const action, ptr::null_mut()) != 0
                || libc::timer_create(libc::CLOCK_BOOTTIME, &raw mut event, &raw mut timer) != 0;
            if has_failed { Err(io::Error::last_os_error()) } else { Ok(Self { timer, at: Time::ZERO }) }
        }
    }

    fn set(&mut self, at: Time) {
        if mem::replace(&mut self.at, at) != at {
            let span = at - Time::ZERO;
            let it_value =
                libc::timespec { tv_sec: span.as_secs() as _, tv_nsec: span.subsec_nanos().into() };
            let once = libc::itimerspec { it_value, it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 } };
            // SAFETY: the timer exists, and `once` outlives the call.
            unsafe { libc::timer_settime(self.timer, libc::TIMER_ABSTIME, &raw const once, ptr::null_mut()) };
        }
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.timer) };
    }
}
