//! The packets of a scenario. Each is wholly determined by a few fields, so every byte can be checked.
//!
//! The stamp that names a packet is the timestamps option of TCP, which SYNs and resets can carry
//! too, or the first eight bytes of UDP's payload.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::LazyLock;

use bitflags::bitflags;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

pub const WINDOW: u16 = u16::MAX;
pub const WINDOW_SCALE: u8 = 10;

const IP_BYTES: usize = 20;
const TCP_BYTES: usize = 32;
const UDP_BYTES: usize = 16;
const TTL: u8 = 64;
const DONT_FRAGMENT: u32 = 0x4000;
/// Two no-operations, and the head of the timestamps option.
const TIMESTAMPS: u32 = 0x0101_080A;
/// A segment size of 536, which no route makes the tier clamp, and the window scale.
const SYN_OPTIONS: [u8; 8] = [2, 4, 0x02, 0x18, 1, 3, 3, WINDOW_SCALE];
/// How many different payloads there are of each length.
const FILLER_STARTS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Protocol {
    Tcp = 6,
    Udp = 17,
}

impl Protocol {
    /// The size of a packet that has nothing but its headers and its stamp.
    pub const fn least_bytes(self) -> u16 {
        (IP_BYTES + if matches!(self, Self::Tcp) { TCP_BYTES } else { UDP_BYTES }) as u16
    }
}

bitflags! {
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Flags: u8 {
        const FIN = 1;
        const SYN = 2;
        const RST = 4;
        const PSH = 8;
        const ACK = 16;
    }
}

/// What a tier must leave as it is. For UDP, only `filler_bytes` is ever set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Segment {
    pub seq: u32,
    pub ack: u32,
    pub filler_bytes: u16,
    pub flags: Flags,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The low bits of the packet's position among all that its shard has sent.
    pub serial: u32,
    pub shard: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    pub protocol: Protocol,
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub stamp: Stamp,
    pub segment: Segment,
}

impl Stamp {
    /// Looks no further than it must: the rest of the packet may be damaged.
    #[inline]
    pub fn find(bytes: &[u8]) -> Option<Self> {
        let at = match *bytes.get(9)? {
            6 if bytes.get(IP_BYTES + 12)? >> 4 >= 8 => IP_BYTES + TCP_BYTES - 8,
            17 => IP_BYTES + UDP_BYTES - 8,
            _ => return None,
        };
        let [serial, shard] = words(bytes.get(at..)?)?;
        Some(Self { serial, shard })
    }
}

impl Packet {
    #[inline]
    pub fn bytes(&self) -> u16 {
        let is_syn = self.segment.flags.contains(Flags::SYN);
        self.protocol.least_bytes()
            + if is_syn { SYN_OPTIONS.len() as u16 } else { self.segment.filler_bytes }
    }

    /// The source and the destination of a packet that has a stamp.
    #[inline]
    pub fn ends(bytes: &[u8]) -> (SocketAddrV4, SocketAddrV4) {
        let [.., source, destination, ports] = words::<6>(bytes).unwrap_or_default();
        let end = |address, port| SocketAddrV4::new(Ipv4Addr::from_bits(address), port as u16);
        (end(source, ports >> 16), end(destination, ports))
    }

    /// `out` has just the packet's size.
    #[inline(always)]
    pub fn write(&self, out: &mut [u8]) {
        // Compiled apart for each protocol, the header stays in registers.
        match self.protocol {
            Protocol::Tcp => Self { protocol: Protocol::Tcp, ..*self }.write_either(out),
            Protocol::Udp => Self { protocol: Protocol::Udp, ..*self }.write_either(out),
        }
    }

    #[inline(always)]
    fn write_either(&self, out: &mut [u8]) {
        let (tail, tail_sum) = self.tail();
        let (mut header, header_bytes) = self.header(TTL, tail.len());
        let (ip_sum, transport_sum) = self.sums(&header, header_bytes + tail.len(), tail_sum);
        header[2] |= u32::from(!ip_sum);
        match self.protocol {
            Protocol::Tcp => header[9] |= u32::from(!transport_sum) << 16,
            // Zero would say that there is no checksum.
            Protocol::Udp if transport_sum == 0xFFFF => header[6] |= 0xFFFF,
            Protocol::Udp => header[6] |= u32::from(!transport_sum),
        }
        let (head, rest) = out.split_at_mut(header_bytes);
        head.as_chunks_mut().0.iter_mut().zip(header).for_each(|(out, word)| *out = word.to_be_bytes());
        rest.copy_from_slice(tail);
    }

    /// Reads the packet that `bytes` are, if they are exactly what [`Self::write`] gives for `segment`
    /// and `stamp` between some two ends, after at most one hop.
    #[inline(always)]
    pub fn read(
        bytes: &[u8],
        protocol: Protocol,
        stamp: Stamp,
        segment: Segment,
    ) -> Result<Self, &'static str> {
        match protocol {
            Protocol::Tcp => Self::read_either(bytes, Protocol::Tcp, stamp, segment),
            Protocol::Udp => Self::read_either(bytes, Protocol::Udp, stamp, segment),
        }
    }

    #[inline(always)]
    fn read_either(
        bytes: &[u8],
        protocol: Protocol,
        stamp: Stamp,
        segment: Segment,
    ) -> Result<Self, &'static str> {
        let mut seen = [0; 13];
        match protocol {
            Protocol::Tcp => seen = words(bytes).ok_or("it is cut short")?,
            Protocol::Udp => seen[..9].copy_from_slice(&words::<9>(bytes).ok_or("it is cut short")?),
        }
        let (source, destination) = Self::ends(bytes);
        let packet = Self { protocol, source, destination, stamp, segment };
        let (tail, tail_sum) = packet.tail();
        let ttl = ((seen[2] >> 24) as u8).clamp(TTL - 1, TTL);
        let (expected, header_bytes) = packet.header(ttl, tail.len());
        if bytes[header_bytes..] != *tail {
            return Err("its payload has changed");
        }
        let sums = packet.sums(&seen, bytes.len(), tail_sum);
        if sums != (0xFFFF, 0xFFFF) || (protocol == Protocol::Udp && seen[6] as u16 == 0) {
            return Err("a checksum is wrong");
        }
        seen[2] &= 0xFFFF_0000;
        match protocol {
            Protocol::Tcp => seen[9] &= 0xFFFF,
            Protocol::Udp => seen[6] &= 0xFFFF_0000,
        }
        let difference = seen.iter().zip(expected).fold(0, |bits, (seen, expected)| bits | (seen ^ expected));
        if difference == 0 { Ok(packet) } else { Err("a header has changed") }
    }

    /// Everything up to the end of the stamp, as words with the checksums left zero, and its size.
    #[inline(always)]
    fn header(&self, ttl: u8, tail_bytes: usize) -> ([u32; 13], usize) {
        let Self { protocol, source, destination, stamp, segment } = *self;
        let header_bytes = usize::from(protocol.least_bytes());
        let total_bytes = (header_bytes + tail_bytes) as u32;
        let mut header = [0; 13];
        header[..6].copy_from_slice(&[
            0x4500_0000 | total_bytes,
            stamp.serial << 16 | DONT_FRAGMENT,
            u32::from(ttl) << 24 | (protocol as u32) << 16,
            source.ip().to_bits(),
            destination.ip().to_bits(),
            u32::from(source.port()) << 16 | u32::from(destination.port()),
        ]);
        if protocol == Protocol::Udp {
            header[6..9].copy_from_slice(&[(total_bytes - IP_BYTES as u32) << 16, stamp.serial, stamp.shard]);
        } else {
            let offset_words = if segment.flags.contains(Flags::SYN) { 10 } else { 8 };
            let control = offset_words << 28 | u32::from(segment.flags.bits()) << 16 | u32::from(WINDOW);
            let rest = [segment.seq, segment.ack, control, 0, TIMESTAMPS, stamp.serial, stamp.shard];
            header[6..].copy_from_slice(&rest);
        }
        (header, header_bytes)
    }

    /// What follows the stamp, and the sum of its 16-bit words.
    #[inline(always)]
    fn tail(&self) -> (&'static [u8], u64) {
        if self.segment.flags.contains(Flags::SYN) {
            return (&SYN_OPTIONS, u64::from_be_bytes(SYN_OPTIONS) % 0xFFFF);
        }
        FILLER.take(self.stamp.serial as usize % FILLER_STARTS, self.segment.filler_bytes.into())
    }

    /// The ones' complement sums that the checksums of IP and of the transport cover.
    #[inline(always)]
    fn sums(&self, header: &[u32; 13], total_bytes: usize, tail_sum: u64) -> (u16, u16) {
        let sum = |words: &[u32]| words.iter().map(|&word| u64::from(word)).sum::<u64>();
        let pseudo_header = sum(&header[3..5]) + self.protocol as u64 + (total_bytes - IP_BYTES) as u64;
        (fold(sum(&header[..5])), fold(pseudo_header + sum(&header[5..]) + tail_sum))
    }
}

#[inline]
fn words<const N: usize>(bytes: &[u8]) -> Option<[u32; N]> {
    bytes.as_chunks().0.first_chunk::<N>().map(|words| words.map(u32::from_be_bytes))
}

#[inline]
fn fold(sum: u64) -> u16 {
    ((sum - 1) % 0xFFFF + 1) as u16
}

/// Payloads are slices of one random string, whose running sums make their checksums free.
struct Filler {
    bytes: Vec<u8>,
    sums: Vec<u32>,
}

static FILLER: LazyLock<Filler> = LazyLock::new(|| {
    let mut bytes = vec![0; 2 * FILLER_STARTS + (1 << 16)];
    SmallRng::seed_from_u64(0).fill(&mut bytes[..]);
    let running = bytes
        .as_chunks()
        .0
        .iter()
        .scan(0, |sum, &word| Some(std::mem::replace(sum, *sum + u32::from(u16::from_be_bytes(word)))));
    Filler { sums: running.collect(), bytes }
});

impl Filler {
    #[inline]
    fn take(&self, start_word: usize, bytes: usize) -> (&[u8], u64) {
        let filler = &self.bytes[2 * start_word..][..bytes];
        let odd_byte = if bytes % 2 == 1 { u32::from(filler[bytes - 1]) << 8 } else { 0 };
        (filler, u64::from(self.sums[start_word + bytes / 2] - self.sums[start_word] + odd_byte))
    }
}

#[cfg(test)]
mod tests {
    use etherparse::{PacketHeaders, TransportHeader};

    use super::*;

    fn samples() -> impl Iterator<Item = Packet> {
        let tcp =
            |flags, filler_bytes| (Protocol::Tcp, Segment { seq: 7 << 28, ack: 9, flags, filler_bytes });
        let udp = |filler_bytes| (Protocol::Udp, Segment { filler_bytes, ..Segment::default() });
        let kinds = [tcp(Flags::SYN, 0), tcp(Flags::RST, 0), tcp(Flags::ACK, 13), udp(0), udp(1365)];
        kinds.into_iter().zip(1000..).map(|((protocol, segment), serial)| Packet {
            protocol,
            source: "16.0.0.1:40000".parse().unwrap(),
            destination: "80.0.0.9:443".parse().unwrap(),
            stamp: Stamp { serial, shard: 3 },
            segment,
        })
    }

    #[test]
    fn another_parser_agrees_with_our_checksums() {
        for packet in samples() {
            let mut bytes = vec![0; packet.bytes().into()];
            packet.write(&mut bytes);
            let parsed = PacketHeaders::from_ip_slice(&bytes).unwrap();
            let (ip, payload) = (parsed.net.as_ref().unwrap().ipv4_ref().unwrap().0, parsed.payload.slice());
            assert_eq!(ip.header_checksum, ip.calc_header_checksum());
            match parsed.transport.unwrap() {
                TransportHeader::Tcp(tcp) => {
                    assert_eq!(Ok(tcp.checksum), tcp.calc_checksum_ipv4(ip, payload))
                }
                TransportHeader::Udp(udp) => {
                    assert_eq!(Ok(udp.checksum), udp.calc_checksum_ipv4(ip, payload))
                }
                other => panic!("{other:?}"),
            }
        }
    }

    #[test]
    fn no_flipped_bit_and_no_cut_goes_unseen() {
        for packet in samples() {
            let read = |bytes: &[u8]| Packet::read(bytes, packet.protocol, packet.stamp, packet.segment);
            let mut bytes = vec![0; packet.bytes().into()];
            packet.write(&mut bytes);
            assert_eq!((Stamp::find(&bytes), read(&bytes)), (Some(packet.stamp), Ok(packet)));
            for bit in 0..8 * bytes.len() {
                let mut damaged = bytes.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert!(
                    read(&damaged).is_err() && read(&bytes[..bit / 8]).is_err(),
                    "bit {bit} of {packet:?}"
                );
            }
        }
    }
}
