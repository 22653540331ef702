//! Whose packets a switch takes, for which side, and for which hosts.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_protocol::{Ledger, Machine, Switch};
use ferry_wire::config::Route;
use ferry_wire::edge_peer::EdgePeer;
use ferry_wire::log::Record;
use ferry_wire::message::{Message, Order};
use ferry_wire::packet::build::{Packet, Transport};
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
    joined(Time::ZERO, peers, routes)
}

fn joined(at: Time, peers: &[(&str, Option<Side>)], routes: Vec<Route>) -> Switch {
    let mut config = ConfigFile::default().resolve([1, 2]).unwrap();
    config.edge.routes = routes;
    config.edge.peers =
        peers.iter().map(|&(at, side)| EdgePeer { prefix: at.parse().unwrap(), side }).collect();
    let (address, slots) = ("127.0.0.1:1".parse().unwrap(), (0..config.slots).map(SlotId).collect());
    let applicant = Applicant { nonce: 0, process: 0, address, threads: 1, formats: ferry_flows::FORMATS };
    let mut ledger = Ledger::new(0, config);
    for node in [NodeId::Switch(SwitchId(0)), NodeId::Worker(WorkerId(0))] {
        ledger.apply(&Record::Joined { node, applicant }, 0);
    }
    ledger.apply(&Record::VotersProposed { switches: [SwitchId(0)].into() }, 0);
    ledger.apply(&Record::VotersAdopted, 0);
    let (heir, _) = ledger.table.workers().next().unwrap();
    ledger.apply(&Record::Inherited { epoch: Epoch(1), heir, slots }, 0);
    let mut switch = Switch::new(SwitchId(0), applicant, 1);
    let order = Message::Order(ledger.table.identity, Order::Table(Box::new(ledger.table)));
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
    let (mut switch, mut datagram) = (joined(at(5), &[("127.0.0.1/32", None)], Vec::new()), Vec::new());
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

/// Two peers have hosts of their own, and a third is a gateway to all the tenants.
fn routed_switch() -> Switch {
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
    });
    switch(&[("192.0.2.0/24", None)], routes.into())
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
fn a_shared_gateway_speaks_for_all_behind_it_and_a_peer_that_is_no_next_hop_for_anyone() {
    for (host, source) in [("192.0.2.3", "10.1.0.1"), ("192.0.2.3", "10.9.0.1"), ("192.0.2.4", "11.0.0.1")] {
        assert_eq!(fates_of(&mut routed_switch(), host, &udp(&format!("{source}:1000"), SERVER))[0], TAKEN);
    }
}

/// A tenant's gateway has taken another address that `edge.peers` lists.
// Known issue: journal/bug-forged-source.md
#[test]
#[should_panic(expected = "a spare address speaks for a routed tenant")]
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
