//! Whose packets a switch takes, for which side, and for which hosts.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_protocol::{ClusterState, Machine, Outbox, Switch};
use ferry_wire::config::{Edge, Route};
use ferry_wire::edge_peer::EdgePeer;
use ferry_wire::log::{Predecessor, Record};
use ferry_wire::message::{Message, Order};
use ferry_wire::packet::build::{IpPacket, Packet, Transport};
use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::ipv4;
use ferry_wire::removal::Removal;
use ferry_wire::sources::Sources;
use ferry_wire::table::Applicant;
use ferry_wire::{ConfigFile, CoordinatorId, Epoch, NodeId, Side, SlotId, SwitchId, Time, WorkerId, edge};

const SERVER: &str = "192.0.2.1:53";
const TAKEN: &str = "packets_total";
const FORGED: &str = "wrong_source";

fn udp(source: &str, destination: &str) -> Vec<u8> {
    let [source, destination] = [source, destination].map(|end| end.parse().unwrap());
    Packet { source, destination, transport: Transport::Udp, payload: &[] }.to_vec()
}

fn switch(peers: &[(&str, Option<Side>)], routes: Vec<Route>) -> Switch {
    following(cluster(peers, routes))
}

fn cluster(peers: &[(&str, Option<Side>)], routes: Vec<Route>) -> ClusterState {
    let mut config = ConfigFile::default().resolve([1, 2]).unwrap();
    config.edge.routes = routes;
    config.edge.peers = peers.iter().map(|&(at, side)| EdgePeer::new(at.parse().unwrap(), side)).collect();
    let (applicant, slots) = (applicant(), (0..config.slots).map(SlotId).collect());
    let mut cluster = ClusterState::new(0, config);
    for node in [NodeId::Switch(SwitchId(0)), NodeId::Worker(WorkerId(0))] {
        cluster.apply(&Record::Joined { node, applicant }, 0);
    }
    cluster.apply(&Record::VotersProposed { switches: [SwitchId(0)].into() }, 0);
    cluster.apply(&Record::VotersAdopted, 0);
    let (successor, _) = cluster.table.workers().next().unwrap();
    cluster.apply(&Record::Inherited { epoch: Epoch(1), successor, slots }, 0);
    cluster
}

fn applicant() -> Applicant {
    let address = "127.0.0.1:1".parse().unwrap();
    Applicant { nonce: 0, process: 0, address, threads: 1, formats: ferry_flows::FORMATS }
}

fn following(cluster: ClusterState) -> Switch {
    joined(Time::ZERO, cluster)
}

fn joined(at: Time, cluster: ClusterState) -> Switch {
    let mut switch = Switch::new(SwitchId(0), applicant(), 1);
    let order = Message::Order(cluster.table.identity, Order::RoutingTable(Box::new(cluster.table)));
    switch.handle_message(at, NodeId::Coordinator(CoordinatorId(0)), order);
    switch
}

/// The counter that a packet from this host raises on each side, whether it comes alone or in a bundle.
fn fates(switch: &mut Switch, host: &str) -> [&'static str; 3] {
    fates_of(switch, host, &udp("10.0.0.1:1000", SERVER))
}

fn fates_of(switch: &mut Switch, host: &str, packet: &[u8]) -> [&'static str; 3] {
    [1, 2, 3].map(|vni| {
        let (mut alone, mut bundle) = (Vec::new(), edge::BUNDLE_HEADER.to_vec());
        edge::write_vxlan(&mut alone, vni, [2; 6], packet);
        edge::write_bundled(&mut bundle, vni, packet);
        let [alone, bundled] = [alone, bundle].map(|datagram| {
            let before = switch.counters();
            switch.handle_edge(Time::ZERO, Time::ZERO, format!("{host}:9").parse().unwrap(), &datagram);
            let raised = switch.counters().into_iter().find(|counter| !before.contains(counter)).unwrap();
            raised.reason.unwrap_or(raised.name)
        });
        assert_eq!(alone, bundled);
        alone
    })
}

#[test]
fn a_switch_takes_what_came_once_it_had_joined_however_late_it_reads_it_and_nothing_older() {
    let at = |s| Time::ZERO + Duration::from_secs(s);
    let (mut switch, mut datagram) =
        (joined(at(5), cluster(&[("127.0.0.1/32", None)], Vec::new())), Vec::new());
    edge::write_vxlan(&mut datagram, 1, [2; 6], &udp("10.0.0.1:1000", SERVER));
    let fates = [4, 5, 4, 6].map(|arrived_s| {
        let before = switch.counters();
        switch.handle_edge(at(9), at(arrived_s), "127.0.0.1:9".parse().unwrap(), &datagram);
        let raised = switch.counters().into_iter().find(|counter| !before.contains(counter)).unwrap();
        raised.reason.unwrap_or(raised.name)
    });
    assert_eq!(fates, ["not_joined", TAKEN, "not_joined", TAKEN]);
}

#[test]
fn a_peer_speaks_only_for_the_sides_that_it_is_listed_on() {
    let switch = &mut switch(
        &[
            ("192.0.2.1/32", Some(Side::Outside)),
            ("192.0.2.128/25", Some(Side::Tenants)),
            ("192.0.2.200/32", Some(Side::Backends)),
            ("192.0.2.2/32", None),
        ],
        Vec::new(),
    );
    let (taken, wrong) = ("packets_total", "wrong_side");
    assert_eq!(fates(switch, "192.0.2.1"), [wrong, taken, wrong]);
    assert_eq!(fates(switch, "[::ffff:192.0.2.129]"), [taken, wrong, wrong]);
    assert_eq!(fates(switch, "192.0.2.200"), [taken, wrong, taken]);
    assert_eq!(fates(switch, "192.0.2.2"), [taken; 3]);
    assert_eq!(fates(switch, "192.0.2.3"), ["unknown_peer"; 3]);
}

fn routed_switch() -> Switch {
    following(routed())
}

/// Two peers have hosts of their own, and a third is a gateway to all the tenants.
fn routed() -> ClusterState {
    let routes = [
        (Side::Tenants, "10.1.0.0/16", "192.0.2.1"),
        (Side::Tenants, "10.2.0.0/16", "192.0.2.2"),
        (Side::Tenants, "10.4.0.0/16", "192.0.2.2"),
        (Side::Tenants, "10.0.0.0/8", "192.0.2.3"),
        (Side::Backends, "172.16.0.0/24", "192.0.2.1"),
        (Side::Outside, "198.18.0.0/16", "192.0.2.1"),
    ];
    let routes = routes.map(|(side, prefix, hop)| Route {
        side,
        prefix: prefix.parse().unwrap(),
        via: vec![format!("{hop}:4789").parse().unwrap()],
        mac: [2; 6],
        bundled: false,
        gateway: None,
        health_check: false,
        mtu: None,
    });
    cluster(&[("192.0.2.0/24", None)], routes.into())
}

#[test]
fn a_next_hop_speaks_only_for_the_tenants_and_backends_that_are_routed_through_it() {
    let switch = &mut routed_switch();
    let mut fates = |host, source| fates_of(switch, host, &udp(&format!("{source}:1000"), SERVER));
    assert_eq!(fates("192.0.2.1", "10.1.0.1"), [TAKEN, TAKEN, FORGED]);
    assert_eq!(fates("192.0.2.1", "172.16.0.1"), [FORGED, TAKEN, TAKEN]);
    assert_eq!(fates("[::ffff:192.0.2.1]", "10.2.0.1"), [FORGED, TAKEN, FORGED]);
    let of_second = ["10.1.255.255", "10.2.0.0", "10.3.0.1", "10.4.255.255", "10.5.0.0"];
    assert_eq!(of_second.map(|source| fates("192.0.2.2", source)[0]), [FORGED, TAKEN, FORGED, TAKEN, FORGED]);
}

#[test]
fn a_shared_gateway_speaks_for_all_behind_it() {
    for (host, source) in [("192.0.2.3", "10.1.0.1"), ("192.0.2.3", "10.9.0.1")] {
        assert_eq!(fates_of(&mut routed_switch(), host, &udp(&format!("{source}:1000"), SERVER))[0], TAKEN);
    }
}

const SECOND: &str = "192.0.2.2";

/// Takes the first step of a change, and the second if there is one and it may `spread`.
fn change(cluster: &mut ClusterState, spread: bool, change: impl FnOnce(&mut Edge)) {
    let mut config = cluster.config().clone();
    change(&mut config.edge);
    cluster.apply(&Record::Configured { config: config.into() }, 0);
    if spread {
        cluster.apply(&Record::Spread, 0);
    }
}

/// What becomes of the second peer's packets for the first one's host, for its own, and for one that has no route.
fn fates_of_second(cluster: &ClusterState) -> [&'static str; 3] {
    let switch = &mut following(cluster.clone());
    ["10.1.0.1:1000", "10.2.0.1:1000", "11.0.0.1:1000"]
        .map(|host| fates_of(switch, SECOND, &udp(host, SERVER))[0])
}

#[test]
fn a_gateway_whose_last_route_is_removed_speaks_for_nobody() {
    let cluster = &mut routed();
    change(cluster, true, |edge| _ = edge.routes.drain(1..4));
    assert_eq!(fates_of_second(cluster), [FORGED; 3]);
    let reused = Route { prefix: "10.2.0.0/16".parse().unwrap(), ..cluster.config().edge.routes[0].clone() };
    change(cluster, true, |edge| edge.routes.push(reused));
    assert_eq!(fates_of_second(cluster), [FORGED; 3]);
}

#[test]
fn one_whose_routes_go_to_a_floating_address_speaks_only_for_the_hosts_that_are_listed_for_it() {
    let cluster = &mut routed();
    let floating = "192.0.2.9:4789".parse().unwrap();
    change(cluster, true, |edge| edge.routes[1..3].iter_mut().for_each(|route| route.via = vec![floating]));
    assert_eq!(fates_of_second(cluster), [FORGED; 3]);
    change(cluster, true, |edge| edge.peers.push(speaker("192.0.2.2/32", "10.2.0.0/16")));
    assert_eq!(fates_of_second(cluster), [FORGED, TAKEN, FORGED]);
}

fn speaker(prefix: &str, hosts: &str) -> EdgePeer {
    EdgePeer {
        prefix: prefix.parse().unwrap(),
        side: Some(Side::Tenants),
        speaks_for: vec![hosts.parse().unwrap()],
    }
}

#[test]
fn speaks_for_adds_to_a_peers_routes_on_its_own_side_and_gives_other_peers_nothing() {
    let cluster = &mut routed();
    change(cluster, true, |edge| edge.peers.push(speaker("192.0.2.2/32", "11.0.0.0/8")));
    assert_eq!(fates_of_second(cluster), [FORGED, TAKEN, TAKEN]);
    let (switch, packet) = (&mut following(cluster.clone()), udp("11.0.0.1:1000", SERVER));
    assert_eq!(fates_of(switch, SECOND, &packet), [TAKEN, TAKEN, FORGED]);
    assert_eq!(fates_of(switch, "192.0.2.4", &packet), [FORGED, TAKEN, FORGED]);
}

#[test]
fn a_restore_gives_a_former_gateway_nothing() {
    let mut cluster = routed();
    change(&mut cluster, true, |edge| _ = edge.routes.drain(1..4));
    let restored = cluster.clone().restore(2, &Predecessor::default(), 0);
    assert!(restored.table.announced.is_empty());
    assert!(
        !Sources::new(&restored.config().edge, &[])
            .behind(SECOND.parse().unwrap())
            .admits(Side::Tenants, "10.2.0.1/32".parse().unwrap())
    );
}

#[test]
fn routers_that_hand_a_thousand_routes_to_a_floating_address_lose_none_of_their_hosts() {
    let (cluster, hop) = (&mut routed(), |host| SocketAddrV4::new([192, 0, 2, host].into(), 4789).into());
    let like = cluster.config().edge.routes[0].clone();
    let prefix = |n: u32| format!("10.{}.{}.0/24", n / 100, n % 100 * 2).parse().unwrap();
    change(cluster, true, |edge| edge.peers.push(speaker("192.0.2.4/30", "10.0.0.0/12")));
    for via in [vec![hop(5), hop(6)], vec![hop(9)]] {
        let routes = (0..1000).map(|n| Route { prefix: prefix(n), via: via.clone(), ..like.clone() });
        change(cluster, true, |edge| edge.routes = routes.collect());
    }
    assert!(cluster.table.announced.is_empty());
    let switch = &mut following(cluster.clone());
    for (router, host) in ["192.0.2.5", "192.0.2.6"].into_iter().zip(["10.0.0.1:1000", "10.0.2.1:1000"]) {
        assert_eq!(fates_of(switch, router, &udp(host, SERVER))[0], TAKEN);
    }
}

#[test]
fn a_former_gateways_new_route_waits_for_every_switch() {
    let cluster = &mut routed();
    let route = cluster.config().edge.routes[1].clone();
    change(cluster, true, |edge| _ = edge.routes.drain(1..4));
    for (spread, is_used) in [(false, false), (false, false), (true, true)] {
        let mut routes = cluster.table.config.edge.routes.clone();
        routes.push(route.clone());
        change(cluster, spread, |edge| edge.routes = routes);
        assert_eq!(cluster.table.config.edge.routes.contains(&route), is_used);
        assert_eq!(fates_of_second(cluster), [FORGED, TAKEN, FORGED]);
    }
    assert!(cluster.table.announced.is_empty());
}

fn removed_prefixes(cluster: &ClusterState) -> Vec<String> {
    let prefix = |(_, removal): &(_, Removal)| match removal {
        Removal::Hosts { prefix, .. } | Removal::Tenant { prefix, .. } => prefix.to_string(),
        Removal::Backend { backend: end, .. } | Removal::PublicPort(end) => end.to_string(),
        other => format!("{other:?}"),
    };
    cluster.table.removals.iter().map(prefix).collect()
}

fn tenants_route(prefix: &str, host: u8) -> Route {
    let via = vec![SocketAddrV4::new([192, 0, 2, host].into(), 4789).into()];
    Route { prefix: prefix.parse().unwrap(), via, mac: [host; 6], ..routed().config().edge.routes[0].clone() }
}

/// At no version may one holder of the range send while the answers go to the other.
#[test]
fn a_range_that_changes_hands_has_no_route_until_every_switch_knows_its_new_holder() {
    let cluster = &mut cluster(&[("192.0.2.0/24", None)], vec![tenants_route("10.2.0.0/16", 2)]);
    let new = vec![tenants_route("10.2.0.0/17", 4), tenants_route("10.2.128.0/17", 2)];
    change(cluster, false, |edge| edge.routes = new.clone());
    assert_eq!(cluster.table.config.edge.routes, new[1..]);
    assert_eq!(removed_prefixes(cluster), ["10.2.0.0/17"]);
    assert_eq!(fates_of_second(cluster), [FORGED; 3]);
    cluster.apply(&Record::Spread, 0);
    assert_eq!(cluster.table.config.edge.routes, new);
    assert_eq!(removed_prefixes(cluster), ["10.2.0.0/17"]);
}

#[test]
fn nor_has_one_that_is_carved_out_of_a_wider_route() {
    let wide = tenants_route("10.2.0.0/16", 2);
    let cluster = &mut cluster(&[("192.0.2.0/24", None)], vec![wide, tenants_route("10.2.128.0/17", 3)]);
    change(cluster, false, |edge| edge.routes.push(tenants_route("10.2.0.0/18", 4)));
    assert_eq!(
        cluster.table.config.edge.routes,
        [tenants_route("10.2.64.0/18", 2), tenants_route("10.2.128.0/17", 3)]
    );
    assert_eq!(fates_of_second(cluster), [FORGED; 3]);
    cluster.apply(&Record::Spread, 0);
    assert_eq!(removed_prefixes(cluster), ["10.2.0.0/18"]);
}

#[test]
fn a_tenants_removal_is_not_lost_if_its_range_is_back_before_every_switch_has_that_change() {
    let cluster = &mut cluster(&[("192.0.2.0/24", None)], vec![tenants_route("10.2.0.0/16", 2)]);
    change(cluster, false, |edge| edge.routes = vec![tenants_route("10.3.0.0/16", 3)]);
    change(cluster, true, |edge| edge.routes.push(tenants_route("10.2.0.0/16", 2)));
    assert_eq!(removed_prefixes(cluster), ["10.2.0.0/16"]);
}

/// A tenant's gateway has taken another address that `edge.peers` lists.
#[test]
fn a_peer_that_is_no_next_hop_does_not_speak_for_the_hosts_of_one_that_is() {
    let [fate, ..] = fates_of(&mut routed_switch(), "192.0.2.4", &udp("10.1.0.1:1000", SERVER));
    assert_eq!(fate, FORGED, "a spare address speaks for a routed tenant");
}

/// A router on the way may have any address.
#[test]
fn an_icmp_error_speaks_for_the_host_that_it_is_about() {
    let fate = |router: [u8; 4], tenant| {
        let error = Packet {
            source: SocketAddrV4::new(router.into(), 0),
            destination: SERVER.parse().unwrap(),
            transport: Transport::IcmpError { kind: 3, code: 1 },
            payload: &udp(SERVER, tenant),
        };
        fates_of(&mut routed_switch(), "192.0.2.1", &error.to_vec())[0]
    };
    assert_eq!(
        [fate([100, 64, 0, 1], "10.1.0.1:1000"), fate([10, 1, 0, 1], "10.2.0.1:1000")],
        [TAKEN, FORGED]
    );
}

#[test]
fn an_unbound_local_socket_speaks_for_the_next_hops_on_loopback_and_no_others() {
    let cluster = &mut routed();
    change(cluster, true, |edge| {
        edge.peers.push(EdgePeer::new("127.0.0.0/8".parse().unwrap(), None));
        edge.routes[0].via = vec!["127.0.0.5:4789".parse().unwrap()];
    });
    let fate = |(peer, host)| fates_of(&mut following(cluster.clone()), peer, &udp(host, SERVER))[0];
    let cases = [("127.0.0.1", "10.1.0.1:9"), ("127.0.0.1", "10.2.0.1:9"), ("127.0.0.2", "10.1.0.1:9")];
    assert_eq!(cases.map(fate), [TAKEN, FORGED, FORGED]);
}

/// What becomes of a packet for the first peer's host, from an IPv6 address that is listed like this.
fn fate_from_ipv6(peer: EdgePeer) -> &'static str {
    let cluster = &mut routed();
    change(cluster, true, |edge| edge.peers.push(peer));
    fates_of(&mut following(cluster.clone()), "[2001:db8::2]", &udp("10.1.0.1:1000", SERVER))[0]
}

#[test]
fn an_ipv6_peer_is_bound_by_speaks_for_and_a_spare_address_of_a_prefix_speaks_for_nobody() {
    let prefix = EdgePeer::new("2001:db8::/64".parse().unwrap(), Some(Side::Tenants));
    assert_eq!([speaker("2001:db8::2/128", "10.2.0.0/16"), prefix].map(fate_from_ipv6), [FORGED; 2]);
}

#[test]
fn so_does_an_exact_ipv6_address_that_no_route_names() {
    let fate = fate_from_ipv6(EdgePeer::new("2001:db8::2/128".parse().unwrap(), Some(Side::Tenants)));
    assert_eq!(fate, FORGED, "a second address speaks for any tenant");
}

#[test]
fn the_operator_is_warned_of_a_peer_that_speaks_for_nobody() {
    let is_named = |peer| {
        let mut config = routed().config().clone();
        config.edge.peers.push(peer);
        config.warnings().iter().any(|it| it.contains("2001:db8::2/128") && it.contains("`speaks_for`"))
    };
    let bare = EdgePeer::new("2001:db8::2/128".parse().unwrap(), Some(Side::Tenants));
    let outside = EdgePeer { side: Some(Side::Outside), ..bare.clone() };
    assert_eq!(
        [bare, speaker("2001:db8::2/128", "10.1.0.0/16"), outside].map(is_named),
        [true, false, false]
    );
}

#[test]
fn martians_and_source_routes_are_dropped_and_counted() {
    let switch = &mut switch(&[("192.0.2.1/32", None)], Vec::new());
    let mut fates = |packet: &[u8]| fates_of(switch, "192.0.2.1", packet);
    for martian in ["127.0.0.1:9", "0.1.2.3:9", "169.254.0.9:9", "240.0.0.1:9"] {
        assert_eq!(fates(&udp("10.0.0.1:1000", martian)), ["martian"; 3]);
        assert_eq!(fates(&udp(martian, SERVER)), ["martian", "martian", TAKEN]);
    }
    for (kind, fate) in [(131, "source_route"), (137, "source_route"), (7, TAKEN)] {
        let mut packet = udp("10.0.0.1:1000", SERVER);
        let mut ip = *ipv4::split(&packet).unwrap().0;
        packet.splice(20..20, [1, kind, 7, 4, 192, 0, 2, 7]);
        (ip.version_and_words, ip.total_bytes) = (0x47, 36.into());
        ip.write_with_checksum(&mut packet[..28]);
        assert_eq!(fates(&packet), [fate; 3]);
    }
}

/// Where the answer goes, if a peer's request for this address gets one.
fn arp_answer(cluster: &ClusterState, peer: &str, sender: [u8; 4], target: [u8; 4]) -> Option<String> {
    let (mut switch, mut out) = (following(cluster.clone()), Outbox::default());
    let frame =
        [&[8, 0, 0, 0, 0, 0, 1, 0][..], &[0xFF; 6], &[2; 6], &[8, 6, 0, 1, 8, 0, 6, 4, 0, 1], &[2; 6]];
    let request = [&frame.concat()[..], &sender, &[0; 6], &target].concat();
    switch.handle_edge(Time::ZERO, Time::ZERO, format!("{peer}:50000").parse().unwrap(), &request);
    switch.poll(Time::ZERO, &mut out);
    let (to, reply) = out.edge_replies.iter().next()?;
    assert_eq!(reply[28..], [&[0, 2][..], &edge::GATEWAY_MAC, &target, &[2; 6], &sender].concat());
    Some(to.to_string())
}

#[test]
fn arp_is_answered_for_peers_at_the_port_of_their_route_but_never_about_the_askers_own_address() {
    let (cluster, host, gateway, neighbour) = (&mut routed(), [10, 1, 0, 2], [10, 1, 0, 1], [10, 1, 0, 3]);
    assert_eq!(arp_answer(cluster, "192.0.2.1", host, gateway).unwrap(), "192.0.2.1:4789");
    assert_eq!(arp_answer(cluster, "192.0.2.4", host, gateway).unwrap(), "192.0.2.4:0");
    assert_eq!(arp_answer(cluster, "198.51.100.1", host, gateway), None);
    assert_eq!([[0; 4], host].map(|sender| arp_answer(cluster, "192.0.2.1", sender, host)), [None, None]);
    change(cluster, true, |edge| edge.gateways = vec![gateway.into()]);
    assert_eq!(
        [gateway, neighbour].map(|it| arp_answer(cluster, "192.0.2.1", host, it).is_some()),
        [true, false]
    );
}

#[test]
fn a_listed_gateway_answers_a_peers_ping_and_no_other_address_does() {
    let answer = |cluster: &ClusterState, peer: &str, ends: [&str; 2]| {
        let (mut switch, mut out, mut frame) = (following(cluster.clone()), Outbox::default(), Vec::new());
        let [source, destination] = ends.map(|host| std::net::SocketAddr::new(host.parse().unwrap(), 7));
        let ping = IpPacket { source, destination, transport: Transport::EchoRequest, payload: b"anyone" };
        edge::write_vxlan(&mut frame, 1, [2; 6], &ping.to_vec());
        switch.handle_edge(Time::ZERO, Time::ZERO, format!("{peer}:50000").parse().unwrap(), &frame);
        switch.poll(Time::ZERO, &mut out);
        let (to, reply) = out.edge_replies.iter().next()?;
        let (ip, message) = ferry_wire::packet::ip::split(edge::vxlan_packet(reply)?).unwrap();
        let (echo, data) = ip.icmp(message).unwrap();
        assert_eq!([ip.source(), ip.destination()], [destination.ip(), source.ip()]);
        assert_eq!((echo.kind, echo.identifier.get(), data), (0, 7, &b"anyone"[..]));
        Some(to.to_string())
    };
    let (cluster, to_gateway) = (&mut routed(), ["10.1.0.2", "10.1.0.1"]);
    assert_eq!(answer(cluster, "192.0.2.1", to_gateway), None);
    change(cluster, true, |edge| {
        edge.gateways = ["10.1.0.1", "fe80::1"].map(|it| it.parse().unwrap()).into()
    });
    assert_eq!(answer(cluster, "192.0.2.1", to_gateway).unwrap(), "192.0.2.1:4789");
    assert_eq!(answer(cluster, "192.0.2.1", ["fe80::2", "fe80::1"]).unwrap(), "192.0.2.1:4789");
    assert_eq!(answer(cluster, "192.0.2.1", ["10.1.0.2", "198.18.0.2"]), None);
    assert_eq!(answer(cluster, "198.51.100.1", to_gateway), None);
}

/// On a bridged segment such a host answers for itself, and a second answer would take its traffic away.
#[test]
fn nor_is_it_answered_for_an_address_that_a_route_shows_to_be_a_hosts() {
    let router = Route { gateway: Some([10, 1, 0, 4].into()), ..tenants_route("10.7.0.0/16", 1) };
    let cluster = &cluster(&[("192.0.2.0/24", None)], vec![tenants_route("10.1.0.3/32", 1), router]);
    let is_answered = |host| arp_answer(cluster, "192.0.2.1", [10, 1, 0, 2], [10, 1, 0, host]).is_some();
    assert_eq!([1, 3, 4].map(is_answered), [true, false, false]);
}

#[test]
fn a_tenant_may_have_a_reserved_address_if_it_has_a_route_for_that() {
    let routes = ["0.0.0.0/0", "240.1.0.0/16", "169.254.7.0/24"].map(|prefix| tenants_route(prefix, 1));
    let switch = &mut switch(&[("192.0.2.1/32", None)], routes.into());
    let mut fates = |host| fates_of(switch, "192.0.2.1", &udp(host, SERVER));
    assert_eq!(fates("240.1.0.1:9")[..2], [TAKEN, "martian"]);
    assert_eq!([fates("169.254.7.1:9")[0], fates("240.2.0.1:9")[0]], [TAKEN, "martian"]);
}

fn ipv6_cluster() -> ClusterState {
    let routes = [("2001:db8:1::/64", 1), ("2001:db8:1::3/128", 1), ("2001:db8:2::/64", 2)];
    cluster(&[("192.0.2.0/24", None)], routes.map(|(prefix, hop)| tenants_route(prefix, hop)).into())
}

#[test]
fn an_ipv6_source_must_be_its_peers_and_routable_and_may_not_choose_the_route() {
    let switch = &mut following(ipv6_cluster());
    let udp = |source: &str| {
        let [source, destination] = [source, "[2001:db8:9::1]:53"].map(|it| it.parse().unwrap());
        <IpPacket>::to_vec(&IpPacket { source, destination, transport: Transport::Udp, payload: &[] })
    };
    let without = &mut following(cluster(&[("192.0.2.0/24", None)], Vec::new()));
    assert_eq!(fates_of(without, "192.0.2.1", &udp("[2001:db8:1::2]:9")), ["not_ipv4"; 3]);
    let mut fates = |packet: &[u8]| fates_of(switch, "192.0.2.1", packet);
    assert_eq!(fates(&udp("[2001:db8:1::2]:9"))[..2], [TAKEN; 2]);
    assert_eq!(fates(&udp("[2001:db8:2::2]:9"))[..2], [FORGED, TAKEN]);
    for source in ["[fe80::2]:9", "[::1]:9", "[::ffff:198.18.0.1]:9"] {
        assert_eq!(fates(&udp(source)), ["martian"; 3]);
    }
    for (segments_left, fate) in [(0, TAKEN), (1, "source_route")] {
        let mut packet = udp("[2001:db8:1::2]:9");
        packet.splice(40..40, [17, 0, 0, segments_left, 0, 0, 0, 0]);
        packet[5..7].copy_from_slice(&[16, 43]);
        assert_eq!(fates(&packet), [fate; 3]);
    }
}

#[test]
fn a_solicitation_is_answered_unless_it_was_routed_or_checks_an_address_or_is_for_a_host() {
    let is_answered = |cluster: &ClusterState, sender: &str, target: &str, hop_limit| {
        let [sender, target] = [sender, target].map(|it| it.parse::<std::net::Ipv6Addr>().unwrap().octets());
        let (mut datagram, mut packet) = (
            Vec::new(),
            [
                &[0x60, 0, 0, 0, 0, 24, 58, hop_limit][..],
                &sender,
                &target,
                &[135, 0, 0, 0, 0, 0, 0, 0],
                &target,
            ]
            .concat(),
        );
        let checksum = (Sum::of(&packet[8..]) + Sum::of(&[0, 24, 0, 58])).checksum();
        packet[42..44].copy_from_slice(&checksum);
        edge::write_vxlan(&mut datagram, 1, [2; 6], &packet);
        let (mut switch, mut out) = (following(cluster.clone()), Outbox::default());
        switch.handle_edge(Time::ZERO, Time::ZERO, "192.0.2.1:9".parse().unwrap(), &datagram);
        switch.poll(Time::ZERO, &mut out);
        out.edge_replies
            .iter()
            .any(|(_, reply)| reply.ends_with(&[&target[..], &[2, 1], &edge::GATEWAY_MAC].concat()))
    };
    // The segment may have IPv6 routers and hosts that have nothing to do with the tier.
    let without = &mut cluster(&[("192.0.2.0/24", None)], vec![tenants_route("10.1.0.0/16", 1)]);
    assert!(!is_answered(without, "fe80::2", "fe80::1", 255));
    change(without, true, |edge| edge.routes.push(Route { side: Side::Outside, ..tenants_route("::/0", 2) }));
    assert!(!is_answered(without, "2001:db8:1::2", "2001:db8:1::1", 255));

    let (cluster, host) = (&mut ipv6_cluster(), "2001:db8:1::2");
    change(cluster, true, |edge| edge.gateways = vec![[10, 1, 0, 1].into()]);
    assert!(is_answered(cluster, host, "2001:db8:1::1", 255));
    assert!(!is_answered(cluster, host, "2001:db8:1::1", 254));
    assert!(!is_answered(cluster, "::", host, 255));
    assert!(!is_answered(cluster, host, "2001:db8:1::3", 255));
    change(cluster, true, |edge| edge.gateways.push("fe80::1".parse().unwrap()));
    assert_eq!(["fe80::1", "2001:db8:1::1"].map(|it| is_answered(cluster, host, it, 255)), [true, false]);
}
