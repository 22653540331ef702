//! What a switch does with an edge datagram before its state machine sees it, using what only the socket knows.
//!
//! It copies congestion marks from the outer header to the packets inside, and finishes the packets that a sender left
//! to a network card. Nearly every datagram needs neither, and is passed on without being copied.

use ferry_wire::edge::{self, BUNDLE_HEADER, BUNDLED_OVERHEAD, VXLAN_OVERHEAD};
use ferry_wire::packet::ecn::Ecn;
use ferry_wire::packet::offload;

/// One datagram. The kernel has said where it ends, and no byte inside it has.
pub(super) struct Received<'a> {
    pub bytes: &'a [u8],
    pub outer: Ecn,
}

/// A datagram that is ready to be read.
pub(super) enum Ready<'received, 'scratch> {
    Unchanged(&'received [u8]),
    Rewritten(&'scratch [u8]),
}

/// Gives `deliver` the datagram, or those that a card would have cut it into. Returns how many packets were dropped as a sign of congestion.
#[inline]
pub(super) fn decapsulate<'a>(received: Received<'a>, mut deliver: impl FnMut(Ready<'a, '_>)) -> u64 {
    let Received { bytes, outer } = received;
    if outer.concerns_inner() || edge::vxlan_packet(bytes).is_some_and(offload::is_unfinished) {
        return rewrite(bytes, outer, &mut |it| deliver(Ready::Rewritten(it)));
    }
    deliver(Ready::Unchanged(bytes));
    0
}

/// Changes nothing but the packets. The state machine must see the sender's own framing, since it tells customers apart by
/// a frame's source, and has other rules for bundles.
#[cold]
fn rewrite(datagram: &[u8], outer: Ecn, deliver: &mut dyn FnMut(&[u8])) -> u64 {
    let Some(packet) = edge::vxlan_packet(datagram) else { return mark_bundle(datagram, outer, deliver) };
    let (mut frame, mut dropped) = (datagram[..VXLAN_OVERHEAD].to_vec(), 0);
    offload::finish(packet, |packet| {
        frame.truncate(VXLAN_OVERHEAD);
        frame.extend_from_slice(packet);
        if outer.decapsulate(&mut frame[VXLAN_OVERHEAD..]) {
            deliver(&frame);
        } else {
            dropped += 1;
        }
    });
    dropped
}

/// What is no bundle passes as it is, and so does the end of one that is cut short.
fn mark_bundle(datagram: &[u8], outer: Ecn, deliver: &mut dyn FnMut(&[u8])) -> u64 {
    if !edge::is_bundle(datagram) {
        deliver(datagram);
        return 0;
    }
    let (header, mut rest) = datagram.split_at(BUNDLE_HEADER.len());
    let (mut bundle, mut dropped) = (header.to_vec(), 0);
    for (vni, packet) in edge::packets(datagram).flatten() {
        let start = bundle.len();
        edge::write_bundled(&mut bundle, vni, packet);
        rest = &rest[bundle.len() - start..];
        if !outer.decapsulate(&mut bundle[start + BUNDLED_OVERHEAD..]) {
            bundle.truncate(start);
            dropped += 1;
        }
    }
    bundle.extend_from_slice(rest);
    deliver(&bundle);
    dropped
}

#[cfg(test)]
mod tests {
    use etherparse::{IpEcn, IpHeaders, Ipv4Header, PacketBuilder, SlicedPacket, TransportSlice};
    use ferry_wire::packet::ip;

    use super::*;

    fn ip(ecn: u8) -> etherparse::PacketBuilderStep<IpHeaders> {
        let (source, destination, ecn) = ([10, 0, 0, 2], [198, 18, 0, 2], IpEcn::try_new(ecn).unwrap());
        let header = Ipv4Header { source, destination, ecn, time_to_live: 64, ..Default::default() };
        PacketBuilder::ip(IpHeaders::Ipv4(header, Default::default()))
    }

    fn udp(ecn: u8, data: &[u8]) -> Vec<u8> {
        let mut packet = Vec::new();
        ip(ecn).udp(1000, 53).write(&mut packet, data).unwrap();
        packet
    }

    /// As Linux hands it to a card.
    fn unfinished(mut packet: Vec<u8>, checksum_at: usize) -> Vec<u8> {
        let (ip, payload) = ip::split(&packet).unwrap();
        let field = ip.pseudo_header(payload.len() as u16).checksum().map(|byte| !byte);
        packet[20 + checksum_at..][..2].copy_from_slice(&field);
        packet
    }

    fn datagrams(bytes: &[u8], outer: u8) -> Vec<Vec<u8>> {
        let mut datagrams = Vec::new();
        decapsulate(Received { bytes, outer: Ecn::of(outer) }, |ready| {
            let (Ready::Unchanged(datagram) | Ready::Rewritten(datagram)) = ready;
            datagrams.push(datagram.to_vec());
        });
        datagrams
    }

    fn delivered(bytes: &[u8], outer: u8) -> Vec<Vec<u8>> {
        let datagrams = datagrams(bytes, outer);
        datagrams.iter().flat_map(|it| edge::packets(it)).map(|packet| packet.unwrap().1.to_vec()).collect()
    }

    fn vxlan(packet: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, 1, [2; 6], packet);
        datagram
    }

    #[test]
    fn marks_follow_the_table_of_rfc_6040_alone_and_in_bundles() {
        // A row for each inner codepoint, and a column for each outer one.
        let table = [
            [Some(0), Some(0), Some(0), None],
            [Some(1), Some(1), Some(1), Some(3)],
            [Some(2), Some(1), Some(2), Some(3)],
            [Some(3); 4],
        ];
        for outer in 0..4 {
            let expected = Vec::from_iter(table.iter().filter_map(|row| row[outer]).map(|it| udp(it, b"x")));
            let (mut bundle, mut alone) = (edge::BUNDLE_HEADER.to_vec(), Vec::new());
            for inner in 0..4 {
                edge::write_bundled(&mut bundle, 1, &udp(inner, b"x"));
                alone.extend(delivered(&vxlan(&udp(inner, b"x")), outer as u8));
            }
            assert_eq!(delivered(&bundle, outer as u8), expected);
            assert_eq!(alone, expected);
        }
    }

    #[test]
    fn a_rewritten_frame_keeps_its_senders_header() {
        let mut large = Vec::new();
        ip(2).tcp(1000, 80, 1, 500).ack(1).write(&mut large, &[7; 3000]).unwrap();
        let (small, large) = (unfinished(udp(2, &[7; 300]), 6), unfinished(large, 16));
        for (packet, outer, count) in
            [(&udp(2, b"x"), 1, 1), (&udp(2, b"x"), 3, 1), (&small, 0, 1), (&large, 3, 3)]
        {
            let mut frame = vxlan(packet);
            frame[14..20].copy_from_slice(&[2, 0, 0, 0, 0, 7]);
            let datagrams = datagrams(&frame, outer);
            let headers = Vec::from_iter(datagrams.iter().map(|it| &it[..VXLAN_OVERHEAD]));
            assert_eq!(headers, vec![&frame[..VXLAN_OVERHEAD]; count]);
        }
    }

    #[test]
    fn a_marked_bundle_stays_a_bundle_with_its_whole_vnis_and_its_broken_end() {
        let bundle = |marks: &[u8]| {
            let mut bundle = BUNDLE_HEADER.to_vec();
            marks.iter().for_each(|&ecn| edge::write_bundled(&mut bundle, 1 << 24 | 1, &udp(ecn, b"x")));
            [bundle, vec![0, 99, 0, 0, 0, 1, 0x45]].concat()
        };
        assert_eq!(datagrams(&bundle(&[2, 0, 1]), 3), [bundle(&[3, 3])]);
    }

    #[test]
    fn an_unfinished_checksum_is_finished_and_a_wrong_one_stays_wrong() {
        let right = udp(0, b"some data");
        let mut wrong = right.clone();
        wrong[30] ^= 1;
        assert_eq!(delivered(&vxlan(&unfinished(right.clone(), 6)), 0), [right]);
        assert_eq!(delivered(&vxlan(&wrong), 0), [wrong]);
    }

    #[test]
    fn a_large_tcp_packet_becomes_segments_of_which_only_the_last_closes() {
        let (data, mut packet) = (Vec::from_iter((0..65_300).map(|at| (at % 251) as u8)), Vec::new());
        ip(0).tcp(1000, 80, u32::MAX - 9, 500).ack(1).fin().write(&mut packet, &data).unwrap();
        let mut stream = Vec::new();
        for packet in delivered(&vxlan(&unfinished(packet, 16)), 0) {
            let (ip, _) = Ipv4Header::from_slice(&packet).unwrap();
            let Some(TransportSlice::Tcp(tcp)) = SlicedPacket::from_ip(&packet).unwrap().transport else {
                panic!("not TCP")
            };
            assert!(packet.len() <= 1280 && ip.header_checksum == ip.calc_header_checksum());
            assert_eq!(tcp.calc_checksum_ipv4(ip.source, ip.destination), Ok(tcp.checksum()));
            assert_eq!(tcp.sequence_number(), (u32::MAX - 9).wrapping_add(stream.len() as u32));
            stream.extend_from_slice(tcp.payload());
            assert_eq!(tcp.fin(), stream.len() == data.len());
        }
        assert_eq!(stream, data);
    }
}
