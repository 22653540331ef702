//! Shares some cores among many packet threads, on a host that has several of those for each core.
//!
//! The kernel does that badly. On a busy host it leaves a waking thread behind others though another core is idle, and it evens
//! the cores out only every few tens of milliseconds. So each packet thread tells the scheduler when its next turn is due, and
//! the scheduler moves a thread that is overdue to a core that has time. It also sees how much time the cores have to spare,
//! and from that chooses the host's [tick](ferry_protocol::Machine::handle_host_tick).
//!
//! While there is a tick, a thread does not wake when its turn is due. It waits to be **called** by the next core that is free.
//! So all the cores share one queue, in which the earliest turn goes first, and a thread that is interrupted has no rivals for its core.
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
use self::page::{Page, Turn};
pub use self::page::{FIRST, SECOND, URGENT};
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
    /// For each of those, the processor time that it has spent looking for work.
    polled_ns: Vec<AtomicU64>,
    is_stopped: AtomicBool,
}

/// A packet thread, as the scheduler knows it.
struct Member {
    thread: Pid,
    page: Page,
    /// An `eventfd` that the thread sleeps on. It never blocks.
    bell: File,
    /// A [`Turn`]: where the scheduler last put it, and until when it is left alone. Its page shows that only once it has run.
    placed: AtomicU64,
}

#[derive(Default)]
struct Members {
    all: Vec<Arc<Member>>,
    /// The [`Turn`] of each when it was last looked at. Reading all their pages would take longer than many a turn does.
    turns: Vec<AtomicU64>,
}

impl Scheduler {
    pub fn start(options: &Options) -> Result<Self> {
        let Options { cores, name } = options;
        sys::descriptors::raise_limit();
        let listener = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
        listener.bind(&address(name)?).with_context(|| format!("--name: is `{name}` running already?"))?;
        listener.listen(BACKLOG)?;
        let polled_ns = cores.list().iter().map(|_| 0.into()).collect();
        let scheduler = Self(Arc::new(Common { cores: cores.clone(), polled_ns, is_stopped: false.into() }));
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
        Duration::from_nanos(self.polled_ns.iter().map(|it| it.load(Relaxed)).sum())
    }

    /// Runs only when its core has nothing else to do, so it shares no lock with any other thread.
    fn poll_when_idle(&self, position: usize, lists: &Receiver<Arc<Members>>) {
        sys::run_only_when_idle();
        sys::sharpen_timers();
        let (core, mut members) = (self.cores.list()[position], Arc::<Members>::default());
        // The member that has just had this core, and the processor time since which the core has had nothing to do.
        let (mut called, mut idle_from) = (None, None);
        while !self.is_stopped.load(Relaxed) {
            let now = sys::now();
            called.take().into_iter().for_each(|index| _ = members.look_at(index, now));
            members = lists.try_iter().last().unwrap_or(members);
            match queues::next_for(members.turns(), core, now) {
                Look::Overdue(index, turn) => {
                    let said = members.all[index].page.turn();
                    if members.give(core, index, turn, now) {
                        // As a rule it has had its turn by now. If not, a second thread would only queue behind it.
                        while members.all[index].page.turn() == said && sys::now() < now + LATE {
                            thread::yield_now();
                        }
                        (called, idle_from) = (Some(index), None);
                    }
                    continue;
                }
                Look::Nothing => {
                    idle_from.get_or_insert_with(sys::cpu_time);
                    members.look_at_those_on(core, now);
                    if crate::knob!("X_SLEEP", 0) > 0 {
                        let next = members.turns().map(Turn::due).min().unwrap_or(now);
                        thread::sleep((next - now).clamp(Duration::from_micros(crate::knob!("X_SLEEP", 0)), Duration::from_millis(1)));
                    }
                    while sys::now() < now + LOOK_EVERY {
                        (0..64).for_each(|_| std::hint::spin_loop());
                    }
                }
                Look::NoTraffic => thread::sleep(REST),
            }
            let cpu = sys::cpu_time();
            let polled = cpu - idle_from.replace(cpu).unwrap_or(cpu);
            self.polled_ns[position].fetch_add(polled.as_nanos() as u64, Relaxed);
            thread::yield_now();
        }
    }
}

impl Members {
    fn new(all: Vec<Arc<Member>>) -> Self {
        let now = sys::now();
        Self { turns: all.iter().map(|member| member.turn(now).word().into()).collect(), all }
    }

    fn turns(&self) -> impl Iterator<Item = Turn> + Clone {
        self.turns.iter().map(|word| Turn::from_word(word.load(Relaxed)))
    }

    /// Two threads may do this at once, and leave the older turn. The next look mends that.
    fn look_at(&self, index: usize, now: Time) -> Turn {
        let (turn, known) = (self.all[index].turn(now), &self.turns[index]);
        if known.load(Relaxed) != turn.word() {
            known.store(turn.word(), Relaxed);
        }
        turn
    }

    /// A socket may have woken one of them, which then chose another time for its next turn.
    fn look_at_those_on(&self, core: usize, now: Time) {
        let here = self.turns().enumerate().filter(|(_, turn)| turn.core() == core);
        here.for_each(|(index, _)| _ = self.look_at(index, now));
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
    fn turn(&self, now: Time) -> Turn {
        let said = self.page.turn();
        let counts = now - said.due() < HORIZON && said.due() - now < HORIZON;
        let latest = said.max(Turn::from_word(self.placed.load(Relaxed)));
        if counts && latest != Turn::NONE { latest.awaiting_call(said.awaits_call()).with(said.stage() | if said.is_busy() || latest != said { page::BUSY } else { 0 }) } else { Turn::NONE }
    }

    /// Keeps the other cores off it for a while. To move a thread whose core stands still, one must wait for that core. So the
    /// while grows with the thread's lateness, or soon all would be waiting.
    fn claim(&self, core: usize, seen: Turn, now: Time) -> bool {
        let settles_in = SETTLES_IN.max((now - self.page.turn().due()) / 2);
        let (before, placed) = (self.placed.load(Relaxed), Turn::new(now + settles_in, core).word());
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
