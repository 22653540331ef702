//! The load balancer between Linux hosts, while the tier is rescaled. `tools/balancer-cases` has the cases.

use std::process::Command;

use ferry_wire::config::{Affinity, BackendState, VipStatus};

use crate::rig::{FERRY, Shell, take_turn};

fn passes(middle: &str, case: &str) {
    let _turn = take_turn();
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/balancer-cases"));
    let run = script.args([middle, case]).env("FERRY", FERRY).output().unwrap();
    assert!(run.status.success(), "{middle} {case}: {}", String::from_utf8_lossy(&run.stderr));
}

/// nftables passes it too, so the case asks for nothing unusual.
fn matches_the_kernel(case: &str) {
    ["kernel", "ferry"].into_iter().for_each(|middle| passes(middle, case));
}

#[test]
fn a_tcp_service_publishes_no_udp_port() {
    matches_the_kernel("protocols");
}

#[test]
fn a_client_keeps_to_one_backend() {
    matches_the_kernel("affinity");
}

#[test]
fn a_vip_answers_ping() {
    matches_the_kernel("ping");
}

#[test]
fn a_backend_calls_the_internet_and_its_own_vip() {
    matches_the_kernel("dialling-out");
}

#[test]
fn a_port_of_the_pool_is_forwarded_to_a_tenant() {
    matches_the_kernel("port-forward");
}

#[test]
fn a_dns_answer_may_take_seven_seconds() {
    matches_the_kernel("slow-answer");
}

#[test]
fn a_client_that_is_connecting_to_a_retired_backend_is_refused() {
    passes("ferry", "retired-handshake");
}

#[test]
fn a_drain_ends_at_its_deadline() {
    passes("ferry", "drain-deadline");
}

#[test]
fn backends_are_down_while_they_fail_their_checks_through_the_tunnel() {
    passes("ferry", "health");
}

#[test]
fn curl_downloads_from_nginx_over_ipv6() {
    matches_the_kernel("ipv6-web");
}

#[test]
fn ipv6_pings_and_datagrams_may_come_in_fragments() {
    matches_the_kernel("ipv6-fragments");
}

#[test]
fn a_far_routers_packet_too_big_reaches_the_backend() {
    matches_the_kernel("ipv6-too-big");
}

#[test]
fn ipv6_fits_a_narrow_route_to_a_tenant() {
    passes("ferry", "ipv6-narrow-route");
}

#[test]
fn ipv6_backends_are_checked_drained_and_removed() {
    passes("ferry", "ipv6-upkeep");
}

#[test]
fn concurrent_changes_of_one_vip_all_succeed_and_a_bad_one_changes_nothing() {
    let (_turn, shell) = (take_turn(), Shell::new());
    shell.ok("up");
    for protocol in ["tcp", "udp", "udp"] {
        shell.ok(&format!("vip add 198.51.100.1:53/{protocol} 172.16.0.1:53"));
    }
    let adding = (2..10).map(|host| format!("vip add-backend 198.51.100.1:53/udp 172.16.0.{host}:53"));
    let others =
        ["vip set 198.51.100.1:53/udp --affinity client-ip", "vip drain 198.51.100.1:53/udp 172.16.0.1:53"];
    std::thread::scope(|scope| {
        for line in adding.chain(others.map(String::from)) {
            let shell = &shell;
            scope.spawn(move || shell.ok(&line));
        }
    });
    let vip = shell.json::<VipStatus>("vip show 198.51.100.1:53/udp").config;
    assert_eq!(
        (vip.backends.len(), vip.affinity, vip.backends[0].state),
        (9, Affinity::ClientIp, BackendState::Draining)
    );

    let before = shell.ok("config");
    for (line, complaint) in [
        ("remove 198.51.100.1:53", "is two VIPs; write 198.51.100.1:53/tcp"),
        ("remove 198.51.100.2:53", "there is no 198.51.100.2:53"),
        ("add 198.51.100.1:53 172.16.0.1:53", "is listed twice"),
        ("add 198.51.100.1:53/tcp 172.16.0.2:53", "exists"),
        ("add 198.51.100.3:80 10.0.0.2:80 --tenant nobody", "needs the tenant \"nobody\""),
        ("set 198.51.100.1:53/tcp --health-http healthz", "health.http: must be a path"),
        ("remove-backend 198.51.100.1:53/tcp 172.16.0.1:53 172.16.0.2:53", "has no 172.16.0.2:53"),
    ] {
        shell.fails(&format!("vip {line}"), 2, complaint);
    }
    assert_eq!(shell.ok("config"), before);
    shell.ok("vip remove 198.51.100.1:53/udp");
    assert_eq!(shell.json::<Vec<VipStatus>>("vip list").len(), 1);
}
