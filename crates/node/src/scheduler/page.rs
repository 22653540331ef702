//! The memory that one packet thread shares with the scheduler, and with nobody else.
//!
//! The thread writes its next turn there, and the scheduler the tick, the host's spare time and when it last ran. Whatever a
//! thread writes, only that thread is moved for it.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use ferry_wire::Time;
use nix::unistd::Pid;

use super::tick::LONGEST;
use crate::sys::shared::{Access, Shared};

/// Builds with different layouts do not meet.
pub const LAYOUT: u8 = 3;
/// A thread wakes by itself this long after its turn was due. The scheduler may have gone, or other programs may leave no core idle.
pub const LONGEST_WAIT_FOR_CALL: Duration = Duration::from_millis(8);
/// While the cores are working through the queue, a thread that woke by itself would only interrupt another. So it waits up to this long.
pub const LONGEST_WAIT_IN_QUEUE: Duration = Duration::from_millis(32);
/// A turn that is not over by then has most likely lost its core, so the thread counts as due again.
pub const LONGEST_TURN: Duration = Duration::from_millis(4);
/// A thread stays where the scheduler has put it only for this long after that last ran.
pub const PIN_LASTS: Duration = Duration::from_millis(200);
const WORDS: usize = 512;
const WORDS_PER_LINE: usize = 8;
const CORE_BITS: u32 = 12;
const AWAITS_CALL: u64 = 1 << CORE_BITS;
const IS_UNDER_WAY: u64 = 2 << CORE_BITS;
const GOES_FIRST: u64 = 4 << CORE_BITS;
const DUE_SHIFT: u32 = CORE_BITS + 3;

/// The words of a page.
enum Word {
    Turn,
    PostedAt,
    WantedBy,
    Tick,
    RenewedAt,
    QueueMovedAt,
    Spare,
}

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
        self.with(AWAITS_CALL, awaits)
    }

    /// The same, of a thread that has been given its core. It is then due again only if the turn takes too long.
    pub fn under_way(self) -> Self {
        self.with(IS_UNDER_WAY, true)
    }

    /// The same, of a thread that passes all others once it is due.
    pub fn going_first(self, goes_first: bool) -> Self {
        self.with(GOES_FIRST, goes_first)
    }

    fn with(self, flag: u64, is_set: bool) -> Self {
        Self(self.0 & !flag | if is_set { flag } else { 0 })
    }

    pub fn is_under_way(self) -> bool {
        self != Self::NONE && self.0 & IS_UNDER_WAY != 0
    }

    pub fn is_under_way_on(self, core: usize) -> bool {
        self.is_under_way() && self.core() == core
    }

    pub fn goes_first(self) -> bool {
        self.0 & (GOES_FIRST | IS_UNDER_WAY) != 0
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
        page.set_turn(Turn::NONE, Time::ZERO);
        Ok((page, file))
    }

    pub fn map(file: &OwnedFd, thread: Pid) -> io::Result<Self> {
        let memory = Shared::map(file, Access::Write)?;
        if memory.as_ref().len() != WORDS {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self { memory, start: thread.as_raw().unsigned_abs() as usize * WORDS_PER_LINE % WORDS })
    }

    fn load(&self, word: Word) -> u64 {
        self.memory.as_ref()[self.start + word as usize].load(Acquire)
    }

    fn store(&self, word: Word, value: u64) {
        self.memory.as_ref()[self.start + word as usize].store(value, Release);
    }

    pub fn turn(&self) -> Turn {
        Turn(self.load(Word::Turn))
    }

    /// When the thread said so, or later.
    pub fn posted_at(&self) -> Time {
        Time::from_nanos(self.load(Word::PostedAt))
    }

    pub fn set_turn(&self, turn: Turn, now: Time) {
        self.store(Word::PostedAt, now.as_nanos());
        self.store(Word::Turn, turn.0);
    }

    /// When a turn that awaits a call will have been as long in coming as is usual. It goes before [`Self::set_turn`].
    pub fn set_wanted_by(&self, at: Time) {
        self.store(Word::WantedBy, at.as_nanos());
    }

    pub fn wanted_by(&self) -> Time {
        Time::from_nanos(self.load(Word::WantedBy))
    }

    pub fn tick(&self) -> Duration {
        Duration::from_nanos(self.load(Word::Tick)).min(LONGEST)
    }

    pub fn set_tick(&self, tick: Duration) {
        self.store(Word::Tick, tick.as_nanos() as u64);
    }

    /// The share of the cores' time that has lately been idle, if that is known.
    pub fn spare(&self) -> Option<f32> {
        self.load(Word::Spare).checked_sub(1).map(|ppm| (ppm as f32 / 1e6).min(1.0))
    }

    pub fn set_spare(&self, spare: Option<f32>) {
        self.store(Word::Spare, spare.map_or(0, |share| 1 + (share * 1e6) as u64));
    }

    pub fn renew_pin(&self, now: Time) {
        self.store(Word::RenewedAt, now.as_nanos());
    }

    /// False until it has first been renewed.
    pub fn has_pin_lapsed(&self, now: Time) -> bool {
        let renewed_ns = self.load(Word::RenewedAt);
        renewed_ns > 0 && now > Time::from_nanos(renewed_ns) + PIN_LASTS
    }

    /// Tells a thread that has long been waiting that the cores are still calling others.
    pub fn note_moving_queue(&self, now: Time) {
        self.store(Word::QueueMovedAt, now.as_nanos());
    }

    /// When a thread whose turn is `due` stops waiting for its call.
    pub fn gives_up_at(&self, due: Time) -> Time {
        let moved_at = Time::from_nanos(self.load(Word::QueueMovedAt));
        (due.max(moved_at) + LONGEST_WAIT_FOR_CALL).min(due + LONGEST_WAIT_IN_QUEUE)
    }
}
