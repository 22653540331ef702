//! UDP flows that only their servers keep busy, and what becomes of them when their owner dies.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::packet::build::Transport;
use ferry_wire::{Config, Side};

use crate::moving::moved;
use crate::tier::*;

/// A packet a second, for longer than two timeouts.
fn stream(tier: &mut Tier, side: Side, packet: &[u8]) {
    for _ in 0..300 {
        tier.wait(Duration::from_secs(1));
        tier.send(side, packet);
    }
}

fn with_another_backend() -> Config {
    let mut config = config(1);
    config.vips[0].backends = vec![backend(2, 1)];
    config
}

fn host(n: u32) -> SocketAddrV4 {
    SocketAddrV4::new((CLIENT.ip().to_bits() + n).into(), 443)
}

#[test]
fn a_flow_that_only_its_server_keeps_busy_keeps_its_port() {
    let mut tier = Tier::new(&config(1));
    let port = tier.maps(&udp(TENANT, SERVER));
    stream(&mut tier, Outside, &udp(SERVER, port));
    assert_eq!(tier.maps(&udp(TENANT, SERVER)), port);
}

#[test]
fn one_that_only_its_backend_keeps_busy_keeps_its_backend() {
    let mut tier = Tier::new(&config(1));
    tier.balances(&udp(CLIENT, VIP));
    tier.configure(&with_another_backend());
    stream(&mut tier, Backends, &udp(BACKEND, CLIENT));
    assert_eq!(tier.balances(&udp(CLIENT, VIP)), BACKEND);
}

/// The stream goes on all through the quarantine, and after it. Its client has had no word of the death.
#[test]
fn after_a_death_the_client_of_such_a_flow_is_refused_until_its_server_has_been_silent_for_a_timeout() {
    let config = config(1);
    let port = Tier::new(&config).maps(&udp(TENANT, SERVER));
    let mut successor = Tier::nth_successor(1, &config);
    stream(&mut successor, Outside, &udp(SERVER, port));
    let mut successor = moved(successor, &config, Duration::ZERO);
    successor.wait(config.timeouts.udp - MILLISECOND);
    successor.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
    successor.wait(MILLISECOND);
    successor.maps(&udp(TENANT, SERVER));
}

/// The server's last packet came in the quarantine, and waited in a switch that was cut off.
#[test]
fn a_server_that_has_been_silent_for_a_timeout_is_not_barred_though_its_last_packet_has_waited() {
    let config = config(1);
    let port = Tier::new(&config).maps(&udp(TENANT, SERVER));
    let [prompt, late] = [Duration::ZERO, config.timeouts.udp * 2].map(|waited| {
        let mut successor = Tier::nth_successor(1, &config);
        successor.wait(Duration::from_secs(1) + waited);
        successor.cx.age = waited;
        successor.send(Outside, &udp(SERVER, port));
        successor.cx.age = Duration::ZERO;
        successor.wait(config.timeouts.udp * 2 + Duration::from_secs(10) - waited);
        successor.send(Tenants, &udp(TENANT, SERVER)).0
    });
    assert!(matches!(prompt, Verdict::Forward { .. }), "{prompt:?}");
    assert!(matches!(late, Verdict::Forward { .. }), "it is still barred: {late:?}");
}

/// Only the packet that waited came in the quarantine. Those that followed it went by another switch, and passed for strays.
#[test]
fn a_server_that_has_gone_on_sending_is_barred_though_its_first_packet_is_the_last_to_be_seen() {
    let config = config(1);
    let port = Tier::new(&config).maps(&udp(TENANT, SERVER));
    let (mut successor, timeout) = (Tier::nth_successor(1, &config), config.timeouts.udp);
    successor.wait(timeout * 3 / 4);
    for _ in 0..4 {
        successor.wait(timeout / 2);
        successor.cx.lag += timeout / 2;
        successor.send(Outside, &udp(SERVER, port));
    }
    successor.cx.age = successor.cx.lag;
    successor.send(Outside, &udp(SERVER, port));
    (successor.cx.age, successor.cx.lag) = (Duration::ZERO, Duration::ZERO);
    successor.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
}

#[test]
fn and_so_is_the_client_of_a_balanced_one() {
    let mut successor = Tier::successor(&with_another_backend());
    stream(&mut successor, Backends, &udp(BACKEND, CLIENT));
    successor.answers(Outside, &udp(CLIENT, VIP), Discard::Quarantine);
}

#[test]
fn an_orphan_bars_no_flow_to_another_port_of_its_host() {
    let mut successor = Tier::successor(&config(1));
    stream(&mut successor, Outside, &udp(SERVER, end([203, 0, 113, 1], 1536)));
    successor.maps(&udp(TENANT, SocketAddrV4::new(*SERVER.ip(), SERVER.port() + 1)));
}

/// The flood is the host's own, and takes all the room for ends.
#[test]
fn one_that_is_noted_only_by_its_host_is_barred_too() {
    let (mut successor, port) = (Tier::successor(&config(1)), end([203, 0, 113, 1], 1536));
    (0..5000).for_each(|n| _ = successor.send(Outside, &udp(nth(SERVER, n), port)));
    stream(&mut successor, Outside, &udp(SERVER, port));
    successor.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
}

/// Each end of a tunnel has a fixed port, and sends a keep-alive. The client is told of the death every time.
fn tunnel_comes_back(successor: &mut Tier, server: (Side, &[u8]), client: (Side, &[u8])) -> bool {
    (0..1000).any(|_| {
        successor.wait(Duration::from_secs(25));
        successor.send(server.0, server.1);
        matches!(successor.send(client.0, client.1).0, Verdict::Forward(_))
    })
}

#[test]
fn a_client_that_has_been_refused_gets_a_new_flow_though_its_server_never_stops() {
    let config = config(1);
    let port = Tier::new(&config).maps(&udp(TENANT, SERVER));
    let (server, client) = (udp(SERVER, port), udp(TENANT, SERVER));
    let is_back =
        tunnel_comes_back(&mut Tier::nth_successor(1, &config), (Outside, &server), (Tenants, &client));
    assert!(is_back, "the tunnel never came back");
}

#[test]
fn so_does_the_client_of_a_vip_with_another_backend() {
    let mut config = config(1);
    config.vips[0].backends.push(backend(2, 1));
    for old in [1, 2].map(|host| backend(host, 1).address) {
        let (mut successor, client) = (Tier::successor(&config), udp(CLIENT, VIP));
        assert!(tunnel_comes_back(&mut successor, (Backends, &udp(v4(old), CLIENT)), (Outside, &client)));
        assert_ne!(successor.balances(&client), v4(old));
    }
}

// Known issue: journal/bugs/endless-orphan.md
#[test]
#[should_panic(expected = "the tunnel never came back")]
fn so_does_the_client_of_a_vip_that_has_only_one() {
    let (backend, client) = (udp(BACKEND, CLIENT), udp(CLIENT, VIP));
    let is_back =
        tunnel_comes_back(&mut Tier::successor(&config(1)), (Backends, &backend), (Outside, &client));
    assert!(is_back, "the tunnel never came back");
}

#[test]
fn so_does_the_client_of_a_server_on_port_53() {
    let (mut successor, resolver) = (Tier::successor(&config(1)), end([198, 51, 100, 1], 53));
    stream(&mut successor, Outside, &other_udp(resolver, end([203, 0, 113, 1], 1536)));
    successor.answers(Tenants, &other_udp(TENANT, resolver), Discard::Quarantine);
    successor.wait(Duration::from_secs(1));
    successor.maps(&other_udp(TENANT, resolver));
}

#[test]
fn so_does_a_tenant_that_comes_after_thousands_of_others() {
    let (mut successor, server) = (Tier::successor(&config(1)), udp(SERVER, end([203, 0, 113, 1], 1536)));
    stream(&mut successor, Outside, &server);
    (1..5000).for_each(|n| _ = successor.send(Tenants, &udp(nth_of_many(TENANT, n), SERVER)));
    let is_back = tunnel_comes_back(&mut successor, (Outside, &server), (Tenants, &udp(TENANT, SERVER)));
    assert!(is_back, "the tunnel never came back");
}

#[test]
fn each_client_of_that_server_is_told_first_and_given_time_to_hear_it() {
    let config = config(1);
    let mut successor = Tier::successor(&config);
    stream(&mut successor, Outside, &udp(SERVER, end([203, 0, 113, 1], 1536)));
    for client in [TENANT, nth(TENANT, 1)] {
        (0..2).for_each(|_| _ = successor.answers(Tenants, &udp(client, SERVER), Discard::Quarantine));
        successor = moved(successor, &config, Duration::ZERO);
        successor.wait(Duration::from_secs(1));
        successor.maps(&udp(client, SERVER));
    }
}

/// The successor prefers the same ports as the streams have. Returns how many new flows opened.
fn clients_let_in_beside(streams: u32, seconds: u32) -> usize {
    clients_let_in_beside_forged(0, streams, seconds)
}

/// The same, if so many forged streams from other hosts always come first.
fn clients_let_in_beside_forged(forged: u32, streams: u32, seconds: u32) -> usize {
    let config = config(1);
    let (mut owner, mut successor) = (Tier::new(&config), Tier::nth_successor(4, &config));
    let old: Vec<_> = (0..streams).map(|n| owner.maps(&udp(nth_of_many(TENANT, n), SERVER))).collect();
    for _ in 0..seconds / 50 {
        successor.wait(Duration::from_secs(50));
        for n in 0..forged {
            successor.send(Outside, &udp(host(n / 1000), end([203, 0, 113, 1], 1536 + (n % 1000) as u16)));
        }
        assert_eq!(successor.delivers(SERVER, &old), 0);
    }
    successor.wait(Duration::from_secs(25));
    let mut knock = || {
        successor.wait(Duration::from_secs(1));
        let verdicts =
            (0..1000).map(|n| successor.send(Tenants, &udp(nth_of_many(TENANT, 100_000 + n), SERVER)).0);
        verdicts.filter(|&it| it == Verdict::Forward(Outside)).count()
    };
    let opened = [knock(), knock()];
    assert_eq!((opened[0], successor.delivers(SERVER, &old)), (0, 0));
    opened[1]
}

#[test]
fn a_client_that_is_let_in_gets_no_port_to_which_an_orphan_sends() {
    assert_eq!(clients_let_in_beside(2000, 300), 1000);
}

/// The streams have not sent since the quarantine.
#[test]
fn none_is_let_in_while_such_a_port_may_be_unknown() {
    assert_eq!(clients_let_in_beside(2000, 100), 0);
}

/// Forged ones have taken the room for most of them.
#[test]
fn nor_does_it_get_one_whose_orphan_could_not_be_told_apart() {
    assert_eq!(clients_let_in_beside_forged(63_000, 5000, 350), 1000);
}

/// Whether the client of a VIP is let in, if a backend sends to so many others first. It must not get that backend.
fn is_let_in_beside_a_backends_orphans(orphans: u32) -> bool {
    let mut config = config(64_000);
    config.vips[0].backends.push(backend(2, 1));
    let mut successor = Tier::successor(&config);
    successor.cx.flows_per_slot = 6000;
    // All in one slot, which has one public port.
    let send = |successor: &mut Tier, side, packet: &[u8]| {
        process(&mut successor.slots[0], &mut successor.cx, side, packet)
    };
    (0..20).any(|_| {
        successor.wait(Duration::from_secs(25));
        for client in (0..orphans).map(|n| nth(SERVER, n)).chain([CLIENT]) {
            send(&mut successor, Backends, &udp(BACKEND, client));
        }
        let (verdict, out) = send(&mut successor, Outside, &udp(CLIENT, VIP));
        assert!(verdict != Verdict::Forward(Backends) || Seen::read(&out).destination != BACKEND);
        verdict == Verdict::Forward(Backends)
    })
}

#[test]
fn a_vips_clients_are_let_in_beside_as_many_orphans_as_the_slot_has_room_for_flows_and_no_more() {
    assert_eq!([5999, 6000].map(is_let_in_beside_a_backends_orphans), [true, false]);
}

#[test]
fn thousands_of_orphans_bar_no_flow_to_another_host() {
    let config = config(1);
    let mut successor = Tier::successor(&config);
    successor.wait(config.timeouts.udp / 2);
    (0..8000).for_each(|n| _ = successor.send(Outside, &udp(host(n), end([203, 0, 113, 1], 1536))));
    successor.wait(config.timeouts.udp / 2);
    (8000..9000).for_each(|n| _ = successor.maps(&udp(nth_of_many(TENANT, n), host(n))));
}

/// The flood is over before the stream's next packet. Then the stream's server gets as many new clients as there are ports.
#[test]
fn a_flood_during_the_quarantine_does_not_let_an_old_stream_reach_a_new_client() {
    let config = config(64);
    let old = Tier::new(&config).maps(&udp(TENANT, SERVER));
    let mut successor = Tier::nth_successor(1, &config);
    (0..11_000).for_each(|n| _ = successor.send(Outside, &udp(host(n), old)));
    stream(&mut successor, Outside, &udp(SERVER, old));
    (0..80_000).for_each(|n| _ = successor.send(Tenants, &udp(nth_of_many(TENANT, 100_000 + n), SERVER)));
    assert_ne!(successor.send(Outside, &udp(SERVER, old)).0, Verdict::Forward(Tenants));
}

#[test]
fn forged_orphans_do_not_fill_a_successors_memory() {
    let mut successor = Tier::successor(&config(1));
    (0..100_000).for_each(|n| _ = successor.send(Outside, &udp(host(n), end([203, 0, 113, 1], 1536))));
    successor.slots[0].begin_export();
    assert!(successor.slots[0].unexported() < 2100);
}

#[test]
fn a_flow_that_only_its_server_keeps_busy_keeps_its_port_though_that_server_is_on_port_53() {
    let (mut tier, server) = (Tier::new(&config(1)), end([198, 51, 100, 1], 53));
    let port = tier.maps(&other_udp(TENANT, server));
    stream(&mut tier, Outside, &other_udp(server, port));
    assert_eq!(tier.maps(&other_udp(TENANT, server)), port, "a busy flow was remapped");
}

#[test]
fn after_a_death_the_client_of_a_busy_query_or_echo_is_refused_until_its_server_has_been_silent_for_its_timeout()
 {
    let (mut config, resolver, port) =
        (with_another_backend(), end([198, 51, 100, 1], 53), end([203, 0, 113, 1], 1536));
    let vip = end([192, 0, 2, 1], 123);
    config.vips[0].address = vip.into();
    let echo = |from, to, transport| packet(from, to, transport, &[]);
    let (ping, pong) =
        (echo(TENANT, SERVER, Transport::EchoRequest), echo(SERVER, port, Transport::EchoReply));
    for (server, client, timeout) in [
        ((Outside, other_udp(resolver, port)), (Tenants, other_udp(TENANT, resolver)), config.timeouts.udp),
        ((Backends, udp(BACKEND, CLIENT)), (Outside, udp(CLIENT, vip)), config.timeouts.dns_ntp),
        ((Outside, pong), (Tenants, ping), config.timeouts.icmp),
    ] {
        let mut successor = Tier::successor(&config);
        stream(&mut successor, server.0, &server.1);
        successor.wait(timeout - MILLISECOND);
        successor.answers(client.0, &client.1, Discard::Quarantine);
        successor.wait(MILLISECOND);
        assert!(matches!(successor.send(client.0, &client.1).0, Verdict::Forward(_)));
    }
}

#[test]
fn clients_are_let_in_beside_five_thousand_orphans() {
    assert!(clients_let_in_beside(5000, 300) > 0, "nobody was let in");
}

#[test]
fn and_beside_forged_ones_too_while_all_have_room() {
    assert_eq!(clients_let_in_beside_forged(58_000, 5000, 350), 1000);
}

#[test]
fn clients_are_let_in_beside_more_orphans_than_the_slot_has_ports() {
    assert!(clients_let_in_beside_forged(70_000, 1, 350) > 0, "nobody was let in");
}

#[test]
fn a_stray_is_no_orphan_once_the_quarantine_is_over_though_the_next_owner_has_yet_to_hear_a_switch() {
    let (config, mut successor) = (config(1), Tier::successor(&config(1)));
    successor.wait(config.timeouts.udp * 2);
    successor.expire();
    let mut next = moved(successor, &config, Duration::ZERO);
    next.cx.lag = Duration::MAX;
    next.send(Outside, &udp(SERVER, end([203, 0, 113, 1], 1536)));
    next.maps(&udp(TENANT, SERVER));
}
