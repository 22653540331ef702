//! Flows that are past their timeout, while a switch may still have packets for them.

use std::time::Duration;

use ferry_flows::{Discard, SilentSwitches, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;
use ferry_wire::packet::build::Transport;

use crate::streams::{PORT, first_of_slot};
use crate::tier::*;

const TIMEOUT: Duration = Duration::from_secs(9);
const HOUR: Duration = Duration::from_secs(3600);

/// Slot 0 has one port, and one flow, whose client's packet is returned. A switch has been silent ever since.
fn after_a_silence_of(silence: Duration) -> (Tier, Vec<u8>) {
    let mut tier = Tier::new(&config(64_000));
    let request = first_of_slot(&tier, |client| udp(client, SERVER));
    tier.maps(&request);
    tier.wait(silence);
    (tier.cx.lag, tier.cx.timeout) = (silence, TIMEOUT);
    tier.expire();
    (tier, request)
}

#[test]
fn a_flow_whose_port_and_room_nobody_wants_is_kept_for_any_time() {
    let (mut tier, request) = after_a_silence_of(HOUR);
    tier.cx.age = HOUR;
    tier.forwards(Outside, &udp(SERVER, PORT), Tenants);
    assert_eq!(tier.maps(&request), PORT);
}

#[test]
fn udp_is_kept_even_if_they_are_wanted() {
    let (mut tier, request) = after_a_silence_of(HOUR);
    tier.cx.wants_room = true;
    tier.expire();
    tier.answers(Tenants, &first_of_slot(&tier, |client| tcp(client, CLIENT, SYN, 0, 0)), Discard::PortsFull);
    assert_eq!(tier.maps(&request), PORT);
}

fn with_a_switch_silent_for(silence: Duration, mut tier: Tier) -> Tier {
    tier.wait(silence);
    (tier.cx.lag, tier.cx.timeout) = (silence, TIMEOUT);
    tier.expire();
    tier
}

/// Slot 0's only port is a connection's. Its server has sent these, and its client has answered any SYN.
fn with_tcp(answers: &[Vec<u8>]) -> Tier {
    let mut tier = Tier::new(&config(64_000));
    let syn = first_of_slot(&tier, |client| tcp(client, SERVER, SYN, 0, 0));
    tier.maps(&syn);
    for answer in answers {
        tier.forwards(Outside, answer, Tenants);
        if *answer == tcp(SERVER, PORT, SYN_ACK, 0, 1) {
            tier.maps(&tcp(Seen::read(&syn).source, SERVER, ACK, 1, 1));
        }
    }
    tier
}

/// A switch has been silent for this long since that connection timed out.
fn with_tcp_overdue_by(time: Duration) -> Tier {
    with_a_switch_silent_for(Timeouts::default().tcp_transitory + time, with_tcp(&[]))
}

/// The same, but the connection had been reset. Here its record lasts only as long as a hold-down.
fn with_closed_tcp_overdue_by(time: Duration) -> Tier {
    let tier = with_tcp(&[tcp(SERVER, PORT, SYN_ACK, 0, 1), tcp(SERVER, PORT, RST, 1, 0)]);
    with_a_switch_silent_for(HOLD_DOWN + time, tier)
}

#[test]
fn closed_tcp_gives_its_port_to_a_new_flow_once_the_workers_timeout_is_over() {
    let mut tier = with_closed_tcp_overdue_by(TIMEOUT - MILLISECOND);
    let syn = first_of_slot(&tier, |client| tcp(client, CLIENT, SYN, 0, 0));
    tier.answers(Tenants, &syn, Discard::PortsFull);
    tier.wait(MILLISECOND);
    assert_eq!(tier.maps(&syn), PORT);
}

#[test]
fn and_its_room_if_that_is_wanted() {
    let mut tier = with_closed_tcp_overdue_by(TIMEOUT);
    assert_eq!(tier.counts(), (0, 1));
    tier.cx.wants_room = true;
    tier.expire();
    assert_eq!(tier.counts(), (0, 0));
}

/// The server's answer came in time, and has waited in the silent switch.
#[test]
fn a_connection_whose_packet_has_waited_for_longer_is_not_ended() {
    let mut tier = with_tcp_overdue_by(TIMEOUT);
    (tier.cx.wants_room, tier.cx.age) = (true, tier.cx.lag);
    let verdict = tier.send(Outside, &tcp(SERVER, PORT, SYN_ACK, 0, 1)).0;
    assert_eq!(verdict, Verdict::Forward(Tenants), "a live connection gave way");
}

#[test]
fn an_established_connection_keeps_its_port_and_its_room_and_a_new_one_is_refused() {
    for flags in [ACK, FIN_ACK] {
        let tier = with_tcp(&[tcp(SERVER, PORT, SYN_ACK, 0, 1), tcp(SERVER, PORT, flags, 1, 1)]);
        let mut tier = with_a_switch_silent_for(HOUR * 24, tier);
        tier.cx.wants_room = true;
        tier.expire();
        let syn = first_of_slot(&tier, |client| tcp(client, CLIENT, SYN, 0, 0));
        tier.answers(Tenants, &syn, Discard::PortsFull);
        tier.cx.age = tier.cx.lag;
        tier.forwards(Outside, &tcp(SERVER, PORT, flags, 1, 1), Tenants);
    }
}

/// The router left the silent switch this long ago, and the others have delivered everything.
fn router_left(tier: &mut Tier, unrouted_for: Duration) {
    tier.cx.silent_switches = Some(SilentSwitches { lag_of_others: Duration::ZERO, unrouted_for });
}

/// Its client gave up a day ago.
#[test]
fn tcp_goes_on_opening_beside_a_dead_switch() {
    let mut tier = with_tcp_overdue_by(HOUR * 24);
    router_left(&mut tier, HOUR * 24);
    let syn = first_of_slot(&tier, |client| tcp(client, CLIENT, SYN, 0, 0));
    assert_eq!(tier.send(Tenants, &syn).0, Verdict::Forward(Outside), "an unanswered SYN kept its port");
}

/// Its backend has answered the client's SYN.
fn with_a_handshake_at_a_vip() -> Tier {
    let mut tier = Tier::new(&config(1));
    tier.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 0, 1), Outside);
    tier
}

/// The other VIP has no other backend, and the worker is crowded.
#[test]
fn one_at_a_vip_keeps_its_backend_too() {
    let mut tier = with_a_handshake_at_a_vip();
    tier.balances(&tcp(CLIENT, VIP, ACK, 1, 1));
    let mut tier = with_a_switch_silent_for(HOUR * 24, tier);
    (tier.cx.wants_room, tier.cx.is_crowded) = (true, true);
    tier.balances(&tcp(SERVER, VIP, SYN, 0, 0));
    tier.expire();
    assert_ne!(tier.forwards(Outside, &tcp(CLIENT, OTHER_VIP, SYN, 0, 0), Backends).source, CLIENT);
    tier.cx.age = tier.cx.lag;
    assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1, 1)), BACKEND);
}

/// The client's ACK came in time, and has waited in the silent switch.
#[test]
fn a_handshake_at_a_vip_whose_last_step_has_waited_is_not_ended() {
    let silence = Timeouts::default().tcp_transitory + TIMEOUT;
    let mut tier = with_a_switch_silent_for(silence, with_a_handshake_at_a_vip());
    (tier.cx.wants_room, tier.cx.age) = (true, silence);
    let verdict = tier.send(Outside, &tcp(CLIENT, VIP, ACK, 1, 1)).0;
    assert_eq!(verdict, Verdict::Forward(Backends), "a handshake gave way");
}

/// The first handshake is a true one. Its client has another VIP with the same backend, and tries that too.
#[test]
fn a_flooded_vip_refuses_new_handshakes_and_forgets_none_until_the_switch_has_spoken() {
    let mut tier = Tier::new(&config(1));
    (tier.cx.flows_per_slot, tier.cx.is_crowded, tier.cx.wants_room) = (1000, true, true);
    tier.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 0, 1), Outside);
    let mut tier = with_a_switch_silent_for(HOUR, tier);
    let forged = |n| tcp(nth(SERVER, n), VIP, SYN, 0, 0);
    (0..100).for_each(|n| _ = tier.balances(&forged(n)));
    tier.answers(Outside, &forged(100), Discard::TableFull).reset();
    assert_ne!(tier.forwards(Outside, &tcp(CLIENT, OTHER_VIP, SYN, 0, 0), Backends).source, CLIENT);
    tier.balances(&tcp(nth(CLIENT, 1), OTHER_VIP, SYN, 0, 0));

    tier.wait(HOUR);
    (tier.cx.lag, tier.cx.age) = (HOUR * 2, HOUR * 2);
    tier.expire();
    assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1, 1)), BACKEND);
    (tier.cx.lag, tier.cx.age) = (Duration::ZERO, Duration::ZERO);
    tier.expire();
    tier.balances(&forged(100));
    assert_eq!(tier.counts(), (2, 0));
}

#[test]
fn udp_that_cannot_end_leaves_tcp_the_last_quarter_of_the_ports_and_of_the_room() {
    let mut tier = Tier::new(&config(64));
    (tier.cx.lag, tier.cx.timeout) = (HOUR, TIMEOUT);
    for n in 0..70_000 {
        tier.wait(MILLISECOND * 10);
        tier.send(Tenants, &udp(nth_of_many(TENANT, n), nth(SERVER, n)));
    }
    (0..12_000).for_each(|n| _ = tier.maps(&tcp(nth_of_many(TENANT, n), CLIENT, SYN, 0, 0)));
    tier.balances(&udp(CLIENT, VIP));
    tier.cx.is_crowded = true;
    tier.answers(Outside, &udp(SERVER, VIP), Discard::TableFull);
    tier.balances(&tcp(SERVER, VIP, SYN, 0, 0));
}

/// The flow had ended before the switch fell silent, and its server has gone on.
#[test]
fn a_stream_keeps_its_port_for_as_long_as_a_switch_is_silent() {
    let (mut tier, request) = after_a_silence_of(Timeouts::default().udp);
    tier.cx.lag = Duration::ZERO;
    tier.expire();
    tier.wait(HOUR);
    (tier.cx.lag, tier.cx.wants_room) = (HOUR, true);
    tier.expire();
    tier.answers(Tenants, &request, Discard::PortsFull);
}

/// Its age is a second too great.
#[test]
fn a_flow_that_ends_by_the_watermark_gets_no_fresh_packet_refused() {
    let (mut tier, _) = after_a_silence_of(Timeouts::default().udp);
    (tier.cx.lag, tier.cx.age) = (Duration::ZERO, Duration::from_secs(1));
    tier.expire();
    assert_eq!(tier.counts(), (0, 0));
    tier.maps(&first_of_slot(&tier, |client| udp(client, CLIENT)));
}

/// The server has been sending all along, to the silent switch, and another of its clients wants its port.
#[test]
fn a_stream_that_only_a_silent_switch_has_seen_reaches_no_other_tenant_though_ports_are_short() {
    let (mut tier, request) = after_a_silence_of(HOUR);
    let first = Seen::read(&request).source;
    let other = first_of_slot(&tier, |client| udp(end(client.ip().octets(), client.port() + 1000), SERVER));
    tier.send(Tenants, &other);
    let (verdict, out) = tier.send(Outside, &udp(SERVER, PORT));
    let is_astray = verdict == Verdict::Forward(Tenants) && Seen::read(&out).destination != first;
    assert!(!is_astray, "the stream reached another tenant");
}

#[test]
fn a_flow_that_nothing_wants_gone_is_kept_though_the_router_has_left_the_switch() {
    let (mut tier, request) = after_a_silence_of(HOUR);
    router_left(&mut tier, HOUR);
    tier.expire();
    tier.cx.age = HOUR;
    assert_eq!(tier.maps(&request), PORT);
}

#[test]
fn udp_gives_its_port_to_a_new_flow_a_timeout_and_a_tenth_after_the_router_left() {
    let (mut tier, _) = after_a_silence_of(HOUR);
    let (syn, wait) =
        (first_of_slot(&tier, |client| tcp(client, CLIENT, SYN, 0, 0)), Timeouts::default().udp * 11 / 10);
    router_left(&mut tier, wait - MILLISECOND);
    tier.answers(Tenants, &syn, Discard::PortsFull);
    tier.wait(MILLISECOND * 100);
    router_left(&mut tier, wait);
    assert_eq!(tier.maps(&syn), PORT);
}

#[test]
fn and_its_room_once_the_worker_is_crowded() {
    let (mut tier, _) = after_a_silence_of(HOUR);
    router_left(&mut tier, HOUR);
    tier.cx.is_crowded = true;
    tier.expire();
    assert_eq!(tier.counts(), (0, 0));
}

/// The router is slower than the configuration says, and has sent all of each flow's packets to the frozen switch.
#[test]
fn both_ends_of_a_flow_that_is_given_up_are_told() {
    let mut tier = Tier::new(&config(1));
    let (resolver, pinged) = (end([198, 51, 100, 1], 53), end([198, 51, 100, 9], 0));
    tier.maps(&udp(TENANT, SERVER));
    tier.maps(&udp(nth(TENANT, 256 * 50_000), resolver));
    tier.maps(&packet(TENANT, pinged, Transport::EchoRequest, &[]));
    tier.balances(&udp(CLIENT, VIP));
    let mut tier = with_a_switch_silent_for(HOUR, tier);
    router_left(&mut tier, HOUR);
    tier.expire();
    assert!(tier.notices().is_empty(), "nothing is short yet");

    tier.cx.is_crowded = true;
    tier.expire();
    let mut told =
        Vec::from_iter(tier.notices().into_iter().map(|(_, it)| (*it.destination.ip(), it.icmp())));
    let ends = [TENANT, SERVER, nth(TENANT, 256 * 50_000), resolver, TENANT, pinged, CLIENT, BACKEND];
    let mut expected = ends.map(|it| (*it.ip(), [3, 3]));
    told.sort_unstable();
    expected.sort_unstable();
    assert_eq!((tier.counts(), &told[..]), ((0, 0), &expected[..]));
}

/// The switch may have had the server's packets until the router left, and a stream may pause for a timeout more.
#[test]
fn its_server_gets_that_port_again_only_once_a_stream_must_have_ended() {
    let (mut tier, _) = after_a_silence_of(HOUR);
    let other = first_of_slot(&tier, |client| udp(end(client.ip().octets(), client.port() + 1000), SERVER));
    let timeout = Timeouts::default().udp;
    router_left(&mut tier, timeout * 3 / 2);
    tier.answers(Tenants, &other, Discard::PortsFull);
    assert_eq!(tier.counts(), (0, 0));
    tier.wait(timeout / 2);
    router_left(&mut tier, timeout * 2);
    assert_eq!(tier.maps(&other), PORT);
}

#[test]
fn a_packet_from_before_its_slot_gave_up_opens_no_flow_and_passes_on_no_newer_one() {
    let (mut tier, request) = after_a_silence_of(HOUR);
    router_left(&mut tier, HOUR);
    tier.cx.is_crowded = true;
    tier.expire();
    assert_eq!(tier.notices().len(), 2);
    (tier.cx.is_crowded, tier.cx.age) = (false, HOUR / 2);
    tier.answers(Tenants, &request, Discard::Late);
    tier.cx.age = Duration::ZERO;
    tier.maps(&request);
    tier.cx.age = HOUR / 2;
    tier.answers(Tenants, &request, Discard::Late);
    tier.answers(Outside, &udp(SERVER, PORT), Discard::Late);
}

#[test]
fn but_it_passes_on_a_flow_that_is_older() {
    let mut tier = Tier::new(&config(1));
    let (kept, idle) = (udp(TENANT, SERVER), udp(TENANT, CLIENT));
    let [port, _] = [&kept, &idle].map(|packet| tier.maps(packet));
    let mut tier = with_a_switch_silent_for(HOUR, tier);
    tier.maps(&kept);
    router_left(&mut tier, HOUR);
    tier.cx.is_crowded = true;
    tier.expire();
    tier.cx.age = HOUR / 2;
    assert_eq!((tier.counts(), tier.maps(&kept)), ((1, 1), port));
}

/// The stream's packets from within the quarantine went to the silent switch, and only a later one is seen.
#[test]
fn a_stream_that_is_first_seen_after_a_quarantine_keeps_its_client_from_being_remapped() {
    let timeout = Timeouts::default().udp;
    let mut tier = with_a_switch_silent_for(timeout * 11 / 10, Tier::successor(&config(1)));
    tier.send(Outside, &udp(SERVER, PORT));
    let mut tier = with_a_switch_silent_for(timeout / 2, tier);
    tier.cx.lag = timeout * 2;
    router_left(&mut tier, timeout * 5 / 4);
    tier.maps(&udp(TENANT, CLIENT));
    tier.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
}

/// An established connection's timeout is over two hours, so its packet in the silent switch still keeps it alive.
#[test]
fn a_slot_that_gives_up_on_udp_keeps_an_established_connection_for_its_own_timeout() {
    let tier = with_tcp(&[tcp(SERVER, PORT, SYN_ACK, 0, 1), tcp(SERVER, PORT, ACK, 1, 1)]);
    let mut tier = with_a_switch_silent_for(HOUR * 3, tier);
    router_left(&mut tier, HOUR * 2);
    let syn = first_of_slot(&tier, |client| tcp(client, CLIENT, SYN, 0, 0));
    tier.answers(Tenants, &syn, Discard::PortsFull);
    tier.cx.age = HOUR * 2;
    tier.forwards(Outside, &tcp(SERVER, PORT, ACK, 1, 1), Tenants);
}
