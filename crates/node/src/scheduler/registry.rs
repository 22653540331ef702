//! The scheduler's one ordinary thread. It takes in packet threads, keeps their turns up to date, evens out busy cores, and chooses the tick.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ferry_wire::Time;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::Pid;
use socket2::Socket;
use tracing::debug;

use super::page::{LONGEST_WAIT_FOR_CALL, PIN_LASTS, Page, Turn};
use super::queues::{Queues, interrupted};
use super::tick::Tick;
use super::{Common, Member, Members, REST, check_user};
use crate::cores::Cores;
use crate::sys::{self, shared};

/// How often cores that are never idle are evened out.
const EVEN_OUT_EVERY: Duration = Duration::from_millis(1);
/// The listener's token. A connection's is its number.
const LISTENER: u64 = u64::MAX;

pub struct Registry {
    common: Arc<Common>,
    listener: Socket,
    events: Epoll,
    connections: Vec<Connection>,
    accepted: u64,
    pollers: Vec<Sender<Arc<Members>>>,
}

struct Connection {
    number: u64,
    socket: Socket,
    /// Once it has sent its page.
    member: Option<Arc<Member>>,
}

impl Registry {
    /// The `pollers` are sent each new list of members.
    pub fn new(
        common: Arc<Common>,
        listener: Socket,
        pollers: Vec<Sender<Arc<Members>>>,
    ) -> io::Result<Self> {
        let events = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        events.add(&listener, EpollEvent::new(EpollFlags::EPOLLIN, LISTENER))?;
        Ok(Self { common, listener, events, connections: Vec::new(), accepted: 0, pollers })
    }

    pub fn run(mut self) {
        let (mut tick, mut members) = (Tick::new(sys::now()), Arc::<Members>::default());
        let (mut queues, mut wait) = (Queues::new(self.common.cores.list()), REST);
        let mut renew_at = sys::now();
        while !self.common.is_stopped.load(Relaxed) {
            let before = tick.length();
            let has_changed = self.follow_connections(wait);
            if has_changed {
                members =
                    Members::new(self.connections.iter().filter_map(|it| it.member.clone()).collect()).into();
                self.pollers.iter().for_each(|poller| _ = poller.send(members.clone()));
            }
            let now = sys::now();
            if now >= renew_at {
                renew_at = now + PIN_LASTS / 8;
                for member in &members.all {
                    member.page.renew_pin(now);
                    member.page.set_spare(tick.spare());
                }
            }
            let is_moving = !before.is_zero() && self.common.is_queue_moving(now);
            let turns = (0..members.all.len()).map(|index| members.look_at(index, now));
            let with_traffic = queues.count(turns, now, is_moving);
            if is_moving {
                keep_to_queue(&members, now);
            }
            while let Some((index, turn, core)) = queues.even_out() {
                members.give(core, index, turn, now);
            }
            let cores = self.common.cores.list().len() as u32;
            let has_traffic = with_traffic > 0;
            tick.measure(now, has_traffic.then(|| self.common.usage()), with_traffic as f32 / cores as f32);
            if has_changed || tick.length() != before {
                members.all.iter().for_each(|member| member.page.set_tick(tick.length()));
            }
            if tick.length() != before {
                debug!(tick = ?tick.length(), "the tick has changed");
            }
            wait = if has_traffic { EVEN_OUT_EVERY } else { REST };
        }
    }

    /// Waits for so long at most. True if a member has come or gone.
    fn follow_connections(&mut self, wait: Duration) -> bool {
        let (mut events, mut has_changed) = ([EpollEvent::empty(); 16], false);
        let count = self.events.wait(&mut events, wait.as_millis() as u16).unwrap_or(0);
        for number in events[..count].iter().map(EpollEvent::data) {
            let Some(position) = self.connections.iter().position(|it| it.number == number) else {
                if let Err(error) = self.accept() {
                    debug!(%error, "took no connection");
                    thread::sleep(EVEN_OUT_EVERY);
                }
                continue;
            };
            has_changed = true;
            let (connection, core) =
                (&mut self.connections[position], self.common.cores.deal(number as usize));
            // A thread says one thing, and then only hangs up. Its id may then be given to a stranger.
            if let Some(member) = connection.member.take() {
                member.placed.store(Turn::NONE.word(), Relaxed);
            } else {
                let joined = join(&connection.socket, &core);
                connection.member = joined.inspect_err(|error| debug!(%error, "took no thread")).ok();
            }
            if connection.member.is_none() {
                self.events.delete(&self.connections.swap_remove(position).socket).ok();
            }
        }
        has_changed
    }

    fn accept(&mut self) -> io::Result<()> {
        let ((socket, _), number) = (self.listener.accept()?, self.accepted);
        check_user(&socket)?;
        socket.set_nonblocking(true)?;
        self.events.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, number))?;
        self.connections.push(Connection { number, socket, member: None });
        self.accepted += 1;
        Ok(())
    }
}

/// Sees that no thread need share a core: those that wait go on waiting, and those that have lost their cores join the queue.
fn keep_to_queue(members: &Members, now: Time) {
    for (member, turn) in members.all.iter().zip(members.turns()) {
        if turn.awaits_call() && now - turn.due() > LONGEST_WAIT_FOR_CALL / 2 {
            member.page.note_moving_queue(now);
        }
    }
    for index in interrupted(members.turns(), now) {
        members.all[index].interrupted_ns.store(now.as_nanos(), Relaxed);
        members.look_at(index, now);
    }
}

/// A process may hand over only a thread of its own.
fn join(socket: &Socket, core: &Cores) -> Result<Arc<Member>> {
    let (bytes, files) = shared::receive_files(socket.as_fd())?;
    let thread = Pid::from_raw(i32::from_ne_bytes(bytes[..].try_into()?));
    let process = getsockopt(socket, sockopt::PeerCredentials)?.pid();
    ensure!(Path::new(&format!("/proc/{process}/task/{thread}")).exists(), "not its own thread");
    let [page, bell] = <[_; 2]>::try_from(files).ok().context("no page and bell")?;
    let page = Page::map(&page, thread)?;
    fcntl(&bell, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
    page.renew_pin(sys::now());
    core.confine(thread)?;
    Ok(Arc::new(Member::new(thread, page, bell.into())))
}
