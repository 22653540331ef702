//! The tier that the machines under test believe themselves to be in.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use ferry_protocol::{ClusterState, Coordinator, Machine, Outbox};
use ferry_wire::log::{Move, Record};
use ferry_wire::message::{Message, News, Order, Reach, Report};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::table::{Applicant, RoutingTable};
use ferry_wire::witness::{Memory, Store, Stored};
use ferry_wire::{
    Config, ConfigFile, CoordinatorId, Epoch, InstanceId, NodeId, Owner, Peer, SlotId, SwitchId, Time,
    WorkerId,
};

pub const A: WorkerId = WorkerId::new(InstanceId(0), 0);
pub const B: WorkerId = WorkerId::new(InstanceId(1), 0);
pub const C: WorkerId = WorkerId::new(InstanceId(2), 0);
pub const SWITCHES: [SwitchId; 3] = [SwitchId(0), SwitchId(1), SwitchId(2)];
pub const SLOTS: [SlotId; 4] = [SlotId(0), SlotId(1), SlotId(2), SlotId(3)];
/// The one that moves.
pub const SLOT: SlotId = SLOTS[0];
pub const LEASE: Duration = ms(2000);
pub const ROUTE: &str = "[[edge.routes]]
    side = 'outside'\nprefix = '0.0.0.0/0'\nvia = ['127.0.0.1:4789']\nmac = '02:00:00:00:00:01'";

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The defaults, but for these lines of a configuration file.
pub fn config(lines: &str) -> Config {
    let mut file: ConfigFile = toml::from_str(&format!("slots = {}\n{lines}", SLOTS.len())).unwrap();
    // A test may have smaller buffers than a file may, so as to fill them quickly.
    let limits = std::mem::take(&mut file.limits);
    Config { limits, ..file.resolve([1, 2]).unwrap() }
}

pub fn address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

/// A new nonce makes a new life.
pub fn applicant(nonce: u64) -> Applicant {
    Applicant { nonce, process: 0, address: address(1), threads: 1, formats: ferry_flows::FORMATS }
}

/// A tenant's packet, which opens a flow or belongs to it.
pub fn packet() -> Vec<u8> {
    packet_from(1000)
}

pub fn packet_from(port: u16) -> Vec<u8> {
    let (source, destination) =
        (SocketAddrV4::new([10, 0, 0, 1].into(), port), "192.0.2.1:443".parse().unwrap());
    Packet { source, destination, transport: Transport::Udp, payload: &[0; 200] }.to_vec()
}

pub fn counter(machine: &impl Machine, name: &str) -> u64 {
    machine.counters().iter().find(|counter| counter.name == name).expect(name).value
}

pub struct Tier {
    pub cluster: ClusterState,
    pub now: Time,
}

impl Tier {
    /// Three switches and three workers have joined, and A has every slot.
    pub fn new(lines: &str) -> Self {
        let mut tier = Self {
            cluster: ClusterState::founded(1, config(lines), Some(ferry_wire::VERSION)),
            now: Time::ZERO + ms(60_000),
        };
        for node in [SWITCHES.map(NodeId::Switch), [A, B, C].map(NodeId::Worker)].concat() {
            tier.log(Record::Joined { node, applicant: applicant(0) });
        }
        tier.log(Record::VotersProposed { switches: SWITCHES.into() });
        tier.log(Record::VotersAdopted);
        tier.inherit(A, RoutingTable::FIRST_EPOCH, &SLOTS);
        tier
    }

    pub fn log(&mut self, record: Record) {
        self.cluster.apply(&record, 0);
    }

    pub fn inherit(&mut self, successor: WorkerId, epoch: Epoch, slots: &[SlotId]) {
        self.log(Record::Inherited { epoch, successor: self.owner(successor), slots: slots.into() });
    }

    pub fn life(&self, node: NodeId) -> Peer {
        Peer { node, incarnation: self.cluster.table.members[&node].incarnation }
    }

    pub fn owner(&self, worker: WorkerId) -> Owner {
        self.life(NodeId::Worker(worker)).owner().unwrap()
    }

    /// Of [`SLOT`], from A to B.
    pub fn a_move(&self, epoch: u32) -> Move {
        Move { epoch: Epoch(epoch), source: self.owner(A), destination: self.owner(B), slots: vec![SLOT] }
    }

    pub fn table(&self) -> Order {
        Order::RoutingTable(Box::new(self.cluster.table.clone()))
    }

    /// The report of a worker that has this table and a lease.
    pub fn worker_news(&self) -> News {
        let RoutingTable { version, digest, .. } = self.cluster.table;
        News::Worker {
            ready: Default::default(),
            version,
            digest,
            asked_at: self.now,
            leased: true,
            reach: Reach { switches: SWITCHES.len() as u16, ..Reach::default() },
        }
    }

    /// The report of a switch that has this table, gives no age for any fence, and has lost these workers.
    pub fn switch_news(&self, silent: &[Owner]) -> News {
        let RoutingTable { version, digest, .. } = self.cluster.table;
        News::Switch {
            formats: None,
            is_disk_stalled: false,
            version,
            digest,
            awaited: Vec::new(),
            silent: silent.into(),
            fences: Vec::new(),
            departure: None,
            saved: version,
            life: Default::default(),
        }
    }

    pub fn order(&self, machine: &mut impl Machine, order: Order) -> Outbox {
        let message = Message::Order(self.cluster.table.identity, order);
        machine.handle_message(self.now, NodeId::Coordinator(CoordinatorId(0)), message);
        self.poll(machine)
    }

    /// The same as [`Self::poll`], with witnesses that vouch for the log when a new leader asks them to.
    pub fn poll_coordinator(&self, coordinator: &mut Coordinator) -> Outbox {
        let out = self.poll(coordinator);
        for (to, _, message) in &out.messages {
            if let Message::Order(of, Order::Store(Store { token, is_in_doubt: true, .. })) = *message {
                let (memory, Applicant { process, address, .. }) =
                    (Memory::At(Default::default()), applicant(0));
                let stored =
                    Stored { token, memory, is_synced: false, process, address, is_vouched: true, newest: 0 };
                coordinator.handle_message(self.now, *to, Message::Report(of, Report::Stored(stored)));
            }
        }
        out
    }

    pub fn poll(&self, machine: &mut impl Machine) -> Outbox {
        let mut out = Outbox::default();
        machine.poll(self.now, &mut out);
        out
    }
}
