//! The datagrams of the edge: standard VXLAN (RFC 7348), or edge bundles of many packets.

use std::net::SocketAddr;

use zerocopy::IntoBytes;

use crate::packet::ecn::Ecn;
use crate::packet::ndp::Solicitation;
use crate::packet::{arp, ipv6};

/// Begins an edge bundle: a mark that VXLAN's flags never have, and a version.
pub const BUNDLE_HEADER: [u8; 4] = [0xF0, 1, 0, 0];
/// What an edge bundle adds to each packet: its length and its VNI.
pub const BUNDLED_OVERHEAD: usize = 6;
/// The VXLAN header and the inner Ethernet header.
pub const VXLAN_OVERHEAD: usize = 22;

const VNI_PRESENT: u8 = 0x08;
const ETHERTYPE_IPV4: [u8; 2] = [0x08, 0x00];
const ETHERTYPE_IPV6: [u8; 2] = [0x86, 0xDD];
const ETHERTYPE_ARP: [u8; 2] = [0x08, 0x06];
/// What a tier gives as the gateway's address when it answers ARP. It takes frames for any other too.
pub const GATEWAY_MAC: [u8; 6] = [0x02, 0xFE, 0, 0, 0, 0x01];
/// The inner Ethernet source of all that a tier sends. It is not the gateway's, or a host that learns addresses would
/// send its packets to the instance that it last heard from, and not to a switch.
const SOURCE_MAC: [u8; 6] = [0x02, 0xFE, 0x53, 0x52, 0x43, 0x00];

/// The outer IP and UDP headers of a datagram for this next hop.
pub fn outer_header_bytes(via: SocketAddr) -> usize {
    if via.ip().to_canonical().is_ipv4() { 20 + 8 } else { 40 + 8 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EdgeError {
    #[error("the datagram ends inside a header or a packet")]
    Truncated,
    #[error("neither VXLAN nor an edge bundle")]
    UnknownFormat,
    #[error("the frame does not carry IP")]
    NotIp,
}

/// The VNI and the IP bytes of each packet in a datagram. An error is the last item.
pub fn packets(datagram: &[u8]) -> impl Iterator<Item = Result<(u32, &[u8]), EdgeError>> {
    let bundle = datagram.strip_prefix(&BUNDLE_HEADER);
    let mut single = bundle.is_none().then(|| read_ip(datagram));
    let mut rest = bundle.unwrap_or_default();
    std::iter::from_fn(move || if rest.is_empty() { single.take() } else { Some(read_bundled(&mut rest)) })
}

/// The IP bytes of a datagram that is plain VXLAN.
#[inline]
pub fn vxlan_packet(datagram: &[u8]) -> Option<&[u8]> {
    read_ip(datagram).ok().map(|(_, packet)| packet)
}

/// The source of the frame in a datagram that is plain VXLAN. An edge bundle has no frames.
#[inline]
pub fn source_mac(datagram: &[u8]) -> Option<[u8; 6]> {
    datagram.get(14..)?.first_chunk().copied().filter(|_| !datagram.starts_with(&BUNDLE_HEADER))
}

/// Whether a datagram's outer header should let routers mark it, because its packet's sender will heed the mark.
#[inline]
pub fn is_ecn_capable(datagram: &[u8]) -> bool {
    let traffic_class = |packet: &[u8]| Some(packet.get(1)? >> if ipv6::is_ipv6(packet) { 4 } else { 0 });
    vxlan_packet(datagram).and_then(traffic_class).is_some_and(|it| Ecn::of(it) != Ecn::NotCapable)
}

/// The VNI and the request, if the datagram is an ARP request.
pub fn arp_request(datagram: &[u8]) -> Option<(u32, &arp::Message)> {
    let (vni, message) = read_vxlan(datagram, ETHERTYPE_ARP).ok()?;
    Some((vni, arp::Message::read_request(message)?))
}

/// Appends a whole VXLAN datagram which says that the address asked for is the gateway.
pub fn write_arp_reply(out: &mut Vec<u8>, vni: u32, request: &arp::Message) {
    write_frame(out, vni, request.sender_mac, ETHERTYPE_ARP, request.reply(GATEWAY_MAC).as_bytes());
}

/// The VNI, the sender's MAC address and the message, if the datagram is a neighbour solicitation.
pub fn neighbour_solicitation(datagram: &[u8]) -> Option<(u32, [u8; 6], Solicitation)> {
    let (vni, packet) = read_vxlan(datagram, ETHERTYPE_IPV6).ok()?;
    Some((vni, source_mac(datagram)?, Solicitation::read(packet)?))
}

#[inline]
fn ethertype_of(packet: &[u8]) -> [u8; 2] {
    if ipv6::is_ipv6(packet) { ETHERTYPE_IPV6 } else { ETHERTYPE_IPV4 }
}

#[inline]
fn read_ip(datagram: &[u8]) -> Result<(u32, &[u8]), EdgeError> {
    read_vxlan(datagram, ethertype_of(datagram.get(VXLAN_OVERHEAD..).unwrap_or_default()))
}

#[inline]
fn read_vxlan(datagram: &[u8], ethertype: [u8; 2]) -> Result<(u32, &[u8]), EdgeError> {
    let (header, packet) = datagram.split_first_chunk::<VXLAN_OVERHEAD>().ok_or(EdgeError::Truncated)?;
    if header[0] & VNI_PRESENT == 0 {
        return Err(EdgeError::UnknownFormat);
    }
    if header[20..] != ethertype {
        return Err(EdgeError::NotIp);
    }
    Ok((u32::from_be_bytes([0, header[4], header[5], header[6]]), packet))
}

fn read_bundled<'a>(rest: &mut &'a [u8]) -> Result<(u32, &'a [u8]), EdgeError> {
    let (&[l0, l1, vni @ ..], body) =
        std::mem::take(rest).split_first_chunk::<BUNDLED_OVERHEAD>().ok_or(EdgeError::Truncated)?;
    let (packet, after) =
        body.split_at_checked(u16::from_be_bytes([l0, l1]).into()).ok_or(EdgeError::Truncated)?;
    *rest = after;
    Ok((u32::from_be_bytes(vni), packet))
}

/// Appends a whole VXLAN datagram.
pub fn write_vxlan(out: &mut Vec<u8>, vni: u32, mac: [u8; 6], packet: &[u8]) {
    write_frame(out, vni, mac, ethertype_of(packet), packet);
}

#[inline]
fn write_frame(out: &mut Vec<u8>, vni: u32, mac: [u8; 6], ethertype: [u8; 2], packet: &[u8]) {
    out.extend_from_slice(&[VNI_PRESENT, 0, 0, 0]);
    out.extend_from_slice(&(vni << 8).to_be_bytes());
    out.extend_from_slice(&mac);
    out.extend_from_slice(&SOURCE_MAC);
    out.extend_from_slice(&ethertype);
    out.extend_from_slice(packet);
}

/// Appends one packet to a datagram that began with [`BUNDLE_HEADER`].
#[inline]
pub fn write_bundled(out: &mut Vec<u8>, vni: u32, packet: &[u8]) {
    let ([l0, l1], [v0, v1, v2, v3]) = ((packet.len() as u16).to_be_bytes(), vni.to_be_bytes());
    out.extend_from_slice(&[l0, l1, v0, v1, v2, v3]);
    out.extend_from_slice(packet);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vxlan_carries_one_packet() {
        let mut datagram = Vec::new();
        write_vxlan(&mut datagram, 0x01_02_03, [2; 6], b"packet");
        assert_eq!(datagram[..8], [8, 0, 0, 0, 1, 2, 3, 0]);
        assert_eq!(packets(&datagram).collect::<Vec<_>>(), [Ok((0x01_02_03, &b"packet"[..]))]);
    }

    #[test]
    fn a_cut_bundle_gives_its_whole_packets_and_then_an_error() {
        let mut datagram = BUNDLE_HEADER.to_vec();
        write_bundled(&mut datagram, 1, b"first");
        write_bundled(&mut datagram, 2, b"second");
        datagram.pop();
        assert_eq!(
            packets(&datagram).collect::<Vec<_>>(),
            [Ok((1, &b"first"[..])), Err(EdgeError::Truncated)]
        );
    }
}
