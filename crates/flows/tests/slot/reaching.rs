//! Connections that cross the usual roles: backends that call out, and ports that are forwarded to tenants.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Policy, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::{Backend, Vip, VipProtocol};
use ferry_wire::removal::Removal;
use ferry_wire::table::Change;

use crate::moving::moved;
use crate::tier::*;

const FORWARDED: SocketAddrV4 = end([203, 0, 113, 1], 8080);
const WEB: SocketAddrV4 = end([10, 0, 0, 1], 80);

fn forwarding(port: SocketAddrV4, slots: u32) -> Config {
    let mut config = config(slots);
    config.vips.push(Vip {
        tenant: Some("default".into()),
        ..Vip::new(port.into(), vec![Backend::new(WEB.into(), 1)])
    });
    config
}

#[test]
fn a_backend_and_a_tenant_with_one_address_call_out_and_each_gets_its_own_answers_after_a_move() {
    let mut tier = Tier::new(&config(1));
    let ports =
        [Backends, Tenants].map(|side| (side, tier.forwards(side, &udp(TENANT, SERVER), Outside).source));
    let mut tier = moved(tier, &config(1), MILLISECOND);
    for (side, port) in ports {
        assert_eq!(tier.forwards(Outside, &udp(SERVER, port), side).destination, TENANT);
    }
}

#[test]
fn a_forwarded_flow_survives_a_move_and_its_retirement_and_its_port_is_free_once_it_is_gone() {
    let forward = forwarding(FORWARDED, 1);
    let mut tier = Tier::new(&forward);
    assert_eq!(tier.forwards(Outside, &udp(CLIENT, FORWARDED), Tenants).destination, WEB);
    tier.answers(Backends, &udp(WEB, CLIENT), Discard::NoFlow);
    let mut tier = moved(tier, &forward, MILLISECOND);
    tier.follow(&[&forward, &config(1), &config(1)]);
    assert_eq!(tier.forwards(Tenants, &udp(WEB, CLIENT), Outside).source, FORWARDED);

    let mut gone = forward.clone();
    gone.vips[2].backends[0].make_gone();
    tier.follow(&[&forward, &gone, &config(1)]);
    assert_ne!(tier.maps(&udp(WEB, SERVER)), FORWARDED);
}

#[test]
fn the_flow_that_has_a_port_ends_when_that_is_forwarded() {
    let mut tier = Tier::new(&config(1));
    let port = tier.maps(&tcp(TENANT, SERVER, SYN, 1, 0));
    tier.forwards(Outside, &tcp(SERVER, port, SYN_ACK, 7, 2), Tenants);
    tier.follow(&[&config(1), &forwarding(port, 1)]);
    tier.answers(Tenants, &tcp(TENANT, SERVER, ACK, 2, 8), Discard::NoFlow).reset();
}

#[test]
fn a_switch_that_has_missed_a_forward_costs_packets_and_neither_opens_nor_resets_a_flow() {
    let (stale, mut tier) = (Policy::new(&config(64)), Tier::new(&forwarding(FORWARDED, 64)));
    tier.forwards(Outside, &tcp(CLIENT, FORWARDED, SYN, 1, 0), Tenants);
    for (side, packet) in
        [(Outside, tcp(CLIENT, FORWARDED, SYN, 1, 0)), (Tenants, tcp(WEB, CLIENT, SYN_ACK, 7, 2))]
    {
        let slot = &mut tier.slots[stale.steer(side, &packet).unwrap().index()];
        assert_eq!(process(slot, &mut tier.cx, side, &packet).0, Verdict::Discard(Discard::WrongSlot));
    }
}

#[test]
fn a_tenants_backend_is_announced_before_it_takes_connections_and_an_ordinary_one_is_not() {
    let (old, mut wanted) = (config(1), forwarding(FORWARDED, 1));
    wanted.vips[0].backends.push(backend(2, 1));
    let mut step = wanted.clone();
    assert!(step.announce_backends(ferry_wire::VERSION, &old, &wanted) && step.steers_vips_like(&wanted));
    assert_eq!(step.vips[0], wanted.vips[0]);
    Tier::new(&step).answers(Outside, &udp(CLIENT, FORWARDED), Discard::NoBackend);
    assert!(
        wanted.clone().announce_backends(ferry_wire::VERSION, &step, &wanted),
        "a second change must not cut the wait short"
    );
    assert!(!wanted.clone().announce_backends(ferry_wire::VERSION, &wanted, &wanted));
}

#[test]
fn an_answer_of_a_backend_that_a_lost_log_knew_does_not_leave_by_the_nat() {
    let mut config = config(1);
    config.timeouts.udp = Duration::from_secs(30);
    for is_named in [false, true] {
        let (mut tier, mut table) = (Tier::successor(&config), table_after(ferry_wire::VERSION, &[&config]));
        // A survivor reports the port, or the operator names it.
        let named = is_named.then(|| (Some("default".into()), WEB.into()));
        table.apply(&Change::FormerPorts(table.lacked_udp_ports(&named.into_iter().collect())));
        tier.cx.policy = Policy::of(&table);
        tier.wait(Duration::from_secs(100));
        assert_eq!(tier.send(Tenants, &udp(WEB, CLIENT)).0 == Verdict::Forward(Outside), !is_named);
    }
}

/// The flow would get another port once the switch had caught up.
#[test]
fn a_switch_that_has_missed_a_forwards_removal_opens_no_flow_in_the_wrong_slot() {
    let (forward, mut gone) = (forwarding(FORWARDED, 64), forwarding(FORWARDED, 64));
    gone.vips[2].backends[0].make_gone();
    let (mut tier, packet) = (Tier::new(&forward), udp(WEB, SERVER));
    // In later formats the removal does not change the port's slot, so there is nothing to miss.
    tier.follow(&[&forward, &gone, &config(64)]);
    assert_eq!(tier.cx.policy.steer(Tenants, &packet), Policy::new(&forward).steer(Tenants, &packet));
    tier.cx.policy = Policy::of(&table_after(7, &[&forward, &gone, &config(64)]));
    let slot = &mut tier.slots[Policy::new(&forward).steer(Tenants, &packet).unwrap().index()];
    assert_eq!(process(slot, &mut tier.cx, Tenants, &packet).0, Verdict::Discard(Discard::WrongSlot));
    tier.maps(&packet);
}

#[test]
fn nor_does_a_worker_that_has_missed_a_forwards_announcement() {
    let (mut tier, packet) = (Tier::new(&config(64)), udp(WEB, SERVER));
    let slot =
        &mut tier.slots[Policy::new(&forwarding(FORWARDED, 64)).steer(Tenants, &packet).unwrap().index()];
    assert_eq!(process(slot, &mut tier.cx, Tenants, &packet).0, Verdict::Discard(Discard::WrongSlot));
    assert_eq!(tier.counts(), (0, 0));
}

#[test]
fn a_late_answer_to_a_port_that_has_just_been_forwarded_reaches_nobody() {
    let mut tier = Tier::new(&config(1));
    let port = tier.maps(&udp(end([10, 0, 0, 9], 40_000), SERVER));
    tier.follow(&[&config(1), &forwarding(port, 1)]);
    assert_eq!(tier.delivers(SERVER, &[port]), 0, "it reached the forward's host");
}

#[test]
fn such_a_port_takes_tcp_at_once_and_is_released_for_udp_once_its_old_server_has_fallen_silent() {
    let (mut tier, minute) = (Tier::new(&config(1)), Duration::from_secs(60));
    let port = tier.maps(&udp(end([10, 0, 0, 9], 40_000), SERVER));
    tier.wait(minute * 3);
    tier.expire();
    let mut tier = moved(tier, &config(1), MILLISECOND);
    tier.follow(&[&config(1), &forwarding(port, 1)]);
    assert!(tier.slots[0].can_release(FORWARDED, &tier.cx), "an unused port is free at once");
    assert_eq!(tier.forwards(Outside, &tcp(CLIENT, port, SYN, 1, 0), Tenants).destination, WEB);
    for _ in 0..10 {
        assert!(!tier.slots[0].can_release(port, &tier.cx));
        tier.answers(Outside, &udp(SERVER, port), Discard::NoFlow);
        tier.wait(minute);
    }
    // A new client that keeps trying does not prolong the wait.
    tier.answers(Outside, &udp(CLIENT, port), Discard::NoFlow);
    tier.wait(minute + MILLISECOND);
    assert!(tier.slots[0].can_release(port, &tier.cx));
}

#[test]
fn a_successor_releases_no_port_to_which_the_dead_owners_servers_may_send() {
    let (mut tier, streamed) = (Tier::successor(&config(1)), end([203, 0, 113, 1], 9000));
    for expected in [[false, false], [false, false], [true, false], [true, false]] {
        tier.send(Outside, &udp(SERVER, streamed));
        tier.wait(Duration::from_secs(100));
        assert_eq!([FORWARDED, streamed].map(|port| tier.slots[0].can_release(port, &tier.cx)), expected);
    }
}

/// The configurations that a forward goes through as it is removed.
fn removal_of_a_forward() -> [Config; 3] {
    let mut gone = forwarding(FORWARDED, 16);
    gone.vips[2].backends[0].make_gone();
    [forwarding(FORWARDED, 16), gone, config(16)]
}

/// Follows these configurations, and then ends a VIP's flows.
fn remove(tier: &mut Tier, history: &[&Config], vip: SocketAddrV4, protocol: VipProtocol) {
    let mut table = table_after(ferry_wire::VERSION, history);
    table.apply(&Change::Removed(vec![Removal::Vip { vip: vip.into(), protocol }]));
    tier.cx.policy = Policy::of(&table);
}

fn flows_after_removals(mut tier: Tier) -> u32 {
    for slot in &mut tier.slots {
        while slot.has_removals_to_apply(&tier.cx.policy) {
            slot.apply_removals(&mut tier.cx);
        }
    }
    tier.counts().0
}

// Known issue: journal/bugs/former-ports-one-slot.md
#[test]
#[should_panic(expected = "former backends found no port")]
fn many_former_backends_can_call_one_server_from_their_old_port() {
    let hosts = |port| (1..=200).map(move |n| end([10, 0, 1, n], port));
    let refused = |port| {
        let mut before = forwarding(FORWARDED, 512);
        before.vips[2].backends = hosts(port).map(|it| Backend::new(it.into(), 1)).collect();
        let mut tier = Tier::new(&before);
        remove(&mut tier, &[&before, &config(512)], FORWARDED, VipProtocol::Both);
        let full = Verdict::Reply(Tenants, Discard::PortsFull);
        hosts(5060).filter(|&host| tier.send(Tenants, &udp(host, SERVER)).0 == full).count()
    };
    assert_eq!(refused(5061), 0);
    assert_eq!(refused(5060), 0, "former backends found no port");
}

#[test]
fn a_forward_that_is_added_again_ends_the_translated_flows_from_its_port() {
    let [forward, gone, without] = removal_of_a_forward();
    let history = [&forward, &gone, &without, &forward];
    let flows_left = |first: usize| {
        let mut tier = Tier::new(history[first]);
        tier.follow(&history[first..3]);
        tier.maps(&udp(WEB, SERVER));
        tier.follow(&history[first..]);
        flows_after_removals(tier)
    };
    assert_eq!(flows_left(2), 0);
    assert_eq!(flows_left(0), 0, "the translated flow was not ended");
}

#[test]
fn removing_a_tcp_vip_spares_another_owners_draining_udp_at_its_address() {
    let [same, other] = [80, 81].map(|port| end([192, 0, 2, 3], port));
    let flows_left = |address: SocketAddrV4| {
        let twin = Vip { protocol: VipProtocol::Tcp, ..Vip::new(address.into(), vec![backend(2, 1)]) };
        let (mut before, mut draining) = (forwarding(same, 16), config(16));
        before.vips[2].protocol = VipProtocol::Udp;
        before.vips.push(twin.clone());
        draining.vips.push(twin.clone());
        let mut tier = Tier::new(&before);
        tier.forwards(Outside, &udp(CLIENT, same), Tenants);
        let ended =
            table_after(ferry_wire::VERSION, &[&before, &draining]).ended_protocols(&draining, twin.id());
        remove(&mut tier, &[&before, &draining, &config(16)], address, ended);
        flows_after_removals(tier)
    };
    assert_eq!(flows_left(other), 1);
    assert_eq!(flows_left(same), 1, "the draining flow was ended");
}

#[test]
fn a_removed_backends_stream_stays_refused_after_a_failover() {
    let history = removal_of_a_forward();
    let passes = |mut tier: Tier| {
        tier.follow(&history.each_ref());
        (0..135).any(|_| {
            tier.wait(Duration::from_secs(1));
            tier.send(Tenants, &udp(WEB, CLIENT)).0 == Verdict::Forward(Outside)
        })
    };
    let mut owner = Tier::new(&history[0]);
    owner.forwards(Outside, &udp(CLIENT, FORWARDED), Tenants);
    assert!(!passes(owner));
    assert!(!passes(Tier::successor(&history[0])), "the stream reached its client from the pool");
}

/// A successor passes only the answers that have a lookup's own identifier, and the tier's own errors quote none.
#[test]
fn after_a_failover_a_tenant_is_told_that_a_vip_has_refused_its_query_or_ended_its_flow() {
    let (mut config, [closed, open]) =
        (config(1), [VIP, OTHER_VIP].map(|it| SocketAddrV4::new(*it.ip(), 53)));
    config.vips[1].address = open.into();
    let mut tier = Tier::successor(&config);
    tier.wait(Duration::from_secs(16));
    let query = tier.forwards(Tenants, &udp(TENANT, closed), Outside).bytes;
    let refusal = tier.answers(Outside, &query, Discard::NoVip).bytes;
    assert_eq!(tier.forwards(Outside, &refusal, Tenants).destination.ip(), TENANT.ip());

    let query = tier.forwards(Tenants, &udp(TENANT, open), Outside).bytes;
    let mut vips_slot = Tier::new(&config);
    vips_slot.balances(&query);
    let mut gone = config.clone();
    gone.vips[1].backends[0].make_gone();
    vips_slot.follow(&[&config, &gone]);
    vips_slot.slots[0].apply_removals(&mut vips_slot.cx);
    let (_, notice) = vips_slot.notices().into_iter().find(|it| it.0 == Outside).unwrap();
    assert_eq!(tier.forwards(Outside, &notice.bytes, Tenants).destination.ip(), TENANT.ip());
}
