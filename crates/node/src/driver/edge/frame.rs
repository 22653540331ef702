//! The checks that the kernel makes before a UDP socket gets a datagram, for frames that come by AF_XDP instead.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use ferry_wire::edge;
use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::ecn::Ecn;
use ferry_wire::packet::{ipv4, offload, udp};

use super::decapsulate::Received;

const ETHERNET_BYTES: usize = 14;
const ETHERTYPE_IPV6: [u8; 2] = [0x86, 0xdd];
const IPV6_BYTES: usize = 40;
const UDP: u8 = 17;

const MALFORMED: &str = "bad_outer_header";
const BAD_CHECKSUM: &str = "bad_outer_checksum";
const MARTIAN: &str = "martian";

/// The sender and the payload of a frame that the XDP program has found to be UDP for the edge, or why it is dropped.
/// `local` has the host's own addresses, sorted.
#[inline]
pub(super) fn read<'a>(
    frame: &'a [u8],
    local: &[IpAddr],
) -> Result<(SocketAddr, Received<'a>), &'static str> {
    let (ethernet, packet) = frame.split_first_chunk::<ETHERNET_BYTES>().ok_or(MALFORMED)?;
    let (source, addresses, traffic_class, payload): (IpAddr, _, _, _) = if ethernet
        .ends_with(&ETHERTYPE_IPV6)
    {
        let (ip, rest) =
            packet.split_first_chunk::<IPV6_BYTES>().filter(|(ip, _)| ip[0] >> 4 == 6).ok_or(MALFORMED)?;
        let payload = rest.get(..u16::from_be_bytes([ip[4], ip[5]]).into()).ok_or(MALFORMED)?;
        let source = Ipv6Addr::from(*ip[8..].first_chunk::<16>().ok_or(MALFORMED)?);
        if source.to_ipv4_mapped().is_some() {
            return Err(MARTIAN);
        }
        (source.into(), &ip[8..], ip[1] >> 4, payload)
    } else {
        let (ip, options, payload) = ipv4::split(packet).map_err(|_| MALFORMED)?;
        if !ip.checksum_is_right(options) {
            return Err(BAD_CHECKSUM);
        }
        if ip.source().is_broadcast() {
            return Err(MARTIAN);
        }
        (ip.source().into(), &packet[12..20], ip.traffic_class, payload)
    };
    // Peers on this host are trusted because nobody else can send from their addresses.
    if source.is_loopback()
        || source.is_unspecified()
        || source.is_multicast()
        || local.binary_search(&source).is_ok()
    {
        return Err(MARTIAN);
    }
    let (header, bytes) = udp::split(payload).map_err(|_| MALFORMED)?;
    if header.checksum != udp::NO_CHECKSUM {
        let [high, low] = header.total_bytes.to_bytes();
        let pseudo_header = Sum::of(addresses) + Sum::of(&[0, UDP, high, low]);
        // Over a virtual link a sender leaves this sum to a card that is not there, or an inner one that this sum counts
        // on. XDP is not told so, but can see it.
        let is_unfinished = || {
            pseudo_header.checksum() == header.checksum.map(|byte| !byte)
                || edge::vxlan_packet(bytes).is_some_and(offload::is_unfinished)
        };
        let datagram = &payload[..size_of::<udp::Header>() + bytes.len()];
        if !(pseudo_header + Sum::of(datagram)).is_right() && !is_unfinished() {
            return Err(BAD_CHECKSUM);
        }
    }
    let received = Received { bytes, outer: Ecn::of(traffic_class) };
    Ok((SocketAddr::new(source, header.source_port.get()), received))
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    const DATA: &[u8] = b"an odd payload.";

    fn frame(source: &str) -> Vec<u8> {
        let (ethernet, mut frame) = (PacketBuilder::ethernet2([2; 6], [4; 6]), Vec::new());
        let ip = match source.parse().unwrap() {
            IpAddr::V4(source) => ethernet.ipv4(source.octets(), [192, 0, 2, 1], 64),
            IpAddr::V6(source) => ethernet.ipv6(source.octets(), [0x20; 16], 64),
        };
        ip.udp(50_000, 4789).write(&mut frame, DATA).unwrap();
        frame
    }

    fn fate(frame: &[u8]) -> Result<(String, &[u8]), &'static str> {
        read(frame, &[[192, 0, 2, 21].into()]).map(|(from, received)| (from.to_string(), received.bytes))
    }

    #[test]
    fn a_frame_gives_its_sender_and_its_payload_without_padding() {
        for (source, sender) in [("192.0.2.9", "192.0.2.9:50000"), ("2001:db8::9", "[2001:db8::9]:50000")] {
            assert_eq!(fate(&[frame(source), vec![7; 5]].concat()), Ok((sender.into(), DATA)));
        }
    }

    #[test]
    fn a_frame_that_is_cut_short_or_has_a_changed_bit_is_dropped() {
        // IPv6 has no checksum for what comes before its addresses.
        for (frame, covered_from) in [(frame("192.0.2.9"), ETHERNET_BYTES), (frame("2001:db8::9"), 22)] {
            assert!((0..frame.len()).all(|bytes| fate(&frame[..bytes]).is_err()));
            for bit in covered_from * 8..frame.len() * 8 {
                let mut changed = frame.clone();
                changed[bit / 8] ^= 1 << (bit % 8);
                assert!(fate(&changed).is_err(), "bit {bit}");
            }
        }
    }

    #[test]
    fn a_sender_may_leave_the_udp_checksum_out() {
        for mut frame in [frame("192.0.2.9"), frame("2001:db8::9")] {
            let end = frame.len() - DATA.len();
            frame[end - 2..end].fill(0);
            assert!(fate(&frame).is_ok());
        }
    }

    #[test]
    fn an_address_that_cannot_be_another_hosts_is_dropped() {
        for source in
            ["127.0.0.1", "192.0.2.21", "0.0.0.0", "224.0.0.1", "255.255.255.255", "::1", "::ffff:192.0.2.9"]
        {
            assert_eq!(fate(&frame(source)), Err(MARTIAN), "{source}");
        }
    }
}
