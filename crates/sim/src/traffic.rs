//! The hosts at both ends of every connection. They open, talk, answer and close with real packets.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use etherparse::{Icmpv4Type, Ipv4Header, NetSlice, SlicedPacket, TransportSlice};
use ferry_flows::Policy;
use ferry_wire::config::{Connectionless, Edge, FIRST_EPHEMERAL_PORT};
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::tcp::Flags;
use ferry_wire::{Network, Side, SlotId, SwitchId, edge};

use crate::dice::Dice;
use crate::ipv6::{narrow, widen};
use crate::setup::{Setup, VIP};
use crate::wider::Wider;

/// The low half of a client's address, and of a translated connection's server's, is the flow's number.
const TENANTS: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();
const CLIENTS: u32 = Ipv4Addr::new(100, 64, 0, 0).to_bits();
const SERVERS: u32 = Ipv4Addr::new(198, 18, 0, 0).to_bits();
/// But in lopsided traffic every third translated connection has this server, so that a port meets the same remote end again.
const POPULAR: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 18, 255, 255), 443);
/// There, half of all UDP flows have a quiet end, which takes one in so many of its turns.
const QUIET_TURNS: u32 = 12;
const MOST_OPEN: usize = 32;
/// Beside long faults, so many of those are never closed.
const MOST_LASTING: usize = 16;
const DNS_PORT: u16 = 53;
const DNS_BYTES: usize = 17;
/// An echo's identifier stands for its client's port, and this for its server's.
const ECHO_PORT: u16 = 0;
const STAMP_BYTES: usize = size_of::<u32>();
const FLOOD_BYTES: usize = 1300;

pub const CLIENT: usize = 0;
pub const SERVER: usize = 1;

/// What never changes about a connection.
#[derive(Clone, Copy, Debug)]
pub struct Flow {
    pub number: usize,
    pub nat: bool,
    pub tcp: bool,
    pub client: SocketAddrV4,
    /// Which tenant its inside end belongs to, if to any. The default one is 0.
    pub tenant: usize,
    /// Where its client is if it is translated, and its backend if it is balanced.
    inside: Side,
    /// The server or the VIP.
    pub target: SocketAddrV4,
    pub slot: SlotId,
    /// Whether its packets are DNS messages.
    pub is_dns: bool,
}

/// Flows without a handshake that have one timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Udp,
    Query,
    Echo,
    /// Other UDP to the port of DNS, as of a VPN. Either end sends when it likes.
    AtDnsPort,
}

/// A packet on its way to a switch. Its payload begins with its stamp.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub stamp: u32,
    pub flow: Flow,
    /// [`CLIENT`] or [`SERVER`].
    pub from: usize,
    pub flags: Flags,
    /// The sequence number after it.
    pub end: u32,
    pub switch: SwitchId,
}

/// A packet that came out of the tier.
#[derive(Clone, Copy, Debug)]
pub enum Seen {
    Passed {
        stamp: u32,
        side: Side,
        source: SocketAddrV4,
        destination: SocketAddrV4,
    },
    /// A reset or an ICMP error, for one end of a flow.
    Refusal {
        flow: usize,
        to: usize,
        /// Of the packet that it answers, if that was a server's UDP.
        stamp: Option<u32>,
    },
    /// An ICMP error that answers no packet, but says that the tier has ended a flow. Only one for a client shows which.
    Ended(Option<usize>),
    /// One that answers no packet either, but repeats a refusal to this flow's client.
    Repeated(usize),
}

struct Connection {
    flow: Flow,
    /// Where each end's packets enter, or None if they wander.
    switches: [Option<SwitchId>; 2],
    /// The source and the destination of the server's packets, once it has heard from the client.
    back: Option<(SocketAddrV4, SocketAddrV4)>,
    /// Whether each end may send data.
    ready: [bool; 2],
    finished: [bool; 2],
    sequence: [u32; 2],
    acknowledgement: [u32; 2],
    /// How much of its own each end has heard to be acknowledged. It sends no more than a window beyond.
    heard: [u32; 2],
    /// How far the server had got when the client last heard from it.
    acknowledged: u32,
    /// The other end does most of the talking. If that is the server, it takes no notice of errors.
    quiet_end: Option<usize>,
    /// How many turns that end has had.
    quiet_turns: u32,
    /// Its client never closes it.
    lasts: bool,
    /// How many of its packets have yet to reach the other end.
    in_flight: u32,
    /// The next connection between the same two ports.
    successor: Option<usize>,
}

pub struct Traffic {
    dice: Dice,
    policy: Policy,
    edge: Edge,
    tenants: Vec<(u32, Network)>,
    /// For each of those that is folded, the only slots that it can have flows in.
    homes: BTreeMap<usize, Vec<SlotId>>,
    /// Whether some port leads to any one slot in two tenants at once.
    has_twins: bool,
    /// The tenant whose hosts the VIP's backends are.
    vip_tenant: Option<usize>,
    is_vip_ipv6: bool,
    /// The switches that the hosts are routed to.
    pub switches: Vec<SwitchId>,
    busy_slots: Vec<SlotId>,
    lopsided: bool,
    /// Whether some flows are never closed.
    has_lasting_flows: bool,
    retries: bool,
    wider: Vec<Wider>,
    /// What [`Wider::Queries`] sends to port 53.
    pub(crate) at_dns_port: Class,
    connections: Vec<Connection>,
    /// The connections that talk,
    open: Vec<usize>,
    /// and those that seldom do, and never close.
    crowd: Vec<usize>,
    /// While no new connection may open, a surge needs some of the old ones.
    least_open: usize,
    /// For each stamp, the packet, the sequence number after it, and what it acknowledges.
    sent: Vec<(Sent, u32, u32)>,
    /// The flow in which the popular server has acknowledged each number. A reset tells no more than that.
    acknowledged: BTreeMap<u32, usize>,
    /// VXLAN datagrams for the switches.
    pub outgoing: Vec<(Sent, Vec<u8>)>,
    /// All the IP packets that the hosts have sent.
    pub offered: ferry_wire::traffic::Volume,
}

impl Traffic {
    pub fn new(setup: &Setup, dice: Dice) -> Self {
        Self {
            dice,
            policy: Policy::new(&setup.config),
            edge: setup.config.edge.clone(),
            tenants: crate::tenants::all(&setup.config),
            homes: (1..)
                .zip(setup.config.tenants.iter())
                .filter_map(|(at, named)| Some((at, named.tenant.home?.slots(setup.config.slots).collect())))
                .collect(),
            vip_tenant: setup.config.vips.first().and_then(|vip| vip.tenant.as_ref()).map(|name| {
                setup.config.tenants.iter().position(|it| it.name == *name).map_or(0, |at| at + 1)
            }),
            is_vip_ipv6: setup.config.vips.first().is_some_and(|vip| vip.address.is_ipv6()),
            has_twins: setup.has(Wider::Tenants) && !setup.has_few_ports(),
            switches: setup.switches().filter(|id| !setup.idle_switches.contains(&id.0)).collect(),
            busy_slots: setup.busy_slots.clone(),
            lopsided: setup.lopsided,
            has_lasting_flows: setup.has(Wider::LongFaults) || setup.retries || setup.outages,
            retries: setup.retries,
            wider: setup.wider.clone(),
            at_dns_port: Class::AtDnsPort,
            connections: Vec::new(),
            open: Vec::new(),
            crowd: Vec::new(),
            least_open: 0,
            sent: Vec::new(),
            acknowledged: BTreeMap::new(),
            outgoing: Vec::new(),
            offered: Default::default(),
        }
    }

    /// Has some host do something, in one of these slots.
    pub fn stir(&mut self, slots: &[SlotId]) {
        let slot = self.dice.pick(slots);
        match self.pick(|flow| slots.contains(&flow.slot)) {
            _ if !self.crowd.is_empty() && self.dice.percent(20) => {
                let flow = self.dice.pick(&self.crowd);
                self.talk_both_ways(flow);
            }
            Some(flow)
                if (self.dice.percent(7) && self.open.len() > self.least_open
                    || self.open.len() > MOST_OPEN)
                    && !self.connections[flow].lasts =>
            {
                self.close(flow)
            }
            Some(flow) if self.dice.percent(85) => {
                let from = self.dice.pick(&[CLIENT, SERVER]);
                self.take_turn(flow, from);
            }
            _ => self.open_any(slot),
        }
    }

    fn open_any(&mut self, slot: SlotId) {
        let (nat, tcp) = (self.dice.percent(60), self.dice.percent(50));
        let flow = if !tcp && self.wider.contains(&Wider::Queries) && self.dice.percent(60) {
            let class = self.dice.pick(&[self.at_dns_port, self.at_dns_port, Class::Echo]);
            self.ask(slot, class)
        } else if let Some(old) = self.reusable(slot).filter(|_| tcp) {
            self.reuse(old)
        } else {
            self.open(slot, nat, tcp)
        };
        if self.has_lasting_flows {
            let lasting = self.open.iter().filter(|&&flow| self.connections[flow].lasts).count();
            self.connections[flow].lasts = lasting < MOST_LASTING && (!tcp || self.dice.percent(30));
        }
    }

    /// A TCP connection that both ends have closed, and of which no packet is left anywhere.
    fn reusable(&mut self, slot: SlotId) -> Option<usize> {
        let is_over = |it: &Connection| {
            it.flow.slot == slot && it.finished == [true; 2] && it.in_flight == 0 && it.successor.is_none()
        };
        let may_reuse = self.wider.contains(&Wider::ReusedPorts) && self.dice.percent(70);
        may_reuse.then(|| self.connections.iter().rposition(is_over)).flatten()
    }

    /// The new numbers may lie just behind the old ones, or just ahead.
    fn reuse(&mut self, old: usize) -> usize {
        let number = self.connections.len();
        self.connections[old].successor = Some(number);
        let sequence = self.connections[old].sequence.map(|last| {
            let reach = self.dice.pick(&[1 << 8, 1 << 17, 1 << 25, 1 << 32]);
            last.wrapping_add(self.dice.below(reach) as u32).wrapping_sub((reach / 2) as u32)
        });
        let switches = self.connections[old].switches;
        self.begin(Flow { number, ..self.connections[old].flow }, switches, sequence)
    }

    /// Opens a translated flow of this class. Most go to the popular server.
    pub fn ask(&mut self, slot: SlotId, class: Class) -> usize {
        let own = (SERVERS + self.connections.len() as u32).into();
        let server = self.dice.pick(&[*POPULAR.ip(), *POPULAR.ip(), own]);
        let port = match class {
            Class::Udp => POPULAR.port(),
            Class::Query | Class::AtDnsPort => DNS_PORT,
            Class::Echo => ECHO_PORT,
        };
        self.open_to(SocketAddrV4::new(server, port), slot, false, class == Class::Query)
    }

    /// Opens a translated UDP flow.
    pub fn ask_the_popular_server(&mut self, slot: SlotId) -> usize {
        self.open_to(POPULAR, slot, false, false)
    }

    /// Opens a translated TCP connection.
    pub fn call_the_popular_server(&mut self, slot: SlotId) -> usize {
        self.open_to(POPULAR, slot, true, false)
    }

    pub fn stir_anywhere(&mut self) {
        self.stir(&self.busy_slots.clone());
    }

    /// One large packet in a slot.
    pub fn flood(&mut self, slot: SlotId) {
        self.send_payload(slot, FLOOD_BYTES);
    }

    /// One UDP packet in a slot, with a payload of this size.
    pub fn send_payload(&mut self, slot: SlotId, bytes: usize) {
        if let Some(flow) = self.pick(|flow| flow.slot == slot && !flow.tcp) {
            self.send(flow, CLIENT, Flags::default(), bytes);
        }
    }

    /// One small packet of some open flow, which enters at this switch.
    pub fn hum(&mut self, switch: SwitchId) {
        self.least_open = MOST_OPEN / 2;
        let start = self.dice.below(self.open.len().max(1));
        let mut open = self.open[start..].iter().chain(&self.open).copied();
        if let Some(flow) = open.find(|&flow| self.connections[flow].ready[CLIENT]) {
            // A client keeps within its window, and needs an acknowledgement to go on.
            let Connection { flow: Flow { tcp, .. }, sequence, acknowledged, .. } = self.connections[flow];
            let is_full = tcp && sequence[CLIENT].wrapping_sub(acknowledged) > u32::from(u16::MAX / 2);
            self.talk_by_preference(flow, if is_full { SERVER } else { CLIENT }, switch);
        }
    }

    /// The packet enters at this switch, even if the hosts are routed around it.
    pub fn talk_through(&mut self, flow: usize, from: usize, switch: SwitchId) {
        let routed_to = std::mem::replace(&mut self.switches, vec![switch]);
        self.talk_by_preference(flow, from, switch);
        self.switches = routed_to;
    }

    fn talk_by_preference(&mut self, flow: usize, from: usize, switch: SwitchId) {
        let usual = self.connections[flow].switches[from].replace(switch);
        self.talk(flow, from);
        self.connections[flow].switches[from] = usual;
    }

    /// The first packet of a connection whose client never tries again.
    pub fn knock(&mut self, slot: SlotId, tcp: bool, is_answered: bool) {
        let flow = self.open(slot, false, tcp);
        self.connections[flow].quiet_end = (!is_answered).then_some(SERVER);
        self.open.pop();
    }

    /// Changes a record in the crowd's slot, or adds one.
    pub fn jostle(&mut self) {
        match self.dice.percent(90) {
            true => {
                let flow = self.dice.pick(&self.crowd);
                self.talk(flow, CLIENT);
            }
            false => self.stir(&[self.busy_slots[0]]),
        }
    }

    pub fn has_crowd_in(&self, slot: SlotId) -> bool {
        !self.crowd.is_empty() && slot == self.busy_slots[0]
    }

    pub fn add_to_crowd(&mut self) {
        let nat = self.dice.percent(30);
        self.open(self.busy_slots[0], nat, true);
        self.crowd.extend(self.open.pop());
    }

    /// The flows that their hosts have not given up.
    pub fn flows(&self) -> Vec<usize> {
        [&self.open[..], &self.crowd].concat()
    }

    pub fn talk_both_ways(&mut self, flow: usize) {
        self.talk(flow, CLIENT);
        self.talk(flow, SERVER);
    }

    /// Whether a connection's client has had an answer.
    pub fn is_answered(&self, flow: usize) -> bool {
        self.connections[flow].ready[CLIENT]
    }

    fn pick(&mut self, test: impl Fn(&Flow) -> bool) -> Option<usize> {
        let start = self.dice.below(self.open.len().max(1));
        let (before, after) = self.open.split_at(start);
        after.iter().chain(before).copied().find(|&flow| test(&self.connections[flow].flow))
    }

    /// Returns the flow's number.
    pub fn open(&mut self, slot: SlotId, nat: bool, tcp: bool) -> usize {
        let number = self.connections.len();
        let own = SocketAddrV4::new((SERVERS + number as u32).into(), 443);
        let server =
            if (self.lopsided || self.has_twins) && number.is_multiple_of(3) { POPULAR } else { own };
        let has_vip = self.vip_tenant.is_none_or(|tenant| self.has_slot(tenant, slot));
        self.open_to(if nat || !has_vip { server } else { VIP }, slot, tcp, false)
    }

    fn has_slot(&self, tenant: usize, slot: SlotId) -> bool {
        self.homes.get(&tenant).is_none_or(|home| home.contains(&slot))
    }

    fn open_to(&mut self, target: SocketAddrV4, slot: SlotId, tcp: bool, is_dns: bool) -> usize {
        let (number, nat) = (self.connections.len(), target != VIP);
        let host = |network: u32, port| SocketAddrV4::new((network + number as u32).into(), port);
        let has_twin = self.has_twins && target.ip() == POPULAR.ip() && self.has_slot(1, slot);
        let tenant = if has_twin { 1 } else { number / 3 % self.tenants.len() };
        let tenant = if self.has_slot(tenant, slot) { tenant } else { 0 };
        // A switch drops a backend's packet as forged unless a route leads to its source.
        let has_route =
            self.edge.routes.iter().any(|it| {
                it.side == Side::Backends && it.prefix.contains(&IpAddr::V4(*host(TENANTS, 0).ip()))
            });
        let is_from_backend =
            self.wider.contains(&Wider::Tenants) && has_route && !has_twin && number % 7 == 5;
        let (inside, tenant, first_port) = match self.vip_tenant {
            _ if nat && is_from_backend => (Side::Backends, tenant, FIRST_EPHEMERAL_PORT),
            _ if nat => (Side::Tenants, tenant, 1),
            Some(tenant) => (Side::Tenants, tenant, 1),
            None => (Side::Backends, tenant, 1),
        };
        let flow = |port| Flow {
            inside,
            tenant,
            number,
            nat,
            tcp,
            client: host(if nat { TENANTS } else { CLIENTS }, port),
            target,
            slot,
            is_dns,
        };
        let mut probe = Vec::new();
        let lands = |flow: &Flow| {
            let transport = flow.transport(CLIENT, Flags::SYN, 0, 0);
            probe.clear();
            let [source, destination] = self.on_the_wire(flow, [flow.client, target]);
            IpPacket { source, destination, transport, payload: &[] }.write(&mut probe);
            let mut tenants = self.tenants[tenant..=tenant + usize::from(has_twin)].iter();
            tenants.all(|&(_, network)| {
                let side = flow.side_of(CLIENT);
                self.policy.steer(if side == Side::Tenants { network } else { side.into() }, &probe)
                    == Ok(slot)
            })
        };
        let flow = (first_port..=u16::MAX).map(flow).find(lands).expect("some port leads to every slot");
        let switches = [(); 2].map(|()| self.dice.percent(80).then(|| self.any_switch()));
        let sequence = [0; 2].map(|_| self.dice.any() as u32);
        self.begin(flow, switches, sequence);
        if has_twin {
            let sequence = [0; 2].map(|_| self.dice.any() as u32);
            self.begin(Flow { number: number + 1, tenant: tenant + 1, ..flow }, switches, sequence);
        }
        number
    }

    fn begin(&mut self, flow: Flow, switches: [Option<SwitchId>; 2], sequence: [u32; 2]) -> usize {
        let (Flow { number, tcp, .. }, ready, finished) = (flow, [false; 2], [false; 2]);
        let is_lopsided = self.lopsided && !tcp || flow.class() != Class::Udp;
        self.connections.push(Connection {
            flow,
            switches,
            back: None,
            ready,
            finished,
            sequence,
            acknowledgement: [0; 2],
            heard: sequence,
            acknowledged: sequence[CLIENT],
            quiet_end: [Some(CLIENT), None, Some(SERVER), None][number % 4].filter(|_| is_lopsided),
            quiet_turns: 0,
            lasts: false,
            in_flight: 0,
            successor: None,
        });
        self.open.push(number);
        self.talk(number, CLIENT);
        number
    }

    fn any_switch(&mut self) -> SwitchId {
        self.dice.pick(&self.switches)
    }

    fn take_turn(&mut self, flow: usize, from: usize) {
        let connection = &mut self.connections[flow];
        let is_quiet = connection.quiet_end == Some(from) && connection.ready[from];
        connection.quiet_turns += u32::from(is_quiet);
        if !is_quiet || connection.quiet_turns.is_multiple_of(QUIET_TURNS) {
            self.talk(flow, from);
        }
    }

    /// A client that has had no answer opens again.
    pub fn talk(&mut self, flow: usize, from: usize) {
        match (self.connections[flow].ready[from], from) {
            (true, _) => self.send(flow, from, Flags::ACK, STAMP_BYTES),
            (false, CLIENT) => self.send(flow, from, Flags::SYN, STAMP_BYTES),
            (false, _) => {}
        }
    }

    /// A UDP flow, or one that never opened, just falls silent.
    pub fn close(&mut self, flow: usize) {
        self.open.retain(|&open| open != flow);
        let connection = &self.connections[flow];
        if connection.flow.tcp && connection.ready[CLIENT] {
            self.send(flow, CLIENT, Flags::FIN | Flags::ACK, STAMP_BYTES);
        }
    }

    fn send(&mut self, flow: usize, from: usize, flags: Flags, bytes: usize) {
        let usual = self.connections[flow].switches[from].filter(|id| self.switches.contains(id));
        let switch = usual.unwrap_or_else(|| self.any_switch());
        let vni = self.vni_of(&self.connections[flow].flow, from);
        let connection = &mut self.connections[flow];
        let flow = connection.flow;
        let ends = if from == CLIENT { Some((flow.client, flow.target)) } else { connection.back };
        let Some((source, destination)) = ends else { return };

        // A SYN has the numbers just before the data, however often it is sent.
        let length = bytes as u32 + u32::from(flags.any(Flags::SYN | Flags::FIN));
        // With its window full, an end sends its last numbers again.
        let unheard = connection.sequence[from].wrapping_sub(connection.heard[from]);
        let fits = flags.any(Flags::FIN) || unheard + length <= u16::MAX.into();
        if !flags.any(Flags::SYN) && !connection.finished[from] && fits {
            connection.sequence[from] = connection.sequence[from].wrapping_add(length);
        }
        // Nothing may follow a FIN, so a later stamp takes the place of the last data.
        let end = connection.sequence[from].wrapping_sub(connection.finished[from].into());
        connection.finished[from] |= flags.any(Flags::FIN);
        let transport =
            flow.transport(from, flags, end.wrapping_sub(length), connection.acknowledgement[from]);

        let sent = Sent { stamp: self.sent.len() as u32, flow, from, flags, end, switch };
        let mut payload = vec![0; bytes];
        payload[..STAMP_BYTES].copy_from_slice(&sent.stamp.to_be_bytes());
        if flow.is_dns {
            payload.splice(..0, dns_message(flow.number as u16, from == SERVER));
        }
        let [source, destination] = self.on_the_wire(&flow, [source, destination]);
        let connection = &mut self.connections[flow.number];
        let mut packet = IpPacket { source, destination, transport, payload: &payload }.to_vec();
        if from == SERVER && !flow.tcp && source.is_ipv4() {
            set_identification(&mut packet, sent.stamp as u16);
        } else if source == POPULAR.into() {
            self.acknowledged.insert(connection.acknowledgement[from], flow.number);
        }
        let mut datagram = Vec::with_capacity(edge::VXLAN_OVERHEAD + packet.len());
        edge::write_vxlan(&mut datagram, vni, [2; 6], &packet);
        connection.in_flight += 1;
        self.offered.packets += 1;
        self.offered.bytes += packet.len() as u64;
        self.sent.push((sent, end, connection.acknowledgement[from]));
        self.outgoing.push((sent, datagram));
    }

    fn on_the_wire(&self, flow: &Flow, ends: [SocketAddrV4; 2]) -> [SocketAddr; 2] {
        ends.map(SocketAddr::V4)
            .map(|end| if self.is_vip_ipv6 && !flow.nat { (widen(end.ip()), end.port()).into() } else { end })
    }

    fn vni_of(&self, flow: &Flow, end: usize) -> u32 {
        match flow.side_of(end) {
            Side::Tenants => self.tenants[flow.tenant].0,
            side => self.edge.vni(side),
        }
    }

    /// Reads a packet with a parser that is not the tier's. None if it is of no flow, or has reached another tenant than its flow's.
    pub fn read(&self, vni: u32, packet: &[u8]) -> Option<Seen> {
        let sliced = SlicedPacket::from_ip(packet).ok()?;
        let (source, destination) = match sliced.net.as_ref()? {
            NetSlice::Ipv4(ip) => (ip.header().source_addr(), ip.header().destination_addr()),
            NetSlice::Ipv6(ip) if has_right_checksum(ip) => {
                (narrow(ip.header().source_addr().into())?, narrow(ip.header().destination_addr().into())?)
            }
            _ => return None,
        };
        // Every packet of ours has a stamp, so an error that quotes one with no payload answers none.
        let is_unprompted = match &sliced.transport {
            Some(TransportSlice::Icmpv4(error)) if error.type_u8() == 3 => {
                Ipv4Header::from_slice(error.payload()).is_ok_and(|it| it.0.payload_len() == Ok(8))
            }
            Some(TransportSlice::Icmpv6(error)) if error.type_u8() == 1 => {
                error.payload().get(4..6) == Some(&[0, 8])
            }
            _ => false,
        };
        let is_repeat = match &sliced.transport {
            Some(TransportSlice::Icmpv4(error)) => is_unprompted && error.code_u8() == 13,
            Some(TransportSlice::Icmpv6(error)) => is_unprompted && error.code_u8() == 1,
            _ => false,
        };
        if is_unprompted && !matches!(destination.to_bits() & !0xFFFF, TENANTS | CLIENTS) {
            return Some(Seen::Ended(None));
        }
        let (source_port, destination_port, payload) = match sliced.transport? {
            TransportSlice::Tcp(tcp) if !tcp.rst() => {
                (tcp.source_port(), tcp.destination_port(), tcp.payload())
            }
            TransportSlice::Udp(udp) => {
                (udp.source_port(), udp.destination_port(), udp.slice().get(stamp_offset(udp.slice())..)?)
            }
            TransportSlice::Icmpv4(icmp) if let Icmpv4Type::EchoRequest(echo) = icmp.icmp_type() => {
                (echo.id, ECHO_PORT, icmp.payload())
            }
            TransportSlice::Icmpv4(icmp) if let Icmpv4Type::EchoReply(echo) = icmp.icmp_type() => {
                (ECHO_PORT, echo.id, icmp.payload())
            }
            TransportSlice::Tcp(reset) if destination == *POPULAR.ip() => {
                let flow = *self.acknowledged.get(&reset.sequence_number())?;
                return Some(Seen::Refusal { flow, to: SERVER, stamp: None });
            }
            TransportSlice::Icmpv6(error) if destination.to_bits() & !0xFFFF != CLIENTS => {
                let Sent { stamp, flow, .. } = self.sent.get(stamp_of(error.payload()) as usize)?.0;
                return Some(Seen::Refusal { flow: flow.number, to: SERVER, stamp: Some(stamp) });
            }
            TransportSlice::Icmpv4(error)
                if !matches!(destination.to_bits() & !0xFFFF, TENANTS | CLIENTS) =>
            {
                let quoted = Ipv4Header::from_slice(error.payload()).ok()?.0;
                let mut alike = self.sent.iter().skip(quoted.identification.into()).step_by(1 << 16);
                // The identification wraps while a packet waits in a silent switch.
                let is_of = |flow: Flow| match flow.nat {
                    true => flow.target.ip().octets() == quoted.source,
                    false => flow.client.ip().octets() == quoted.destination,
                };
                let (sent, ..) =
                    alike.rfind(|(sent, ..)| sent.from == SERVER && !sent.flow.tcp && is_of(sent.flow))?;
                return Some(Seen::Refusal { flow: sent.flow.number, to: SERVER, stamp: Some(sent.stamp) });
            }
            _ => {
                let (named, to) = match destination.to_bits() & !0xFFFF {
                    TENANTS | CLIENTS => (destination, CLIENT),
                    SERVERS => (destination, SERVER),
                    _ => (source, SERVER),
                };
                let first = self.connections.get(named.to_bits() as usize & 0xFFFF)?.flow;
                let twins = self.connections[first.number..].iter().take(2).map(|it| it.flow);
                let first = twins
                    .filter(|it| it.client == first.client)
                    .find(|it| self.vni_of(it, to) == vni)?
                    .number;
                let flow = std::iter::successors(Some(first), |&it| self.connections[it].successor).last()?;
                return Some(match is_unprompted {
                    true if is_repeat => Seen::Repeated(flow),
                    true => Seen::Ended(Some(flow)),
                    false => Seen::Refusal { flow, to, stamp: None },
                });
            }
        };
        let Sent { stamp, flow, .. } = self.sent.get(u32::from_be_bytes(*payload.first_chunk()?) as usize)?.0;
        let own = (vni == self.tenants[flow.tenant].0).then_some(Side::Tenants);
        Some(Seen::Passed {
            stamp,
            side: own.or(self.edge.side(vni).filter(|&side| side != Side::Tenants))?,
            source: SocketAddrV4::new(source, source_port),
            destination: SocketAddrV4::new(destination, destination_port),
        })
    }

    pub fn receive(&mut self, seen: Seen) {
        match seen {
            Seen::Refusal { flow, to: SERVER, .. } if self.connections[flow].quiet_end == Some(CLIENT) => {}
            Seen::Refusal { flow, .. } if self.retries && !self.connections[flow].flow.tcp => {}
            // Some hosts take no notice, which is how a flow could come to be remapped.
            Seen::Refusal { flow, .. } if self.dice.percent(50) => self.open.retain(|&open| open != flow),
            Seen::Refusal { .. } | Seen::Ended(_) | Seen::Repeated(_) => {}
            Seen::Passed { stamp, source, destination, .. } => {
                let (sent @ Sent { flow, from, flags, .. }, end, acknowledges) = self.sent[stamp as usize];
                let (connection, to) = (&mut self.connections[flow.number], from ^ 1);
                connection.in_flight = connection.in_flight.saturating_sub(1);
                let first = !connection.ready[to];
                if first || end.wrapping_sub(connection.acknowledgement[to]).cast_signed() > 0 {
                    connection.acknowledgement[to] = end;
                }
                let unheard = connection.sequence[to].wrapping_sub(connection.heard[to]);
                if flags.any(Flags::ACK) && acknowledges.wrapping_sub(connection.heard[to]) <= unheard {
                    connection.heard[to] = acknowledges;
                }
                if to == CLIENT {
                    connection.acknowledged = connection.acknowledgement[SERVER];
                }
                if to == SERVER {
                    connection.back = Some((destination, source));
                }
                connection.ready[to] |= !sent.opens();
                let answer = match to {
                    SERVER if flow.tcp && connection.quiet_end == Some(SERVER) => return,
                    SERVER if sent.opens() => Flags::SYN | Flags::ACK,
                    SERVER if flags.any(Flags::FIN) && !connection.finished[to] => Flags::FIN | Flags::ACK,
                    _ if first || flags.any(Flags::FIN) => Flags::ACK,
                    _ => return,
                };
                self.send(flow.number, to, answer, STAMP_BYTES);
            }
        }
    }
}

fn has_right_checksum(ip: &etherparse::Ipv6Slice) -> bool {
    let (header, payload) = (ip.header(), ip.payload());
    let sum = etherparse::checksum::Sum16BitWords::new()
        .add_16bytes(header.source())
        .add_16bytes(header.destination());
    let sum =
        sum.add_2bytes([0, payload.ip_number.0]).add_2bytes((payload.payload.len() as u16).to_be_bytes());
    sum.add_slice(payload.payload).ones_complement() == 0
}

/// An ICMP error quotes too little to have the stamp, but it has this.
fn set_identification(packet: &mut [u8], identification: u16) {
    let header = Ipv4Header { identification, ..Ipv4Header::from_slice(packet).expect("it is ours").0 };
    header.write(&mut &mut packet[..]).expect("it was there before");
}

impl Sent {
    pub fn opens(&self) -> bool {
        self.flow.tcp && self.flags == Flags::SYN
    }
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Udp, Self::Query, Self::Echo, Self::AtDnsPort];

    pub fn timeout(self, timeouts: Connectionless) -> Duration {
        match self {
            Self::Udp => timeouts.udp,
            Self::Query => timeouts.dns_ntp,
            Self::Echo => timeouts.icmp,
            Self::AtDnsPort => timeouts.udp.max(timeouts.dns_ntp),
        }
    }
}

impl Flow {
    /// Whether the two are of one port of one host. The same address in another tenant is another host.
    pub fn has_client_of(&self, other: &Self) -> bool {
        (self.tenant, self.client) == (other.tenant, other.client)
    }

    /// Says nothing of TCP.
    pub fn class(&self) -> Class {
        match self.target.port() {
            DNS_PORT if self.is_dns => Class::Query,
            DNS_PORT => Class::AtDnsPort,
            ECHO_PORT => Class::Echo,
            _ => Class::Udp,
        }
    }

    pub fn side_of(&self, end: usize) -> Side {
        if self.nat == (end == CLIENT) { self.inside } else { Side::Outside }
    }

    fn transport(&self, from: usize, flags: Flags, sequence: u32, acknowledgement: u32) -> Transport {
        match self.tcp {
            true => Transport::Tcp { flags, sequence, acknowledgement, window: u16::MAX, window_scale: None },
            false if self.class() != Class::Echo => Transport::Udp,
            false if from == CLIENT => Transport::EchoRequest,
            false => Transport::EchoReply,
        }
    }
}

/// A question for the root's address, or the answer to it.
fn dns_message(id: u16, is_answer: bool) -> [u8; DNS_BYTES] {
    let [high, low] = id.to_be_bytes();
    [high, low, u8::from(is_answer) << 7, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1]
}

/// In a UDP datagram. That of a query or its answer comes after the DNS message.
fn stamp_offset(datagram: &[u8]) -> usize {
    let is_dns = datagram.get(8 + STAMP_BYTES..8 + DNS_BYTES) == Some(&dns_message(0, false)[STAMP_BYTES..]);
    8 + if is_dns { DNS_BYTES } else { 0 }
}

/// The stamp of a packet that a host has sent, of which the end may be missing.
pub fn stamp_of(packet: &[u8]) -> u32 {
    let (protocol, rest) =
        if packet[0] >> 4 == 6 { (packet[6], &packet[40..]) } else { (packet[9], &packet[20..]) };
    let transport_bytes = match protocol {
        6 => usize::from(rest[12] >> 4) * 4,
        17 => stamp_offset(rest),
        _ => 8,
    };
    u32::from_be_bytes(*rest[transport_bytes..].first_chunk().expect("every payload begins with one"))
}
