//! New flows while the NAT log's disk takes no lines.

use ferry_flows::Discard;
use ferry_wire::Side::{Outside, Tenants};
use ferry_wire::packet::build::Transport;

use crate::tier::*;

#[test]
fn a_stalled_log_refuses_only_new_flows_that_need_a_public_port() {
    let mut tier = Tier::new(&config(1));
    let port = tier.maps(&udp(TENANT, CLIENT));
    tier.cx.is_nat_log_stalled = true;
    let syn = tcp(nth(TENANT, 1), SERVER, SYN, 5, 0);
    assert_eq!(tier.answers(Tenants, &syn, Discard::NatLogStalled).reset(), (0, Some(6)));
    assert_eq!(tier.answers(Tenants, &udp(nth(TENANT, 1), CLIENT), Discard::NatLogStalled).icmp(), [3, 13]);
    assert_eq!(tier.maps(&udp(TENANT, CLIENT)), port);
    tier.balances(&tcp(CLIENT, VIP, SYN, 5, 0));
}

#[test]
fn a_flow_that_is_refused_after_it_has_opened_gets_the_same_answer_and_frees_its_port() {
    let ping = packet(TENANT, end(SERVER.ip().octets(), 0), Transport::EchoRequest, b"ping");
    for first in [tcp(TENANT, SERVER, SYN, 5, 0), udp(TENANT, CLIENT), ping] {
        let mut tier = Tier::new(&config(1));
        tier.cx.is_nat_log_stalled = true;
        // A quote shows that the packet has been translated twice.
        let at_once = tier.answers(Tenants, &routed(&routed(&first)), Discard::NatLogStalled);
        tier.cx.is_nat_log_stalled = false;
        let translated = tier.forwards(Tenants, &first, Outside);
        let (stranger, mut answers) = (udp(translated.source, end([192, 0, 2, 200], 9)), Vec::new());
        tier.slots[0].refuse_unlogged(
            translated.source,
            [translated.bytes, stranger],
            &mut tier.cx,
            |answer| answers.push(answer.map(|(network, bytes)| (network.side(), bytes.to_vec()))),
        );
        assert_eq!(answers, [Some((Tenants, at_once.bytes)), None]);
        assert_eq!((tier.counts(), tier.notices().len()), ((0, 0), 0));
    }
}
