//! Two tenants have the same addresses, the same peer and the same public address. One of them sends anything.

use ferry_protocol::{Machine, Switch, Worker};
use ferry_wire::message::Order;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::{fragment, ipv4};
use ferry_wire::{NodeId, edge};
use proptest::prelude::*;

use crate::tier::*;

const HOSTILE: u32 = 11;
const HONEST: u32 = 12;
const SECRET: u8 = 0xA5;

/// The packets that leave the tier after these datagrams.
fn leaving(datagrams: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let route = "{ prefix = '10.0.0.0/24', via = ['127.0.0.1:4789'], mac = '02:00:00:00:00:07' }";
    let tenants =
        [HOSTILE, HONEST].map(|vni| format!("tenants.t{vni} = {{ vni = {vni}, routes = [{route}] }}\n"));
    let mut tier = Tier::new(&format!("public = ['203.0.113.1']\n{}{ROUTE}", tenants.concat()));
    let (mut switch, mut worker) =
        (Switch::new(SWITCHES[0], applicant(0), 1), Worker::new(A, applicant(0), 1, [0; 32]));
    tier.order(&mut switch, tier.table());
    tier.order(&mut worker, tier.table());
    let [of_switch, of_worker] = [NodeId::Switch(SWITCHES[0]), NodeId::Worker(A)].map(|it| tier.life(it));
    let (mut datagrams, mut left) = (datagrams.iter(), Vec::new());
    for turn in 0..300 {
        tier.now = tier.now + ms(10);
        if turn >= 200 {
            datagrams.by_ref().take(2).for_each(|it| switch.handle_edge(tier.now, tier.now, address(1), it));
        }
        for (_, payload) in tier.poll(&mut switch).datagrams.iter().filter(|(to, _)| to.0 == of_worker) {
            worker.handle_datagram(tier.now, of_switch, payload);
        }
        worker.work_off(tier.now);
        let (incarnation, (held, clock)) = (of_worker.incarnation, Default::default());
        let out = tier
            .order(&mut worker, Order::Lease { incarnation, asked_at: tier.now, version: 0, held, clock });
        for (_, payload) in out.datagrams.iter().filter(|(to, _)| to.0 == of_switch) {
            switch.handle_datagram(tier.now, of_worker, payload);
        }
        left.extend(out.egress.iter().filter_map(|(_, it)| edge::vxlan_packet(it).map(<[u8]>::to_vec)));
    }
    left
}

/// Short and long datagrams, the last of them in three fragments.
fn packets_filled_with(byte: u8) -> Vec<Vec<u8>> {
    let [source, destination] = ["10.0.0.2:1000", "198.18.0.2:7"].map(|end| end.parse().unwrap());
    let mut packets = Vec::new();
    for bytes in [36, 36, 700, 2900] {
        let mut packet =
            Packet { source, destination, transport: Transport::Udp, payload: &vec![byte; bytes] }.to_vec();
        fragment::allow(&mut packet, 0);
        fragment::split(&packet, 1000, |piece| packets.push(piece.to_vec()));
    }
    packets
}

/// A packet like one of its neighbour's, with other bytes in its headers, and perhaps cut short or padded.
fn hostile_packet() -> impl Strategy<Value = Vec<u8>> {
    let changes = prop::collection::vec((0..28usize, any::<u8>()), 0..3);
    let padding = prop::collection::vec(any::<u8>(), 0..24);
    let like = prop::sample::select(packets_filled_with(1));
    (like, changes, prop::option::of(0..1100usize), padding).prop_map(
        |(mut packet, changes, cut, padding)| {
            changes.into_iter().for_each(|(at, byte)| packet[at] = byte);
            if let Ok((&ip, ..)) = ipv4::split_quoted(&packet) {
                ip.write_with_checksum(&mut packet[..ip.header_bytes()]);
            }
            packet.truncate(cut.unwrap_or(usize::MAX));
            [packet, padding].concat()
        },
    )
}

/// The honest tenant's first packet comes before all others, so that its flow has the same port in every run.
fn interleaved(hostile: &[Vec<Vec<u8>>], is_bundled: bool) -> Vec<Vec<u8>> {
    let mut datagrams = Vec::new();
    for (number, honest) in packets_filled_with(SECRET).iter().enumerate() {
        let others = hostile.get(number.wrapping_sub(1)).into_iter().flatten().map(|it| (HOSTILE, it));
        datagrams.extend(is_bundled.then(|| edge::PADDED_BUNDLE_HEADER.to_vec()));
        // A peer has no empty packet to bundle, and in this version its length would begin the padding.
        for (vni, packet) in others.filter(|it| !it.1.is_empty()).chain([(HONEST, honest)]) {
            datagrams.extend((!is_bundled).then(Vec::new));
            let datagram = datagrams.last_mut().unwrap();
            match is_bundled {
                true => edge::write_bundled(datagram, vni, packet),
                false => edge::write_vxlan(datagram, vni, [2; 6], packet),
            }
        }
    }
    datagrams
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn whatever_one_tenant_sends_the_others_packets_leave_as_they_would_alone(
        hostile in prop::collection::vec(prop::collection::vec(hostile_packet(), 0..12), 5),
        is_bundled: bool,
    ) {
        let [alone, beside] = [&[][..], &hostile].map(|hostile| {
            let mut left = leaving(&interleaved(hostile, is_bundled));
            left.retain(|packet| packet.windows(8).any(|it| it == [SECRET; 8]));
            left
        });
        prop_assert_eq!(alone.len(), packets_filled_with(SECRET).len());
        prop_assert_eq!(beside, alone);
    }
}
