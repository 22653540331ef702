//! A deadline for a thread's sends, which holds even if the thread stops after its last look at the clock.
//!
//! The kernel reads each message of a call only as it comes to it, so a call can be spoilt by writing to its headers.
//! No interface promises that, so an instance tries it when it starts. At the deadline two parties spoil the call:
//!
//! - The thread itself, on a signal. If its whole process was stopped, it handles that before it runs another instruction.
//! - A watchdog. A thread that is held up inside the kernel handles no signal until its call is over.

use std::cell::OnceCell;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicUsize, compiler_fence};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use ferry_wire::Time;
use socket2::{Domain, Socket, Type};
use tracing::warn;

thread_local! {
    /// The first message of the call that this thread is about to make, for the signal's handler.
    static IMMINENT: AtomicPtr<libc::mmsghdr> = const { AtomicPtr::new(ptr::null_mut()) };
    static ALARM: OnceCell<Option<Alarm>> = const { OnceCell::new() };
}

/// The kernel refuses a message of so many parts, and tries none after one that it has refused.
const SPOILT: usize = libc::UIO_MAXIOV as usize + 1;

struct Alarm {
    timer: libc::timer_t,
    watchdog: Arc<Watchdog>,
}

#[derive(Default)]
struct Watchdog {
    watched: Mutex<Watched>,
    changed: Condvar,
}

#[derive(Default)]
struct Watched {
    deadline: Time,
    /// The headers of the call that is under way: the first, and how many.
    call: (AtomicPtr<libc::mmsghdr>, usize),
    is_over: bool,
}

/// Takes the place of this thread's last deadline. It costs system calls only if that was another.
pub fn spoil_sends_at(deadline: Time) {
    let new = || Alarm::new().inspect_err(|error| warn!(%error, "no alarm for the end of the lease")).ok();
    ALARM.with(|alarm| alarm.get_or_init(new).iter().for_each(|alarm| alarm.set(deadline)));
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
    expose(first, count);
    let sent = may_send().then(|| {
        // SAFETY: the caller vouches for the headers. The kernel writes only to `msg_len`.
        let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), first, count as _, 0) };
        usize::try_from(sent).map_err(|_| io::Error::last_os_error())
    });
    expose(ptr::null_mut(), 0);
    let is_spoilt = headers[0].msg_hdr.msg_iovlen == SPOILT;
    sent.filter(|sent| sent.is_ok() || !is_spoilt).unwrap_or(Err(io::ErrorKind::WouldBlock.into()))
}

/// Leaves these headers to be spoilt, and no others.
fn expose(first: *mut libc::mmsghdr, count: usize) {
    compiler_fence(SeqCst);
    IMMINENT.with(|imminent| imminent.store(first, SeqCst));
    compiler_fence(SeqCst);
    ALARM.with(|alarm| {
        if let Some(Some(alarm)) = alarm.get() {
            alarm.watchdog.lock().call = (first.into(), count);
        }
    });
}

/// # Safety
///
/// The header must be [exposed](expose).
unsafe fn spoil(header: *mut libc::mmsghdr) {
    // SAFETY: meanwhile only the kernel reads this field, and only this function writes it. It is a whole word: with a C
    // library in which it is an `int`, the pointer has another type and this does not compile.
    unsafe { AtomicUsize::from_ptr(&raw mut (*header).msg_hdr.msg_iovlen) }.store(SPOILT, SeqCst);
}

/// Warns if the watchdog could not stop a call on this kernel.
pub fn check_alarm() {
    let verdict = reads_headers_late();
    if !matches!(verdict, Ok(true)) {
        warn!(?verdict, "this kernel may finish a call that sends after the lease has ended");
    }
}

/// Whether the kernel heeds a header that is spoilt during its call. Each datagram fills the socket, so the call waits at the
/// second until the first has been read, and the third is spoilt before that.
fn reads_headers_late() -> io::Result<bool> {
    let (sender, receiver) = Socket::pair(Domain::UNIX, Type::DGRAM, None)?;
    sender.set_send_buffer_size(0)?;
    let data = vec![0u8; sender.send_buffer_size()? - 64];
    let mut part = libc::iovec { iov_base: data.as_ptr().cast_mut().cast(), iov_len: data.len() };
    // SAFETY: zero is the header of an empty datagram.
    let mut headers: [libc::mmsghdr; 3] = unsafe { mem::zeroed() };
    headers.iter_mut().for_each(|it| (it.msg_hdr.msg_iov, it.msg_hdr.msg_iovlen) = (&raw mut part, 1));
    let first = AtomicPtr::new(headers.as_mut_ptr());
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, || {
            let room = &mut [mem::MaybeUninit::uninit()];
            while receiver.peek(room).is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {}
            // SAFETY: the headers outlive this thread, and nothing but the kernel uses them meanwhile.
            unsafe { spoil(first.load(SeqCst).add(2)) };
            while receiver.recv(room).is_ok_and(|bytes| bytes > 0) {}
        })?;
        // SAFETY: there are three headers, and each points at `data`.
        let sent = unsafe { libc::sendmmsg(sender.as_raw_fd(), first.load(SeqCst), 3, 0) };
        receiver.shutdown(std::net::Shutdown::Read)?;
        Ok(sent < 3)
    })
}

extern "C" fn handle_signal(_: libc::c_int) {
    let first = IMMINENT.with(|imminent| imminent.load(SeqCst));
    if !first.is_null() {
        // SAFETY: it stays exposed until this thread goes on.
        unsafe { spoil(first) };
    }
}

impl Watchdog {
    fn lock(&self) -> MutexGuard<'_, Watched> {
        self.watched.lock().expect("nothing panics under this lock")
    }

    fn run(&self) {
        leave_the_workers_core();
        let mut watched = self.lock();
        while !watched.is_over {
            let mut left = watched.deadline - super::now();
            if left.is_zero() {
                let (first, count) = (watched.call.0.load(SeqCst), watched.call.1);
                // SAFETY: they stay exposed while the lock is held.
                (0..count).for_each(|message| unsafe { spoil(first.add(message)) });
                left = Duration::from_hours(1);
            }
            watched = self.changed.wait_timeout(watched, left).expect("nothing panics under this lock").0;
        }
    }
}

/// Whatever keeps a worker from its core must not keep its watchdog too. So that gets the cores of the first thread.
fn leave_the_workers_core() {
    // SAFETY: zero is an empty set, which outlives both calls and has the size that they are told.
    unsafe {
        let mut cores: libc::cpu_set_t = mem::zeroed();
        if libc::sched_getaffinity(libc::getpid(), size_of_val(&cores), &raw mut cores) == 0 {
            libc::sched_setaffinity(0, size_of_val(&cores), &raw const cores);
        }
    }
}

impl Alarm {
    fn new() -> io::Result<Self> {
        let mut timer = ptr::null_mut();
        // SAFETY: zero is valid for these C structures, each pointer outlives its call, and the handler touches only
        // a variable of its own thread that needs no setting up.
        let has_failed = unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (handle_signal as *const () as usize, libc::SA_RESTART);
            let mut event: libc::sigevent = mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::gettid();
            libc::sigaction(libc::SIGRTMIN(), &raw const action, ptr::null_mut()) != 0
                || libc::timer_create(libc::CLOCK_BOOTTIME, &raw mut event, &raw mut timer) != 0
        };
        if has_failed {
            return Err(io::Error::last_os_error());
        }
        let alarm = Self { timer, watchdog: Arc::default() };
        let watchdog = alarm.watchdog.clone();
        thread::Builder::new().name("lease watchdog".into()).spawn(move || watchdog.run())?;
        Ok(alarm)
    }

    fn set(&self, deadline: Time) {
        if mem::replace(&mut self.watchdog.lock().deadline, deadline) == deadline {
            return;
        }
        self.watchdog.changed.notify_one();
        // No timer runs by the nodes' own clock, so this one is relative. Zero disarms it.
        let span = (deadline - super::now()).max(Duration::from_nanos((deadline > Time::ZERO).into()));
        let it_value = libc::timespec { tv_sec: span.as_secs() as _, tv_nsec: span.subsec_nanos().into() };
        let once = libc::itimerspec { it_value, it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 } };
        // SAFETY: the timer exists, and `once` outlives the call.
        unsafe { libc::timer_settime(self.timer, 0, &raw const once, ptr::null_mut()) };
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        self.watchdog.lock().is_over = true;
        self.watchdog.changed.notify_one();
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.timer) };
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::os::fd::AsFd;

    use super::*;
    use crate::sys::{now, wait};

    /// Sends one datagram. The thread stops just after it has seen that its lease holds, and runs again once that has
    /// ended and the call is spoilt, or after `timeout`.
    fn send_late(handles_signals: bool, has_watchdog: bool, timeout: Duration) -> io::Result<usize> {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(socket.local_addr().unwrap()).unwrap();
        spoil_sends_at(now() + Duration::from_hours(1));
        let watchdog = ALARM.with(|alarm| alarm.get().unwrap().as_ref().unwrap().watchdog.clone());
        watchdog.lock().is_over = !has_watchdog;
        // SAFETY: zero is an empty set of signals, and the header of an empty datagram.
        unsafe {
            let (mut signals, mut headers) = (mem::zeroed(), [mem::zeroed::<libc::mmsghdr>()]);
            libc::sigaddset(&raw mut signals, libc::SIGRTMIN());
            let how = if handles_signals { libc::SIG_UNBLOCK } else { libc::SIG_BLOCK };
            libc::pthread_sigmask(how, &raw const signals, ptr::null_mut());
            send_in_time(socket.as_fd(), &mut headers, &|| {
                let (first, began) = (IMMINENT.with(|imminent| imminent.load(SeqCst)), now());
                spoil_sends_at(began + Duration::from_millis(1));
                while (&raw const (*first).msg_hdr.msg_iovlen).read_volatile() == 0 && now() - began < timeout
                {
                    wait([None], Duration::from_millis(1));
                }
                true
            })
        }
    }

    const TIMEOUT: Duration = Duration::from_secs(30);

    #[test]
    fn a_process_that_wakes_with_no_lease_sends_nothing() {
        assert_eq!(send_late(true, false, TIMEOUT).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    }

    #[test]
    fn nor_does_a_thread_that_is_held_up_as_it_enters_the_kernel() {
        assert_eq!(send_late(false, true, TIMEOUT).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    }

    #[test]
    fn the_kernel_heeds_a_header_that_is_spoilt_in_the_middle_of_its_call() {
        assert!(reads_headers_late().unwrap());
    }

    /// As when the whole machine is paused during the call.
    // Known issue: journal/bugs/woken-owner.md
    #[test]
    #[should_panic(expected = "sent after the lease had ended")]
    fn nor_does_one_that_is_held_up_there_with_its_watchdog() {
        assert!(
            send_late(false, false, Duration::from_millis(50)).is_err(),
            "sent after the lease had ended"
        );
    }
}
