//! VIPs and backends' ports that change hands: whose flows end, whose go on, and who may call out.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use ferry_flows::{Discard, Policy, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::{Backend, FormerPort, ServicePort, Vip, VipProtocol};
use ferry_wire::removal::Removal;
use ferry_wire::table::{Change, RoutingTable};
use ferry_wire::{Config, TenantId, VERSION};

use crate::tier::*;

const HOST: SocketAddrV4 = end([10, 0, 0, 2], 5060);
const HOSTS_PORT: ServicePort = ServicePort(Some(TenantId::DEFAULT), SocketAddr::V4(HOST));
const SLOTS: u32 = 16;

/// Forwards each of these to the same port of a tenant's host.
fn forwards(vips: &[SocketAddrV4], protocol: VipProtocol) -> Config {
    let vip = |&address: &SocketAddrV4| Vip {
        tenant: Some("default".into()),
        protocol,
        ..Vip::new(address.into(), vec![Backend::new(HOST.into(), 1)])
    };
    Config { vips: vips.iter().map(vip).collect(), ..config(SLOTS) }
}

fn both(vips: &[SocketAddrV4]) -> Config {
    forwards(vips, VipProtocol::Both)
}

fn gone(vip: SocketAddrV4) -> Config {
    let mut config = both(&[vip]);
    config.vips[0].backends[0].make_gone();
    config
}

fn sweep(tier: &mut Tier) {
    for slot in &mut tier.slots {
        while slot.has_removals_to_apply(&tier.cx.policy) {
            slot.apply_removals(&mut tier.cx);
        }
    }
}

fn with_a_client(config: &Config) -> Tier {
    let mut tier = Tier::new(config);
    tier.forwards(Outside, &udp(CLIENT, VIP), Tenants);
    tier
}

#[test]
fn a_removed_vip_loses_the_flows_of_backends_that_it_no_longer_listed() {
    let (mut tier, mut table) =
        (with_a_client(&both(&[VIP])), table_after(VERSION, &[&both(&[VIP]), &both(&[])]));
    table.apply(&Change::Removed(vec![Removal::Vip { vip: VIP.into(), protocol: VipProtocol::Both }]));
    tier.cx.policy = Policy::of(&table);
    sweep(&mut tier);
    assert_eq!((tier.counts().0, tier.notices().len()), (0, 2));
}

#[test]
fn a_vip_that_returns_keeps_its_old_flows_only_if_it_has_the_same_tenant() {
    for (next, side) in [(both(&[VIP]), Tenants), (config(SLOTS), Backends)] {
        let mut tier = with_a_client(&both(&[VIP]));
        tier.follow(&[&both(&[VIP]), &both(&[]), &next]);
        if side == Backends {
            tier.answers(Outside, &udp(CLIENT, VIP), Discard::NoFlow);
        }
        tier.forwards(Outside, &udp(CLIENT, VIP), side);
        assert_eq!(tier.notices().is_empty(), side == Tenants);
    }
}

#[test]
fn a_backend_drains_from_one_vip_though_it_is_removed_from_another() {
    let all = both(&[VIP, OTHER_VIP]);
    let mut tier = with_a_client(&all);
    tier.follow(&[&all, &both(&[OTHER_VIP]), &gone(OTHER_VIP), &both(&[])]);
    assert_eq!(tier.maps(&udp(HOST, CLIENT)), VIP);
}

#[test]
fn a_forward_ends_the_translated_flows_from_its_port_in_its_own_protocol_only() {
    let mut tier = Tier::new(&both(&[]));
    let port = tier.maps(&udp(HOST, SERVER));
    let connection = tier.maps(&tcp(HOST, SERVER, SYN, 1, 0));
    tier.forwards(Outside, &tcp(SERVER, connection, SYN_ACK, 7, 2), Tenants);
    tier.follow(&[&both(&[]), &forwards(&[VIP], VipProtocol::Tcp)]);
    sweep(&mut tier);
    assert_eq!(tier.counts(), (1, 1));
    assert!(tier.notices().iter().any(|(_, it)| it.destination == SERVER));
    assert_eq!(tier.maps(&udp(HOST, SERVER)), port);
    tier.maps(&udp(HOST, CLIENT));
}

#[test]
fn a_port_calls_out_as_soon_as_its_forward_is_left_out_and_still_answers_its_clients() {
    let mut tier = with_a_client(&both(&[VIP]));
    tier.follow(&[&both(&[VIP]), &both(&[])]);
    let port = tier.maps(&udp(HOST, SERVER));
    assert_eq!(tier.forwards(Outside, &udp(SERVER, port), Tenants).destination, HOST);
    assert_eq!([SERVER, CLIENT].map(|to| tier.maps(&udp(HOST, to))), [port, VIP]);
    let port = tier.maps(&tcp(HOST, SERVER, SYN, 1, 0));
    tier.forwards(Outside, &tcp(SERVER, port, SYN_ACK, 7, 2), Tenants);
    assert_eq!(tier.maps(&tcp(HOST, SERVER, ACK, 2, 8)), port);
}

#[test]
fn a_removed_backends_stream_does_not_reach_its_client_from_the_pool() {
    let mut tier = with_a_client(&both(&[VIP]));
    tier.follow(&[&both(&[VIP]), &gone(VIP), &both(&[])]);
    for _ in 0..10 {
        tier.answers(Tenants, &udp(HOST, CLIENT), Discard::NoFlow);
        tier.maps(&udp(HOST, SERVER));
        tier.wait(Duration::from_secs(60));
    }
    tier.wait(Duration::from_secs(61));
    assert_ne!(tier.maps(&udp(HOST, CLIENT)), VIP);
}

/// The flow was live until the death. Its stream is first heard this much later.
fn is_taken_for_a_call(tier: &mut Tier, pause: Duration) -> bool {
    tier.follow(&[&both(&[VIP]), &both(&[])]);
    tier.wait(pause);
    tier.expire();
    tier.send(Tenants, &udp(HOST, CLIENT)).0 == Verdict::Forward(Outside)
}

#[test]
fn nor_after_a_pause_of_under_two_timeouts_in_which_its_owner_has_died() {
    let pause = both(&[]).timeouts.udp * 2 - MILLISECOND;
    assert!(!is_taken_for_a_call(&mut Tier::successor(&both(&[VIP])), pause));
}

// Known issue: journal/bugs/paused-former-backend.md
#[test]
#[should_panic(expected = "the stream left by the NAT")]
fn nor_after_a_longer_one() {
    let pause = both(&[]).timeouts.udp * 3;
    assert!(!is_taken_for_a_call(&mut with_a_client(&both(&[VIP])), pause), "the stream left by the NAT");
}

#[test]
fn a_vip_that_ceases_to_take_udp_keeps_those_flows_even_through_an_upgrade() {
    for format in [7, VERSION] {
        let mut tier = with_a_client(&both(&[VIP]));
        let mut table = table_after(format, &[&both(&[VIP]), &forwards(&[VIP], VipProtocol::Tcp)]);
        table.slots[0].epoch = RoutingTable::FIRST_EPOCH;
        table.apply(&Change::Finalized { format: VERSION });
        tier.cx.policy = Policy::of(&table);
        assert_eq!(tier.maps(&udp(HOST, CLIENT)), VIP);
    }
}

#[test]
fn a_flow_from_a_port_that_the_table_has_to_forget_is_ended_and_not_remapped() {
    let (mut tier, mut many) = (Tier::new(&both(&[VIP])), both(&[OTHER_VIP]));
    many.vips[0].backends = (0..8192).map(|n| Backend::new(nth(TENANT, n).into(), 1)).collect();
    let history = [&both(&[VIP]), &both(&[]), &many, &both(&[])];
    tier.follow(&history[..2]);
    tier.maps(&udp(HOST, SERVER));
    tier.follow(&history);
    sweep(&mut tier);
    assert_eq!((tier.counts().0, tier.notices().len()), (0, 2));
}

#[test]
fn a_forward_on_a_port_of_the_pool_keeps_its_udp_when_it_is_left_out_and_put_back() {
    let port = end([203, 0, 113, 1], 8080);
    let mut tier = Tier::new(&both(&[port]));
    tier.forwards(Outside, &udp(CLIENT, port), Tenants);
    tier.follow(&[&both(&[port]), &both(&[]), &both(&[port])]);
    tier.forwards(Outside, &udp(CLIENT, port), Tenants);
}

#[test]
fn a_short_timeout_does_not_turn_a_former_backends_late_answer_into_a_call() {
    let [mut before, mut after] = [both(&[VIP]), both(&[])];
    before.timeouts.udp = Duration::from_secs(1);
    after.timeouts = before.timeouts.clone();
    for mut tier in [with_a_client(&before), Tier::successor(&before)] {
        tier.follow(&[&before, &after]);
        tier.wait(Duration::from_secs(100));
        tier.expire();
        tier.answers(Tenants, &udp(HOST, CLIENT), Discard::NoFlow);
        tier.wait(Duration::from_secs(30));
        tier.maps(&udp(HOST, CLIENT));
    }
}

/// A new history counts as gone the backends that only a surviving node knew of.
#[test]
fn nor_does_it_at_a_successor_if_the_backend_is_gone() {
    let mut history = [both(&[VIP]), gone(VIP), both(&[])];
    history.iter_mut().for_each(|config| config.timeouts.udp = Duration::from_secs(1));
    let mut tier = Tier::successor(&history[0]);
    tier.follow(&history.each_ref());
    tier.wait(Duration::from_secs(100));
    tier.answers(Tenants, &udp(HOST, CLIENT), Discard::NoFlow);
}

fn is_reported(tier: &mut Tier) -> bool {
    tier.expire();
    std::mem::take(&mut tier.cx.streaming_ports).contains(&HOSTS_PORT)
}

#[test]
fn a_former_port_is_reported_while_it_has_a_flow_or_a_stream_and_not_for_its_calls() {
    let mut tier = with_a_client(&both(&[VIP]));
    assert!(!is_reported(&mut tier));
    tier.follow(&[&both(&[VIP]), &both(&[])]);
    assert!(is_reported(&mut tier));
    tier.wait(Duration::from_secs(130));
    is_reported(&mut tier);
    tier.maps(&udp(HOST, SERVER));
    assert!(!is_reported(&mut tier));
    tier.answers(Tenants, &udp(HOST, CLIENT), Discard::NoFlow);
    assert!(is_reported(&mut tier));
}

/// After how many seconds a successor passes a call that is tried once a second.
fn call_passes_after(history: &[&Config], is_quiet: bool) -> Option<u32> {
    let (mut tier, mut table) = (Tier::successor(history[0]), table_after(VERSION, history));
    let ports = table.former_ports.iter().map(|it| FormerPort(it.0, it.1, it.2, is_quiet)).collect();
    table.apply(&Change::FormerPorts(ports));
    tier.cx.policy = Policy::of(&table);
    (1..1000).find(|_| {
        tier.wait(Duration::from_secs(1));
        tier.send(Tenants, &udp(HOST, SERVER)).0 == Verdict::Forward(Outside)
    })
}

#[test]
fn a_successor_refuses_a_quiet_ports_calls_for_no_longer_than_any_others() {
    let mut configs = [both(&[VIP]), gone(VIP), both(&[])];
    configs.iter_mut().for_each(|config| config.timeouts.udp = Duration::from_secs(10));
    let [listed, gone, without] = &configs;
    assert_eq!(call_passes_after(&[listed, without], true), Some(10));
    assert_eq!(call_passes_after(&[listed, gone, without], true), Some(10));
}

#[test]
fn one_former_backends_lost_stream_does_not_keep_another_from_calling_its_client() {
    let (mut before, other) = (both(&[VIP]), end([10, 0, 0, 3], 5060));
    before.vips[0].backends.push(Backend::new(other.into(), 1));
    let mut tier = Tier::successor(&before);
    tier.follow(&[&before, &both(&[])]);
    for _ in 0..300 {
        tier.wait(Duration::from_secs(1));
        assert_ne!(tier.send(Tenants, &udp(HOST, CLIENT)).0, Verdict::Forward(Outside));
    }
    tier.answers(Tenants, &udp(other, CLIENT), Discard::Quarantine);
    tier.wait(Duration::from_secs(2));
    tier.maps(&udp(other, CLIENT));
}

// Known issue: journal/bugs/left-out-port-barred.md
#[test]
#[should_panic(expected = "the call never passed")]
fn a_call_from_a_port_that_has_only_just_left_its_vip_passes_some_time_after_a_failover() {
    assert!(call_passes_after(&[&both(&[VIP]), &both(&[])], false).is_some(), "the call never passed");
}

#[test]
fn a_draining_backends_port_is_forgotten_only_for_its_own_networks_churn_and_its_flows_end_with_it() {
    for is_own in [false, true] {
        let (mut tier, mut many) = (with_a_client(&both(&[VIP])), both(&[OTHER_VIP]));
        many.vips[0].tenant.take_if(|_| !is_own);
        let backend = |n: u16| Backend::new(end([172, 16, 9, 9], 40_000 + n).into(), 1);
        many.vips[0].backends = (0..8192).map(backend).collect();
        tier.follow(&[&both(&[VIP]), &both(&[]), &many, &both(&[])]);
        sweep(&mut tier);
        if is_own {
            assert_eq!((tier.counts().0, tier.notices().len()), (0, 2));
        } else {
            assert_eq!(tier.maps(&udp(HOST, CLIENT)), VIP);
        }
    }
}

#[test]
fn a_slot_reports_its_draining_backends_once_thousands_have_been_left_out() {
    for (count, reported) in [(100, vec![]), (5000, vec![HOSTS_PORT])] {
        let (mut tier, mut many) = (with_a_client(&both(&[VIP])), both(&[OTHER_VIP]));
        let backend = |n: u16| Backend::new(end([172, 16, 9, 9], 40_000 + n).into(), 1);
        many.vips[0].backends = (0..count).map(backend).collect();
        tier.follow(&[&both(&[VIP]), &both(&[]), &many, &both(&[])]);
        tier.expire();
        assert_eq!(Vec::from_iter(tier.cx.vip_counts.draining.clone()), reported);
    }
}
