//! Flows that outlive their reason: draining and gone backends, removed routes, and kills.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Cause, Discard, Policy, Verdict};
use ferry_wire::Side::{self, Backends, Outside, Tenants};
use ferry_wire::config::{BackendState, Route, Timeouts};
use ferry_wire::edge_peer::EdgePeer;
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::icmp;
use ferry_wire::selector::Selector;
use ferry_wire::survey::Purpose;
use ferry_wire::{Config, SlotId};
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use crate::moving::moved;
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const DNS: SocketAddrV4 = end([192, 0, 2, 1], 53);
const NEXT_BACKEND: SocketAddrV4 = end([172, 16, 0, 2], 8080);
const UNREACHABLE: [u8; 2] = [icmp::UNREACHABLE, icmp::PORT_UNREACHABLE];

fn route(side: Side, prefix: &str, host: u8) -> Route {
    let route = format!(
        "side = '{side}'\nprefix = '{prefix}'\nvia = ['10.9.0.{host}:4789']\nmac = '02:00:00:00:00:01'"
    );
    toml::from_str(&route).unwrap()
}

/// One backend serves both VIPs, of which the second is for DNS.
fn before() -> Config {
    let mut config = config(1);
    config.vips[1].address = DNS.into();
    config.edge.routes = vec![route(Tenants, "10.0.0.0/16", 1), route(Backends, "172.16.0.0/24", 2)];
    config
}

/// Another backend has come, and the first is in this state, or else is no longer listed.
fn replaced(state: Option<BackendState>) -> Config {
    let mut config = before();
    for vip in &mut config.vips {
        vip.backends.retain_mut(|old| state.inspect(|&state| old.state = state).is_some());
        vip.backends.push(backend(2, 1));
    }
    config
}

fn draining() -> [Config; 2] {
    [None, Some(BackendState::Draining)].map(replaced)
}

fn with_routes(routes: &[Route]) -> Config {
    let mut config = before();
    config.edge.routes = routes.to_vec();
    config
}

/// The client's next number is 1001, and the backend's 5001.
fn connect(tier: &mut Tier, client: SocketAddrV4) {
    let backend = tier.balances(&tcp(client, VIP, SYN, 1000, 0));
    tier.forwards(Backends, &tcp(backend, client, SYN_ACK, 5000, 1001), Outside);
    tier.balances(&tcp(client, VIP, ACK, 1001, 5001));
}

fn connect_out(tier: &mut Tier, tenant: SocketAddrV4) -> SocketAddrV4 {
    let port = tier.maps(&tcp(tenant, SERVER, SYN, 1000, 0));
    tier.forwards(Outside, &tcp(SERVER, port, SYN_ACK, 5000, 1001), Tenants);
    tier.maps(&tcp(tenant, SERVER, ACK, 1001, 5001))
}

fn request() -> Vec<u8> {
    packet(CLIENT, VIP, segment(ACK, 1001, 5001), b"request")
}

fn sweep(tier: &mut Tier) {
    while tier.slots[0].has_removals_to_apply(&tier.cx.policy) {
        tier.slots[0].apply_removals(&mut tier.cx);
    }
}

/// Who is sent a reset, from whom, and with which number.
fn resets(tier: &mut Tier) -> Vec<(Side, SocketAddrV4, SocketAddrV4, u32)> {
    tier.notices().into_iter().map(|(side, it)| (side, it.destination, it.source, it.reset().0)).collect()
}

/// How many flows were selected, and the most in one step.
fn walk(tier: &mut Tier, purpose: Purpose) -> (u32, u32) {
    let (mut next, mut matched) = (Some(0), (0, 0));
    while let Some(from) = next {
        let step = tier.slots[0].walk(from, purpose, &mut tier.cx);
        (next, matched) = (step.next, (matched.0 + step.matched, matched.1.max(step.matched)));
    }
    matched
}

#[test]
fn a_retransmitted_syn_reaches_neither_its_retired_backend_nor_another() {
    for config in draining() {
        let (mut tier, syn) = (Tier::new(&before()), tcp(CLIENT, VIP, SYN, 1000, 0));
        assert_eq!([tier.balances(&syn), tier.balances(&syn)], [BACKEND; 2]);
        tier.configure(&config);
        // The resets are lost, so the client tries for as long as Linux does.
        for wait_s in [1, 2, 4, 8, 16, 32, 64] {
            tier.wait(SECOND * wait_s);
            tier.expire();
            assert_eq!(tier.answers(Outside, &syn, Discard::BackendRetired).reset(), (0, Some(1001)));
            tier = moved(tier, &config, Duration::ZERO);
        }
        assert_eq!(tier.balances(&tcp(CLIENT, VIP, SYN, 2000, 0)), NEXT_BACKEND);
        tier.answers(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 5000, 1001), Discard::NoFlow).reset();
    }
}

#[test]
fn another_service_at_a_retired_address_cannot_finish_a_handshake_that_the_backend_had_answered() {
    let (mut tier, syn) = (Tier::new(&before()), tcp(CLIENT, VIP, SYN, 1000, 0));
    tier.balances(&syn);
    tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 5000, 1001), Outside);
    tier.configure(&replaced(None));
    tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 5000, 1001), Outside);
    tier.answers(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 9000, 1001), Discard::BackendRetired).reset();
    assert_eq!(resets(&mut tier)[0], (Outside, CLIENT, VIP, 5001));
}

#[test]
fn nor_to_one_whose_vip_is_retired() {
    let (mut tier, syn) = (Tier::new(&before()), tcp(CLIENT, VIP, SYN, 1000, 0));
    tier.balances(&syn);
    tier.follow(&[&before(), &Config { vips: Vec::new(), ..before() }]);
    tier.answers(Outside, &syn, Discard::BackendRetired).reset();
}

#[test]
fn a_draining_backend_keeps_every_connection_that_it_answers() {
    for config in draining() {
        let (mut tier, opening) = (Tier::new(&before()), nth(CLIENT, 1));
        connect(&mut tier, CLIENT);
        tier.balances(&udp(CLIENT, VIP));
        tier.balances(&tcp(opening, VIP, SYN, 1000, 0));
        tier.forwards(Backends, &tcp(BACKEND, opening, SYN_ACK, 5000, 1001), Outside);
        tier.follow(&[&before(), &config]);
        assert_eq!(tier.balances(&tcp(opening, VIP, SYN, 1000, 0)), BACKEND);
        for _ in 0..7 {
            assert_eq!([tier.balances(&request()), tier.balances(&udp(CLIENT, VIP))], [BACKEND; 2]);
            tier.wait(SECOND);
        }
        tier.forwards(Backends, &tcp(BACKEND, CLIENT, ACK, 5001, 1008), Outside);
        // Neither a late copy nor a keep-alive asks for more.
        tier.balances(&request());
        tier.balances(&tcp(CLIENT, VIP, ACK, 1007, 5001));
        tier.wait(Timeouts::default().tcp_established - SECOND);
        tier.expire();
        assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1008, 5001)), BACKEND);
        assert!(tier.notices().is_empty());
    }
}

#[test]
fn a_connection_that_a_draining_backend_leaves_unanswered_is_reset_wherever_it_has_moved() {
    for config in draining() {
        let mut tier = Tier::new(&before());
        connect(&mut tier, CLIENT);
        tier.configure(&config);
        for wait_ms in [200, 400, 800, 1600, 3200, 1400] {
            assert!(tier.notices().is_empty());
            assert_eq!(tier.balances(&request()), BACKEND);
            tier = moved(tier, &config, Duration::ZERO);
            tier.wait(MILLISECOND * wait_ms);
            tier.expire();
        }
        assert_eq!(resets(&mut tier)[0], (Outside, CLIENT, VIP, 5001));
        assert_eq!(tier.counts(), (0, 0));
    }
}

#[test]
fn but_not_while_the_tier_may_be_shedding_its_answers() {
    let mut tier = Tier::new(&before());
    connect(&mut tier, CLIENT);
    tier.balances(&udp(CLIENT, DNS));
    tier.configure(&replaced(None));
    for second in 0..20 {
        assert_eq!(tier.balances(&request()), BACKEND);
        if (2..10).contains(&second) {
            assert_eq!(tier.balances(&udp(CLIENT, DNS)), BACKEND);
        }
        match second {
            0 => tier.wait(SECOND),
            _ => crate::losses::shed(&mut tier, SECOND),
        }
    }
    tier.wait(SECOND * 15);
    tier.expire();
    assert!(tier.notices().is_empty(), "it was reset");
}

#[test]
fn nor_while_a_full_link_may_be_dropping_what_it_was_to_answer() {
    let is_reset = [false, true].map(|is_full| {
        let mut tier = Tier::new(&before());
        connect(&mut tier, CLIENT);
        tier.configure(&replaced(None));
        for wait_ms in [200, 400, 800, 1600, 3200, 1400] {
            assert_eq!(tier.balances(&request()), BACKEND);
            tier.cx.link_full_at = is_full.then_some(tier.cx.now);
            tier.wait(MILLISECOND * wait_ms);
            tier.expire();
        }
        !tier.notices().is_empty()
    });
    assert_eq!(is_reset, [true, false]);
}

#[test]
fn a_segment_that_was_overtaken_is_not_taken_for_a_sign_of_that() {
    let mut tier = Tier::new(&before());
    connect(&mut tier, CLIENT);
    tier.configure(&replaced(None));
    tier.balances(&packet(CLIENT, VIP, segment(ACK, 1008, 5001), b"more"));
    tier.balances(&request());
    tier.wait(SECOND * 60);
    tier.expire();
    assert_eq!(tier.counts(), (1, 0));
}

#[test]
fn but_one_that_serves_or_only_fails_its_checks_may_be_silent_for_longer() {
    for down in [vec![], vec![BACKEND]] {
        let (mut tier, mut config) = (Tier::new(&before()), replaced(Some(BackendState::Serving)));
        connect(&mut tier, CLIENT);
        config.vips[0].health_check = true;
        tier.configure(&config);
        tier.avoid(&down, &config);
        for _ in 0..10 {
            assert_eq!(tier.balances(&request()), BACKEND);
            tier.wait(SECOND * 60);
        }
    }
}

#[test]
fn a_dns_client_leaves_a_draining_backend_between_queries_or_once_it_is_silent() {
    for is_answered in [true, false] {
        let (mut tier, query) = (Tier::new(&before()), udp(CLIENT, DNS));
        let answer = packet(BACKEND, CLIENT, Transport::Udp, &dns(1, true));
        tier.balances(&query);
        tier.configure(&replaced(None));
        assert_eq!(tier.balances(&query), BACKEND, "the first answer would be lost");
        tier.forwards(Backends, &answer, Outside);
        assert_eq!(tier.balances(&query), BACKEND, "so would the second");
        match is_answered {
            true => (0..2).for_each(|_| _ = tier.forwards(Backends, &answer, Outside)),
            false => {
                tier.wait(SECOND);
                tier.answers(Outside, &query, Discard::BackendRetired);
            }
        }
        assert_eq!(tier.balances(&query), NEXT_BACKEND);
    }
}

#[test]
fn but_not_while_its_answer_may_be_waiting_in_a_frozen_switch() {
    let (mut tier, query) = (Tier::new(&before()), udp(CLIENT, DNS));
    tier.balances(&query);
    tier.configure(&replaced(None));
    tier.wait(SECOND);
    (tier.cx.lag, tier.cx.usual_lag) = (SECOND, SECOND / 2);
    assert_eq!(tier.balances(&query), BACKEND);
}

#[test]
fn a_udp_flow_ends_with_its_draining_backends_word_that_the_port_is_closed() {
    let mut tier = Tier::new(&before());
    let sent = tier.forwards(Outside, &udp(CLIENT, VIP), Backends).bytes;
    let error = |code| packet(BACKEND, CLIENT, Transport::IcmpError { kind: icmp::UNREACHABLE, code }, &sent);
    for (config, code, next) in [
        (replaced(Some(BackendState::Serving)), icmp::PORT_UNREACHABLE, BACKEND),
        (replaced(None), icmp::FRAGMENTATION_NEEDED, BACKEND),
        (replaced(None), icmp::PORT_UNREACHABLE, NEXT_BACKEND),
    ] {
        tier.configure(&config);
        tier.forwards(Backends, &error(code), Outside);
        assert_eq!(tier.balances(&udp(CLIENT, VIP)), next);
    }
}

#[test]
fn both_ends_of_an_idle_connection_are_reset_when_its_backend_is_gone_or_loses_its_route() {
    let mut tier = Tier::new(&before());
    connect(&mut tier, CLIENT);
    connect_out(&mut tier, TENANT);
    tier.follow(&[&before(), &replaced(Some(BackendState::Gone))]);
    sweep(&mut tier);
    assert_eq!(resets(&mut tier), [(Outside, CLIENT, VIP, 5001), (Backends, BACKEND, CLIENT, 1001)]);
    assert_eq!(tier.counts(), (1, 1));

    let mut tier = Tier::new(&before());
    connect(&mut tier, CLIENT);
    tier.follow(&[&before(), &with_routes(&before().edge.routes[..1])]);
    sweep(&mut tier);
    assert_eq!(resets(&mut tier), [(Outside, CLIENT, VIP, 5001)]);
}

/// The worker sees only the last of the three configurations, and a packet comes before the sweep.
#[test]
fn a_backends_address_that_is_given_away_at_once_gets_no_old_connection_and_keeps_its_new_ones() {
    let mut tier = Tier::new(&before());
    (0..1000).for_each(|n| connect(&mut tier, nth(CLIENT, n)));
    tier.follow(&[&before(), &replaced(Some(BackendState::Gone)), &before()]);
    tier.answers(Outside, &tcp(nth(CLIENT, 999), VIP, ACK, 1001, 5001), Discard::NoFlow).reset();
    connect(&mut tier, CLIENT);
    sweep(&mut tier);
    assert_eq!((tier.counts().0, resets(&mut tier).len()), (1, 2000));
    assert_eq!(tier.balances(&request()), BACKEND);
}

#[test]
fn a_removed_tenants_stream_does_not_reach_the_next_holder_of_its_range_however_the_slot_moves() {
    let history = [&before(), &with_routes(&[]), &with_routes(&[route(Tenants, "10.0.0.0/16", 7)])];
    for steps in 0..6 {
        let mut tier = Tier::new(&before());
        let ports: Vec<_> = (0..1000).map(|n| tier.maps(&udp(nth(TENANT, n), SERVER))).collect();
        tier.follow(&history);
        let policy: Policy = tier.cx.policy.clone();
        (0..steps).for_each(|_| tier.slots[0].apply_removals(&mut tier.cx));
        assert!(tier.notices().iter().all(|(side, _)| *side == Outside));
        let mut tier = moved(tier, &before(), Duration::ZERO);
        tier.cx.policy = policy;
        assert_eq!(tier.delivers(SERVER, &ports[500..]), 0);
        let new = tier.maps(&udp(nth(TENANT, 0), SERVER));
        assert_eq!((tier.delivers(SERVER, &ports), tier.delivers(SERVER, &[new])), (0, 1));
    }
}

#[test]
fn a_removed_tenant_opens_no_flow_for_the_next_holder_to_find() {
    let mut tier = Tier::new(&before());
    tier.follow(&[&before(), &with_routes(&[])]);
    tier.discards(Tenants, &udp(TENANT, SERVER), Discard::RouteRemoved);
}

#[test]
fn a_removed_tenant_opens_no_flow_under_a_restored_table_which_lists_no_removal() {
    let (mut tier, mut table) =
        (Tier::new(&before()), table_after(ferry_wire::VERSION, &[&before(), &with_routes(&[])]));
    table.removals.clear();
    tier.cx.policy = Policy::of(&table);
    tier.discards(Tenants, &udp(TENANT, SERVER), Discard::RouteRemoved);
}

#[test]
fn a_tenant_keeps_its_flows_for_as_long_as_its_route_keeps_a_next_hop() {
    let other = end([10, 0, 200, 1], 40_000);
    for (routes, kept) in [
        (vec![("10.0.0.0/16", 7)], [0, 0]),
        (vec![("10.0.0.0/8", 1)], [1, 1]),
        (vec![("10.0.0.0/17", 1), ("10.0.128.0/17", 1)], [1, 1]),
        (vec![("10.0.0.0/17", 1), ("10.0.128.0/17", 7)], [1, 0]),
        (vec![("10.0.0.0/16", 1), ("10.0.200.0/24", 7)], [1, 0]),
        (vec![("10.0.0.0/24", 1)], [1, 0]),
        (vec![("10.0.0.0/8", 7)], [0, 0]),
    ] {
        let mut tier = Tier::new(&before());
        let ports = [TENANT, other].map(|tenant| tier.maps(&udp(tenant, SERVER)));
        let new: Vec<_> = routes.iter().map(|&(prefix, host)| route(Tenants, prefix, host)).collect();
        tier.follow(&[&before(), &with_routes(&new)]);
        sweep(&mut tier);
        assert_eq!(ports.map(|port| tier.delivers(SERVER, &[port])), kept, "{routes:?}");
    }
}

#[test]
fn a_range_that_goes_to_another_host_with_the_same_mac_takes_no_flow_along() {
    let mut tier = Tier::new(&before());
    let port = tier.maps(&udp(TENANT, SERVER));
    tier.follow(&[&before(), &with_routes(&[route(Tenants, "10.0.0.0/16", 7)])]);
    assert_eq!(tier.delivers(SERVER, &[port]), 0, "the new holder got the old one's stream");
}

#[test]
fn a_range_that_goes_to_another_host_in_one_change_takes_no_flow_along() {
    let elsewhere = |side, prefix| Route { mac: [2; 6], ..route(side, prefix, 7) };
    let (tenants, backends) = (before().edge.routes[0].clone(), before().edge.routes[1].clone());
    for (routes, kept) in [
        (vec![elsewhere(Tenants, "10.0.0.0/16")], [0, 0]),
        (vec![elsewhere(Tenants, "10.0.0.0/24")], [0, 0]),
        (vec![route(Tenants, "10.0.0.0/17", 1), elsewhere(Tenants, "10.0.128.0/17")], [1, 0]),
        (vec![Route { mac: [2; 6], ..tenants.clone() }], [0, 0]),
        (vec![tenants.clone(), elsewhere(Tenants, "10.0.200.0/24")], [1, 0]),
    ] {
        let mut tier = Tier::new(&before());
        let ports = [TENANT, end([10, 0, 200, 1], 40_000)].map(|tenant| tier.maps(&udp(tenant, SERVER)));
        tier.follow(&[&before(), &with_routes(&[&routes[..], std::slice::from_ref(&backends)].concat())]);
        assert_eq!(ports.map(|port| tier.delivers(SERVER, &[port])), kept, "{routes:?}");
    }

    let mut tier = Tier::new(&before());
    connect(&mut tier, CLIENT);
    tier.follow(&[&before(), &with_routes(&[tenants, elsewhere(Backends, "172.16.0.0/24")])]);
    tier.answers(Outside, &request(), Discard::NoFlow).reset();
}

#[test]
fn but_a_gateway_is_replaced_with_its_flows_if_the_old_one_still_speaks_for_them() {
    let macs = [[2; 6], before().edge.routes[0].mac];
    for (mac, gateway, kept) in
        macs.into_iter().flat_map(|mac| [(mac, "10.9.0.1/32", 1), (mac, "10.9.0.2/32", 0)])
    {
        let mut new = with_routes(&[Route { mac, ..route(Tenants, "10.0.0.0/16", 7) }]);
        let peer = EdgePeer::new(gateway.parse().unwrap(), Some(Tenants));
        new.edge.peers.push(EdgePeer { speaks_for: vec!["10.0.0.0/16".parse().unwrap()], ..peer });
        let mut tier = Tier::new(&before());
        let port = tier.maps(&udp(TENANT, SERVER));
        tier.follow(&[&before(), &new]);
        assert_eq!(tier.delivers(SERVER, &[port]), kept);
    }
}

/// Ranges are taken away and given back, and flows are opened and killed, between the steps of sweeps and moves. Exactly
/// the flows that opened since their range last went, and were not killed, must pass packets.
#[test]
fn removals_and_kills_in_any_order_end_their_own_flows_and_no_others() {
    for seed in 0..40 {
        let mut random = ChaCha12Rng::seed_from_u64(seed);
        let mut below = |limit: usize| random.next_u32() as usize % limit;
        let config = |routed: [bool; 3]| {
            let ranges = (0..3).filter(|&range| routed[range]);
            with_routes(&Vec::from_iter(ranges.map(|range| route(Tenants, &format!("10.{range}.0.0/16"), 1))))
        };
        let (mut routed, mut flows, mut next_port) = ([true; 3], Vec::new(), 1024..);
        let mut history = vec![config(routed)];
        let mut tier = Tier::new(&history[0]);
        for _ in 0..80 {
            let range = below(3);
            let host = [10, range as u8, 0, 1];
            let end_range = |flows: &mut Vec<(usize, SocketAddrV4, bool)>| {
                flows.iter_mut().filter(|flow| flow.0 == range).for_each(|flow| flow.2 = false)
            };
            match below(8) {
                0 | 1 if routed[range] => flows.extend(
                    (&mut next_port)
                        .take(100)
                        .map(|port| (range, tier.maps(&udp(end(host, port), SERVER)), true)),
                ),
                2 => {
                    end_range(&mut flows);
                    routed[range] ^= true;
                    history.push(config(routed));
                    tier.follow(&Vec::from_iter(&history));
                }
                3 => {
                    end_range(&mut flows);
                    walk(
                        &mut tier,
                        Purpose::Kill(toml::from_str(&format!("host = '10.{range}.0.1'")).unwrap()),
                    );
                }
                4 => {
                    let policy = tier.cx.policy.clone();
                    tier = moved(tier, &before(), Duration::ZERO);
                    tier.cx.policy = policy;
                }
                5 => tier.slots[0].apply_removals(&mut tier.cx),
                _ if flows.is_empty() => {}
                _ => {
                    let (_, port, is_open) = flows[below(flows.len())];
                    assert_eq!(tier.delivers(SERVER, &[port]), usize::from(is_open), "seed {seed}");
                }
            }
        }
        sweep(&mut tier);
        let open = Vec::from_iter(flows.iter().filter(|flow| flow.2).map(|flow| flow.1));
        assert_eq!([tier.counts().0 as usize, tier.delivers(SERVER, &open)], [open.len(); 2], "seed {seed}");
    }
}

#[test]
fn a_kill_resets_each_end_with_the_numbers_that_it_may_expect_and_is_noted_with_the_port() {
    let mut tier = Tier::new(&before());
    let port = connect_out(&mut tier, TENANT);
    tier.maps(&packet(TENANT, SERVER, segment(ACK, 1001, 5001), b"lost?"));
    tier.cx.port_notes = Some(Vec::new());
    assert_eq!(
        walk(&mut tier, Purpose::Kill(Selector { host: Some(TENANT.into()), ..Default::default() })).0,
        1
    );
    let to_server = |number| (Outside, SERVER, port, number);
    assert_eq!(resets(&mut tier), [(Tenants, TENANT, SERVER, 5001), to_server(1006), to_server(1001)]);
    let [note] = tier.cx.port_notes.take().unwrap()[..] else { panic!() };
    assert_eq!((note.slot, note.flow.mapping, note.cause), (SlotId(0), port.into(), Some(Cause::Killed)));
    tier.answers(Outside, &tcp(SERVER, port, ACK, 5001, 1001), Discard::NoFlow).reset();
}

#[test]
fn both_ends_of_a_killed_udp_flow_get_an_error_about_their_own_packets() {
    let mut tier = Tier::new(&before());
    let port = tier.maps(&udp(TENANT, SERVER));
    tier.balances(&udp(CLIENT, VIP));
    assert_eq!(walk(&mut tier, Purpose::Kill(Selector::default())).0, 2);
    let told = tier.notices().into_iter().map(|(side, error)| {
        let quoted = Seen::read(&error.payload);
        assert_eq!(error.destination.ip(), quoted.source.ip());
        assert_eq!(error.icmp(), UNREACHABLE);
        (side, quoted.source, quoted.destination)
    });
    assert_eq!(
        told.collect::<Vec<_>>(),
        [
            (Tenants, TENANT, SERVER),
            (Outside, SERVER, port),
            (Outside, CLIENT, VIP),
            (Backends, BACKEND, CLIENT)
        ]
    );
    assert_ne!(tier.send(Outside, &udp(SERVER, port)).0, Verdict::Forward(Tenants));
}

/// Who is sent the notices that must leave before the packet in hand.
fn told_at_once(tier: &mut Tier) -> Vec<SocketAddrV4> {
    let errors = std::iter::from_fn(|| tier.cx.take_urgent_notice()).map(|it| Seen::read(&it.2));
    errors.map(|error| Seen::read(&error.payload).source).collect()
}

#[test]
fn no_flow_opens_between_two_ends_while_one_of_them_has_yet_to_be_told_of_the_last() {
    let mut tier = Tier::new(&before());
    (0..100).for_each(|n| _ = tier.balances(&udp(nth(CLIENT, n), VIP)));
    walk(&mut tier, Purpose::Kill(Selector::default()));
    let client = nth(CLIENT, 50);
    assert_eq!(told_at_once(&mut tier), []);
    tier.answers(Outside, &udp(client, VIP), Discard::NoFlow);
    assert_eq!(told_at_once(&mut tier), [client]);
    tier.balances(&udp(client, VIP));
    assert_eq!(told_at_once(&mut tier), [BACKEND]);
    let later = Vec::from_iter(tier.notices().into_iter().map(|(_, error)| Seen::read(&error.payload)));
    assert!(later.len() == 198 && later.iter().all(|it| it.source != client && it.destination != client));
}

#[test]
fn no_notice_is_lost_however_many_wait() {
    let (mut tier, mut told) = (Tier::new(&before()), 0);
    for round in 0..18 {
        (0..30_000).for_each(|n| _ = tier.balances(&udp(nth_of_many(CLIENT, round * 30_000 + n), VIP)));
        walk(&mut tier, Purpose::Kill(Selector::default()));
        told += std::iter::from_fn(|| tier.cx.take_urgent_notice()).count();
    }
    assert_eq!(told + std::iter::from_fn(|| tier.cx.take_notice()).count(), 18 * 30_000 * 2);
}

#[test]
fn a_selector_takes_the_flows_that_meet_all_its_conditions_a_few_at_a_time() {
    let mut tier = Tier::new(&before());
    (0..3000).for_each(|n| connect(&mut tier, nth(CLIENT, n)));
    (0..20).for_each(|n| _ = tier.balances(&udp(nth(CLIENT, n), DNS)));
    (0..100).for_each(|n| _ = tier.maps(&udp(nth_of_many(TENANT, n), SERVER)));
    let select = |text: &str| toml::from_str::<Selector>(text).unwrap();
    for (text, count) in [
        ("", 3120),
        ("host = '10.0.0.1'", 1),
        ("host = '10.0.0.0/20'", 16),
        ("host = '203.0.113.1'", 100),
        ("host = '198.51.100.2:1030'", 2),
        ("port = 53", 20),
        ("vip = '192.0.2.1'", 3020),
        ("vip = '192.0.2.1:80'", 3000),
        ("vip = '198.51.100.1'", 0),
        ("backend = '172.16.0.1'\nprotocol = 'udp'", 20),
        ("backend = '203.0.113.1'", 0),
    ] {
        assert_eq!(walk(&mut tier, Purpose::List(select(text), 1000)).0, count, "{text}");
    }
    let (killed, in_one_step) = walk(&mut tier, Purpose::Kill(select("vip = '192.0.2.1:80'")));
    assert!(killed == 3000 && in_one_step < 300, "{killed}, {in_one_step}");
    assert_eq!(tier.counts(), (120, 100));
}

// Known issue: journal/bugs/steered-handshake.md
/// The first SYN, or its answer, was lost. A draining backend is still listed, and serves the flows that it has.
#[test]
#[should_panic(expected = "a drain reset a handshake that was under way")]
fn a_handshake_that_began_before_its_backend_was_drained_goes_on() {
    let (mut tier, syn) = (Tier::new(&before()), tcp(CLIENT, VIP, SYN, 1000, 0));
    assert_eq!(tier.balances(&syn), BACKEND);
    tier.configure(&replaced(Some(BackendState::Draining)));
    tier.wait(SECOND);
    let verdict = tier.send(Outside, &syn).0;
    assert_eq!(verdict, Verdict::Forward(Backends), "a drain reset a handshake that was under way");
    assert_eq!(tier.balances(&syn), BACKEND);
}

#[test]
fn a_draining_backend_is_not_blamed_for_answers_that_a_dead_switch_may_have_lost() {
    for retransmits_for_s in [0, 4] {
        let (mut tier, data) = (Tier::new(&before()), packet(CLIENT, VIP, segment(ACK, 1001, 5001), b"?"));
        connect(&mut tier, CLIENT);
        tier.configure(&replaced(Some(BackendState::Draining)));
        for silent_s in 0..=15 {
            tier.cx.lag = SECOND * silent_s;
            (0..3).filter(|_| silent_s <= retransmits_for_s).for_each(|_| _ = tier.balances(&data));
            tier.expire();
            tier.wait(SECOND);
        }
        tier.cx.lag = Duration::ZERO;
        tier.expire();
        tier.forwards(Backends, &tcp(BACKEND, CLIENT, ACK, 5001, 1002), Outside);
    }
}
