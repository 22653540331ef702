//! A dead owner's UDP flows that only their servers keep alive.

use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;

use crate::tier::*;

/// A server that sends this often keeps its flow alive.
const BEAT: Duration = Duration::from_secs(50);

#[test]
fn a_flow_that_only_its_server_keeps_alive_is_refused_however_late_its_client_speaks() {
    let config = config(1);
    let old = Tier::new(&config).maps(&udp(TENANT, SERVER));
    let mut heir = Tier::heir(&config);
    for _ in 0..20 {
        heir.wait(BEAT);
        assert!(matches!(heir.send(Outside, &udp(SERVER, old)).0, Verdict::Reply(Outside, _)));
    }
    heir.maps(&udp(TENANT, CLIENT));
    assert_eq!(heir.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine).icmp(), [3, 13]);
    assert_ne!(heir.maps(&udp(TENANT, SERVER)), old, "it has been told, and may begin again");

    heir.wait(Timeouts::default().udp - MILLISECOND);
    heir.answers(Tenants, &udp(nth(TENANT, 1), SERVER), Discard::Quarantine);
    heir.wait(MILLISECOND);
    heir.maps(&udp(nth(TENANT, 2), SERVER));
}

#[test]
fn so_is_one_that_only_its_backend_keeps_alive() {
    let mut heir = Tier::heir(&config(1));
    for _ in 0..20 {
        heir.wait(BEAT);
        assert!(matches!(heir.send(Backends, &udp(BACKEND, CLIENT)).0, Verdict::Reply(Backends, _)));
    }
    heir.balances(&udp(nth(CLIENT, 1), VIP));
    for vip in [OTHER_VIP, VIP] {
        heir.answers(Outside, &udp(CLIENT, vip), Discard::Quarantine);
    }
    heir.balances(&udp(CLIENT, VIP));
}

#[test]
fn a_servers_old_stream_reaches_no_other_tenant_after_any_number_of_deaths() {
    let config = config(1);
    let old = Tier::new(&config).maps(&udp(TENANT, SERVER));
    for deaths in 1..=4 {
        let mut heir = Tier::starting(after_deaths(deaths, &config), &config);
        for _ in 0..5 {
            heir.wait(BEAT);
            heir.send(Outside, &udp(SERVER, old));
        }
        for first in (0..70_000).step_by(5000) {
            for n in (first..first + 5000).flat_map(|n| [n, n]) {
                heir.send(Tenants, &udp(nth(TENANT, n), SERVER));
            }
        }
        assert!(matches!(heir.send(Outside, &udp(SERVER, old)).0, Verdict::Reply(Outside, _)));
        assert_eq!(heir.counts().1, 63_999);
        assert_eq!(heir.maps(&udp(TENANT, CLIENT)), old, "towards another remote end it is free");
    }
}

#[test]
fn a_stream_that_begins_after_the_quarantine_is_nobodys() {
    let mut heir = Tier::heir(&config(1));
    heir.wait(Timeouts::default().udp);
    heir.answers(Outside, &udp(SERVER, end([203, 0, 113, 1], 2000)), Discard::NoFlow);
    heir.maps(&udp(TENANT, SERVER));
}

#[test]
fn a_stream_keeps_the_timeout_that_its_flow_may_have_had() {
    let (long, mut short) = (config(1), config(1));
    short.timeouts.udp = BEAT / 2;
    let mut heir = Tier::starting(after_deaths(1, &long), &short);
    for _ in 0..20 {
        heir.send(Outside, &udp(SERVER, end([203, 0, 113, 1], 2000)));
        heir.wait(BEAT);
    }
    heir.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
}

#[test]
fn streams_that_are_too_many_to_remember_prolong_the_quarantine_and_no_longer_than_they_last() {
    let (mut heir, port) = (Tier::heir(&config(64_000)), end([203, 0, 113, 1], 1536));
    let of_slot = |n| udp(nth(TENANT, n), SERVER);
    let request = (0..).map(of_slot).find(|it| heir.cx.policy.steer(Tenants, it).unwrap().0 == 0).unwrap();
    for _ in 0..3 {
        (0..20_000).for_each(|n| _ = heir.send(Outside, &udp(nth(CLIENT, n), port)));
        heir.send(Outside, &udp(SERVER, port));
        heir.wait(BEAT);
    }
    heir.slots[0].begin_export();
    assert!(heir.slots[0].unexported() < 2100);
    (0..2).for_each(|_| _ = heir.answers(Tenants, &request, Discard::Quarantine));
    heir.wait(Timeouts::default().udp - BEAT);
    heir.maps(&request);
}

#[test]
fn an_orphans_packet_that_was_accepted_in_time_is_known_however_late_it_comes() {
    let config = config(1);
    let old = Tier::new(&config).maps(&udp(TENANT, SERVER));
    let mut heir = Tier::heir(&config);
    for _ in 0..2 {
        heir.wait(config.timeouts.udp + Duration::from_secs(1));
        heir.cx.lag = Duration::from_secs(1) + MILLISECOND;
        heir.expire();
        heir.send(Outside, &udp(SERVER, old));
    }
    heir.wait(config.timeouts.udp + Duration::from_secs(1));
    heir.expire();
    heir.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
}
