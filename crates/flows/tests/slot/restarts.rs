//! A new TCP connection from a port whose last one still has a record.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::Config;
use ferry_wire::Side::{self, Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;

use crate::moving::moved;
use crate::tier::*;

const SECOND: Duration = Duration::from_secs(1);
/// The first number of a client's new connection.
const NEW: u32 = 1 << 30;

/// A handshake from these first numbers.
fn connect(tier: &mut Tier, client: u32, server: u32) -> SocketAddrV4 {
    let port = tier.maps(&tcp(TENANT, SERVER, SYN, client, 0));
    tier.forwards(Outside, &tcp(SERVER, port, SYN_ACK, server, client + 1), Tenants);
    assert_eq!(tier.maps(&tcp(TENANT, SERVER, ACK, client + 1, server + 1)), port);
    port
}

/// A connection that ends with data and then a reset, which leaves its record for `tcp_transitory`.
fn connect_and_abort(tier: &mut Tier, client: u32, server: u32) -> SocketAddrV4 {
    let port = connect(tier, client, server);
    tier.maps(&packet(TENANT, SERVER, segment(ACK, client + 1, server + 1), b"bye"));
    tier.maps(&tcp(TENANT, SERVER, RST_ACK, client + 4, server + 1));
    port
}

/// The number that the sender of this packet is challenged to reset, if it has forgotten the old connection.
#[track_caller]
fn challenged(tier: &mut Tier, side: Side, packet: &[u8]) -> u32 {
    let challenge = tier.answers(side, packet, Discard::OldConnection).transport.tcp().unwrap();
    assert!(challenge.ack && !challenge.rst && !challenge.syn);
    challenge.acknowledgment_number
}

/// Linux takes both first numbers from a clock that wraps in 275 s, so they fall behind the old ones together.
#[test]
fn a_connection_whose_numbers_are_a_little_behind_the_last_one_on_its_port_is_followed() {
    let (mut tier, old, new) = (Tier::new(&config(1)), 20_000_000, 12_000_000);
    connect_and_abort(&mut tier, old, old);
    tier.wait(SECOND * 200);

    let port = connect(&mut tier, new, new);
    for sent in 1..=600 {
        tier.wait(SECOND);
        let data = packet(TENANT, SERVER, segment(ACK, new + sent, new + 1), b"x");
        assert_eq!(tier.maps(&data), port);
        tier.forwards(Outside, &tcp(SERVER, port, ACK, new + 1, new + sent + 1), Tenants);
    }
}

/// The same beginning, and then an upload that runs past the old numbers.
#[test]
fn nor_is_such_a_connection_stalled() {
    let (mut tier, old, new) = (Tier::new(&config(1)), 20_000_000, 19_000_000);
    connect_and_abort(&mut tier, old, old);

    let port = connect(&mut tier, new, new);
    for sent in (new + 1..new + 2_000_000).step_by(1000) {
        let data = packet(TENANT, SERVER, segment(ACK, sent, new + 1), &[0; 1000]);
        assert_eq!(tier.maps(&data), port);
        tier.forwards(Outside, &tcp(SERVER, port, ACK, new + 1, sent + 1000), Tenants);
    }
}

/// The stray is a late answer to another client, which had this public port under a dead owner.
#[test]
fn no_stray_answer_passes_for_that_to_a_new_syn() {
    for (is_successor, is_aborted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut tier = if is_successor { Tier::successor(&config(1)) } else { Tier::new(&config(1)) };
        let port = if is_aborted {
            connect_and_abort(&mut tier, 1000, 5000)
        } else {
            connect(&mut tier, 1000, 5000)
        };
        tier.maps(&tcp(TENANT, SERVER, SYN, NEW, 0));
        for wrong in (0..32).map(|bit| (NEW + 1) ^ 1 << bit) {
            for flags in [SYN_ACK, RST_ACK] {
                tier.discards(Outside, &tcp(SERVER, port, flags, 1 << 29, wrong), Discard::TcpWindow);
            }
        }
        let answer = tcp(SERVER, port, SYN_ACK, 1 << 29, NEW + 1);
        if is_aborted {
            tier.forwards(Outside, &answer, Tenants);
        } else {
            assert_eq!(challenged(&mut tier, Outside, &answer), 5001);
        }
    }
}

/// With TCP Fast Open the SYN has data, its copy has none, and the server may have taken either.
#[test]
fn the_answer_to_a_new_syn_may_acknowledge_its_data_or_not() {
    for taken in [0, 100] {
        let mut tier = Tier::new(&config(1));
        let port = connect_and_abort(&mut tier, 1000, 5000);
        tier.maps(&packet(TENANT, SERVER, segment(SYN, NEW, 0), &[0; 100]));
        tier.maps(&tcp(TENANT, SERVER, SYN, NEW, 0));
        tier.forwards(Outside, &tcp(SERVER, port, SYN_ACK, 1 << 29, NEW + 1 + taken), Tenants);
        tier.maps(&tcp(TENANT, SERVER, ACK, NEW + 1 + taken, (1 << 29) + 1));
    }
}

/// The forger knows every number but the connection's own, whose client may have sent data or a FIN.
#[test]
fn a_handshake_that_is_forged_from_both_sides_does_not_end_a_connection() {
    for (flags, sent) in [(ACK, &b""[..]), (ACK, b"x"), (FIN_ACK, b"")] {
        let mut tier = Tier::new(&config(1));
        let port = connect(&mut tier, 1000, 5000);
        let last = packet(TENANT, SERVER, segment(flags, 1001, 5001), sent);
        tier.maps(&last);
        for first in [NEW, NEW, NEW, 2 * NEW, 3 * NEW] {
            tier.send(Tenants, &tcp(TENANT, SERVER, SYN, first, 0));
            tier.send(Outside, &tcp(SERVER, port, SYN_ACK, 1 << 29, first + 1));
            for flags in [ACK, RST_ACK] {
                tier.send(Tenants, &tcp(TENANT, SERVER, flags, first + 1, (1 << 29) + 1));
                tier.send(Outside, &tcp(SERVER, port, flags, (1 << 29) + 1, first + 1));
            }
        }
        tier.wait(Timeouts::default().tcp_established - SECOND);
        tier.forwards(Outside, &tcp(SERVER, port, ACK, 5001, 1001), Tenants);
        assert_eq!(tier.maps(&last), port);
    }
}

/// Thousands of resets would hit a download's data in flight. And a reset is forgotten once the client speaks again.
#[test]
fn nor_does_it_after_a_guessed_reset() {
    for (guess, speaks) in [(5500, false), (6001, true)] {
        let mut tier = Tier::new(&config(1));
        let port = connect(&mut tier, 1000, 5000);
        tier.forwards(Outside, &packet(SERVER, port, segment(ACK, 5001, 1001), &[0; 1000]), Tenants);
        tier.forwards(Outside, &tcp(SERVER, port, RST, guess, 0), Tenants);
        if speaks {
            tier.maps(&tcp(TENANT, SERVER, ACK, 1001, 5001));
        }
        tier.maps(&tcp(TENANT, SERVER, SYN, NEW, 0));
        challenged(&mut tier, Outside, &tcp(SERVER, port, SYN_ACK, 1 << 29, NEW + 1));
        assert_eq!(tier.maps(&tcp(TENANT, SERVER, ACK, 1001, 6001)), port);
    }
}

/// A firewall may drop either end's challenge, or the first of each.
#[test]
fn either_end_that_has_forgotten_a_connection_frees_its_port_for_the_next() {
    for unheard in 0..4 {
        let (mut tier, syn) = (Tier::new(&config(1)), tcp(TENANT, SERVER, SYN, NEW, 0));
        let port = connect(&mut tier, 1000, 5000);
        for turn in 0..=unheard {
            let (side, reset) = if turn % 2 == 0 {
                tier.maps(&syn);
                let number = challenged(&mut tier, Outside, &tcp(SERVER, port, SYN_ACK, 1 << 29, NEW + 1));
                (Outside, tcp(SERVER, port, RST, number, 0))
            } else {
                (Tenants, tcp(TENANT, SERVER, RST, challenged(&mut tier, Tenants, &syn), 0))
            };
            if turn == unheard {
                tier.send(side, &reset);
            }
        }
        assert_eq!(connect(&mut tier, NEW, 1 << 29), port);
    }
}

/// The number that the tier has just given a client to reset. Linux does so, and sends its SYN again within milliseconds.
#[track_caller]
fn prompted(tier: &mut Tier, side: Side, client: SocketAddrV4) -> u32 {
    let [(to, prompt)] = &tier.notices()[..] else { panic!("the client must wait for its timer") };
    let segment = prompt.transport.clone().tcp().unwrap();
    assert!((*to, prompt.destination) == (side, client) && segment.ack && !segment.rst && !segment.syn);
    segment.acknowledgment_number
}

#[test]
fn a_client_that_comes_back_from_the_port_of_a_lost_connection_does_not_wait_for_its_timer() {
    let (mut tier, syn) = (Tier::new(&config(1)), tcp(TENANT, SERVER, SYN, NEW, 0));
    let port = connect(&mut tier, 1000, 5000);
    tier.maps(&syn);
    challenged(&mut tier, Outside, &tcp(SERVER, port, SYN_ACK, 1 << 29, NEW + 1));
    let number = prompted(&mut tier, Tenants, TENANT);
    tier.maps(&tcp(TENANT, SERVER, RST, number, 0));
    assert_eq!(connect(&mut tier, NEW, 1 << 29), port);

    let ((mut tier, down), syn) = (established_and_down(), tcp(CLIENT, VIP, SYN, NEW, 0));
    tier.balances(&syn);
    challenged(&mut tier, Backends, &tcp(down, CLIENT, SYN_ACK, 0, NEW + 1));
    let number = prompted(&mut tier, Outside, CLIENT);
    tier.balances(&tcp(CLIENT, VIP, RST, number, 0));
    assert_ne!(tier.balances(&syn), down);
}

/// The client is told none of the old connection's numbers, since that may have been another's.
#[test]
fn nor_does_one_whose_server_has_the_port_in_time_wait() {
    for (inside, client, target, other) in
        [(Tenants, TENANT, SERVER, Outside), (Outside, CLIENT, VIP, Backends)]
    {
        let (mut tier, syn) = (Tier::new(&config(1)), tcp(client, target, SYN, NEW, 0));
        let Seen { source, destination, .. } = tier.forwards(inside, &syn, other);
        tier.answers(other, &tcp(destination, source, ACK, 5002, 1002), Discard::OldConnection).reset();
        assert_eq!(prompted(&mut tier, inside, client), NEW);
        tier.forwards(inside, &tcp(client, target, RST, NEW, 0), other);
        assert_eq!(tier.forwards(inside, &syn, other).source, source);
        tier.forwards(other, &tcp(destination, source, SYN_ACK, 9000, NEW + 1), inside);
    }
}

#[test]
fn that_server_is_reset_however_many_strays_have_been_answered() {
    let mut tier = Tier::new(&config(1));
    let port = tier.maps(&tcp(TENANT, SERVER, SYN, NEW, 0));
    let stray = tcp(CLIENT, port, ACK, 1, 1);
    assert!((0..100_000).any(|_| tier.send(Outside, &stray).0 == Verdict::Discard(Discard::RateLimited)));
    let old = tcp(SERVER, port, ACK, 5002, 1002);
    let reset = tier.answers(Outside, &old, Discard::OldConnection).transport.tcp().unwrap();
    assert!(reset.rst && reset.sequence_number == 1002);
    // Only the SYN has earned an answer.
    assert_eq!(tier.send(Outside, &old).0, Verdict::Discard(Discard::RateLimited));
}

/// Both ends have lost the old connection without a word, and the firewalls of both drop the challenges.
#[test]
fn a_port_is_freed_though_neither_end_hears_its_challenge() {
    let mut tier = Tier::new(&config(1));
    let port = connect(&mut tier, 1000, 5000);
    let opens = [0, 1, 2, 4, 8, 16, 32].into_iter().any(|seconds| {
        tier.wait(SECOND * seconds);
        tier.send(Tenants, &tcp(TENANT, SERVER, SYN, NEW, 0)).0 == Verdict::Forward(Outside)
            && tier.send(Outside, &tcp(SERVER, port, SYN_ACK, 1 << 29, NEW + 1)).0
                == Verdict::Forward(Tenants)
    });
    assert!(opens, "the port is still kept for a connection that both ends have lost");
}

/// How many SYNs a handshake takes between ends that answer no challenge, if it passes within ten.
fn insist(tier: &mut Tier, port: SocketAddrV4, client: u32, server: u32) -> Option<u32> {
    (1..=10).find(|_| {
        tier.send(Tenants, &tcp(TENANT, SERVER, SYN, client, 0)).0 == Verdict::Forward(Outside)
            && tier.send(Outside, &tcp(SERVER, port, SYN_ACK, server, client + 1)).0
                == Verdict::Forward(Tenants)
    })
}

/// The tier cannot know whether the first connection is the true one or the second. Its reset comes late, if it is the second.
#[test]
fn a_forger_who_outlasts_the_challenges_ends_neither_connection() {
    let mut tier = Tier::new(&config(1));
    let port = connect(&mut tier, 1000, 5000);
    assert_eq!(insist(&mut tier, port, NEW, 1 << 29), Some(5));
    for first in [2 * NEW, 3 * NEW] {
        assert_eq!(insist(&mut tier, port, first, first), Some(1));
        for (flags, next) in [(ACK, 1), (FIN_ACK, 1), (ACK, 2), (RST_ACK, 2)] {
            tier.maps(&tcp(TENANT, SERVER, flags, first + next, first + next));
            tier.forwards(Outside, &tcp(SERVER, port, flags, first + next, first + next), Tenants);
        }
    }
    tier.maps(&tcp(TENANT, SERVER, RST, 1001, 0));
    for (client, server) in [(1001, 5001), (NEW + 1, (1 << 29) + 1)] {
        tier.wait(Timeouts::default().tcp_established - SECOND);
        tier.forwards(Outside, &tcp(SERVER, port, ACK, server, client), Tenants);
        assert_eq!(tier.maps(&tcp(TENANT, SERVER, ACK, client, server)), port);
    }
    tier.wait(Timeouts::default().tcp_established);
    tier.expire();
    assert_eq!(tier.counts(), (0, 0));
}

#[test]
fn a_move_at_every_step_forgets_neither_the_challenges_nor_the_sharing() {
    let config = config(1);
    let mut tier = Tier::new(&config);
    let port = connect(&mut tier, 1000, 5000);
    let (syn, answer) = (tcp(TENANT, SERVER, SYN, NEW, 0), tcp(SERVER, port, SYN_ACK, 1 << 29, NEW + 1));
    for _ in 0..2 {
        for (side, packet) in [(Tenants, &syn), (Outside, &answer), (Tenants, &syn)] {
            tier.send(side, packet);
            tier = moved(tier, &config, Duration::ZERO);
        }
    }
    assert_eq!(insist(&mut tier, port, NEW, 1 << 29), Some(1));
    let mut tier = moved(tier, &config, Duration::ZERO);
    for (client, server) in [(1001, 5001), (NEW + 1, (1 << 29) + 1)] {
        assert_eq!(tier.maps(&tcp(TENANT, SERVER, ACK, client, server)), port);
    }
}

/// Until then a segment may be for a dead owner's client, and only its numbers would show that.
#[test]
fn a_successor_follows_every_connection_for_as_long_as_it_wants_proof() {
    let mut tier = Tier::successor(&config(1));
    let port = connect(&mut tier, 1000, 5000);
    assert_eq!(insist(&mut tier, port, NEW, 1 << 29), None);
    tier.wait(Timeouts::default().inherited_ports);
    assert_eq!(insist(&mut tier, port, NEW, 1 << 29), Some(1));
}

fn two_backends() -> Config {
    let mut config = config(1);
    config.vips[0].backends = vec![backend(1, 1), backend(2, 1)];
    config
}

fn without(gone: SocketAddrV4) -> Config {
    let mut config = two_backends();
    config.vips[0].backends.retain(|backend| backend.address != gone.into());
    config
}

/// The backend has died, so nothing answers. Each attempt renews the record that leads the next one astray.
#[test]
fn a_new_connection_from_the_port_of_an_unanswered_one_avoids_a_retired_backend() {
    let mut tier = Tier::new(&two_backends());
    let dead = tier.balances(&tcp(CLIENT, VIP, SYN, 1000, 0));
    tier.configure(&without(dead));
    for attempt in 1..=60 {
        tier.wait(SECOND * 60);
        tier.expire();
        assert_ne!(tier.balances(&tcp(CLIENT, VIP, SYN, attempt << 26, 0)), dead, "minute {attempt}");
    }
}

/// The client wrote its last bytes and reset the connection, so the record stays for `tcp_transitory`.
#[test]
fn a_new_connection_from_the_port_of_one_that_was_reset_avoids_a_retired_backend() {
    let mut tier = Tier::new(&two_backends());
    let retired = tier.balances(&tcp(CLIENT, VIP, SYN, 1000, 0));
    tier.forwards(Backends, &tcp(retired, CLIENT, SYN_ACK, 5000, 1001), Outside);
    tier.balances(&packet(CLIENT, VIP, segment(ACK, 1001, 5001), b"bye"));
    tier.balances(&tcp(CLIENT, VIP, RST_ACK, 1004, 5001));
    tier.configure(&without(retired));
    tier.wait(SECOND * 60);
    // Anyone can forge a SYN, so the first may have to go to the old backend. The client then sends it again.
    let shakes_hands = |_| {
        let backend = tier.balances(&tcp(CLIENT, VIP, SYN, 1 << 30, 0));
        let (verdict, _) = tier.send(Backends, &tcp(backend, CLIENT, SYN_ACK, 1 << 29, (1 << 30) + 1));
        (verdict == Verdict::Forward(Outside)).then_some(backend)
    };
    assert_ne!((0..2).find_map(shakes_hands).unwrap(), retired);
}

/// An established connection, and its backend, which the health checks have since found to be down.
fn established_and_down() -> (Tier, SocketAddrV4) {
    let mut config = two_backends();
    config.vips[0].health_check = true;
    let mut tier = Tier::new(&config);
    let down = tier.balances(&tcp(CLIENT, VIP, SYN, 1000, 0));
    tier.forwards(Backends, &tcp(down, CLIENT, SYN_ACK, 5000, 1001), Outside);
    tier.balances(&tcp(CLIENT, VIP, ACK, 1001, 5001));
    tier.avoid(&[down], &config);
    (tier, down)
}

/// The backend's host is silent, or else resets every SYN.
#[test]
fn a_new_connection_from_the_port_of_an_established_one_avoids_a_backend_that_is_down() {
    for resets in [false, true] {
        let ((mut tier, down), syn) = (established_and_down(), tcp(CLIENT, VIP, SYN, NEW, 0));
        assert_eq!(tier.balances(&syn), down);
        if resets {
            tier.discards(Backends, &tcp(down, CLIENT, RST_ACK, 0, NEW + 1), Discard::TcpWindow);
        }
        // A client that is opening a connection resets an ACK of anything else (RFC 9293, section 3.10.7.3).
        let number = challenged(&mut tier, Outside, &syn);
        tier.balances(&tcp(CLIENT, VIP, RST, number, 0));
        assert_ne!(tier.balances(&syn), down);
    }
}

/// The backend is only draining, and its firewall resets new connections.
#[test]
fn forged_syns_do_not_end_a_connection_to_such_a_backend() {
    let (mut tier, down) = established_and_down();
    for _ in 0..600 {
        if tier.send(Outside, &tcp(CLIENT, VIP, SYN, NEW, 0)).0 == Verdict::Forward(Backends) {
            tier.send(Backends, &tcp(down, CLIENT, RST_ACK, 0, NEW + 1));
        }
        tier.wait(SECOND);
    }
    assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1001, 5001)), down);
}

#[test]
fn nor_does_a_forged_answer_to_them() {
    let (mut tier, down) = established_and_down();
    tier.balances(&tcp(CLIENT, VIP, SYN, NEW, 0));
    tier.send(Backends, &tcp(down, CLIENT, SYN_ACK, 0, NEW + 1));
    assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1001, 5001)), down);
}

/// Its firewall drops the challenge, and its first SYN is lost on the way to the backend.
#[test]
fn a_client_that_hears_no_challenge_is_still_freed_by_its_backend() {
    let ((mut tier, down), syn) = (established_and_down(), tcp(CLIENT, VIP, SYN, NEW, 0));
    tier.balances(&syn);
    tier.answers(Outside, &syn, Discard::OldConnection);
    assert_eq!(tier.balances(&syn), down);
    let number = challenged(&mut tier, Backends, &tcp(down, CLIENT, SYN_ACK, 0, NEW + 1));
    tier.forwards(Backends, &tcp(down, CLIENT, RST, number, 0), Outside);
    assert_ne!(tier.balances(&syn), down);
}

/// The backend that takes a new connection between ends that answer no challenge, within ten SYNs.
fn insist_at_vip(tier: &mut Tier, first: u32) -> Option<SocketAddrV4> {
    (0..10).find_map(|_| {
        let (verdict, syn) = tier.send(Outside, &tcp(CLIENT, VIP, SYN, first, 0));
        let backend = (verdict == Verdict::Forward(Backends)).then(|| Seen::read(&syn).destination)?;
        let (verdict, _) = tier.send(Backends, &tcp(backend, CLIENT, SYN_ACK, 0, first + 1));
        (verdict == Verdict::Forward(Outside)).then_some(backend)
    })
}

/// A backend that has the connection answers no SYN with its own, so the challenges run out and nothing follows.
#[test]
fn a_forger_who_is_only_outside_cannot_switch_off_the_checks_of_a_window() {
    let mut tier = Tier::new(&two_backends());
    let backend = insist_at_vip(&mut tier, 1000).unwrap();
    tier.balances(&tcp(CLIENT, VIP, ACK, 1001, 1));
    for _ in 0..10 {
        for flags in [SYN, SYN, SYN_ACK] {
            tier.send(Outside, &tcp(CLIENT, VIP, flags, NEW, NEW + 1));
            tier.forwards(Backends, &tcp(backend, CLIENT, ACK, 1, 1001), Outside);
        }
        tier.discards(Outside, &tcp(CLIENT, VIP, RST, NEW + 1, 0), Discard::TcpWindow);
    }
    assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1001, 1)), backend);
}

#[test]
fn a_record_that_two_connections_have_shared_keeps_no_retired_backend_either() {
    let mut tier = Tier::new(&two_backends());
    let retired = insist_at_vip(&mut tier, 1000).unwrap();
    tier.balances(&tcp(CLIENT, VIP, ACK, 1001, 1));
    assert_eq!(insist_at_vip(&mut tier, NEW), Some(retired));
    tier.configure(&without(retired));
    assert_eq!(insist_at_vip(&mut tier, 2 * NEW), None);
    let syn = tcp(CLIENT, VIP, SYN, 3 * NEW, 0);
    tier.balances(&syn);
    let number = challenged(&mut tier, Outside, &syn);
    tier.balances(&tcp(CLIENT, VIP, RST, number, 0));
    assert_ne!(insist_at_vip(&mut tier, 3 * NEW).unwrap(), retired);
}

/// A client's firewall passes nothing but an answer to its SYN. Gives the number of the first that the tier itself sends.
fn sham_answer(tier: &mut Tier, side: Side, syn: &[u8]) -> u32 {
    let answer = (0..6).find_map(|_| {
        let (verdict, out) = tier.send(side, syn);
        let is_challenge = verdict == Verdict::Reply(side, Discard::OldConnection);
        is_challenge.then(|| Seen::read(&out).transport.tcp().unwrap()).filter(|it| it.syn)
    });
    let answer = answer.expect("the client timed out");
    assert_eq!((answer.ack, answer.acknowledgment_number), (true, NEW + 1));
    answer.sequence_number
}

#[test]
fn a_port_is_freed_from_such_a_backend_though_neither_end_hears_its_challenge() {
    let (mut tier, down) = established_and_down();
    let next = sham_answer(&mut tier, Outside, &tcp(CLIENT, VIP, SYN, NEW, 0)).wrapping_add(1);
    let reset = tier.answers(Outside, &tcp(CLIENT, VIP, ACK, NEW + 1, next), Discard::NoFlow).reset();
    assert_eq!(reset, (next, None));
    assert_ne!(tier.balances(&tcp(CLIENT, VIP, SYN, 2 * NEW, 0)), down);
}

#[test]
fn so_it_is_in_a_successor_and_across_a_move() {
    let mut tier = Tier::successor(&config(1));
    connect(&mut tier, 1000, 5000);
    let next = sham_answer(&mut tier, Tenants, &tcp(TENANT, SERVER, SYN, NEW, 0)).wrapping_add(1);
    let mut tier = moved(tier, &config(1), Duration::ZERO);
    tier.answers(Tenants, &tcp(TENANT, SERVER, ACK, NEW + 1, next), Discard::NoFlow).reset();
    connect(&mut tier, 2 * NEW, 1 << 29);
}

/// The SYNs are forged. The forger misses the number by one bit, and the true client answers with its old ones.
#[test]
fn the_tiers_own_answer_ends_no_connection_that_its_client_still_has() {
    let (mut tier, down) = established_and_down();
    let next = sham_answer(&mut tier, Outside, &tcp(CLIENT, VIP, SYN, NEW, 0)).wrapping_add(1);
    assert!(
        next.wrapping_sub(5001).cast_signed().unsigned_abs() > 1 << 30,
        "it may be in the client's window"
    );
    for wrong in (0..32).map(|bit| next ^ 1 << bit) {
        tier.discards(Outside, &tcp(CLIENT, VIP, ACK, NEW + 1, wrong), Discard::TcpWindow);
    }
    tier.discards(Backends, &tcp(down, CLIENT, ACK, NEW + 1, next), Discard::TcpWindow);
    assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1001, 5001)), down);
    tier.discards(Outside, &tcp(CLIENT, VIP, ACK, NEW + 1, next), Discard::TcpWindow);
    assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1001, 5001)), down);
}

/// The forger is only outside, and has hit the windows while data is on its way to the client. So the last acknowledgement
/// is its own. It knows what the tier answers in another connection that differs only in the number that a reset needs.
#[test]
fn a_forged_acknowledgement_does_not_tell_the_number_of_the_tiers_own_answer() {
    let attacked = |client_sent: usize| {
        let (mut tier, down) = established_and_down();
        let next = 1001 + client_sent as u32;
        tier.balances(&packet(CLIENT, VIP, segment(ACK, 1001, 5001), &vec![0; client_sent]));
        tier.forwards(Backends, &packet(down, CLIENT, segment(ACK, 5001, next), &[0; 1000]), Outside);
        tier.balances(&tcp(CLIENT, VIP, ACK, 0, 5500));
        let number = sham_answer(&mut tier, Outside, &tcp(CLIENT, VIP, SYN, NEW, 0));
        (tier, down, number)
    };
    let ((mut tier, down, _), (.., guess)) = (attacked(100), attacked(101));
    tier.send(Outside, &tcp(CLIENT, VIP, ACK, NEW + 1, guess.wrapping_add(1)));
    assert_eq!(tier.balances(&tcp(CLIENT, VIP, ACK, 1101, 6001)), down);
}

// Known issue: journal/bugs/unheard-challenge.md
#[test]
#[should_panic(expected = "the port is still kept for a backend that takes no new connections")]
fn the_very_first_connection_from_such_a_port_gets_another_backend() {
    let (mut tier, down) = established_and_down();
    let backend = insist_at_vip(&mut tier, NEW);
    assert_ne!(backend.expect("the port is still kept for a backend that takes no new connections"), down);
}

fn connect_and_close(tier: &mut Tier) -> SocketAddrV4 {
    let port = connect(tier, 100, 700);
    tier.wait(MILLISECOND * 100);
    tier.maps(&tcp(TENANT, SERVER, FIN_ACK, 101, 701));
    tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, 701, 102), Tenants);
    tier.maps(&tcp(TENANT, SERVER, ACK, 102, 702));
    tier.wait(MILLISECOND * 100);
    port
}

/// One switch has a backlog, and the whole connection has gone through the others meanwhile.
#[test]
fn a_copy_of_a_syn_that_its_connections_close_has_overtaken_causes_no_reset() {
    let mut tier = Tier::new(&config(1));
    let port = connect_and_close(&mut tier);
    tier.cx.age = MILLISECOND * 150;
    assert_eq!(tier.maps(&tcp(TENANT, SERVER, SYN, 100, 0)), port);
    assert_eq!(tier.maps(&tcp(TENANT, SERVER, ACK, 101, 701)), port);
    let mut tier = moved(tier, &config(1), MILLISECOND);
    tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, 701, 102), Tenants);
}

#[test]
fn a_client_that_always_begins_with_the_same_number_connects_again_after_a_close() {
    let mut tier = Tier::new(&config(1));
    connect_and_close(&mut tier);
    // Ages are not exact, so its SYN may seem to be from before the close.
    tier.cx.age = MILLISECOND * 150;
    let port = connect(&mut tier, 100, NEW);
    tier.wait(SECOND * 600);
    assert_eq!(tier.maps(&tcp(TENANT, SERVER, ACK, 101, NEW + 1)), port);
}

/// It has lost power, and its server has closed and forgotten the connection.
#[test]
fn and_after_a_connection_that_it_never_closed() {
    let (mut tier, syn) = (Tier::new(&config(1)), tcp(TENANT, SERVER, SYN, 1000, 0));
    let port = connect(&mut tier, 1000, 5000);
    tier.forwards(Outside, &tcp(SERVER, port, FIN_ACK, 5001, 1001), Tenants);
    tier.maps(&syn);
    let number = challenged(&mut tier, Outside, &tcp(SERVER, port, SYN_ACK, NEW, 1001));
    tier.forwards(Outside, &tcp(SERVER, port, RST, number, 0), Tenants);
    assert_eq!(connect(&mut tier, 1000, NEW), port);
}

#[test]
fn such_a_client_connects_though_neither_end_hears_its_challenge() {
    let mut tier = Tier::new(&config(1));
    let port = connect(&mut tier, 1000, 5000);
    assert_eq!(insist(&mut tier, port, 1000, NEW), Some(3));
}

#[test]
fn such_a_client_avoids_a_backend_that_is_down() {
    let ((mut tier, down), syn) = (established_and_down(), tcp(CLIENT, VIP, SYN, 1000, 0));
    tier.balances(&packet(CLIENT, VIP, segment(ACK, 1001, 5001), b"hello"));
    tier.forwards(Backends, &tcp(down, CLIENT, ACK, 5001, 1006), Outside);
    tier.wait(SECOND * 3);
    // These have waited in a switch.
    tier.cx.age = SECOND * 3;
    assert_eq!([tier.balances(&syn), tier.balances(&syn)], [down; 2]);
    tier.cx.age = Duration::ZERO;
    assert_eq!(tier.balances(&syn), down);
    let number = challenged(&mut tier, Outside, &syn);
    tier.balances(&tcp(CLIENT, VIP, RST, number, 0));
    assert_ne!(tier.balances(&syn), down);
}

#[test]
fn a_copy_of_a_syn_that_was_refused_may_still_be_accepted() {
    let mut tier = Tier::new(&config(1));
    let port = tier.maps(&tcp(TENANT, SERVER, SYN, 100, 0));
    tier.wait(MILLISECOND * 100);
    tier.forwards(Outside, &tcp(SERVER, port, RST_ACK, 0, 101), Tenants);
    tier.cx.age = MILLISECOND * 50;
    let port = connect(&mut tier, 100, NEW);
    tier.wait(SECOND * 600);
    assert_eq!(tier.maps(&tcp(TENANT, SERVER, ACK, 101, NEW + 1)), port);
}

/// The server still has an earlier connection, and goes on acknowledging.
#[test]
fn one_syn_draws_one_ack_from_the_tier_however_many_the_server_sends() {
    let mut tier = Tier::new(&config(1));
    let port = tier.maps(&tcp(TENANT, SERVER, SYN, NEW, 0));
    let mut numbers = Vec::new();
    for why in [Discard::OldConnection, Discard::NoFlow, Discard::NoFlow] {
        tier.answers(Outside, &tcp(SERVER, port, ACK, 5002, 1002), why).reset();
        numbers.extend(tier.notices().into_iter().map(|(_, it)| it.transport.tcp().unwrap().sequence_number));
    }
    assert!(numbers.len() == 1, "one SYN drew ACKs numbered {numbers:x?}");
}

#[test]
fn each_copy_of_the_syn_draws_one_more_wherever_the_slot_has_moved() {
    let mut tier = Tier::new(&config(1));
    for _ in 0..3 {
        let port = tier.maps(&tcp(TENANT, SERVER, SYN, NEW, 0));
        for (expected, why) in [(1, Discard::OldConnection), (0, Discard::NoFlow)] {
            tier.answers(Outside, &tcp(SERVER, port, ACK, 5002, 1002), why).reset();
            assert_eq!(tier.notices().len(), expected);
            tier = moved(tier, &config(1), MILLISECOND);
        }
    }
}
