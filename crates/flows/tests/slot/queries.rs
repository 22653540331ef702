//! DNS and NTP flows, which last by what they do, and the early reuse of their ports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Start, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;
use ferry_wire::packet::build::Transport;
use ferry_wire::table::{Change, RoutingTable};

use crate::moving::moved;
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const RESOLVER: SocketAddrV4 = end([198, 51, 100, 1], 53);
const DNS: SocketAddrV4 = end([192, 0, 2, 1], 53);

fn with_defaults(slots: u32) -> Config {
    let mut config = Config { timeouts: Timeouts::default(), ..config(slots) };
    config.timeouts.dns_ntp = SECOND * 10;
    config.vips[0].address = DNS.into();
    config.vips[1].backends = vec![backend(2, 1)];
    config
}

#[test]
fn a_lookup_has_one_lifetime_whether_it_waits_is_answered_or_streams_wherever_it_has_moved() {
    let lasts_s = 10;
    for dialogue in ["q", "qa", "qqa", "qqaa", "qaqa", "qaqaqa", "qaaa", "qqaqaqa"] {
        for is_in_time in [true, false] {
            let (mut tier, mut port) = (Tier::new(&with_defaults(1)), TENANT);
            for turn in dialogue.chars() {
                if turn == 'q' {
                    port = tier.maps(&udp(TENANT, RESOLVER));
                    tier.balances(&udp(CLIENT, DNS));
                } else {
                    tier.forwards(Outside, &udp(RESOLVER, port), Tenants);
                    tier.forwards(Backends, &datagram(BACKEND, CLIENT, &dns(1, true)), Outside);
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
        let (verdict, out) = tier.send(Tenants, &datagram(client, RESOLVER, &dns(n as u16, false)));
        assert_eq!(verdict, Verdict::Forward(Outside), "query {n}");
        let port = Seen::read(&out).source;
        if let Some((at, was_lost)) = last.insert(port, (tier.cx.now, is_lost)) {
            soonest[usize::from(was_lost)] = soonest[usize::from(was_lost)].min(tier.cx.now - at);
        }
        if !is_lost {
            let answer = datagram(RESOLVER, port, &dns(n as u16, true));
            assert_eq!(tier.forwards(Outside, &answer, Tenants).destination, client);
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

fn ntp(id: u16, is_answer: bool) -> Vec<u8> {
    let mut message = vec![0; 48];
    message[0] = if is_answer { 0x24 } else { 0x23 };
    message[if is_answer { 30 } else { 46 }..][..2].copy_from_slice(&id.to_be_bytes());
    message
}

fn echo(id: u16, _: bool) -> Vec<u8> {
    format!("query {id}").into()
}

fn datagram(from: SocketAddrV4, to: SocketAddrV4, data: &[u8]) -> Vec<u8> {
    packet(from, to, Transport::Udp, data)
}

type Message = fn(u16, bool) -> Vec<u8>;

/// A thousand hosts make a thousand lookups a second between them, for 50 s. Gives each one's port, unless it was refused.
fn look_up(tier: &mut Tier, server: SocketAddrV4, message: Message) -> Vec<Option<SocketAddrV4>> {
    let one = |n: u16| {
        tier.wait(MILLISECOND);
        if n.is_multiple_of(1000) {
            tier.expire();
        }
        let client = nth_of_many(TENANT, n.into());
        let (verdict, out) = tier.send(Tenants, &datagram(client, server, &message(n, false)));
        let port = (verdict == Verdict::Forward(Outside)).then(|| Seen::read(&out).source)?;
        assert_eq!(
            tier.forwards(Outside, &datagram(server, port, &message(n, true)), Tenants).destination,
            client
        );
        Some(port)
    };
    (0..50_000).map(one).collect()
}

#[test]
fn a_second_answer_within_the_hold_down_reaches_no_other_client_though_ports_are_short() {
    for (port, message) in [(53, dns as Message), (5353, dns), (123, ntp)] {
        for slots in [Config::default_slots(1), 1] {
            let (mut tier, server) = (Tier::new(&with_defaults(slots)), end([198, 51, 100, 1], port));
            let ports =
                Option::<Vec<_>>::from_iter(look_up(&mut tier, server, message)).expect("none is refused");
            if slots == 1 {
                tier = moved(tier, &with_defaults(1), Duration::ZERO);
            }
            for (n, &port) in (0..).zip(&ports[..40_000]) {
                for late in [datagram(server, port, &message(n, true)), other_udp(server, port)] {
                    let verdict = tier.send(Outside, &late).0;
                    assert_ne!(verdict, Verdict::Forward(Tenants), "a second answer reached another client");
                }
            }
        }
    }
}

/// Sends every lookup's answer a second time. For each that reaches another socket, gives who asked and who got it.
fn second_answers(slots: u32, port: u16, message: Message) -> Vec<[SocketAddrV4; 2]> {
    let (mut tier, server) = (Tier::new(&with_defaults(slots)), end([198, 51, 100, 1], port));
    let all = (0..).zip(look_up(&mut tier, server, message));
    let ports = Vec::from_iter(all.filter_map(|(n, port)| Some((n, port?))));
    assert!(ports.len() >= 39_600, "{} are fewer than 330 a second", ports.len());
    let delivery = |(n, port): (u16, _)| {
        let (verdict, out) = tier.send(Outside, &datagram(server, port, &message(n, true)));
        (verdict == Verdict::Forward(Tenants))
            .then(|| [nth_of_many(TENANT, n.into()), Seen::read(&out).destination])
    };
    ports.into_iter().filter_map(delivery).filter(|[asked, got]| asked != got).collect()
}

fn all_alike(_: u16, _: bool) -> Vec<u8> {
    b"odd".into()
}

#[test]
fn lookups_are_refused_instead_if_their_answers_cannot_be_told_apart() {
    let unrelated: Message = |id, is_answer| if is_answer { b"odd".into() } else { dns(id, false) };
    let fixed_id: Message = |_, is_answer| dns(1, is_answer);
    let no_timestamp: Message = |_, is_answer| ntp(0, is_answer);
    for (port, message) in [(53, unrelated), (53, fixed_id), (123, no_timestamp), (53, echo)] {
        assert_eq!(
            second_answers(Config::default_slots(1), port, message).len(),
            0,
            "a second answer from port {port} was delivered"
        );
    }
}

#[test]
fn a_second_echo_reaches_no_other_host() {
    // In one large slot, digests collide most often.
    for slots in [Config::default_slots(1), 1] {
        let crossed =
            second_answers(slots, 53, all_alike).into_iter().filter(|[asked, got]| asked.ip() != got.ip());
        assert_eq!(crossed.count(), 0, "with {slots} slots");
    }
}

#[test]
fn nor_does_it_reach_a_later_socket_of_the_same_host() {
    assert_eq!(
        second_answers(Config::default_slots(1), 53, all_alike).len(),
        0,
        "a second answer reached another client"
    );
}

#[test]
fn a_flow_on_a_reused_port_gets_the_answers_to_all_its_queries_but_one_with_an_earlier_identifier() {
    let mut tier = Tier::new(&with_defaults(1));
    let ports = look_up(&mut tier, RESOLVER, dns);
    let port = tier.maps(&datagram(TENANT, RESOLVER, &dns(60_000, false)));
    let earlier = ports.iter().position(|&it| it == Some(port)).unwrap() as u16;
    let mut passes = |packet: &[u8]| tier.send(Outside, packet).0 == Verdict::Forward(Tenants);
    let error = |id| {
        let quoted = datagram(port, RESOLVER, &dns(id, false));
        packet(RESOLVER, port, Transport::IcmpError { kind: 3, code: 3 }, &quoted)
    };
    assert_eq!([60_000, earlier].map(|id| passes(&error(id))), [true, false]);

    let ids = [60_000, earlier, 60_001, 60_002, 60_003];
    ids[1..].iter().for_each(|&id| assert_eq!(tier.maps(&datagram(TENANT, RESOLVER, &dns(id, false))), port));
    for id in ids {
        let verdict = tier.send(Outside, &datagram(RESOLVER, port, &dns(id, true))).0;
        assert_eq!(verdict == Verdict::Forward(Tenants), id != earlier, "{id}");
    }
    // The flow is a stream by then, and outlasts the hold-down.
    for _ in 0..3 {
        tier.maps(&datagram(TENANT, RESOLVER, &dns(60_000, false)));
        (0..2)
            .for_each(|_| _ = tier.forwards(Outside, &datagram(RESOLVER, port, &dns(60_000, true)), Tenants));
    }
    for _ in 0..22 {
        tier.wait(SECOND * 5);
        assert_eq!(tier.maps(&datagram(TENANT, RESOLVER, &dns(60_000, false))), port);
    }
    tier.forwards(Outside, &datagram(RESOLVER, port, &dns(earlier, true)), Tenants);
}

#[test]
fn at_any_other_port_a_flow_ends_early_only_if_it_is_nothing_but_dns_and_all_is_answered() {
    // A capital is a query and its small letter the answer. `X` and `x` are not DNS.
    for (dialogue, lasts_s) in [
        ("A", 120),
        ("Aa", 10),
        ("ABba", 10),
        ("ABa", 120),
        ("Ab", 120),
        ("Aaa", 120),
        ("Xx", 120),
        ("AaXx", 120),
        ("AaBbCc", 120),
    ] {
        for is_in_time in [true, false] {
            let (mut tier, mut port) = (Tier::new(&with_defaults(1)), TENANT);
            for turn in dialogue.bytes() {
                let message = if turn.eq_ignore_ascii_case(&b'x') { echo } else { dns };
                let data = message(turn.to_ascii_lowercase().into(), turn.is_ascii_lowercase());
                if turn.is_ascii_uppercase() {
                    port = tier.maps(&datagram(TENANT, SERVER, &data));
                } else {
                    tier.forwards(Outside, &datagram(SERVER, port, &data), Tenants);
                }
                tier = moved(tier, &with_defaults(1), Duration::ZERO);
            }
            tier.wait(SECOND * lasts_s - MILLISECOND * u32::from(is_in_time));
            assert_eq!(tier.delivers(SERVER, &[port]), usize::from(is_in_time), "{dialogue}");
        }
    }
}

#[test]
fn one_address_carries_a_thousand_lookups_a_second_at_any_port() {
    let mut tier = Tier::new(&with_defaults(Config::default_slots(1)));
    for _ in 0..4 {
        assert!(!look_up(&mut tier, SERVER, dns).contains(&None));
    }
}

#[test]
fn after_a_death_a_server_that_goes_on_sending_keeps_no_real_query_out_and_reaches_no_client() {
    for (port, message) in [(53, dns as Message), (123, ntp)] {
        let (mut tier, server) = (Tier::successor(&config(1)), end([198, 51, 100, 1], port));
        for n in 0..20 {
            tier.send(Outside, &other_udp(server, end([203, 0, 113, 1], 1536)));
            tier.wait(SECOND * 4);
            let query = datagram(nth(TENANT, n.into()), server, &message(n, false));
            if n < 2 {
                tier.answers(Tenants, &query, Discard::Quarantine);
                continue;
            }
            let port = tier.maps(&query);
            assert_ne!(tier.send(Outside, &other_udp(server, port)).0, Verdict::Forward(Tenants));
            tier.forwards(Outside, &datagram(server, port, &message(n, true)), Tenants);
        }
    }
}

#[test]
fn other_udp_at_ports_53_and_123_lasts_as_long_as_at_any_port() {
    // The second has the mode of an NTP client, as one packet of a VPN in eight does.
    for (port, data) in [(53, &b"odd"[..]), (123, &[0xA3; 60])] {
        let (mut tier, server) = (Tier::new(&with_defaults(1)), end([198, 51, 100, 1], port));
        let port = tier.maps(&datagram(TENANT, server, data));
        for _ in 0..2 {
            tier.wait(SECOND * 119);
            tier.forwards(Outside, &datagram(server, port, data), Tenants);
        }
    }
}

#[test]
fn a_successor_refuses_it_for_as_long_and_takes_lookups_meanwhile() {
    let mut tier = Tier::successor(&with_defaults(1));
    tier.wait(SECOND * 119);
    tier.answers(Tenants, &other_udp(TENANT, RESOLVER), Discard::Quarantine);
    tier.answers(Outside, &other_udp(CLIENT, DNS), Discard::Quarantine);
    tier.maps(&udp(nth(TENANT, 1), RESOLVER));
    tier.balances(&udp(nth(CLIENT, 1), DNS));
    let sending = end([198, 51, 100, 9], 53);
    tier.send(Outside, &other_udp(sending, end([203, 0, 113, 1], 1536)));
    tier.wait(SECOND * 60);
    tier.maps(&other_udp(TENANT, RESOLVER));
    tier.answers(Tenants, &other_udp(TENANT, sending), Discard::Quarantine);
}

#[test]
fn it_stays_with_a_backend_that_drains() {
    let (mut tier, mut next) = (Tier::new(&with_defaults(1)), with_defaults(1));
    tier.balances(&other_udp(CLIENT, DNS));
    tier.forwards(Backends, &other_udp(BACKEND, CLIENT), Outside);
    next.vips[0].backends = vec![backend(2, 1)];
    tier.configure(&next);
    assert_eq!(tier.balances(&other_udp(CLIENT, DNS)), BACKEND);
}

#[test]
fn a_server_that_streams_after_a_lookup_has_ended_reaches_no_later_client() {
    for server in [RESOLVER, SERVER] {
        let mut tier = Tier::new(&with_defaults(1));
        let ask = |tier: &mut Tier, n| tier.maps(&datagram(nth_of_many(TENANT, n), server, &dns(7, false)));
        let ports = Vec::from_iter((0..500).map(|n| ask(&mut tier, n)));
        ports
            .iter()
            .for_each(|&port| _ = tier.forwards(Outside, &datagram(server, port, &dns(7, true)), Tenants));
        for turn in 1..10 {
            tier.wait(SECOND * 30);
            tier.expire();
            (0..1000).for_each(|n| _ = ask(&mut tier, turn * 1000 + n));
            for &port in &ports {
                assert_ne!(tier.send(Outside, &other_udp(server, port)).0, Verdict::Forward(Tenants));
            }
        }
    }
}

/// How long the flows of a tenant's socket and of a VIP's client can outlast the client's last packet, after this dialogue.
/// Each letter is a second: a query, an answer, or other UDP from the client or from the server.
fn lifetime_after(dialogue: &str) -> Duration {
    let (mut tier, mut port, mut asked_at) = (Tier::new(&with_defaults(1)), TENANT, ferry_wire::Time::ZERO);
    for turn in dialogue.chars() {
        tier.wait(SECOND);
        let data = if "qa".contains(turn) { dns(1, turn == 'a') } else { b"odd".into() };
        if "qX".contains(turn) {
            (port, asked_at) = (tier.maps(&datagram(TENANT, RESOLVER, &data)), tier.cx.now);
            tier.balances(&datagram(CLIENT, DNS, &data));
        } else {
            tier.forwards(Outside, &datagram(RESOLVER, port, &data), Tenants);
            tier.forwards(Backends, &datagram(BACKEND, CLIENT, &data), Outside);
        }
    }
    while tier.counts().0 > 0 {
        tier.wait(SECOND / 10);
        tier.expire();
    }
    tier.cx.now - asked_at
}

#[test]
fn no_flow_that_has_carried_a_query_outlasts_a_successors_quarantine() {
    let mut successor = Tier::successor(&with_defaults(1));
    let mut quarantine = Duration::ZERO;
    while successor.send(Tenants, &udp(TENANT, RESOLVER)).0 != Verdict::Forward(Outside) {
        successor.answers(Outside, &udp(CLIENT, DNS), Discard::Quarantine);
        successor.wait(SECOND / 10);
        quarantine += SECOND / 10;
    }
    for dialogue in ["q", "qa", "qaqaqaq", "qaqaqaqa", "qaaaaaaa", "qx", "qaX", "qXxXxXx", "qXq"] {
        assert_eq!(lifetime_after(dialogue), quarantine, "it was remapped after {dialogue}");
    }
}

#[test]
fn other_udp_at_port_53_carries_no_query_and_becomes_a_lookup_only_by_two_in_a_row() {
    for (side, client, server) in [(Tenants, TENANT, RESOLVER), (Outside, CLIENT, DNS)] {
        let (mut tier, exit) =
            (Tier::new(&with_defaults(1)), if side == Tenants { Outside } else { Backends });
        let passes = |tier: &mut Tier, packet: Vec<u8>| {
            let seen = tier.forwards(side, &packet, exit);
            (seen.source, seen.destination)
        };
        let mapping = passes(&mut tier, other_udp(client, server));
        for _ in 0..2 {
            tier.answers(side, &udp(client, server), Discard::NoFlow);
            tier.wait(SECOND * 119);
            tier = moved(tier, &with_defaults(1), Duration::ZERO);
            assert_eq!(passes(&mut tier, other_udp(client, server)), mapping);
        }
        tier.answers(side, &udp(client, server), Discard::NoFlow);
        assert_eq!(passes(&mut tier, udp(client, server)), mapping);
        tier.wait(SECOND * 10);
        tier.expire();
        assert_eq!(tier.counts(), (0, 0));
    }
}

#[test]
fn it_becomes_one_though_its_server_sends_between_the_two() {
    let mut tier = Tier::new(&with_defaults(1));
    let port = tier.maps(&other_udp(TENANT, RESOLVER));
    tier.answers(Tenants, &udp(TENANT, RESOLVER), Discard::NoFlow);
    tier.forwards(Outside, &other_udp(RESOLVER, port), Tenants);
    assert_eq!(tier.maps(&udp(TENANT, RESOLVER)), port);
}

/// Each has an opcode with the key's number, a peer's number, a counter, and then a tag, of which any byte may be zero.
#[test]
fn openvpns_data_at_port_123_is_never_taken_for_a_query() {
    for key in 0..8 {
        let (mut tier, server) = (Tier::new(&with_defaults(1)), end([198, 51, 100, 1], 123));
        let data = |counter| {
            datagram(TENANT, server, &[&[0x48 | key, 0, 0, 0, 0, 0, 0, counter], &[0; 92][..]].concat())
        };
        let port = tier.maps(&data(0));
        for counter in 1..4 {
            assert_eq!(tier.maps(&data(counter)), port);
            tier.wait(SECOND * 119);
        }
    }
}

/// The dead owner had a tunnel from the same socket.
#[test]
fn a_lookup_takes_no_other_udp_past_that_ones_quarantine() {
    for (silence_s, passes) in [(119, false), (120, true)] {
        let mut successor = Tier::successor(&with_defaults(1));
        successor.wait(SECOND * silence_s);
        for (side, client, server) in [(Tenants, TENANT, RESOLVER), (Outside, CLIENT, DNS)] {
            let exit @ Verdict::Forward(_) = successor.send(side, &udp(client, server)).0 else { panic!() };
            let expected = if passes { exit } else { Verdict::Reply(side, Discard::Quarantine) };
            assert_eq!(successor.send(side, &other_udp(client, server)).0, expected);
        }
    }
}

/// Its lookups last for up to two minutes.
#[test]
fn a_successor_allows_for_the_lookups_of_format_8_until_the_table_says_that_they_have_ended() {
    let config = with_defaults(1);
    let mut table = table_after(8, &[&config]);
    table.slots[0].epoch = RoutingTable::FIRST_EPOCH;
    let refuses_for_two_minutes = |table: &RoutingTable| {
        let start = Start::Inherited { deaths: 1, longest: table.longest, order_unused_for: Duration::MAX };
        let mut successor = Tier::following(start, table);
        successor.wait(SECOND * 120 - MILLISECOND);
        successor.answers(Tenants, &udp(TENANT, RESOLVER), Discard::Quarantine);
        successor.answers(Outside, &udp(CLIENT, DNS), Discard::Quarantine);
        successor.wait(MILLISECOND);
        successor.maps(&udp(TENANT, RESOLVER));
    };
    table.apply(&Change::Finalized { format: 9 });
    refuses_for_two_minutes(&table);
    table.apply(&Change::TimeoutsFell);
    assert_eq!(table.longest.dns_ntp, SECOND * 10);
}

/// A worker of format 8 gives a busy socket's flow the timeout of other UDP.
#[test]
fn a_lookup_that_had_a_longer_timeout_loses_it_with_its_next_query() {
    let mut long = with_defaults(1);
    long.timeouts.dns_ntp = long.timeouts.udp;
    let mut tier = Tier::new(&long);
    let port = tier.maps(&udp(TENANT, RESOLVER));
    let mut tier = moved(tier, &with_defaults(1), Duration::ZERO);
    tier.wait(SECOND * 119);
    assert_eq!(tier.maps(&udp(TENANT, RESOLVER)), port);
    tier.wait(SECOND * 10);
    tier.answers(Outside, &udp(RESOLVER, port), Discard::NoFlow);
}

const OTHER_DNS: SocketAddrV4 = end([192, 0, 2, 2], 53);

/// They share their only backend.
fn two_dns_vips(slots: u32) -> Config {
    let mut config = with_defaults(slots);
    config.vips[1].address = OTHER_DNS.into();
    config.vips[1].backends = vec![backend(1, 1)];
    config
}

/// A tier in which the client's lookup at `DNS` ended 4 s ago.
fn after_a_lookup(config: &Config) -> Tier {
    let mut tier = Tier::new(config);
    tier.balances(&udp(CLIENT, DNS));
    tier.forwards(Backends, &datagram(BACKEND, CLIENT, &dns(1, true)), Outside);
    tier.wait(SECOND * 14);
    tier.expire();
    tier
}

/// The client's port asks `OTHER_DNS`, and then the backend answers the earlier lookup again.
fn passes_the_old_answer(mut tier: Tier) -> bool {
    tier.balances(&datagram(CLIENT, OTHER_DNS, &dns(2, false)));
    let (verdict, out) = tier.send(Backends, &datagram(BACKEND, CLIENT, &dns(1, true)));
    verdict == Verdict::Forward(Outside) && Seen::read(&out).source == OTHER_DNS
}

#[test]
fn two_dns_vips_that_share_a_backend_take_every_hairpinned_lookup() {
    let refused = |config: &Config| {
        let (mut tier, mut refused) = (Tier::new(config), 0);
        for n in 0..24_000 {
            tier.wait(SECOND / 400);
            if n % 400 == 0 {
                tier.expire();
            }
            let query = datagram(nth(TENANT, n), [DNS, OTHER_DNS][n as usize % 2], &dns(n as u16, false));
            let query = tier.forwards(Tenants, &query, Outside);
            let (verdict, out) = tier.send(Outside, &query.bytes);
            if matches!(
                verdict,
                Verdict::Reply(_, Discard::BackendClash) | Verdict::Discard(Discard::BackendClash)
            ) {
                refused += 1;
                continue;
            }
            let seen = Seen::read(&out);
            let answer = datagram(seen.destination, seen.source, &dns(n as u16, true));
            let answer = tier.forwards(Backends, &answer, Outside);
            tier.forwards(Outside, &answer.bytes, Tenants);
        }
        refused
    };
    let mut apart = two_dns_vips(512);
    apart.vips[1].backends = vec![backend(2, 1)];
    assert_eq!(refused(&apart), 0);
    assert_eq!(refused(&two_dns_vips(512)), 0, "hairpinned lookups were refused");
}

#[test]
fn a_successor_takes_notify_update_and_chaos_as_soon_as_plain_queries() {
    let changed = |at: usize, byte| {
        let mut message = dns(1, false);
        message[at] = byte;
        message
    };
    let (notify, update, chaos) = (changed(2, 4 << 3), changed(2, 5 << 3), changed(26, 3));
    let passing = |mut tier: Tier| {
        tier.wait(SECOND * 15);
        tier.maps(&udp(TENANT, RESOLVER));
        let packets =
            (0..).zip([&notify, &update, &chaos]).map(|(n, it)| datagram(nth(TENANT, n), RESOLVER, it));
        packets.filter(|it| tier.send(Tenants, it).0 == Verdict::Forward(Outside)).count()
    };
    assert_eq!(passing(Tier::new(&with_defaults(1))), 3);
    assert_eq!(passing(Tier::successor(&with_defaults(1))), 3, "real DNS was refused");
}

#[test]
fn so_it_does_the_other_exchanges_of_dns_and_they_end_as_soon() {
    let header = |flags, additional| vec![0, 1, flags, 0, 0, 0, 0, 0, 0, 0, 0, additional];
    let cookie =
        |flags| [&header(flags, 1)[..], &[0, 0, 41, 4, 0, 0, 0, 0, 0, 0, 12, 0, 10, 0, 8], &[7; 8]].concat();
    let update = [&[0, 1, 5 << 3], &dns(1, false)[3..]].concat();
    for (query, answer) in [(update, header(0x80 | 5 << 3, 0)), (cookie(0), cookie(0x80))] {
        let (mut tier, server) = (Tier::successor(&with_defaults(1)), RESOLVER);
        tier.wait(SECOND * 15);
        let port = tier.maps(&datagram(TENANT, server, &query));
        tier.forwards(Outside, &datagram(server, port, &answer), Tenants);
        tier.wait(SECOND * 10);
        tier.expire();
        assert_eq!(tier.counts().0, 0);
    }
}

#[test]
fn a_late_answer_does_not_pass_in_another_vips_flow_after_a_failover() {
    assert!(!passes_the_old_answer(after_a_lookup(&two_dns_vips(16))));
    let mut successor = Tier::successor(&two_dns_vips(16));
    successor.wait(SECOND * 120);
    assert!(!passes_the_old_answer(successor), "an old answer passed in another VIP's flow");
}

#[test]
fn a_late_answer_does_not_pass_in_the_flow_of_a_vip_that_was_added_since() {
    let mut before = two_dns_vips(16);
    before.vips.truncate(1);
    let mut tier = after_a_lookup(&before);
    tier.follow(&[&before, &two_dns_vips(16)]);
    assert!(!passes_the_old_answer(tier), "an old answer passed in the new VIP's flow");
}

/// A tenant, as a VIP sees it.
const HAIRPINNED: SocketAddrV4 = end([203, 0, 113, 1], 40_000);

/// Gives the client that the backend sees, unless the lookup is refused.
fn ask(tier: &mut Tier, vip: SocketAddrV4, id: u16) -> Option<SocketAddrV4> {
    let (verdict, out) = tier.send(Outside, &datagram(HAIRPINNED, vip, &dns(id, false)));
    (verdict == Verdict::Forward(Backends)).then(|| Seen::read(&out).source)
}

fn backend_passes(tier: &mut Tier, data: &[u8]) -> bool {
    tier.send(Backends, &datagram(BACKEND, HAIRPINNED, data)).0 == Verdict::Forward(Outside)
}

#[test]
fn a_public_port_that_asks_two_vips_in_turn_gets_nothing_of_the_other_ones() {
    for is_swept in [false, true] {
        let (mut alone, both) = (two_dns_vips(1), two_dns_vips(1));
        alone.vips.truncate(1);
        let mut tier = Tier::new(&alone);
        for (id, vip) in (1..).zip([DNS, OTHER_DNS, DNS]) {
            assert_eq!(ask(&mut tier, vip, id), Some(HAIRPINNED));
            assert!(!backend_passes(&mut tier, &dns(id - 1, true)));
            assert!(backend_passes(&mut tier, &dns(id, true)));
            tier.wait(SECOND * 14);
            if is_swept {
                tier.expire();
            }
            tier = moved(tier, &both, Duration::ZERO);
        }
        // A flow that has more queries than a record can hold still gets neither an earlier answer, nor a stream.
        (10..20).for_each(|id| assert_eq!(ask(&mut tier, DNS, id), Some(HAIRPINNED)));
        assert!((10..20).all(|id| backend_passes(&mut tier, &dns(id, true))));
        assert!(!backend_passes(&mut tier, &dns(2, true)) && !backend_passes(&mut tier, b"odd"));
    }
}

#[test]
fn nor_does_it_with_the_same_identifier_after_the_backend_has_changed_its_vip() {
    let [mut before, mut after] = [two_dns_vips(1), two_dns_vips(1)];
    before.vips.remove(1);
    after.vips.remove(0);
    let mut tier = Tier::new(&before);
    ask(&mut tier, DNS, 1);
    tier.wait(SECOND * 40);
    tier.expire();
    tier.follow(&[&before, &after]);
    assert!(ask(&mut tier, OTHER_DNS, 1).is_some());
    assert!(!backend_passes(&mut tier, &dns(1, true)));
}

/// The balancer's slot may have lost its notes, and then only the port keeps lookups with one identifier apart.
#[test]
fn a_port_that_has_asked_one_vip_does_not_ask_another_while_there_are_others_though_its_owner_has_died() {
    let config = two_dns_vips(16);
    let ports = |tier: &mut Tier, vip| {
        tier.wait(SECOND * 40);
        tier.expire();
        BTreeSet::from_iter((0..2000).map(|n| tier.maps(&udp(nth_of_many(TENANT, n), vip))))
    };
    let mut owner = Tier::new(&config);
    let old = ports(&mut owner, DNS);
    for mut tier in [owner, Tier::nth_successor(1, &config)] {
        assert_eq!(ports(&mut tier, OTHER_DNS).intersection(&old).count(), 0);
    }
}

#[test]
fn backends_that_have_one_address_in_two_networks_share_no_note_of_a_lookup() {
    let mut config = two_dns_vips(1);
    config.vips[1].tenant = Some("default".into());
    let mut tier = Tier::new(&config);
    ask(&mut tier, DNS, 1);
    tier.wait(SECOND * 40);
    tier.expire();
    assert_eq!(tier.forwards(Outside, &udp(HAIRPINNED, OTHER_DNS), Tenants).source, HAIRPINNED);
}

/// Takes a tenant's query through the NAT and the balancer. Gives the client that the backend sees, unless it is refused.
fn hairpin(nat: &mut Tier, balancer: &mut Tier, query: &[u8]) -> Option<SocketAddrV4> {
    let (Verdict::Forward(_), query) = nat.send(Tenants, query) else { return None };
    let (Verdict::Forward(_), query) = balancer.send(Outside, &query) else { return None };
    Some(Seen::read(&query).source)
}

/// The way back. Gives the socket that the answer reaches.
fn answer_reaches(nat: &mut Tier, balancer: &mut Tier, port: SocketAddrV4, id: u16) -> Option<SocketAddrV4> {
    let answer = datagram(BACKEND, port, &dns(id, true));
    let (Verdict::Forward(_), answer) = balancer.send(Backends, &answer) else { return None };
    let (Verdict::Forward(_), answer) = nat.send(Outside, &answer) else { return None };
    Some(Seen::read(&answer).destination)
}

/// Lookups with identifier 1 use up the ports, and the balancer's instance dies. Then others ask the second VIP.
#[test]
fn nor_does_a_late_answer_reach_another_tenants_lookup_that_has_its_identifier() {
    for (first, ids) in [(53, &[1][..]), (53, &[2, 1]), (53, &[2, 3, 4, 5]), (5353, &[1])] {
        let (mut config, first) = (two_dns_vips(16), SocketAddrV4::new(*DNS.ip(), first));
        config.vips[0].address = first.into();
        let (nat, dead) = (&mut Tier::new(&config), &mut Tier::new(&config));
        let query = |n, vip, id| datagram(nth_of_many(TENANT, n), vip, &dns(id, false));
        let old = Vec::from_iter((0..45_000).filter_map(|n| {
            hairpin(nat, dead, &query(n, first, 1)).filter(|&it| answer_reaches(nat, dead, it, 1).is_some())
        }));
        let successor = &mut Tier::successor(&config);
        // The balancer would refuse these lookups for the hold-down. This is about the NAT, which keeps them apart by itself.
        for (tier, wait_s) in [(&mut *nat, 14), (successor, 120)] {
            tier.wait(SECOND * wait_s);
            tier.expire();
        }
        let mut answered = 0;
        for n in 50_000..51_000 {
            let ports =
                Vec::from_iter(ids.iter().map(|&id| hairpin(nat, successor, &query(n, OTHER_DNS, id))));
            answered += ports[0].and_then(|port| answer_reaches(nat, successor, port, ids[0])).iter().count();
        }
        let crossed = old.iter().filter_map(|&port| answer_reaches(nat, successor, port, 1)).count();
        assert_eq!(crossed, 0, "late answers of {first} reached lookups with {ids:?}");
        assert!(
            ids[0] == 1 || answered == 1000,
            "only {answered} lookups with a new identifier were answered"
        );
    }
}

#[test]
fn an_association_of_ntp_peers_lasts_as_long_as_other_udp_and_is_not_remapped_by_a_failover() {
    let in_mode = |mode: u8| [&[0x20 | mode], &ntp(1, mode == 2)[1..]].concat();
    let (mut tier, peer) = (Tier::new(&with_defaults(1)), end([198, 51, 100, 1], 123));
    let port = tier.maps(&datagram(TENANT, peer, &in_mode(1)));
    for _ in 0..2 {
        tier.forwards(Outside, &datagram(peer, port, &in_mode(2)), Tenants);
        tier.wait(SECOND * 64);
    }
    let mut successor = Tier::successor(&with_defaults(1));
    successor.wait(SECOND * 64);
    successor.answers(Tenants, &datagram(TENANT, peer, &in_mode(1)), Discard::Quarantine);
}

#[test]
fn an_ntp_vip_passes_an_answer_that_repeats_either_timestamp_of_its_query() {
    let (mut config, vip) = (with_defaults(1), end([192, 0, 2, 1], 123));
    config.vips[0].address = vip.into();
    let mut query = ntp(1, false);
    query[39] = 2;
    for (origin, passes) in [(1, true), (2, true), (3, false)] {
        let mut tier = Tier::new(&config);
        tier.balances(&datagram(HAIRPINNED, vip, &query));
        assert_eq!(backend_passes(&mut tier, &ntp(origin, true)), passes, "{origin}");
    }
}

#[test]
fn a_trace_of_an_open_flow_at_port_53_or_123_gives_its_mapping_though_it_is_no_lookup() {
    for port in [53, 123] {
        let (mut tier, server) = (Tier::new(&with_defaults(1)), SocketAddrV4::new(*SERVER.ip(), port));
        let public = tier.maps(&datagram(TENANT, server, b"a tunnel"));
        let probe = if port == 53 {
            datagram(TENANT, server, &dns(1, false))
        } else {
            datagram(TENANT, server, &ntp(1, false))
        };
        let lookup = tier.cx.policy.classify(Tenants, &probe).unwrap();
        let (verdict, mapping) = tier.slots[0].trace(&lookup, &probe, &mut tier.cx);
        assert_eq!(verdict, Verdict::Forward(Outside));
        assert_eq!(mapping.map(|(it, _)| (it.source, it.is_new)), Some((public.into(), false)));
    }
}

#[test]
fn a_lookup_whose_query_leaves_late_waits_for_its_answer_from_then() {
    for (translated_at, is_renewed) in [(0, true), (3, false)] {
        let mut tier = Tier::new(&with_defaults(1));
        let began = tier.cx.now;
        let public = tier.maps(&datagram(TENANT, DNS, &dns(7, false)));
        tier.cx.now = began + SECOND * 135;
        tier.slots[0].renew_for_late_sends(
            &(began + SECOND * translated_at..=began + SECOND * 5),
            tier.cx.now,
            &tier.cx.policy,
        );
        tier.cx.now = tier.cx.now + SECOND * 9;
        let (verdict, _) =
            process(&mut tier.slots[0], &mut tier.cx, Outside, &datagram(DNS, public, &dns(7, true)));
        assert_eq!(verdict == Verdict::Forward(Tenants), is_renewed);
    }
}
