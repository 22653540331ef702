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
const MOST_BYTES_PER_LINK: usize = 4 << 10;
/// The most that is handed over in one datagram.
const DATAGRAM_BYTES: usize = 65_000;
/// A queue with less room could overflow in a turn or two.
const LEAST_QUEUE_BYTES: u32 = 4 << 20;

pub struct Client {
    name: String,
    /// The address from which the switch's datagrams leave.
    source: IpAddr,
    joined: Option<Joined>,
    /// Until then nothing is handed over.
    retry_at: Time,
    /// When it last handed something over, and since when the queue has not been seen empty.
    handed_at: Time,
    unread_since: Time,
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
}

impl Client {
    /// The multiplexer need not be running yet.
    pub fn new(name: &str, source: IpAddr) -> Self {
        Self {
            name: name.into(),
            source,
            joined: join(name, source).ok(),
            retry_at: Time::ZERO,
            handed_at: Time::ZERO,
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
        let Some(Joined { connection, queue, .. }) = self.joined.as_mut().filter(|_| self.unread_since <= now)
        else {
            return taken;
        };
        let [has_ended, has_unread] = sys::wait([Some(connection.as_fd()), Some(queue.as_fd())], Duration::ZERO);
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

    /// Whether to hand over the datagrams of this turn, which are of these sizes.
    pub fn takes(&mut self, now: Time, datagrams: impl Iterator<Item = (SocketAddr, usize)>) -> bool {
        if now < self.retry_at {
            return false;
        }
        if self.joined.is_none() {
            // It takes a moment to be given a thread, which `PATIENCE` does not allow for.
            (self.joined, self.retry_at) = (join(&self.name, self.source).ok(), now + RETRY_AFTER);
            return false;
        }
        let (mut links, mut bytes, mut last) = (0, 0, None);
        for (to, length) in datagrams {
            links += usize::from(last.replace(to) != Some(to));
            bytes += length;
        }
        let is_light = bytes <= links * MOST_BYTES_PER_LINK;
        self.handed_at = if is_light && links > 0 { now } else { self.handed_at };
        is_light || self.unread_since <= now || now - self.handed_at < LEAVES_WITHIN
    }

    /// Adds a sealed datagram whose path carries `room` bytes. False if it is too long for the queue.
    pub fn add(&mut self, to: SocketAddr, room: usize, parts: [&[u8]; 2]) -> bool {
        let bytes = ENVELOPE_BYTES + parts[0].len() + parts[1].len();
        if bytes > DATAGRAM_BYTES {
            return false;
        }
        if self.bytes.len() - self.ends.last().unwrap_or(&0) + bytes > DATAGRAM_BYTES {
            self.ends.push(self.bytes.len());
        }
        format::hand_over(&mut self.bytes, to, room, parts);
        self.handed_over += 1;
        true
    }

    /// Hands over all that has been added.
    pub fn flush(&mut self, now: Time) {
        let Some(Joined { queue, address, .. }) = self.joined.as_mut().filter(|_| !self.bytes.is_empty()) else {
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
    if queue.receive_buffer_bytes() < LEAST_QUEUE_BYTES {
        return Err(io::ErrorKind::OutOfMemory.into());
    }
    queue.never_wait();
    shared::send_files(connection.as_fd(), &ferry_wire::encode(&source), &[shared_end])?;
    Ok(Joined { connection, queue, address })
}
