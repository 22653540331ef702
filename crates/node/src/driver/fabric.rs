//! Sending to other nodes, so that one slow link delays only its own datagrams.
//!
//! As a rule all datagrams leave by the node's one socket, many to a system call, and the thread waits a moment whenever
//! the device's queue is long. The kernel does not say whose bytes those are. So if that queue drains too slowly, each
//! destination gets a socket and a queue of its own, until none has been short of room for a second.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use ferry_wire::Time;

use crate::sys::{self, Outgoing, Udp, UdpCounts};

/// What the shared socket may have in the device's queue. It is below what makes the socket itself wait.
const SHARED_BYTES: usize = 120 << 10;
/// A queue that loses less than this in a millisecond is too slow to wait for. That is half of a gigabit a second.
const LEAST_BYTES_PER_MS: usize = 64 << 10;
/// The same limit for the socket of one destination, of which there may be hundreds, and what may wait behind it.
const OWN_BYTES: usize = 32 << 10;
const WAITING_BYTES: usize = 8 << 20;
/// More than the kernel charges for a datagram beside its bytes.
const OVERHEAD_BYTES: usize = 1 << 10;
const LOOK_EVERY: Duration = Duration::from_micros(100);
const SEPARATE_FOR: Duration = Duration::from_secs(1);

/// Decides by which socket each datagram leaves.
#[derive(Default)]
pub struct FabricSender {
    /// No less than the shared socket has in the device's queue. It saves asking the kernel in every turn.
    queued_bytes: usize,
    /// Empty unless destinations are kept apart, which they are until then.
    destinations: BTreeMap<SocketAddr, Destination>,
    separate_until: Time,
    /// Of the destinations' own sockets.
    pub counts: UdpCounts,
}

struct Destination {
    socket: Udp,
    /// As for the shared socket.
    queued_bytes: usize,
    waiting: VecDeque<Vec<u8>>,
    waiting_bytes: usize,
}

impl FabricSender {
    /// Sends datagrams whose header and payload lie apart, in order for each destination. Returns when to call again,
    /// even with none, for those that a slow link has not taken yet.
    pub fn send<'a>(
        &mut self,
        shared: &mut Udp,
        datagrams: impl Iterator<Item = (SocketAddr, [&'a [u8]; 2])>,
    ) -> Time {
        let mut datagrams = datagrams.peekable();
        while self.destinations.is_empty() && datagrams.peek().is_some() && self.has_room(shared) {
            let mut room = Some(SHARED_BYTES + LEAST_BYTES_PER_MS - self.queued_bytes);
            shared.send_parts(std::iter::from_fn(|| {
                let datagram @ (_, [header, payload]) = room.and_then(|_| datagrams.next())?;
                let bytes = OVERHEAD_BYTES + header.len() + payload.len();
                self.queued_bytes += bytes;
                room = room.and_then(|room| room.checked_sub(bytes));
                Some(datagram)
            }));
        }
        datagrams.for_each(|(to, parts)| self.enqueue(shared, to, parts));
        if self.destinations.is_empty() { Time::NEVER } else { self.flush() }
    }

    /// Waits for room in the device's queue. False if that drains too slowly.
    fn has_room(&mut self, shared: &Udp) -> bool {
        if self.queued_bytes > SHARED_BYTES {
            self.queued_bytes = shared.queued_bytes();
        }
        let mut last = (Time::NEVER, self.queued_bytes);
        while self.queued_bytes > SHARED_BYTES {
            let now = sys::now();
            if last.0 == Time::NEVER || self.queued_bytes + LEAST_BYTES_PER_MS <= last.1 {
                last = (now, self.queued_bytes);
            } else if now - last.0 > Duration::from_millis(1) {
                self.separate_until = now + SEPARATE_FOR;
                return false;
            }
            thread::sleep(LOOK_EVERY);
            self.queued_bytes = shared.queued_bytes();
        }
        true
    }

    /// A datagram that finds no room is lost, as in any full queue, and the link retransmits it.
    fn enqueue(&mut self, shared: &Udp, to: SocketAddr, parts: [&[u8]; 2]) {
        if !self.destinations.contains_key(&to)
            && let Ok(mut socket) = shared.local_addr().and_then(|own| Udp::bind((own.ip(), 0).into()))
        {
            socket.forbid_fragments();
            socket.never_wait();
            self.destinations.insert(
                to,
                Destination { socket, queued_bytes: 0, waiting: VecDeque::new(), waiting_bytes: 0 },
            );
        }
        match self.destinations.get_mut(&to).filter(|it| it.waiting_bytes < WAITING_BYTES) {
            Some(destination) => {
                destination.waiting_bytes += parts[0].len() + parts[1].len();
                destination.waiting.push_back(parts.concat());
            }
            None => self.counts.send_errors += 1,
        }
    }

    fn flush(&mut self) -> Time {
        let mut is_any_waiting = false;
        for (&to, Destination { socket, queued_bytes, waiting, waiting_bytes }) in &mut self.destinations {
            while !waiting.is_empty() {
                if *queued_bytes >= OWN_BYTES {
                    *queued_bytes = socket.queued_bytes();
                }
                if *queued_bytes >= OWN_BYTES {
                    break;
                }
                let mut bytes = 0;
                let fits = |datagram: &&Vec<u8>| {
                    bytes += datagram.len();
                    bytes - datagram.len() < OWN_BYTES
                };
                let count = waiting.iter().take_while(fits).count();
                let batch = waiting.iter().take(count).map(|datagram| Outgoing::of_flow(to, None, datagram));
                self.counts.send_errors += socket.offer(batch, &|| true, &mut self.counts).len() as u64;
                let sent_bytes: usize = waiting.drain(..count).map(|datagram| datagram.len()).sum();
                *waiting_bytes -= sent_bytes;
                *queued_bytes += sent_bytes + count * OVERHEAD_BYTES;
            }
            is_any_waiting |= !waiting.is_empty();
        }
        let now = sys::now();
        if is_any_waiting {
            self.separate_until = now + SEPARATE_FOR;
            return now + LOOK_EVERY * 2;
        }
        if now >= self.separate_until {
            self.destinations.clear();
        }
        Time::NEVER
    }
}
