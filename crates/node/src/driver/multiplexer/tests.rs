use std::net::SocketAddr;

use ferry_protocol::{Counter, Datagrams, Machine, Outbox};
use ferry_wire::datagram::{Demand, Header, Strain};
use ferry_wire::message::Message;
use ferry_wire::{Identity, Incarnation, NodeId, Peer, SwitchId, Time, WorkerId};
use rand::prelude::*;

use super::client::{PATIENCE, RETRY_AFTER};
use super::format::Stream;
use super::*;
use crate::driver::Sockets;
use crate::keys::FabricSecrets;
use crate::sys::{self, Inbox};

const LOOPBACK: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);
const ROOM: usize = 1472;

fn ms(ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(ms)
}

#[test]
fn a_stream_keeps_order_fits_its_path_and_pads_by_a_quarter_at_most() {
    let random = &mut SmallRng::seed_from_u64(1);
    for longest in [100, 700, ROOM] {
        let sizes = (0..200).map(|_| random.random_range(1..=longest)).chain(ROOM - 4..=ROOM);
        let sealed: Vec<_> = (0..).zip(sizes).map(|(number, bytes): (u8, _)| vec![number; bytes]).collect();
        let mut stream = Stream::default();
        sealed.iter().for_each(|it| stream.add(ROOM, it));
        let mut read = Vec::new();
        for mut datagram in stream.datagrams().map(<[u8]>::to_vec) {
            let (bytes, parts) = (datagram.len(), Vec::from_iter(parts(&mut datagram).map(|it| it.to_vec())));
            let used: usize = parts.iter().map(|it| it.len() + 2).sum();
            assert!(
                bytes <= ROOM.min(1 + used + ROOM / 4)
                    && (bytes == ROOM || bytes < ROOM * 3 / 4 || bytes <= used + 1)
            );
            read.extend(parts);
        }
        assert_eq!(read, sealed);
    }
}

#[test]
fn a_datagram_that_is_cut_short_yields_what_it_still_has() {
    let mut stream = Stream::default();
    [b"one", b"two"].into_iter().for_each(|it| stream.add(ROOM, it));
    let whole = stream.datagrams().next().unwrap();
    let read =
        |bytes: usize| Vec::from_iter(parts(&mut whole[..bytes].to_vec()).map(|it| it.to_vec())).join(&b'+');
    let read = [0, 1, 2, 5, 6, 7, 10, 11].map(|bytes| String::from_utf8(read(bytes)).unwrap());
    assert_eq!(read, ["", "", "", "on", "one", "one", "one+tw", "one+two"]);
}

/// A multiplexer that makes a pass only when a test says so.
struct Host {
    name: String,
    listener: Socket,
    group: Group,
}

impl Host {
    fn new(test: &str) -> Self {
        let name = format!("{test}-{}", std::process::id());
        Self { listener: listen(&name).unwrap(), name, group: Group::new(LOOPBACK).unwrap() }
    }

    fn accept(&mut self) {
        self.group.members.push(accept(&self.listener).unwrap().1);
    }

    fn switch(&mut self) -> Client {
        let client = Client::new(&self.name, LOOPBACK);
        self.accept();
        client
    }
}

fn worker() -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind((LOOPBACK, 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// What its next datagram carries.
fn next(worker: &UdpSocket) -> Vec<String> {
    let mut buffer = [0; ROOM];
    let bytes = worker.recv(&mut buffer).unwrap();
    parts(&mut buffer[..bytes]).map(|it| String::from_utf8(it.to_vec()).unwrap()).collect()
}

/// A switch's turn. Returns what it sends by itself.
fn turn(client: &mut Client, now: Time, datagrams: &[(SocketAddr, &str)]) -> Vec<String> {
    let taken_back = client.take_back(now, &mut Inbox::new().unwrap());
    let mut own = Vec::from_iter(taken_back.iter().map(|(_, it)| String::from_utf8(it.to_vec()).unwrap()));
    client.begin_turn(now, datagrams.iter().map(|&(to, text)| (to, text.len())));
    let room = |text| (text != "retransmit").then_some(ROOM);
    let left = datagrams.iter().filter(|&&(to, text)| !client.add(to, || room(text), [&[], text.as_bytes()]));
    own.extend(left.map(|&(_, text)| text.to_owned()));
    client.flush(now);
    own
}

#[test]
fn each_worker_gets_one_datagram_from_all_switches_and_a_dead_one_costs_the_rest_nothing() {
    let (mut host, [(a, to_a), (b, to_b)]) = (Host::new("joins"), [worker(), worker()]);
    let mut switches = vec![host.switch(), host.switch(), host.switch()];
    for (switch, [first, second]) in switches.iter_mut().zip([["0a", "0b"], ["1a", "1b"], ["2a", "2b"]]) {
        assert!(turn(switch, ms(8), &[(to_a, first), (to_b, second)]).is_empty());
    }
    switches.remove(0);
    assert!(host.group.pass());
    assert_eq!([next(&a), next(&b)], [["0a", "1a", "2a"], ["0b", "1b", "2b"]]);
    host.group.forget_the_gone();
    assert_eq!(host.group.members.len(), 2);
    assert!(turn(&mut switches[1], ms(16), &[(to_a, "again")]).is_empty() && host.group.pass());
    assert_eq!(next(&a), ["again"]);
}

#[test]
fn a_switch_takes_back_what_a_frozen_multiplexer_leaves_and_tries_it_again_later() {
    let (mut host, (worker, to)) = (Host::new("frozen"), worker());
    let mut switch = host.switch();
    assert!(turn(&mut switch, ms(0), &[(to, "one")]).is_empty());
    assert!(turn(&mut switch, ms(8), &[(to, "two")]).is_empty());
    let late = Time::ZERO + PATIENCE;
    assert_eq!(turn(&mut switch, late, &[(to, "three")]), ["one", "two", "three"]);
    assert_eq!(turn(&mut switch, late + RETRY_AFTER / 2, &[(to, "four")]), ["four"]);
    assert!(!host.group.pass());
    assert!(turn(&mut switch, late + RETRY_AFTER, &[(to, "five")]).is_empty() && host.group.pass());
    assert_eq!(next(&worker), ["five"]);
}

#[test]
fn a_switch_takes_back_at_once_when_the_multiplexer_ends_and_joins_the_next() {
    let (mut host, (worker, to)) = (Host::new("ends"), worker());
    let mut switch = host.switch();
    assert!(turn(&mut switch, ms(0), &[(to, "one")]).is_empty());
    host.group.members.iter().for_each(|it| it.connection.shutdown(std::net::Shutdown::Both).unwrap());
    host.group.members.clear();
    assert_eq!(turn(&mut switch, ms(1), &[(to, "two")]), ["one", "two"]);
    assert_eq!(turn(&mut switch, ms(1) + RETRY_AFTER, &[(to, "three")]), ["three"]);
    host.accept();
    assert!(turn(&mut switch, ms(1) + RETRY_AFTER * 2, &[(to, "four")]).is_empty() && host.group.pass());
    assert_eq!(next(&worker), ["four"]);
}

#[test]
fn heavy_links_go_directly_but_do_not_overtake_what_was_handed_over() {
    let (mut host, (_worker, to), long) = (Host::new("heavy"), worker(), "x".repeat(1400));
    let (mut switch, heavy) = (host.switch(), [(to, &long[..]); 5]);
    assert_eq!(turn(&mut switch, ms(8), &heavy).len(), 5);
    assert_eq!(turn(&mut switch, ms(16), &[(to, "light")]).len(), 0);
    assert_eq!(turn(&mut switch, ms(24), &heavy).len(), 0);
    while host.group.pass() {}
    assert_eq!(turn(&mut switch, ms(32), &heavy).len(), 5);
}

#[test]
fn a_retransmit_has_a_datagram_of_its_own_and_overtakes_nothing() {
    let (mut host, (worker, to)) = (Host::new("retransmit"), worker());
    let mut switch = host.switch();
    assert_eq!(turn(&mut switch, ms(8), &[(to, "retransmit")]), ["retransmit"]);
    for (now, text) in [(ms(16), "before"), (ms(17), "retransmit"), (ms(18), "after")] {
        assert!(turn(&mut switch, now, &[(to, text)]).is_empty());
    }
    host.group.pass();
    assert_eq!([(); 3].map(|()| next(&worker)), [["before"], ["retransmit"], ["after"]]);
}

#[test]
fn nobody_but_its_switch_can_send_to_a_queue() {
    let (mut host, (stranger, to)) = (Host::new("stranger"), worker());
    let (_switch, mut forged) = (host.switch(), Vec::new());
    format::hand_over(&mut forged, to, ROOM, [&[], b"forged"]);
    stranger.send_to(&forged, host.group.members[0].queue.local_addr().unwrap()).unwrap();
    assert!(!host.group.pass());
}

/// As a switch it shares its datagrams, and as a worker it notes who it has heard.
#[derive(Default)]
struct Node(Vec<NodeId>);

impl Machine for Node {
    fn handle_message(&mut self, _: Time, _: NodeId, _: Message) {}

    fn handle_datagram(&mut self, _: Time, from: Peer, _: &[u8]) {
        self.0.push(from.node);
    }

    fn poll(&mut self, _: Time, _: &mut Outbox) -> Time {
        Time::NEVER
    }

    fn shares_datagrams(&self) -> bool {
        true
    }

    fn room_in_shared_datagram(&self, _: Time, _: WorkerId, _: SocketAddr) -> Option<usize> {
        Some(1400)
    }

    fn counters(&self) -> Vec<Counter> {
        Vec::new()
    }
}

#[test]
fn bundles_reach_a_worker_under_their_own_switches_seals_and_nothing_else_waits_for_the_multiplexer() {
    let open = |node| {
        let fabric = Udp::bind((LOOPBACK, 0).into()).unwrap();
        let address = fabric.local_addr().unwrap();
        let mut sockets = Sockets::new(node, &FabricSecrets::first("secret"), address, fabric, None).unwrap();
        sockets.begin_life(Identity::at_founding(7), Incarnation(1));
        sockets
    };
    let (mut host, to) =
        (Host::new("sealed"), Peer { node: NodeId::Worker(WorkerId(0)), incarnation: Incarnation(1) });
    let (mut worker, switches) = (open(to.node), [0, 1, 2, 3, 4, 5].map(|id| NodeId::Switch(SwitchId(id))));
    let mut out = Datagrams::default();
    let bundle = Header::Bundle { mark: 1, strain: Strain::None, demand: Demand::default(), sent_us: 0 };
    [bundle, Header::Wake]
        .into_iter()
        .for_each(|header| out.push((to, worker.address), |out| header.write(out)));
    for switch in switches {
        let mut sockets = open(switch);
        sockets.use_multiplexer(&host.name).unwrap();
        host.accept();
        sockets.send_sealed(&out, &Node::default(), &mut ());
    }
    let mut heard = || {
        let mut node = Node::default();
        worker.receive(&mut node, &mut (), sys::now() + Duration::from_secs(60));
        node.0
    };
    assert_eq!(heard(), switches);
    host.group.pass();
    assert_eq!(heard(), switches);
}
