//! What a switch tells a worker of a packet whose size is not the one that its sender chose. Since format 9.
//!
//! It follows the packet, where padding would, so it stays with the packet through every queue and move. A sender could
//! put the same there, so it has a tag that is made from the tier's key. It never leaves the tier.

use siphasher::sip::SipHasher13;

use super::ip;

pub const TRAILER_BYTES: usize = 8;

/// How large the pieces may be in which a packet leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pieces {
    /// It is TCP that was left to a network card, which would have cut it to the connection's MSS.
    Segments,
    /// It came in fragments, of which the largest had so many bytes.
    Fragments(u16),
}

/// Writes and reads a tier's trailers: a size of 16 bits, which is zero for segments, and then this tag.
#[derive(Clone, Copy, Debug)]
pub struct Trailers([u8; 6]);

impl Trailers {
    pub fn new([k0, k1]: [u64; 2]) -> Self {
        let [tag @ .., _, _] = SipHasher13::new_with_keys(k0, k1).hash(b"trailer").to_be_bytes();
        Self(tag)
    }

    /// The packet with a trailer in place of any padding. None if it is not sound.
    pub fn add(self, packet: &[u8], pieces: Pieces) -> Option<Vec<u8>> {
        let size = if let Pieces::Fragments(bytes) = pieces { bytes } else { 0 };
        Some([&packet[..ip::split(packet).ok()?.0.total_bytes()], &size.to_be_bytes(), &self.0].concat())
    }

    /// The packet without its trailer, and what that said.
    #[inline]
    pub fn take(self, packet: &mut [u8]) -> (&mut [u8], Option<Pieces>) {
        let pieces = self.read(packet);
        let end = packet.len() - pieces.map_or(0, |_| TRAILER_BYTES);
        (&mut packet[..end], pieces)
    }

    #[inline(always)]
    pub fn read(self, packet: &[u8]) -> Option<Pieces> {
        packet.ends_with(&self.0).then(|| read_tagged(packet))?
    }
}

#[cold]
fn read_tagged(packet: &[u8]) -> Option<Pieces> {
    let (packet, &[high, low, ..]) = packet.split_last_chunk::<TRAILER_BYTES>()?;
    ip::split(packet).ok()?;
    Some(match u16::from_be_bytes([high, low]) {
        0 => Pieces::Segments,
        bytes => Pieces::Fragments(bytes),
    })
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
        for pieces in [Pieces::Segments, Pieces::Fragments(1100)] {
            let packet = own.add(&[udp(b"data"), vec![0; 5]].concat(), pieces).unwrap();
            assert_eq!(packet.len(), udp(b"data").len() + TRAILER_BYTES);
            assert_eq!(
                [own.read(&packet), other.read(&packet), own.read(&udp(&packet))],
                [Some(pieces), None, None]
            );
        }
    }
}
