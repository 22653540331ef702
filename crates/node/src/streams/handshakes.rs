//! The thread that dials, accepts and shakes hands, so that the node's own thread meets only proven peers.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use ferry_wire::id::request::IdRequest;
use ferry_wire::{FORMATS, NodeId};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::Mutex;
use rustls::{ClientConnection, ServerConnection};
use socket2::{Domain, SockRef, Socket, Type};
use tracing::field::display;
use tracing::{debug, error, warn};

use super::Failure;
use super::connection::{Connection, max_segment_bytes};
use super::frame::Hello;
use super::id_requests::{self, IdRequests};
use super::late_answers::LateAnswers;
use super::older_builds::OlderBuilds;
use crate::counters::Tally;
use crate::keys::{Contents, Keys, NodeName, Role};
use crate::sys::descriptors::{self, Ticket};

const TIME_LIMIT: Duration = Duration::from_secs(3);
/// Leases wait on a connection to a coordinator. So it is given up sooner than others: after four
/// tries and 0.9 s, before TCP's next wait of as long again.
const COORDINATOR_UNACKNOWLEDGED_LIMIT: Duration = Duration::from_millis(500);
/// A real handshake takes about a tenth of this.
const BYTE_LIMIT: usize = 16 << 10;
/// How many callers may be unproven at once.
const STRANGERS: usize = 512;
/// Handshakes get a turn after this many accepts, so a flood cannot push a caller out unheard.
const ACCEPTS_A_TURN: usize = 16;
const BACKLOG: i32 = 4096;
const QUEUED_DIALS: usize = 1024;
const QUEUED_OUTCOMES: usize = 16;
const ACCEPT_RETRY: Duration = Duration::from_millis(10);
const WARN_EVERY: Duration = Duration::from_secs(10);
/// Handshakes have the tokens from 1, in the order in which they began.
const NO_HANDSHAKE: Token = Token(0);

#[derive(Clone, Copy)]
pub(super) struct Dial {
    pub to: NodeId,
    /// None if its name has not resolved, which fails like any other dial.
    pub address: Option<SocketAddr>,
    pub mtu: u16,
    pub not_before: Instant,
}

pub(super) enum Outcome {
    Proven { connection: Box<Connection>, peer: Hello, dialed: Option<Dial> },
    Unreached(Dial),
}

/// What a peer says first.
enum Greeting {
    Hello(Hello),
    IdRequest(IdRequest),
}

/// The node's end of the thread. Dropping it ends the thread, and closes the listener.
pub(super) struct Handshakes {
    channels: Option<(SyncSender<Dial>, Receiver<Outcome>)>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
    pub tally: Arc<Mutex<Tally>>,
    pub older_builds: OlderBuilds,
    pub id_requests: IdRequests,
}

impl Handshakes {
    pub fn start(
        me: Hello,
        keys: Keys,
        listener: Option<std::net::TcpListener>,
        node_waker: Arc<Waker>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), NO_HANDSHAKE)?;
        let listener = listener.map(|listener| listen(listener, &poll)).transpose()?;
        let (dial_sender, dials) = mpsc::sync_channel(QUEUED_DIALS);
        let (outcomes, outcome_receiver) = mpsc::sync_channel(QUEUED_OUTCOMES);
        let tally = Arc::<Mutex<Tally>>::default();
        let (older_builds, id_requests) = (OlderBuilds::default(), IdRequests::default());
        let doorman = Doorman {
            me,
            keys,
            poll,
            listener,
            dials,
            outcomes,
            node_waker,
            tally: tally.clone(),
            older_builds: older_builds.clone(),
            id_requests: id_requests.clone(),
            postponed: Vec::new(),
            pending: BTreeMap::new(),
            late_answers: LateAnswers::default(),
            last_token: NO_HANDSHAKE,
            quiet_until: Instant::now(),
        };
        let thread = thread::Builder::new().name("handshakes".into()).spawn(|| doorman.run())?;
        Ok(Self {
            channels: Some((dial_sender, outcome_receiver)),
            waker,
            thread: Some(thread),
            tally,
            older_builds,
            id_requests,
        })
    }

    /// Each dial that is taken gets exactly one [`Outcome`].
    pub fn dial(&self, dial: Dial) -> bool {
        let taken = self.channels.as_ref().is_some_and(|(dials, _)| dials.try_send(dial).is_ok());
        self.waker.wake().ok();
        taken
    }

    pub fn next_outcome(&self) -> Option<Outcome> {
        self.channels.as_ref()?.1.try_recv().ok()
    }
}

impl Drop for Handshakes {
    fn drop(&mut self) {
        self.channels = None;
        self.waker.wake().ok();
        self.thread.take().map(JoinHandle::join);
    }
}

fn listen(listener: std::net::TcpListener, poll: &Poll) -> io::Result<TcpListener> {
    listener.set_nonblocking(true)?;
    SockRef::from(&listener).listen(BACKLOG)?;
    let mut listener = TcpListener::from_std(listener);
    poll.registry().register(&mut listener, NO_HANDSHAKE, Interest::READABLE)?;
    Ok(listener)
}

struct Doorman {
    me: Hello,
    keys: Keys,
    poll: Poll,
    listener: Option<TcpListener>,
    dials: Receiver<Dial>,
    outcomes: SyncSender<Outcome>,
    node_waker: Arc<Waker>,
    tally: Arc<Mutex<Tally>>,
    older_builds: OlderBuilds,
    id_requests: IdRequests,
    postponed: Vec<Dial>,
    pending: BTreeMap<Token, Handshake>,
    late_answers: LateAnswers,
    last_token: Token,
    quiet_until: Instant,
}

struct Handshake {
    connection: Box<Connection>,
    address: SocketAddr,
    dialed: Option<Dial>,
    deadline: Instant,
    /// For a dial, until it is seen to have been answered.
    answer_by: Option<Instant>,
    _ticket: Option<Ticket>,
}

impl Doorman {
    fn run(mut self) {
        let (mut events, mut timeout) = (Events::with_capacity(STRANGERS), None);
        loop {
            if let Err(error) = self.poll.poll(&mut events, timeout)
                && error.kind() != io::ErrorKind::Interrupted
            {
                return error!(%error, "cannot wait for connections");
            }
            for event in &events {
                self.advance(event.token());
                // A rescale begins with many handshakes. A thread that polls on this core gets no time until this gives way.
                thread::yield_now();
            }
            self.late_answers.poll(Instant::now());
            if self.start_dials() == TryRecvError::Disconnected {
                return;
            }
            self.expire();
            timeout = self.accept().or_else(|| self.until_next_timer());
        }
    }

    fn until_next_timer(&self) -> Option<Duration> {
        let deadlines = self.pending.values().map(|pending| pending.answer_by.unwrap_or(pending.deadline));
        let next = self
            .postponed
            .iter()
            .map(|dial| dial.not_before)
            .chain(deadlines)
            .chain(self.late_answers.due_at())
            .min()?;
        Some(next.saturating_duration_since(Instant::now()))
    }

    /// Returns why no more dials were to be had.
    fn start_dials(&mut self) -> TryRecvError {
        let end = loop {
            match self.dials.try_recv() {
                Ok(dial) => self.postponed.push(dial),
                Err(end) => break end,
            }
        };
        let now = Instant::now();
        for dial in self.postponed.extract_if(.., |dial| dial.not_before <= now).collect::<Vec<_>>() {
            if let Err(failure) = self.connect(dial) {
                self.fail(dial.address, Some(dial), failure);
            }
        }
        end
    }

    fn connect(&mut self, dial: Dial) -> Result<(), Failure> {
        let address = dial.address.ok_or(Failure::Unreachable)?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        // Or the port that this happens to get could keep a node of this host from restarting on it.
        socket.set_reuse_address(true)?;
        // The SYN tells the other end, which then keeps to it too.
        socket.set_tcp_mss(max_segment_bytes(dial.mtu))?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error.into()),
            _ => {}
        }
        let tls =
            ClientConnection::new(self.keys.current().client.clone(), Role::from(dial.to).server_name())?;
        self.begin(TcpStream::from_std(socket.into()), tls.into(), address, Some(dial), None)
    }

    /// Returns when to try again, unless the listener is empty and will say so itself.
    fn accept(&mut self) -> Option<Duration> {
        for _ in 0..ACCEPTS_A_TURN {
            match self.listener.as_ref()?.accept() {
                Ok((socket, address)) => {
                    if let Err(failure) = self.admit(socket, address) {
                        self.fail(Some(address), None, failure);
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return None,
                // Most likely there are no descriptors left.
                Err(_) => return Some(if self.evict() { Duration::ZERO } else { ACCEPT_RETRY }),
            }
        }
        Some(Duration::ZERO)
    }

    fn admit(&mut self, socket: TcpStream, address: SocketAddr) -> Result<(), Failure> {
        // A flood at another listener may have all the tickets, so a few callers need none.
        let mut ticket = descriptors::STRANGERS.take();
        let most = if ticket.is_some() { STRANGERS } else { ACCEPTS_A_TURN };
        let strangers = self.pending.values().filter(|handshake| handshake.dialed.is_none());
        if strangers.count() >= most && self.evict() {
            ticket = ticket.or_else(|| descriptors::STRANGERS.take());
        }
        self.begin(
            socket,
            ServerConnection::new(self.keys.current().server.clone())?.into(),
            address,
            None,
            ticket,
        )
    }

    /// Drops the oldest stranger, preferring one that has not even begun TLS. A real peer is done
    /// within a round trip, so it is always among the youngest.
    fn evict(&mut self) -> bool {
        let strangers = self.pending.iter().filter(|(_, handshake)| handshake.dialed.is_none());
        let begun = |handshake: &Handshake| handshake.connection.tls.protocol_version().is_some();
        let silent = strangers.clone().filter(|(_, handshake)| !begun(handshake));
        // The youngest are silent only because they have not been read yet.
        let victim = silent.rev().skip(ACCEPTS_A_TURN * 4).last().or(strangers.clone().next());
        let victim = victim.map(|(&token, _)| token);
        victim.inspect(|&token| self.end(token, Err(Failure::Crowded))).is_some()
    }

    fn begin(
        &mut self,
        socket: TcpStream,
        tls: rustls::Connection,
        address: SocketAddr,
        dialed: Option<Dial>,
        ticket: Option<Ticket>,
    ) -> Result<(), Failure> {
        let mut connection = Box::new(Connection::new(socket, tls)?);
        if let Some(Dial { to: NodeId::Coordinator(_), .. }) = dialed {
            SockRef::from(&connection.socket).set_tcp_user_timeout(Some(COORDINATOR_UNACKNOWLEDGED_LIMIT))?;
        }
        // TLS holds this back until the peer's certificate has been checked.
        connection.queue(&self.me.encode())?;
        self.last_token.0 += 1;
        connection.register(self.poll.registry(), self.last_token)?;
        let now = Instant::now();
        let (deadline, answer_by) =
            (now + TIME_LIMIT, dialed.map(|_| now + self.late_answers.take_limit(address)));
        self.pending.insert(
            self.last_token,
            Handshake { connection, address, dialed, deadline, answer_by, _ticket: ticket },
        );
        Ok(())
    }

    fn advance(&mut self, token: Token) {
        let me = self.me.node;
        if let Some(end) = self.pending.get_mut(&token).and_then(|pending| pending.advance(me).transpose()) {
            self.end(token, end);
        }
    }

    fn expire(&mut self) {
        let now = Instant::now();
        let late =
            self.pending.iter_mut().filter_map(|(&token, pending)| pending.is_late(now).then_some(token));
        for token in late.collect::<Vec<_>>() {
            self.end(token, Err(Failure::Timeout));
        }
    }

    fn end(&mut self, token: Token, end: Result<Greeting, Failure>) {
        let Some(Handshake { mut connection, address, dialed, .. }) = self.pending.remove(&token) else {
            return;
        };
        self.poll.registry().deregister(&mut connection.socket).ok();
        if let Ok(Greeting::Hello(Hello { highest_version: newest, .. })) | Err(Failure::Version(newest)) =
            end
            && newest < FORMATS.newest
        {
            connection.older_build = Some(self.older_builds.note_call(address.ip()));
        }
        match end {
            Ok(Greeting::Hello(peer)) => self.report(Outcome::Proven { connection, peer, dialed }),
            Ok(Greeting::IdRequest(request)) => {
                self.id_requests.add(request, *connection);
                self.node_waker.wake().ok();
            }
            Err(failure) => {
                // Sends TLS's alert, which tells the peer why.
                connection.flush().ok();
                if matches!(failure, Failure::Timeout) && connection.socket.peer_addr().is_err() {
                    self.late_answers.watch(Instant::now(), connection.socket);
                }
                self.fail(Some(address), dialed, failure);
            }
        }
    }

    fn fail(&mut self, address: Option<SocketAddr>, dialed: Option<Dial>, failure: Failure) {
        let name = if dialed.is_some() { "dials_failed_total" } else { "connections_rejected_total" };
        self.tally.lock().add(name, failure);
        let (address, to) = (address.map(display), dialed.map(|dial| display(dial.to)));
        if Instant::now() < self.quiet_until {
            debug!(node = %self.me.node, address, to, %failure, "no connection");
        } else {
            warn!(node = %self.me.node, address, to, %failure, "no connection");
            self.quiet_until = Instant::now() + WARN_EVERY;
        }
        if let Some(dial) = dialed {
            self.report(Outcome::Unreached(dial));
        }
    }

    fn report(&self, outcome: Outcome) {
        self.outcomes.send(outcome).ok();
        self.node_waker.wake().ok();
    }
}

impl Handshake {
    fn is_late(&mut self, now: Instant) -> bool {
        let answer_is_due = self.answer_by.take_if(|by| *by <= now).is_some();
        self.deadline <= now || answer_is_due && self.connection.socket.peer_addr().is_err()
    }

    /// The peer's greeting, once it has come and is one that its certificate allows.
    fn advance(&mut self, me: NodeId) -> Result<Option<Greeting>, Failure> {
        let mut scratch = [0; 2048];
        loop {
            let length = self.connection.read(&mut scratch)?;
            self.connection.flush()?;
            if let Some(frame) = self.connection.frames.next_frame()? {
                if let Some(request) = frame.strip_prefix(id_requests::PREFIX) {
                    let request = ferry_wire::decode(request).map_err(|_| Failure::Malformed)?;
                    return self.check_id_request(request, me).map(|()| Some(Greeting::IdRequest(request)));
                }
                let hello = Hello::decode(frame)?;
                return self.check(hello.node, me).map(|()| Some(Greeting::Hello(hello)));
            }
            if self.connection.bytes_read > BYTE_LIMIT {
                return Err(Failure::Oversized);
            }
            if length == 0 {
                return Ok(None);
            }
        }
    }

    fn certificate(&self) -> Option<Contents> {
        Contents::of(self.connection.tls.peer_certificates()?.first()?).ok()
    }

    /// An instance whose certificate names it may ask only for that id.
    fn check_id_request(&self, request: IdRequest, me: NodeId) -> Result<(), Failure> {
        let allows = |certificate: Contents| match request.wanted {
            Some(id) => certificate.allows(NodeName { role: Role::Instance, id: id.0 }),
            None => certificate.node().is_none() && certificate.names.contains(Role::Instance.dns_name()),
        };
        let is_allowed = matches!(me, NodeId::Coordinator(_)) && self.certificate().is_some_and(allows);
        is_allowed.then_some(()).ok_or(Failure::Role)
    }

    fn check(&mut self, peer: NodeId, me: NodeId) -> Result<(), Failure> {
        use NodeId::{Coordinator, Switch, Worker};

        self.connection.generation =
            self.certificate().filter(|it| it.allows(peer.into())).ok_or(Failure::Role)?.generation;
        match (self.dialed, peer, me) {
            (Some(dial), ..) if dial.to != peer => Err(Failure::WrongNode),
            (Some(_), ..) | (None, Switch(_) | Worker(_), Coordinator(_)) | (None, Worker(_), Worker(_)) => {
                Ok(())
            }
            _ => Err(Failure::Role),
        }
    }
}
