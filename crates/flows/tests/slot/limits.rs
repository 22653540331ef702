//! Flows that have ended, but are still kept, count against no limit. Nor does the time that a packet waits inside the tier.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, SilentSwitches, Verdict};
use ferry_wire::Side::{Backends, Outside};
use ferry_wire::config::Vip;
use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, Time};

use crate::moving::moved;
use crate::tenants::{NOISY, QUIET, open, opened, syn, with_addresses, with_tenants};
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);

/// Lets time pass beside a switch that has been silent from the start.
fn wait_beside_a_dead_switch(tier: &mut Tier, time: Duration) {
    tier.wait(time);
    (tier.cx.lag, tier.cx.timeout) = (tier.cx.now - Time::ZERO, SECOND);
    let unrouted_for = tier.cx.lag.checked_sub(SECOND * 33);
    tier.cx.silent_switches =
        unrouted_for.map(|unrouted_for| SilentSwitches { lag_of_others: Duration::ZERO, unrouted_for });
    tier.expire();
}

fn limited(slots: u32, max_flows: u64) -> Config {
    let mut config = config(slots);
    config.vips[0].max_flows = Some(max_flows);
    config
}

fn balanced(tier: &mut Tier, packets: impl Iterator<Item = Vec<u8>>) -> usize {
    packets.filter(|packet| tier.send(Outside, packet).0 == Verdict::Forward(Backends)).count()
}

#[test]
fn flows_that_are_kept_for_a_dead_switch_count_against_no_quota_limit_or_plan() {
    let mut tier =
        Tier::new(&with_tenants(limited(1, 100), Tenant { max_ports: Some(100), ..Tenant::default() }));
    for round in 0..6 {
        let numbers = round * 200..(round + 1) * 200;
        assert_eq!(opened(&mut tier, NOISY, numbers.clone().map(|n| udp(nth(TENANT, n), SERVER))), 100);
        assert_eq!(balanced(&mut tier, numbers.map(|n| udp(nth(CLIENT, n), VIP))), 100);
        assert_eq!([tier.slots[0].live_flows(), tier.slots[0].flows()], [200, 200 * (round + 1)]);
        if round < 5 {
            wait_beside_a_dead_switch(&mut tier, SECOND * 122);
        }
        if round % 2 == 0 {
            tier.slots[0].count_tenants_ports(&mut tier.cx);
            tier.cx.quotas.finish_count(tier.cx.now);
        }
    }
    // The switch wakes with a packet for one. The rest then end, and are not counted out a second time.
    tier.cx.age = tier.cx.lag - SECOND * 30;
    tier.balances(&udp(nth(CLIENT, 0), VIP));
    tier.cx.age = Duration::ZERO;
    (tier.cx.lag, tier.cx.silent_switches) = (Duration::ZERO, None);
    tier.expire();
    assert_eq!([tier.slots[0].live_flows(), tier.slots[0].flows()], [201; 2]);
    assert_eq!(open(&mut tier, NOISY, udp(TENANT, SERVER)), Err(Discard::PortQuota));
    tier.answers(Outside, &udp(CLIENT, VIP), Discard::VipFull);
}

#[test]
fn a_packet_that_comes_after_such_a_flows_timeout_revives_it_only_within_the_limit() {
    let mut tier =
        Tier::new(&with_tenants(limited(1, 100), Tenant { max_ports: Some(100), ..Tenant::default() }));
    let passing = |tier: &mut Tier, numbers: std::ops::Range<u32>| {
        let translated = opened(tier, NOISY, numbers.clone().map(|n| udp(nth(TENANT, n), SERVER)));
        [translated, balanced(tier, numbers.map(|n| udp(nth(CLIENT, n), VIP)))]
    };
    assert_eq!(passing(&mut tier, 0..100), [100; 2]);
    wait_beside_a_dead_switch(&mut tier, SECOND * 122);
    assert_eq!(passing(&mut tier, 100..170), [70; 2]);
    assert_eq!(passing(&mut tier, 0..100), [30; 2]);
    assert_eq!([tier.slots[0].live_flows(), tier.slots[0].flows()], [200, 340]);
}

#[test]
fn nor_do_they_keep_a_port_from_being_forwarded() {
    let (mut tier, mut forward) = (Tier::new(&config(1)), config(1));
    let port = tier.maps(&udp(TENANT, SERVER));
    forward.vips.push(Vip::new(port.into(), vec![backend(1, 1)]));
    tier.follow(&[&config(1), &forward]);
    tier.slots[0].apply_removals(&mut tier.cx);
    for is_free in [false, false, true] {
        wait_beside_a_dead_switch(&mut tier, SECOND * 100);
        assert_eq!(tier.slots[0].can_release(port, &tier.cx), is_free);
    }
}

#[test]
fn nor_do_they_drive_a_host_from_its_address() {
    let (mut tier, mut addresses) = (Tier::new(&with_addresses(16, 2)), BTreeSet::new());
    for round in 0..8 {
        addresses.extend((0..10_000).map(|n| *tier.maps(&syn(nth(TENANT, n), nth(SERVER, round))).ip()));
        wait_beside_a_dead_switch(&mut tier, SECOND * 400);
    }
    assert_eq!(addresses.len(), 1);
}

#[test]
fn ports_of_a_tenants_own_addresses_do_not_make_the_shared_ones_seem_short() {
    let own = Tenant { public: vec![public(2).address], ..Tenant::default() };
    let mut tier = Tier::new(&with_tenants(with_addresses(16, 2), own));
    assert_eq!(
        opened(&mut tier, NOISY, (0..54_000).map(|n| syn(nth_of_many(TENANT, n), nth(SERVER, n)))),
        54_000
    );
    tier.wait(SECOND * 300);
    (tier.cx.lag, tier.cx.timeout) = (SECOND * 300, SECOND);
    assert_eq!(opened(&mut tier, QUIET, (0..5000).map(|n| udp(nth(TENANT, n), SERVER))), 5000);
}

fn connect_and_close(tier: &mut Tier, client: SocketAddrV4) {
    tier.balances(&tcp(client, VIP, SYN, 0, 0));
    tier.forwards(Backends, &tcp(BACKEND, client, SYN_ACK, 0, 1), Outside);
    tier.balances(&tcp(client, VIP, FIN_ACK, 1, 1));
    tier.forwards(Backends, &tcp(BACKEND, client, FIN_ACK, 1, 2), Outside);
    tier.balances(&tcp(client, VIP, ACK, 2, 2));
}

#[test]
fn closed_connections_do_not_count_against_a_vips_limit() {
    let mut tier = Tier::new(&limited(1, 1));
    (0..20).for_each(|n| connect_and_close(&mut tier, nth(CLIENT, n)));
    let mut tier = moved(tier, &limited(1, 1), Duration::ZERO);
    assert_eq!(balanced(&mut tier, (20..30).map(|n| syn(nth(CLIENT, n), VIP))), 1);
}

#[test]
fn at_the_limit_handshakes_give_way_once_they_have_been_silent_for_four_seconds() {
    let mut tier = Tier::new(&limited(1, 100));
    for (round, admitted) in (0..).zip([100, 0, 100, 0]) {
        assert_eq!(balanced(&mut tier, (0..200).map(|n| syn(nth(CLIENT, round * 200 + n), VIP))), admitted);
        tier.wait(SECOND * 3);
    }
}

#[test]
fn the_slots_parts_of_a_vips_limit_add_up_to_it() {
    let mut tier = Tier::new(&limited(64, 100));
    assert_eq!(balanced(&mut tier, (0..3000).map(|n| udp(nth(CLIENT, n), VIP))), 100);
}

#[test]
fn a_full_vip_takes_no_more_flows_after_a_move() {
    let (config, packets) =
        (limited(1, 1000), |first| (first..first + 1100).map(|n| udp(nth(CLIENT, n), VIP)));
    let mut tier = Tier::new(&config);
    assert_eq!(balanced(&mut tier, packets(0)), 1000);
    assert_eq!(balanced(&mut moved(tier, &config, Duration::ZERO), packets(2000)), 0);
}

fn with_rate(per_s: u32) -> Config {
    with_tenants(config(1), Tenant { max_new_flows_per_s: Some(per_s), ..Tenant::default() })
}

#[test]
fn a_backlog_is_held_to_the_rate_quota_by_when_it_arrived() {
    for (per_s, admitted) in [(90, 720), (200, 800)] {
        let (mut tier, mut count) = (Tier::new(&with_rate(100)), 0);
        tier.wait(SECOND * 9);
        // Two switches deliver theirs, one after the other.
        for n in (0..2).flat_map(|switch| (switch..8 * per_s).step_by(2)) {
            tier.cx.age = SECOND * 9 - SECOND * n / per_s;
            count += u32::from(open(&mut tier, NOISY, syn(nth(TENANT, n), SERVER)).is_ok());
        }
        assert_eq!(count, admitted);
    }
}

#[test]
fn the_ticks_of_a_stamp_make_no_fresh_attempt_pass_for_a_backlog() {
    let (mut tier, mut count) = (Tier::new(&with_rate(200)), 0);
    for n in 0..20_000 {
        tier.wait(MILLISECOND);
        [tier.cx.age, tier.cx.age_excess] = [MILLISECOND * (n % 134); 2];
        count += u32::from(open(&mut tier, NOISY, syn(nth(TENANT, n), SERVER)).is_ok());
    }
    assert!((4190..=4200).contains(&count), "{count}");
}

#[test]
fn a_raised_rate_quota_holds_at_once() {
    let mut tier = Tier::new(&with_rate(1));
    tier.cx.quotas.note_part(0.125);
    assert_eq!(opened(&mut tier, NOISY, (0..100).map(|n| syn(nth(TENANT, n), SERVER))), 1);
    tier.configure(&with_rate(100_000));
    assert_eq!(opened(&mut tier, NOISY, (100..200).map(|n| syn(nth(TENANT, n), SERVER))), 100);
}

// Known issue: journal/bugs/over-limit.md
#[test]
#[should_panic(expected = "over its limit")]
fn a_limit_below_the_number_of_slots_holds_too() {
    let mut tier = Tier::new(&limited(64, 10));
    assert!(balanced(&mut tier, (0..3000).map(|n| udp(nth(CLIENT, n), VIP))) <= 10, "over its limit");
}

#[test]
fn a_forward_opens_for_all_but_those_who_have_sent_to_its_port_ever_since_a_failover() {
    let (port, mut forward) = (end([203, 0, 113, 1], 51_820), config(1));
    forward.vips.push(Vip::new(port.into(), vec![backend(9, 1)]));
    for (moves_at_s, known_at_s) in [(None, 240), (Some(200), 440)] {
        let (mut tier, mut table) =
            (Tier::successor(&config(1)), table_after(ferry_wire::VERSION, &[&config(1), &forward]));
        let mut known = None;
        for second in 0..=known_at_s {
            assert_eq!(known, None);
            if moves_at_s == Some(second) {
                tier = moved(tier, &config(1), Duration::ZERO);
            }
            tier.cx.policy = ferry_flows::Policy::of(&table);
            for (sender, _) in
                [(CLIENT, 5), (SERVER, 119)].into_iter().filter(|(_, gap_s)| second % gap_s == 0)
            {
                tier.send(Outside, &udp(sender, port));
            }
            known = tier.slots[0].held_for(port, &mut tier.cx);
            tier.wait(SECOND);
        }
        assert_eq!(known, Some(vec![SERVER, CLIENT]));
        table.apply(&ferry_wire::table::Change::SendersHeld(vec![[port, SERVER], [port, CLIENT]]));
        tier.cx.policy = ferry_flows::Policy::of(&table);
        assert_eq!(balanced(&mut tier, [SERVER, CLIENT].into_iter().map(|it| udp(it, port))), 0);
        assert_eq!(tier.balances(&udp(nth(CLIENT, 1), port)), end([172, 16, 0, 9], 8080));
        tier.wait(SECOND * 241);
        assert!(tier.slots[0].can_release(port, &tier.cx));
    }
}

// Known issue: journal/bugs/forward-never-opens.md
#[test]
#[should_panic(expected = "still closed")]
fn a_client_that_keeps_trying_does_not_keep_a_forward_closed() {
    let (mut tier, port) = (Tier::successor(&config(1)), end([203, 0, 113, 1], 51_820));
    for _ in 0..10 {
        tier.send(Outside, &udp(CLIENT, port));
        tier.wait(SECOND * 60);
    }
    assert!(tier.slots[0].can_release(port, &tier.cx), "it is still closed");
}

// Known issue: journal/bugs/fourth-death.md
#[test]
#[should_panic(expected = "it was refused")]
fn a_fourth_successor_takes_queries_after_their_timeout() {
    let start = ferry_flows::Start::Inherited {
        deaths: 4,
        longest: config(1).timeouts.connectionless(),
        order_unused_for: Duration::ZERO,
    };
    let mut tier = Tier::starting(start, &Config { timeouts: Default::default(), ..config(1) });
    tier.wait(SECOND * 10);
    assert!(
        open(&mut tier, ferry_wire::Side::Tenants, udp(TENANT, end([198, 51, 100, 1], 53))).is_ok(),
        "it was refused"
    );
}

#[test]
fn a_worker_makes_few_traces_in_a_second_and_fewer_of_a_full_slot() {
    let traces = [0, 25_000].map(|flows| {
        let mut tier = Tier::new(&config(1));
        (0..flows).for_each(|n| _ = tier.balances(&udp(nth(CLIENT, n), VIP)));
        (0..1000).filter(|_| tier.slots[0].may_trace(&mut tier.cx)).count()
    });
    assert_eq!(traces, [100, 20]);
}
