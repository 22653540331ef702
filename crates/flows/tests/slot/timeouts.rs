//! Idle timeouts: which a flow has, who renews it, and what a change of them does.

use std::time::Duration;

use ferry_flows::Discard;
use ferry_wire::Config;
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;
use ferry_wire::packet::build::Transport;

use crate::tier::*;

fn with_all_timeouts(timeout: Duration) -> Config {
    let timeouts = Timeouts { udp: timeout, icmp: timeout, tcp_established: timeout, ..Timeouts::default() };
    Config { timeouts, ..config(1) }
}

#[test]
fn open_flows_keep_the_longest_timeout_that_they_have_had() {
    let [short, middling, long] = [1, 10, 60].map(Duration::from_secs);
    let mut tier = Tier::new(&with_all_timeouts(middling));
    let public = tier.maps(&tcp(TENANT, SERVER, SYN, 0, 0));
    tier.forwards(Outside, &tcp(SERVER, public, SYN_ACK, 0, 1), Tenants);
    let echo = packet(TENANT, SERVER, Transport::EchoRequest, &[]);
    let packets = [tcp(TENANT, SERVER, ACK, 1, 1), udp(nth(TENANT, 1), SERVER), echo];
    let mappings = packets.each_ref().map(|packet| tier.maps(packet));
    tier.balances(&udp(CLIENT, VIP));

    for (timeout, silence) in [(short, middling), (long, long), (short, long)] {
        tier.configure(&with_all_timeouts(timeout));
        for silence in [Duration::ZERO, silence - MILLISECOND, silence - MILLISECOND] {
            tier.wait(silence);
            assert_eq!(packets.each_ref().map(|packet| tier.maps(packet)), mappings);
            tier.forwards(Backends, &udp(BACKEND, CLIENT), Outside);
            tier.balances(&udp(CLIENT, VIP));
        }
    }
    let new = tier.maps(&udp(TENANT, CLIENT));
    tier.wait(short);
    tier.answers(Outside, &udp(CLIENT, new), Discard::NoFlow);
}

#[test]
fn dns_and_ntp_soon_time_out_and_only_the_client_renews_them() {
    let (mut tier, timeout) = (Tier::new(&config(1)), Timeouts::default().dns_ntp);
    for port in [53, 123] {
        let server = end([198, 51, 100, 1], port);
        let mapping = tier.maps(&udp(TENANT, server));
        for _ in 0..3 {
            tier.wait(timeout - MILLISECOND);
            tier.forwards(Outside, &udp(server, mapping), Tenants);
            assert_eq!(tier.maps(&udp(TENANT, server)), mapping);
        }
        tier.wait(timeout - MILLISECOND);
        tier.forwards(Outside, &udp(server, mapping), Tenants);
        tier.wait(MILLISECOND);
        tier.answers(Outside, &udp(server, mapping), Discard::NoFlow);
    }
}

#[test]
fn an_echo_reply_renews_its_flow_too() {
    let mut tier = Tier::new(&config(1));
    let mapping = tier.maps(&packet(TENANT, SERVER, Transport::EchoRequest, &[]));
    let reply = packet(SERVER, mapping, Transport::EchoReply, &[]);
    for _ in 0..3 {
        tier.wait(Timeouts::default().icmp - MILLISECOND);
        tier.forwards(Outside, &reply, Tenants);
    }
    tier.wait(Timeouts::default().icmp);
    tier.answers(Outside, &reply, Discard::NoFlow);
}

#[test]
fn a_successor_takes_dns_after_its_timeout_though_another_resolver_goes_on_sending() {
    let (resolver, vip) = (end([198, 51, 100, 1], 53), end([192, 0, 2, 1], 53));
    let mut config = config(1);
    config.vips[0].address = vip.into();
    let mut successor = Tier::successor(&config);
    for _ in 0..config.timeouts.dns_ntp.as_secs() {
        successor.answers(Tenants, &udp(TENANT, resolver), Discard::Quarantine);
        successor.answers(Outside, &udp(CLIENT, vip), Discard::Quarantine);
        successor.answers(
            Outside,
            &udp(end([198, 51, 100, 9], 53), end([203, 0, 113, 1], 2000)),
            Discard::Quarantine,
        );
        successor.wait(Duration::from_secs(1));
    }
    successor.maps(&udp(TENANT, resolver));
    successor.balances(&udp(CLIENT, vip));
    successor.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
}

#[test]
fn dns_has_its_own_timeout_though_that_is_longer_than_other_udps() {
    for udp in [udp, other_udp] {
        let (mut config, resolver) = (config(1), end([198, 51, 100, 1], 53));
        config.timeouts.udp = config.timeouts.dns_ntp / 2;
        let mut tier = Tier::new(&config);
        let port = tier.maps(&udp(TENANT, resolver));
        tier.wait(config.timeouts.dns_ntp - MILLISECOND);
        tier.forwards(Outside, &udp(resolver, port), Tenants);
    }
}
