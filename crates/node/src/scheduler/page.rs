//! The memory that one packet thread shares with the scheduler, and with nobody else.
//!
//! The thread writes its next turn there, and the scheduler the tick and when it last ran. Whatever a thread writes, only that thread is moved for it.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ferry_wire::Time;
use nix::unistd::Pid;

use super::tick::LONGEST;
use crate::sys::shared::{Access, Shared};

/// Builds with different layouts do not meet.
pub const LAYOUT: u8 = 2;
/// A thread wakes by itself this long after its turn was due. The scheduler may have gone, or other programs may leave no core idle.
pub const LONGEST_WAIT_FOR_CALL: Duration = Duration::from_millis(8);
/// A thread stays where the scheduler has put it only for this long after that last ran.
pub const PIN_LASTS: Duration = Duration::from_millis(200);
const WORDS: usize = 512;
const WORDS_PER_LINE: usize = 8;
const CORE_BITS: u32 = 12;
const AWAITS_CALL: u64 = 1 << CORE_BITS;
const DUE_SHIFT: u32 = CORE_BITS + 4;
pub const FIRST: u64 = 1 << (CORE_BITS + 1);
pub const SECOND: u64 = 2 << (CORE_BITS + 1);
pub const URGENT: u64 = 3 << (CORE_BITS + 1);
pub const BUSY: u64 = 4 << (CORE_BITS + 1);

/// When a thread wants a core, and which it is on. Turns are ordered by their time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn(u64);

impl Turn {
    /// Of a thread that has no traffic.
    pub const NONE: Self = Self(u64::MAX);

    pub fn new(due: Time, core: usize) -> Self {
        let due_us = (due.as_nanos() / 1000).min(u64::MAX >> DUE_SHIFT);
        Self((due_us << DUE_SHIFT) | (core as u64 % (1 << CORE_BITS)))
    }

    /// The same turn, of a thread that sleeps until it is called, or else has a timer of its own.
    pub fn awaiting_call(self, awaits: bool) -> Self {
        Self(self.0 & !AWAITS_CALL | if awaits { AWAITS_CALL } else { 0 })
    }

    pub fn with(self, bits: u64) -> Self {
        Self(self.0 & !(URGENT | BUSY) | bits)
    }

    pub fn stage(self) -> u64 {
        self.0 & URGENT
    }

    pub fn is_busy(self) -> bool {
        self.0 & BUSY != 0
    }

    pub fn awaits_call(self) -> bool {
        self.0 & AWAITS_CALL != 0
    }

    pub fn from_word(word: u64) -> Self {
        Self(word)
    }

    pub fn word(self) -> u64 {
        self.0
    }

    pub fn due(self) -> Time {
        Time::from_nanos((self.0 >> DUE_SHIFT) * 1000)
    }

    pub fn core(self) -> usize {
        (self.0 % (1 << CORE_BITS)) as usize
    }
}

pub struct Page {
    memory: Shared,
    /// Each thread uses another line of its page, or hundreds of them would compete for one set of the cache.
    start: usize,
}

impl Page {
    pub fn create(thread: Pid) -> io::Result<(Self, OwnedFd)> {
        let file = Shared::create(WORDS)?;
        let page = Self::map(&file, thread)?;
        page.set_turn(Turn::NONE);
        Ok((page, file))
    }

    pub fn map(file: &OwnedFd, thread: Pid) -> io::Result<Self> {
        let memory = Shared::map(file, Access::Write)?;
        if memory.as_ref().len() != WORDS {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self { memory, start: thread.as_raw().unsigned_abs() as usize * WORDS_PER_LINE % WORDS })
    }

    fn word(&self, position: usize) -> &AtomicU64 {
        &self.memory.as_ref()[self.start + position]
    }

    pub fn turn(&self) -> Turn {
        Turn(self.word(0).load(Relaxed))
    }

    pub fn set_turn(&self, turn: Turn) {
        self.word(0).store(turn.0, Relaxed);
    }

    pub fn tick(&self) -> Duration {
        Duration::from_nanos(self.word(1).load(Relaxed)).min(LONGEST)
    }

    pub fn renew_pin(&self, now: Time) {
        self.word(2).store(now.as_nanos(), Relaxed);
    }

    /// False until it has first been renewed.
    pub fn has_pin_lapsed(&self, now: Time) -> bool {
        let renewed_ns = self.word(2).load(Relaxed);
        renewed_ns > 0 && now > Time::from_nanos(renewed_ns) + PIN_LASTS
    }

    pub fn set_tick(&self, tick: Duration) {
        self.word(1).store(tick.as_nanos() as u64, Relaxed);
    }
}
