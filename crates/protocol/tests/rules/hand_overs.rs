//! A range changes hands while some switch or worker still has the old table. Neither holder gets the other's packets.

use std::net::SocketAddr;

use ferry_protocol::{Machine, Switch, Worker};
use ferry_wire::log::Record;
use ferry_wire::message::{Message, Order};
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::{Protocol, fragment, ip, ipv4};
use ferry_wire::{CoordinatorId, NodeId, edge};

use crate::tier::*;

const OUTSIDE: u32 = 2;
const SERVER: &str = "198.18.0.2:5004";
const HOST: &str = "10.0.0.2:40000";
const NEIGHBOUR: &str = "10.0.9.2:40000";
/// Each side, with its VNI.
const SIDES: [(&str, u32); 2] = [("tenants", 1), ("backends", 3)];
/// A customer's number is the last byte of its next hop and of its MAC address.
const OLD: u8 = 1;
const NEW: u8 = 2;
const ROUTER: u8 = 9;

#[derive(Clone, Copy)]
enum Node {
    Switch(usize),
    Worker,
}

const EVERYONE: [Node; 3] = [Node::Switch(0), Node::Switch(1), Node::Worker];

/// Two switches, and the worker that has every slot. Packets go through the first switch.
struct Bench {
    tier: Tier,
    switches: [Switch; 2],
    worker: Worker,
    /// While this is set, the first switch's bundles are lost.
    loses_bundles: bool,
    /// Those that have left the tier.
    fragments: Vec<Vec<u8>>,
}

/// A UDP packet that has left the tier.
#[derive(Debug)]
struct Left {
    to: u8,
    source: SocketAddr,
}

fn via(prefix: &str, customer: u8) -> String {
    format!("prefix = '{prefix}', via = ['192.0.2.{customer}:4789'], mac = '02:00:00:00:00:0{customer}'")
}

/// A configuration with these routes on one side.
fn routes(side: &str, routes: &[(&str, u8)]) -> String {
    let outside = [("0.0.0.0/0", ROUTER), ("::/0", ROUTER)].map(|it| ("outside", it));
    let all = outside.into_iter().chain(routes.iter().map(|&it| (side, it)));
    let all =
        all.map(|(side, (prefix, customer))| format!("{{ side = '{side}', {} }},", via(prefix, customer)));
    format!("edge.peers = ['192.0.2.0/24']\nedge.routes = [{}]\n", String::from_iter(all))
}

fn tenant(name: &str, vni: u32, route: &str) -> String {
    format!("tenants.{name} = {{ vni = {vni}, routes = [{{ {route} }}] }}\n")
}

impl Bench {
    fn new(lines: &str) -> Self {
        Self::in_format(ferry_wire::VERSION, lines)
    }

    fn in_format(format: u8, lines: &str) -> Self {
        let mut tier = Tier::new(lines);
        tier.log(Record::Finalized { format });
        let switches = [0, 1].map(|id| Switch::new(SWITCHES[id], applicant(0), 1));
        let worker = Worker::new(A, applicant(0), 1, [0; 32]);
        let mut bench = Self { tier, switches, worker, loses_bundles: false, fragments: Vec::new() };
        bench.tell(&EVERYONE);
        bench.run(200);
        bench
    }

    /// Logs the first step of a change.
    fn begin(&mut self, lines: &str) {
        let config = config(lines);
        self.tier.log(Record::Tenants(config.tenants.changes_since(&self.tier.cluster.config().tenants)));
        self.tier.log(Record::Configured { config: config.without_tenants().into() });
    }

    /// Logs a whole change, which reaches only these nodes.
    fn change(&mut self, lines: &str, nodes: &[Node]) {
        self.begin(lines);
        self.tier.log(Record::Spread);
        self.tell(nodes);
    }

    fn tell(&mut self, nodes: &[Node]) -> Vec<Left> {
        let (now, leader) = (self.tier.now, NodeId::Coordinator(CoordinatorId(0)));
        for &node in nodes {
            let message = Message::Order(self.tier.cluster.table.identity, self.tier.table());
            match node {
                Node::Switch(id) => self.switches[id].handle_message(now, leader, message),
                Node::Worker => self.worker.handle_message(now, leader, message),
            }
        }
        self.run(5)
    }

    /// Runs for so many turns of 10 ms.
    fn run(&mut self, turns: usize) -> Vec<Left> {
        let (Self { tier, switches, worker, loses_bundles, fragments }, mut left) = (self, Vec::new());
        let of_worker = tier.life(NodeId::Worker(A));
        let lives = [0, 1].map(|id| tier.life(NodeId::Switch(SWITCHES[id])));
        for _ in 0..turns {
            tier.now = tier.now + ms(10);
            for (switch, life) in switches.iter_mut().zip(lives) {
                for (_, payload) in tier.poll(switch).datagrams.iter().filter(|(to, _)| to.0 == of_worker) {
                    let header = ferry_wire::datagram::Header::read(payload).unwrap().0;
                    if !(*loses_bundles && matches!(header, ferry_wire::datagram::Header::Bundle { .. })) {
                        worker.handle_datagram(tier.now, life, payload);
                    }
                }
            }
            worker.work_off(tier.now);
            let (incarnation, (held, clock)) = (of_worker.incarnation, Default::default());
            let out =
                tier.order(worker, Order::Lease { incarnation, asked_at: tier.now, version: 0, held, clock });
            for (switch, life) in switches.iter_mut().zip(lives) {
                for (_, payload) in out.datagrams.iter().filter(|(to, _)| to.0 == life) {
                    switch.handle_datagram(tier.now, of_worker, payload);
                }
            }
            left.extend(out.egress.iter().filter_map(|(_, datagram)| {
                let packet = edge::vxlan_packet(datagram)?;
                fragments.extend(ip::is_fragment(packet).then(|| packet.to_vec()));
                let (ip, payload) = ip::split(packet).ok()?;
                let source = (ip.source(), u16::from_be_bytes(*payload.first_chunk()?)).into();
                (ip.protocol() == Some(Protocol::Udp)).then_some(Left { to: datagram[13], source })
            }));
        }
        left
    }

    /// Sends a frame from this next hop and MAC address.
    fn send_frame(&mut self, (hop, mac): (u8, u8), vni: u32, packet: &[u8]) -> Option<Left> {
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, vni, edge::GATEWAY_MAC, packet);
        datagram[14..20].copy_from_slice(&[2, 0, 0, 0, 0, mac]);
        self.switches[0].handle_edge(self.tier.now, self.tier.now, ([192, 0, 2, hop], 9).into(), &datagram);
        self.run(5).pop()
    }

    /// The public port that a customer's host gets, if its packet passes.
    fn open(&mut self, customer: u8, vni: u32, host: &str) -> Option<SocketAddr> {
        self.send_frame((customer, customer), vni, &udp(host, SERVER)).map(|left| left.source)
    }

    /// The customer that a packet from outside reaches.
    fn reached_at(&mut self, port: SocketAddr) -> Option<u8> {
        let server = if port.is_ipv4() { SERVER } else { "[2001:db8:9::2]:5004" };
        self.send_frame((ROUTER, ROUTER), OUTSIDE, &udp(server, &port.to_string())).map(|left| left.to)
    }

    #[track_caller]
    fn assert_serves(&mut self, customer: u8, vni: u32, host: &str) {
        let port = self.open(customer, vni, host).expect("the holder is refused");
        assert_eq!(self.reached_at(port), Some(customer));
    }
}

fn udp(source: &str, destination: &str) -> Vec<u8> {
    let [source, destination] = [source, destination].map(|it| it.parse().unwrap());
    <IpPacket>::to_vec(&IpPacket { source, destination, transport: Transport::Udp, payload: &[0; 20] })
}

/// The new holder has the range around the old one's, so its next hop needs no announcement.
fn nested(side: &str) -> [String; 2] {
    [OLD, NEW].map(|holder| routes(side, &[("10.0.0.0/16", NEW), ("10.0.0.0/24", holder)]))
}

#[test]
fn a_switch_that_lacks_a_hand_over_opens_no_flow_for_the_last_holder() {
    for (side, vni) in SIDES {
        let [before, after] = nested(side);
        let mut bench = Bench::new(&before);
        bench.assert_serves(OLD, vni, HOST);
        bench.change(&after, &[Node::Switch(1), Node::Worker]);
        bench.run(300);
        assert_eq!(bench.open(OLD, vni, HOST), None, "{side}");
        bench.assert_serves(NEW, vni, NEIGHBOUR);
        bench.tell(&EVERYONE);
        bench.assert_serves(NEW, vni, HOST);
    }
}

#[test]
fn nor_does_a_packet_that_it_accepted_then_and_delivers_once_it_has_caught_up() {
    for (side, vni) in SIDES {
        let [before, after] = nested(side);
        let mut bench = Bench::new(&before);
        bench.change(&after, &[Node::Switch(1), Node::Worker]);
        bench.run(300);
        bench.loses_bundles = true;
        assert_eq!([bench.open(OLD, vni, HOST), bench.open(NEW, vni, NEIGHBOUR)], [None, None]);
        bench.tell(&EVERYONE);
        bench.loses_bundles = false;
        assert_eq!(bench.run(100).len(), 1, "only the neighbour's packet may leave, on the side {side}");
    }
}

#[test]
fn nor_does_it_pass_the_last_holders_packets_in_a_flow_of_the_next() {
    let [before, after] = nested("tenants");
    let mut bench = Bench::new(&before);
    bench.assert_serves(OLD, 1, HOST);
    bench.change(&after, &[Node::Switch(1), Node::Worker]);
    let mut datagram = Vec::new();
    edge::write_vxlan(&mut datagram, 1, edge::GATEWAY_MAC, &udp(HOST, SERVER));
    bench.switches[1].handle_edge(bench.tier.now, bench.tier.now, ([192, 0, 2, NEW], 9).into(), &datagram);
    assert_eq!(bench.run(5).len(), 1, "the other switch serves the new holder at once");
    assert_eq!(bench.open(OLD, 1, HOST), None);
}

#[test]
fn a_packet_that_waits_for_its_worker_during_a_hand_over_opens_no_flow_on_either_side() {
    for (side, vni) in SIDES {
        let [before, after] = nested(side);
        let mut bench = Bench::new(&before);
        bench.loses_bundles = true;
        assert_eq!([bench.open(OLD, vni, HOST), bench.open(NEW, vni, NEIGHBOUR)], [None, None]);
        bench.change(&after, &[Node::Switch(0), Node::Switch(1)]);
        bench.tell(&EVERYONE);
        bench.loses_bundles = false;
        assert_eq!(bench.run(100).len(), 1, "only the neighbour's packet may leave, on the side {side}");
    }
}

#[test]
fn a_worker_that_starts_after_a_hand_over_drops_only_what_its_switch_accepted_before_that() {
    for ((side, vni), holder) in SIDES.into_iter().flat_map(|side| [(side, OLD), (side, NEW)]) {
        let [before, after] = nested(side);
        let mut bench = Bench::new(&before);
        bench.loses_bundles = true;
        if holder == OLD {
            bench.open(OLD, vni, HOST);
        }
        bench.change(&after, &EVERYONE);
        bench.run(30);
        if holder == NEW {
            bench.open(NEW, vni, HOST);
        }
        bench.worker = Worker::new(A, applicant(0), 1, [0; 32]);
        bench.tell(&EVERYONE);
        bench.loses_bundles = false;
        let left = bench.run(200).len();
        let dropped = bench.worker.counters().iter().any(|it| it.reason == Some("changed_hands"));
        assert_eq!((left, dropped), if holder == NEW { (1, false) } else { (0, true) }, "{side}");
    }
}

#[test]
fn a_worker_that_lacks_a_hand_over_gets_no_packet_of_the_next_holder() {
    for (side, vni) in SIDES {
        let [before, after] = nested(side);
        let mut bench = Bench::new(&before);
        bench.change(&after, &[Node::Switch(0), Node::Switch(1)]);
        let accepted = counter(&bench.switches[0], "packets_total");
        assert_eq!(bench.open(NEW, vni, HOST), None, "{side}");
        assert_eq!(counter(&bench.switches[0], "packets_total"), accepted);
        bench.assert_serves(NEW, vni, NEIGHBOUR);
        bench.tell(&EVERYONE);
        bench.assert_serves(NEW, vni, HOST);
    }
}

/// Both tenants are behind one gateway, so a switch with the old table cannot tell their packets apart.
#[test]
fn a_worker_that_lacks_a_hand_over_hears_of_it_from_any_switch_that_has_it() {
    let [before, after] = ["old", "new"].map(|name| {
        let tenants =
            (0..20).map(|number| tenant(&format!("{name}{number}"), 5000 + number, &via("10.0.0.0/24", OLD)));
        routes("tenants", &[("10.0.0.0/16", NEW)]) + &String::from_iter(tenants)
    });
    let mut bench = Bench::new(&before);
    let ports = Vec::from_iter((5000..5020).map(|vni| (vni, bench.open(OLD, vni, HOST).unwrap())));
    assert!(ports.iter().all(|&(_, port)| bench.reached_at(port) == Some(OLD)));
    bench.change(&after, &[Node::Switch(1)]);
    assert_eq!(bench.open(OLD, 5000, HOST), None, "the first are told at once");
    bench.run(150);
    for &(vni, port) in &ports {
        assert_eq!((bench.open(OLD, vni, HOST), bench.reached_at(port)), (None, None), "VNI {vni}");
    }
    bench.assert_serves(NEW, 1, HOST);
    bench.tell(&EVERYONE);
    ports.iter().for_each(|&(vni, _)| bench.assert_serves(OLD, vni, HOST));
}

#[test]
fn nor_does_it_send_a_vips_clients_to_the_last_holder() {
    for (vip, range, backend) in [
        ("198.51.100.1:5004", "10.0.0.0/24", "10.0.0.2:5004"),
        ("[2001:db8:1::1]:5004", "2001:db8:2::/64", "[2001:db8:2::2]:5004"),
    ] {
        let bare = routes("tenants", &[])
            + &tenant("old", 5001, &via(range, OLD))
            + &tenant("new", 5002, &via(range, NEW));
        let with_vip = |name| {
            format!(
                "{bare}vips = [{{ address = '{vip}', tenant = '{name}', backends = [{{ address = '{backend}' }}] }}]"
            )
        };
        for (next, meanwhile, afterwards) in [("new", None, NEW), ("old", Some(OLD), OLD)] {
            let (mut bench, vip) = (Bench::new(&with_vip("old")), vip.parse().unwrap());
            assert_eq!(bench.reached_at(vip), Some(OLD));
            bench.change(&bare, &[]);
            bench.change(&with_vip(next), &[Node::Switch(0), Node::Switch(1)]);
            assert_eq!(bench.reached_at(vip), meanwhile);
            bench.tell(&EVERYONE);
            assert_eq!(bench.reached_at(vip), Some(afterwards));
        }
    }
}

#[test]
fn while_a_hand_over_waits_for_a_switch_the_range_is_nobodys_on_either_side() {
    for (side, vni) in SIDES {
        let [before, after] = [OLD, NEW].map(|holder| routes(side, &[("10.0.0.0/24", holder)]));
        let mut bench = Bench::new(&before);
        bench.begin(&after);
        bench.tell(&EVERYONE);
        assert_eq!([OLD, NEW].map(|holder| bench.open(holder, vni, HOST)), [None, None], "{side}");
        bench.tier.log(Record::Spread);
        bench.tell(&EVERYONE);
        bench.assert_serves(NEW, vni, HOST);
    }
}

#[test]
fn a_vip_whose_removal_waits_with_its_backends_range_opens_no_flow_for_the_next_holder_to_get() {
    let [before, after] = [OLD, NEW].map(|holder| routes("backends", &[("10.0.0.0/24", holder)]));
    let vips = "vips = [{ address = '198.51.100.1:5004', backends = [{ address = '10.0.0.2:5004' }] }]";
    let (mut bench, vip) = (Bench::new(&(before + vips)), "198.51.100.1:5004".parse().unwrap());
    bench.begin(&after);
    bench.tell(&EVERYONE);
    assert_eq!(bench.reached_at(vip), None);
    bench.tier.log(Record::Spread);
    bench.tell(&EVERYONE);
    assert_eq!(bench.reached_at(vip), None);
}

#[test]
fn a_removed_tenants_hosts_do_not_go_on_as_the_default_tenants() {
    let bare = routes("tenants", &[]);
    let mut bench = Bench::new(&(bare.clone() + &tenant("old", 1, &via("10.0.0.0/24", OLD))));
    let port = bench.open(OLD, 1, HOST).unwrap();
    bench.change(&bare, &EVERYONE);
    assert_eq!(bench.open(OLD, 1, HOST), None);
    bench.change(&routes("tenants", &[("10.0.0.0/24", NEW)]), &EVERYONE);
    assert_eq!(bench.reached_at(port), None);
    bench.assert_serves(NEW, 1, HOST);
}

#[test]
fn a_named_tenant_does_not_pass_for_the_default_one_by_sending_from_outside_its_routes() {
    let mut bench = Bench::new(&(routes("tenants", &[]) + &tenant("one", 1, &via("10.0.0.0/24", OLD))));
    assert_eq!([HOST, NEIGHBOUR].map(|host| bench.open(OLD, 1, host).is_some()), [true, false]);
}

#[test]
fn a_peer_that_speaks_for_a_range_with_no_route_opens_no_flow_for_its_next_holder_to_get() {
    let speaker =
        "['192.0.2.0/24', { side = 'tenants', prefix = '192.0.2.1/32', speaks_for = ['10.0.0.0/8'] }]";
    let mut bench =
        Bench::new(&routes("tenants", &[("10.0.9.0/24", NEW)]).replace("['192.0.2.0/24']", speaker));
    assert_eq!([HOST, NEIGHBOUR].map(|host| bench.open(OLD, 1, host).is_some()), [false, true]);
}

#[test]
fn in_a_shared_vni_no_tenant_sends_an_ipv6_error_about_anothers_flow() {
    let tenants =
        tenant("one", 1, &via("2001:db8:1::/64", OLD)) + &tenant("two", 1, &via("2001:db8:2::/64", OLD));
    let mut bench = Bench::new(&(routes("tenants", &[("2001:db8:3::/64", OLD)]) + &tenants));
    for (sender, about, is_taken) in [
        ("[2001:db8:1::1]:0", "[2001:db8:1::2]:53", true),
        ("[fe80::1]:0", "[2001:db8:1::2]:53", true),
        ("[2001:db8:7::1]:0", "[2001:db8:1::2]:53", true),
        ("[2001:db8:2::2]:0", "[2001:db8:1::2]:53", false),
        ("[2001:db8:3::2]:0", "[2001:db8:1::2]:53", false),
        ("[2001:db8:1::2]:0", "[2001:db8:3::2]:53", false),
    ] {
        let client = "[2001:db8:9::2]:5004";
        let [source, destination] = [sender, client].map(|it| it.parse().unwrap());
        let (transport, payload) = (Transport::FragmentationNeeded { mtu: 1300 }, &udp(client, about));
        let before = counter(&bench.switches[0], "packets_total");
        bench.send_frame(
            (OLD, OLD),
            1,
            &<IpPacket>::to_vec(&IpPacket { source, destination, transport, payload }),
        );
        assert_eq!(counter(&bench.switches[0], "packets_total") > before, is_taken, "{sender}");
    }
}

/// Each calls its own forward, from the public address that they share and with the same identification.
fn assert_hairpinned_fragments_are_not_joined(payload_of: fn(u8) -> Vec<u8>) {
    let forward = |port, name| {
        format!(
            "{{ address = '203.0.113.1:{port}', tenant = '{name}', backends = [{{ address = '10.0.0.9:700' }}] }}"
        )
    };
    let lines = routes("tenants", &[]).replace("prefix = '0.0.0.0/0'", "mtu = 1400, prefix = '0.0.0.0/0'")
        + &tenant("one", 5001, &via("10.0.0.0/24", OLD))
        + &tenant("two", 5002, &via("10.0.0.0/24", NEW))
        + &format!("public = ['203.0.113.1']\nvips = [{}, {}]", forward(1, "one"), forward(2, "two"));
    for has_checksum in [false, true] {
        let mut bench = Bench::new(&lines);
        // The first datagrams open their flows, and the second take the fast path.
        for _ in 0..2 {
            let [one, two] = [OLD, NEW].map(|customer| {
                let (source, destination) =
                    (HOST.parse().unwrap(), ([203, 0, 113, 1], customer.into()).into());
                let (transport, payload) = (Transport::Udp, &payload_of(customer)[..]);
                let mut packet = <IpPacket>::to_vec(&IpPacket { source, destination, transport, payload });
                let ip = ipv4::Header { fragment: 0.into(), ..*ipv4::split(&packet).unwrap().0 };
                ip.write_with_checksum(&mut packet[..20]);
                if !has_checksum {
                    packet[26..28].fill(0);
                }
                bench.fragments.clear();
                bench.send_frame((customer, customer), 5000 + u32::from(customer), &packet);
                <[_; 2]>::try_from(bench.fragments.clone()).unwrap()
            });
            for (last, reached) in [(&two[1], None), (&one[1], Some(OLD))] {
                bench.send_frame((ROUTER, ROUTER), OUTSIDE, &one[0]);
                let to = bench.send_frame((ROUTER, ROUTER), OUTSIDE, last).map(|left| left.to);
                assert!(to.is_none() || reached.is_some(), "two tenants' fragments were joined");
                assert_eq!(to, reached);
            }
        }
    }
}

#[test]
fn two_tenants_hairpinned_fragments_are_not_joined() {
    assert_hairpinned_fragments_are_not_joined(|customer| vec![customer; 1420]);
}

#[test]
fn nor_are_they_if_their_bytes_have_the_same_sum() {
    assert_hairpinned_fragments_are_not_joined(|customer| [customer, 0, 100 - customer, 0].repeat(355));
}

#[test]
fn a_removed_customers_hosts_do_not_go_on_as_those_of_the_range_around_them() {
    let wide = via("10.0.0.0/16", NEW).replace("192.0.2.2", "192.0.2.1");
    let named = routes("tenants", &[]) + &tenant("big", 5001, &wide);
    let unnamed = |side, list: &[_]| routes(side, list).replace("192.0.2.2", "192.0.2.1");
    let (both, small) =
        ([("10.0.0.0/16", NEW), ("10.0.0.0/24", OLD)], |vni| tenant("small", vni, &via("10.0.0.0/24", OLD)));
    for (vni, before, after) in [
        (5001, named.clone() + &small(5001), named),
        (1, unnamed("tenants", &both[..1]) + &small(1), unnamed("tenants", &both[..1])),
        (1, unnamed("tenants", &both), unnamed("tenants", &both[..1])),
        (3, unnamed("backends", &both), unnamed("backends", &both[..1])),
    ] {
        let mut bench = Bench::new(&before);
        bench.assert_serves(OLD, vni, HOST);
        bench.change(&after, &EVERYONE);
        let passes =
            [OLD, NEW, ROUTER].map(|mac| bench.send_frame((OLD, mac), vni, &udp(HOST, SERVER)).is_some());
        assert_eq!(passes, [false, true, true], "{before}");
        bench.change(&before, &EVERYONE);
        bench.assert_serves(OLD, vni, HOST);
    }
}

#[test]
fn the_last_holder_does_not_get_in_by_a_wider_route_through_its_next_hop() {
    for (side, vni) in SIDES {
        let [before, after] = [OLD, NEW].map(|holder| {
            routes(side, &[("10.0.0.0/16", 3), ("10.0.0.0/24", holder)]).replace("192.0.2.3", "192.0.2.1")
        });
        let mut bench = Bench::new(&before);
        bench.assert_serves(OLD, vni, HOST);
        bench.change(&after, &EVERYONE);
        assert_eq!(bench.open(OLD, vni, HOST), None, "the last holder opens a flow");
        bench.assert_serves(NEW, vni, HOST);
        assert!(bench.send_frame((OLD, 3), vni, &udp(NEIGHBOUR, SERVER)).is_some());
    }
}

#[test]
fn but_a_tenant_may_merge_its_own_routes() {
    let (wide, bare) = (via("10.0.0.0/16", NEW).replace("192.0.2.2", "192.0.2.1"), routes("tenants", &[]));
    let both = format!("{wide} }}, {{ {}", via("10.0.0.0/24", OLD));
    let mut bench = Bench::new(&(bare.clone() + &tenant("one", 5001, &both)));
    let port = bench.open(OLD, 5001, HOST).unwrap();
    bench.change(&(bare + &tenant("one", 5001, &wide)), &EVERYONE);
    assert_eq!(bench.open(OLD, 5001, HOST), Some(port));
}

// Known issue: journal/bugs/cut-node-delays-holder.md
#[test]
#[should_panic(expected = "the holder is refused")]
fn a_worker_that_hears_no_leader_serves_the_next_holder_within_a_minute() {
    let [before, after] = nested("tenants");
    let mut bench = Bench::new(&before);
    bench.change(&after, &[Node::Switch(0), Node::Switch(1)]);
    bench.run(6000);
    bench.assert_serves(NEW, 1, HOST);
}

#[test]
fn a_named_tenants_many_removals_do_not_hide_a_hand_over_from_a_worker_that_is_behind() {
    let [before, after] = nested("tenants");
    let hosts =
        Vec::from_iter((0..4097).map(|it| via(&format!("10.1.{}.{}/32", it / 128, it % 128 * 2), OLD)));
    let large = |count| tenant("large", 5001, &hosts[..count].join(" }, { "));
    let mut bench = Bench::new(&(before + &large(4097)));
    let port = bench.open(OLD, 1, HOST).unwrap();
    bench.change(&(after.clone() + &large(4097)), &[]);
    bench.change(&(after + &large(1)), &EVERYONE);
    assert_eq!(bench.reached_at(port), None);
}

#[test]
fn a_switch_that_has_stalled_joins_no_fragments_that_came_a_second_apart() {
    let [source, destination] = [HOST, SERVER].map(|it| it.parse().unwrap());
    let mut packet =
        <IpPacket>::to_vec(&IpPacket { source, destination, transport: Transport::Udp, payload: &[7; 1000] });
    fragment::allow(&mut packet, 0);
    for (apart, passes) in [(ms(1), 1), (ms(1000), 0)] {
        let mut bench = Bench::new(&routes("tenants", &[("10.0.0.0/24", OLD)]));
        let (now, mut arrived_at) = (bench.tier.now + ms(1100), bench.tier.now);
        fragment::split(&packet, 576, |piece| {
            let mut datagram = Vec::new();
            edge::write_vxlan(&mut datagram, 1, edge::GATEWAY_MAC, piece);
            bench.switches[0].handle_edge(now, arrived_at, ([192, 0, 2, OLD], 9).into(), &datagram);
            arrived_at = arrived_at + apart;
        });
        bench.tier.now = now;
        // It leaves as it came, in two fragments.
        assert_eq!(bench.run(20).len(), 2 * passes);
    }
}

#[test]
fn fragments_keep_their_size_and_no_trailer_leaves() {
    let lines = routes("tenants", &[("10.0.0.0/24", OLD)]).replace("9' },", "9', mtu = 1400 },");
    let mut bench = Bench::new(&lines);
    let [source, destination] = [HOST, SERVER].map(|it| it.parse().unwrap());
    let mut packet =
        <IpPacket>::to_vec(&IpPacket { source, destination, transport: Transport::Udp, payload: &[7; 1500] });
    fragment::allow(&mut packet, 0);
    fragment::split(&packet, 576, |piece| _ = bench.send_frame((OLD, OLD), 1, piece));
    assert_eq!(Vec::from_iter(bench.fragments.iter().map(|it| it.len())), [572, 572, 424]);
}

#[test]
fn an_address_that_is_given_to_a_tenant_counts_as_shared_while_it_has_anothers_flows() {
    let shared = routes("tenants", &[("10.0.0.0/24", OLD)]);
    let mut bench = Bench::new(&format!("public = ['203.0.113.1']\n{shared}"));
    let old = bench.open(OLD, 1, HOST).unwrap();
    let owner = tenant("one", 5001, &via("10.0.0.0/24", NEW)).replace("vni", "public = ['203.0.113.1'], vni");
    bench.change(&format!("public = ['203.0.113.1-203.0.113.2']\n{shared}{owner}"), &EVERYONE);
    let new = bench.open(NEW, 5001, HOST).unwrap();
    assert_eq!((old.ip(), bench.reached_at(old)), (new.ip(), Some(OLD)));
    let [for_new, for_old] = [new, old].map(|destination| {
        let (source, transport, mut pieces) = (SERVER.parse().unwrap(), Transport::Udp, Vec::new());
        let mut packet =
            <IpPacket>::to_vec(&IpPacket { source, destination, transport, payload: &[7; 1000] });
        packet[26..28].fill(0);
        fragment::allow(&mut packet, 0);
        fragment::split(&packet, 576, |piece| pieces.push(piece.to_vec()));
        pieces
    });
    bench.send_frame((ROUTER, ROUTER), OUTSIDE, &for_new[0]);
    assert!(bench.send_frame((ROUTER, ROUTER), OUTSIDE, &for_old[1]).is_none(), "they were joined");

    let listed = Vec::from_iter(bench.tier.cluster.table.handed_over.clone());
    let earlier = listed.iter().map(|&(address, version)| (address, version - 1)).collect();
    for (cleared, passes) in [(earlier, false), (listed, true)] {
        bench.tier.log(Record::AddressesCleared(cleared));
        bench.tell(&EVERYONE);
        bench.send_frame((ROUTER, ROUTER), OUTSIDE, &for_new[0]);
        assert_eq!(bench.send_frame((ROUTER, ROUTER), OUTSIDE, &for_new[1]).is_some(), passes);
    }
}

#[test]
fn a_tenant_may_merge_its_own_routes_after_one_host_has_gone_to_another() {
    let (wide, bare) = (via("10.0.0.0/16", NEW).replace("192.0.2.2", "192.0.2.1"), routes("tenants", &[]));
    let both = bare.clone() + &tenant("one", 5001, &format!("{wide} }}, {{ {}", via("10.0.0.0/24", OLD)));
    let other = tenant("two", 5001, &via("10.0.0.250/32", 3));
    let mut bench = Bench::new(&both);
    bench.change(&(both + &other), &EVERYONE);
    let port = bench.open(OLD, 5001, HOST).unwrap();
    bench.change(&(bare + &tenant("one", 5001, &wide) + &other), &EVERYONE);
    assert_eq!(bench.open(OLD, 5001, HOST), Some(port), "the tenant's own flow is dropped");
}

#[test]
fn a_range_that_comes_back_to_a_tenants_wider_route_may_send_from_its_old_mac() {
    let (wide, bare) = (via("10.0.0.0/16", NEW).replace("192.0.2.2", "192.0.2.1"), routes("tenants", &[]));
    let mut bench = Bench::new(
        &(bare.clone() + &tenant("one", 5001, &format!("{wide} }}, {{ {}", via("10.0.0.0/24", OLD)))),
    );
    let merged = bare + &tenant("one", 5001, &wide);
    bench.change(&(merged.clone() + &tenant("two", 5001, &via("10.0.0.0/24", 3))), &EVERYONE);
    bench.change(&merged, &EVERYONE);
    assert!(bench.open(OLD, 5001, HOST).is_some(), "the tenant's own flow is dropped");
}

#[test]
fn a_removed_tenants_bundles_do_not_pass_for_those_of_the_neighbour_that_shared_its_next_hop() {
    for (hop, passes) in [("192.0.2.2", [false, true, true]), ("192.0.2.1", [true; 3])] {
        let with = |prefix| routes("tenants", &[]) + &tenant("wide", 5001, &via(prefix, NEW));
        let narrow = tenant("narrow", 5001, &via("10.0.0.0/24", OLD).replace("192.0.2.1", hop));
        let mut bench = Bench::new(&(with("10.0.0.0/16") + &narrow));
        let cases = [("10.0.0.0/16", HOST), ("10.0.0.0/16", NEIGHBOUR), ("10.0.0.0/24", HOST)];
        let passed = cases.map(|(prefix, host)| {
            bench.change(&with(prefix), &EVERYONE);
            let (packet, now) = (udp(host, SERVER), bench.tier.now);
            let length = (packet.len() as u16).to_be_bytes();
            let bundle = [&edge::BUNDLE_HEADER[..], &length, &5001_u32.to_be_bytes(), &packet].concat();
            bench.switches[0].handle_edge(now, now, ([192, 0, 2, NEW], 9).into(), &bundle);
            !bench.run(5).is_empty()
        });
        assert_eq!(passed, passes);
    }
}

/// Whether a bundle from the next hop `NEW` passes, after the tier has had each of these sets of tenants.
fn does_a_bundle_pass_after(tenants: &[&str]) -> bool {
    let mut bench = Bench::new(&(routes("tenants", &[]) + tenants[0]));
    for next in &tenants[1..] {
        bench.change(&(routes("tenants", &[]) + next), &EVERYONE);
    }
    does_a_bundle_pass(&mut bench, 5001)
}

fn does_a_bundle_pass(bench: &mut Bench, vni: u32) -> bool {
    let (packet, now) = (udp(HOST, SERVER), bench.tier.now);
    let length = (packet.len() as u16).to_be_bytes();
    let bundle = [&edge::BUNDLE_HEADER[..], &length, &vni.to_be_bytes(), &packet].concat();
    bench.switches[0].handle_edge(now, now, ([192, 0, 2, NEW], 9).into(), &bundle);
    !bench.run(5).is_empty()
}

fn narrow_tenant_at_the_new_hop() -> String {
    tenant("narrow", 5001, &via("10.0.0.0/24", OLD).replace("192.0.2.1", "192.0.2.2"))
}

#[test]
fn a_new_holders_bundles_pass_after_its_route_is_merged_into_its_wider_one() {
    let [wide, range] = ["10.0.0.0/16", "10.0.0.0/24"].map(|prefix| via(prefix, NEW));
    let both = tenant("wide", 5001, &format!("{wide} }}, {{ {range}"));
    let wide = tenant("wide", 5001, &wide);
    assert!(does_a_bundle_pass_after(&[&(narrow_tenant_at_the_new_hop() + &wide), &wide, &both, &wide]));
}

#[test]
fn bundles_pass_from_a_next_hop_that_the_removed_route_never_had() {
    let stay =
        tenant("wide", 5001, &via("10.0.0.0/16", NEW)) + &tenant("widest", 5001, &via("10.0.0.0/8", OLD));
    assert!(does_a_bundle_pass_after(&[&(tenant("narrow", 5001, &via("10.0.0.0/24", OLD)) + &stay), &stay]));
}

#[test]
fn a_removed_tenants_bundles_do_not_pass_for_those_of_a_later_neighbour() {
    let wide = tenant("wide", 5001, &via("10.0.0.0/16", NEW));
    assert!(does_a_bundle_pass_after(&["", &wide]));
    assert!(!does_a_bundle_pass_after(&[&narrow_tenant_at_the_new_hop(), "", &wide]));
}

#[test]
fn a_range_moves_in_two_steps_unless_its_last_holder_was_behind_the_old_next_hop() {
    let elsewhere = tenant("narrow", 5001, &via("10.0.0.0/24", OLD));
    for (narrow, interim_hop) in [(elsewhere, NEW), (narrow_tenant_at_the_new_hop(), 3)] {
        let with = |route: &str| routes("tenants", &[]) + &tenant("wide", 5001, route);
        let wide = via("10.0.0.0/16", NEW);
        let mut bench = Bench::new(&(with(&wide) + &narrow));
        bench.change(&with(&wide), &EVERYONE);
        bench.begin(&with(&format!("{wide} }}, {{ {}", via("10.0.0.0/24", 3))));
        let interim = &bench.tier.cluster.table.config.tenants.get("wide").unwrap().tenant;
        assert_eq!(interim.routes[1].via, [SocketAddr::from(([192, 0, 2, interim_hop], 4789))]);
    }
}

#[test]
fn a_removed_tenants_bundles_do_not_pass_from_one_of_its_peers_either() {
    let [wide, range] = ["10.0.0.0/16", "10.0.0.0/24"].map(|prefix| tenant("wide", 5001, &via(prefix, NEW)));
    for (peers, passes) in [("192.0.2.2/32", false), ("192.0.2.0/29", false), ("192.0.2.4/30", true)] {
        let narrow = tenant("narrow", 5001, &via("10.0.0.0/24", OLD));
        let both = narrow.replace("routes", &format!("peers = ['{peers}'], routes")) + &wide;
        assert_eq!(does_a_bundle_pass_after(&[&both, &wide]), passes, "{peers}");
        assert!(does_a_bundle_pass_after(&[&both, &range]));
    }
}

#[test]
fn nor_do_a_removed_routes_bundles_from_a_peer_that_spoke_for_it() {
    let listed = "peers = [{ side = 'tenants', prefix = '192.0.2.2/32', speaks_for = ['10.0.0.0/24'] }, ";
    let before = routes("tenants", &[("10.0.0.0/16", NEW), ("10.0.0.0/24", OLD)]);
    let passes = [before.replace("peers = [", listed), before].map(|before| {
        let mut bench = Bench::new(&before);
        bench.change(&routes("tenants", &[("10.0.0.0/16", NEW)]), &EVERYONE);
        does_a_bundle_pass(&mut bench, 1)
    });
    assert_eq!(passes, [false, true]);
}

/// A range has gone to `NEW`. The next hop of `OLD` still has a wider route.
fn handed_over_beside_a_wider_route(format: u8, edit: impl Fn(String) -> String) -> Bench {
    let [before, after] = [OLD, NEW].map(|holder| {
        edit(
            routes("tenants", &[("10.0.0.0/16", 3), ("10.0.0.0/24", holder)])
                .replace("192.0.2.3", "192.0.2.1"),
        )
    });
    let mut bench = Bench::in_format(format, &before);
    bench.change(&after, &EVERYONE);
    bench
}

#[test]
fn a_wider_route_does_not_admit_a_last_holder_that_has_the_same_mac_as_the_next() {
    let mut bench =
        handed_over_beside_a_wider_route(ferry_wire::VERSION, |lines| lines.replace("00:02'", "00:01'"));
    assert_eq!(
        [OLD, NEW].map(|hop| bench.send_frame((hop, OLD), 1, &udp(HOST, SERVER)).is_some()),
        [false, true]
    );
}

#[test]
fn a_backup_of_format_7_keeps_its_removed_routes() {
    let Bench { tier, .. } = handed_over_beside_a_wider_route(7, |lines| lines);
    let removed = tier.cluster.table.removed_routes.clone();
    let restored = tier.cluster.restore(2, &Default::default(), 0).table;
    assert!(!removed.is_empty() && restored.format > 7);
    assert_eq!(restored.removed_routes, removed);
}

#[test]
fn a_tenants_side_with_no_routes_stays_open_when_a_named_tenant_is_removed() {
    for (vni, passes) in [(5001, [true, true]), (1, [false, true])] {
        let bare = routes("tenants", &[]);
        let mut bench = Bench::new(&(bare.clone() + &tenant("gone", vni, &via("10.0.0.0/24", OLD))));
        bench.change(&bare, &EVERYONE);
        assert_eq!([HOST, NEIGHBOUR].map(|host| bench.open(NEW, 1, host).is_some()), passes);
    }
}

#[test]
fn a_range_that_grows_inside_its_neighbours_is_its_tenants_until_that_is_removed() {
    let wide = tenant("wide", 5001, &via("10.0.0.0/16", NEW));
    let grown = narrow_tenant_at_the_new_hop() + &wide;
    let small = grown.replace("10.0.0.0/24", "10.0.0.128/25");
    assert!(does_a_bundle_pass_after(&[&small, &grown]));
    assert!(!does_a_bundle_pass_after(&[&small, &grown, &wide]));
}

#[test]
fn a_removed_tenant_does_not_pass_for_a_neighbour_that_has_its_next_hop_and_its_mac() {
    let [wide, range] = ["10.0.0.0/16", "10.0.0.0/24"].map(|prefix| via(prefix, NEW));
    let with = |route: &str| routes("tenants", &[]) + &tenant("wide", 5001, route);
    let mut bench = Bench::new(&(with(&wide) + &tenant("narrow", 5001, &range)));
    for (route, passes) in [(&wide, false), (&format!("{wide} }}, {{ {range}"), true), (&wide, true)] {
        bench.change(&with(route), &EVERYONE);
        assert_eq!(
            [does_a_bundle_pass(&mut bench, 5001), bench.open(NEW, 5001, HOST).is_some()],
            [passes; 2]
        );
    }
}

#[test]
fn a_worker_that_starts_after_a_vip_has_changed_hands_drops_what_its_switch_accepted_before_that() {
    let [before, after] = ["one", "two"].map(|name| {
        let vip = format!(
            "address = '198.51.100.1:99', tenant = '{name}', backends = [{{ address = '10.0.0.9:99' }}]"
        );
        routes("tenants", &[])
            + &tenant("one", 5001, &via("10.0.0.0/24", OLD))
            + &tenant("two", 5002, &via("10.0.0.0/24", NEW))
            + &format!("vips = [{{ {vip} }}]")
    });
    for is_early in [true, false] {
        let mut bench = Bench::new(&before);
        bench.loses_bundles = true;
        let send =
            |bench: &mut Bench| bench.send_frame((ROUTER, ROUTER), OUTSIDE, &udp(SERVER, "198.51.100.1:99"));
        is_early.then(|| send(&mut bench));
        bench.change(&after, &EVERYONE);
        bench.run(30);
        (!is_early).then(|| send(&mut bench));
        bench.worker = Worker::new(A, applicant(0), 1, [0; 32]);
        bench.tell(&EVERYONE);
        bench.loses_bundles = false;
        assert_eq!(bench.run(200).len(), usize::from(!is_early));
    }
}

#[test]
fn only_a_source_that_is_surely_the_tiers_must_have_its_identification() {
    let lines = "public = ['203.0.113.1-203.0.113.2']\nretired = ['203.0.113.2']
        vips = [{ address = '198.51.100.1:99', backends = [{ address = '172.16.0.2:99' }] }]";
    let policy = ferry_flows::Policy::of(&Tier::new(lines).cluster.table);
    for (from, to, is_dropped) in [
        ("203.0.113.1:5000", "198.51.100.1:99", true),
        ("198.51.100.1:99", "203.0.113.1:5000", true),
        ("203.0.113.2:5000", "198.51.100.1:99", false),
        ("198.51.100.1:98", "203.0.113.1:5000", false),
    ] {
        let [source, destination] = [from, to].map(|it| it.parse().unwrap());
        let packet = IpPacket { source, destination, transport: Transport::Udp, payload: &[7; 3000] };
        assert_eq!(
            policy.is_misassembled(&<IpPacket>::to_vec(&packet), ferry_flows::Spacing::Near),
            is_dropped,
            "{from}"
        );
    }
}

#[test]
fn an_upgrade_refuses_no_range_that_a_switch_of_format_7_has_admitted() {
    let [wide, range] = ["10.0.0.0/16", "10.0.0.0/24"].map(|prefix| via(prefix, NEW));
    let after = routes("tenants", &[]) + &tenant("wide", 5001, &wide);
    for is_rollback in [false, true] {
        let mut bench = Bench::in_format(7, &(after.clone() + &tenant("narrow", 5001, &range)));
        let start = |bench: &mut Bench, newest| {
            let mut applicant = applicant(0);
            applicant.formats.newest = newest;
            bench.tier.log(Record::Joined { node: NodeId::Switch(SWITCHES[2]), applicant });
        };
        start(&mut bench, if is_rollback { 8 } else { 7 });
        bench.change(&after, &[]);
        start(&mut bench, if is_rollback { 7 } else { 8 });
        start(&mut bench, 8);
        let mut table = bench.tier.cluster.table;
        table.raise_format();
        let mut bench = Bench::new(&after);
        bench.tier.cluster.table.removed_routes = table.removed_routes;
        bench.tier.log(Record::TimeoutsFell);
        bench.tell(&EVERYONE);
        assert!(does_a_bundle_pass(&mut bench, 5001));
    }
}

#[test]
fn a_next_hop_that_was_named_for_part_of_a_removed_range_stays_so_for_that_part() {
    let [gone, lower, upper, wide] = ["10.0.0.0/24", "10.0.0.0/25", "10.0.0.128/25", "10.0.0.0/22"]
        .map(|prefix| tenant("next", 5001, &via(prefix, NEW)));
    let first = gone.replace("next", "gone");
    assert!(does_a_bundle_pass_after(&[&first, "", &lower, &wide]));
    assert!(!does_a_bundle_pass_after(&[&first, "", &upper, &wide]));
    assert!(does_a_bundle_pass_after(&[&first, "", &upper, &gone, &wide]));
}

#[test]
fn a_later_holder_elsewhere_does_not_end_the_refusal_of_the_one_before() {
    let wide = tenant("wide", 5001, &via("10.0.0.0/16", NEW));
    let next = tenant("next", 5001, &via("10.0.0.0/24", OLD)) + &wide;
    assert!(!does_a_bundle_pass_after(&[&(narrow_tenant_at_the_new_hop() + &wide), &wide, &next, &wide]));
}

#[test]
fn a_removed_route_of_the_default_tenant_does_not_pass_for_a_named_one_with_its_mac() {
    let wide = tenant("wide", 1, &via("10.0.0.0/16", NEW));
    let mut bench = Bench::new(&(routes("tenants", &[("10.0.0.0/24", NEW)]) + &wide));
    bench.change(&(routes("tenants", &[]) + &wide), &EVERYONE);
    assert!(!does_a_bundle_pass(&mut bench, 1));
}

/// Its packet reaches a switch that has the route, just before the worker has it too.
#[test]
fn a_backend_in_a_range_that_was_removed_long_ago_loses_nothing_when_that_is_added_again() {
    let others = ("10.0.9.0/24", NEW);
    let with = |holder| routes("backends", &[others, ("10.0.0.0/24", holder)]);
    let mut bench = Bench::new(&with(OLD));
    bench.change(&routes("backends", &[others]), &EVERYONE);
    bench.run(300);
    bench.change(&with(NEW), &[Node::Switch(0), Node::Switch(1)]);
    bench.loses_bundles = true;
    assert_eq!(bench.open(NEW, 3, HOST), None);
    bench.tell(&EVERYONE);
    bench.loses_bundles = false;
    assert_eq!(bench.run(100).len(), 1);
}
