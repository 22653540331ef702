//! All that reads or cuts up one packet outside a slot, in either family.

use ferry_wire::barrier_ping::BarrierPing;
use ferry_wire::packet::build::IpPacket;
use ferry_wire::packet::ecn::Ecn;
use ferry_wire::packet::ip::{self, Fragment};
use ferry_wire::packet::ndp::{SOLICITATION, Solicitation};
use ferry_wire::packet::{fragment, offload};

use crate::Target;
use crate::packet::{IPV6_CLIENT, IPV6_VIP, is_sound, kinds, mend};

pub const HEADERS: Target = Target { name: "headers", run: headers, seeds };

/// The first byte sets the MTU, and the rest is the packet. That is tried as it is, and with its checksums mended.
fn headers(input: &[u8]) {
    let Some((&first, packet)) = input.split_first() else { return };
    let mut mended = packet.to_vec();
    mend(&mut mended);
    for packet in [packet, &mended] {
        BarrierPing::answered_by([1, 2], packet);
        if let Some(request) = Solicitation::read(packet) {
            assert!(is_sound(&request.reply([2; 6])), "the advertisement is malformed");
        }
        let mut marked = packet.to_vec();
        Ecn::Congested.decapsulate(&mut marked);
        assert_eq!(is_sound(&marked), is_sound(packet));
        if offload::is_unfinished(packet) {
            offload::finish(packet, |it| assert!(it == packet || is_sound(it)));
        }
        cut(packet, fragment::MIN_MTU + usize::from(first));
    }
}

/// The fragments must fit, and must follow each other from the payload's first byte to its last.
fn cut(packet: &[u8], mtu: usize) {
    if ip::is_fragment(packet) || fragment::is_too_big(packet, mtu) {
        return;
    }
    let Ok((_, payload)) = ip::split(packet) else { return };
    let mut joined = Vec::new();
    fragment::split(packet, mtu, |piece| {
        assert!(piece.len() <= mtu, "a fragment is too large");
        let place = Fragment::of(piece).map_or((0, 0), |it| (it.offset, it.header_bytes));
        assert_eq!(place.0, joined.len());
        joined.extend_from_slice(&piece[place.1..]);
    });
    assert!(joined.ends_with(payload), "bytes are lost");
}

fn seeds() -> Vec<Vec<u8>> {
    let [sender, target] = [IPV6_CLIENT, IPV6_VIP].map(|end| ip::to_ipv6(end.ip()));
    let mut solicitation = Solicitation { sender, target }.reply([2; 6]);
    solicitation[40] = SOLICITATION;
    let packets = kinds().into_iter().flat_map(|(_, source, destination, transport)| {
        let whole = IpPacket { source, destination, transport, payload: &[7; 100] }.to_vec();
        let mut reassembled = whole.clone();
        fragment::allow(&mut reassembled, 1);
        [whole, reassembled]
    });
    packets.chain([solicitation]).map(|packet| [vec![0], packet].concat()).collect()
}
