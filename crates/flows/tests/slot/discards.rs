//! Packets that are wrong in themselves.

use ferry_flows::Discard;
use ferry_wire::Side::{self, Outside, Tenants};
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::tcp::Flags;
use proptest::prelude::*;

use crate::tier::*;

#[test]
fn each_fault_has_its_reason() {
    let (datagram, syn) = (udp(TENANT, SERVER), tcp(TENANT, SERVER, SYN, 0, 0));
    let with_byte = |packet: &[u8], at: usize, byte| [&packet[..at], &[byte], &packet[at + 1..]].concat();
    let mut tier = Tier::new(&config(64));
    for (packet, reason) in [
        (Vec::new(), Discard::Malformed),
        (datagram[..30].to_vec(), Discard::Malformed),
        (with_byte(&datagram, 0, 0x44), Discard::Malformed),
        (with_byte(&datagram, 25, 99), Discard::Malformed),
        (with_byte(&syn, 32, 0x60), Discard::Malformed),
        (with_byte(&datagram, 0, 0x55), Discard::NotIpv4),
        (with_byte(&datagram, 0, 0x65), Discard::Malformed),
        (with_byte(&datagram, 4, 1), Discard::BadChecksum),
        (with_header(&datagram, |ip| ip.more_fragments = true), Discard::Fragment),
        (with_header(&datagram, |ip| ip.fragment_offset = 1.try_into().unwrap()), Discard::Fragment),
        (
            packet(TENANT, SERVER, Transport::IcmpError { kind: 5, code: 0 }, &syn),
            Discard::UnsupportedProtocol,
        ),
        (udp(end([224, 0, 0, 1], 1), SERVER), Discard::BadAddress),
        (udp(TENANT, end([255; 4], 1)), Discard::BadAddress),
        (tcp(TENANT, SERVER, SYN | Flags::FIN, 0, 0), Discard::TcpFlags),
        (tcp(TENANT, SERVER, Flags(0), 0, 0), Discard::TcpFlags),
    ] {
        tier.discards(Tenants, &packet, reason);
    }
    let gre = with_header(&datagram, |ip| ip.protocol = 47.into());
    assert_eq!(
        tier.send(Tenants, &gre).0,
        ferry_flows::Verdict::Reply(Tenants, Discard::UnsupportedProtocol)
    );
    assert_eq!(tier.counts(), (0, 0));
}

#[test]
fn a_reply_that_reaches_the_wrong_slot_resets_nothing() {
    let mut tier = Tier::new(&config(2));
    let reply = tcp(SERVER, end([203, 0, 113, 1], 1537), ACK, 0, 0);
    let (verdict, _) = process(&mut tier.slots[0], &mut tier.cx, Outside, &reply);
    assert_eq!(verdict, ferry_flows::Verdict::Discard(Discard::WrongSlot));
}

/// Mends the checksum at `field`, so that damage gets past it to the code behind.
fn mend(bytes: &mut [u8], field: usize) {
    if bytes.len() >= field + 2 {
        bytes[field..field + 2].fill(0);
        let checksum = Sum::of(bytes).checksum();
        bytes[field..field + 2].copy_from_slice(&checksum);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn no_damage_causes_a_panic(
        base in 0..4_usize,
        side in prop::sample::select(&Side::ALL[..]),
        damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 0..4),
    ) {
        let mut tier = Tier::new(&config(1));
        let syn = tcp(TENANT, SERVER, SYN, 0, 0);
        let out = tier.forwards(Tenants, &syn, Outside);
        let error = packet(CLIENT, out.source, Transport::IcmpError { kind: 3, code: 4 }, &out.bytes);
        let mut packet = [syn, udp(CLIENT, VIP), tcp(SERVER, out.source, SYN_ACK, 0, 1), error][base].clone();
        for (at, byte) in damage {
            *at.get_mut(&mut packet) = byte;
        }
        if base == 3 {
            mend(&mut packet[28..48], 10);
            mend(&mut packet[20..], 2);
        }
        mend(&mut packet[..20], 10);
        tier.send(side, &packet);
    }
}
