//! Flows, quarantines and streams after a time in which the tier may have lost their packets.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddrV4};
use std::time::Duration;

use ferry_flows::Discard;
use ferry_flows::losses::Loss;
use ferry_wire::Side::{Outside, Tenants};
use ferry_wire::survey::{Purpose, Wanted};

use crate::streams::{PORT, first_of_slot};
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const DNS: Duration = Duration::from_secs(10);
const UDP: Duration = Duration::from_secs(120);

/// Lets this much time pass, all of which is one loss.
fn lose(tier: &mut Tier, length: Duration) {
    let began = tier.cx.now;
    tier.wait(length);
    tier.cx.losses.note(Loss { began, ended: tier.cx.now }, DNS);
    tier.expire();
}

/// Lets this much time pass, with a short loss in every second.
pub fn shed(tier: &mut Tier, length: Duration) {
    (0..length.as_secs()).for_each(|_| lose(tier, SECOND));
}

fn of_another_client(tier: &Tier) -> Vec<u8> {
    let neighbour = |it: SocketAddrV4| SocketAddrV4::new((it.ip().to_bits() + 1).into(), it.port());
    first_of_slot(tier, |client| udp(neighbour(client), SERVER))
}

/// Slot 0 has one port, and one flow, whose client's packet is returned.
fn with_one_flow() -> (Tier, Vec<u8>) {
    let mut tier = Tier::new(&config(64_000));
    let request = first_of_slot(&tier, |client| udp(client, SERVER));
    tier.wait(SECOND);
    tier.maps(&request);
    (tier, request)
}

#[test]
fn a_long_loss_keeps_a_flow_for_one_more_timeout_even_if_its_port_is_wanted() {
    let (mut tier, request) = with_one_flow();
    lose(&mut tier, UDP * 3);
    tier.wait(UDP - SECOND);
    tier.answers(Tenants, &first_of_slot(&tier, |client| udp(client, CLIENT)), Discard::PortsFull);
    assert_eq!((tier.maps(&request), tier.notices().len()), (PORT, 0));
}

#[test]
fn it_then_ends_in_silence_and_its_stream_is_guarded_as_if_the_loss_had_been_its_last_packet() {
    let (mut tier, _) = with_one_flow();
    lose(&mut tier, UDP * 3);
    tier.wait(UDP + SECOND);
    tier.expire();
    assert_eq!((tier.counts().0, tier.notices().len()), (0, 0));
    let next = of_another_client(&tier);
    tier.answers(Tenants, &next, Discard::PortsFull);
    tier.wait(UDP);
    assert_eq!(tier.maps(&next), PORT);
}

#[test]
fn under_a_flood_a_flow_is_kept_until_its_port_is_wanted_and_then_both_ends_are_told() {
    let mut tier = Tier::new(&config(64_000));
    tier.slots.truncate(1);
    tier.cx.timeout = SECOND;
    tier.maps(&first_of_slot(&tier, |client| udp(client, SERVER)));
    shed(&mut tier, UDP * 5);
    assert_eq!((tier.counts().0, tier.slots[0].live_flows()), (1, 0));
    assert_eq!(tier.maps(&first_of_slot(&tier, |client| udp(client, CLIENT))), PORT);
    assert_eq!(tier.notices().len(), 2);
    tier.answers(Outside, &udp(SERVER, PORT), Discard::WrongRemote);
}

#[test]
fn a_successor_refuses_each_class_for_its_own_timeout_after_a_loss() {
    let mut tier = Tier::successor(&config(1));
    tier.wait(SECOND);
    lose(&mut tier, UDP * 2);
    let dns = end([198, 18, 0, 9], 53);
    tier.wait(DNS - SECOND);
    tier.answers(Tenants, &udp(nth(TENANT, 1), dns), Discard::Quarantine);
    tier.wait(SECOND * 2);
    tier.maps(&udp(nth(TENANT, 2), dns));
    tier.answers(Tenants, &udp(nth(TENANT, 3), SERVER), Discard::Quarantine);
    tier.wait(UDP);
    tier.maps(&udp(nth(TENANT, 4), SERVER));
}

#[test]
fn a_flood_prolongs_a_quarantine_by_the_routers_hold_time_and_two_timeouts_at_most() {
    let (mut tier, dns) = (Tier::successor(&config(1)), end([198, 18, 0, 9], 53));
    tier.cx.losses.router_leaves_within = SECOND * 33;
    shed(&mut tier, DNS * 3 + SECOND * 32);
    tier.answers(Tenants, &udp(nth(TENANT, 1), dns), Discard::Quarantine);
    shed(&mut tier, SECOND * 2);
    tier.maps(&udp(nth(TENANT, 2), dns));
}

// Known issue: journal/bugs/endless-loss.md
#[test]
#[should_panic(expected = "it was remapped")]
fn a_dead_owners_flow_is_refused_however_long_its_packets_are_shed() {
    let mut tier = Tier::successor(&config(1));
    shed(&mut tier, DNS * 10);
    let verdict = tier.send(Tenants, &udp(TENANT, end([198, 18, 0, 9], 53))).0;
    assert_ne!(verdict, ferry_flows::Verdict::Forward(Outside), "it was remapped");
}

/// Its stream may have lost every packet for two timeouts, and then paused for two. The flow may give way to another server's first.
#[test]
fn a_flood_prolongs_the_guard_of_a_stream_only_once() {
    for gives_way_after in [None, Some(UDP * 3 / 2), Some(UDP * 3)] {
        let (mut tier, _) = with_one_flow();
        tier.slots.truncate(1);
        let next = of_another_client(&tier);
        let waited = gives_way_after.unwrap_or(UDP * 4 - SECOND);
        shed(&mut tier, waited);
        tier.answers(Tenants, &next, Discard::PortsFull);
        shed(&mut tier, UDP * 4 - SECOND - waited);
        tier.answers(Tenants, &next, Discard::PortsFull);
        shed(&mut tier, SECOND * 2);
        assert_eq!(tier.maps(&next), PORT, "it gave way after {gives_way_after:?}");
    }
}

#[test]
fn a_flow_that_has_given_way_has_its_stream_guarded_for_two_timeouts_after_the_last_loss() {
    let (mut tier, _) = with_one_flow();
    tier.slots.truncate(1);
    let next = of_another_client(&tier);
    shed(&mut tier, UDP * 3 / 2);
    for wait in [Duration::ZERO, UDP * 2 - SECOND] {
        tier.wait(wait);
        tier.expire();
        tier.answers(Tenants, &next, Discard::PortsFull);
    }
    tier.wait(SECOND * 2);
    assert_eq!(tier.maps(&next), PORT);
}

/// With no loss this load would have two fifths of the 2,500 ports that UDP to one server may have.
#[test]
fn steady_udp_to_one_server_goes_on_through_an_endless_flood_and_only_the_oldest_flows_give_way() {
    let mut tier = Tier::new(&config(16));
    let mut requests = (0..).map(|n| udp(nth_of_many(TENANT, n), SERVER));
    let (policy, mut opened) = (tier.cx.policy.clone(), Vec::new());
    let mut requests = requests.by_ref().filter(|it| policy.steer(Tenants, it).is_ok_and(|it| it.0 == 0));
    tier.slots.truncate(1);
    for _ in 0..2000 {
        shed(&mut tier, SECOND);
        opened.extend(requests.by_ref().take(4).map(|it| tier.maps(&it)));
        // The last three timeouts have had so many.
        assert!(tier.counts().0 as usize >= opened.len().min(4 * 360));
    }
}

#[test]
fn a_flow_that_passes_two_workers_is_kept_for_what_the_other_may_have_lost() {
    let mut tier = Tier::new(&config(1));
    tier.cx.losses.own_addresses = BTreeSet::from([PORT, VIP].map(|it| IpAddr::V4(*it.ip()))).into();
    let port = tier.maps(&udp(TENANT, VIP));
    tier.balances(&udp(port, VIP));
    tier.maps(&udp(TENANT, SERVER));
    tier.balances(&udp(CLIENT, VIP));
    tier.wait(UDP / 2);
    let began = tier.cx.now;
    tier.wait(SECOND);
    tier.cx.losses.note_elsewhere(Loss { began, ended: tier.cx.now }, DNS);
    let flows = [UDP - SECOND, SECOND * 2].map(|wait| {
        tier.wait(wait);
        tier.expire();
        tier.counts().0
    });
    assert_eq!(flows, [2, 0]);
}

#[test]
fn a_flow_that_may_have_lost_its_packets_goes_on_though_its_vip_has_filled_up_meanwhile() {
    let mut config = config(1);
    config.vips[0].max_flows = Some(1);
    let mut tier = Tier::new(&config);
    tier.balances(&udp(CLIENT, VIP));
    shed(&mut tier, UDP * 3 / 2);
    tier.balances(&udp(nth(CLIENT, 1), VIP));
    tier.answers(Outside, &udp(nth(CLIENT, 2), VIP), Discard::VipFull);
    tier.forwards(ferry_wire::Side::Backends, &udp(BACKEND, CLIENT), Outside);
}

#[test]
fn a_flow_that_is_kept_is_found_by_an_operator() {
    let (mut tier, _) = with_one_flow();
    shed(&mut tier, UDP * 2);
    let wanted = Wanted { address: PORT.into(), remote: None };
    assert_eq!(tier.slots[0].walk(0, Purpose::Find(wanted), &mut tier.cx).matched, 1);
}

#[test]
fn a_successor_refuses_such_a_flow_for_a_timeout_after_that_and_no_other() {
    let mut tier = Tier::successor(&config(1));
    tier.cx.losses.own_addresses = BTreeSet::from([IpAddr::V4(*VIP.ip())]).into();
    tier.wait(UDP / 2);
    let began = tier.cx.now;
    tier.wait(SECOND);
    tier.cx.losses.note_elsewhere(Loss { began, ended: tier.cx.now }, DNS);
    tier.wait(UDP - SECOND);
    tier.expire();
    tier.maps(&udp(TENANT, SERVER));
    tier.answers(Tenants, &udp(TENANT, VIP), Discard::Quarantine);
    tier.wait(SECOND * 2);
    tier.maps(&udp(nth(TENANT, 1), VIP));
}

// Known issue: journal/bugs/losses-use-up-ports.md
#[test]
#[should_panic(expected = "its port is still barred")]
fn a_port_serves_the_same_server_again_as_soon_under_a_flood_as_without() {
    let (mut tier, _) = with_one_flow();
    tier.slots.truncate(1);
    shed(&mut tier, UDP * 2 + SECOND * 5);
    let next = of_another_client(&tier);
    let verdict = tier.send(Tenants, &next).0;
    assert_eq!(verdict, ferry_flows::Verdict::Forward(Outside), "its port is still barred");
}
