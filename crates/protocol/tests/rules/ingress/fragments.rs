//! Which packets from outside a switch believes, once it has joined their fragments.

use ferry_protocol::{Machine, Switch};
use ferry_wire::edge;
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::{fragment, ip};

use crate::tier::*;

const OUTSIDE: u32 = 2;
const SERVER: &str = "198.18.0.2:5004";
const PORTS: [&str; 2] = ["203.0.113.1:40000", "203.0.113.1:40001"];
const OWN_PORTS: [&str; 2] = ["203.0.113.2:40000", "203.0.113.2:40001"];
/// The address of the last still has a VIP.
const RETIRED_VIPS: [&str; 3] = ["198.51.100.3:1", "198.51.100.3:2", "198.51.100.4:2"];
/// The first address of the pool is shared, the second is a tenant's own, and the third is retired. Of the VIPs' addresses,
/// those that end in 1 take UDP for two tenants.
const CONFIG: &str = "public = ['203.0.113.1-203.0.113.3']
    retired = ['203.0.113.3']
    vips = [
        { address = '198.51.100.1:1', backends = [{ address = '172.16.0.2:1' }] },
        { address = '198.51.100.1:2', tenant = 'acme', backends = [{ address = '10.0.0.2:1' }] },
        { address = '198.51.100.2:1', backends = [{ address = '172.16.0.2:2' }] },
        { address = '198.51.100.2:2', backends = [{ address = '172.16.0.2:3' }] },
        { address = '198.51.100.2:3', protocol = 'tcp', tenant = 'acme', backends = [{ address = '10.0.0.2:2' }] },
        { address = '198.51.100.4:1', backends = [{ address = '172.16.0.2:4' }] },
        { address = '[2001:db8::1]:1', backends = [{ address = '[fd00:3::2]:1' }] },
        { address = '[2001:db8::1]:2', tenant = 'acme', backends = [{ address = '[fd00::2]:1' }] },
        { address = '[2001:db8::2]:1', backends = [{ address = '[fd00:3::2]:2' }] },
    ]
    [tenants.acme]
    vni = 5001
    public = ['203.0.113.2']
    routes = [
        { prefix = '10.0.0.0/24', via = ['127.0.0.1:4789'], mac = '02:00:00:00:00:07' },
        { prefix = 'fd00::/64', via = ['127.0.0.1:4789'], mac = '02:00:00:00:00:07' },
    ]";

/// The two fragments of a datagram that is filled with this byte.
fn halves(ends: [&str; 2], identification: u16, byte: u8, has_checksum: bool) -> [Vec<u8>; 2] {
    let [source, destination] = ends.map(|end| end.parse().unwrap());
    let mut packet = <IpPacket>::to_vec(&IpPacket {
        source,
        destination,
        transport: Transport::Udp,
        payload: &[byte; 2000],
    });
    if !has_checksum {
        ip::split_mut(&mut packet).unwrap().1[6..8].fill(0);
    }
    if source.is_ipv4() {
        packet[4..6].copy_from_slice(&identification.to_be_bytes());
    }
    fragment::allow(&mut packet, identification.into());
    let mut pieces = Vec::new();
    fragment::split(&packet, 1500, |piece| pieces.push(piece.to_vec()));
    pieces.try_into().unwrap()
}

fn switch_after<'a>(fragments: impl IntoIterator<Item = &'a Vec<u8>>) -> Switch {
    switch_after_those_of(fragments.into_iter().map(|it| (OUTSIDE, it)))
}

/// Each with its VNI.
fn switch_after_those_of<'a>(fragments: impl IntoIterator<Item = (u32, &'a Vec<u8>)>) -> Switch {
    let mut tier = Tier::new(&format!("{CONFIG}\n{ROUTE}"));
    tier.cluster.table.retired_vips = RETIRED_VIPS.map(|it| it.parse().unwrap()).into();
    let mut switch = Switch::new(SWITCHES[0], applicant(0), 1);
    tier.order(&mut switch, tier.table());
    for (vni, fragment) in fragments {
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, vni, [2; 6], fragment);
        switch.handle_edge(tier.now, tier.now, address(1), &datagram);
    }
    switch
}

/// How many packets a switch makes of these fragments.
fn accepted<'a>(fragments: impl IntoIterator<Item = &'a Vec<u8>>) -> u64 {
    packets_in(&switch_after(fragments))
}

fn packets_in(switch: &Switch) -> u64 {
    counter(switch, "packets_total") + counter(switch, "waiting_packets")
}

/// Whole datagrams between the same hosts.
fn others(ends: [&str; 2], count: u16) -> Vec<Vec<u8>> {
    (1..=count).flat_map(|identification| halves(ends, identification, 0, true)).collect()
}

#[test]
fn a_servers_fragments_for_two_tenants_are_not_joined() {
    for (ports, has_checksum, between) in [(PORTS, true, 0), (PORTS, true, 40), (OWN_PORTS, false, 40)] {
        let [one, two] = [0, 1].map(|n| halves([SERVER, ports[n]], 0, n as u8, has_checksum));
        let others = others([SERVER, ports[0]], between);
        assert_eq!(accepted(one.iter().chain(&others).chain(&two)), u64::from(between) + 2);
        assert_eq!(accepted(one[1..].iter().chain(&others).chain(&two[..1])), u64::from(between));
    }
}

#[test]
fn nor_are_a_clients_for_retired_vips_or_in_ipv6() {
    for (client, vips) in [
        (SERVER, [RETIRED_VIPS[0], RETIRED_VIPS[1]]),
        ("[2001:db8:9::2]:5004", ["[2001:db8::1]:1", "[2001:db8::1]:2"]),
    ] {
        let [one, two] = [0, 1].map(|n| halves([client, vips[n]], 0, n as u8, true));
        assert_eq!([accepted(&one), accepted([&one[0], &two[1]])], [1, 0], "{client}");
    }
}

#[test]
fn a_datagram_that_ends_in_its_first_fragment_takes_no_other_with_it() {
    let mut forged = halves([SERVER, PORTS[0]], 0, 0, true)[0].clone();
    let [source, destination] = [SERVER, PORTS[0]].map(|end| end.parse().unwrap());
    let short =
        <IpPacket>::to_vec(&IpPacket { source, destination, transport: Transport::Udp, payload: &[] });
    forged[20..28].copy_from_slice(&short[20..]);
    assert_eq!(accepted([&forged, &halves([SERVER, PORTS[1]], 0, 1, true)[1]]), 0);
}

#[test]
fn fragments_may_come_as_far_apart_as_linux_allows_and_no_further() {
    for (port, has_checksum) in [(PORTS[0], true), (OWN_PORTS[0], false)] {
        for (between, joined) in [(32, 1), (33, 0)] {
            let (own, others) = (halves([SERVER, port], 0, 1, has_checksum), others([SERVER, port], between));
            assert_eq!(
                accepted(own[1..].iter().chain(&others).chain(&own[..1])),
                u64::from(between) + joined
            );
        }
    }
}

/// Bytes of 0x00 and of 0xFF have equal sums.
#[test]
fn a_leftover_is_not_joined_to_another_tenants_datagram_though_the_checksum_fits() {
    let [one, two] = [(0, 0x00), (1, 0xFF)].map(|(n, byte)| halves([SERVER, PORTS[n]], 0, byte, true));
    let others = others([SERVER, PORTS[0]], 40);
    assert_eq!(accepted(one[1..].iter().chain(&others).chain(&two[..1])), 40);
}

// Known issue: journal/bugs/equal-sums.md
#[test]
#[should_panic(expected = "they were joined")]
fn nor_is_one_that_comes_next_to_it() {
    let [one, two] = [(0, 0x00), (1, 0xFF)].map(|(n, byte)| halves([SERVER, PORTS[n]], 0, byte, true));
    assert_eq!(accepted([&one[0], &two[1]]), 0, "they were joined");
}

#[test]
fn one_tenants_fragments_do_not_count_as_coming_between_those_of_another_with_its_address() {
    let ends = ["10.0.0.2:1000", "198.51.100.2:1"];
    let (own, others) = (halves(ends, 0, 1, false), others(ends, 100));
    let all = [(5001, &own[0])].into_iter().chain(others.iter().map(|it| (1, it))).chain([(5001, &own[1])]);
    assert_eq!(packets_in(&switch_after_those_of(all)), 101);
}

#[test]
fn nor_are_two_that_come_together_with_one_identification_and_no_checksum() {
    let [one, two] = [0, 1].map(|n| halves([SERVER, PORTS[n]], 0, n as u8, false));
    assert_eq!(accepted([&one[0], &two[1]]), 0, "they were joined");
}

#[test]
fn fragments_are_refused_and_counted_only_if_they_have_no_checksum_and_tenants_share_their_address() {
    for (port, is_shared) in [
        (PORTS[0], true),
        (OWN_PORTS[0], false),
        ("203.0.113.3:40000", true),
        ("198.51.100.1:1", true),
        ("198.51.100.2:1", false),
        ("198.51.100.3:1", true),
        ("198.51.100.4:1", true),
        ("[2001:db8::1]:2", true),
        ("[2001:db8::2]:1", false),
    ] {
        let server = if port.starts_with('[') { "[2001:db8:9::2]:5004" } else { SERVER };
        assert_eq!(accepted(&halves([server, port], 0, 1, true)), 1, "{port}");
        let unprotected = halves([server, port], 0, 1, false);
        let counters = switch_after(&unprotected).counters();
        let refused = counters.iter().find(|it| it.reason == Some("fragment_without_checksum"));
        let fates = (accepted(&unprotected), refused.map_or(0, |it| it.value));
        assert_eq!(fates, (u64::from(!is_shared), u64::from(is_shared)), "{port}");
    }
}
