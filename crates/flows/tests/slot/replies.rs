//! Which packets draw a reset or an ICMP error, from what address, and how many.

use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{self, Backends, Outside, Tenants};
use ferry_wire::config::FIRST_PORT;
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::build::Transport::{EchoReply, EchoRequest, IcmpError};

use crate::tier::*;

const FLOOD: u32 = 2000;

/// How many packets of a flood, all at one instant, are answered.
fn answered(tier: &mut Tier, side: Side, packet: impl Fn(u32) -> Vec<u8>) -> u32 {
    (0..FLOOD).filter(|&n| matches!(tier.send(side, &packet(n)).0, Verdict::Reply(..))).count() as u32
}

fn last_hop(packet: &[u8]) -> Vec<u8> {
    with_header(packet, |ip| ip.time_to_live = 1)
}

#[test]
fn a_packet_from_outside_for_an_address_that_is_not_the_tiers_is_not_answered() {
    let (stranger, config) = (end([192, 0, 2, 99], 80), config(4));
    let [datagram, syn, ack] =
        [udp(CLIENT, stranger), tcp(CLIENT, stranger, SYN, 0, 0), tcp(CLIENT, stranger, ACK, 0, 0)];
    for mut tier in [Tier::new(&config), Tier::successor(&config)] {
        for packet in [&datagram, &syn, &ack, &last_hop(&datagram)] {
            assert!(matches!(tier.send(Outside, packet).0, Verdict::Discard(_)));
        }
    }
}

#[test]
fn every_icmp_error_comes_from_an_address_of_the_tier() {
    let mut config = config(4);
    let mut tier = Tier::successor(&config);
    let from = |seen: Seen| *seen.source.ip();
    assert_eq!(from(tier.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine)), public(1).address);
    assert_eq!(from(tier.answers(Backends, &udp(BACKEND, CLIENT), Discard::Quarantine)), public(1).address);
    assert_eq!(from(tier.answers(Outside, &udp(CLIENT, VIP), Discard::Quarantine)), *VIP.ip());
    config.public.clear();
    tier.configure(&config);
    assert_eq!(from(tier.answers(Tenants, &last_hop(&udp(TENANT, SERVER)), Discard::TtlExceeded)), *VIP.ip());
}

#[test]
fn strays_from_outside_are_answered_at_a_limited_rate() {
    let (port, closed) = (end(public(1).address.octets(), 2000), end(VIP.ip().octets(), 81));
    let strays: [&dyn Fn(u32) -> Vec<u8>; 6] = [
        &|n| udp(nth(CLIENT, n), port),
        &|n| tcp(nth(CLIENT, n), port, ACK, 0, 0),
        &|n| tcp(nth(CLIENT, n), VIP, ACK, 0, 0),
        &|n| udp(nth(CLIENT, n), closed),
        &|n| tcp(nth(CLIENT, n), closed, SYN, 0, 0),
        &|n| last_hop(&udp(nth(CLIENT, n), VIP)),
    ];
    for stray in strays {
        let tier = &mut Tier::new(&config(4));
        for (wait_ms, replies) in [(1000, 200), (0, 0), (4, 0), (1, 1), (100, 20), (60_000, 200)] {
            tier.wait(Duration::from_millis(wait_ms));
            assert_eq!(answered(tier, Outside, stray), replies);
        }
    }
}

#[test]
fn tenants_and_backends_are_always_answered_and_new_connections_at_their_vips_rate() {
    let mut config = config(4);
    let rate = config.limits.stray_replies_per_s;
    config.vips[1].backends.clear();
    let tier = &mut Tier::new(&config);
    assert_eq!(answered(tier, Tenants, |n| tcp(nth(TENANT, n), SERVER, ACK, 0, 0)), FLOOD);
    assert_eq!(answered(tier, Backends, |n| udp(BACKEND, nth(CLIENT, n))), FLOOD);
    assert_eq!(answered(tier, Outside, |n| tcp(nth(CLIENT, n), OTHER_VIP, SYN, 0, 0)), rate);
    tier.cx.refusal = Some(Discard::TableFull);
    assert_eq!(answered(tier, Outside, |n| udp(nth(CLIENT, n), VIP)), rate);
    assert_eq!(answered(tier, Tenants, |n| udp(nth(TENANT, n), SERVER)), FLOOD);
}

#[test]
fn a_successor_answers_everything_for_as_long_as_a_dead_owners_flow_could_have_lived() {
    let (config, port) = (config(4), end(public(1).address.octets(), 2000));
    let tier = &mut Tier::successor(&config);
    let floods = |tier: &mut Tier| {
        let datagrams = answered(tier, Outside, |n| udp(nth(SERVER, n), port));
        [datagrams, answered(tier, Outside, |n| tcp(nth(CLIENT, n), VIP, ACK, 0, 0))]
    };
    assert_eq!(floods(tier), [FLOOD, FLOOD]);
    tier.wait(config.timeouts.tcp_established - MILLISECOND);
    assert_eq!(floods(tier), [200, FLOOD]);
    tier.wait(MILLISECOND);
    assert_eq!(floods(tier), [0, 0]);
}

/// The dead owner had no more flows than its slot has ports.
#[test]
fn a_successor_sends_no_more_resets_at_once_than_a_dead_owner_could_be_owed() {
    let (tier, port) = (&mut Tier::successor(&config(64)), end(public(1).address.octets(), 2000));
    let resets = answered(tier, Outside, |n| tcp(nth(SERVER, n), port, ACK, 0, 0));
    assert!(resets <= 1000 + 200, "{resets} forged segments were answered");
}

#[test]
fn a_forger_that_has_spent_those_draws_what_any_owner_sends_and_keeps_no_client_from_being_told() {
    let (tier, port) = (&mut Tier::successor(&config(64)), end(public(1).address.octets(), 2000));
    let floods = |tier: &mut Tier| {
        let errors = answered(tier, Outside, |n| udp(nth(SERVER, n), port));
        [errors, answered(tier, Outside, |n| tcp(nth(SERVER, n), port, ACK, 0, 0))]
    };
    assert_eq!(floods(tier), [1200, 1000]);
    tier.wait(Duration::from_secs(1));
    assert_eq!(floods(tier), [200, 0]);
    assert_eq!(answered(tier, Tenants, |n| tcp(nth(TENANT, n), SERVER, ACK, 0, 0)), FLOOD);
    assert_eq!(answered(tier, Tenants, |n| udp(nth(TENANT, n), SERVER)), FLOOD);
    assert_eq!(answered(tier, Outside, |n| tcp(nth(CLIENT, n), VIP, ACK, 0, 0)), FLOOD);
}

/// One server had a whole window on its way, and a forger aims at the same port. The clients of the others are only listening.
#[test]
fn what_comes_to_one_port_keeps_no_other_ports_server_from_being_told() {
    let tier = &mut Tier::successor(&config(64));
    let port = |n: u32| end(public(1).address.octets(), FIRST_PORT + n as u16 % 1000 * 64);
    answered(tier, Outside, |_| tcp(SERVER, port(0), ACK, 0, 0));
    answered(tier, Outside, |_| udp(SERVER, port(0)));
    assert_eq!(answered(tier, Outside, |n| tcp(nth(SERVER, n), port(n), ACK, 0, 0)), 999);
    assert_eq!(answered(tier, Outside, |n| udp(nth(SERVER, n), port(n))), 999);
}

#[test]
fn nor_does_it_send_more_from_a_vip_than_a_dead_owner_had_room_for() {
    let tier = &mut Tier::successor(&config(1));
    tier.cx.flows_per_slot = 1000;
    let resets = answered(tier, Outside, |n| tcp(nth(CLIENT, n), VIP, ACK, 0, 0));
    assert!(resets <= 1000 + 200, "{resets} forged segments were answered");
}

#[test]
fn a_forger_at_a_vip_keeps_no_other_network_from_being_told_and_delays_his_victim_only_while_he_sends() {
    let tier = &mut Tier::successor(&config(1));
    tier.cx.flows_per_slot = 1000;
    let victim = |n: u32| end([192, 0, 2, n as u8], 1024 + n as u16);
    let floods = |tier: &mut Tier| {
        let errors = answered(tier, Outside, |n| udp(victim(n), VIP));
        [errors, answered(tier, Outside, |n| tcp(victim(n), VIP, ACK, 0, 0))]
    };
    assert_eq!(floods(tier), [FLOOD, 1200]);
    assert_eq!(
        answered(tier, Outside, |n| tcp(nth_of_many(end([11, 0, 0, 1], 0), n), VIP, ACK, 0, 0)),
        FLOOD
    );
    tier.wait(Duration::from_secs(1));
    assert_eq!(floods(tier), [FLOOD, 200]);
    tier.wait(Duration::from_secs(1));
    assert_eq!(answered(tier, Outside, |n| tcp(victim(n), VIP, ACK, 0, 0)), 200);
}

// Known issue: journal/bugs/heir-reflects.md
#[test]
#[should_panic(expected = "forged datagrams were answered")]
fn nor_does_it_refuse_more_datagrams_at_a_vip_than_a_dead_owner_had_room_for() {
    let tier = &mut Tier::successor(&config(1));
    tier.cx.flows_per_slot = 1000;
    let errors = answered(tier, Outside, |n| udp(nth(CLIENT, n), VIP));
    assert!(errors <= 1000 + 200, "{errors} forged datagrams were answered");
}

/// Such an error is longer than the segment that draws it.
#[test]
fn a_successor_limits_its_errors_about_a_ttl_like_any_owner() {
    let last_hop = |n| with_header(&tcp(nth(CLIENT, n), VIP, ACK, 0, 0), |ip| ip.time_to_live = 1);
    assert_eq!(answered(&mut Tier::successor(&config(4)), Outside, last_hop), 200);
}

#[test]
fn a_retired_vip_refuses_new_connections_at_a_rate_that_strays_do_not_use_up() {
    let old = config(4);
    let tier = &mut Tier::new(&old);
    tier.follow(&[&old, &Config { vips: Vec::new(), ..old.clone() }]);
    for to in [end([192, 0, 2, 1], 9), VIP] {
        assert_eq!(
            answered(tier, Outside, |n| tcp(nth(CLIENT, n), to, SYN, 0, 0)),
            old.limits.stray_replies_per_s
        );
    }
}

/// It may have been given back, and be somebody else's.
#[test]
fn no_icmp_error_comes_from_a_retired_address_while_the_tier_has_another() {
    let mut config = config(4);
    config.public.push(public(2));
    let mut from_after_retiring = |position: usize| {
        config.public[position].retired = true;
        *Tier::successor(&config).answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine).source.ip()
    };
    assert_eq!([0, 1].map(&mut from_after_retiring), [public(2).address, *VIP.ip()]);
}

#[test]
fn what_can_never_have_a_flow_is_answered_too() {
    let strays = [
        ("a ping to a VIP", Outside, packet(CLIENT, VIP, EchoRequest, &[])),
        ("a ping to the pool", Outside, packet(CLIENT, end([203, 0, 113, 1], 0), EchoRequest, &[])),
        ("an echo reply", Tenants, packet(TENANT, SERVER, EchoReply, &[])),
        ("GRE", Tenants, with_header(&udp(TENANT, SERVER), |ip| ip.protocol = 47.into())),
    ];
    let mut tier = Tier::new(&config(1));
    let unanswered =
        strays.iter().filter(|(_, side, stray)| !matches!(tier.send(*side, stray).0, Verdict::Reply(..)));
    let names = Vec::from_iter(unanswered.map(|(name, ..)| *name));
    assert!(names.is_empty(), "no answer to {}", names.join(", "));
}

/// A dead owner can have had no such flow, so its successor owes them nothing either.
#[test]
fn from_outside_that_is_limited_like_any_stray_and_only_for_the_tiers_addresses() {
    let strays = |to| {
        let gre = with_header(&udp(CLIENT, to), |ip| ip.protocol = 47.into());
        [gre, packet(CLIENT, to, EchoRequest, &[]), packet(CLIENT, to, EchoReply, &[])]
    };
    for (to, answers) in [(VIP, 200), (end(public(1).address.octets(), 1), 200), (TENANT, 0)] {
        for stray in strays(to) {
            assert_eq!(answered(&mut Tier::successor(&config(4)), Outside, |_| stray.clone()), answers);
        }
    }
}

#[test]
fn but_no_icmp_error_is_answered_whatever_it_is_about() {
    let gre = with_header(&udp(SERVER, TENANT), |ip| ip.protocol = 47.into());
    for quoted in [gre, packet(SERVER, TENANT, EchoRequest, &[]), udp(SERVER, TENANT)] {
        for kind in [3, 4, 5, 11, 12, 40] {
            let error = packet(TENANT, SERVER, IcmpError { kind, code: 0 }, &quoted);
            assert!(matches!(Tier::new(&config(1)).send(Tenants, &error).0, Verdict::Discard(_)));
        }
    }
}

#[test]
fn nor_is_a_damaged_echo() {
    let mut echo = packet(CLIENT, VIP, EchoRequest, b"ping");
    *echo.last_mut().unwrap() ^= 1;
    Tier::new(&config(1)).discards(Outside, &echo, Discard::NoFlow);
}

/// Routing protocols speak to groups all the time.
#[test]
fn nor_is_a_fragment_or_a_packet_for_or_from_more_than_one_host() {
    let gre = |from, to| with_header(&udp(from, to), |ip| ip.protocol = 47.into());
    for (packet, reason) in [
        (with_header(&gre(TENANT, SERVER), |ip| ip.more_fragments = true), Discard::Fragment),
        (gre(TENANT, end([224, 0, 0, 5], 0)), Discard::BadAddress),
        (gre(end([255; 4], 0), SERVER), Discard::BadAddress),
    ] {
        Tier::new(&config(1)).discards(Tenants, &packet, reason);
    }
}

#[test]
fn a_vip_answers_pings_at_the_rate_of_other_replies_and_a_public_address_does_not() {
    let mut tier = Tier::new(&config(4));
    let ping = |to| packet(CLIENT, to, Transport::EchoRequest, b"hello");
    let reply = tier.answers(Outside, &ping(VIP), Discard::VipPing);
    assert_eq!((reply.source.ip(), reply.destination, &reply.payload[..]), (VIP.ip(), CLIENT, &b"hello"[..]));
    tier.answers(Outside, &ping(end([203, 0, 113, 1], 0)), Discard::NoFlow);
    (2..config(4).limits.stray_replies_per_s)
        .for_each(|_| _ = tier.answers(Outside, &ping(VIP), Discard::VipPing));
    tier.discards(Outside, &ping(VIP), Discard::RateLimited);
}

#[test]
fn each_vip_answers_its_refusals_at_a_rate_of_its_own() {
    let mut config = config(1);
    config.vips.iter_mut().for_each(|vip| vip.max_flows = Some(1));
    let (mut tier, rate) = (Tier::new(&config), config.limits.stray_replies_per_s);
    for _ in 0..2 {
        assert_eq!(answered(&mut tier, Outside, |n| udp(nth(CLIENT, n), VIP)), rate);
        tier.discards(Outside, &tcp(SERVER, VIP, SYN, 1, 0), Discard::VipFull);
        assert_eq!(answered(&mut tier, Outside, |n| udp(nth(SERVER, n), OTHER_VIP)), rate);
        assert_eq!(answered(&mut tier, Outside, |n| udp(nth(CLIENT, n), end([192, 0, 2, 1], 9))), rate);
        tier.wait(Duration::from_secs(1));
    }
}

#[test]
fn a_successor_tells_every_client_of_a_dead_owners_vip_and_not_every_one_that_finds_it_full() {
    let mut config = config(1);
    config.vips[0].max_flows = Some(1);
    let (mut tier, rate) = (Tier::successor(&config), config.limits.stray_replies_per_s);
    assert_eq!(answered(&mut tier, Outside, |n| tcp(nth(CLIENT, n), VIP, SYN, 1, 0)), rate);
    assert_eq!(answered(&mut tier, Outside, |n| tcp(nth(SERVER, n), VIP, ACK, 1, 1)), FLOOD);
    assert_eq!(answered(&mut tier, Outside, |n| udp(nth(CLIENT, n), OTHER_VIP)), FLOOD);
}

#[test]
fn each_network_of_a_vips_clients_is_told_at_a_limited_rate_that_packets_are_too_big() {
    let mut tier = Tier::new(&config(4));
    let mut told = |side: Side, packet: &[u8]| {
        let sender = (*Seen::read(packet).source.ip()).into();
        assert!(matches!(tier.send(side, packet).0, Verdict::Forward(_)));
        (0..FLOOD).filter(|_| tier.cx.may_tell_too_big(side.into(), sender)).count() as u32
    };
    let clients = [CLIENT, end([198, 51, 100, 9], 9), end([198, 18, 0, 1], 9)];
    assert_eq!(clients.map(|client| told(Outside, &udp(client, VIP))), [200, 0, 200]);
    assert_eq!(told(Tenants, &udp(TENANT, SERVER)), FLOOD);
}
