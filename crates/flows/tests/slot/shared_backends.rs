//! A successor and the backends that may answer a dead owner's lookup at another VIP.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Policy, Start, Verdict};
use ferry_wire::Side::{Backends, Outside};
use ferry_wire::config::{Affinity, Backend, Timeouts, Vip, VipProtocol};
use ferry_wire::table::{Change, RoutingTable};
use ferry_wire::{Config, Epoch, Owner, SlotId, VERSION};

use crate::moving::moved;
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const DNS: SocketAddrV4 = end([192, 0, 2, 1], 53);
const OTHER_DNS: SocketAddrV4 = end([192, 0, 2, 2], 53);

/// Each VIP with the hosts that are its backends.
fn with(vips: &[(SocketAddrV4, &[u8])]) -> Config {
    let vip = |&(address, hosts): &(SocketAddrV4, &[u8])| {
        Vip::new(address.into(), hosts.iter().map(|&host| backend(host, 1)).collect())
    };
    Config {
        vips: vips.iter().map(vip).collect(),
        timeouts: Timeouts { dns_ntp: SECOND * 10, ..Timeouts::default() },
        ..config(1)
    }
}

/// Its quarantine of lookups has just ended.
fn successor_under(table: &RoutingTable) -> Tier {
    let mut table = table.clone();
    table.slots[0].epoch = RoutingTable::FIRST_EPOCH;
    let mut successor = Tier::following(after_deaths(1, &table.config), &table);
    successor.wait(table.config.timeouts.dns_ntp);
    successor
}

fn takes_lookups(successor: &mut Tier) -> bool {
    match successor.send(Outside, &udp(CLIENT, DNS)).0 {
        Verdict::Forward(Backends) => true,
        Verdict::Reply(Outside, Discard::Quarantine) => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_successor_passes_an_outside_client_no_answer_of_another_vip_though_it_repeats_its_identifier() {
    let config = with(&[(DNS, &[1]), (OTHER_DNS, &[1])]);
    let mut successor = moved(successor_under(&table_after(VERSION, &[&config])), &config, Duration::ZERO);
    successor.wait(SECOND * 110 - MILLISECOND);
    assert!(!takes_lookups(&mut successor));
    let answer = packet(BACKEND, CLIENT, ferry_wire::packet::build::Transport::Udp, &dns(1, true));
    assert_ne!(
        successor.send(Backends, &answer).0,
        Verdict::Forward(Outside),
        "the dead owner's answer passed"
    );
    successor.balances(&tcp(CLIENT, DNS, SYN, 0, 0));

    // An answer from within the hold-down may still be waiting in a switch.
    successor.wait(SECOND);
    successor.cx.lag = SECOND;
    successor.answers(Outside, &udp(nth(CLIENT, 1), DNS), Discard::Quarantine);
    successor.wait(MILLISECOND);
    successor.balances(&udp(nth(CLIENT, 1), DNS));
}

#[test]
fn nor_if_the_backend_has_served_the_two_in_turn() {
    let (own, other, none) = (&with(&[(DNS, &[1])]), &with(&[(OTHER_DNS, &[1])]), &with(&[]));
    let (apart, mut tcp_beside) =
        (&with(&[(DNS, &[1]), (OTHER_DNS, &[2])]), with(&[(DNS, &[1]), (OTHER_DNS, &[1])]));
    let both = &tcp_beside.clone();
    tcp_beside.vips[1].protocol = VipProtocol::Tcp;
    for (history, is_trusted) in [
        (&[own][..], true),
        (&[own, none, own], true),
        (&[apart, own], true),
        (&[&tcp_beside], true),
        (&[other, own], false),
        (&[other, none, own], false),
        (&[both, own], false),
        (&[both, &tcp_beside], false),
    ] {
        assert_eq!(
            takes_lookups(&mut successor_under(&table_after(VERSION, history))),
            is_trusted,
            "{history:?}"
        );
    }
}

#[test]
fn it_uses_the_other_backends_meanwhile_unless_clients_have_affinity() {
    let mut config = with(&[(DNS, &[1, 2]), (OTHER_DNS, &[1])]);
    for (affinity, refusals) in [(Affinity::None, 0..1), (Affinity::ClientIp, 30..70)] {
        config.vips[0].affinity = affinity;
        let mut successor = successor_under(&table_after(VERSION, &[&config]));
        let sent = (0..100).map(|n| successor.send(Outside, &udp(nth_of_many(CLIENT, n), DNS)));
        let (passed, refused): (Vec<_>, Vec<_>) = sent.partition(|it| it.0 == Verdict::Forward(Backends));
        assert!(passed.iter().all(|it| Seen::read(&it.1).destination != BACKEND));
        assert!(refusals.contains(&refused.len()), "{}", refused.len());
    }
}

#[test]
fn backends_that_come_and_go_cost_no_other_vip_its_lookups_and_none_is_forgotten() {
    let mut config = with(&[(DNS, &[]), (OTHER_DNS, &[1])]);
    config.vips[0].backends = vec![Backend::new(end([172, 17, 0, 1], 53).into(), 1)];
    let mut table = table_after(VERSION, &[&config]);
    for round in 0..50 {
        let nth = |host| Backend::new(end([172, 18, round, host], 8080).into(), 1);
        config.vips[1].backends = (1..=200).map(nth).collect();
        table.apply(&Change::Configured { config: config.clone().into() });
    }
    assert!(ferry_wire::encode(&table.former_backends).len() < 100_000);
    assert!(takes_lookups(&mut successor_under(&table)));
    config.vips[0].backends = vec![backend(1, 1)];
    table.apply(&Change::Configured { config: config.into() });
    assert!(!takes_lookups(&mut successor_under(&table)));
}

#[test]
fn after_a_lost_log_no_backend_is_trusted_for_a_hold_down() {
    let config = with(&[(DNS, &[1])]);
    let mut table = table_after(VERSION, &[&config]);
    table.apply(&Change::Inherited { slots: vec![SlotId(0)], owner: Owner::NOBODY, epoch: Epoch(2) });
    let start = Start::Inherited {
        deaths: table.deaths[0],
        longest: table.longest,
        order_unused_for: Duration::ZERO,
    };
    let mut successor = Tier::following(start, &table);
    successor.wait(SECOND * 120 - MILLISECOND);
    assert!(!takes_lookups(&mut successor));
    successor.wait(MILLISECOND);
    assert!(takes_lookups(&mut successor));
    assert!(takes_lookups(&mut successor_under(&table)), "a later failover is like any other");
}

/// The table has no word of that backend's VIP, so the longer quarantine of format 8 must stay.
#[test]
fn a_flow_whose_backend_left_its_vip_in_format_8_keeps_successors_waiting() {
    for (format, must_wait) in [(8, true), (VERSION, false)] {
        let (before, after) = (with(&[(OTHER_DNS, &[1])]), with(&[(DNS, &[1]), (OTHER_DNS, &[2])]));
        let mut owner = Tier::new(&before);
        owner.balances(&udp(CLIENT, OTHER_DNS));
        let mut table = table_after(format, &[&before, &after]);
        table.apply(&Change::Finalized { format: VERSION });
        owner.cx.policy = Policy::of(&table);
        for (wait_s, expected) in [(0, must_wait), (119, must_wait), (1, false)] {
            owner.wait(SECOND * wait_s);
            owner.expire();
            assert_eq!(owner.slots[0].seek_lowered_timeouts(0, &owner.cx).is_some(), expected);
        }
    }
}
