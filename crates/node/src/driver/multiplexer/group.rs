//! One thread of the multiplexer, and the switches that it serves.
//!
//! It sends all that it has read before it sleeps, so while it waits for a core the switches can take back all that they gave it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use ferry_protocol::{SHRINK_EVERY, next_multiple};
use ferry_wire::Time;
use foldhash::HashMap;
use socket2::Socket;

use super::format::{self, Stream};
use crate::driver::fabric::FabricSender;
use crate::scheduler;
use crate::sys::{self, Inbox, Udp};

/// With more switches a pass would take too much of a tick, and fewer datagrams would save little more.
pub const MOST_MEMBERS: usize = 50;
/// While there is traffic, it makes a pass this often.
pub const PASS_EVERY: Duration = Duration::from_millis(1);
/// It counts as having traffic for this long after the last.
const BUSY_FOR: Duration = Duration::from_millis(50);
/// How often it looks for switches that have come or gone.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

pub struct Member {
    /// It closes when the switch's process ends.
    pub connection: Socket,
    pub queue: Udp,
    /// Counts it among its group for as long as it lives.
    pub seat: Arc<()>,
}

pub struct Group {
    pub members: Vec<Member>,
    inbox: Inbox,
    streams: HashMap<SocketAddr, Stream>,
    socket: Udp,
    sender: FabricSender,
    /// When to try again with what a slow link has not taken.
    retry_at: Time,
}

impl Group {
    pub fn new(source: IpAddr) -> io::Result<Self> {
        let socket = Udp::bind((source, 0).into())?;
        socket.forbid_fragments();
        let (members, streams, sender) = Default::default();
        Ok(Self { members, inbox: Inbox::new()?, streams, socket, sender, retry_at: Time::NEVER })
    }

    pub fn run(mut self, scheduler: &str, newcomers: &Receiver<Member>) {
        sys::sharpen_timers();
        let every = std::env::var("X_PASS").map_or(PASS_EVERY, |it| Duration::from_micros(it.parse().unwrap()));
        let phase = std::env::var("X_PHASE").map_or(Duration::ZERO, |it| Duration::from_micros(it.parse().unwrap()));
        let mut scheduler = scheduler::Client::new(scheduler).ok();
        let (mut busy_until, mut review_at, mut shrink_at) = (Time::ZERO, Time::ZERO, Time::ZERO);
        loop {
            let now = sys::now();
            if now >= review_at {
                review_at = now + REVIEW_EVERY;
                let has_gone = self.wait(|member| member.connection.as_fd(), Duration::ZERO);
                let mut has_gone = has_gone.into_iter();
                // A switch that has left may have done so with its last bundles in its queue.
                self.pass();
                self.members.retain(|_| has_gone.next() == Some(false));
                self.members.extend(newcomers.try_iter());
            }
            if now >= shrink_at {
                shrink_at = now + SHRINK_EVERY;
                self.streams = HashMap::default();
                self.inbox.shrink();
            }
            if now < busy_until {
                let due = next_multiple(now, every, phase).min(self.retry_at);
                scheduler.iter().for_each(|it| it.sleep_until(due));
                sys::wait([], due - now);
            } else {
                scheduler.iter().for_each(|it| it.sleep_until(Time::NEVER));
                self.wait(|member| member.queue.as_fd(), review_at - now);
            }
            scheduler.iter_mut().for_each(|it| _ = it.begin_turn(sys::now()));
            if self.pass() {
                busy_until = sys::now() + BUSY_FOR;
            }
        }
    }

    /// Which members' descriptors can be read.
    fn wait(&self, source: fn(&Member) -> BorrowedFd<'_>, timeout: Duration) -> [bool; MOST_MEMBERS] {
        sys::wait(std::array::from_fn(|position| self.members.get(position).map(source)), timeout)
    }

    /// Sends on one batch from each switch. False if there was nothing to do.
    pub fn pass(&mut self) -> bool {
        let have_input = self.wait(|member| member.queue.as_fd(), Duration::ZERO);
        for (member, _) in self.members.iter_mut().zip(have_input).filter(|&(_, has_input)| has_input) {
            member.queue.receive(&mut self.inbox);
            for (to, room, sealed) in self.inbox.datagrams().flat_map(|(_, bytes)| format::handed_over(bytes)) {
                self.streams.entry(to).or_default().add(room, sealed);
            }
        }
        let streams = self.streams.iter();
        let datagrams = streams.flat_map(|(&to, stream)| stream.datagrams().map(move |it| (to, [&[][..], it])));
        self.retry_at = self.sender.send(&mut self.socket, datagrams);
        self.streams.values_mut().for_each(Stream::clear);
        have_input.contains(&true) || self.retry_at < Time::NEVER
    }
}
