//! No packet of one tenant's flow reaches another, whatever becomes of names, VNIs and ranges.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use ferry_protocol::{Machine, Switch, Worker};
use ferry_wire::log::Record;
use ferry_wire::message::Order;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::{fragment, ipv4};
use ferry_wire::tenant::Tenant;
use ferry_wire::{NodeId, edge};

use crate::tier::*;

const DEFAULT: u32 = 1;
const OUTSIDE: u32 = 2;
const HOST: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 1, 0, 2), 40_000);
const NEIGHBOUR: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 2, 0, 2), 40_000);
const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, 2), 5004);
/// Every route has this next hop and one MAC address, so nothing but the configuration tells tenants apart.
const GATEWAY: &str = "127.0.0.7:4789";

/// One switch, and the worker that has every slot.
struct Bench {
    tier: Tier,
    switch: Switch,
    worker: Worker,
    peer: SocketAddr,
}

fn route(prefix: &str) -> String {
    format!("prefix = '{prefix}', via = ['{GATEWAY}'], mac = '02:00:00:00:00:07'")
}

fn tenant(vni: u32, prefix: &str) -> Option<Tenant> {
    Some(toml::from_str(&format!("vni = {vni}\nroutes = [{{ {} }}]", route(prefix))).unwrap())
}

impl Bench {
    fn new() -> Self {
        let (outside, tenants) = (route("0.0.0.0/0"), route("10.0.0.0/8"));
        let tier = Tier::new(&format!(
            "edge.routes = [{{ side = 'outside', {outside} }}, {{ side = 'tenants', {tenants} }}]"
        ));
        let (switch, worker) =
            (Switch::new(SWITCHES[0], applicant(0), 1), Worker::new(A, applicant(0), 1, [0; 32]));
        let mut bench = Self { tier, switch, worker, peer: GATEWAY.parse().unwrap() };
        bench.change([]);
        (0..40).for_each(|_| _ = bench.run());
        bench
    }

    fn change<const N: usize>(&mut self, changes: [(&str, Option<Tenant>); N]) {
        self.tell_only_the_worker(changes);
        self.tier.order(&mut self.switch, self.tier.table());
    }

    fn tell_only_the_worker<const N: usize>(&mut self, changes: [(&str, Option<Tenant>); N]) {
        self.tier.log(Record::Tenants(changes.map(|(name, tenant)| (name.into(), tenant)).into()));
        self.tier.order(&mut self.worker, self.tier.table());
    }

    /// The VNI and the source of each UDP packet that leaves in the next 50 ms.
    fn run(&mut self) -> Vec<(u32, SocketAddrV4)> {
        let (Self { tier, switch, worker, .. }, mut left) = (self, Vec::new());
        let [of_switch, of_worker] = [NodeId::Switch(SWITCHES[0]), NodeId::Worker(A)].map(|it| tier.life(it));
        for _ in 0..5 {
            tier.now = tier.now + ms(10);
            for (_, payload) in tier.poll(switch).datagrams.iter().filter(|(to, _)| to.0 == of_worker) {
                worker.handle_datagram(tier.now, of_switch, payload);
            }
            worker.work_off(tier.now);
            let (held, clock) = Default::default();
            let out = tier.order(
                worker,
                Order::Lease {
                    incarnation: of_worker.incarnation,
                    asked_at: tier.now,
                    version: 0,
                    held,
                    clock,
                },
            );
            for (_, payload) in out.datagrams.iter().filter(|(to, _)| to.0 == of_switch) {
                switch.handle_datagram(tier.now, of_worker, payload);
            }
            let packets = out.egress.iter().flat_map(|(_, datagram)| edge::packets(datagram).flatten());
            let source = |it: &[u8]| {
                SocketAddrV4::new(
                    [it[12], it[13], it[14], it[15]].into(),
                    u16::from_be_bytes([it[20], it[21]]),
                )
            };
            // A datagram that leaves in fragments counts once.
            let has_ports = |it: &[u8]| it[9] == 17 && ipv4::split(it).unwrap().0.has_transport_header();
            left.extend(packets.filter(|(_, it)| has_ports(it)).map(|(vni, packet)| (vni, source(packet))));
        }
        left
    }

    fn send(
        &mut self,
        vni: u32,
        source: SocketAddrV4,
        destination: SocketAddrV4,
    ) -> Option<(u32, SocketAddrV4)> {
        self.send_packet(
            vni,
            &Packet { source, destination, transport: Transport::Udp, payload: &[] }.to_vec(),
        )
    }

    fn send_packet(&mut self, vni: u32, packet: &[u8]) -> Option<(u32, SocketAddrV4)> {
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, vni, [2; 6], packet);
        self.switch.handle_edge(self.tier.now, self.tier.now, self.peer, &datagram);
        let mut left = self.run();
        assert!(left.len() <= 1, "{left:?}");
        left.pop()
    }

    /// The public port that a host's packet gets, if it passes.
    fn open(&mut self, vni: u32, host: SocketAddrV4) -> Option<SocketAddrV4> {
        self.send(vni, host, SERVER).map(|(_, port)| port)
    }

    /// The VNI that the server's packet for this port reaches.
    fn stream(&mut self, port: Option<SocketAddrV4>) -> Option<u32> {
        self.send(OUTSIDE, SERVER, port.expect("the flow opened")).map(|(vni, _)| vni)
    }
}

#[test]
fn three_tenants_with_the_same_addresses_and_ports_each_get_their_own_answers() {
    let mut bench = Bench::new();
    bench.change([("one", tenant(5001, "10.1.0.0/16")), ("two", tenant(5002, "10.1.0.0/16"))]);
    let ports = [DEFAULT, 5001, 5002].map(|vni| bench.open(vni, HOST));
    assert_eq!(ports.map(|port| bench.stream(port)), [DEFAULT, 5001, 5002].map(Some));
    assert_eq!([DEFAULT, 5001, 5002].map(|vni| bench.open(vni, HOST)), ports);

    bench.change([("one", None)]);
    assert_eq!(ports.map(|port| bench.stream(port)), [Some(DEFAULT), None, Some(5002)]);
    assert_eq!(bench.open(5001, HOST), None);
}

#[test]
fn a_range_that_changes_hands_behind_one_gateway_takes_no_flow_along() {
    let (whole, part) = (|| tenant(5001, "10.0.0.0/8"), || tenant(5001, "10.1.0.0/24"));
    let hand_overs: [&dyn Fn(&mut Bench); 4] = [
        &|bench| bench.change([("old", None), ("new", whole())]),
        &|bench| bench.change([("old", tenant(5001, "10.2.0.0/16")), ("new", part())]),
        &|bench| bench.change([("new", part())]),
        // The same name and VNI, and no node sees the table that lacks them.
        &|bench| {
            bench.tier.log(Record::Tenants([("old".into(), None)].into()));
            bench.change([("old", whole())]);
        },
    ];
    for (hand_over, keeps_neighbour) in hand_overs.into_iter().zip([false, true, true, false]) {
        let mut bench = Bench::new();
        bench.change([("old", whole())]);
        let [old, neighbours] = [HOST, NEIGHBOUR].map(|host| bench.open(5001, host));
        hand_over(&mut bench);
        let new = bench.open(5001, HOST);
        assert_eq!(
            [old, new, neighbours].map(|port| bench.stream(port)),
            [None, Some(5001), keeps_neighbour.then_some(5001)]
        );
    }
}

#[test]
fn a_range_that_is_carved_from_the_default_tenant_ends_its_flows_for_good() {
    let mut bench = Bench::new();
    let ports = [HOST, NEIGHBOUR].map(|host| bench.open(DEFAULT, host));
    for new in [tenant(DEFAULT, "10.1.0.0/24"), None] {
        bench.change([("new", new)]);
        assert_eq!(ports.map(|port| bench.stream(port)), [None, Some(DEFAULT)]);
    }
}

#[test]
fn a_flow_does_not_cross_even_if_its_worker_has_missed_the_removal() {
    let mut bench = Bench::new();
    let port = bench.open(DEFAULT, HOST);
    bench.tier.log(Record::Tenants([("new".into(), tenant(DEFAULT, "10.1.0.0/24"))].into()));
    bench.tier.cluster.table.removals.clear();
    bench.change([]);
    assert_eq!(bench.stream(port), None);
}

#[test]
fn a_switch_that_is_behind_opens_no_flow_in_the_name_of_a_range_s_last_holder() {
    let mut bench = Bench::new();
    bench.change([("old", tenant(5001, "10.0.0.0/8"))]);
    bench.tell_only_the_worker([("new", tenant(5001, "10.1.0.0/24"))]);
    assert_eq!([HOST, NEIGHBOUR].map(|host| bench.open(5001, host).is_some()), [false, true]);
}

#[test]
fn a_tenant_keeps_its_flows_when_its_hosts_get_another_gateway_which_alone_may_then_send_for_them() {
    let mut bench = Bench::new();
    let mut moved = tenant(5001, "10.1.0.0/16").unwrap();
    bench.change([("one", Some(moved.clone()))]);
    let port = bench.open(5001, HOST);
    assert_eq!(bench.open(5001, NEIGHBOUR), None, "only the default tenant has a route to it");

    (moved.routes[0].via, moved.routes[0].mac) = (vec!["127.0.0.8:4789".parse().unwrap()], [8; 6]);
    bench.change([("one", Some(moved.clone()))]);
    assert_eq!(bench.open(5001, HOST), port, "the old one serves until every switch has the new");
    bench.tier.log(Record::Spread);
    bench.change([]);
    assert_eq!((bench.stream(port), bench.open(5001, HOST)), (Some(5001), None));
    bench.change([("one", Some(Tenant { peers: vec![bench.peer.ip().into()], ..moved.clone() }))]);
    assert_eq!(bench.open(5001, HOST), port);
    bench.peer = moved.routes[0].via[0];
    assert_eq!(bench.open(5001, HOST), port);
}

#[test]
fn a_route_of_the_default_tenant_takes_no_hosts_from_a_named_one_without_force() {
    let with = |edge: &str| {
        config(&format!("{edge}\ntenants.acme = {{ vni = 1, routes = [{{ {} }}] }}", route("10.0.0.0/8")))
    };
    let [inside, apart] = ["10.1.0.0/24", "192.168.0.0/24"].map(|prefix| {
        let new = with(&format!("edge.routes = [{{ side = 'tenants', {} }}]", route(prefix)));
        new.check_harmless(&with("edge.routes = []"), 0)
    });
    assert!(inside.unwrap_err().contains("acme would lose 10.1.0.0/24"));
    assert_eq!(apart, Ok(()));
}

#[test]
fn a_fragment_from_a_range_s_last_holder_joins_no_packet_of_the_next() {
    let packet = Packet { source: HOST, destination: SERVER, transport: Transport::Udp, payload: &[7; 1000] };
    let (mut packet, mut pieces) = (packet.to_vec(), Vec::new());
    let mut ip = *ipv4::split(&packet).unwrap().0;
    ip.fragment.set(0);
    ip.write_with_checksum(&mut packet[..20]);
    fragment::split(&packet, 576, |piece| pieces.push(piece.to_vec()));
    for changes_hands in [false, true] {
        let mut bench = Bench::new();
        bench.change([("old", tenant(5001, "10.0.0.0/8"))]);
        assert_eq!(bench.send_packet(5001, &pieces[1]), None);
        if changes_hands {
            bench.change([("old", None), ("new", tenant(5001, "10.0.0.0/8"))]);
        }
        assert_eq!(bench.send_packet(5001, &pieces[0]).is_none(), changes_hands);
    }
}

#[test]
fn arp_is_answered_by_the_gateways_of_the_asker_s_own_tenant_and_in_its_vni() {
    let mut bench = Bench::new();
    let with_gateway = |vni, last: u8| {
        tenant(vni, "10.1.0.0/16").map(|it| Tenant { gateways: vec![[10, 1, 0, last].into()], ..it })
    };
    bench.change([("one", with_gateway(5001, 101)), ("two", with_gateway(5002, 102))]);
    let answers = |bench: &mut Bench| {
        [(5001u32, 101), (5001, 102), (5002, 101), (5002, 102)].map(|(vni, last)| {
            let vxlan = [[8, 0, 0, 0], (vni << 8).to_be_bytes()].concat();
            let frame = [&vxlan[..], &[0xFF; 6], &[2; 6], &[8, 6, 0, 1, 8, 0, 6, 4, 0, 1]].concat();
            let request = [&frame[..], &[2; 6], &HOST.ip().octets(), &[0; 6], &[10, 1, 0, last]].concat();
            bench.switch.handle_edge(bench.tier.now, bench.tier.now, bench.peer, &request);
            let out = bench.tier.poll(&mut bench.switch);
            out.edge_replies.iter().inspect(|(_, reply)| assert!(reply.starts_with(&vxlan))).count()
        })
    };
    assert_eq!(answers(&mut bench), [1, 0, 0, 1]);
    bench.change([("one", None)]);
    assert_eq!(answers(&mut bench), [0, 0, 0, 1]);
}

#[test]
fn in_a_shared_vni_no_tenant_sends_an_error_about_anothers_flow() {
    let mut bench = Bench::new();
    bench.change([("one", tenant(DEFAULT, "10.1.0.0/16")), ("two", tenant(DEFAULT, "10.2.0.0/16"))]);
    let unnamed = SocketAddrV4::new([10, 3, 0, 2].into(), 40_000);
    for (sender, about, is_taken) in [
        ([10, 1, 0, 1], HOST, true),
        ([100, 64, 0, 1], HOST, true),
        ([169, 254, 0, 1], HOST, true),
        ([10, 2, 0, 2], HOST, false),
        ([10, 3, 0, 2], HOST, false),
        ([10, 1, 0, 2], unnamed, false),
    ] {
        let quoted =
            Packet { source: SERVER, destination: about, transport: Transport::Udp, payload: &[] }.to_vec();
        let (source, transport) =
            (SocketAddrV4::new(sender.into(), 0), Transport::IcmpError { kind: 3, code: 3 });
        let before = counter(&bench.switch, "packets_total");
        bench.send_packet(
            DEFAULT,
            &Packet { source, destination: SERVER, transport, payload: &quoted }.to_vec(),
        );
        assert_eq!(counter(&bench.switch, "packets_total") > before, is_taken, "{sender:?}");
    }
}

fn udp(source: SocketAddrV4, destination: SocketAddrV4, vni: u32) -> Vec<u8> {
    let mut datagram = Vec::new();
    let packet = Packet { source, destination, transport: Transport::Udp, payload: &[] };
    edge::write_vxlan(&mut datagram, vni, [2; 6], &packet.to_vec());
    datagram
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Waits {
    InTheSwitchsSocket,
    OnItsWayToTheWorker,
}

impl Bench {
    /// No node is told.
    fn log_config(&mut self, change: impl FnOnce(&mut ferry_wire::Config)) {
        let mut config = self.tier.cluster.config().clone();
        change(&mut config);
        self.tier.log(Record::Configured { config: config.into() });
        self.tier.log(Record::Spread);
    }

    /// Whether a packet passes that has waited during a change.
    fn passes_after(&mut self, datagram: &[u8], waits: Waits, change: &dyn Fn(&mut Self)) -> bool {
        let arrived_at = self.tier.now;
        if waits == Waits::OnItsWayToTheWorker {
            self.switch.handle_edge(arrived_at, arrived_at, self.peer, datagram);
        }
        self.tier.now = arrived_at + ms(1);
        change(self);
        // The switch is not polled, so that nothing of what it has for the worker is lost.
        let table = ferry_wire::message::Message::Order(self.tier.cluster.table.identity, self.tier.table());
        let leader = NodeId::Coordinator(Default::default());
        self.switch.handle_message(self.tier.now, leader, table.clone());
        self.worker.handle_message(self.tier.now, leader, table);
        if waits == Waits::InTheSwitchsSocket {
            self.switch.handle_edge(self.tier.now, arrived_at, self.peer, datagram);
        }
        !self.run().is_empty()
    }
}

#[test]
fn a_packet_that_waits_while_its_range_changes_hands_is_not_taken_for_the_next_holders() {
    let log = |bench: &mut Bench, name: &str, it| bench.tier.log(Record::Tenants([(name.into(), it)].into()));
    let replace = |bench: &mut Bench, name| {
        log(bench, "old", None);
        log(bench, name, tenant(5001, "10.0.0.0/8"));
    };
    type HandOver<'a> = (u32, bool, &'a dyn Fn(&mut Bench));
    let hand_overs: [HandOver; 6] = [
        (5001, false, &|bench| replace(bench, "new")),
        (5001, false, &|bench| replace(bench, "old")),
        (5001, true, &|bench| log(bench, "new", tenant(5001, "10.1.0.0/24"))),
        (DEFAULT, true, &|bench| log(bench, "new", tenant(DEFAULT, "10.1.0.0/24"))),
        (DEFAULT, true, &|bench| {
            [tenant(DEFAULT, "10.1.0.0/24"), None].into_iter().for_each(|it| log(bench, "new", it))
        }),
        (DEFAULT, false, &|bench| bench.log_config(|config| config.edge.routes[1].mac = [8; 6])),
    ];
    for (number, (vni, keeps_neighbour, hand_over)) in hand_overs.into_iter().enumerate() {
        for waits in [Waits::InTheSwitchsSocket, Waits::OnItsWayToTheWorker] {
            for (host, is_kept) in [(HOST, false), (NEIGHBOUR, keeps_neighbour)] {
                let mut bench = Bench::new();
                bench.change([("old", tenant(5001, "10.0.0.0/8"))]);
                let passes = bench.passes_after(&udp(host, SERVER, vni), waits, hand_over);
                assert_eq!(passes, is_kept, "hand-over {number}, from {host}, {waits:?}");
                assert!(
                    bench.open(vni, host).is_some(),
                    "the next holder is refused after {number}, {waits:?}"
                );
            }
        }
    }
}

#[test]
fn a_packet_that_waits_while_its_tenant_only_rearranges_its_routes_passes() {
    for prefix in ["10.0.0.0/8", "10.1.0.0/24"] {
        let mut bench = Bench::new();
        bench.change([("one", tenant(5001, "10.1.0.0/16"))]);
        let change =
            |it: &mut Bench| it.tier.log(Record::Tenants([("one".into(), tenant(5001, prefix))].into()));
        assert!(bench.passes_after(&udp(HOST, SERVER, 5001), Waits::InTheSwitchsSocket, &change));
    }
}

#[test]
fn a_packet_that_waits_while_its_vip_changes_hands_does_not_reach_the_next_holder() {
    use ferry_wire::config::{Backend, Vip};
    let address: SocketAddrV4 = "198.51.100.1:5004".parse().unwrap();
    let give_to = |bench: &mut Bench, name: &str| {
        let vip = Vip::new(address.into(), vec![Backend::new(HOST.into(), 1)]);
        bench.log_config(|config| config.vips = vec![Vip { tenant: Some(name.into()), ..vip }]);
    };
    for waits in [Waits::InTheSwitchsSocket, Waits::OnItsWayToTheWorker] {
        for (next, vni) in [("one", 5001), ("two", 5002)] {
            let mut bench = Bench::new();
            bench.change([("one", tenant(5001, "10.1.0.0/16")), ("two", tenant(5002, "10.1.0.0/16"))]);
            give_to(&mut bench, "one");
            bench.change([]);
            let passes = bench.passes_after(&udp(SERVER, address, OUTSIDE), waits, &|it| give_to(it, next));
            assert_eq!(passes, next == "one", "{waits:?}");
            assert_eq!(bench.stream(Some(address)), Some(vni), "{waits:?}");
        }
    }
}

#[test]
fn a_fragment_from_the_last_holder_of_an_unnamed_range_joins_no_packet_of_the_next() {
    let packet = Packet { source: HOST, destination: SERVER, transport: Transport::Udp, payload: &[7; 1000] };
    let (mut packet, mut pieces) = (packet.to_vec(), Vec::new());
    let mut ip = *ipv4::split(&packet).unwrap().0;
    ip.fragment.set(0);
    ip.write_with_checksum(&mut packet[..20]);
    fragment::split(&packet, 576, |piece| pieces.push(piece.to_vec()));
    let mut bench = Bench::new();
    bench.send_packet(DEFAULT, &pieces[1]);
    bench.log_config(|config| config.edge.routes[1].mac = [8; 6]);
    bench.change([]);
    (0..6).for_each(|_| _ = bench.run());
    assert_eq!([0, 1].map(|at| bench.send_packet(DEFAULT, &pieces[at]).is_some()), [false, true]);
}

/// How many answers a request for 10.1.0.1 gets.
fn ask_for_gateway(bench: &mut Bench, vni: u32, mac: [u8; 6], sender: [u8; 4]) -> usize {
    let vxlan = [[8, 0, 0, 0], (vni << 8).to_be_bytes()].concat();
    let frame = [&vxlan[..], &[0xFF; 6], &mac, &[8, 6, 0, 1, 8, 0, 6, 4, 0, 1]].concat();
    let request = [&frame[..], &mac, &sender, &[0; 6], &[10, 1, 0, 1]].concat();
    bench.switch.handle_edge(bench.tier.now, bench.tier.now, bench.peer, &request);
    bench.tier.poll(&mut bench.switch).edge_replies.iter().count()
}

/// Linux does so in order to answer a barrier ping.
#[test]
fn a_tenants_host_that_asks_from_its_underlay_address_is_answered() {
    let mut bench = Bench::new();
    bench.change([("one", tenant(5001, "10.1.0.0/16"))]);
    let answers = [7, 8].map(|last| ask_for_gateway(&mut bench, 5001, [2, 0, 0, 0, 0, last], [127, 0, 0, 7]));
    assert_eq!(answers, [1, 0]);
}

/// It compares the quickest of many answers, which a busy machine does not slow. A scan takes a thousand times as long.
#[test]
fn an_answer_to_arp_takes_no_longer_for_a_tenant_with_many_routes() {
    let [few, many] = [1, 20_000].map(|count: u32| {
        let (mut bench, mut large) = (Bench::new(), tenant(5001, "10.1.0.0/16").unwrap());
        let route = large.routes[0].clone();
        let hosts = (1..count).map(|host| std::net::IpAddr::from((0x0A02_0000 + host).to_be_bytes()));
        large
            .routes
            .extend(hosts.map(|it| ferry_wire::tenant::TenantRoute { prefix: it.into(), ..route.clone() }));
        bench.change([("one", Some(large))]);
        let time = |_| {
            let began = std::time::Instant::now();
            assert_eq!(ask_for_gateway(&mut bench, 5001, route.mac, HOST.ip().octets()), 1);
            began.elapsed()
        };
        (0..200).map(time).min().unwrap()
    });
    assert!(many < few * 50, "{many:?} against {few:?}");
}

#[test]
fn a_packet_that_waits_while_its_vip_is_removed_does_not_reach_the_next_in_the_same_network() {
    use ferry_wire::config::{Backend, Vip, VipRemoval};
    let address: SocketAddrV4 = "198.51.100.1:5004".parse().unwrap();
    let add = |bench: &mut Bench, backend: SocketAddrV4| {
        let vip = Vip::new(address.into(), vec![Backend::new(backend.into(), 1)]);
        bench.log_config(|config| config.vips = vec![vip]);
    };
    let mut bench = Bench::new();
    let to_backends =
        toml::from_str(&format!("side = 'backends', {}", route("10.0.0.0/8")).replace(", ", "\n"));
    bench.log_config(|config| config.edge.routes.push(to_backends.unwrap()));
    add(&mut bench, HOST);
    bench.change([]);
    assert!(bench.stream(Some(address)).is_some());
    let passes = bench.passes_after(&udp(SERVER, address, OUTSIDE), Waits::InTheSwitchsSocket, &|bench| {
        let vip = bench.tier.cluster.config().vips[0].id();
        bench.tier.log(Record::VipRemoved(VipRemoval { vip, backends: Vec::new() }));
        add(bench, NEIGHBOUR);
    });
    assert!(!passes, "it reached the next service");
}

#[test]
fn a_vip_that_comes_back_gets_the_waiting_packets_of_its_draining_flows_but_not_of_those_that_were_ended() {
    use ferry_wire::config::{Backend, Vip, VipRemoval};
    let address: SocketAddrV4 = "198.51.100.1:5004".parse().unwrap();
    let vip = Vip::new(address.into(), vec![Backend::new(HOST.into(), 1)]);
    for waits in [Waits::InTheSwitchsSocket, Waits::OnItsWayToTheWorker] {
        for is_removed in [false, true] {
            let mut bench = Bench::new();
            let to_backends =
                toml::from_str(&format!("side = 'backends', {}", route("10.0.0.0/8")).replace(", ", "\n"));
            bench.log_config(|config| config.edge.routes.push(to_backends.unwrap()));
            bench.log_config(|config| config.vips = vec![vip.clone()]);
            bench.change([]);
            assert!(bench.stream(Some(address)).is_some());
            let passes = bench.passes_after(&udp(SERVER, address, OUTSIDE), waits, &|bench| {
                if is_removed {
                    bench.tier.log(Record::VipRemoved(VipRemoval { vip: vip.id(), backends: Vec::new() }));
                } else {
                    bench.log_config(|config| config.vips.clear());
                }
                bench.log_config(|config| config.vips = vec![vip.clone()]);
            });
            assert_eq!(passes, !is_removed, "{waits:?}");
            // A packet's stamp can make it seem 134 ms too old.
            (0..2).for_each(|_| _ = bench.run());
            let client = SocketAddrV4::new(*SERVER.ip(), SERVER.port() + 1);
            assert!(
                bench.send(OUTSIDE, client, address).is_some(),
                "{waits:?}, {is_removed}: the next service is refused"
            );
        }
    }
}
