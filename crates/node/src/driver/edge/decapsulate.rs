//! What a switch does with an edge datagram before its state machine sees it, using what only the socket knows.
//!
//! It copies congestion marks from the outer header to the packets inside, and finishes the packets that a sender left
//! to a network card. Nearly every datagram needs neither, and is passed on without being copied.

use ferry_wire::edge::{self, VXLAN_OVERHEAD};
use ferry_wire::packet::ecn::Ecn;
use ferry_wire::packet::{ip, offload};

/// What the edge socket has read in one buffer.
pub(super) struct Received<'a> {
    pub bytes: &'a [u8],
    /// If the bytes are several datagrams, the size of each but the last.
    pub segment_bytes: usize,
    pub outer: Ecn,
}

/// A datagram that is ready to be read.
pub(super) enum Ready<'received, 'scratch> {
    Unchanged(&'received [u8]),
    Rewritten(&'scratch [u8]),
}

/// Gives `deliver` each datagram, ready to be read. Returns how many packets were dropped as a sign of congestion.
#[inline]
pub(super) fn decapsulate<'a>(received: Received<'a>, mut deliver: impl FnMut(Ready<'a, '_>)) -> u64 {
    let Received { bytes, segment_bytes, outer } = received;
    if bytes.len() > segment_bytes && is_one_packet(bytes) {
        // The sender asked for UDP segmentation inside the tunnel, so the size is that of the inner datagrams' data.
        return rewrite(bytes, Some(segment_bytes), outer, &mut |it| deliver(Ready::Rewritten(it)));
    }
    let (mut rest, mut dropped) = (bytes, 0);
    loop {
        let datagram;
        (datagram, rest) = rest.split_at(rest.len().min(segment_bytes));
        if outer.concerns_inner() || edge::vxlan_packet(datagram).is_some_and(offload::is_unfinished) {
            dropped += rewrite(datagram, None, outer, &mut |it| deliver(Ready::Rewritten(it)));
        } else {
            deliver(Ready::Unchanged(datagram));
        }
        if rest.is_empty() {
            return dropped;
        }
    }
}

fn is_one_packet(bytes: &[u8]) -> bool {
    let packet = edge::vxlan_packet(bytes).and_then(|packet| ip::split(packet).ok());
    packet.is_some_and(|(ip, ..)| VXLAN_OVERHEAD + ip.total_bytes() == bytes.len())
}

/// Delivers each packet in a VXLAN datagram of its own.
#[cold]
fn rewrite(
    datagram: &[u8],
    udp_segment_bytes: Option<usize>,
    outer: Ecn,
    deliver: &mut dyn FnMut(&[u8]),
) -> u64 {
    if edge::packets(datagram).any(|packet| packet.is_err()) {
        deliver(datagram);
        return 0;
    }
    let (mut single, mut dropped) = (Vec::new(), 0);
    for (vni, packet) in edge::packets(datagram).flatten() {
        let mut emit = |packet: &[u8]| {
            single.clear();
            edge::write_vxlan(&mut single, vni, edge::GATEWAY_MAC, packet);
            if outer.decapsulate(&mut single[VXLAN_OVERHEAD..]) {
                deliver(&single);
            } else {
                dropped += 1;
            }
        };
        if offload::is_unfinished(packet) {
            offload::finish(packet, udp_segment_bytes, emit);
        } else {
            emit(packet);
        }
    }
    dropped
}

#[cfg(test)]
mod tests {
    use etherparse::{IpEcn, IpHeaders, Ipv4Header, PacketBuilder, SlicedPacket, TransportSlice};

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

    fn delivered(bytes: &[u8], segment_bytes: usize, outer: u8) -> Vec<Vec<u8>> {
        let mut packets = Vec::new();
        decapsulate(Received { bytes, segment_bytes, outer: Ecn::of(outer) }, |ready| {
            let (Ready::Unchanged(datagram) | Ready::Rewritten(datagram)) = ready;
            packets.extend(edge::packets(datagram).map(|packet| packet.unwrap().1.to_vec()));
        });
        packets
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
            let (mut bundle, mut run) = (edge::BUNDLE_HEADER.to_vec(), Vec::new());
            for inner in 0..4 {
                edge::write_bundled(&mut bundle, 1, &udp(inner, b"x"));
                run.extend(vxlan(&udp(inner, b"x")));
            }
            assert_eq!(delivered(&bundle, bundle.len(), outer as u8), expected);
            assert_eq!(delivered(&run, run.len() / 4, outer as u8), expected);
        }
    }

    #[test]
    fn an_unfinished_checksum_is_finished_and_a_wrong_one_stays_wrong() {
        let right = udp(0, b"some data");
        let mut wrong = right.clone();
        wrong[30] ^= 1;
        assert_eq!(delivered(&vxlan(&unfinished(right.clone(), 6)), 9999, 0), [right]);
        assert_eq!(delivered(&vxlan(&wrong), 9999, 0), [wrong]);
    }

    #[test]
    fn a_large_udp_packet_becomes_the_datagrams_that_its_sender_asked_for() {
        let data = Vec::from_iter((0..2500).map(|at| at as u8));
        let packets = delivered(&vxlan(&unfinished(udp(0, &data), 6)), 1000, 0);
        let expected = Vec::from_iter(data.chunks(1000).map(|data| udp(0, data)[20..].to_vec()));
        assert_eq!(Vec::from_iter(packets.iter().map(|packet| &packet[20..])), expected);
    }

    #[test]
    fn a_large_tcp_packet_becomes_segments_of_which_only_the_last_closes() {
        let (data, mut packet) = (Vec::from_iter((0..65_300).map(|at| (at % 251) as u8)), Vec::new());
        ip(0).tcp(1000, 80, u32::MAX - 9, 500).ack(1).fin().write(&mut packet, &data).unwrap();
        let mut stream = Vec::new();
        for packet in delivered(&vxlan(&unfinished(packet, 16)), 1 << 16, 0) {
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
