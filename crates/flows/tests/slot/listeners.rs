//! A dead owner's listener is told before it gets another flow, and a stream that pauses reaches nobody else.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;
use ferry_wire::packet::build::Transport;
use ferry_wire::table::Change;
use ferry_wire::{Config, Epoch, Owner, SlotId, VERSION};

use crate::moving::moved;
use crate::retries::{fail_over, found, one_vip, successor};
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(120);

/// Gives the ports of those clients of one server that are not refused twice.
fn open(tier: &mut Tier, first: u32, clients: u32) -> Vec<SocketAddrV4> {
    let requests = || (first..first + clients).map(|n| udp(nth_of_many(TENANT, n), SERVER));
    requests().for_each(|it| _ = tier.send(Tenants, &it));
    tier.wait(SECOND);
    let sent = requests().map(|it| tier.send(Tenants, &it));
    sent.filter(|it| it.0 == Verdict::Forward(Outside)).map(|it| Seen::read(&it.1).source).collect()
}

/// The times are in tenths of a timeout since the death. A living owner would have kept each of these streams from others.
#[test]
fn a_successor_guards_a_paused_stream_for_as_long_as_its_owner_would_have() {
    for (heard_at, others_open_at) in
        [(&[][..], 19), (&[15], 24), (&[9], 28), (&[9, 18], 37), (&[15, 24], 33)]
    {
        let config = config(16);
        let (mut table, mut owner) = found(VERSION, &config);
        let (old, mut tier) = (open(&mut owner, 0, 30_000), fail_over(&mut table));
        for tenth in 1..=others_open_at {
            tier.wait(TIMEOUT / 10);
            tier.expire();
            if heard_at.contains(&tenth) {
                assert_eq!(tier.delivers(SERVER, &old), 0);
            }
        }
        assert!(open(&mut tier, 100_000, 30_000).len() > 7000);
        assert_eq!(tier.delivers(SERVER, &old), 0, "heard at {heard_at:?}");
    }
}

/// The streams went on until then, into a dead switch.
#[test]
fn and_for_two_timeouts_after_a_loss_that_outlasts_its_quarantine() {
    for is_heard_first in [false, true] {
        let (mut table, mut owner) = found(VERSION, &config(16));
        let (old, mut tier) = (open(&mut owner, 0, 30_000), fail_over(&mut table));
        crate::losses::shed(&mut tier, TIMEOUT * 3 / 2);
        tier.wait(TIMEOUT * 19 / 10);
        tier.expire();
        if is_heard_first {
            assert_eq!(tier.delivers(SERVER, &old), 0);
            tier.wait(TIMEOUT / 2);
        }
        assert!(open(&mut tier, 100_000, 30_000).len() > 7000);
        assert_eq!(tier.delivers(SERVER, &old), 0, "streams reached other clients");
    }
}

/// They have been heard until long after the successor's own guard has ended, and then lose their packets.
#[test]
fn so_it_does_for_streams_that_have_outlasted_that_guard() {
    let (mut table, mut owner) = found(VERSION, &config(16));
    let (old, mut tier) = (open(&mut owner, 0, 30_000), fail_over(&mut table));
    for _ in 0..8 {
        tier.wait(TIMEOUT / 2);
        assert_eq!(tier.delivers(SERVER, &old), 0);
    }
    crate::losses::shed(&mut tier, TIMEOUT * 3 / 2);
    tier.wait(TIMEOUT * 19 / 10);
    tier.expire();
    assert!(open(&mut tier, 100_000, 30_000).len() > 7000);
    assert_eq!(tier.delivers(SERVER, &old), 0, "streams reached other clients");
}

#[test]
fn and_for_those_that_come_when_a_forger_has_used_up_its_notes() {
    let (mut table, mut owner) = found(VERSION, &config(16));
    let (old, mut tier) = (open(&mut owner, 0, 30_000), fail_over(&mut table));
    for round in 0..8 {
        tier.wait(TIMEOUT / 2);
        for n in (0..128_000).filter(|_| round < 6) {
            let (forged, port) = (end([198, 18, 0, 1], 1024 + (n / 1600) as u16), 1536 + (n % 1600) as u16);
            tier.send(Outside, &udp(forged, end([203, 0, 113, 1], port)));
        }
        if round > 0 {
            assert_eq!(tier.delivers(SERVER, &old), 0);
        }
    }
    tier.wait(TIMEOUT * 19 / 10);
    assert!(open(&mut tier, 100_000, 30_000).len() > 7000);
    assert_eq!(tier.delivers(SERVER, &old), 0, "streams reached other clients");
}

/// A successor would guard it for only twice the new timeout.
#[test]
fn a_lowered_timeout_does_not_count_as_fallen_while_a_stream_may_resume_by_the_old_one() {
    let mut lowered = config(1);
    lowered.timeouts.udp = SECOND * 5;
    for mut tier in [Tier::new(&config(1)), Tier::successor(&config(1))] {
        tier.send(Tenants, &udp(TENANT, SERVER));
        tier.wait(TIMEOUT + SECOND);
        tier.expire();
        tier.configure(&lowered);
        let must_wait = [TIMEOUT - SECOND * 22, SECOND * 22].map(|wait| {
            tier.wait(wait);
            tier.slots[0].seek_lowered_timeouts(0, &tier.cx).is_some()
        });
        assert_eq!(must_wait, [true, false]);
    }
}

/// The backend served another VIP in the log that was lost.
#[test]
fn a_restored_tier_passes_an_old_stream_in_no_vips_name_for_two_timeouts_after_its_last_packet() {
    let mut table = table_after(VERSION, &[&one_vip()]);
    table.apply(&Change::Inherited { slots: vec![SlotId(0)], owner: Owner::NOBODY, epoch: Epoch(2) });
    let mut tier = Tier::following(after_deaths(table.deaths[0], &table.config), &table);
    stream(&mut tier, &[udp(BACKEND, CLIENT)]);
    tier.wait(TIMEOUT * 19 / 10);
    tier.send(Outside, &udp(CLIENT, VIP));
    let verdict = tier.send(Backends, &udp(BACKEND, CLIENT)).0;
    assert_ne!(verdict, Verdict::Forward(Outside), "it passed in this VIP's name");
}

#[test]
fn a_lookup_passes_no_paused_stream_in_the_second_timeout_after_a_loss() {
    let resolver = end([198, 51, 100, 53], 53);
    let mut tier = successor(&Config { timeouts: Timeouts::default(), ..config(1) });
    crate::losses::shed(&mut tier, TIMEOUT * 3 / 2);
    tier.wait(TIMEOUT * 19 / 10);
    let port = tier.maps(&udp(TENANT, resolver));
    tier.answers(Outside, &other_udp(resolver, port), Discard::NoFlow);
}

#[test]
fn it_refuses_no_client_for_that_and_has_all_its_ports_afterwards() {
    let mut tier = successor(&one_vip());
    tier.wait(TIMEOUT);
    tier.maps(&udp(TENANT, SERVER));
    tier.balances(&udp(CLIENT, VIP));
    tier.wait(TIMEOUT);
    assert_eq!(open(&mut tier, 1, 30_000).len(), 30_000);
}

#[test]
fn a_paused_stream_passes_in_no_other_vips_name() {
    for (heard_at, other_opens_at) in [(&[][..], 19), (&[15], 24), (&[9], 28)] {
        let (config, stream) = (config(1), udp(BACKEND, CLIENT));
        let mut tier = successor(&config);
        for tenth in 1..=other_opens_at {
            tier.wait(TIMEOUT / 10);
            if heard_at.contains(&tenth) {
                tier.send(Backends, &stream);
            }
        }
        let mut tier = moved(tier, &config, Duration::ZERO);
        tier.send(Outside, &udp(CLIENT, OTHER_VIP));
        assert_ne!(tier.send(Backends, &stream).0, Verdict::Forward(Outside), "heard at {heard_at:?}");
    }
}

#[test]
fn a_lookup_opens_meanwhile_and_passes_only_its_own_answer() {
    let (resolver, vip) = (end([198, 51, 100, 53], 53), end([192, 0, 2, 2], 53));
    let mut config = Config { timeouts: Timeouts::default(), ..config(1) };
    config.vips[1].address = vip.into();
    let mut tier = successor(&config);
    tier.wait(TIMEOUT * 3 / 2);
    let port = tier.maps(&udp(TENANT, resolver));
    tier.balances(&udp(CLIENT, vip));
    for (side, from, to) in [(Outside, resolver, port), (Backends, BACKEND, CLIENT)] {
        let answer = packet(from, to, Transport::Udp, &dns(1, true));
        assert!(matches!(tier.send(side, &answer).0, Verdict::Forward(_)));
        tier.answers(side, &other_udp(from, to), Discard::NoFlow);
    }
    tier.answers(Outside, &other_udp(CLIENT, vip), Discard::Quarantine);
}

/// Each packet comes every half timeout, until well after the quarantine.
fn stream(tier: &mut Tier, packets: &[Vec<u8>]) {
    for _ in 0..6 {
        tier.wait(TIMEOUT / 2);
        packets.iter().for_each(|it| _ = tier.send(Backends, it));
    }
}

#[test]
fn every_listener_is_told_however_many_speak_at_once() {
    let (mut tier, clients) = (successor(&one_vip()), Vec::from_iter((0..1000).map(|n| nth(CLIENT, n))));
    stream(&mut tier, &Vec::from_iter(clients.iter().map(|&it| udp(BACKEND, it))));
    clients.into_iter().for_each(|it| _ = tier.answers(Outside, &udp(it, VIP), Discard::Quarantine));
}

#[test]
fn so_is_one_whose_backend_was_shown_another_port() {
    let (mut table, mut owner) = found(VERSION, &config(16));
    let [_, shown] = [VIP, OTHER_VIP].map(|vip| owner.forwards(Outside, &udp(CLIENT, vip), Backends).source);
    let mut tier = fail_over(&mut table);
    stream(&mut tier, &[udp(BACKEND, shown)]);
    assert_ne!(shown, CLIENT);
    for vip in [OTHER_VIP, VIP] {
        tier.answers(Outside, &udp(CLIENT, vip), Discard::Quarantine);
        tier.wait(SECOND);
        assert_ne!(tier.forwards(Outside, &udp(CLIENT, vip), Backends).source, shown);
    }
}

/// Whether a tenant that listens to a VIP has had an error by the time that it gets another port. The balancer's slot has
/// failed over, and the NAT's may have too.
fn is_hairpinned_listener_told(nat_dies_too: bool, is_renumbered: bool) -> bool {
    let (mut table, mut nat) = found(VERSION, &config(16));
    let request = nat.forwards(Tenants, &udp(TENANT, VIP), Outside);
    if is_renumbered {
        nat.balances(&udp(request.source, OTHER_VIP));
    }
    let stream = udp(BACKEND, nat.forwards(Outside, &request.bytes, Backends).source);
    let mut balancer = fail_over(&mut table);
    if nat_dies_too {
        nat = Tier { cx: balancer.cx.clone(), slots: balancer.slots.clone() };
    }
    let mut is_told = false;
    for _ in 0..6 {
        [&mut nat, &mut balancer].into_iter().for_each(|it| it.wait(TIMEOUT / 2));
        balancer.send(Backends, &stream);
        for (_, error) in balancer.notices() {
            is_told |= nat.send(Outside, &error.bytes).0 == Verdict::Forward(Tenants);
        }
    }
    is_told || nat.send(Tenants, &udp(TENANT, VIP)).0 == Verdict::Reply(Tenants, Discard::Quarantine)
}

#[test]
fn so_is_a_tenant_that_listens_to_one_of_the_tiers_own_vips() {
    assert_eq!([false, true].map(|nat_dies_too| is_hairpinned_listener_told(nat_dies_too, false)), [true; 2]);
}

#[test]
fn even_if_its_backend_was_shown_another_port() {
    assert_eq!([false, true].map(|nat_dies_too| is_hairpinned_listener_told(nat_dies_too, true)), [true; 2]);
}

/// The errors go to every port that the listener may have had.
#[test]
fn such_a_stream_keeps_no_port_from_the_tenants_that_call_that_vip_however_long_it_lasts() {
    let (mut tier, shown) = (successor(&config(1)), end([203, 0, 113, 1], 1100));
    for _ in 0..6 {
        tier.wait(TIMEOUT / 2);
        (0..100).for_each(|_| _ = tier.send(Backends, &udp(BACKEND, shown)));
        let errors = tier.notices();
        assert_eq!(errors.len(), 2 * 64_000);
        errors.iter().for_each(|(_, error)| _ = tier.send(Outside, &error.bytes));
    }
    tier.answers(Tenants, &udp(TENANT, VIP), Discard::Quarantine);
    tier.wait(SECOND);
    tier.maps(&udp(TENANT, VIP));
}

#[test]
fn a_tenant_that_has_been_refused_is_sent_no_more_errors_for_the_old_stream() {
    let (mut tier, port) = (successor(&one_vip()), end([203, 0, 113, 1], 2000));
    let errors = |tier: &mut Tier| {
        tier.wait(SECOND);
        (0..10).for_each(|_| _ = tier.send(Backends, &udp(BACKEND, port)));
        tier.notices().len()
    };
    assert_eq!(errors(&mut tier), 1);
    tier.answers(Outside, &udp(port, VIP), Discard::Quarantine);
    assert_eq!(errors(&mut tier), 0);
}

// Known issue: journal/bugs/refounded-misses-orphan.md
#[test]
#[should_panic(expected = "the listener was remapped untold")]
fn a_tier_that_takes_over_with_another_hash_key_tells_a_listener_too() {
    let port = Tier::new(&config(16)).maps(&udp(TENANT, SERVER));
    let mut tier = Tier::successor(&Config { hash_key: [3, 4], ..config(16) });
    for _ in 0..6 {
        tier.wait(TIMEOUT / 2);
        tier.send(Outside, &udp(SERVER, port));
    }
    let verdict = tier.send(Tenants, &udp(TENANT, SERVER)).0;
    assert!(verdict != Verdict::Forward(Outside), "the listener was remapped untold");
}
