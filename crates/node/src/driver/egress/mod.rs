//! The way out of a worker: a socket and a queue for each path, so that a slow link delays only its own packets.
//!
//! The kernel takes datagrams as fast as they come, and tells nobody when a device's queue overflows. So each path's
//! socket has a small send buffer, and what that refuses waits here. So does all that a lapsed lease keeps from leaving.

mod queue;
mod sharing;
mod socket;
#[cfg(test)]
mod tests;

use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ferry_protocol::{Counter, EgressPath, Machine, Outbox, SOURCE_PORTS};
use ferry_wire::{Time, edge};
use foldhash::HashMap;

use self::queue::{Datagram, Queue, Untaken};
use self::sharing::Sharing;
use self::socket::{PathSocket, Socket};
use crate::sys::{LinkAddresses, NeighbourWatch, Outgoing, UdpCounts};

/// How often the queues are [judged](Queue::judge).
const JUDGE_EVERY: Duration = Duration::from_millis(250);
/// A gap this long between two tries was the worker's own stall, and says nothing of any link.
const OWN_STALL: Duration = Duration::from_millis(50);
/// With more than this in all queues together, the longest one's link counts as full.
const MOST_BYTES: usize = 256 << 20;
/// How often the kernel is asked for the MTU of a path whose datagrams it refuses.
const ASK_MTU_AFTER_ERROR: Duration = Duration::from_millis(10);
/// Each question takes a few system calls, and a configuration may bring thousands of next hops.
const NEW_NEXT_HOPS_PER_TURN: usize = 32;
const PORT_NAMES: [&str; SOURCE_PORTS] = ["0", "1", "2", "3"];

pub struct Egress<S = PathSocket> {
    /// Each holds a source port, and sends for the paths that could not have a socket of their own.
    ports: Vec<S>,
    paths: HashMap<EgressPath, Path<S>>,
    /// The paths that have something to send, or a barrier ping that may still be on this host.
    busy: Vec<EgressPath>,
    /// See [`NeighbourWatch::has_lost_any`].
    has_lost_a_neighbour: Box<dyn FnMut() -> bool + Send>,
    tried_at: Time,
    /// The clock of the queues. It stands still while the worker is stalled or has no lease.
    link_time: Time,
    /// By that clock.
    judge_at: Time,
    counts: UdpCounts,
    dropped: u64,
    /// How much of the last [`Self::send`] went on barrier pings.
    on_barrier_pings: Duration,
}

struct Path<S> {
    /// It keeps to this, or to its port's, while it has datagrams on their way: the kernel may not keep two sockets' datagrams in order.
    socket: Option<S>,
    sharing: Sharing,
    /// The positions of its datagrams in this turn's output, and of their charges.
    fresh: Vec<(usize, Range<usize>)>,
    /// How many of those are barrier pings.
    barrier_pings: u32,
    queue: Queue,
    asked_mtu_at: Option<Time>,
    is_used: bool,
    is_busy: bool,
}

impl Egress {
    pub fn bind(host: IpAddr) -> io::Result<Self> {
        let link_addresses = Arc::new(LinkAddresses::open()?);
        let ports = (0..SOURCE_PORTS)
            .map(|_| PathSocket::reserve(host, link_addresses.clone()))
            .collect::<Result<_, _>>()?;
        let mut neighbours = NeighbourWatch::open().map_err(|error| {
            io::Error::new(error.kind(), format!("cannot watch the neighbour table by netlink: {error}"))
        })?;
        Ok(Self::new(ports, Box::new(move || neighbours.has_lost_any())))
    }

    pub fn counters(&self, counters: &mut Vec<Counter>) {
        counters.push(Counter::new("full_link_drops_total", self.dropped));
        counters.extend(self.ports.iter().zip(PORT_NAMES).map(|(socket, name)| Counter {
            name: "source_port",
            reason: Some(name),
            value: socket.from.port().into(),
        }));
    }
}

impl<S: Socket> Egress<S> {
    fn new(ports: Vec<S>, has_lost_a_neighbour: Box<dyn FnMut() -> bool + Send>) -> Self {
        Self {
            ports,
            paths: HashMap::default(),
            busy: Vec::new(),
            has_lost_a_neighbour,
            tried_at: Time::ZERO,
            link_time: Time::ZERO,
            judge_at: Time::ZERO,
            counts: UdpCounts::default(),
            dropped: 0,
            on_barrier_pings: Duration::ZERO,
        }
    }

    /// Tells the machine the MTUs of its new next hops.
    pub fn measure_new_next_hops(&self, machine: &mut impl Machine) {
        for _ in 0..NEW_NEXT_HOPS_PER_TURN {
            let Some(via) = machine.take_new_next_hop() else { return };
            self.ports[0].path_mtu(via).into_iter().for_each(|mtu| machine.handle_next_hop_mtu(via, mtu));
        }
    }

    /// Sends what each path will take. Returns when to call again if there is nothing new.
    pub fn send(&mut self, out: &Outbox, machine: &mut impl Machine, clock: impl Fn() -> Time) -> Time {
        // The thread may stop anywhere, for so long that its slots have successors. So this is asked before each system call.
        let is_leased = || clock() < out.leased_until;
        self.sort(out);
        self.advance_link_time(clock(), is_leased());
        // A next hop may be behind a gateway, so any entry may be the one that a path needs.
        if !self.busy.is_empty() && (self.has_lost_a_neighbour)() {
            self.paths.values_mut().for_each(Path::doubt_neighbour);
        }
        self.judge();
        self.on_barrier_pings = Duration::ZERO;
        let (mut wake, mut queued_bytes) = (Time::NEVER, 0);
        let _stay = (!self.busy.is_empty()).then(|| S::stay(&self.ports));
        self.busy.retain(|&id| {
            let (Some(path), now) = (self.paths.get_mut(&id), clock()) else { return false };
            let dropped = path.queue.drop_if_full(self.link_time, machine);
            if dropped > 0 {
                self.dropped += dropped as u64;
                path.socket.iter_mut().for_each(S::forget_first);
                if !path.awaits_neighbour() {
                    machine.handle_full_link(now, id.via);
                }
            }
            let errors = self.counts.send_errors;
            let may_offer = path.follow_neighbour(now, &mut self.ports[id.source_port()], id.via);
            let socket = path.socket.as_mut().unwrap_or(&mut self.ports[id.source_port()]);
            let fresh =
                path.fresh.iter().map(|(at, charges)| (out.egress.get(*at), &out.charges[charges.clone()]));
            path.queue.send(
                now,
                self.link_time,
                fresh,
                machine,
                |datagrams: &mut dyn Iterator<Item = Datagram>| {
                    if !may_offer {
                        return Untaken { refused: (0..datagrams.count()).collect(), failed: Vec::new() };
                    }
                    let outgoing = datagrams.map(|(flow, bytes)| Outgoing {
                        is_ecn_capable: edge::is_ecn_capable(bytes),
                        ..Outgoing::of_flow(id.via, flow, bytes)
                    });
                    let refused = socket.offer(outgoing, &is_leased, &mut self.counts);
                    Untaken { refused, failed: socket.take_failed() }
                },
            );
            path.give_back();
            let socket = path.socket.as_ref().unwrap_or(&self.ports[id.source_port()]);
            // Each probe of a next hop is an occasion to ask. If a router has refused one, its retransmission is the next.
            let is_probed = id.port == 0 && path.barrier_pings > 0 && !out.marks_for_move;
            let has_failed = self.counts.send_errors > errors;
            if is_probed || has_failed && path.asked_mtu_at.is_none_or(|at| now - at >= ASK_MTU_AFTER_ERROR) {
                path.asked_mtu_at = Some(now);
                socket.path_mtu(id.via).into_iter().for_each(|mtu| machine.handle_next_hop_mtu(id.via, mtu));
            }
            // The wait for a link address counts against the next hop.
            let awaits_neighbour = path.awaits_neighbour();
            let (datagrams, barrier_pings) =
                (path.fresh.len() as u32, std::mem::take(&mut path.barrier_pings));
            path.fresh.clear();
            if barrier_pings > 0 {
                path.queue.mark(now);
            }
            // A worker with no lease is called again when it has one.
            if now < out.leased_until {
                wake = wake.min(path.queue.wake_at(now));
            }
            let mut waited = path.queue.longest_wait(self.link_time);
            if let Some([queued, on_host]) = path.queue.find_barrier_pings(now, || socket.queued_bytes()) {
                machine.handle_unsent_barrier_pings(
                    id,
                    if awaits_neighbour { Time::NEVER } else { queued },
                    on_host,
                );
                // Only a barrier ping shows how long the kernel's queue is.
                waited = waited.max(now - on_host);
            }
            if !waited.is_zero() && !awaits_neighbour {
                machine.handle_wait_for_link(now, id.via, waited);
            }
            if barrier_pings > 0 {
                self.on_barrier_pings += (clock() - now) * barrier_pings / datagrams.max(barrier_pings);
            }
            queued_bytes += path.queue.bytes();
            path.is_busy = path.queue.is_busy();
            path.is_busy
        });
        if queued_bytes > MOST_BYTES
            && let Some(longest) = self.paths.values_mut().max_by_key(|path| path.queue.bytes())
        {
            longest.queue.take_for_full(self.link_time);
        }
        wake
    }

    /// Gives each path its part of a turn's output.
    fn sort(&mut self, out: &Outbox) {
        for (position, (exit, charges)) in out.places_of_charges().enumerate() {
            self.path(exit.path).fresh.push((position, charges));
        }
        for &id in &out.marked {
            self.path(id).barrier_pings += 1;
        }
    }

    /// A path that is about to be used.
    fn path(&mut self, id: EgressPath) -> &mut Path<S> {
        let path = self.paths.entry(id).or_insert_with(|| {
            let socket = self.ports[id.source_port()].open_another();
            Path {
                sharing: if socket.is_some() { Sharing::No } else { Sharing::AskAt(Time::ZERO) },
                socket,
                fresh: Vec::new(),
                barrier_pings: 0,
                queue: Queue::default(),
                asked_mtu_at: None,
                is_used: false,
                is_busy: false,
            }
        });
        path.is_used = true;
        if !std::mem::replace(&mut path.is_busy, true) {
            self.busy.push(id);
        }
        path
    }

    fn advance_link_time(&mut self, now: Time, is_leased: bool) {
        let gap = now - std::mem::replace(&mut self.tried_at, now);
        if is_leased && gap < OWN_STALL {
            self.link_time = self.link_time + gap;
            return;
        }
        for id in &self.busy {
            self.paths.get_mut(id).into_iter().for_each(|path| path.queue.acquit());
        }
    }

    /// Paths that share a link get equal parts of it, so a heavy one's queue may grow while the link catches up.
    fn judge(&mut self) {
        if self.link_time >= self.judge_at {
            self.judge_at = self.link_time + JUDGE_EVERY;
            let growth: isize = self.paths.values().map(|path| path.queue.growth(self.link_time)).sum();
            for path in self.paths.values_mut() {
                // What waits for a link address says nothing of the link's rate.
                if path.awaits_neighbour() {
                    path.queue.acquit();
                }
                path.queue.judge(self.link_time, growth < 0);
            }
        }
    }

    /// Drops all that waits. It is of flows that have ended with the worker's life.
    pub fn end_life(&mut self) {
        for path in self.paths.values_mut() {
            path.queue = Queue::default();
            path.socket.iter_mut().for_each(S::forget_first);
        }
    }

    /// Closes the paths that have not been used since the last call.
    pub fn shrink(&mut self) {
        self.paths.retain(|_, path| {
            path.queue.shrink();
            std::mem::take(&mut path.is_used) || path.is_busy
        });
    }

    pub fn on_barrier_pings(&self) -> Duration {
        self.on_barrier_pings
    }

    pub fn counts(&self) -> UdpCounts {
        self.counts
    }
}
