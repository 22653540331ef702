//! IPv6 VIPs and backends.

use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use etherparse::{Icmpv6Type, NetHeaders, PacketHeaders, TransportHeader};
use ferry_flows::{Discard, PatchError, SilentSwitches, Verdict};
use ferry_wire::Side::{self, Backends, Outside, Tenants};
use ferry_wire::config::{Affinity, Backend, BackendState, Vip};
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::{fragment, ip, ipv6};
use ferry_wire::selector::Selector;
use ferry_wire::survey::Purpose;
use ferry_wire::{Config, Time};

use crate::moving::moved;
use crate::tier::{self, ACK, SYN, SYN_ACK, Tier, segment};

const VIP: SocketAddr = end(1, 1, 80);
const OTHER_VIP: SocketAddr = end(1, 2, 80);
const CLIENT: SocketAddr = client(0);
const BACKEND: SocketAddr = backend(1);
const PORT_UNREACHABLE: [u8; 2] = [1, 4];
const PROHIBITED: [u8; 2] = [1, 1];
const UDP: Transport = Transport::Udp;

const fn end(network: u16, host: u32, port: u16) -> SocketAddr {
    let address = Ipv6Addr::new(0x2001, 0xdb8, network, 0, 0, 0, (host >> 16) as u16, host as u16);
    SocketAddr::new(std::net::IpAddr::V6(address), port)
}

const fn client(host: u32) -> SocketAddr {
    end(2, host, 50_000)
}

const fn backend(host: u32) -> SocketAddr {
    end(3, host, 8080)
}

/// Two IPv6 VIPs with these backends, beside the IPv4 ones.
fn config(slots: u32, hosts: &[u32]) -> Config {
    let (mut config, backends) = (tier::config(slots), hosts.iter().map(|&it| Backend::new(backend(it), 1)));
    config.vips.splice(..0, [VIP, OTHER_VIP].map(|vip| Vip::new(vip, backends.clone().collect())));
    config
}

fn packet(source: SocketAddr, destination: SocketAddr, transport: Transport) -> Vec<u8> {
    let payload = if matches!(transport, Transport::Tcp { .. }) { &b""[..] } else { b"odd" };
    IpPacket { source, destination, transport, payload }.to_vec()
}

fn too_big(source: SocketAddr, destination: SocketAddr, quoted: &[u8]) -> Vec<u8> {
    IpPacket { source, destination, transport: Transport::FragmentationNeeded { mtu: 1300 }, payload: quoted }
        .to_vec()
}

fn routed(mut packet: Vec<u8>) -> Vec<u8> {
    packet[7] -= 1;
    packet
}

/// Puts an extension header of so many bytes before any others. It holds only padding.
fn extended(mut packet: Vec<u8>, kind: u8, bytes: usize) -> Vec<u8> {
    let mut header = vec![0; bytes];
    header[..2].copy_from_slice(&[std::mem::replace(&mut packet[6], kind), (bytes / 8 - 1) as u8]);
    packet.splice(40..40, header);
    let length = packet.len() as u16 - 40;
    packet[4..6].copy_from_slice(&length.to_be_bytes());
    packet
}

/// The ends and the transport header of a packet whose checksum is right, by a parser that is not the tier's.
fn read(bytes: &[u8]) -> ([SocketAddr; 2], TransportHeader) {
    let headers = PacketHeaders::from_ip_slice(bytes).unwrap();
    let Some(NetHeaders::Ipv6(ip, _)) = headers.net else { panic!("not IPv6") };
    let transport = headers.transport.unwrap();
    let mut recomputed = transport.clone();
    recomputed.update_checksum_ipv6(&ip, headers.payload.slice()).unwrap();
    assert_eq!(transport, recomputed);
    let (source, destination) = match &transport {
        TransportHeader::Tcp(tcp) => (tcp.source_port, tcp.destination_port),
        TransportHeader::Udp(udp) => (udp.source_port, udp.destination_port),
        _ => (0, 0),
    };
    ([(ip.source, source).into(), (ip.destination, destination).into()], transport)
}

#[track_caller]
fn passes(tier: &mut Tier, from: Side, packet: &[u8]) -> Vec<u8> {
    let (verdict, out) = tier.send(from, packet);
    assert_eq!(verdict, Verdict::Forward(if from == Outside { Backends } else { Outside }));
    out
}

/// Sends a client's packet, and returns its backend.
#[track_caller]
fn balance(tier: &mut Tier, client: SocketAddr, transport: Transport) -> SocketAddr {
    let ([source, backend], _) = read(&passes(tier, Outside, &packet(client, VIP, transport)));
    assert_eq!(source, client);
    backend
}

#[track_caller]
fn answer(tier: &mut Tier, backend: SocketAddr, client: SocketAddr, transport: Transport) {
    let out = passes(tier, Backends, &packet(backend, client, transport));
    assert_eq!(out, routed(packet(VIP, client, transport)));
}

#[track_caller]
fn refusal(tier: &mut Tier, from: Side, packet: &[u8], reason: Discard) -> Vec<u8> {
    let (verdict, out) = tier.send(from, packet);
    assert_eq!(verdict, Verdict::Reply(from, reason));
    assert_eq!(read(&out).0[1].ip(), read(packet).0[0].ip());
    out
}

fn is_reset(packet: &[u8], ends: [SocketAddr; 2]) -> bool {
    matches!(read(packet), (seen, TransportHeader::Tcp(tcp)) if tcp.rst && seen == ends)
}

fn connect(tier: &mut Tier, client: SocketAddr) -> SocketAddr {
    let backend = balance(tier, client, segment(SYN, 1000, 0));
    answer(tier, backend, client, segment(SYN_ACK, 5000, 1001));
    assert_eq!(balance(tier, client, segment(ACK, 1001, 5001)), backend);
    backend
}

#[test]
fn connections_are_spread_and_keep_their_backends_through_a_move_and_a_drain() {
    let mut tier = Tier::new(&config(16, &[1, 2, 3]));
    let backends = Vec::from_iter((0..60).map(|n| connect(&mut tier, client(n))));
    assert_eq!(BTreeSet::from_iter(backends.iter().copied()), [1, 2, 3].map(backend).into());
    tier.balances(&tier::udp(tier::CLIENT, tier::VIP));

    let mut tier = moved(tier, &config(16, &[4]), Duration::ZERO);
    for (n, &backend) in (0..).zip(&backends) {
        assert_eq!(balance(&mut tier, client(n), segment(ACK, 1001, 5001)), backend);
        answer(&mut tier, backend, client(n), segment(ACK, 5001, 1001));
    }
    assert_eq!(connect(&mut tier, client(99)), backend(4));
    tier.forwards(Backends, &tier::udp(tier::BACKEND, tier::CLIENT), Outside);
}

#[test]
fn an_established_connection_takes_the_fast_path() {
    let mut tier = Tier::new(&config(1, &[1]));
    connect(&mut tier, CLIENT);
    let mut sent = packet(CLIENT, VIP, segment(ACK, 1001, 5001));
    assert_eq!(tier::take_fast_path(&mut tier.slots[0], &mut tier.cx, Outside, &mut sent), Some(Backends));
    assert_eq!(sent, routed(packet(CLIENT, BACKEND, segment(ACK, 1001, 5001))));
}

/// About 19 pairs of these clients hash to one alias, and all have the same port.
#[test]
fn clients_that_hash_alike_stay_apart_while_flows_end_and_open_during_a_move() {
    let (config, count) = (config(1, &[1, 2, 3]), 100_000);
    let (mut source, mut copy) = (Tier::new(&config), Tier::new(&config));
    let mut copy_changes = |source: &mut Tier| {
        while source.slots[0].unexported() > 0 {
            let mut patch = Vec::new();
            source.slots[0].export(source.cx.now, 999, &mut patch);
            copy.cx.now = source.cx.now;
            copy.slots[0].import(&patch, &copy.cx.policy, copy.cx.now).unwrap();
        }
    };
    let mut flows = Vec::from_iter((0..count).map(|n| (client(n), balance(&mut source, client(n), UDP))));
    assert_eq!(source.counts().0, count);
    source.slots[0].begin_export();
    copy_changes(&mut source);

    source.wait(config.timeouts.udp / 2);
    flows = flows.into_iter().step_by(2).collect();
    flows.iter().for_each(|&(client, backend)| answer(&mut source, backend, client, UDP));
    source.wait(config.timeouts.udp * 3 / 4);
    source.expire();
    flows.extend((count..count * 3 / 2).map(|n| (client(n), balance(&mut source, client(n), UDP))));
    copy_changes(&mut source);

    assert_eq!(copy.slots[0].digest(copy.cx.now), source.slots[0].digest(source.cx.now));
    assert_eq!(copy.counts().0, count);
    flows.iter().for_each(|&(client, backend)| answer(&mut copy, backend, client, UDP));
}

#[test]
fn a_patch_without_its_addresses_or_with_contradictory_ones_is_refused() {
    let config = config(1, &[1]);
    let (mut tier, mut patch) = (Tier::new(&config), Vec::new());
    (0..2).for_each(|n| _ = connect(&mut tier, client(n)));
    tier.slots[0].begin_export();
    tier.slots[0].export(Time::ZERO, 9, &mut patch);
    let import = |patch: &[u8]| Tier::new(&config).slots[0].import(patch, &tier.cx.policy, Time::ZERO);
    assert_eq!(import(&patch), Ok(()));
    assert_eq!(import(&patch[..patch.len() - 16]), Err(PatchError::Malformed));
    *patch.last_mut().unwrap() ^= 8;
    assert!(matches!(import(&patch), Err(PatchError::Conflict(_))));
}

#[test]
fn a_dead_owners_connections_are_reset_and_its_udp_is_refused() {
    let mut tier = Tier::successor(&config(4, &[2]));
    for (side, from, to) in [(Outside, CLIENT, VIP), (Backends, BACKEND, CLIENT)] {
        let reset = refusal(&mut tier, side, &packet(from, to, segment(ACK, 1, 2)), Discard::NoFlow);
        assert!(is_reset(&reset, [to, from]));
        let error = refusal(&mut tier, side, &packet(from, to, UDP), Discard::Quarantine);
        assert_eq!((&error[40..42], &error[48..]), (&PROHIBITED[..], &packet(from, to, UDP)[..]));
    }
}

#[test]
fn a_client_whose_backend_has_streamed_through_the_quarantine_is_told_before_it_gets_another() {
    let config = config(1, &[2]);
    let mut tier = Tier::successor(&config);
    for _ in 0..300 {
        tier.wait(Duration::from_secs(1));
        tier.send(Backends, &packet(BACKEND, CLIENT, UDP));
    }
    let mut tier = moved(tier, &config, Duration::ZERO);
    balance(&mut tier, client(1), UDP);
    refusal(&mut tier, Outside, &packet(CLIENT, VIP, UDP), Discard::Quarantine);
    tier.wait(Duration::from_secs(2));
    assert_eq!(balance(&mut tier, CLIENT, UDP), backend(2));
}

#[test]
fn packet_too_big_reaches_either_end_with_the_packet_as_that_end_sent_it() {
    let (mut tier, router) = (Tier::new(&config(16, &[1])), end(9, 9, 0));
    connect(&mut tier, CLIENT);
    let (up, down) = (segment(ACK, 1001, 5001), segment(ACK, 5001, 1001));
    for (router, shown) in [(router, router), ("[fe80::1]:0".parse().unwrap(), CLIENT)] {
        let out = passes(&mut tier, Outside, &too_big(router, VIP, &packet(VIP, CLIENT, down)));
        assert_eq!(out, routed(too_big(shown, BACKEND, &packet(BACKEND, CLIENT, down))));
        assert_eq!(read(&out).1.icmpv6().unwrap().icmp_type, Icmpv6Type::PacketTooBig { mtu: 1300 });
    }
    let out = passes(&mut tier, Backends, &too_big(router, CLIENT, &packet(CLIENT, BACKEND, up)));
    assert_eq!(out, routed(too_big(VIP, CLIENT, &packet(CLIENT, VIP, up))));

    tier.discards(Outside, &too_big(router, VIP, &packet(VIP, client(1), down)), Discard::NoFlow);
    tier.discards(Outside, &too_big(router, OTHER_VIP, &packet(VIP, CLIENT, down)), Discard::Malformed);
    let mut damaged = too_big(router, VIP, &packet(VIP, CLIENT, down));
    damaged[47] ^= 1;
    tier.discards(Outside, &damaged, Discard::BadChecksum);
}

#[test]
fn the_tier_answers_for_its_own_addresses_and_translates_nothing() {
    let mut tier = Tier::new(&config(4, &[1]));
    let pong = refusal(&mut tier, Outside, &packet(CLIENT, VIP, Transport::EchoRequest), Discard::VipPing);
    let mut sent = Vec::new();
    fragment::split(&pong, 1500, |it| sent.push(it.to_vec()));
    assert_eq!(sent, [packet(VIP, CLIENT, Transport::EchoReply)]);
    tier.discards(Outside, &packet(CLIENT, end(1, 3, 80), UDP), Discard::ForeignAddress);
    assert_eq!(
        refusal(&mut tier, Outside, &packet(CLIENT, end(1, 1, 81), UDP), Discard::NoVip)[40..42],
        PORT_UNREACHABLE
    );
    let mut last_hop = packet(CLIENT, VIP, UDP);
    last_hop[7] = 1;
    assert_eq!(refusal(&mut tier, Outside, &last_hop, Discard::TtlExceeded)[40..42], [3, 0]);
    for side in [Tenants, Backends] {
        let error =
            refusal(&mut tier, side, &packet(end(3, 1, 40_000), CLIENT, UDP), Discard::UnsupportedProtocol);
        assert_eq!(error[40..42], PROHIBITED);
    }
    assert_eq!(tier.counts(), (0, 0));
}

#[test]
fn options_pass_unchanged_and_a_chain_that_is_too_long_or_out_of_order_does_not() {
    let mut tier = Tier::new(&config(4, &[1]));
    let with = |to, headers: &[(u8, usize)]| {
        headers.iter().rfold(packet(CLIENT, to, UDP), |packet, &(kind, bytes)| extended(packet, kind, bytes))
    };
    let (hop, options, cut) = ((ipv6::HOP_BY_HOP, 8), (ipv6::DESTINATION_OPTIONS, 120), (ipv6::FRAGMENT, 8));
    assert_eq!(
        passes(&mut tier, Outside, &with(VIP, &[hop, options])),
        routed(with(BACKEND, &[hop, options]))
    );
    for headers in [&[options, hop][..], &[hop, options, cut], &[cut, cut]] {
        tier.discards(Outside, &with(VIP, headers), Discard::Malformed);
    }
    for (offset, is_last) in [(0, false), (8, true)] {
        let mut fragment = with(VIP, &[cut]);
        ip::Fragment::place(&mut fragment, offset, is_last).unwrap();
        tier.discards(Outside, &fragment, Discard::Fragment);
    }
}

#[test]
fn affinity_goes_by_the_clients_address_and_max_flows_by_the_vip() {
    let mut config = config(1, &[1, 2, 3, 4]);
    (config.vips[0].affinity, config.vips[0].max_flows) = (Affinity::ClientIp, Some(40));
    let mut tier = Tier::new(&config);
    assert_eq!(BTreeSet::from_iter((1..=20).map(|port| connect(&mut tier, end(2, 0, port)))).len(), 1);
    assert!(BTreeSet::from_iter((1..=20).map(|host| connect(&mut tier, client(host)))).len() > 1);
    refusal(&mut tier, Outside, &packet(CLIENT, VIP, UDP), Discard::VipFull);
    passes(&mut tier, Outside, &packet(CLIENT, OTHER_VIP, UDP));
}

#[test]
fn one_port_reaches_one_backend_through_two_vips() {
    let mut tier = Tier::new(&config(16, &[1]));
    let seen =
        [VIP, OTHER_VIP].map(|vip| (vip, read(&passes(&mut tier, Outside, &packet(CLIENT, vip, UDP))).0[0]));
    for (vip, source) in seen {
        assert_eq!(
            passes(&mut tier, Backends, &packet(BACKEND, source, UDP)),
            routed(packet(vip, CLIENT, UDP))
        );
    }
}

#[test]
fn a_gone_backend_a_removed_route_and_a_kill_each_reset_the_client() {
    let mut before = config(1, &[1]);
    let route =
        "side = 'backends'\nprefix = '2001:db8:3::/64'\nvia = ['10.9.0.1:4789']\nmac = '02:00:00:00:00:01'";
    before.edge.routes.push(toml::from_str(route).unwrap());
    let mut gone = before.clone();
    gone.vips[0].backends[0].state = BackendState::Gone;
    for after in [Some(gone), Some(config(1, &[1])), None] {
        let mut tier = Tier::new(&before);
        connect(&mut tier, CLIENT);
        tier.balances(&tier::udp(tier::CLIENT, tier::VIP));
        if let Some(after) = after {
            tier.follow(&[&before, &after]);
            tier.slots[0].apply_removals(&mut tier.cx);
        } else {
            let selector = Selector { host: "[2001:db8:2::/48]:50000".parse().ok(), ..Selector::default() };
            let ends = tier.slots[0].walk(0, Purpose::Kill(selector), &mut tier.cx).flows[0].ends;
            assert_eq!([ends.client, ends.server, ends.mapping], [CLIENT, VIP, BACKEND]);
        }
        assert!(is_reset(&tier.cx.take_notice().unwrap().2, [VIP, CLIENT]));
        assert_eq!(tier.counts().0, 1);
    }
}

#[test]
fn both_ends_of_a_flow_that_is_given_up_are_told_at_their_own_addresses() {
    let (mut tier, hour) = (Tier::new(&config(1, &[1])), Duration::from_hours(1));
    balance(&mut tier, CLIENT, UDP);
    tier.wait(hour);
    (tier.cx.lag, tier.cx.is_crowded) = (hour, true);
    tier.cx.silent_switches = Some(SilentSwitches { lag_of_others: Duration::ZERO, unrouted_for: hour });
    tier.expire();
    let told = std::iter::from_fn(|| tier.cx.take_notice()).map(|it| read(&it.2).0[1].ip());
    assert_eq!(Vec::from_iter(told), [CLIENT.ip(), BACKEND.ip()]);
}
