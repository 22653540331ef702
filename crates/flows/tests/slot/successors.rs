//! What a successor does about flows that it knows nothing of.

use std::collections::HashSet;
use std::time::Duration;

use ferry_flows::{Discard, Start, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::packet::build::Transport;

use crate::moving::moved;
use crate::tier::*;

#[test]
fn it_takes_new_tcp_at_once_and_refuses_whatever_could_be_remapped() {
    let config = config(64);
    let mut successor = Tier::successor(&config);
    let port = end([203, 0, 113, 1], 2000);
    successor.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    successor.maps(&tcp(TENANT, SERVER, SYN, 0, 0));
    successor.answers(Outside, &tcp(SERVER, port, ACK, 0, 0), Discard::NoFlow).reset();
    successor.answers(Tenants, &packet(TENANT, SERVER, Transport::EchoRequest, &[]), Discard::Quarantine);

    successor.wait(config.timeouts.udp - MILLISECOND);
    for (side, from, to) in [
        (Tenants, TENANT, SERVER),
        (Outside, SERVER, port),
        (Outside, CLIENT, VIP),
        (Backends, BACKEND, nth(CLIENT, 1)),
    ] {
        assert_eq!(successor.answers(side, &udp(from, to), Discard::Quarantine).icmp(), [3, 13]);
    }
    successor.wait(MILLISECOND);
    successor.maps(&udp(TENANT, CLIENT));
    // Its backend has two VIPs, and may resume a stream for the other.
    successor.wait(config.timeouts.udp - MILLISECOND);
    successor.answers(Outside, &udp(CLIENT, VIP), Discard::Quarantine);
    successor.wait(MILLISECOND);
    successor.balances(&udp(CLIENT, VIP));
}

#[test]
fn it_waits_out_the_longest_timeouts_that_have_been_in_force() {
    let (long, mut short) = (config(1), config(1));
    [short.timeouts.udp, short.timeouts.icmp] = [Duration::from_secs(1); 2];
    let echo = packet(TENANT, SERVER, Transport::EchoRequest, &[]);
    for (packet, timeout) in [(udp(TENANT, SERVER), long.timeouts.udp), (echo, long.timeouts.icmp)] {
        let mut successor = Tier::starting(after_deaths(1, &long), &short);
        successor.wait(timeout - MILLISECOND);
        successor.answers(Tenants, &packet, Discard::Quarantine);
        successor.wait(MILLISECOND);
        successor.maps(&packet);
    }
}

/// A frozen owner may yet wake, and send from those ports.
#[test]
fn towards_one_remote_end_it_keeps_off_the_ports_of_three_earlier_owners_until_it_needs_them() {
    let (config, mut used) = (config(1), HashSet::new());
    let starts = [Start::Fresh].into_iter().chain((1..4).map(|deaths| after_deaths(deaths, &config)));
    for start in starts {
        let mut tier = Tier::starting(start, &config);
        let mut open = |n| tier.maps(&tcp(nth_of_many(TENANT, n), SERVER, SYN, 0, 0));
        assert!((0..8000).all(|n| used.insert(open(n))));
        (8000..64_000).for_each(|n| _ = open(n));
    }
}

/// The old connection's numbers are a little behind the new one's, where a straggler's would be.
#[test]
fn nothing_of_an_old_connection_reaches_the_next_client_of_its_port() {
    let (old, new) = (10_000_000, 20_000_000);
    let mut successor = Tier::successor(&config(1));
    let port = successor.maps(&tcp(TENANT, SERVER, SYN, new, 0));
    let from_server = |flags, number| packet(SERVER, port, segment(flags, number, number), b"secret");
    let error = |number| {
        let quoted = tcp(port, SERVER, ACK, number, number);
        packet(CLIENT, port, Transport::IcmpError { kind: 3, code: 1 }, &quoted)
    };
    let none_passes = |successor: &mut Tier| {
        let segments = [SYN, SYN_ACK, ACK, FIN_ACK, RST, RST_ACK].map(|flags| from_server(flags, old));
        for packet in segments.into_iter().chain([error(old)]) {
            assert_ne!(
                successor.send(Outside, &packet).0,
                Verdict::Forward(Tenants),
                "{:?}",
                Seen::read(&packet)
            );
        }
    };

    none_passes(&mut successor);
    let reset = successor.answers(Outside, &from_server(ACK, old), Discard::NoFlow).reset();
    assert_eq!(reset, (old, None), "or the server would never take the new SYN");
    successor.forwards(Outside, &error(new), Tenants);
    successor.forwards(Outside, &tcp(SERVER, port, SYN_ACK, new, new + 1), Tenants);
    for flags in [SYN, ACK, RST] {
        successor.maps(&tcp(TENANT, SERVER, flags, new + u32::from(flags != SYN), new + 1));
        none_passes(&mut successor);
    }
    assert_eq!(successor.counts(), (0, 1));
}

/// The dead owner passed the first SYN, and the successor takes its copy for a new one. Neither end of the first handshake may go on.
#[test]
fn a_resent_syn_does_not_carry_a_dead_owners_handshake_to_another_port_or_backend() {
    let (client, server) = (1000, 20_000_000);
    let mut config = config(1);
    let mut dead = Tier::new(&config);
    let (to_server, to_vip) = (tcp(TENANT, SERVER, SYN, client, 0), tcp(CLIENT, VIP, SYN, client, 0));
    let (old_port, old_backend) = (dead.maps(&to_server), dead.balances(&to_vip));

    config.vips[0].backends = vec![backend(2, 1)];
    let mut successor = Tier::successor(&config);
    assert_ne!(successor.maps(&to_server), old_port);
    assert_ne!(successor.balances(&to_vip), old_backend);
    for (side, from, to) in [(Outside, SERVER, old_port), (Backends, old_backend, CLIENT)] {
        successor.answers(side, &tcp(from, to, SYN_ACK, server, client + 1), Discard::NoFlow).reset();
    }
    for (side, from, to) in [(Tenants, TENANT, SERVER), (Outside, CLIENT, VIP)] {
        let ack = tcp(from, to, ACK, client + 1, server + 1);
        assert_eq!(successor.answers(side, &ack, Discard::NoFlow).reset(), (server + 1, None));
    }
}

/// They waited in one switch, while more than a window passed each way through the others.
// Known issue: journal/bugs/heir-straggler.md
#[test]
#[should_panic(expected = "Discard(TcpWindow)\n right: Forward(Tenants)")]
fn a_new_connections_own_late_segments_do_reach_its_client() {
    let (client, server) = (u32::MAX - 100_000, 20_000_000);
    let mut successor = Tier::successor(&config(1));
    let port = successor.maps(&tcp(TENANT, SERVER, SYN, client, 0));
    let from_server =
        |flags, sent: u32, heard| tcp(SERVER, port, flags, server + sent, client.wrapping_add(heard));
    successor.forwards(Outside, &from_server(SYN_ACK, 0, 1), Tenants);
    for sent in (1..=300_001).step_by(50_000) {
        successor.maps(&tcp(
            TENANT,
            SERVER,
            ACK,
            client.wrapping_add(sent),
            server + sent.max(50_001) - 50_000,
        ));
        successor.forwards(Outside, &from_server(ACK, sent, sent), Tenants);
    }
    for (sent, heard) in [(300_001, 1), (1, 300_001), (1, 1)] {
        successor.forwards(Outside, &from_server(ACK, sent, heard), Tenants);
    }
    // None of these can be its own.
    for (flags, sent, heard) in
        [(ACK, 1, 0), (ACK, 300_001, 0), (ACK, 1, 300_002), (ACK, 1 << 30, 1), (SYN, 1, 1)]
    {
        successor.discards(Outside, &from_server(flags, sent, heard), Discard::TcpWindow);
    }
}

/// An old connection can sit idle at its server for hours.
#[test]
fn nor_does_it_long_after_the_death() {
    let mut tier = Tier::new(&config(1));
    let port = tier.maps(&tcp(TENANT, SERVER, SYN, 0, 0));
    let old = packet(SERVER, port, segment(ACK, 1 << 30, 1 << 30), b"secret");
    tier.answers(Outside, &old, Discard::NoFlow).reset();
    tier.maps(&tcp(TENANT, SERVER, RST, 1, 0));
    tier.answers(Outside, &old, Discard::NoFlow).reset();
}

/// The client has sent no data, so its backend still acknowledges just the SYN of which the successor has seen a late copy.
#[test]
fn a_segment_that_acknowledges_the_syn_is_that_clients_own_and_is_not_swallowed() {
    let mut successor = Tier::successor(&config(1));
    successor.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    successor.forwards(Backends, &tcp(BACKEND, CLIENT, ACK, 500, 1), Outside);
    successor.answers(Outside, &tcp(CLIENT, VIP, ACK, 1, 500), Discard::NoFlow).reset();

    let port = successor.maps(&tcp(TENANT, SERVER, SYN, 0, 0));
    successor.discards(Outside, &tcp(SERVER, port, ACK, 500, 1), Discard::TcpWindow);
}

#[test]
fn a_packet_that_was_accepted_during_the_quarantine_is_refused_however_late_it_comes() {
    let config = config(1);
    let mut successor = Tier::successor(&config);
    successor.wait(config.timeouts.udp + Duration::from_secs(1));
    successor.cx.age = Duration::from_secs(1) + MILLISECOND;
    successor.expire();
    successor.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
    successor.wait(MILLISECOND);
    successor.maps(&udp(TENANT, SERVER));
}

#[test]
fn a_later_one_is_refused_while_an_earlier_may_be_waiting_and_not_after() {
    let config = config(1);
    let mut successor = Tier::successor(&config);
    successor.wait(config.timeouts.udp);
    successor.cx.lag = Duration::from_secs(8);
    successor.wait(successor.cx.lag - MILLISECOND);
    successor.answers(Tenants, &udp(TENANT, SERVER), Discard::Quarantine);
    successor.wait(MILLISECOND);
    successor.maps(&udp(TENANT, SERVER));
}

/// Its new owner has never heard some switch.
#[test]
fn a_quarantine_that_is_over_does_not_come_back_with_a_move() {
    let config = config(1);
    let mut successor = Tier::successor(&config);
    successor.wait(config.timeouts.udp);
    successor.expire();
    let mut successor = moved(successor, &config, Duration::ZERO);
    successor.cx.lag = Duration::MAX;
    successor.maps(&udp(TENANT, SERVER));
}

/// Nothing tells its first packet from the next one of a dead owner's flow.
// Known issue: journal/bugs/udp-after-death.md
#[test]
#[should_panic(expected = "an empty heir refused a new flow")]
fn a_successor_with_room_takes_new_udp_at_once() {
    let verdict = Tier::successor(&config(1)).send(Tenants, &udp(TENANT, SERVER)).0;
    assert_eq!(verdict, Verdict::Forward(Outside), "an empty heir refused a new flow");
}
