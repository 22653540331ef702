//! A client that a successor has refused gets a new flow a second later, wherever that cannot meet a lost one.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Context, Discard, Policy, Start, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::packet::build::Transport;
use ferry_wire::table::{Change, RoutingTable};
use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, Epoch, Owner, Side, SlotId, VERSION};

use crate::moving::moved;
use crate::tenants::{NOISY, QUIET, open, with_tenants};
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const RESOLVER: SocketAddrV4 = end([198, 51, 100, 53], 53);

/// One slot, whose backend has one VIP. Its hold-down is a second, so only the quarantine keeps ports apart.
pub fn one_vip() -> Config {
    let mut config = config(1);
    config.vips.truncate(1);
    config
}

fn deal(table: &mut RoutingTable) {
    let (slots, epoch) = (table.placements().map(|it| it.0).collect(), Epoch(table.slots[0].epoch.0 + 1));
    table.apply(&Change::Inherited { slots, owner: Owner::NOBODY, epoch });
}

pub fn found(format: u8, config: &Config) -> (RoutingTable, Tier) {
    let mut table = table_after(format, &[config]);
    deal(&mut table);
    let owner = Tier::following(Start::Fresh, &table);
    (table, owner)
}

pub fn fail_over(table: &mut RoutingTable) -> Tier {
    deal(table);
    let deaths = table.deaths[0];
    let cx = Context::new(Policy::of(table), [100 + deaths; 32]);
    Tier { cx, ..Tier::following(after_deaths(deaths, &table.config), table) }
}

pub fn successor(config: &Config) -> Tier {
    fail_over(&mut found(VERSION, config).0)
}

/// What comes out for a client that is refused, and tries again a second later.
#[track_caller]
fn retry(tier: &mut Tier, side: Side, packet: &[u8]) -> Option<Seen> {
    tier.answers(side, packet, Discard::Quarantine);
    tier.wait(SECOND);
    let (verdict, out) = tier.send(side, packet);
    matches!(verdict, Verdict::Forward(_)).then(|| Seen::read(&out))
}

/// All the ports that clients of one server get, if each tries twice.
fn ports_given(tier: &mut Tier, clients: u32) -> BTreeSet<SocketAddrV4> {
    let mut ports = BTreeSet::new();
    for _ in 0..2 {
        let sent = (0..clients).map(|n| tier.send(Tenants, &udp(nth_of_many(TENANT, n), SERVER)));
        ports.extend(sent.filter(|it| it.0 == Verdict::Forward(Outside)).map(|it| Seen::read(&it.1).source));
        tier.wait(SECOND);
    }
    ports
}

fn is_reported_clean(tier: &mut Tier) -> bool {
    (0..200).for_each(|_| tier.expire());
    tier.slots[0].report_clean(&tier.cx).is_some()
}

/// Whether the first slot is reported clean at any time while this packet comes once a minute, for an hour.
fn is_reported_clean_beside(tier: &mut Tier, side: Side, packet: &[u8]) -> bool {
    (0..60).any(|_| {
        tier.wait(SECOND * 60);
        tier.send(side, packet);
        is_reported_clean(tier)
    })
}

#[test]
fn each_kind_of_flow_is_refused_for_a_second_and_then_opens_though_its_slot_moves() {
    let config = one_vip();
    let echo = packet(TENANT, SERVER, Transport::EchoRequest, &[]);
    let from_tenant = [udp(TENANT, SERVER), udp(TENANT, RESOLVER), other_udp(TENANT, RESOLVER), echo];
    for (side, packet) in from_tenant.map(|it| (Tenants, it)).into_iter().chain([(Outside, udp(CLIENT, VIP))])
    {
        let mut tier = successor(&config);
        tier.wait(SECOND * 3);
        assert_eq!(tier.answers(side, &packet, Discard::Quarantine).icmp(), [3, 13]);
        let policy = tier.cx.policy.clone();
        let mut tier = moved(tier, &config, SECOND * 5);
        tier.cx.policy = policy;
        tier.wait(SECOND - MILLISECOND);
        tier.answers(side, &packet, Discard::Quarantine);
        tier.wait(MILLISECOND);
        assert!(matches!(tier.send(side, &packet).0, Verdict::Forward(_)), "{:?}", Seen::read(&packet));
    }
}

#[test]
fn one_tenants_refusal_does_not_let_in_another_that_has_the_same_addresses() {
    let mut tier = successor(&with_tenants(one_vip(), Tenant::default()));
    assert_eq!(open(&mut tier, NOISY, udp(TENANT, SERVER)), Err(Discard::Quarantine));
    tier.wait(SECOND);
    assert_eq!([NOISY, QUIET].map(|it| open(&mut tier, it, udp(TENANT, SERVER)).is_ok()), [true, false]);
}

/// For a while the tier has no address from which to send an error.
#[test]
fn a_refusal_that_was_not_sent_lets_nobody_in() {
    let mut tier = successor(&one_vip());
    let policy = tier.cx.policy.clone();
    tier.configure(&Config { public: Vec::new(), vips: Vec::new(), ..one_vip() });
    tier.discards(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
    tier.cx.policy = policy;
    tier.wait(SECOND);
    assert!(retry(&mut tier, Tenants, &udp(TENANT, SERVER)).is_some());
}

#[test]
fn a_packet_from_before_the_refusal_opens_no_flow_and_passes_on_none_however_long_it_waits() {
    let (mut tier, packet) = (successor(&one_vip()), udp(TENANT, SERVER));
    tier.wait(SECOND * 2);
    tier.answers(Tenants, &packet, Discard::Quarantine);
    tier.wait(SECOND * 5);
    (tier.cx.lag, tier.cx.age_error) = (SECOND * 7, SECOND);
    tier.expire();
    for (age, refusal) in [(6, Some(Discard::Quarantine)), (0, None), (6, Some(Discard::Late)), (3, None)] {
        tier.cx.age = SECOND * age;
        let expected = refusal.map_or(Verdict::Forward(Outside), |it| Verdict::Reply(Tenants, it));
        assert_eq!(tier.send(Tenants, &packet).0, expected, "{age} s old");
    }
}

#[test]
fn three_successors_give_out_no_port_that_an_earlier_owner_did_and_the_fourth_waits() {
    let (mut table, mut owner) = found(VERSION, &one_vip());
    let mut all = ports_given(&mut owner, 45_000);
    for expected in [7800..8001, 7800..8001, 7800..8001, 0..1] {
        let mut tier = fail_over(&mut table);
        tier.wait(HOLD_DOWN);
        let ports = ports_given(&mut tier, 9000);
        assert!(expected.contains(&ports.len()) && all.is_disjoint(&ports), "{}", ports.len());
        all.extend(ports);
    }
}

#[test]
fn a_client_whose_server_never_stops_gets_only_such_a_port_until_all_of_that_servers_are_known() {
    let (mut table, mut owner) = found(VERSION, &one_vip());
    let old = Vec::from_iter(ports_given(&mut owner, 45_000));
    let mut tier = fail_over(&mut table);
    tier.wait(SECOND * 100);
    assert_eq!(tier.delivers(SERVER, &old), 0);
    tier.wait(SECOND * 100);
    assert!((7800..8001).contains(&ports_given(&mut tier, 9000).len()));
    assert_eq!(tier.delivers(SERVER, &old), 0);
}

#[test]
fn so_it_does_if_the_timeout_is_under_a_second() {
    let mut config = one_vip();
    config.timeouts.udp = SECOND / 2;
    let mut tier = successor(&config);
    let opens = |_: &u32| {
        tier.wait(SECOND / 4);
        tier.send(Outside, &udp(SERVER, end([203, 0, 113, 1], 2000)));
        tier.send(Tenants, &udp(TENANT, SERVER)).0 == Verdict::Forward(Outside)
    };
    assert_eq!((0..100).find(opens), Some(4));
}

#[test]
fn a_successor_whose_table_lacks_its_failover_waits() {
    let (table, _) = found(VERSION, &one_vip());
    let mut tier = Tier::following(after_deaths(1, &table.config), &table);
    assert!(retry(&mut tier, Tenants, &udp(TENANT, SERVER)).is_none());
    assert!(retry(&mut tier, Outside, &udp(CLIENT, VIP)).is_none());
}

#[test]
fn so_does_the_successor_of_a_lost_log() {
    let mut table = table_after(VERSION, &[&one_vip()]);
    table.apply(&Change::Inherited { slots: vec![SlotId(0)], owner: Owner::NOBODY, epoch: Epoch(2) });
    let mut tier = Tier::following(after_deaths(table.deaths[0], &table.config), &table);
    assert!(retry(&mut tier, Tenants, &udp(TENANT, SERVER)).is_none());
    assert!(retry(&mut tier, Outside, &udp(CLIENT, VIP)).is_none());
    assert!(!is_reported_clean_beside(&mut tier, Backends, &udp(BACKEND, CLIENT)), "it may be for any VIP");
}

#[test]
fn a_slot_is_clean_only_once_no_server_sends_to_the_first_eighth_of_another_order() {
    let (mut table, mut owner) = found(VERSION, &one_vip());
    let stream = udp(SERVER, owner.maps(&udp(TENANT, SERVER)));
    let mut tier = fail_over(&mut table);
    assert!(!is_reported_clean_beside(&mut tier, Outside, &stream));
    tier.wait(table.config.timeouts.udp * 2 - MILLISECOND);
    assert!(!is_reported_clean(&mut tier));
    tier.wait(MILLISECOND);
    assert!(is_reported_clean(&mut tier));
}

#[test]
fn any_number_of_successors_let_clients_in_if_the_slot_is_clean_in_between() {
    let (mut table, _) = found(VERSION, &one_vip());
    for _ in 0..10 {
        let mut tier = fail_over(&mut table);
        assert!(retry(&mut tier, Tenants, &udp(TENANT, SERVER)).is_some() && !is_reported_clean(&mut tier));
        tier.wait(table.config.timeouts.udp * 2);
        assert!(is_reported_clean(&mut tier));
        table.apply(&Change::SlotsClean(vec![SlotId(0)]));
        tier.cx.policy.follow_failovers(&table);
        assert!(!is_reported_clean(&mut tier));
    }
}

/// The flows that have the wrong ports last for an hour, and then their servers go on for another.
#[test]
fn a_slot_of_an_upgraded_tier_is_not_clean_while_a_flow_of_format_8_or_its_server_goes_on() {
    let (mut table, _) = found(8, &one_vip());
    let (mut tier, ports) = crate::moving::with_ports_in_any_eighth(&one_vip(), |tier| {
        Vec::from_iter((0..9000).map(|n| tier.maps(&udp(nth_of_many(TENANT, n), SERVER))))
    });
    let (stream, timeout) = (udp(SERVER, ports[8999]), table.config.timeouts.udp);
    tier.expire();
    table.apply(&Change::Finalized { format: 9 });
    tier.cx.policy = Policy::of(&table);
    assert!(retry(&mut fail_over(&mut table.clone()), Tenants, &udp(TENANT, SERVER)).is_none());
    assert!(!is_reported_clean_beside(&mut tier, Outside, &stream));
    tier.wait(timeout);
    assert!(!is_reported_clean(&mut tier) && tier.counts().0 == 0);
    assert!(!is_reported_clean_beside(&mut tier, Outside, &stream));
    tier.wait(timeout);
    assert!(is_reported_clean(&mut tier));
    table.apply(&Change::SlotsClean(vec![SlotId(0)]));
    assert!(retry(&mut fail_over(&mut table), Tenants, &udp(TENANT, SERVER)).is_some());
}

#[test]
fn nor_while_a_backend_sends_for_a_vip_that_it_left_in_format_8() {
    let mut config = one_vip();
    let (mut table, mut tier) = found(8, &config);
    tier.balances(&udp(CLIENT, VIP));
    config.vips[0].backends = vec![backend(2, 1)];
    table.apply(&Change::Configured { config: config.into() });
    table.apply(&Change::Finalized { format: 9 });
    tier.cx.policy = Policy::of(&table);
    for _ in 0..2 {
        assert!(!is_reported_clean_beside(&mut tier, Backends, &udp(BACKEND, CLIENT)));
        tier.wait(table.config.timeouts.udp);
    }
    assert!(is_reported_clean(&mut tier));
}

/// Such a slot gives UDP all its ports, and the flows that have them outlast the growth of the pool.
#[test]
fn a_slot_that_has_had_under_eight_ports_is_not_taken_to_be_clean() {
    let mut config = Config { slots: 16_384, ..one_vip() };
    let (mut table, _) = found(VERSION, &config);
    config.public.extend([2, 3, 4].map(public));
    table.apply(&Change::Configured { config: config.into() });
    assert!(retry(&mut fail_over(&mut table), Tenants, &udp(TENANT, SERVER)).is_none());
}

#[test]
fn a_backend_that_has_had_another_vip_gets_no_such_client() {
    let mut config = config(1);
    assert!(retry(&mut successor(&config), Outside, &udp(CLIENT, VIP)).is_none());
    config.vips[0].backends.push(backend(2, 1));
    let (mut table, _) = found(VERSION, &config);
    config.vips.truncate(1);
    table.apply(&Change::Configured { config: config.into() });
    let mut tier = fail_over(&mut table);
    for n in 0..50 {
        assert_ne!(retry(&mut tier, Outside, &udp(nth(CLIENT, n), VIP)).unwrap().destination, BACKEND);
    }
}

#[test]
fn one_that_has_had_no_other_gets_its_client_back_though_it_never_stops_sending() {
    for minutes in [0, 10] {
        let mut tier = successor(&one_vip());
        for _ in 0..=minutes {
            tier.wait(SECOND * 60);
            assert!(matches!(tier.send(Backends, &udp(BACKEND, CLIENT)).0, Verdict::Reply(..)));
        }
        assert_eq!(retry(&mut tier, Outside, &udp(CLIENT, VIP)).unwrap().destination, BACKEND);
        assert_eq!(tier.forwards(Backends, &udp(BACKEND, CLIENT), Outside).source, VIP);
    }
}

#[test]
fn a_tenants_flow_to_one_of_the_tiers_own_vips_waits_in_both_its_slots() {
    let mut tier = successor(&one_vip());
    assert!(retry(&mut tier, Tenants, &udp(TENANT, VIP)).is_none());
    assert!(retry(&mut tier, Outside, &udp(end([203, 0, 113, 1], 2000), VIP)).is_none());
}

#[test]
fn forged_clients_of_a_vip_take_only_so_much_memory_and_keep_no_tenant_out() {
    let mut tier = successor(&one_vip());
    tier.cx.flows_per_slot = 5000;
    (0..100_000).for_each(|n| _ = tier.send(Outside, &udp(nth(CLIENT, n), VIP)));
    tier.slots[0].begin_export();
    assert!(tier.slots[0].unexported() <= 5000 * 3 / 8 + 2);
    assert!(retry(&mut tier, Tenants, &udp(TENANT, SERVER)).is_some());
}

#[test]
fn a_forger_in_its_network_keeps_no_client_from_being_refused_before_it_is_let_in() {
    let (mut tier, datagram) = (successor(&one_vip()), udp(nth(CLIENT, 2000), VIP));
    tier.cx.flows_per_slot = 1000;
    (0..2000).for_each(|n| _ = tier.send(Outside, &udp(nth(CLIENT, n), VIP)));
    assert!(retry(&mut tier, Outside, &datagram).is_some());
}

/// The errors that are sent again in this time, each with the sender of the packet that it quotes.
fn repeats(tier: &mut Tier, span: Duration) -> Vec<(SocketAddrV4, [u8; 2])> {
    tier.wait(span);
    tier.cx.hasten_repeats(tier.cx.now);
    tier.notices().into_iter().map(|(_, error)| (Seen::read(&error.payload).source, error.icmp())).collect()
}

#[test]
fn a_client_that_does_not_send_again_at_once_is_sent_its_error_a_second_time() {
    let (mut tier, busy) = (successor(&one_vip()), nth(TENANT, 1));
    for (side, client, server) in
        [(Tenants, TENANT, SERVER), (Tenants, busy, SERVER), (Outside, CLIENT, VIP), (Tenants, busy, SERVER)]
    {
        tier.answers(side, &udp(client, server), Discard::Quarantine);
    }
    assert_eq!(repeats(&mut tier, MILLISECOND * 299), []);
    assert_eq!(repeats(&mut tier, MILLISECOND), [(TENANT, [3, 13]), (CLIENT, [3, 13])]);
    assert_eq!(repeats(&mut tier, SECOND), []);
}

#[test]
fn but_not_once_it_has_a_new_flow() {
    let (config, mut tier) = (one_vip(), successor(&one_vip()));
    tier.wait(config.timeouts.udp - MILLISECOND);
    tier.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
    tier.wait(MILLISECOND);
    tier.maps(&udp(TENANT, SERVER));
    assert_eq!(repeats(&mut tier, SECOND), []);
}

// Known issue: journal/bugs/lost-refusal.md
#[test]
#[should_panic(expected = "it was remapped unawares")]
fn a_client_whose_errors_are_all_lost_keeps_its_port_or_is_refused() {
    let (mut table, mut owner) = found(VERSION, &one_vip());
    let port = owner.maps(&udp(TENANT, SERVER));
    let next = retry(&mut fail_over(&mut table), Tenants, &udp(TENANT, SERVER));
    assert!(next.is_none_or(|it| it.source == port), "it was remapped unawares");
}

#[test]
fn one_vips_or_tenants_flood_of_refusals_keeps_no_other_ones_clients_from_being_admitted() {
    let mut config = config(1);
    config.vips[1].backends = vec![backend(2, 1)];
    for (side, flooders, target) in [(Outside, CLIENT, VIP), (Tenants, TENANT, SERVER)] {
        let mut tier = successor(&config);
        tier.cx.flows_per_slot = 4096;
        (0..60_000).for_each(|n| _ = tier.send(side, &udp(nth_of_many(flooders, n), target)));
        for client in (0..50).map(|n| nth(SERVER, n)) {
            assert!(retry(&mut tier, Outside, &udp(client, OTHER_VIP)).is_some(), "{client} is kept out");
        }
    }
}

#[test]
fn floods_at_any_number_of_vips_keep_no_tenant_out() {
    let mut config = one_vip();
    config.vips = Vec::from_iter(
        (0..200).map(|n| ferry_wire::config::Vip::new(nth(VIP, n).into(), vec![backend(1, 1)])),
    );
    let mut tier = successor(&config);
    tier.cx.flows_per_slot = 4096;
    (0..40_000).for_each(|n| _ = tier.send(Outside, &udp(nth(CLIENT, n), nth(VIP, n % 200))));
    assert!(retry(&mut tier, Tenants, &udp(TENANT, SERVER)).is_some());
}
