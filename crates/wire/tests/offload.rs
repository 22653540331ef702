//! The work that a switch does in a network card's place.

use std::process::Command;

use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::tcp::{self, Flags};
use ferry_wire::packet::{Protocol, ip, offload};

const FAMILIES: [[&str; 2]; 2] = [["10.0.0.2:1000", "198.18.0.2:80"], ["[fd00::2]:1000", "[2001:db8::2]:80"]];

fn finished(packet: &[u8]) -> Vec<Vec<u8>> {
    let mut pieces = Vec::new();
    offload::finish(packet, |piece| pieces.push(piece.to_vec()));
    pieces
}

fn packet(ends: [&str; 2], transport: Transport, payload: &[u8]) -> Vec<u8> {
    let [source, destination] = ends.map(|end| end.parse().unwrap());
    <IpPacket>::to_vec(&IpPacket { source, destination, transport, payload })
}

/// As Linux hands it to a card.
fn unfinished(mut packet: Vec<u8>) -> Vec<u8> {
    let (ip, payload) = ip::split(&packet).unwrap();
    let at = ip.bytes() + if ip.protocol() == Some(Protocol::Tcp) { 16 } else { 6 };
    let field = ip.pseudo_header(payload.len() as u16).checksum().map(|byte| !byte);
    packet[at..][..2].copy_from_slice(&field);
    packet
}

fn segment(ends: [&str; 2], flags: Flags, urgent: u16, options: &[u8], data_bytes: usize) -> Vec<u8> {
    let transport = Transport::Tcp { flags, sequence: 0, acknowledgement: 1, window: 9, window_scale: None };
    let mut packet = packet(ends, transport, &[options, &vec![7; data_bytes]].concat());
    let (_, header) = ip::split_mut(&mut packet).unwrap();
    header[12] += options.len() as u8 / 4 * 16;
    header[18..20].copy_from_slice(&urgent.to_be_bytes());
    unfinished(packet)
}

/// Each piece's header, once its checksum has been found right.
fn headers(packet: &[u8]) -> Vec<tcp::Header> {
    let header = |piece: &Vec<u8>| {
        let (ip, payload) = ip::split(piece).unwrap();
        assert!((ip.pseudo_header(payload.len() as u16) + Sum::of(payload)).is_right());
        *tcp::split(payload).unwrap().0
    };
    finished(packet).iter().map(header).collect()
}

#[test]
fn generated_packets_become_the_very_bytes_that_the_kernel_makes_of_them() {
    let tool = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/kernel-segments");
    let run = Command::new(tool).arg("1000").output().unwrap();
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
    let lines = String::from_utf8(run.stdout).unwrap();
    let bytes = |hex: &str| {
        Vec::from_iter((0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..][..2], 16).unwrap()))
    };
    for (number, line) in lines.lines().enumerate() {
        let words = Vec::from_iter(line.split(' '));
        let (packet, expected) = (bytes(words[0]), Vec::from_iter(words[1..].iter().map(|it| bytes(it))));
        assert!(finished(&packet) == expected, "packet {number}: {:.300}", words[0]);
        assert!(expected.iter().all(|it| !offload::is_unfinished(it)), "packet {number}");
    }
    assert_eq!(lines.lines().count(), 1000);
}

#[test]
fn every_piece_before_the_end_of_urgent_data_points_to_it_and_no_later_one_is_urgent() {
    for (ends, urgent) in FAMILIES.into_iter().flat_map(|ends| (1..5000).map(move |it| (ends, it))) {
        for header in headers(&segment(ends, Flags::ACK | Flags::URG, urgent, &[], 4000)) {
            let left = urgent.saturating_sub(header.sequence.get() as u16);
            assert_eq!((header.flags.any(Flags::URG), header.urgent.get()), (left > 0, left));
        }
    }
}

#[test]
fn a_syn_a_reset_and_a_signed_segment_stay_whole() {
    let signature = |kind| [&[kind, 20][..], &[0; 18]].concat();
    for ends in FAMILIES {
        for (flags, options, count) in [
            (Flags::SYN, vec![], 1),
            (Flags::SYN | Flags::ACK, vec![], 1),
            (Flags::RST, vec![], 1),
            (Flags::ACK, signature(19), 1),
            (Flags::ACK, signature(29), 1),
            (Flags::ACK, signature(30), 2),
        ] {
            assert_eq!(headers(&segment(ends, flags, 0, &options, 1300)).len(), count);
        }
    }
}

#[test]
fn cwr_is_in_every_piece_only_where_it_is_part_of_a_counter() {
    for (options, expected) in [([1, 1, 1, 1], [true, false]), ([1, 1, 172, 2], [true, true])] {
        let headers = headers(&segment(FAMILIES[0], Flags::ACK | Flags::CWR, 0, &options, 1300));
        assert_eq!(Vec::from_iter(headers.iter().map(|it| it.flags.any(Flags::CWR))), expected);
    }
}

#[test]
fn a_jumbo_length_is_left_out_of_the_pieces() {
    let mut plain = segment(FAMILIES[1], Flags::ACK, 0, &[], 0);
    plain.resize(40 + (2 << 16) + 20, 7);
    plain[4..6].fill(0);
    let field = (Sum::of(&plain[56..58]) + Sum::of(&[0, 2])).checksum().map(|byte| !byte);
    plain[56..58].copy_from_slice(&field);
    let mut jumbo = [&plain[..40], &[6, 0, 0xC2, 4, 0, 2, 0, 28], &plain[40..]].concat();
    jumbo[6] = 0;
    assert_eq!(headers(&jumbo).len(), (2_usize << 16).div_ceil(1220));
    assert!(finished(&jumbo) == finished(&plain));
}

#[test]
fn a_datagram_that_carries_a_copy_of_an_unfinished_packet_keeps_its_data() {
    for ends in FAMILIES {
        let copy = [&[0; 22][..], &segment(ends, Flags::ACK, 0, &[], 100)].concat();
        let right = packet(ends, Transport::Udp, &copy);
        let mut damaged = right.clone();
        damaged[right.len() - copy.len()] ^= 1;
        assert_eq!(finished(&unfinished(right.clone())), std::slice::from_ref(&right));
        assert_eq!([finished(&right), finished(&damaged)], [[right], [damaged]]);
    }
}
