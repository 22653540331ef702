//! DNS and NTP flows, which last by what they do, and the early reuse of their ports.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::Verdict;
use ferry_wire::Config;
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;

use crate::moving::moved;
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const RESOLVER: SocketAddrV4 = end([198, 51, 100, 1], 53);
const DNS: SocketAddrV4 = end([192, 0, 2, 1], 53);

fn with_defaults(slots: u32) -> Config {
    let mut config = Config { timeouts: Timeouts::default(), ..config(slots) };
    config.vips[0].address = DNS;
    config
}

#[test]
fn a_flow_lasts_by_whether_it_waits_is_answered_or_streams_wherever_it_has_moved() {
    for (dialogue, lasts_s) in
        [("q", 30), ("qa", 5), ("qqa", 30), ("qqaa", 5), ("qaqa", 5), ("qaqaqa", 120), ("qaaa", 120)]
    {
        for is_in_time in [true, false] {
            let (mut tier, mut port) = (Tier::new(&with_defaults(1)), TENANT);
            for turn in dialogue.chars() {
                if turn == 'q' {
                    port = tier.maps(&udp(TENANT, RESOLVER));
                    tier.balances(&udp(CLIENT, DNS));
                } else {
                    tier.forwards(Outside, &udp(RESOLVER, port), Tenants);
                    tier.forwards(Backends, &udp(BACKEND, CLIENT), Outside);
                }
                tier = moved(tier, &with_defaults(1), Duration::ZERO);
            }
            tier.wait(SECOND * lasts_s - MILLISECOND * u32::from(is_in_time));
            tier.expire();
            assert_eq!(tier.counts().0, 2 * u32::from(is_in_time), "{dialogue}");
            assert_eq!(tier.delivers(RESOLVER, &[port]), usize::from(is_in_time), "{dialogue}");
        }
    }
}

/// One host sends queries at this rate, each from a new port. Gives the shortest time after which a port was used again:
/// that of an answered query, and that of an unanswered one.
fn soonest_reuse(per_s: u32) -> [Duration; 2] {
    let mut tier = Tier::new(&with_defaults(Config::default_slots(1)));
    let (mut last, mut soonest) = (BTreeMap::new(), [Duration::MAX; 2]);
    for n in 0..per_s * 200 {
        tier.wait(SECOND / per_s);
        if n % per_s == 0 {
            tier.expire();
        }
        let (client, is_lost) = (nth(TENANT, n % 50_000), n % 100 == 0);
        let (verdict, out) = tier.send(Tenants, &udp(client, RESOLVER));
        assert_eq!(verdict, Verdict::Forward(Outside), "query {n}");
        let port = Seen::read(&out).source;
        if let Some((at, was_lost)) = last.insert(port, (tier.cx.now, is_lost)) {
            soonest[usize::from(was_lost)] = soonest[usize::from(was_lost)].min(tier.cx.now - at);
        }
        if !is_lost {
            assert_eq!(tier.forwards(Outside, &udp(RESOLVER, port), Tenants).destination, client);
        }
    }
    soonest
}

#[test]
fn one_address_carries_a_thousand_lookups_a_second_and_no_port_that_is_owed_an_answer_is_reused_early() {
    let [answered, unanswered] = soonest_reuse(1000);
    assert!(answered >= SECOND * 20 && unanswered >= SECOND * 120, "{answered:?} and {unanswered:?}");
}

#[test]
fn while_there_are_other_ports_an_answered_query_has_its_whole_hold_down() {
    assert!(soonest_reuse(200)[0] >= SECOND * 120);
}

// Known issue: journal/bugs/second-answer.md
#[test]
#[should_panic(expected = "a second answer reached another client")]
fn a_second_answer_within_the_hold_down_reaches_no_other_client_though_ports_are_short() {
    let (mut tier, mut ports) = (Tier::new(&with_defaults(Config::default_slots(1))), Vec::new());
    for n in 0..50_000 {
        tier.wait(MILLISECOND);
        if n % 1000 == 0 {
            tier.expire();
        }
        let port = tier.maps(&udp(nth_of_many(TENANT, n), RESOLVER));
        tier.forwards(Outside, &udp(RESOLVER, port), Tenants);
        ports.push(port);
    }
    assert_eq!(tier.delivers(RESOLVER, &ports[..1000]), 0, "a second answer reached another client");
}
