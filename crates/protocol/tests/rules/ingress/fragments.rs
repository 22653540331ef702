//! Which packets from outside a switch believes, once it has joined their fragments.

use ferry_protocol::{Machine, Switch};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::{fragment, ipv4};
use ferry_wire::{Side, edge};

use crate::tier::*;

const SERVER: &str = "198.18.0.2:5004";
const PORTS: [&str; 2] = ["203.0.113.1:40000", "203.0.113.1:40001"];

/// The two fragments of a datagram that is filled with this byte.
fn halves(ends: [&str; 2], identification: u16, byte: u8, has_checksum: bool) -> [Vec<u8>; 2] {
    let [source, destination] = ends.map(|end| end.parse().unwrap());
    let mut packet =
        Packet { source, destination, transport: Transport::Udp, payload: &[byte; 2000] }.to_vec();
    let mut ip = *ipv4::split(&packet).unwrap().0;
    (ip.fragment, ip.identification) = (0.into(), identification.into());
    ip.write_with_checksum(&mut packet[..20]);
    if !has_checksum {
        packet[26..28].fill(0);
    }
    let mut pieces = Vec::new();
    fragment::split(&packet, 1500, |piece| pieces.push(piece.to_vec()));
    pieces.try_into().unwrap()
}

/// How many packets a switch makes of these fragments.
fn accepted<'a>(fragments: impl IntoIterator<Item = &'a Vec<u8>>) -> u64 {
    let tier = Tier::new(&format!("public = ['203.0.113.1']\n{ROUTE}"));
    let (mut switch, vni) =
        (Switch::new(SWITCHES[0], applicant(0), 1), tier.cluster.config().edge.vni(Side::Outside));
    tier.order(&mut switch, tier.table());
    for fragment in fragments {
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, vni, [2; 6], fragment);
        switch.handle_edge(tier.now, tier.now, address(1), &datagram);
    }
    counter(&switch, "packets_total") + counter(&switch, "waiting_packets")
}

/// Whole datagrams between the same hosts.
fn others(ends: [&str; 2], count: u16) -> Vec<Vec<u8>> {
    (1..=count).flat_map(|identification| halves(ends, identification, 0, true)).collect()
}

#[test]
fn a_servers_fragments_for_two_tenants_are_not_joined() {
    for (has_checksum, between) in [(true, 0), (true, 40), (false, 40)] {
        let [one, two] = [0, 1].map(|n| halves([SERVER, PORTS[n]], 0, n as u8, has_checksum));
        let others = others([SERVER, PORTS[0]], between);
        assert_eq!(accepted(one.iter().chain(&others).chain(&two)), u64::from(between) + 2);
        assert_eq!(accepted(one[1..].iter().chain(&others).chain(&two[..1])), u64::from(between));
    }
}

#[test]
fn fragments_may_come_far_apart_if_they_have_a_checksum_and_a_little_if_not() {
    for (has_checksum, between) in [(true, 100), (false, 32)] {
        let (own, others) =
            (halves([SERVER, PORTS[0]], 0, 1, has_checksum), others([SERVER, PORTS[0]], between));
        assert_eq!(accepted(own[1..].iter().chain(&others).chain(&own[..1])), u64::from(between) + 1);
    }
}

// Known issue: journal/bugs/server-fragments-mix.md
#[test]
#[should_panic(expected = "they were joined")]
fn nor_are_two_that_come_together_with_one_identification_and_no_checksum() {
    let [one, two] = [0, 1].map(|n| halves([SERVER, PORTS[n]], 0, n as u8, false));
    assert_eq!(accepted([&one[0], &two[1]]), 0, "they were joined");
}
