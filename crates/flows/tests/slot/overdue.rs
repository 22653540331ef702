//! Flows that are past their timeout, while a switch may still have packets for them.

use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Side::{Outside, Tenants};
use ferry_wire::config::Timeouts;

use crate::streams::{PORT, first_of_slot};
use crate::tier::*;

const PATIENCE: Duration = Duration::from_secs(9);
const HOUR: Duration = Duration::from_secs(3600);

/// Slot 0 has one port, and one flow, whose client's packet is returned. A switch has been silent ever since.
fn after_a_silence_of(silence: Duration) -> (Tier, Vec<u8>) {
    let mut tier = Tier::new(&config(64_000));
    let request = first_of_slot(&tier, |client| udp(client, SERVER));
    tier.maps(&request);
    tier.wait(silence);
    (tier.cx.lag, tier.cx.patience) = (silence, PATIENCE);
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
fn it_gives_its_port_to_a_new_flow_once_the_workers_patience_is_over() {
    let (mut tier, _) = after_a_silence_of(Timeouts::default().udp + PATIENCE - MILLISECOND);
    let syn = first_of_slot(&tier, |client| tcp(client, CLIENT, SYN, 0, 0));
    tier.answers(Tenants, &syn, Discard::PortsFull);
    tier.wait(MILLISECOND);
    assert_eq!(tier.maps(&syn), PORT);
}

#[test]
fn one_that_has_given_up_its_room_is_not_opened_again_by_a_packet_that_came_while_it_lived() {
    let (mut tier, request) = after_a_silence_of(HOUR);
    tier.cx.wants_room = true;
    tier.expire();
    assert_eq!(tier.counts(), (0, 0));
    tier.cx.age = HOUR - Timeouts::default().udp + MILLISECOND;
    tier.answers(Tenants, &request, Discard::Quarantine);
    tier.cx.age -= MILLISECOND;
    tier.maps(&request);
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

/// The server has been sending all along, to the silent switch, and its port has gone to another of its clients.
// Known issue: journal/bug-silent-switch.md
#[test]
#[should_panic(expected = "the stream reached another tenant")]
fn a_stream_that_only_a_silent_switch_has_seen_reaches_no_other_tenant_though_ports_are_short() {
    let (mut tier, request) = after_a_silence_of(HOUR);
    let first = Seen::read(&request).source;
    let other = first_of_slot(&tier, |client| udp(end(client.ip().octets(), client.port() + 1000), SERVER));
    tier.send(Tenants, &other);
    let (verdict, out) = tier.send(Outside, &udp(SERVER, PORT));
    let is_astray = verdict == Verdict::Forward(Tenants) && Seen::read(&out).destination != first;
    assert!(!is_astray, "the stream reached another tenant");
}
