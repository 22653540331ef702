//! A machine that says what it is told to, and tells what it hears; and a tier's worth of keys to run it with.

use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use ferry_node::driver::{Driver, Hooks, Remote, Setup, Sockets};
use ferry_node::keys::{FabricSecrets, Keys};
use ferry_node::sys::{TunnelEndpoint, Udp, cpu_time};
use ferry_protocol::{Counter, Machine, Outbox, Work};
use ferry_wire::event::Event;
use ferry_wire::message::{Message, News, Order, Patch, Report, Transfer};
use ferry_wire::{
    CoordinatorId, Epoch, Identity, Incarnation, NodeId, Peer, SlotId, SwitchId, Time, WorkerId,
};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const TIER: Identity = Identity::at_founding(7);
pub const ANY_PORT: &str = "127.0.0.1:0";
pub const COORDINATOR: NodeId = NodeId::Coordinator(CoordinatorId(0));
pub const SWITCH: NodeId = NodeId::Switch(SwitchId(0));
pub const A: NodeId = NodeId::Worker(WorkerId(0));
pub const B: NodeId = NodeId::Worker(WorkerId(16));

pub fn report(version: u64) -> Message {
    Message::Report(TIER, Report::Member(Incarnation(1), News::Behind { version, missed: 0 }))
}

pub fn order(epoch: u32) -> Message {
    Message::Order(TIER, Order::Grant(Epoch(epoch), 0))
}

pub fn part(number: u32, bytes: usize) -> Message {
    let patches = vec![Patch {
        slot: SlotId(0),
        bytes: vec![number as u8; bytes],
        cursors: Vec::new(),
        tenures: Vec::new(),
    }];
    Message::Transfer {
        identity: TIER,
        epoch: Epoch(1),
        from: Incarnation(1),
        transfer: Transfer::Part { number, patches, is_urgent: false },
    }
}

pub fn life(node: NodeId, incarnation: u32) -> Peer {
    Peer { node, incarnation: Incarnation(incarnation) }
}

#[derive(Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "a test keeps only a few")]
pub enum Heard {
    Message(NodeId, Message),
    Datagram(Peer, Vec<u8>),
    Edge(Vec<u8>),
}

type Output = Box<dyn FnOnce(&mut Outbox) + Send>;

pub struct Probe {
    heard: Sender<Heard>,
    outputs: Vec<Output>,
    pub coalescing_delay: Duration,
    /// How long it works on each message or datagram, and how long it then sleeps.
    pub cost: Duration,
    pub sleep: Duration,
    /// How long each datagram from the edge had been in its socket.
    pub waits: Vec<Duration>,
    /// It says at each poll that this path has a move's barrier ping, and works on that too.
    pub marks: Option<ferry_protocol::EgressPath>,
    /// And sends this many down it, each longer than the last, so that the kernel takes them one by one.
    pub barrier_pings: usize,
    occupied: Duration,
    busy: Duration,
    on_moves: Duration,
}

impl Probe {
    fn take_time(&self) {
        let until = cpu_time() + self.cost;
        while cpu_time() < until {}
        thread::sleep(self.sleep);
    }
}

impl Machine for Probe {
    fn handle_message(&mut self, _: Time, from: NodeId, message: Message) {
        self.take_time();
        self.heard.send(Heard::Message(from, message)).ok();
    }

    fn handle_datagram(&mut self, _: Time, from: Peer, payload: &[u8]) {
        self.heard.send(Heard::Datagram(from, payload.to_vec())).ok();
    }

    fn handle_edge_batch(&mut self, now: Time, batch: &[ferry_protocol::EdgeDatagram<'_>]) {
        for datagram in batch {
            self.waits.push(now - datagram.arrived_at);
            self.take_time();
            self.heard.send(Heard::Edge(datagram.bytes.to_vec())).ok();
        }
    }

    fn handle_work(&mut self, work: Work) {
        self.occupied += work.ended - work.began;
        self.busy += work.on_core;
        self.on_moves += work.on_moves;
    }

    fn poll(&mut self, _: Time, out: &mut Outbox) -> Time {
        self.outputs.drain(..).for_each(|output| output(out));
        if let Some(path) = self.marks {
            out.marked.push(path);
            for bytes in 1..=self.barrier_pings {
                out.egress
                    .push(ferry_protocol::Exit { path, flow: None, charges: 0, is_urgent: false }, |out| {
                        out.extend(&[0; 1000][..bytes])
                    });
                out.marked.push(path);
            }
            (out.marks_for_move, out.leased_until) = (true, Time::NEVER);
            self.take_time();
        }
        Time::NEVER
    }

    fn coalescing_delay(&self) -> Duration {
        self.coalescing_delay
    }

    fn counters(&self) -> Vec<Counter> {
        let times = [("occupied_ms", self.occupied), ("busy_ms", self.busy), ("on_moves_ms", self.on_moves)];
        let times = times.map(|(name, time)| Counter::new(name, time.as_millis() as u64));
        [Counter::new("probes", 1)].into_iter().chain(times).collect()
    }
}

pub struct Tier {
    pub dir: TempDir,
    pub coordinators: Vec<String>,
}

impl Tier {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        Keys::generate(dir.path(), &[]).unwrap();
        Self { dir, coordinators: Vec::new() }
    }

    /// A tier, and its one coordinator.
    pub fn led() -> (Self, Node) {
        let mut tier = Self::new();
        let coordinator = tier.start(COORDINATOR);
        tier.coordinators = vec![coordinator.address.to_string()];
        (tier, coordinator)
    }

    pub fn keys(&self, node: NodeId) -> Keys {
        Keys::load(self.dir.path(), node.into()).unwrap()
    }

    pub fn secret(&self) -> FabricSecrets {
        self.keys(SWITCH).current().fabric.clone()
    }

    pub fn start(&self, node: NodeId) -> Node {
        self.start_on(node, TcpListener::bind(ANY_PORT).unwrap())
    }

    pub fn start_on(&self, node: NodeId, listener: TcpListener) -> Node {
        self.start_with(node, listener, &())
    }

    /// Each socket has a port of its own, so that none can be taken already.
    pub fn start_with(&self, node: NodeId, listener: TcpListener, hooks: &impl Hooks) -> Node {
        let address = listener.local_addr().unwrap();
        let fabric_socket = Udp::bind(ANY_PORT.parse().unwrap()).unwrap();
        let edge_socket = TunnelEndpoint::bind(ANY_PORT.parse().unwrap()).unwrap();
        let [fabric, edge] =
            [&fabric_socket, edge_socket.socket()].map(|socket| socket.local_addr().unwrap());
        let setup = Setup {
            node,
            keys: self.keys(node),
            listener: Some(listener),
            core: None,
            fabric: Default::default(),
            coordinators: if node == COORDINATOR { Vec::new() } else { self.coordinators.clone() },
            sockets: Some(
                Sockets::new(node, &self.secret(), address, fabric_socket, Some(edge_socket)).unwrap(),
            ),
        };
        let (sender, heard) = mpsc::channel();
        let [coalescing_delay, cost, sleep, occupied, busy, on_moves] = [Duration::ZERO; 6];
        let probe = Probe {
            heard: sender,
            outputs: Vec::new(),
            coalescing_delay,
            cost,
            sleep,
            waits: Vec::new(),
            occupied,
            busy,
            on_moves,
            marks: None,
            barrier_pings: 0,
        };
        let driver = Driver::new(probe, setup, hooks).unwrap();
        let remote = driver.remote();
        let thread = Some(thread::spawn(|| driver.run(|_, _| {})));
        Node { address, fabric, edge, remote, heard, thread }
    }
}

pub struct Node {
    pub address: SocketAddr,
    pub fabric: SocketAddr,
    pub edge: SocketAddr,
    pub remote: Remote<Probe>,
    pub heard: Receiver<Heard>,
    pub thread: Option<JoinHandle<anyhow::Result<()>>>,
}

impl Node {
    pub fn output(&self, output: impl FnOnce(&mut Outbox) + Send + 'static) {
        self.remote.call(|probe, _| probe.outputs.push(Box::new(output)));
    }

    pub fn say(&self, to: NodeId, address: Option<SocketAddr>, message: Message) {
        self.output(move |out| out.messages.push((to, address, message)));
    }

    /// Returns once the turn that yields the event has read all the input that it will.
    pub fn announce(&self, event: Event) {
        let (sender, polled) = mpsc::channel();
        self.output(move |out| {
            out.events.push((Time::ZERO, event));
            sender.send(()).unwrap();
        });
        polled.recv().unwrap();
    }

    pub fn join(&self, incarnation: u32) {
        self.announce(Event::Joined { identity: TIER, incarnation: Incarnation(incarnation) });
    }

    #[track_caller]
    pub fn hear(&self) -> Heard {
        self.heard.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn count(&self, name: &str, reason: Option<&str>) -> u64 {
        let counters = self.remote.counters();
        counters.iter().find(|c| (c.name, c.reason) == (name, reason)).map_or(0, |c| c.value)
    }

    #[track_caller]
    pub fn await_count(&self, name: &str, reason: &str, at_least: u64) {
        let deadline = Instant::now() + TIMEOUT;
        while self.count(name, Some(reason).filter(|reason| !reason.is_empty())) < at_least {
            assert!(Instant::now() < deadline, "{name} {reason}: {:?}", self.remote.counters());
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.remote.stop();
        self.thread.take().map(JoinHandle::join);
    }
}
