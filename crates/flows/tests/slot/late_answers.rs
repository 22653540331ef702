//! An answer that comes within its port's hold-down reaches no other tenant, whoever has died.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Context, Discard, Policy, Start, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{Outside, Tenants};
use ferry_wire::config::Timeouts;
use ferry_wire::packet::build::Transport;
use ferry_wire::table::{Change, RoutingTable};

use crate::tier::*;

const RESOLVER: SocketAddrV4 = end([198, 51, 100, 53], 53);

fn shipped() -> Config {
    Config { timeouts: Timeouts::default(), ..config(64) }
}

/// Asks 400 queries a second, from tenants numbered from `first`. Returns their ports.
fn ask(
    udp: fn(SocketAddrV4, SocketAddrV4) -> Vec<u8>,
    tier: &mut Tier,
    first: u32,
    seconds: u32,
) -> Vec<SocketAddrV4> {
    let query = |n| {
        tier.wait(Duration::from_micros(2500));
        let (verdict, out) = tier.send(Tenants, &udp(nth_of_many(TENANT, n), RESOLVER));
        (verdict == Verdict::Forward(Outside)).then(|| Seen::read(&out).source)
    };
    (first..first + 400 * seconds).filter_map(query).collect()
}

/// An owner holds a port down towards its resolver for two minutes. A successor waits only for `dns_ntp`, which is 10 s.
#[test]
fn a_slow_answer_to_a_dead_owners_query_reaches_no_other_tenant() {
    let config = shipped();
    for (deaths, is_dns) in (0..4).flat_map(|deaths| [(deaths, true), (deaths, false)]) {
        let udp = if is_dns { udp } else { other_udp };
        let mut owner = Tier::starting(after_deaths(deaths, &config), &config);
        owner.wait(config.timeouts.udp * 2);
        let old = ask(udp, &mut owner, 0, 105);
        let mut successor = Tier::starting(after_deaths(deaths + 1, &config), &config);
        successor.cx = Context::new(Policy::new(&config), [8; 32]);
        if !is_dns {
            // Other UDP is refused for so much longer. A fourth successor has no ports that are free of paused streams.
            let timeouts = if deaths == 3 { 2 } else { 1 };
            successor.wait(config.timeouts.udp * timeouts - config.timeouts.dns_ntp);
        }
        assert!(old.len() >= 39_000 && ask(udp, &mut successor, 200_000, 13).len() >= 1200);
        for port in old {
            assert_ne!(successor.send(Outside, &udp(RESOLVER, port)).0, Verdict::Forward(Tenants));
        }
    }
}

/// The answers are to the dead owner's last ten seconds of queries, and are 10 to 40 s late. It would have held their
/// ports down for two minutes.
#[test]
fn a_late_answer_reaches_no_other_tenant_however_many_ports_the_dead_owner_had_used() {
    for udp in [udp, other_udp] {
        let config = shipped();
        let old = ask(udp, &mut Tier::new(&config), 0, 118);
        let (old, mut successor) = (&old[old.len() - 4000..], Tier::nth_successor(1, &config));
        let wrong: usize = (0..12)
            .map(|turn| {
                ask(udp, &mut successor, 200_000 + turn * 2000, 5);
                successor.delivers(RESOLVER, old)
            })
            .sum();
        assert_eq!(wrong, 0);
    }
}

/// The first successor dies before it has served, as when two instances are lost together.
#[test]
fn nor_after_two_deaths() {
    for udp in [udp, other_udp] {
        let config = shipped();
        let old = ask(udp, &mut Tier::new(&config), 0, 30);
        let mut successor = Tier::nth_successor(2, &config);
        ask(udp, &mut successor, 200_000, 15);
        assert_eq!(successor.delivers(RESOLVER, &old[old.len() - 400..]), 0);
    }
}

/// Each asks until it is refused.
#[test]
fn four_owners_in_a_row_share_no_port_towards_a_resolver_though_their_slots_are_full() {
    let (config, mut used) = (shipped(), std::collections::HashSet::new());
    let mut tiers =
        [Tier::new(&config)].into_iter().chain((1..4).map(|deaths| Tier::nth_successor(deaths, &config)));
    assert!(tiers.all(|mut tier| ask(udp, &mut tier, 0, 115).into_iter().all(|port| used.insert(port))));
    assert!(used.len() > 63_000, "{}", used.len());
}

/// The owner that had its order of ports died 20 s ago.
#[test]
fn a_fourth_successor_translates_no_query_and_no_echo_until_the_first_owners_hold_downs_are_over() {
    let (config, order_unused_for) = (shipped(), Duration::from_secs(20));
    let start = Start::Inherited { deaths: 4, longest: config.timeouts.connectionless(), order_unused_for };
    let mut successor = Tier::starting(start, &config);
    let packets = [udp(TENANT, RESOLVER), packet(TENANT, SERVER, Transport::EchoRequest, &[])];
    successor.wait(config.timeouts.port_hold_down - order_unused_for - MILLISECOND);
    packets.iter().for_each(|packet| _ = successor.answers(Tenants, packet, Discard::Quarantine));
    successor.wait(MILLISECOND);
    packets.iter().for_each(|packet| _ = successor.maps(packet));
}

/// Gives the ports of those clients of one server that are not refused.
fn open_64_000(tier: &mut Tier, first: u32) -> Vec<SocketAddrV4> {
    let sent = (first..first + 64_000).map(|n| tier.send(Tenants, &udp(nth_of_many(TENANT, n), SERVER)));
    sent.filter(|it| it.0 == Verdict::Forward(Outside)).map(|it| Seen::read(&it.1).source).collect()
}

/// The owner and its successor each get that many, the successor as soon as its quarantine is over.
fn late_answers_that_go_astray(mut owner: Tier, config: &Config) -> usize {
    let (old, mut successor) = (open_64_000(&mut owner, 0), Tier::nth_successor(1, config));
    successor.wait(config.timeouts.udp);
    assert!(old.len() > 39_000 && open_64_000(&mut successor, 100_000).len() > 7800);
    successor.delivers(SERVER, &old)
}

fn with_brief_udp(port_hold_down: Duration) -> Config {
    let timeouts = Timeouts { udp: Duration::from_secs(30), port_hold_down, ..Timeouts::default() };
    Config { timeouts, ..shipped() }
}

#[test]
fn nor_does_a_late_answer_to_other_udp_whose_timeout_is_set_below_the_hold_down() {
    let config = with_brief_udp(Duration::from_secs(120));
    assert_eq!(late_answers_that_go_astray(Tier::new(&config), &config), 0);
}

/// The owner had handed out its ports under the old setting. Its successor goes by the table.
#[test]
fn nor_if_the_hold_down_has_only_just_been_raised_above_that_timeout() {
    let [before, after] = [30, 120].map(|seconds| with_brief_udp(Duration::from_secs(seconds)));
    let mut table = RoutingTable::new(0, before.clone());
    table.apply(&Change::Configured { config: after.clone().into() });
    let old = open_64_000(&mut Tier::following(Start::Fresh, &table_after(8, &[&before])), 0);
    let start = Start::Inherited { deaths: 1, longest: table.longest, order_unused_for: Duration::MAX };
    for wait in [after.timeouts.udp, after.timeouts.port_hold_down - MILLISECOND] {
        let mut successor = Tier::starting(start, &after);
        successor.wait(wait);
        open_64_000(&mut successor, 100_000);
        assert_eq!(successor.delivers(SERVER, &old), 0, "late answers reached other tenants");
    }
}

#[test]
fn successors_must_wait_so_long_until_the_older_flows_and_their_hold_downs_have_ended() {
    let [before, after] = [30, 120].map(|it| Config { slots: 1, ..with_brief_udp(Duration::from_secs(it)) });
    // The search takes a few steps, and does not go past what it finds.
    let must_wait = |tier: &Tier| {
        (0..1000).try_fold(0, |from, _| tier.slots[0].seek_lowered_timeouts(from, &tier.cx)).is_some()
    };
    let (mut owner, _) = crate::moving::with_ports_in_any_eighth(&before, |tier| open_64_000(tier, 0));
    assert!(!must_wait(&owner));
    owner.configure(&after);
    for expected in [true, true, true, false] {
        assert!(must_wait(&owner));
        owner.wait(Duration::from_secs(30));
        owner.expire();
        assert_eq!(must_wait(&owner), expected);
    }
    assert!(open_64_000(&mut owner, 100_000).len() > 39_000 && !must_wait(&owner));
}

/// How many lookups pass in the 100 s after a quarantine, of 1,000 a second that are each answered at once.
fn lookups_that_pass(mut tier: Tier) -> usize {
    tier.wait(Duration::from_secs(10));
    let passes = |&n: &u32| {
        tier.wait(Duration::from_millis(1));
        if n.is_multiple_of(100) {
            tier.expire();
        }
        let query = packet(nth_of_many(TENANT, n), RESOLVER, Transport::Udp, &dns(n as u16, false));
        let (Verdict::Forward(_), out) = tier.send(Tenants, &query) else { return false };
        let answer = packet(RESOLVER, Seen::read(&out).source, Transport::Udp, &dns(n as u16, true));
        matches!(tier.send(Outside, &answer).0, Verdict::Forward(_))
    };
    (0..100_000).filter(passes).count()
}

// Known issue: journal/bugs/few-lookups-after-failover.md
#[test]
#[should_panic(expected = "a successor took only")]
fn a_successor_carries_as_many_lookups_as_a_first_owner() {
    assert_eq!(lookups_that_pass(Tier::new(&shipped())), 100_000);
    let passed = lookups_that_pass(Tier::successor(&shipped()));
    assert!(passed >= 40_000, "it has become worse: {passed}");
    assert!(passed == 100_000, "a successor took only {passed}");
}
