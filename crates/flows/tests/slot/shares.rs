//! What one party may take of the room and the ports that all share.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::{PublicAddress, Route, Timeouts};
use ferry_wire::packet::build::Transport::IcmpError;
use ferry_wire::{Config, SlotId};

use crate::moving::moved;
use crate::tier::*;

const SCANNER: SocketAddrV4 = end([10, 9, 0, 66], 2000);

/// How many of 70,000 connections open, each to another server.
fn scan(tier: &mut Tier, client: impl Fn(u32) -> SocketAddrV4) -> usize {
    let syns = (0..70_000).map(|n| tcp(client(n), nth(SERVER, n), SYN, 0, 0));
    syns.filter(|syn| tier.send(Tenants, syn).0 == Verdict::Forward(Outside)).count()
}

#[test]
fn the_last_of_the_ports_are_kept_from_a_scanner_and_from_no_other_host() {
    let mut config = config(1);
    config.public.push(PublicAddress { retired: true, ..public(2) });
    let mut tier = Tier::new(&config);
    assert_eq!(scan(&mut tier, |_| SCANNER), 60_401);
    let mut tier = moved(tier, &config, Duration::ZERO);
    tier.answers(Tenants, &udp(SCANNER, CLIENT), Discard::PortsFull);
    (0..3599).for_each(|n| _ = tier.maps(&tcp(nth_of_many(TENANT, n), CLIENT, SYN, 0, 0)));
}

#[test]
fn a_host_that_has_given_its_ports_back_may_have_the_last_ones() {
    let mut tier = Tier::new(&config(1));
    scan(&mut tier, |_| SCANNER);
    tier.wait(Timeouts::default().tcp_transitory);
    tier.expire();
    (0..60_000).for_each(|n| _ = tier.maps(&tcp(nth_of_many(TENANT, n), CLIENT, SYN, 0, 0)));
    tier.maps(&tcp(SCANNER, CLIENT, SYN, 0, 0));
}

#[test]
fn a_tenant_that_scans_from_sixteen_addresses_leaves_ports_for_the_others() {
    let mut tier = Tier::new(&config(1));
    assert!(scan(&mut tier, |n| end([10, 9, 0, n as u8 % 16], 2000)) < 64_000, "one tenant has every port");
}

/// How many of 200 honest connections open after a scan from so many addresses. A slot has 2,000 ports, as by default.
fn open_after_scan_from(addresses: u32) -> usize {
    open_after_routed_scan_from(addresses, Vec::new())
}

fn open_after_routed_scan_from(addresses: u32, routes: Vec<Route>) -> usize {
    let mut config = config(32);
    config.edge.routes = routes;
    let mut tier = Tier::new(&config);
    scan(&mut tier, |n| nth_of_many(SCANNER, n % addresses));
    let syns = (0..200).map(|n| tcp(nth(TENANT, n), CLIENT, SYN, 0, 0));
    syns.filter(|syn| tier.send(Tenants, syn).0 == Verdict::Forward(Outside)).count()
}

#[test]
fn an_honest_host_gets_what_a_scan_from_up_to_sixteen_addresses_leaves() {
    assert_eq!([1, 3, 16].map(open_after_scan_from), [200; 3]);
}

fn route(prefix: &str, gateway: u8) -> Route {
    let (prefix, via) = (prefix.parse().unwrap(), vec![end([192, 0, 2, gateway], 4789).into()]);
    Route {
        side: Tenants,
        prefix,
        via,
        mac: [2; 6],
        bundled: false,
        gateway: None,
        health_check: false,
        mtu: None,
    }
}

#[test]
fn a_scan_from_a_thousand_addresses_of_one_route_leaves_ports_for_the_others() {
    let routes = vec![route("10.0.0.0/8", 1), route("10.8.0.0/13", 1)];
    assert_eq!(open_after_routed_scan_from(1000, routes), 200);
}

#[test]
fn so_does_one_from_a_thousand_routes_through_one_gateway() {
    let scanners = (0..1000).map(|n| route(&format!("{}/32", nth_of_many(SCANNER, n).ip()), 2));
    assert_eq!(open_after_routed_scan_from(1000, scanners.chain([route("10.0.0.0/8", 1)]).collect()), 200);
}

#[test]
fn a_host_that_scans_leaves_ports_for_those_that_share_its_route() {
    assert_eq!(open_after_routed_scan_from(1, vec![route("10.0.0.0/8", 1), route("11.0.0.0/8", 2)]), 200);
}

#[test]
fn the_only_route_may_have_every_port_and_is_counted_anew_when_it_is_not_the_only_one() {
    let mut config = config(1);
    config.edge.routes = vec![route("10.0.0.0/8", 1)];
    assert_eq!(scan(&mut Tier::new(&config), |n| nth_of_many(SCANNER, n)), 64_000);
    let mut tier = Tier::new(&config);
    (0..60_000).for_each(|n| _ = tier.maps(&tcp(nth_of_many(SCANNER, n), CLIENT, SYN, 0, 0)));
    config.edge.routes.push(route("11.0.0.0/8", 1));
    tier.configure(&config);
    assert_eq!(scan(&mut tier, |n| nth_of_many(SCANNER, n)), 2200);
}

/// The scanner shares a route with the honest host.
// Known issue: journal/bugs/port-scan.md
#[test]
#[should_panic(expected = "one tenant keeps the others out")]
fn a_scan_from_a_thousand_addresses_leaves_ports_too() {
    assert_eq!(open_after_scan_from(1000), 200, "one tenant keeps the others out");
}

/// It shows by how late the scanner is known. A worker gets so full at once if a drain reserves its room.
#[test]
fn a_slot_that_is_suddenly_short_of_room_reads_only_64_records_for_each_new_flow() {
    let mut tier = Tier::new(&config(1));
    let syn = |n| tcp(SCANNER, nth(SERVER, n), SYN, 0, 0);
    (0..32_000).for_each(|n| _ = tier.maps(&syn(n)));
    (tier.cx.free_room, tier.cx.flows_per_slot) = (0.05, 34_000);
    let passes = |&n: &u32| tier.send(Tenants, &syn(n)).0 == Verdict::Forward(Outside);
    assert_eq!((32_000..34_000).take_while(passes).count(), 32_000 / 63);
}

#[test]
fn a_scanner_is_known_in_time_though_the_slot_has_far_more_flows_than_ports() {
    let mut tier = Tier::new(&config(32));
    let mut syns = Vec::from_iter((0..1_200_000).map(|n| tcp(nth(CLIENT, n), VIP, SYN, 0, 0)));
    syns.retain(|syn| tier.cx.policy.steer(Outside, syn) == Ok(SlotId(0)));
    syns.iter().for_each(|syn| _ = tier.balances(syn));
    assert_eq!(scan(&mut tier, |_| SCANNER), scan(&mut Tier::new(&config(32)), |_| SCANNER));
}

#[test]
fn flows_that_come_and_go_during_a_count_are_counted_once() {
    let mut tier = Tier::new(&config(1));
    let syn = |host, n| tcp(host, nth(SERVER, n), SYN, 0, 0);
    (0..6400).for_each(|n| _ = tier.maps(&syn(SCANNER, n)));
    (tier.cx.free_room, tier.cx.flows_per_slot) = (0.1, 2000);
    (0..50).for_each(|n| _ = tier.maps(&syn(TENANT, n)));
    tier.wait(Timeouts::default().tcp_transitory);
    tier.expire();
    tier.cx.free_room = 0.055;
    assert_eq!(scan(&mut tier, |_| SCANNER), 1001);
}

#[test]
fn the_ports_of_a_retired_address_do_not_make_the_others_scarce() {
    let mut config = config(1);
    let mut tier = Tier::new(&config);
    scan(&mut tier, |_| TENANT);
    config.public = vec![PublicAddress { retired: true, ..public(1) }, public(2)];
    tier.configure(&config);
    (0..60_000).for_each(|n| _ = tier.maps(&tcp(TENANT, nth(CLIENT, n), SYN, 0, 0)));
}

/// Every tenant is behind this one address, so what is kept from it is kept for nobody. A pool serves up to 88% otherwise.
#[test]
fn a_gateway_that_is_the_only_host_may_use_the_last_quarter_of_the_ports() {
    let mut tier = Tier::new(&config(1));
    for n in 0..56_000 {
        let syn = tcp(SocketAddrV4::new(*TENANT.ip(), 1024 + n), nth(SERVER, u32::from(n) % 100), SYN, 0, 0);
        let (verdict, _) = tier.send(Tenants, &syn);
        assert!(
            verdict == Verdict::Forward(Outside),
            "a lone gateway is refused {}: {verdict:?} after {n}",
            if n > 48_000 { "with ports to spare" } else { "sooner than is known" }
        );
    }
}

const RESOLVER: SocketAddrV4 = end([198, 51, 100, 53], 53);

/// So many hosts ask a thousand queries a second between them, for a minute.
fn with_a_resolver_asked_by(hosts: u16, udp: fn(SocketAddrV4, SocketAddrV4) -> Vec<u8>) -> Tier {
    let mut tier = Tier::new(&Config { timeouts: Timeouts::default(), ..config(1) });
    for n in 0..60_000 {
        tier.wait(MILLISECOND);
        tier.send(Tenants, &udp(end([10, 9, 0, 66 + (n % hosts) as u8], 1024 + n), RESOLVER));
    }
    tier
}

// Known issue: journal/bugs/worn-out-server.md
#[test]
#[should_panic(expected = "they have worn out the resolver")]
fn thirty_two_hosts_that_ask_a_resolver_without_pause_do_not_keep_the_others_from_it() {
    let mut tier = with_a_resolver_asked_by(32, udp);
    let passes =
        |n| tier.send(Tenants, &udp(nth_of_many(TENANT, n), RESOLVER)).0 == Verdict::Forward(Outside);
    assert!((0..200).all(passes), "they have worn out the resolver");
}

// Known issue: journal/bugs/worn-out-server.md
#[test]
#[should_panic(expected = "a lone host was refused")]
fn a_host_that_is_alone_gets_as_many_ports_towards_a_resolver_as_many_hosts_do() {
    let [one, many] = [1, 32].map(|hosts| {
        let mut tier = Tier::new(&config(1));
        let query = |n: u16| udp(end([10, 9, 0, 66 + (n % hosts) as u8], 1024 + n), RESOLVER);
        (0..38_000).filter(|&n| tier.send(Tenants, &query(n)).0 == Verdict::Forward(Outside)).count()
    });
    assert!(one >= many, "a lone host was refused after {one} queries, and many after {many}");
}

#[test]
fn one_host_that_asks_a_resolver_without_pause_does_not_keep_the_others_from_it() {
    for udp in [udp, other_udp] {
        let mut tier = with_a_resolver_asked_by(1, udp);
        (1..3000).for_each(|n| _ = tier.maps(&udp(nth_of_many(TENANT, n), RESOLVER)));
        let (verdict, _) = tier.send(Tenants, &udp(TENANT, RESOLVER));
        assert_eq!(verdict, Verdict::Forward(Outside), "one host has worn out the resolver");
    }
}

#[test]
fn a_crowded_worker_takes_udp_at_a_vip_for_as_long_as_its_backends_answer() {
    let config = config(1);
    let mut tier = Tier::new(&config);
    (0..1000).for_each(|n| _ = tier.balances(&udp(nth(SERVER, n), OTHER_VIP)));
    for n in 0..1000 {
        tier.balances(&udp(nth(CLIENT, n), VIP));
        tier.forwards(Backends, &udp(BACKEND, nth(CLIENT, n)), Outside);
    }
    let mut tier = moved(tier, &config, Duration::ZERO);
    (tier.cx.free_room, tier.cx.flows_per_slot) = (0.08, 2500);
    tier.balances(&udp(CLIENT, VIP));
    tier.answers(Outside, &udp(SERVER, OTHER_VIP), Discard::TableFull);
    tier.balances(&udp(nth(SERVER, 0), OTHER_VIP));
}

#[test]
fn a_backend_whose_port_is_closed_is_spared_a_flood_for_a_second_and_keeps_its_flows() {
    let mut tier = Tier::new(&config(1));
    tier.cx.flows_per_slot = 4000;
    let error = |code| packet(BACKEND, CLIENT, IcmpError { kind: 3, code }, &udp(CLIENT, BACKEND));
    tier.balances(&udp(CLIENT, VIP));
    tier.forwards(Backends, &error(3), Outside);
    (0..1000).for_each(|n| _ = tier.balances(&udp(nth(SERVER, n), VIP)));
    tier.answers(Outside, &udp(nth(SERVER, 1000), VIP), Discard::TableFull);
    for packet in [udp(CLIENT, VIP), tcp(CLIENT, VIP, SYN, 0, 0), udp(nth(CLIENT, 1), OTHER_VIP)] {
        tier.balances(&packet);
    }
    tier.wait(Duration::from_secs(1));
    tier.forwards(Backends, &error(1), Outside);
    tier.balances(&udp(nth(SERVER, 1000), VIP));
}

#[test]
fn in_a_flood_a_handshake_lasts_four_seconds_from_its_last_step_and_a_connection_as_long_as_ever() {
    let mut tier = Tier::new(&config(1));
    tier.cx.is_crowded = true;
    tier.balances(&tcp(SERVER, VIP, SYN, 0, 0));
    tier.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    for _ in 0..3 {
        tier.wait(Duration::from_secs(4) - MILLISECOND);
        tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 0, 1), Outside);
    }
    tier.answers(Backends, &tcp(BACKEND, SERVER, SYN_ACK, 0, 1), Discard::NoFlow);
    for _ in 0..2 {
        tier.balances(&tcp(CLIENT, VIP, ACK, 1, 1));
        tier.wait(Timeouts::default().tcp_established - MILLISECOND);
    }
}

#[test]
fn nor_is_it_ended_by_a_move_or_while_its_last_step_waits_in_a_switch() {
    let (config, long) = (config(1), Duration::from_secs(8));
    let mut tier = Tier::new(&config);
    tier.cx.is_crowded = true;
    tier.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 0, 1), Outside);
    tier.wait(Duration::from_secs(3));
    let mut tier = moved(tier, &config, long);
    tier.wait(long);
    (tier.cx.is_crowded, tier.cx.lag, tier.cx.age) = (true, long, long);
    tier.expire();
    tier.balances(&tcp(CLIENT, VIP, ACK, 1, 1));
}
