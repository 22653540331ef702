//! A switch's side of the multiplexer.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::Duration;

use ferry_protocol::Datagrams;
use ferry_wire::Time;
use socket2::{Domain, SockAddr, Socket, Type};

use super::format::{self, ENVELOPE_BYTES};
use crate::driver::rings::check_user;
use crate::sys::{self, Inbox, Udp, shared};

/// Builds that hand over in different formats do not meet.
const LAYOUT: u8 = 1;
/// What the multiplexer has not read in this time is taken back. It is more than one of the host's ticks, and less than two.
pub const PATIENCE: Duration = Duration::from_millis(12);
/// The switch then sends by itself for this long. It also looks this often for a multiplexer, while it has none.
pub const RETRY_AFTER: Duration = Duration::from_millis(250);
/// What was handed over has left by then, as a rule. A datagram that went directly any sooner might overtake it.
const LEAVES_WITHIN: Duration = Duration::from_millis(4);
/// A link that has more than this in a turn pays for its own trip through the kernel.
const MOST_BYTES_PER_LINK: usize = 6 << 10;
/// The most that is handed over in one datagram.
const DATAGRAM_BYTES: usize = 65_000;
/// The queue must have room for so many turns, with what the kernel charges beyond their bytes.
const QUEUED_TURNS: usize = 8;

pub struct Client {
    name: String,
    /// The address from which the switch's datagrams leave.
    source: IpAddr,
    joined: Option<Joined>,
    /// Until then nothing is handed over.
    retry_at: Time,
    /// By when all that is to share datagrams should have left, and since when the queue has not been seen empty.
    left_by: Time,
    unread_since: Time,
    /// Whether this turn's bundles are worth handing over, and whether earlier ones may still be on their way.
    is_light: bool,
    could_overtake: bool,
    /// This turn's datagrams, and where each one that carries them to the multiplexer ends.
    bytes: Vec<u8>,
    ends: Vec<usize>,
    /// How many sealed datagrams it has handed over, and how many of those it has taken back.
    pub handed_over: u64,
    pub taken_back: u64,
}

struct Joined {
    /// It closes when the multiplexer's process ends.
    connection: Socket,
    /// It is connected to itself, so nobody else can send to it.
    queue: Udp,
    address: SocketAddr,
    most_bytes_per_turn: usize,
}

impl Client {
    /// The multiplexer need not be running yet.
    pub fn new(name: &str, source: IpAddr) -> Self {
        Self {
            name: name.into(),
            source,
            joined: join(name, source).ok(),
            retry_at: Time::ZERO,
            left_by: Time::ZERO,
            is_light: false,
            could_overtake: false,
            unread_since: Time::NEVER,
            bytes: Vec::new(),
            ends: Vec::new(),
            handed_over: 0,
            taken_back: 0,
        }
    }

    /// Returns what a multiplexer that has ended, or stands still, has left in the queue. It must leave before anything newer.
    pub fn take_back(&mut self, now: Time, inbox: &mut Inbox) -> Datagrams<SocketAddr> {
        let mut taken = Datagrams::default();
        let Some(Joined { connection, queue, .. }) =
            self.joined.as_mut().filter(|_| self.unread_since <= now)
        else {
            return taken;
        };
        let [has_ended, has_unread] =
            sys::wait([Some(connection.as_fd()), Some(queue.as_fd())], Duration::ZERO);
        if has_ended || has_unread && now - self.unread_since >= PATIENCE {
            self.retry_at = now + RETRY_AFTER;
            let mut has_more = true;
            while has_more {
                has_more = queue.receive(inbox);
                for (to, _, sealed) in inbox.datagrams().flat_map(|(_, bytes)| format::handed_over(bytes)) {
                    taken.push(to, |out| out.extend_from_slice(sealed));
                    self.taken_back += 1;
                }
            }
        } else if has_unread {
            return taken;
        }
        self.unread_since = Time::NEVER;
        self.joined.take_if(|_| has_ended);
        taken
    }

    /// Decides what becomes of this turn's datagrams, which are of these sizes. There are none if the switch shares none.
    pub fn begin_turn(&mut self, now: Time, datagrams: impl Iterator<Item = (SocketAddr, usize)>) {
        let (mut links, mut bytes, mut last) = (0, 0, None);
        for (to, length) in datagrams {
            links += usize::from(last.replace(to) != Some(to));
            bytes += length;
        }
        if self.joined.is_none() && links > 0 && now >= self.retry_at {
            // It takes a moment to be given a thread, which `PATIENCE` does not allow for.
            (self.joined, self.retry_at) = (join(&self.name, self.source).ok(), now + RETRY_AFTER);
        }
        let joined = self.joined.as_ref().filter(|_| now >= self.retry_at);
        self.could_overtake = joined.is_some() && (self.unread_since <= now || now < self.left_by);
        self.is_light = links > 0
            && joined.is_some_and(|it| bytes <= it.most_bytes_per_turn.min(links * MOST_BYTES_PER_LINK));
        if self.is_light {
            self.left_by = now + LEAVES_WITHIN;
        }
    }

    /// Offers it a sealed bundle, which may share a datagram of `room` bytes, or none. False if that is to go directly.
    ///
    /// A link takes an overtaken bundle for lost. So one that has nothing to gain here still follows those before it.
    pub fn add(&mut self, to: SocketAddr, room: impl FnOnce() -> Option<usize>, parts: [&[u8]; 2]) -> bool {
        let bytes = ENVELOPE_BYTES + parts[0].len() + parts[1].len();
        let room = self.is_light.then(room).flatten().or(self.could_overtake.then_some(0));
        let Some(room) = room.filter(|_| bytes <= DATAGRAM_BYTES) else { return false };
        if self.bytes.len() - self.ends.last().unwrap_or(&0) + bytes > DATAGRAM_BYTES {
            self.ends.push(self.bytes.len());
        }
        format::hand_over(&mut self.bytes, to, room, parts);
        self.handed_over += 1;
        true
    }

    /// Hands over all that has been added.
    pub fn flush(&mut self, now: Time) {
        let Some(Joined { queue, address, .. }) = self.joined.as_mut().filter(|_| !self.bytes.is_empty())
        else {
            return;
        };
        self.ends.push(self.bytes.len());
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        queue.send(starts.zip(&self.ends).map(|(start, &end)| (*address, &self.bytes[start..end])));
        self.unread_since = self.unread_since.min(now);
        self.bytes.clear();
        self.ends.clear();
    }

    /// Lets go of the room that a backlog took.
    pub fn shrink(&mut self) {
        self.bytes.shrink_to(2 * DATAGRAM_BYTES);
    }
}

/// The name is abstract, so it belongs to the network namespace, and vanishes with the process.
pub fn address(name: &str) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0ferry-multiplexer/{LAYOUT}/{name}"))
}

/// It never waits.
fn join(name: &str, source: IpAddr) -> io::Result<Joined> {
    let connection = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
    connection.connect(&address(name)?)?;
    check_user(&connection)?;
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = socket.local_addr()?;
    socket.connect(address)?;
    socket.set_nonblocking(true)?;
    // Anybody could send to it until it was connected.
    while socket.recv(&mut []).is_ok() {}
    let (shared_end, mut queue) = (socket.try_clone()?.into(), Udp::new(socket)?);
    let most_bytes_per_turn = queue.receive_buffer_bytes() as usize / QUEUED_TURNS;
    queue.never_wait();
    shared::send_files(connection.as_fd(), &ferry_wire::encode(&source), &[shared_end])?;
    Ok(Joined { connection, queue, address, most_bytes_per_turn })
}
