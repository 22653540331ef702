//! How a switch tells a worker the size of the largest fragment in which an IPv4 packet came. Since format 9.
//!
//! A trailer follows the packet, where padding would, so it stays with the packet through every queue and move. A sender could
//! put the same there, so it has a tag that is made from the tier's key. It never leaves the tier.

use siphasher::sip::SipHasher13;

use super::ipv4;

pub const TRAILER_BYTES: usize = 8;

/// Every link is taken to carry an IPv4 packet of this size whole, so none that is as short has a trailer.
pub const UNFRAGMENTED_BYTES: usize = 576;

/// Writes and reads a tier's trailers: a size of 16 bits, and then this tag.
#[derive(Clone, Copy, Debug)]
pub struct Trailers([u8; 6]);

impl Trailers {
    pub fn new([k0, k1]: [u64; 2]) -> Self {
        let [tag @ .., _, _] = SipHasher13::new_with_keys(k0, k1).hash(b"trailer").to_be_bytes();
        Self(tag)
    }

    /// The packet with a trailer in place of any padding. None if it needs none, as in IPv6, whose fragments leave in a size
    /// that every link carries.
    pub fn add(self, packet: &[u8], largest_fragment: u16) -> Option<Vec<u8>> {
        let bytes = usize::from(ipv4::split(packet).ok()?.0.total_bytes.get());
        (bytes > UNFRAGMENTED_BYTES)
            .then(|| [&packet[..bytes], &largest_fragment.to_be_bytes(), &self.0].concat())
    }

    /// The packet without its trailer, and what that said.
    #[inline]
    pub fn take(self, packet: &mut [u8]) -> (&mut [u8], Option<u16>) {
        let largest_fragment = self.read(packet);
        let end = packet.len() - largest_fragment.map_or(0, |_| TRAILER_BYTES);
        (&mut packet[..end], largest_fragment)
    }

    #[inline(always)]
    pub fn read(self, packet: &[u8]) -> Option<u16> {
        (packet.len() > UNFRAGMENTED_BYTES && packet.ends_with(&self.0)).then(|| read_tagged(packet))?
    }
}

#[cold]
fn read_tagged(packet: &[u8]) -> Option<u16> {
    let (packet, &[high, low, ..]) = packet.split_last_chunk::<TRAILER_BYTES>()?;
    ipv4::split(packet).ok().map(|_| u16::from_be_bytes([high, low]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::build::{Packet, Transport};

    fn udp(payload: &[u8]) -> Vec<u8> {
        let end = "10.0.0.1:9".parse().unwrap();
        Packet { source: end, destination: end, transport: Transport::Udp, payload }.to_vec()
    }

    #[test]
    fn only_the_tiers_own_trailer_is_read_and_never_a_packets_data() {
        let [own, other] = [[1, 2], [1, 3]].map(Trailers::new);
        let packet = own.add(&[udp(&[7; 549]), vec![0; 5]].concat(), 300).unwrap();
        assert_eq!(packet.len(), UNFRAGMENTED_BYTES + 1 + TRAILER_BYTES);
        assert_eq!(
            [own.read(&packet), other.read(&packet), own.read(&udp(&packet))],
            [Some(300), None, None]
        );
        assert_eq!(own.add(&udp(&[7; 548]), 300), None);
    }
}
