//! The way out of a worker: a socket and a short queue for each path, so that a slow link delays only its own packets.
//!
//! The kernel takes datagrams as fast as they come, and tells nobody when a device's queue overflows. So each path's
//! socket has a small send buffer, and what that refuses waits here. The queue is bounded by time and not by size, since
//! a burst that a fast link clears in a moment must not be lost, and a slow link must not keep a long queue.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use ferry_protocol::{Counter, Datagrams, EgressPath, Exit, SOURCE_PORTS};
use ferry_wire::Time;
use foldhash::HashMap;

use crate::sys::{self, Outgoing, Udp, UdpCounts};

/// How soon a socket that was full is tried again, and with how many datagrams at a time.
const RETRY_AFTER: Duration = Duration::from_micros(200);
const RETRY_DATAGRAMS: usize = 64;
/// What a path may have in its device's queue, the kernel's overhead included. That keeps 2.5 Gbit/s going from one
/// try to the next, and a dozen full paths fit the usual queue of 1,000 packets.
const SEND_BUFFER_BYTES: u16 = u16::MAX;
const PORT_NAMES: [&str; SOURCE_PORTS] = ["0", "1", "2", "3"];

pub struct Egress {
    /// Each holds a source port, which the sockets of many paths share.
    ports: Vec<(UdpSocket, SocketAddr)>,
    paths: HashMap<EgressPath, Path>,
    /// The paths that have something to send.
    busy: Vec<EgressPath>,
    counts: UdpCounts,
    dropped: u64,
}

#[derive(Default)]
struct Path {
    /// It is opened when there is first something to send.
    socket: Option<Udp>,
    /// The positions of its datagrams in this turn's output.
    fresh: Vec<usize>,
    queue: VecDeque<Queued>,
    retry_at: Time,
    is_used: bool,
}

struct Queued {
    since: Time,
    flow: Option<u32>,
    bytes: Box<[u8]>,
}

impl Egress {
    pub fn bind(host: IpAddr) -> io::Result<Self> {
        let ports = (0..SOURCE_PORTS).map(|_| sys::reserve_port(host)).collect::<Result<_, _>>()?;
        Ok(Self {
            ports,
            paths: HashMap::default(),
            busy: Vec::new(),
            counts: UdpCounts::default(),
            dropped: 0,
        })
    }

    /// Sends what each path will take, and tells `full` of each next hop whose path has dropped some.
    /// Returns when to call again if there is nothing new.
    pub fn send(
        &mut self,
        datagrams: &Datagrams<Exit>,
        timeout: Duration,
        mut full: impl FnMut(SocketAddr),
    ) -> Time {
        for (position, (exit, _)) in datagrams.iter().enumerate() {
            let path = self.paths.entry(exit.path).or_default();
            if path.fresh.is_empty() && path.queue.is_empty() {
                self.busy.push(exit.path);
            }
            path.fresh.push(position);
        }
        let mut retry_at = Time::NEVER;
        self.busy.retain(|id| {
            let (Some(path), now) = (self.paths.get_mut(id), sys::now()) else { return false };
            let expired = path.queue.partition_point(|queued| now - queued.since >= timeout);
            if expired > 0 {
                path.queue.drain(..expired);
                self.dropped += expired as u64;
                full(id.via);
            }
            path.send(now, self.ports[usize::from(id.port)].1, id.via, datagrams, &mut self.counts);
            if !path.queue.is_empty() {
                retry_at = retry_at.min(path.retry_at);
            }
            !path.queue.is_empty()
        });
        retry_at
    }

    /// Closes the paths that have not been used since the last call.
    pub fn shrink(&mut self) {
        self.paths.retain(|_, path| {
            path.queue.shrink_to_fit();
            std::mem::take(&mut path.is_used) || !path.queue.is_empty()
        });
    }

    pub fn counts(&self) -> UdpCounts {
        self.counts
    }

    pub fn counters(&self, counters: &mut Vec<Counter>) {
        counters.push(Counter::new("full_link_drops_total", self.dropped));
        counters.extend(self.ports.iter().zip(PORT_NAMES).map(|((_, address), name)| Counter {
            name: "source_port",
            reason: Some(name),
            value: address.port().into(),
        }));
    }
}

impl Path {
    fn send(
        &mut self,
        now: Time,
        from: SocketAddr,
        to: SocketAddr,
        turn: &Datagrams<Exit>,
        counts: &mut UdpCounts,
    ) {
        self.is_used = true;
        if self.socket.is_none() {
            self.socket = Udp::for_sending(from, to, SEND_BUFFER_BYTES).ok();
        }
        let Some(socket) = &mut self.socket else {
            return counts.send_errors += self.fresh.drain(..).len() as u64;
        };
        let (mut refused, errors) = (Vec::new(), counts.send_errors);
        while !self.queue.is_empty() && now >= self.retry_at {
            let tried: Vec<_> = self.queue.drain(..self.queue.len().min(RETRY_DATAGRAMS)).collect();
            refused = socket.offer(tried.iter().map(|it| Outgoing::of_flow(to, it.flow, &it.bytes)), counts);
            for (_, queued) in tried.into_iter().enumerate().rev().filter(|(at, _)| refused.contains(at)) {
                self.queue.push_front(queued);
                self.retry_at = now + RETRY_AFTER;
            }
        }
        let fresh = |at: usize| turn.get(self.fresh[at]);
        if self.queue.is_empty() {
            let all = (0..self.fresh.len()).map(fresh);
            refused = socket.offer(all.map(|(exit, bytes)| Outgoing::of_flow(to, exit.flow, bytes)), counts);
            self.retry_at = now + RETRY_AFTER;
        } else {
            refused.clear();
            refused.extend(0..self.fresh.len());
        }
        let kept = refused.into_iter().map(fresh);
        self.queue.extend(kept.map(|(exit, bytes)| Queued {
            since: now,
            flow: exit.flow,
            bytes: bytes.into(),
        }));
        self.fresh.clear();
        // The socket chose its source address once, and the host may have lost that.
        if counts.send_errors > errors {
            self.socket = None;
        }
    }
}
