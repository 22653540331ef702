//! Ports that serve the same server again before their hold-down has ended, because their connections closed cleanly.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{Outside, Tenants};
use ferry_wire::config::Timeouts;

use crate::moving::moved;
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
const SERVERS_FIRST: u32 = 7000;
const GIB: u32 = 1 << 30;

/// Slot 0 has 125 ports, which are too few to be rationed.
fn small() -> Config {
    Config { timeouts: Timeouts::default(), ..config(512) }
}

/// Those whose connections to the server lie in slot 0.
fn clients(tier: &Tier) -> impl Iterator<Item = SocketAddrV4> + use<> {
    let policy = tier.cx.policy.clone();
    let is_there =
        move |&it: &SocketAddrV4| policy.steer(Tenants, &tcp(it, SERVER, SYN, 0, 0)).unwrap().0 == 0;
    (0..).map(|n| nth_of_many(TENANT, n)).filter(is_there)
}

fn connect(tier: &mut Tier, client: SocketAddrV4, first: u32) -> Option<SocketAddrV4> {
    let (verdict, syn) = tier.send(Tenants, &tcp(client, SERVER, SYN, first, 0));
    let port = (verdict != Verdict::Reply(Tenants, Discard::PortsFull)).then(|| Seen::read(&syn).source)?;
    tier.forwards(Outside, &tcp(SERVER, port, SYN_ACK, SERVERS_FIRST, first.wrapping_add(1)), Tenants);
    assert_eq!(tier.maps(&tcp(client, SERVER, ACK, first.wrapping_add(1), SERVERS_FIRST + 1)), port);
    Some(port)
}

fn close(tier: &mut Tier, client: SocketAddrV4, port: SocketAddrV4, first: u32) {
    tier.maps(&tcp(client, SERVER, FIN_ACK, first.wrapping_add(1), SERVERS_FIRST + 1));
    tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, SERVERS_FIRST + 1, first.wrapping_add(2)), Tenants);
    tier.maps(&tcp(client, SERVER, ACK, first.wrapping_add(2), SERVERS_FIRST + 2));
}

fn server_closes(tier: &mut Tier, client: SocketAddrV4, port: SocketAddrV4, first: u32) {
    tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, SERVERS_FIRST + 1, first + 1), Tenants);
    tier.maps(&tcp(client, SERVER, FIN_ACK, first + 1, SERVERS_FIRST + 2));
    tier.forwards(Outside, &tcp(SERVER, port, ACK, SERVERS_FIRST + 2, first + 2), Tenants);
}

/// The client's FIN passes first, but the server's was already on its way.
fn both_close(tier: &mut Tier, client: SocketAddrV4, port: SocketAddrV4, first: u32) {
    tier.maps(&tcp(client, SERVER, FIN_ACK, first + 1, SERVERS_FIRST + 1));
    tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, SERVERS_FIRST + 1, first + 1), Tenants);
    tier.forwards(Outside, &tcp(SERVER, port, ACK, SERVERS_FIRST + 2, first + 2), Tenants);
    tier.maps(&tcp(client, SERVER, ACK, first + 2, SERVERS_FIRST + 2));
}

fn reset(tier: &mut Tier, client: SocketAddrV4, _: SocketAddrV4, first: u32) {
    tier.maps(&tcp(client, SERVER, RST, first.wrapping_add(1), 0));
}

type End = fn(&mut Tier, SocketAddrV4, SocketAddrV4, u32);

/// Every port of slot 0 has had a connection from the number 0, a tenth of a second apart, and has then been moved.
fn worn_out(end: End) -> (Tier, impl Iterator<Item = SocketAddrV4>, Vec<SocketAddrV4>) {
    let mut tier = Tier::new(&small());
    let (mut clients, mut ports) = (clients(&tier), Vec::new());
    for client in clients.by_ref().take(125) {
        ports.extend(connect(&mut tier, client, 0));
        end(&mut tier, client, *ports.last().unwrap(), 0);
        tier.wait(SECOND / 10);
    }
    assert_eq!(ports.len(), 125);
    tier.wait(SECOND * 2);
    tier.expire();
    (moved(tier, &small(), Duration::ZERO), clients, ports)
}

#[test]
fn a_syn_takes_a_long_rested_port_only_if_it_is_well_ahead_of_the_last_connection() {
    let (mut tier, mut clients, ports) = worn_out(close);
    for first in [0, 1 << 27, 2 * GIB, 3 * GIB, u32::MAX] {
        assert_eq!(connect(&mut tier, clients.next().unwrap(), first), None, "{first}");
    }
    for first in [1 << 28, GIB, 2 * GIB - 1] {
        let port = connect(&mut tier, clients.next().unwrap(), first).unwrap();
        // Those of the first three eighths have no note.
        assert!((46..64).contains(&ports.iter().position(|&it| it == port).unwrap()));
    }
}

#[test]
fn no_port_is_taken_early_after_a_reset_or_by_udp() {
    let (mut tier, mut clients, _) = worn_out(reset);
    assert_eq!(connect(&mut tier, clients.next().unwrap(), GIB), None);

    let (mut tier, ..) = worn_out(close);
    let datagram = (0..)
        .map(|n| udp(nth(TENANT, n), SERVER))
        .find(|it| tier.cx.policy.steer(Tenants, it).unwrap().0 == 0);
    tier.answers(Tenants, &datagram.unwrap(), Discard::PortsFull);
}

/// What a server does with a SYN in TIME-WAIT is its own affair, and the client might hang.
#[test]
fn nor_where_the_server_may_be_in_time_wait() {
    for end in [server_closes, both_close] {
        let (mut tier, mut clients, _) = worn_out(end);
        assert_eq!(connect(&mut tier, clients.next().unwrap(), GIB), None);
    }
}

/// Its own FIN was lost before it came here, so it closed first unseen. And it ignores resets.
#[test]
fn a_syn_that_finds_its_server_in_time_wait_all_the_same_gets_another_port_or_a_refusal() {
    let (mut tier, mut clients, _) = worn_out(close);
    let (syn, mut tried) = (tcp(clients.next().unwrap(), SERVER, SYN, GIB, 0), Vec::new());
    while let (Verdict::Forward(Outside), sent) = tier.send(Tenants, &syn) {
        let port = Seen::read(&sent).source;
        assert!(!tried.contains(&port), "the client would hang on {port}");
        tried.push(port);
        tier.answers(Outside, &tcp(SERVER, port, ACK, SERVERS_FIRST + 2, 2), Discard::OldConnection).reset();
        assert_eq!(tier.notices().len(), 1, "the client must wait for its timer");
    }
    assert!(!tried.is_empty());
    tier.answers(Tenants, &syn, Discard::PortsFull).reset();
}

/// SYNs that no port suits cost three searches each, and soon use up the worker's.
#[test]
fn a_worker_makes_only_so_many_searches_a_second() {
    let (mut tier, mut clients, _) = worn_out(close);
    for client in clients.by_ref().take(700) {
        assert_eq!(connect(&mut tier, client, 0), None);
    }
    assert_eq!(connect(&mut tier, clients.next().unwrap(), GIB), None);
    tier.wait(MILLISECOND * 2);
    assert!(connect(&mut tier, clients.next().unwrap(), GIB).is_some());
}

#[test]
fn a_clean_close_does_not_hide_an_earlier_reset_between_the_same_two_ends() {
    let (mut tier, mut clients, _) = worn_out(|tier, client, port, first| {
        reset(tier, client, port, first);
        tier.wait(MILLISECOND * 5);
        assert_eq!(connect(tier, client, 3 * GIB), Some(port));
        close(tier, client, port, 3 * GIB);
    });
    assert_eq!(connect(&mut tier, clients.next().unwrap(), 0), None);
}

/// The new server begins from the old one's number, so that only the client's numbers tell the two apart.
#[test]
fn no_late_segment_of_the_last_connection_reaches_the_next_client_in_any_phase() {
    let (mut tier, mut clients, _) = worn_out(close);
    let client = clients.next().unwrap();
    let port = tier.maps(&tcp(client, SERVER, SYN, GIB, 0));
    let servers = SERVERS_FIRST + 100;
    let steps = [
        (Outside, tcp(SERVER, port, SYN_ACK, servers, GIB + 1)),
        (Tenants, tcp(client, SERVER, ACK, GIB + 1, servers + 1)),
        (Outside, tcp(SERVER, port, FIN_ACK, servers + 1, GIB + 1)),
        (Tenants, tcp(client, SERVER, FIN_ACK, GIB + 1, servers + 2)),
        (Outside, tcp(SERVER, port, ACK, servers + 2, GIB + 2)),
        (Outside, tcp(SERVER, port, RST, servers + 2, 0)),
    ];
    for (side, step) in steps {
        for flags in [SYN, SYN_ACK, ACK, FIN_ACK, RST, RST_ACK] {
            for (sequence, acknowledgement) in [(0, 1), (1, 1), (2, 2)] {
                let late = tcp(SERVER, port, flags, SERVERS_FIRST + sequence, acknowledgement);
                assert_ne!(tier.send(Outside, &late).0, Verdict::Forward(Tenants), "{flags:?}");
            }
        }
        assert!(matches!(tier.send(side, &step).0, Verdict::Forward(_)));
        tier = moved(tier, &small(), Duration::ZERO);
    }
}

#[test]
fn a_client_that_opens_again_from_another_number_does_not_keep_a_port_that_it_took_early() {
    let (mut tier, mut clients, _) = worn_out(close);
    let client = clients.next().unwrap();
    let port = connect(&mut tier, client, GIB).unwrap();
    close(&mut tier, client, port, GIB);
    assert_eq!(connect(&mut tier, client, 0), None);
    assert!(connect(&mut tier, client, GIB + 100).is_some_and(|it| it != port));
}

/// Without early reuse a port serves the server once in two minutes, which is a quarter of this rate.
#[test]
fn a_thousand_connections_a_second_to_one_server_from_half_an_address_are_not_refused() {
    let config = Config { slots: 2, ..small() };
    let (mut tier, mut closed) = (Tier::new(&config), BTreeMap::<_, Vec<(u32, u32)>>::new());
    for (n, client) in (0..150_000_u32).zip(clients(&tier)) {
        let first = n.wrapping_mul(0x9E37_79B9).rotate_left(13).wrapping_mul(0x85EB_CA6B);
        let port = connect(&mut tier, client, first).unwrap_or_else(|| panic!("number {n} is refused"));
        close(&mut tier, client, port, first);
        let earlier = closed.entry(port).or_default();
        earlier.retain(|&(at, _)| n - at < 120_000);
        assert!(
            earlier
                .iter()
                .all(|&(_, old)| first.wrapping_sub(old) > 1 << 26 && old.wrapping_sub(first) > 1 << 28)
        );
        assert!(earlier.last().is_none_or(|&(at, old)| n - at >= 2000 && first.wrapping_sub(old) < 2 * GIB));
        earlier.push((n, first));
        tier.wait(MILLISECOND);
        if n % 500 == 0 {
            tier.expire();
        }
    }
}

/// The first connection, from GIB, is left half open, reset with data in flight, or without its last ACK. A second takes its record over.
#[test]
fn a_clean_close_does_not_hide_a_connection_that_it_took_over() {
    for ending in 0..3 {
        let mut tier = Tier::new(&small());
        let mut clients = clients(&tier);
        for client in clients.by_ref().take(125) {
            let port = tier.maps(&tcp(client, SERVER, SYN, GIB, 0));
            tier.forwards(Outside, &tcp(SERVER, port, SYN_ACK, SERVERS_FIRST, GIB + 1), Tenants);
            if ending > 0 {
                tier.maps(&packet(client, SERVER, segment(ACK, GIB + 1, SERVERS_FIRST + 1), b"x"));
            }
            if ending == 1 {
                tier.maps(&tcp(client, SERVER, RST, GIB + 2, 0));
            } else if ending == 2 {
                tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, SERVERS_FIRST + 1, GIB + 2), Tenants);
                tier.maps(&tcp(client, SERVER, FIN_ACK, GIB + 2, SERVERS_FIRST + 2));
            }
            assert_eq!(connect(&mut tier, client, 0), Some(port));
            close(&mut tier, client, port, 0);
        }
        tier.wait(SECOND * 3);
        tier.expire();
        assert_eq!(tier.counts(), (0, 0));
        assert_eq!(connect(&mut tier, clients.next().unwrap(), GIB + 1_000_000), None, "{ending}");
    }
}
