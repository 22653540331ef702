//! Messages between nodes, over mutual TLS.
//!
//! Connections are read and written on the machine's own thread, so a message costs one wake-up a hop.
//! Switches and workers keep dialing every coordinator, a worker dials another when it has something to
//! say, and a coordinator only answers. The protocol is safe with any message lost, so whatever goes
//! wrong here is mended by closing the connection.

mod connection;
mod failure;
pub mod frame;
mod handshakes;
mod id_requests;
mod large;
mod late_answers;
mod link;
mod namesakes;
mod older_builds;
mod rekeying;
mod target;

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ferry_protocol::Counter;
use ferry_wire::datagram::BASE_MTU;
use ferry_wire::message::Message;
use ferry_wire::{CoordinatorId, NodeId, Time};
use foldhash::HashMap;
use mio::{Events, Poll, Token, Waker};
use tracing::debug;

use self::connection::Connection;
pub use self::failure::Failure;
use self::frame::{Hello, MAX_FRAME_BYTES, SpareRoom};
use self::handshakes::{Dial, Handshakes, Outcome};
pub use self::id_requests::{IdRequests, ask_for_id};
use self::large::{Backlog, LargeMessages};
use self::link::{Dialing, Link, Name, Open, Origin};
pub use self::older_builds::OlderBuilds;
use self::rekeying::{REPORT, Rekeying};
pub use self::target::Target;
use crate::counters::Tally;
use crate::keys::Keys;
use crate::sys;

/// The most that is read from one connection before the others have their turn.
const READ_BYTES: usize = 64 << 10;
const EVENTS: usize = 256;
const WAKER: Token = Token(usize::MAX);
/// The time from one dial of a coordinator to the next doubles from the first of these to the second.
const REDIAL_SOONEST: Duration = Duration::from_millis(20);
const REDIAL_LATEST: Duration = Duration::from_millis(320);

pub(crate) struct Streams {
    me: NodeId,
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    handshakes: Handshakes,
    rekeying: Rekeying,
    coordinators: Vec<Target>,
    links: HashMap<NodeId, Link>,
    ready: VecDeque<Name>,
    scratch: Vec<u8>,
    spare: SpareRoom,
    large: LargeMessages,
    sent: u64,
    received: u64,
    tally: Tally,
}

impl Streams {
    pub fn new(
        me: Hello,
        keys: Keys,
        listener: Option<TcpListener>,
        coordinators: &[String],
    ) -> Result<Self> {
        let coordinators: Result<_> = coordinators.iter().map(|text| Target::parse(text)).collect();
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let mut streams = Self {
            me: me.node,
            spare: SpareRoom::new(me.node),
            large: LargeMessages::default(),
            coordinators: coordinators.context("--coordinators")?,
            rekeying: Rekeying::new(me.node, keys.clone()),
            handshakes: Handshakes::start(me, keys, listener, waker.clone())?,
            poll,
            events: Events::with_capacity(EVENTS),
            waker,
            links: HashMap::default(),
            ready: VecDeque::new(),
            scratch: vec![0; READ_BYTES],
            sent: 0,
            received: 0,
            tally: Tally::default(),
        };
        for id in (0..=u8::MAX).take(streams.coordinators.len()) {
            streams.redial(NodeId::Coordinator(CoordinatorId(id)), Instant::now());
        }
        Ok(streams)
    }

    /// Makes [`Self::as_fd`] readable, from any thread.
    pub fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    pub fn older_builds(&self) -> OlderBuilds {
        self.handshakes.older_builds.clone()
    }

    pub fn id_requests(&self) -> IdRequests {
        self.handshakes.id_requests.clone()
    }

    /// Whether [`Self::receive`] has left something for later, which the descriptor will not announce.
    pub fn has_more(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Delivers what has come, until there is no more or the clock passes `until`.
    pub fn receive(&mut self, until: Time, mut deliver: impl FnMut(NodeId, Message)) -> io::Result<()> {
        self.note_events()?;
        while let Some(outcome) = self.handshakes.next_outcome() {
            self.conclude(outcome);
        }
        while let Some(name) = self.ready.pop_front() {
            if let Err(failure) = self.serve(name, &mut deliver) {
                self.close(name, failure);
            }
            if sys::now() >= until {
                break;
            }
        }
        self.send_backlogs();
        Ok(())
    }

    /// Sends in order. Neighbours for one peer share a write.
    ///
    /// TCP learns of a narrow path only by ICMP, and stalls if none comes. So a connection to a coordinator has
    /// segments that fit any path, and one to a worker is replaced if its segments exceed `path_mtu`.
    pub fn send(
        &mut self,
        messages: impl Iterator<Item = (NodeId, Option<SocketAddr>, Message)>,
        path_mtu: impl Fn(NodeId) -> u16,
    ) {
        let mut messages = messages.peekable();
        let mut frame = self.spare.take();
        while let Some((peer, address, message)) = messages.next() {
            let last = messages.peek().is_none_or(|next| (next.0, next.1) != (peer, address));
            if let (NodeId::Worker(_), NodeId::Worker(_)) = (self.me, peer) {
                self.links.entry(peer).or_default().mtu = Some(path_mtu(peer));
            }
            frame.clear();
            match (self.me, self.links.get_mut(&peer).and_then(|link| link.route(address))) {
                (NodeId::Coordinator(_), Some(origin)) => {
                    self.send_in_turn(Name { peer, origin }, message, &mut frame, last)
                }
                // It never dials, so it need not encode a table for a node that is out of reach.
                (NodeId::Coordinator(_), None) => {
                    self.tally.add("messages_dropped_total", Failure::Unreachable)
                }
                (_, origin) => {
                    ferry_wire::encoding::append(&message, &mut frame);
                    match origin {
                        Some(origin) => self.write(Name { peer, origin }, &frame, last),
                        None => self.queue_for_dial(peer, address, frame.clone()),
                    }
                }
            }
        }
        self.spare.give(frame);
        self.send_backlogs();
    }

    pub fn counters(&self, counters: &mut Vec<Counter>) {
        let connections: usize = self.links.values().map(Link::connections).sum();
        counters.push(Counter::new("connections", connections as u64));
        counters.push(Counter::new("messages_sent_total", self.sent));
        counters.push(Counter::new("messages_received_total", self.received));
        counters.extend(self.rekeying.counters());
        counters.extend(self.tally.counters().chain(self.handshakes.tally.lock().counters()));
    }

    fn note_events(&mut self) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        for event in &self.events {
            if let Some(name) = Name::of(event.token())
                && let Some(open) = find(&mut self.links, name)
            {
                open.ending |= event.is_read_closed() || event.is_error();
                if !std::mem::replace(&mut open.ready, true) {
                    self.ready.push_back(name);
                }
            }
        }
        Ok(())
    }

    fn serve(&mut self, name: Name, deliver: &mut impl FnMut(NodeId, Message)) -> Result<(), Failure> {
        let Some(link) = self.links.get_mut(&name.peer) else { return Ok(()) };
        let Some(open) = &mut link.open[name.origin as usize] else { return Ok(()) };
        let worker_at = open.address.filter(|_| matches!(name.peer, NodeId::Worker(_)));
        open.connection.frames.borrow_room(&mut self.spare);
        let (read, received_before) = (open.connection.read(&mut self.scratch), self.received);
        while let Some(frame) = open.connection.frames.next_frame()? {
            let taken = match frame {
                [REPORT, report @ ..] => self.rekeying.take_report(self.me, name.peer, report),
                _ => frame::read_message(frame, name.peer, self.me).map(|message| {
                    self.received += 1;
                    worker_at.into_iter().for_each(|address| link.namesakes.note(address, &message));
                    deliver(name.peer, message);
                }),
            };
            taken.unwrap_or_else(|failure| self.tally.add("messages_rejected_total", failure));
        }
        open.connection.frames.return_room(&mut self.spare);
        let length = read?;
        open.connection.flush()?;
        // A short read has emptied the socket, so the next bytes will bring an event.
        open.ready = length == READ_BYTES || (open.ending && length > 0);
        if open.ready {
            self.ready.push_back(name);
        }
        if self.received > received_before {
            link.attempts = 0;
        }
        Ok(())
    }

    fn write(&mut self, name: Name, frame: &[u8], flush: bool) {
        let Some(Open { connection, .. }) = find(&mut self.links, name) else { return };
        match connection.queue(frame).and_then(|()| if flush { connection.flush() } else { Ok(()) }) {
            Ok(()) => self.sent += 1,
            Err(failure) => self.close(name, failure),
        }
    }

    fn queue_for_dial(&mut self, peer: NodeId, address: Option<SocketAddr>, frame: Vec<u8>) {
        let dialing = self.links.get(&peer).and_then(|link| link.dialing.as_ref());
        match (self.me, peer, dialing.map(|dialing| dialing.address)) {
            (NodeId::Worker(_), NodeId::Worker(_), dialed)
                if address.is_some() && dialed != Some(address) =>
            {
                self.dial(peer, address, Instant::now());
            }
            // The last redial found the queue of dials full.
            (_, NodeId::Coordinator(_), None) => self.redial(peer, Instant::now()),
            _ => {}
        }
        match self.links.get_mut(&peer).and_then(|link| link.dialing.as_mut()) {
            Some(dialing) if dialing.bytes + frame.len() <= MAX_FRAME_BYTES => {
                dialing.bytes += frame.len();
                dialing.frames.push(frame);
            }
            Some(_) => self.tally.add("messages_dropped_total", Failure::Overflow),
            None => self.tally.add("messages_dropped_total", Failure::Unreachable),
        }
    }

    fn dial(&mut self, to: NodeId, address: Option<SocketAddr>, not_before: Instant) {
        self.abandon_dial(to);
        let link = self.links.entry(to).or_default();
        // The way back may be narrower than ours, and then the peer's half of the last handshake was lost.
        let mtu = link.mtu.filter(|_| link.attempts == 0).unwrap_or(BASE_MTU);
        if self.handshakes.dial(Dial { to, address, mtu, not_before }) {
            link.dialing = Some(Dialing { address, frames: Vec::new(), bytes: 0 });
            link.attempts += 1;
        }
    }

    fn abandon_dial(&mut self, to: NodeId) {
        let dialing = self.links.get_mut(&to).and_then(|link| link.dialing.take());
        for _ in dialing.into_iter().flat_map(|dialing| dialing.frames) {
            self.tally.add("messages_dropped_total", Failure::Unreachable);
        }
    }

    /// Does nothing unless `peer` is one of our coordinators.
    fn redial(&mut self, peer: NodeId, since: Instant) {
        if let NodeId::Coordinator(id) = peer
            && let Some(target) = self.coordinators.get(id.index())
        {
            let attempts = self.links.get(&peer).map(|link| link.attempts);
            let wait = attempts.map_or(Duration::ZERO, |attempts| REDIAL_SOONEST * (1 << attempts.min(16)));
            let not_before = Instant::now().max(since + wait.min(REDIAL_LATEST));
            self.dial(peer, target.address(attempts.unwrap_or(0)), not_before);
        }
    }

    fn conclude(&mut self, outcome: Outcome) {
        // The peer may have been dialed at another address since.
        let awaited = |dial: Dial| {
            let dialing = self.links.get(&dial.to).and_then(|link| link.dialing.as_ref());
            dialing.is_some_and(|dialing| dialing.address == dial.address)
        };
        match outcome {
            Outcome::Proven { peer: Hello { node, address: Some(address), .. }, dialed: None, .. }
                if self.links.get(&node).is_some_and(|link| link.namesakes.keeps_out(address)) =>
            {
                self.tally.add("connections_closed_total", Failure::NameTaken);
            }
            Outcome::Proven { connection, peer, dialed: None } => {
                self.adopt(Name { peer: peer.node, origin: Origin::Accepted }, connection, peer.address);
            }
            Outcome::Proven { connection, dialed: Some(dial), .. } if awaited(dial) => {
                self.adopt(Name { peer: dial.to, origin: Origin::Dialed }, connection, dial.address);
            }
            Outcome::Unreached(dial) if awaited(dial) => {
                self.abandon_dial(dial.to);
                self.redial(dial.to, dial.not_before);
            }
            _ => {}
        }
    }

    /// Takes a proven connection in place of any of the same name, and sends what waited for it.
    fn adopt(&mut self, name: Name, mut connection: Box<Connection>, address: Option<SocketAddr>) {
        debug!(node = %self.me, peer = %name.peer, origin = ?name.origin, "connected");
        let registered = connection.register(self.poll.registry(), name.token());
        let link = self.links.entry(name.peer).or_default();
        let segment_bytes = connection.segment_bytes();
        let (retirement, backlog) = (None, Backlog::default());
        *link.open(name.origin) = Some(Open {
            connection,
            address,
            segment_bytes,
            ready: true,
            ending: false,
            retirement,
            backlog,
        });
        self.ready.push_back(name);
        if let Some(dialing) = link.dialing.as_mut().filter(|dialing| dialing.address == address) {
            let frames = std::mem::take(&mut dialing.frames);
            // Even if the peer's connection came first, ours is kept: the peer may already send on it.
            link.dialing.take_if(|_| name.origin == Origin::Dialed);
            let origin = link.route(address).unwrap_or(name.origin);
            frames.iter().for_each(|frame| self.write(Name { origin, ..name }, frame, true));
        }
        if let NodeId::Coordinator(_) = name.peer {
            self.write_report(name, &self.rekeying.report_frame());
        }
        if let Err(error) = registered {
            self.close(name, error.into());
        }
    }

    fn close(&mut self, name: Name, failure: Failure) {
        if self.links.get_mut(&name.peer).and_then(|link| link.open(name.origin).take()).is_some() {
            debug!(node = %self.me, peer = %name.peer, %failure, "disconnected");
            self.tally.add("connections_closed_total", failure);
            self.rekeying.forget(name.peer);
            self.redial(name.peer, Instant::now());
        }
    }
}

impl AsFd for Streams {
    /// Readable when [`Self::receive`] has something new to do.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }
}

fn find(links: &mut HashMap<NodeId, Link>, name: Name) -> Option<&mut Open> {
    links.get_mut(&name.peer)?.open(name.origin).as_mut()
}

#[cfg(test)]
mod tests;
