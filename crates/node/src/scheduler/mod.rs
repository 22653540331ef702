//! Shares some cores among many packet threads, on a host that has several of those for each core.
//!
//! The kernel does that badly. On a busy host it leaves a waking thread behind others though another core is idle, and it evens
//! the cores out only every few tens of milliseconds. So each packet thread tells the scheduler when its next turn is due, and
//! the scheduler moves a thread that is overdue to a core that has time. It also sees how much time the cores have to spare,
//! and from that chooses the host's [tick](ferry_protocol::Machine::handle_host_tick).
//!
//! While there is a tick, a thread does not wake when its turn is due. It waits to be **called** by the next core that is free.
//! So all the cores share one queue, in which the earliest turn goes first. A core is not free while a turn is under way on it,
//! even if the kernel lets the scheduler run there. So a thread that is interrupted has no rivals for its core.
//!
//! | file | job |
//! | --- | --- |
//! | `client` | a packet thread's side |
//! | `page` | the memory that one thread shares with the scheduler |
//! | `queues` | which thread a core should take |
//! | `registry` | the threads that have joined |
//! | `tick` | the choice of the tick |
//!
//! No packet depends on it. A thread whose scheduler has gone or stands still is left to the kernel, until one of that name runs again.

mod client;
mod page;
mod queues;
mod registry;
mod tick;
pub mod trace;

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use ferry_wire::Time;
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::Pid;
use socket2::{Domain, SockAddr, Socket, Type};
use tracing::info;

pub use self::client::Client;
use self::page::{LONGEST_TURN, Page, Turn};
use self::queues::{LATE, Look};
use self::registry::Registry;
use crate::cores::{Cores, THIS_THREAD};
use crate::{BadInput, sys};

const BACKLOG: i32 = 4096;
/// An idle core looks for an overdue thread this often. In between it leaves its other hardware thread nearly all of the core.
const LOOK_EVERY: Duration = Duration::from_micros(30);
/// While no thread has traffic, the scheduler sleeps for this long at a time.
const REST: Duration = Duration::from_millis(20);
/// A thread that has been moved or called is left alone for at least this long.
const SETTLES_IN: Duration = Duration::from_micros(500);
/// A thread whose turn is further off has no traffic. One that is later than this has been stopped, and waits for no core.
const HORIZON: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The cores to share out
    #[arg(long, env = "FERRY_CORES", value_name = "LIST")]
    pub cores: Cores,
    /// What this host's switches and instances give as --scheduler
    #[arg(long, env = "FERRY_SCHEDULER", default_value = "default")]
    pub name: String,
}

/// Runs until the process is ended.
pub fn run(options: &Options) -> Result<()> {
    let _scheduler = Scheduler::start(options).map_err(BadInput)?;
    info!(cores = %options.cores, name = options.name, "scheduling");
    loop {
        thread::park();
    }
}

/// Its threads end soon after it is dropped.
pub struct Scheduler(Arc<Common>);

struct Common {
    cores: Cores,
    /// For each of those.
    idleness: Vec<Idleness>,
    is_stopped: AtomicBool,
}

#[derive(Default)]
#[repr(align(64))] // So that no two share a cache line.
struct Idleness {
    /// The processor time that the core has spent looking for work.
    polled_ns: AtomicU64,
    /// When it was last free.
    free_at_ns: AtomicU64,
}

/// A packet thread, as the scheduler knows it.
struct Member {
    thread: Pid,
    page: Page,
    /// An `eventfd` that the thread sleeps on. It never blocks.
    bell: File,
    /// A [`Turn`]: when and where the scheduler last put it. Its page shows that only once it has run.
    placed: AtomicU64,
    /// When another thread was last seen to have taken its core.
    interrupted_ns: AtomicU64,
}

#[derive(Default)]
struct Members {
    all: Vec<Arc<Member>>,
    /// The [`Turn`] of each when it was last looked at. Reading all their pages would take longer than many a turn does.
    turns: Vec<AtomicU64>,
    /// And by when each [wanted](Page::wanted_by) that turn.
    wanted_by_ns: Vec<AtomicU64>,
}

impl Scheduler {
    pub fn start(options: &Options) -> Result<Self> {
        let Options { cores, name } = options;
        sys::descriptors::raise_limit();
        let listener = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
        listener.bind(&address(name)?).with_context(|| format!("--name: is `{name}` running already?"))?;
        listener.listen(BACKLOG)?;
        let idleness = cores.list().iter().map(|_| Idleness::default()).collect();
        let scheduler = Self(Arc::new(Common { cores: cores.clone(), idleness, is_stopped: false.into() }));
        let mut pollers = Vec::new();
        for position in 0..cores.list().len() {
            let ((sender, lists), (started, has_started)) = (mpsc::channel(), mpsc::channel());
            let common = scheduler.0.clone();
            thread::Builder::new().name(format!("idle-{position}")).spawn(move || {
                started.send(common.cores.deal(position).confine(THIS_THREAD)).ok();
                common.poll_when_idle(position, &lists);
            })?;
            has_started.recv()?.context("--cores")?;
            pollers.push(sender);
        }
        let registry = Registry::new(scheduler.0.clone(), listener, pollers)?;
        thread::Builder::new().name("scheduler".into()).spawn(|| registry.run())?;
        Ok(scheduler)
    }

    /// All the processor time that has gone on looking for work. Nothing else wanted it.
    pub fn polled(&self) -> Duration {
        self.0.polled()
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Relaxed);
    }
}

impl Common {
    fn polled(&self) -> Duration {
        Duration::from_nanos(self.idleness.iter().map(|it| it.polled_ns.load(Relaxed)).sum())
    }

    /// Whether a third of the cores have lately been free to take a thread.
    fn is_queue_moving(&self, now: Time) -> bool {
        let was_free = |it: &&Idleness| now - Time::from_nanos(it.free_at_ns.load(Relaxed)) < LONGEST_TURN;
        3 * self.idleness.iter().filter(was_free).count() >= self.idleness.len()
    }

    /// Runs only when its core has nothing else to do, so it shares no lock with any other thread.
    fn poll_when_idle(&self, position: usize, lists: &Receiver<Arc<Members>>) {
        if crate::knob!("X_SLICE", 0) > 0 { sys::run_whole_turns(0); }
        sys::run_only_when_idle();
        let (core, mut members) = (self.cores.list()[position], Arc::<Members>::default());
        // The processor time since which the core has had nothing to do.
        let (idleness, mut idle_from) = (&self.idleness[position], None);
        while !self.is_stopped.load(Relaxed) {
            members = lists.try_iter().last().unwrap_or(members);
            let now = members.await_free(core, sys::now, thread::yield_now);
            idleness.free_at_ns.store(now.as_nanos(), Relaxed);
            let wanted_by = |index: usize| Time::from_nanos(members.wanted_by_ns[index].load(Relaxed));
            match queues::next_for(members.turns(), wanted_by, core, now) {
                Look::Overdue(index, turn) => {
                    if members.give(core, index, turn, now) {
                        idle_from = None;
                    }
                    continue;
                }
                Look::Nothing => {
                    idle_from.get_or_insert_with(sys::cpu_time);
                    while sys::now() < now + LOOK_EVERY {
                        (0..64).for_each(|_| std::hint::spin_loop());
                    }
                }
                Look::NoTraffic => thread::sleep(REST),
            }
            let cpu = sys::cpu_time();
            let polled = cpu - idle_from.replace(cpu).unwrap_or(cpu);
            idleness.polled_ns.fetch_add(polled.as_nanos() as u64, Relaxed);
            thread::yield_now();
        }
    }
}

impl Members {
    fn new(all: Vec<Arc<Member>>) -> Self {
        let now = sys::now();
        let turns = all.iter().map(|member| member.turn(now).word().into()).collect();
        let wanted_by_ns = all.iter().map(|member| member.page.wanted_by().as_nanos().into()).collect();
        Self { all, turns, wanted_by_ns }
    }

    fn turns(&self) -> impl Iterator<Item = Turn> {
        self.turns.iter().map(|word| Turn::from_word(word.load(Relaxed)))
    }

    /// Two threads may do this at once, and leave the older turn. The next look mends that.
    fn look_at(&self, index: usize, now: Time) -> Turn {
        let (turn, known) = (self.all[index].turn(now), &self.turns[index]);
        if known.load(Relaxed) != turn.word() {
            self.wanted_by_ns[index].store(self.all[index].page.wanted_by().as_nanos(), Relaxed);
            known.store(turn.word(), Relaxed);
        }
        turn
    }

    /// Gives way until no turn is under way on this core, and returns the time.
    ///
    /// The kernel gives even the lowest priority a share, so to be running does not show that the core is free. A thread that
    /// was called now would take the core from one that had only been interrupted, and so would the next, for tens of milliseconds.
    /// But a thread that does not take the core when it is offered for [`LATE`] is blocked or stopped.
    fn await_free(&self, core: usize, clock: impl Fn() -> Time, mut give_way: impl FnMut()) -> Time {
        let (mut now, mut alone_for) = (clock(), Duration::ZERO);
        loop {
            // A socket may have woken any of them.
            let here = self.turns().enumerate().filter(|(_, turn)| turn.core() == core);
            let under_way = here.filter(|&(index, _)| self.look_at(index, now).is_under_way_on(core)).count();
            if under_way == 0 || alone_for >= LATE {
                return now;
            }
            give_way();
            let before = std::mem::replace(&mut now, clock());
            alone_for = if now - before < LOOK_EVERY { alone_for + (now - before) } else { Duration::ZERO };
        }
    }

    /// Has a member run on this core. False if its turn is no longer the one `seen`.
    fn give(&self, core: usize, index: usize, seen: Turn, now: Time) -> bool {
        let member = &self.all[index];
        let is_ours = member.claim(core, seen, now);
        self.look_at(index, now);
        if is_ours && seen.core() != core {
            Cores::one(core).confine(member.thread).ok();
        }
        if is_ours && seen.awaits_call() {
            (&member.bell).write_all(&1_u64.to_ne_bytes()).ok();
        }
        is_ours
    }
}

impl Member {
    fn new(thread: Pid, page: Page, bell: File) -> Self {
        Self { thread, page, bell, placed: 0.into(), interrupted_ns: 0.into() }
    }

    /// What its page says, unless the scheduler has learnt more since that was written.
    fn turn(&self, now: Time) -> Turn {
        let (said, posted_at) = (self.page.turn(), self.page.posted_at());
        let placed = Turn::from_word(self.placed.load(Relaxed));
        if placed == Turn::NONE || now - said.due() >= HORIZON || said.due() - now >= HORIZON {
            return Turn::NONE;
        }
        let interrupted_at = Time::from_nanos(self.interrupted_ns.load(Relaxed));
        let is_placed = placed.due() > posted_at;
        let (due, core) = if interrupted_at > posted_at.max(placed.due()) && said.is_under_way() {
            (interrupted_at, if is_placed { placed.core() } else { said.core() })
        } else if is_placed {
            // To move a thread whose core stands still, one must wait for that core. So the time for which it is left alone
            // grows with its lateness, or soon all cores would be waiting.
            let least = if said.is_under_way() { LONGEST_TURN } else { SETTLES_IN };
            (placed.due() + least.max((placed.due() - said.due()) / 2), placed.core())
        } else {
            return said;
        };
        Turn::new(due, core).under_way().awaiting_call(said.awaits_call())
    }

    /// Keeps the other cores off it for a while.
    fn claim(&self, core: usize, seen: Turn, now: Time) -> bool {
        let at = now.max(self.page.posted_at() + Duration::from_micros(1));
        let (before, placed) = (self.placed.load(Relaxed), Turn::new(at, core).word());
        self.turn(now) == seen && self.placed.compare_exchange(before, placed, Relaxed, Relaxed).is_ok()
    }
}

fn check_user(socket: &Socket) -> io::Result<()> {
    let is_ours = getsockopt(socket, sockopt::PeerCredentials)?.uid() == nix::unistd::geteuid().as_raw();
    if is_ours { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

/// The name is abstract, so it belongs to the network namespace, and vanishes with the process.
fn address(name: &str) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0ferry-scheduler/{}/{name}", page::LAYOUT))
}

#[cfg(test)]
mod tests;
