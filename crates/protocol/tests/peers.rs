//! Whose packets a switch takes, and for which side.

use ferry_protocol::{Ledger, Machine, Switch};
use ferry_wire::edge_peer::EdgePeer;
use ferry_wire::log::Record;
use ferry_wire::message::{Message, Order};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::table::Applicant;
use ferry_wire::{ConfigFile, CoordinatorId, Epoch, NodeId, Side, SlotId, SwitchId, Time, WorkerId, edge};

fn switch(peers: &[(&str, Option<Side>)]) -> Switch {
    let mut config = ConfigFile::default().resolve([1, 2]).unwrap();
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
    switch.handle_message(Time::ZERO, NodeId::Coordinator(CoordinatorId(0)), order);
    switch
}

/// The counter that a packet from this host raises on each side, whether it comes alone or in a bundle.
fn fates(switch: &mut Switch, host: &str) -> [&'static str; 3] {
    let (source, destination) = ("10.0.0.1:1000".parse().unwrap(), "192.0.2.1:53".parse().unwrap());
    let packet = Packet { source, destination, transport: Transport::Udp, payload: &[] }.to_vec();
    [1, 2, 3].map(|vni| {
        let (mut alone, mut bundle) = (Vec::new(), edge::BUNDLE_HEADER.to_vec());
        edge::write_vxlan(&mut alone, vni, [2; 6], &packet);
        edge::write_bundled(&mut bundle, vni, &packet);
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
fn a_peer_speaks_only_for_the_sides_that_it_is_listed_on() {
    let switch = &mut switch(&[
        ("192.0.2.1/32", Some(Side::Outside)),
        ("192.0.2.128/25", Some(Side::Tenants)),
        ("192.0.2.200/32", Some(Side::Backends)),
        ("192.0.2.2/32", None),
    ]);
    let (taken, wrong) = ("packets_total", "wrong_side");
    assert_eq!(fates(switch, "192.0.2.1"), [wrong, taken, wrong]);
    assert_eq!(fates(switch, "[::ffff:192.0.2.129]"), [taken, wrong, wrong]);
    assert_eq!(fates(switch, "192.0.2.200"), [taken, wrong, taken]);
    assert_eq!(fates(switch, "192.0.2.2"), [taken; 3]);
    assert_eq!(fates(switch, "192.0.2.3"), ["unknown_peer"; 3]);
}
