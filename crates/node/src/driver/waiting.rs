//! How a packet thread waits between its turns.
//!
//! By default it sleeps. A thread that has been given a core polls instead, for as long as it has traffic: going to
//! sleep and being woken costs more than most turns do, and the waker pays too. It yields the core between looks, so
//! several such threads can share one, and take their turns in a ring. Without traffic it sleeps like any other.

use std::os::fd::BorrowedFd;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use ferry_wire::Time;

use crate::cores::{Cores, THIS_THREAD};
use crate::sys;

#[derive(Default)]
pub struct Waiter {
    has_core: bool,
    /// The thread's time on its core when the present wait began to poll.
    polling_since: Option<Duration>,
    polled: Duration,
}

impl Waiter {
    /// For the calling thread, which is pinned to `core` if there is one.
    pub fn new(core: Option<&Cores>) -> Result<Self> {
        sys::sharpen_timers();
        core.map(|core| core.confine(THIS_THREAD)).transpose()?;
        Ok(Self { has_core: core.is_some(), ..Self::default() })
    }

    /// Whether a look that begins now would poll.
    pub fn polls(&self, now: Time, busy_until: Time) -> bool {
        self.has_core && now < busy_until
    }

    /// Gives way to the core's other threads, and says which of `sources` can be read.
    pub fn poll<const N: usize>(&mut self, sources: [Option<BorrowedFd<'_>>; N]) -> [bool; N] {
        self.polling_since.get_or_insert_with(sys::cpu_time);
        thread::yield_now();
        if sources.iter().any(Option::is_some) { sys::wait(sources, Duration::ZERO) } else { [false; N] }
    }

    /// The wait is over, and a turn begins.
    pub fn stop(&mut self) {
        if let Some(since) = self.polling_since.take() {
            self.polled += sys::cpu_time() - since;
        }
    }

    /// All the processor time that has gone on polling.
    pub fn polled(&self) -> Duration {
        self.polled
    }
}
