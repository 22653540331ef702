//! A packet thread's side of the scheduler.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::Result;
use ferry_wire::Time;
use nix::unistd::gettid;
use socket2::{Domain, Socket, Type};
use tracing::{info, warn};

use super::page::{Page, Turn};
use crate::cores::{Cores, THIS_THREAD};
use crate::sys::{self, shared};

/// How often it looks whether the scheduler has gone, or come back.
const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A turn that is not over by then has most likely lost its core, so the thread counts as due again.
const LONGEST_TURN: Duration = Duration::from_millis(4);

/// It stands for the thread that made it, and must be dropped before that ends.
pub struct Client {
    name: String,
    /// The thread's cores while it has no scheduler.
    own_cores: Cores,
    joined: Option<(Socket, Page)>,
    check_at: Time,
}

impl Client {
    /// The scheduler need not be running yet.
    pub fn new(name: &str) -> Result<Self> {
        let own_cores = Cores::allowed()?;
        let joined =
            join(name).inspect_err(|error| warn!(name, %error, "found no scheduler; will keep looking"));
        Ok(Self { name: name.into(), own_cores, joined: joined.ok(), check_at: sys::now() + CHECK_EVERY })
    }

    /// The thread is about to sleep, and wants a core by `due`. That is never, if it has no traffic.
    pub fn sleep_until(&self, due: Time) {
        self.joined.iter().for_each(|(_, page)| page.set_turn(Turn::new(due, sys::current_core())));
    }

    /// Returns the host's tick.
    pub fn begin_turn(&mut self, now: Time) -> Duration {
        if now >= self.check_at {
            self.check_at = now + CHECK_EVERY;
            self.check();
        }
        let Some((_, page)) = &self.joined else { return Duration::ZERO };
        // The turn of a thread with no traffic keeps no core polling.
        if page.turn().due() < Turn::NONE.due() {
            page.set_turn(Turn::new(now + LONGEST_TURN, sys::current_core()));
        }
        page.tick()
    }

    fn check(&mut self) {
        let name = &self.name;
        if self.joined.take_if(|(socket, _)| sys::wait([Some(socket.as_fd())], Duration::ZERO)[0]).is_some() {
            warn!(name, "the scheduler has gone, so the kernel places this thread");
            self.own_cores.confine(THIS_THREAD).ok();
        } else if self.joined.is_none() {
            self.joined = join(name).inspect(|_| info!(name, "found the scheduler")).ok();
        }
    }
}

/// It never waits.
fn join(name: &str) -> io::Result<(Socket, Page)> {
    let socket = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
    socket.connect(&super::address(name)?)?;
    super::check_user(&socket)?;
    let (page, file) = Page::create(gettid())?;
    shared::send_files(socket.as_fd(), &gettid().as_raw().to_ne_bytes(), &[file])?;
    Ok((socket, page))
}
