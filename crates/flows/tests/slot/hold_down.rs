//! When an ended flow's port may be used again, and towards whom.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{Outside, Tenants};
use ferry_wire::config::Timeouts;

use crate::moving::moved;
use crate::tier::*;

const CLOSED_FLOW_LASTS: Duration = Duration::from_secs(2);

/// One slot with the timeouts that ship, and all but one of its ports taken for four minutes.
fn with_one_port_left() -> (Tier, Config) {
    let config = Config { timeouts: Timeouts::default(), ..config(1) };
    let mut tier = Tier::new(&config);
    (1..64_000).for_each(|n| _ = tier.maps(&tcp(nth_of_many(CLIENT, n), VIP, SYN, 0, 0)));
    (tier, config)
}

fn open_and_reset(tier: &mut Tier, client: SocketAddrV4, server: SocketAddrV4) -> SocketAddrV4 {
    tier.maps(&tcp(client, server, SYN, 0, 0));
    tier.maps(&tcp(client, server, RST, 1, 0))
}

#[test]
fn a_port_is_soon_free_towards_others_and_held_down_towards_every_remote_end_that_it_has_had() {
    let (mut tier, config) = with_one_port_left();
    let port = open_and_reset(&mut tier, TENANT, nth(SERVER, 0));
    for n in 1..30 {
        tier.wait(CLOSED_FLOW_LASTS - MILLISECOND);
        tier.answers(Tenants, &tcp(TENANT, nth(SERVER, n), SYN, 0, 0), Discard::PortsFull);
        tier.wait(MILLISECOND);
        assert_eq!(open_and_reset(&mut tier, TENANT, nth(SERVER, n)), port);
    }
    tier.wait(config.timeouts.port_hold_down - CLOSED_FLOW_LASTS * 29 - MILLISECOND);
    tier.expire();
    let mut tier = moved(tier, &config, Duration::ZERO);
    let other = nth(TENANT, 1);
    for server in (0..30).map(|n| nth(SERVER, n)) {
        tier.answers(Tenants, &tcp(other, server, SYN, 0, 0), Discard::PortsFull);
        tier.answers(Tenants, &udp(other, server), Discard::PortsFull);
    }
    tier.wait(MILLISECOND);
    assert_eq!(open_and_reset(&mut tier, other, nth(SERVER, 0)), port);
}

#[test]
fn a_late_answer_to_a_query_reaches_no_other_tenant() {
    let (mut tier, config) = with_one_port_left();
    let resolver = end([198, 51, 100, 1], 53);
    let port = tier.maps(&udp(TENANT, resolver));
    tier.wait(config.timeouts.port_hold_down - MILLISECOND);
    tier.answers(Tenants, &udp(nth(TENANT, 1), resolver), Discard::PortsFull);
    tier.wait(MILLISECOND);
    assert_eq!(tier.maps(&udp(nth(TENANT, 1), resolver)), port);
}

#[test]
fn an_ended_flow_costs_a_move_nine_bytes_and_after_the_hold_down_nothing() {
    let mut tier = Tier::new(&Config { timeouts: Timeouts::default(), ..config(1) });
    (0..10_000).for_each(|n| _ = open_and_reset(&mut tier, nth(TENANT, n), SERVER));
    for (wait, bytes) in [(CLOSED_FLOW_LASTS, 90_000), (Timeouts::default().port_hold_down, 0)] {
        tier.wait(wait);
        tier.expire();
        let mut patch = Vec::new();
        tier.slots[0].begin_export();
        tier.slots[0].export(tier.cx.now, usize::MAX, &mut patch);
        assert!((bytes..bytes + 100).contains(&patch.len()) && tier.counts() == (0, 0));
    }
}

/// The answer reaches the tier as the hold-down ends, and its age is then reckoned as too small as it may be.
#[test]
fn an_answer_that_arrived_within_the_hold_down_reaches_no_other_tenant_though_its_age_errs() {
    let (mut tier, config) = with_one_port_left();
    let (resolver, error) = (end([198, 51, 100, 1], 53), Duration::from_secs(1));
    tier.cx.age_error = error;
    let port = tier.maps(&udp(TENANT, resolver));
    tier.wait(config.timeouts.port_hold_down - MILLISECOND);
    let mut waited = Duration::ZERO;
    while tier.send(Tenants, &udp(nth(TENANT, 1), resolver)).0 != Verdict::Forward(Outside) {
        tier.wait(error / 4);
        waited += error / 4;
        assert!(waited < error * 3);
    }
    tier.cx.age = waited.saturating_sub(error);
    tier.answers(Outside, &udp(resolver, port), Discard::NoFlow);
    // The new flow's own answer, at once, with an age that is as much too great.
    tier.cx.age = error;
    tier.forwards(Outside, &udp(resolver, port), Tenants);
}

const RESOLVER: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::new(198, 51, 100, 1), 53);

/// A switch has been silent for an hour when a flow opens, on a port that no slot remembers any other client of. The reply seems
/// to have come five seconds later, but may have come so much sooner if a clock has changed its rate.
#[test]
fn a_reply_is_refused_and_counted_if_a_clock_that_changed_its_rate_could_hide_that_it_came_before_its_flow() {
    for udp in [udp, other_udp] {
        let verdicts = [0, 4, 6].map(|doubt| {
            let config = config(1);
            let mut tier = Tier::new(&config);
            tier.wait(Duration::from_secs(3600));
            tier.cx.lag = Duration::from_secs(3600);
            let port = tier.maps(&udp(TENANT, RESOLVER));
            tier.wait(Duration::from_secs(5));
            let mut tier = moved(tier, &config, Duration::ZERO);
            (tier.cx.lag, tier.cx.age_doubt) = (Duration::from_secs(3600), Duration::from_secs(doubt));
            let mut packet = udp(RESOLVER, port);
            let lookup = tier.cx.policy.classify(Outside, &packet).unwrap();
            tier.slots[0].process(&lookup, &mut packet, &mut tier.cx)
        });
        let (passed, refused) = (Verdict::Forward(Tenants), Verdict::Reply(Outside, Discard::DoubtfulAge));
        assert_eq!(verdicts, [passed, passed, refused]);
    }
}
