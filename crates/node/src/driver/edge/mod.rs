//! The way into a switch: reads the edge's datagrams, and gives them to the state machine in batches.

mod batch;
mod decapsulate;

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, UNIX_EPOCH};

use ferry_protocol::{Counter, Datagrams, Found, Machine};
use ferry_wire::Time;
use ferry_wire::packet::ecn::Ecn;

use self::batch::Batch;
use self::decapsulate::Received;
use super::arrivals::{Arrivals, Reading};
use super::reading::drain;
use crate::counters::Tally;
use crate::sys::{self, Buffer, Inbox, Udp, UdpCounts};

/// A switch that has not read the edge for this long has stood still, and asks the kernel whether it missed anything.
const STOOD_STILL: Duration = Duration::from_millis(500);

pub(super) struct Edge {
    socket: Udp,
    arrivals: Arrivals,
    tally: Tally,
    read_at: Time,
    /// The kernel's count of drops after the switch last stood still.
    known_drops: u64,
}

impl Edge {
    pub fn new(socket: Udp) -> io::Result<Self> {
        socket.serve_as_tunnel_endpoint()?;
        let (arrivals, tally) = Default::default();
        Ok(Self { socket, arrivals, tally, read_at: sys::now(), known_drops: 0 })
    }

    pub fn receive(&mut self, machine: &mut impl Machine, inbox: &mut Inbox, until: Time) -> Found {
        let found = self.read(machine, inbox, until);
        let now = sys::now();
        if now - std::mem::replace(&mut self.read_at, now) > STOOD_STILL {
            let drops = self.counts().drops;
            if std::mem::replace(&mut self.known_drops, drops) != drops {
                machine.handle_edge_overflow(now);
            }
        }
        found
    }

    fn read(&mut self, machine: &mut impl Machine, inbox: &mut Inbox, until: Time) -> Found {
        // In this order, a stall between the two readings does not pass for a clock that is set back later.
        let began = Reading { wall: wall_clock(), now: sys::now() };
        let found = drain(&mut self.socket, inbox, until, |now, inbox| {
            let read = Reading { now, wall: wall_clock() };
            let mut batch = Batch::new(machine, &mut self.tally, now);
            for Buffer { from, bytes, segment_bytes, traffic_class, timestamp } in inbox.buffers() {
                let arrived_at = timestamp.map_or(now, |timestamp| self.arrivals.arrival(read, timestamp));
                batch.push(
                    arrived_at,
                    from,
                    Received { bytes, segment_bytes, outer: Ecn::of(traffic_class) },
                );
            }
        });
        if found != Found::More {
            self.arrivals.note_empty(began);
        }
        found
    }

    pub fn send_replies(&mut self, replies: &Datagrams<SocketAddr>) {
        if replies.is_empty() {
            return;
        }
        let own_port = self.socket.local_addr().map_or(0, |address| address.port());
        self.socket.send(replies.iter().map(|(mut to, reply)| {
            to.set_port(if to.port() == 0 { own_port } else { to.port() });
            (to, reply)
        }));
    }

    pub fn counts(&self) -> UdpCounts {
        self.socket.counts()
    }

    pub fn counters(&self, counters: &mut Vec<Counter>) {
        counters.extend(self.tally.counters());
    }
}

impl AsFd for Edge {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn wall_clock() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
