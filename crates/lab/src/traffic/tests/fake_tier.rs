//! A small, slow and right tier, into which a test can plant defects. It panics if the endpoints
//! break the rules of TCP.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddrV4;

use etherparse::{
    Icmpv4Type, Ipv4Header, PacketBuilder, PacketHeaders, TcpHeader, TcpOptionElement, TransportHeader,
    icmpv4,
};
use ferry_wire::config::{FIRST_PORT, PORTS_PER_ADDRESS};
use ferry_wire::{Config, Side, SlotId, Time};

use crate::check::{Layout, Protocol, Service, ShardId, Tuple};

/// A packet taken apart. Putting it together makes its checksums right.
#[derive(Clone, Debug)]
pub struct Parts {
    pub side: Side,
    pub ip: Ipv4Header,
    pub transport: TransportHeader,
    pub payload: Vec<u8>,
}

impl Parts {
    pub fn parse(side: Side, bytes: &[u8]) -> Self {
        let parsed = PacketHeaders::from_ip_slice(bytes).unwrap();
        let ip = parsed.net.as_ref().unwrap().ipv4_ref().unwrap().0.clone();
        Self { side, ip, payload: parsed.payload.slice().to_vec(), transport: parsed.transport.unwrap() }
    }

    pub fn bytes(&self) -> Vec<u8> {
        let (mut bytes, mut transport) = (Vec::new(), self.transport.clone());
        transport.update_checksum_ipv4(&self.ip, &self.payload).unwrap();
        self.ip.write(&mut bytes).unwrap();
        transport.write(&mut bytes).unwrap();
        [bytes, self.payload.clone()].concat()
    }

    pub fn tcp(&self) -> Option<&TcpHeader> {
        if let TransportHeader::Tcp(tcp) = &self.transport { Some(tcp) } else { None }
    }

    /// The source and the destination.
    pub fn ends(&self) -> [SocketAddrV4; 2] {
        let (source, destination) = match &self.transport {
            TransportHeader::Tcp(tcp) => (tcp.source_port, tcp.destination_port),
            TransportHeader::Udp(udp) => (udp.source_port, udp.destination_port),
            _ => (0, 0),
        };
        [
            SocketAddrV4::new(self.ip.source.into(), source),
            SocketAddrV4::new(self.ip.destination.into(), destination),
        ]
    }

    pub fn readdress(&mut self, [source, destination]: [SocketAddrV4; 2]) {
        (self.ip.source, self.ip.destination) = (source.ip().octets(), destination.ip().octets());
        let ports = (source.port(), destination.port());
        match &mut self.transport {
            TransportHeader::Tcp(tcp) => (tcp.source_port, tcp.destination_port) = ports,
            TransportHeader::Udp(udp) => (udp.source_port, udp.destination_port) = ports,
            _ => {}
        }
    }

    pub fn refusal(&self) -> Self {
        let ([source, destination], mut bytes) = (self.ends(), Vec::new());
        let back = PacketBuilder::ipv4(self.ip.destination, self.ip.source, 64);
        let prohibited = Icmpv4Type::DestinationUnreachable(icmpv4::DestUnreachableHeader::FilterProhibited);
        match self.tcp() {
            Some(_) => {
                back.tcp(destination.port(), source.port(), 0, 0).rst().write(&mut bytes, &[]).unwrap()
            }
            None => back.icmpv4(prohibited).write(&mut bytes, &self.bytes()[..28]).unwrap(),
        }
        Self::parse(self.side, &bytes)
    }
}

pub struct FakeTier {
    pub config: Config,
    pub max_flows: usize,
    /// Like a successor: takes no UDP and hands out no ports.
    pub wary: bool,
    /// Whether the port of a UDP flow that has timed out is kept from that flow's remote end, for good.
    pub holds_down_udp: bool,
    pub flows: HashMap<SocketAddrV4, Record>,
    clients_by_port: HashMap<SocketAddrV4, SocketAddrV4>,
    used_for_udp: HashSet<[SocketAddrV4; 2]>,
    layout: Layout,
    picks: usize,
}

pub struct Record {
    pub tuple: Tuple,
    pub mapping: SocketAddrV4,
    pub slot: SlotId,
    pub opened: Time,
    pub expires: Time,
    pub packets: u64,
    senders: [Sender; 2],
}

#[derive(Default)]
struct Sender {
    end: Option<u32>,
    limit: Option<u32>,
    scale: u8,
    finished: bool,
}

impl FakeTier {
    pub fn new(config: &Config) -> Self {
        let layout = Layout::new(config, ShardId { index: 0, count: 1 });
        let (flows, clients_by_port) = Default::default();
        Self {
            config: config.clone(),
            max_flows: usize::MAX,
            wary: false,
            holds_down_udp: true,
            used_for_udp: HashSet::new(),
            flows,
            clients_by_port,
            layout,
            picks: 0,
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.flows.retain(|_, flow| now < flow.expires);
        self.clients_by_port.retain(|_, client| self.flows.contains_key(client));
    }

    /// The slot of a packet, and what comes out for it.
    pub fn process(&mut self, mut packet: Parts, now: Time) -> (SlotId, Parts) {
        let [source, destination] = packet.ends();
        let protocol = if packet.tcp().is_some() { Protocol::Tcp } else { Protocol::Udp };
        let tuple = |service, client| Tuple { service, protocol, client, remote: destination };
        let port_slot = self.layout.slot_of_port(destination);
        let (tuple, is_reply) = match packet.side {
            Side::Tenants => (tuple(Service::Nat, source), false),
            Side::Backends => (tuple(Service::Balancer, destination), true),
            Side::Outside if port_slot.is_none() => (tuple(Service::Balancer, source), false),
            Side::Outside => {
                (tuple(Service::Nat, *self.clients_by_port.get(&destination).unwrap_or(&source)), true)
            }
        };
        let slot = port_slot.unwrap_or_else(|| self.layout.slot(&tuple));
        if !is_reply && !self.flows.contains_key(&tuple.client) && packet.tcp().is_none_or(|tcp| tcp.syn) {
            self.open(tuple, slot, now);
        }
        let answers = |flow: &&mut Record| {
            port_slot.is_none() || (flow.tuple.remote, flow.tuple.protocol) == (source, protocol)
        };
        let Some(flow) = self.flows.get_mut(&tuple.client).filter(answers) else {
            return (slot, packet.refusal());
        };
        // It is of an old connection that had this port.
        if is_reply && packet.tcp().is_some_and(|tcp| !tcp.syn) && flow.senders[1].end.is_none() {
            return (slot, packet.refusal());
        }
        flow.packets += 1;
        match packet.tcp() {
            Some(tcp) if flow.track(tcp, packet.payload.len() as u32, is_reply) => {
                flow.expires = flow.expires.min(now + self.config.timeouts.port_hold_down);
            }
            None => flow.expires = now + self.config.timeouts.udp,
            _ => {}
        }
        let Tuple { service, client, remote, .. } = flow.tuple;
        let (side, ends) = match (service, is_reply) {
            (Service::Nat, false) => (Side::Outside, [flow.mapping, remote]),
            (Service::Nat, true) => (Side::Tenants, [remote, client]),
            (Service::Balancer, false) => (Side::Backends, [client, flow.mapping]),
            (Service::Balancer, true) => (Side::Outside, [remote, client]),
        };
        packet.readdress(ends);
        (packet.side, packet.ip.time_to_live) = (side, packet.ip.time_to_live - 1);
        (slot, packet)
    }

    fn open(&mut self, tuple: Tuple, slot: SlotId, now: Time) {
        let risky = tuple.protocol == Protocol::Udp || tuple.service == Service::Nat;
        if self.flows.len() >= self.max_flows || (self.wary && risky) {
            return;
        }
        self.picks += 1;
        let holds_down = self.holds_down_udp && tuple.protocol == Protocol::Udp;
        let mapping = match self.config.vips.iter().find(|vip| vip.address == tuple.remote.into()) {
            Some(vip) => {
                crate::traffic::addresses::ipv4(vip.backends[self.picks % vip.backends.len()].address)
            }
            // The lowest free port, so that ports are used again as early as they may be.
            None => (slot.0..PORTS_PER_ADDRESS)
                .step_by(self.config.slots as usize)
                .map(|number| SocketAddrV4::new(self.config.public[0].address, FIRST_PORT + number as u16))
                .filter(|public| !self.clients_by_port.contains_key(public))
                .find(|&public| !holds_down || self.used_for_udp.insert([public, tuple.remote]))
                .inspect(|&public| _ = self.clients_by_port.insert(public, tuple.client))
                .unwrap(),
        };
        let senders = Default::default();
        let record = Record { tuple, mapping, slot, opened: now, expires: Time::NEVER, packets: 0, senders };
        self.flows.insert(tuple.client, record);
    }
}

impl Record {
    /// True if the connection is now closed.
    fn track(&mut self, tcp: &TcpHeader, payload_bytes: u32, is_reply: bool) -> bool {
        let beyond = |one: u32, other: u32| one.wrapping_sub(other).cast_signed() > 0;
        let [sender, receiver] =
            self.senders.get_disjoint_mut([is_reply, !is_reply].map(usize::from)).unwrap();
        let end = tcp.sequence_number.wrapping_add(payload_bytes + u32::from(tcp.syn || tcp.fin));
        if tcp.syn {
            let scale = |option| {
                if let Ok(TcpOptionElement::WindowScale(scale)) = option { Some(scale) } else { None }
            };
            sender.scale = tcp.options_iterator().find_map(scale).expect("a SYN offers a window scale");
        } else {
            assert!(
                !beyond(end, sender.limit.expect("the handshake came first")),
                "beyond the window: {tcp:?}"
            );
        }
        sender.end = Some(sender.end.filter(|&highest| beyond(highest, end)).unwrap_or(end));
        sender.finished |= tcp.fin;
        assert_eq!(tcp.ack, !tcp.syn || is_reply);
        if tcp.ack {
            assert!(
                !beyond(tcp.acknowledgment_number, receiver.end.unwrap()),
                "acknowledges too much: {tcp:?}"
            );
            let window = u32::from(tcp.window_size) << if tcp.syn { 0 } else { sender.scale };
            let limit = tcp.acknowledgment_number.wrapping_add(window);
            receiver.limit = Some(receiver.limit.filter(|&old| beyond(old, limit)).unwrap_or(limit));
        }
        tcp.rst || (sender.finished && receiver.finished)
    }
}
