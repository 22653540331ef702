//! The way into a switch: reads the edge's datagrams, and gives them to the state machine in batches.
//!
//! They come from a UDP socket, or [by AF_XDP](xdp) where that is allowed.

mod batch;
mod decapsulate;
mod frame;
#[cfg(test)]
mod tests;
mod xdp;

use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, UNIX_EPOCH};

use ferry_protocol::{Counter, Datagrams, Found, Machine};
use ferry_wire::Time;
use ferry_wire::packet::ecn::Ecn;

use self::batch::Batch;
use self::decapsulate::Received;
pub use self::xdp::XdpChoice;
use self::xdp::{LEAD, XdpEdge};
use super::arrivals::{Arrivals, Reading};
use super::reading::drain;
use crate::counters::Tally;
use crate::sys::{self, Buffer, Inbox, TunnelEndpoint, Udp, UdpCounts};

/// How often a switch asks the kernel whether it has missed anything. After a stall that is at once.
const DROPS_CHECK: Duration = Duration::from_millis(100);

pub(super) struct Edge {
    /// That of a [`TunnelEndpoint`], so each buffer is one datagram.
    socket: Udp,
    xdp: Option<XdpEdge>,
    arrivals: Arrivals,
    tally: Tally,
    checked_at: Time,
    /// The kernel's count of drops then.
    known_drops: u64,
}

impl Edge {
    pub fn new(endpoint: TunnelEndpoint) -> Self {
        let (socket, (arrivals, tally)) = (endpoint.into_socket(), Default::default());
        Self { socket, xdp: None, arrivals, tally, checked_at: sys::now(), known_drops: 0 }
    }

    pub fn use_xdp(&mut self, choice: &XdpChoice) -> anyhow::Result<()> {
        XdpEdge::choose(choice, &self.socket).map(|xdp| self.xdp = xdp)
    }

    pub fn receive(&mut self, machine: &mut impl Machine, inbox: &mut Inbox, until: Time) -> Found {
        let found = self.read(machine, inbox, until);
        let now = sys::now();
        self.xdp.iter_mut().for_each(|xdp| xdp.yield_to_filters(now));
        if now - self.checked_at > DROPS_CHECK {
            self.checked_at = now;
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
            let dated = inbox
                .buffers()
                .map(|it| (it.timestamp.map_or(now, |at| self.arrivals.arrival(read, at)), it));
            let mut dated = dated.peekable();
            while let Some(&(first, _)) = dated.peek() {
                self.xdp.iter_mut().for_each(|xdp| xdp.catch_up(machine, &mut self.tally, first));
                let mut batch = Batch::new(machine, &mut self.tally, sys::now());
                while let Some((arrived_at, buffer)) = dated.next_if(|&(at, _)| at < first + LEAD / 2) {
                    let Buffer { from, bytes, traffic_class, .. } = buffer;
                    batch.push(arrived_at, from, Received { bytes, outer: Ecn::of(traffic_class) });
                }
            }
        });
        if found == Found::More {
            return found;
        }
        self.arrivals.note_empty(began);
        self.xdp
            .as_mut()
            .map_or(found, |xdp| found.max(xdp.drain(machine, &mut self.tally, began.now, until)))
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
        let mut counts = self.socket.counts();
        if let Some(edge) = &self.xdp {
            counts.datagrams_received += edge.datagrams;
            counts.bytes_received += edge.bytes;
            counts.drops += edge.xdp.drops();
        }
        counts
    }

    pub fn counters(&self, counters: &mut Vec<Counter>) {
        counters.extend(self.tally.counters());
        let xdp = self.xdp.as_ref();
        counters.push(Counter::new("xdp_queues", xdp.map_or(0, |edge| edge.queues as u64)));
        counters.push(Counter::new("xdp_datagrams_total", xdp.map_or(0, |edge| edge.datagrams)));
    }
}

impl AsFd for Edge {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.xdp.as_ref().map_or(self.socket.as_fd(), XdpEdge::as_fd)
    }
}

fn wall_clock() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
