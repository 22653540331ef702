//! The way into a switch: reads the edge's datagrams, and gives them to the state machine in batches.
//!
//! They come from a UDP socket, from a second one for [runs of bundles](runs), or [by AF_XDP](xdp) where that is allowed.

mod batch;
mod decapsulate;
mod frame;
mod runs;
#[cfg(test)]
mod tests;
mod xdp;

use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, UNIX_EPOCH};

use ferry_protocol::{Counter, Datagrams, Found, Machine};
use ferry_wire::Time;
use ferry_wire::packet::ecn::Ecn;
use tracing::info;

use self::batch::Batch;
use self::decapsulate::Received;
use self::runs::{Runs, could_have_run};
pub use self::xdp::XdpChoice;
use self::xdp::{LEAD, XdpEdge};
use super::arrivals::{Arrivals, Reading};
use super::reading::drain;
use crate::counters::Tally;
use crate::sys::{self, Buffer, Inbox, SpareSocket, TunnelEndpoint, Udp, UdpCounts};

/// How often a switch asks the kernel whether it has missed anything. After a stall that is at once.
const DROPS_CHECK: Duration = Duration::from_millis(100);

pub(super) struct Edge {
    /// That of a [`TunnelEndpoint`], so each buffer is one datagram.
    socket: Udp,
    /// It becomes `runs` once that is worth a second system call for each batch.
    spare: Option<SpareSocket>,
    runs: Option<Box<Runs>>,
    xdp: Option<XdpEdge>,
    arrivals: Arrivals,
    tally: Tally,
    checked_at: Time,
    /// The kernel's count of drops then.
    known_drops: u64,
}

impl Edge {
    pub fn new(endpoint: TunnelEndpoint) -> Self {
        let ((socket, spare), (arrivals, tally)) = (endpoint.into_sockets(), Default::default());
        Self { socket, spare, runs: None, xdp: None, arrivals, tally, checked_at: sys::now(), known_drops: 0 }
    }

    pub fn use_xdp(&mut self, choice: &XdpChoice) -> anyhow::Result<()> {
        self.xdp = XdpEdge::choose(choice, &self.socket)?;
        self.spare.take_if(|_| self.xdp.is_some());
        Ok(())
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
        let (xdp, arrivals, tally) = (&mut self.xdp, &mut self.arrivals, &mut self.tally);
        let (mut delivery, mut wants_runs) = (Delivery { machine, xdp, arrivals, tally }, false);
        let found = match &mut self.runs {
            Some(runs) => runs.drain(&mut self.socket, until, |merged| delivery.pass_on(sys::now(), merged)),
            None => drain(&mut self.socket, inbox, until, |now, inbox| {
                delivery.pass_on(now, inbox.buffers());
                wants_runs |= self.spare.is_some() && could_have_run(inbox);
            }),
        };
        if let Some(spare) = self.spare.take_if(|_| wants_runs) {
            let runs = Runs::new(spare, &self.socket);
            self.runs = runs
                .inspect_err(|error| info!(%error, "takes edge bundles without receive offload"))
                .ok()
                .map(Box::new);
        }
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
        if let Some(more) = self.runs.as_ref().map(|it| it.counts()) {
            counts.datagrams_received += more.datagrams_received;
            counts.bytes_received += more.bytes_received;
            counts.receive_errors += more.receive_errors;
            counts.drops += more.drops;
        }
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

/// The way from the sockets to the state machine.
struct Delivery<'a, M> {
    machine: &'a mut M,
    xdp: &'a mut Option<XdpEdge>,
    arrivals: &'a mut Arrivals,
    tally: &'a mut Tally,
}

impl<M: Machine> Delivery<'_, M> {
    /// For buffers that have just been read, in the order of their arrival.
    fn pass_on<'b>(&mut self, now: Time, buffers: impl Iterator<Item = Buffer<'b>>) {
        let read = Reading { now, wall: wall_clock() };
        let dated = buffers.map(|it| (it.timestamp.map_or(now, |at| self.arrivals.arrival(read, at)), it));
        let mut dated = dated.peekable();
        while let Some(&(first, _)) = dated.peek() {
            self.xdp.iter_mut().for_each(|xdp| xdp.catch_up(self.machine, self.tally, first));
            let mut batch = Batch::new(self.machine, self.tally, sys::now());
            while let Some((arrived_at, buffer)) = dated.next_if(|&(at, _)| at < first + LEAD / 2) {
                let (from, outer) = (buffer.from, Ecn::of(buffer.traffic_class));
                buffer.datagrams().for_each(|bytes| batch.push(arrived_at, from, Received { bytes, outer }));
            }
        }
    }
}

impl AsFd for Edge {
    fn as_fd(&self) -> BorrowedFd<'_> {
        let sockets = self.runs.as_ref().map_or(self.socket.as_fd(), |it| it.as_fd());
        self.xdp.as_ref().map_or(sockets, XdpEdge::as_fd)
    }
}

fn wall_clock() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
