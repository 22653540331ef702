//! Echoes, and errors about the packets of a flow.

use std::net::SocketAddrV4;

use ferry_flows::Discard;
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::Timeouts;
use ferry_wire::packet::build::Transport;

use crate::tier::*;

const ROUTER: SocketAddrV4 = end([100, 64, 0, 1], 0);

fn too_big(from: SocketAddrV4, to: SocketAddrV4, quoted: &[u8]) -> Vec<u8> {
    packet(from, to, Transport::IcmpError { kind: 3, code: 4 }, quoted)
}

#[test]
fn a_tenant_can_ping() {
    let mut tier = Tier::new(&config(64));
    let mapping = tier.maps(&packet(TENANT, SERVER, Transport::EchoRequest, b"ping"));
    let reply = |to| packet(SERVER, to, Transport::EchoReply, b"ping");
    assert_eq!(tier.forwards(Outside, &reply(mapping), Tenants).bytes, routed(&reply(TENANT)));
    tier.answers(Outside, &packet(SERVER, mapping, Transport::EchoRequest, &[]), Discard::NoFlow);
    tier.wait(Timeouts::default().icmp);
    tier.answers(Outside, &reply(mapping), Discard::NoFlow);
}

/// Whoever sent the quoted packet must get it back as they sent it, but for the TTL.
#[test]
fn errors_are_translated_both_ways_however_little_they_quote() {
    let exchanges = [
        (segment(SYN, 0, 0), segment(SYN_ACK, 0, 1), true),
        (Transport::Udp, Transport::Udp, true),
        (Transport::EchoRequest, Transport::EchoReply, false),
    ];
    for (there, back, balanced) in exchanges {
        let flows = [(Tenants, TENANT, SERVER, Outside), (Outside, CLIENT, VIP, Backends)];
        for &(near, client, server, far) in &flows[..=usize::from(balanced)] {
            let mut tier = Tier::new(&config(64));
            let request = packet(client, server, there, b"hello");
            let out = tier.forwards(near, &request, far);
            let reply = packet(out.destination, out.source, back, b"hello");
            let returned = tier.forwards(far, &reply, near);
            for (entry, sent, exit, seen) in [(near, request, far, out), (far, reply, near, returned)] {
                let reporter = if exit == Outside { ROUTER } else { Seen::read(&sent).destination };
                for bytes in [28, 29, sent.len()] {
                    let error = too_big(ROUTER, seen.source, &seen.bytes[..bytes]);
                    let expected = too_big(reporter, Seen::read(&sent).source, &routed(&sent)[..bytes]);
                    assert_eq!(tier.forwards(exit, &error, entry).bytes, routed(&expected));
                }
            }
        }
    }
}

#[test]
fn an_error_opens_nothing_renews_nothing_and_gets_no_answer() {
    let mut tier = Tier::new(&config(64));
    tier.discards(Tenants, &too_big(ROUTER, SERVER, &udp(SERVER, TENANT)), Discard::NoFlow);
    let mapping = tier.maps(&udp(TENANT, SERVER));
    tier.discards(Outside, &too_big(ROUTER, mapping, &udp(mapping, CLIENT)), Discard::WrongRemote);
    let error = too_big(ROUTER, mapping, &udp(mapping, SERVER));
    tier.wait(Timeouts::default().udp - MILLISECOND);
    tier.forwards(Outside, &error, Tenants);
    tier.forwards(Tenants, &too_big(ROUTER, SERVER, &udp(SERVER, TENANT)), Outside);
    tier.wait(MILLISECOND);
    tier.discards(Outside, &error, Discard::NoFlow);
}

#[test]
fn an_error_from_a_martian_address_passes_in_the_name_of_the_flows_far_end() {
    let mut tier = Tier::new(&config(64));
    let mapping = tier.maps(&udp(TENANT, SERVER));
    for router in ["0.1.2.3:0", "127.0.0.1:0", "169.254.169.254:0"] {
        let error = too_big(router.parse().unwrap(), mapping, &udp(mapping, SERVER));
        assert_eq!(tier.forwards(Outside, &error, Tenants).source.ip(), SERVER.ip(), "{router}");
    }
}

#[test]
fn a_damaged_error_is_not_given_a_right_checksum() {
    let mut tier = Tier::new(&config(64));
    let mapping = tier.maps(&udp(TENANT, SERVER));
    let mut error = too_big(ROUTER, mapping, &udp(mapping, SERVER));
    *error.last_mut().unwrap() ^= 1;
    tier.discards(Outside, &error, Discard::BadChecksum);
}

#[test]
fn a_packet_at_the_end_of_its_ttl_is_reported() {
    let mut tier = Tier::new(&config(64));
    let spent = with_header(&udp(TENANT, SERVER), |header| header.time_to_live = 1);
    let answer = tier.answers(Tenants, &spent, Discard::TtlExceeded);
    assert_eq!((*answer.source.ip(), &answer.payload[..]), (public(1).address, &spent[..28]));
    assert_eq!(answer.icmp(), [11, 0]);
    assert_eq!(tier.counts(), (0, 0));
}
