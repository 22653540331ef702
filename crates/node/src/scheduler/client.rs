//! A packet thread's side of the scheduler.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use anyhow::Result;
use ferry_wire::Time;
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::unistd::gettid;
use socket2::{Domain, Socket, Type};
use tracing::{info, warn};

use super::page::{LONGEST_TURN, Page, Turn};
use crate::cores::{Cores, THIS_THREAD};
use crate::sys::{self, shared};

/// How often it looks whether the scheduler has gone, or come back.
const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A thread that has waited in vain so many times in a row goes by its own timer until the next check.
const MOST_MISSED_CALLS: u8 = 2;
const MOST_SOURCES: usize = 3;

/// It stands for the thread that made it, and must be dropped before that ends.
pub struct Client {
    name: String,
    /// The thread's cores while it has no scheduler.
    own_cores: Cores,
    joined: Option<Joined>,
    check_at: Time,
    missed_calls: u8,
    goes_first: bool,
}

struct Joined {
    socket: Socket,
    page: Page,
    bell: EventFd,
    /// Where the thread was pinned, while the scheduler stands still.
    lapsed_pin: Option<Cores>,
}

impl Client {
    /// The scheduler need not be running yet.
    pub fn new(name: &str) -> Result<Self> {
        let own_cores = Cores::allowed()?;
        let joined =
            join(name).inspect_err(|error| warn!(name, %error, "found no scheduler; will keep looking"));
        Ok(Self {
            name: name.into(),
            own_cores,
            joined: joined.ok(),
            check_at: sys::now() + CHECK_EVERY,
            missed_calls: 0,
            goes_first: false,
        })
    }

    /// Has the thread's turns pass those of others. That is for one which needs most of a core, and so cannot make up for a wait.
    pub fn go_first(&mut self) {
        self.goes_first = true;
    }

    /// The thread is about to sleep on a timer of its own, and wants a core by `due`. That is never, if it has no traffic.
    pub fn sleep_until(&self, due: Time) {
        self.joined.iter().for_each(|it| it.page.set_turn(Turn::new(due, sys::current_core()), sys::now()));
    }

    /// For a thread that has traffic. Sleeps until one of `sources` can be read, and says which, or until a core is free after `due`.
    /// Of the threads that are due, a core takes the one whose turn is `wanted_by` the earliest time.
    pub fn await_turn<const N: usize>(
        &mut self,
        sources: [Option<BorrowedFd<'_>>; N],
        due: Time,
        wanted_by: Time,
    ) -> [bool; N] {
        const { assert!(N <= MOST_SOURCES) };
        super::trace::DUE.set(due);
        // A host with no tick has cores to spare, and there a timer is prompter.
        let calls = |it: &&Joined| !it.page.tick().is_zero() && self.missed_calls < MOST_MISSED_CALLS;
        let Some(Joined { page, bell, .. }) = self.joined.as_ref().filter(calls) else {
            self.sleep_until(due);
            return sys::wait(sources, due - sys::now());
        };
        // The scheduler cannot see that a socket has woken a thread, so none may seem to sleep for long.
        let now = sys::now();
        let [due, wanted_by] = [due, wanted_by].map(|at| at.min(now + page.tick()));
        page.set_wanted_by(wanted_by);
        page.set_turn(
            Turn::new(due, sys::current_core()).awaiting_call(true).going_first(self.goes_first),
            now,
        );
        let mut all = [None; MOST_SOURCES + 1];
        all[..N].copy_from_slice(&sources);
        all[N] = Some(bell.as_fd());
        loop {
            let ready = sys::wait(all, page.gives_up_at(due) - sys::now());
            let (is_called, now) = (ready[N] && bell.read().is_ok(), sys::now());
            let has_given_up = !is_called && now >= page.gives_up_at(due);
            if is_called {
                self.missed_calls = 0;
            } else if has_given_up {
                self.missed_calls += 1;
            }
            // A call may be left over from the last sleep.
            if is_called && now >= due || has_given_up || ready[..N].contains(&true) {
                return std::array::from_fn(|source| ready[source]);
            }
        }
    }

    /// Returns the host's tick.
    pub fn begin_turn(&mut self, now: Time) -> Duration {
        let is_check_due = now >= self.check_at;
        if is_check_due {
            (self.check_at, self.missed_calls) =
                (now + CHECK_EVERY, self.missed_calls.min(MOST_MISSED_CALLS - 1));
            self.check();
        }
        let Some(Joined { page, lapsed_pin, .. }) = &mut self.joined else { return Duration::ZERO };
        // A scheduler that is frozen, or slow to exit, may have left two busy threads on one core.
        // As it wakes, it may pin the thread anew before the page says that it runs, and may then stand still again.
        let has_lapsed = page.has_pin_lapsed(now);
        if has_lapsed != lapsed_pin.is_some() || has_lapsed && is_check_due {
            let pin = Cores::allowed().ok().filter(|it| *it != self.own_cores).or(lapsed_pin.take());
            let pin = pin.unwrap_or_else(|| self.own_cores.clone());
            if has_lapsed { &self.own_cores } else { &pin }.confine(THIS_THREAD).ok();
            *lapsed_pin = has_lapsed.then_some(pin);
        }
        // The turn of a thread with no traffic keeps no core polling.
        if page.turn().due() < Turn::NONE.due() {
            page.set_turn(Turn::new(now + LONGEST_TURN, sys::current_core()).under_way(), now);
        }
        page.tick()
    }

    /// The share of the host's time that has lately been idle. None if no scheduler has measured it.
    pub fn spare(&self) -> Option<f32> {
        self.joined.as_ref().filter(|it| it.lapsed_pin.is_none())?.page.spare()
    }

    fn check(&mut self) {
        let name = &self.name;
        if self.joined.take_if(|it| sys::wait([Some(it.socket.as_fd())], Duration::ZERO)[0]).is_some() {
            warn!(name, "the scheduler has gone, so the kernel places this thread");
            self.own_cores.confine(THIS_THREAD).ok();
        } else if self.joined.is_none() {
            self.joined = join(name).inspect(|_| info!(name, "found the scheduler")).ok();
        }
    }
}

/// It never waits.
fn join(name: &str) -> io::Result<Joined> {
    let socket = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
    socket.connect(&super::address(name)?)?;
    super::check_user(&socket)?;
    let (page, file) = Page::create(gettid())?;
    let bell = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
    let files = [file, bell.as_fd().try_clone_to_owned()?];
    shared::send_files(socket.as_fd(), &gettid().as_raw().to_ne_bytes(), &files)?;
    Ok(Joined { socket, page, bell, lapsed_pin: None })
}
