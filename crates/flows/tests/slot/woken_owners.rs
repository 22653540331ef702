//! A fenced owner may only be paused. Its successors give no server a port from which it could still send.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Context, Policy, Start, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;
use ferry_wire::fenced::FencedNews;
use ferry_wire::packet::build::Transport;
use ferry_wire::table::{Applicant, Change, Member, RoutingTable};
use ferry_wire::{Config, Epoch, FORMATS, Incarnation, InstanceId, NodeId, Owner, SlotId, VERSION, WorkerId};

use crate::tier::*;

const DAY: Duration = Duration::from_hours(24);

fn new_table() -> RoutingTable {
    table_after(VERSION, &[&Config { timeouts: Timeouts::default(), ..config(16) }])
}

fn all_slots() -> Vec<SlotId> {
    (0..16).map(SlotId).collect()
}

fn join(table: &mut RoutingTable, instance: u16, host: u8, process: u32) -> Owner {
    let owner = Owner {
        worker: WorkerId::new(InstanceId(instance), 0),
        incarnation: Incarnation::after(table.version),
    };
    let applicant = Applicant {
        nonce: 0,
        process,
        address: ([10, 9, 0, host], 7000).into(),
        threads: 1,
        formats: FORMATS,
    };
    let member = Member { incarnation: owner.incarnation, applicant };
    table.apply(&Change::Joined { node: NodeId::Worker(owner.worker), member });
    owner
}

/// This instance joins and gets every slot, from an owner that is fenced.
fn fail_over_to(table: &mut RoutingTable, instance: u16) {
    let (owner, old) = (join(table, instance, instance as u8, 1), table.slots[0]);
    if old.epoch > Epoch(0) {
        table.apply(&Change::Fenced { owner: old.owner, slots: all_slots() });
    }
    table.apply(&Change::Inherited { slots: all_slots(), owner, epoch: Epoch(old.epoch.0 + 1) });
}

/// All the ports that the table's owner will give to such packets for one server, a day after it began.
fn ports_given(table: &RoutingTable, transport: Transport) -> BTreeSet<SocketAddrV4> {
    let deaths = table.deaths[0];
    let start = if deaths == 0 { Start::Fresh } else { after_deaths(deaths, &table.config) };
    let mut tier =
        Tier { cx: Context::new(Policy::of(table), [deaths; 32]), ..Tier::following(start, table) };
    tier.wait(DAY);
    let sent =
        (0..70_000).map(|n| tier.send(Tenants, &packet(nth_of_many(TENANT, n), SERVER, transport, b"odd")));
    sent.filter(|it| it.0 == Verdict::Forward(Outside)).map(|it| Seen::read(&it.1).source).collect()
}

#[test]
fn no_port_is_given_twice_however_many_owners_are_paused_and_however_full_their_slots_are() {
    for transport in [Transport::Udp, Transport::EchoRequest] {
        let (mut table, mut all) = (new_table(), BTreeSet::new());
        for (instance, expected) in (0..).zip([39_000..40_001, 7800..8001, 7800..8001, 7800..8001, 0..1]) {
            fail_over_to(&mut table, instance);
            let ports = ports_given(&table, transport);
            assert!(all.is_disjoint(&ports), "instance {instance} shares a port with a paused one");
            assert!(expected.contains(&ports.len()), "instance {instance} has {}", ports.len());
            all.extend(ports);
        }
    }
}

#[test]
fn the_other_ports_come_back_a_hold_down_after_the_owner_is_known_to_have_stopped() {
    type Step = fn(&mut RoutingTable);
    let steps: [(Step, bool); 6] = [
        (|table| _ = join(table, 0, 0, 1), true),
        (|table| _ = join(table, 0, 0, 2), true),
        (|table| table.apply(&Change::FencedNews(FencedNews::Stopped(InstanceId(0)))), true),
        // Another host has its id.
        (|table| _ = join(table, 0, 9, 2), false),
        (|table| table.apply(&Change::FencedNews(FencedNews::Stopped(InstanceId(1)))), false),
        (|_| {}, false),
    ];
    for (position, (step, has_stopped)) in steps.into_iter().enumerate() {
        let mut table = new_table();
        (0..2).for_each(|instance| fail_over_to(&mut table, instance));
        step(&mut table);
        assert_eq!(table.instances_that_may_wake().is_empty(), has_stopped, "{position}");
        assert!(ports_given(&table, Transport::Udp).len() <= 8000, "its last packets may yet be answered");
        table.apply(&Change::FencedNews(FencedNews::HoldDownEnded(table.version)));
        assert_eq!(ports_given(&table, Transport::Udp).len() > 39_000, has_stopped, "{position}");
    }
}

#[test]
fn a_successor_whose_table_lacks_the_failover_keeps_to_its_first_eighth() {
    let mut table = new_table();
    fail_over_to(&mut table, 0);
    let mut successor = Tier::following(after_deaths(1, &table.config), &table);
    successor.wait(DAY);
    let sent = (0..20_000).map(|n| successor.send(Tenants, &udp(nth_of_many(TENANT, n), SERVER)).0);
    assert!((7800..=8000).contains(&sent.filter(|&it| it == Verdict::Forward(Outside)).count()));
}

#[test]
fn the_table_lists_no_more_owners_of_a_slot_than_there_are_orders() {
    let mut table = new_table();
    (0..100).for_each(|instance| fail_over_to(&mut table, instance));
    assert_eq!(table.fenced_workers.len(), 4);
}

#[test]
fn one_owner_that_may_wake_keeps_no_later_successor_from_all_ports() {
    let mut table = new_table();
    fail_over_to(&mut table, 0);
    let paused = ports_given(&table, Transport::Udp);
    for instance in 1..10 {
        fail_over_to(&mut table, instance);
        if instance > 1 {
            table.apply(&Change::FencedNews(FencedNews::Stopped(InstanceId(instance - 1))));
            table.apply(&Change::FencedNews(FencedNews::HoldDownEnded(table.version)));
        }
        let ports = ports_given(&table, Transport::Udp);
        assert!(ports.len() >= 7800 && ports.is_disjoint(&paused), "instance {instance} has {}", ports.len());
    }
}

/// Whether the answer to a paused owner's request for one VIP passes in the name of another, a day after the failover.
fn answer_passes_as_other_vips(client: SocketAddrV4) -> bool {
    let mut table = new_table();
    (0..2).for_each(|instance| fail_over_to(&mut table, instance));
    let mut successor = Tier::following(after_deaths(1, &table.config), &table);
    successor.wait(DAY);
    let shown = successor.forwards(Outside, &udp(client, OTHER_VIP), Backends).source;
    assert_eq!(successor.forwards(Backends, &udp(BACKEND, shown), Outside).destination, client);
    successor.send(Backends, &udp(BACKEND, client)).0 == Verdict::Forward(Outside)
}

#[test]
fn a_backend_of_two_vips_takes_new_flows_and_its_answer_to_a_woken_owner_passes_in_none() {
    assert!(!answer_passes_as_other_vips(CLIENT));
}

// Known issue: journal/bugs/woken-answer.md
#[test]
#[should_panic(expected = "the answer passed")]
fn nor_does_it_if_the_client_came_through_the_nat() {
    assert!(!answer_passes_as_other_vips(end([203, 0, 113, 1], 2000)), "the answer passed");
}

#[test]
fn such_a_client_gets_a_backend_that_has_one_vip_if_there_is_one() {
    let mut config = Config { timeouts: Timeouts::default(), ..config(16) };
    config.vips[1].backends.push(backend(2, 1));
    let mut table = table_after(VERSION, &[&config]);
    (0..2).for_each(|instance| fail_over_to(&mut table, instance));
    let mut successor = Tier::following(after_deaths(1, &table.config), &table);
    successor.wait(DAY);
    let chosen = (2000..2040).map(|port| successor.balances(&udp(end([203, 0, 113, 1], port), OTHER_VIP)));
    assert_eq!(BTreeSet::from_iter(chosen), [end([172, 16, 0, 2], 8080)].into());
}

#[test]
fn that_backend_sees_its_clients_own_ports_again_once_the_owner_has_stopped() {
    let mut table = new_table();
    (0..2).for_each(|instance| fail_over_to(&mut table, instance));
    join(&mut table, 0, 0, 2);
    table.apply(&Change::FencedNews(FencedNews::HoldDownEnded(table.version)));
    let mut successor = Tier::following(after_deaths(1, &table.config), &table);
    successor.wait(DAY);
    assert_eq!(successor.forwards(Outside, &udp(CLIENT, OTHER_VIP), Backends).source, CLIENT);
}
