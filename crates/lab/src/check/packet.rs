//! The packets of a scenario. Each is wholly determined by a few fields, so every byte can be checked.
//!
//! The stamp that names a packet is the timestamps option of TCP, which SYNs and resets can carry
//! too, or the first eight bytes of UDP's payload.

use std::net::{Ipv4Addr, SocketAddrV4};

use bitflags::bitflags;
use serde::{Deserialize, Serialize};

use super::mix;

pub const WINDOW: u16 = u16::MAX;
pub const WINDOW_SCALE: u8 = 10;

const IP_BYTES: usize = 20;
const TCP_BYTES: usize = 32;
const UDP_BYTES: usize = 16;
const TTL: u8 = 64;
const CUT_SHORT: &str = "it is cut short";
pub const HEADER_CHANGED: &str = "a header has changed";
const DONT_FRAGMENT: u32 = 0x4000;
/// Two no-operations, and the head of the timestamps option.
const TIMESTAMPS: u32 = 0x0101_080A;
/// A segment size of 536, which no route makes the tier clamp, and the window scale.
const SYN_OPTIONS: [u8; 8] = [2, 4, 0x02, 0x18, 1, 3, 3, WINDOW_SCALE];
/// How many different payloads there are of each length.
const FILLER_STARTS: usize = 1024;
/// A tail of up to this size is copied or compared as one block of this size, which takes no branch and no call.
const BLOCK_BYTES: usize = 32;
/// [`Packet::write`] may write over so much beyond the packet.
pub const WRITE_SLACK_BYTES: usize = BLOCK_BYTES;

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

/// A packet's source and destination as they lie in its headers, so that they are copied and compared as two words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addresses {
    pub ips: [u8; 8],
    pub ports: [u8; 4],
}

impl Addresses {
    /// Those of a packet that has a stamp.
    #[inline(always)]
    pub fn of(packet: &[u8]) -> Self {
        let [ips, ports] = [12, IP_BYTES].map(|at| packet.get(at..).unwrap_or_default());
        Self { ips: *ips.first_chunk().unwrap_or(&[0; 8]), ports: *ports.first_chunk().unwrap_or(&[0; 4]) }
    }

    #[inline(always)]
    pub fn source(self) -> SocketAddrV4 {
        let (ips, ports) = (u64::from_be_bytes(self.ips), u32::from_be_bytes(self.ports));
        SocketAddrV4::new(Ipv4Addr::from_bits((ips >> 32) as u32), (ports >> 16) as u16)
    }

    #[inline(always)]
    pub fn destination(self) -> SocketAddrV4 {
        self.reversed().source()
    }

    #[inline(always)]
    pub fn reversed(self) -> Self {
        Self {
            ips: u64::from_ne_bytes(self.ips).rotate_left(32).to_ne_bytes(),
            ports: u32::from_ne_bytes(self.ports).rotate_left(16).to_ne_bytes(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    pub protocol: Protocol,
    pub addresses: Addresses,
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
        Some(Self::from_word(u64::from_be_bytes(*bytes.get(at..)?.first_chunk()?)))
    }

    #[inline(always)]
    fn from_word(word: u64) -> Self {
        Self { serial: (word >> 32) as u32, shard: word as u32 }
    }
}

impl Packet {
    #[inline]
    pub fn bytes(&self) -> u16 {
        let is_syn = self.segment.flags.contains(Flags::SYN);
        self.protocol.least_bytes()
            + if is_syn { SYN_OPTIONS.len() as u16 } else { self.segment.filler_bytes }
    }

    /// Writes it at the beginning of `out`, which has [`WRITE_SLACK_BYTES`] to spare.
    #[inline(always)]
    pub fn write(&self, out: &mut [u8]) {
        // Compiled apart for each kind, the header stays in registers.
        match (self.protocol, self.segment.flags.contains(Flags::SYN)) {
            (Protocol::Tcp, false) => self.write_as(Protocol::Tcp, false, out),
            (Protocol::Tcp, true) => self.write_as(Protocol::Tcp, true, out),
            (Protocol::Udp, _) => self.write_as(Protocol::Udp, false, out),
        }
    }

    #[inline(always)]
    fn write_as(&self, protocol: Protocol, is_syn: bool, out: &mut [u8]) {
        let Self { addresses, stamp, segment, .. } = *self;
        let (tail, header_bytes) =
            (Tail::of(is_syn, stamp, segment.filler_bytes), protocol.least_bytes().into());
        let (head, block) = out[..header_bytes + BLOCK_BYTES].split_at_mut(header_bytes);
        let total_bytes = header_bytes + tail.len;
        let sum = |words: &[u32]| words.iter().map(|&word| u64::from(word)).sum::<u64>();
        let ips = u64::from_be_bytes(addresses.ips);
        let (ips, ports) = (sum(&[(ips >> 32) as u32, ips as u32]), u32::from_be_bytes(addresses.ports));
        let (first, hops) =
            (first_words(total_bytes, stamp.serial), u32::from(TTL) << 24 | (protocol as u32) << 16);
        head[12..20].copy_from_slice(&addresses.ips);
        let mut put = |at: usize, words: &[u32]| {
            head[at..]
                .as_chunks_mut()
                .0
                .iter_mut()
                .zip(words)
                .for_each(|(out, word)| *out = word.to_be_bytes())
        };
        put(0, &[first[0], first[1], hops | u32::from(!fold(sum(&first) + u64::from(hops) + ips))]);
        put(header_bytes - 8, &[stamp.serial, stamp.shard]);
        let common = ips
            + sum(&[ports, stamp.serial, stamp.shard])
            + pseudo_header_rest(protocol, total_bytes)
            + tail.sum();
        if protocol == Protocol::Tcp {
            let control = control(is_syn, segment.flags.bits());
            let checksum = !fold(common + sum(&[segment.seq, segment.ack, control, TIMESTAMPS]));
            put(IP_BYTES, &[ports, segment.seq, segment.ack, control, u32::from(checksum) << 16, TIMESTAMPS]);
        } else {
            let length = (total_bytes - IP_BYTES) as u32;
            // Zero would say that there is no checksum.
            let checksum = Some(!fold(common + u64::from(length))).filter(|&it| it != 0).unwrap_or(0xFFFF);
            put(IP_BYTES, &[ports, length << 16 | u32::from(checksum)]);
        }
        if tail.len <= BLOCK_BYTES {
            block.copy_from_slice(&FILLER.bytes[tail.start..][..BLOCK_BYTES]);
        } else {
            out[header_bytes..][..tail.len].copy_from_slice(tail.bytes());
        }
    }

    /// Reads the packet that `bytes` are, if they are exactly what [`Self::write`] gives for some packet, after at most one hop.
    #[inline(always)]
    pub fn read(bytes: &[u8]) -> Result<Self, &'static str> {
        const TCP: u8 = Protocol::Tcp as u8;
        const UDP: u8 = Protocol::Udp as u8;
        match bytes.first_chunk::<{ IP_BYTES + UDP_BYTES }>().ok_or(CUT_SHORT)? {
            [_, _, _, _, _, _, _, _, _, TCP, .., flags, _, _] if flags & Flags::SYN.bits() == 0 => {
                Self::read_as(Protocol::Tcp, false, bytes)
            }
            head if head[9] == TCP => Self::read_as(Protocol::Tcp, true, bytes),
            head if head[9] == UDP => Self::read_as(Protocol::Udp, false, bytes),
            _ => Err(HEADER_CHANGED),
        }
    }

    #[inline(always)]
    fn read_as(protocol: Protocol, is_syn: bool, bytes: &[u8]) -> Result<Self, &'static str> {
        let (head, rest) = bytes.split_at_checked(protocol.least_bytes().into()).ok_or(CUT_SHORT)?;
        let word = |at: usize| u64::from_be_bytes(*head[at..].first_chunk().unwrap_or(&[0; 8]));
        let half = |at: usize| u32::from_be_bytes(*head[at..].first_chunk().unwrap_or(&[0; 4]));
        // A ones' complement sum may be taken in either byte order, and in words of any size.
        let raw = |at: usize| word(at).to_be();
        let stamp = Stamp::from_word(word(head.len() - 8));
        let filler_bytes = if is_syn { 0 } else { rest.len() as u16 };
        let tail = Tail::of(is_syn, stamp, filler_bytes);
        if rest.len() != tail.len || !tail.ends(bytes) {
            return Err("its payload has changed");
        }
        let beside = (pseudo_header_rest(protocol, bytes.len()) + tail.sum()).to_be();
        let sum = (20..head.len()).step_by(8).map(raw).fold(add(beside, raw(12)), add);
        let ip_sum = add(add(raw(0), raw(12)), half(8).to_be().into());
        let has_checksum = protocol == Protocol::Tcp || head[26..28] != [0; 2];
        if fold(sum) & fold(ip_sum) != 0xFFFF || !has_checksum {
            return Err("a checksum is wrong");
        }
        let (segment, is_transport_right) = if protocol == Protocol::Tcp {
            let (seq, ack, flags) = (half(24), half(28), head[33]);
            let segment = Segment { seq, ack, filler_bytes, flags: Flags::from_bits_retain(flags) };
            (segment, half(32) == control(is_syn, flags) && head[38..40] == [0; 2] && half(40) == TIMESTAMPS)
        } else {
            let length = usize::from((half(24) >> 16) as u16);
            (Segment { filler_bytes, ..Segment::default() }, length == bytes.len() - IP_BYTES)
        };
        let is_ip_right = [half(0), half(4)] == first_words(bytes.len(), stamp.serial)
            && (TTL - 1..=TTL).contains(&head[8]);
        let addresses = Addresses::of(head);
        if is_ip_right && is_transport_right {
            Ok(Self { protocol, addresses, stamp, segment })
        } else {
            Err(HEADER_CHANGED)
        }
    }
}

/// The first eight bytes of the IP header. Its identification is the low bits of the serial.
#[inline(always)]
fn first_words(total_bytes: usize, serial: u32) -> [u32; 2] {
    [0x4500_0000 + total_bytes as u32, serial << 16 | DONT_FRAGMENT]
}

/// TCP's data offset, flags and window.
#[inline(always)]
fn control(is_syn: bool, flags: u8) -> u32 {
    (if is_syn { 10 } else { 8 }) << 28 | u32::from(flags) << 16 | u32::from(WINDOW)
}

/// What the pseudo-header adds to a checksum, beside the addresses.
#[inline(always)]
fn pseudo_header_rest(protocol: Protocol, total_bytes: usize) -> u64 {
    protocol as u64 + (total_bytes - IP_BYTES) as u64
}

/// With an end-around carry.
#[inline(always)]
fn add(one: u64, other: u64) -> u64 {
    let (sum, carry) = one.overflowing_add(other);
    sum + u64::from(carry)
}

/// Adds with an end-around carry, down to 16 bits.
#[inline(always)]
fn fold(sum: u64) -> u16 {
    let sum = (sum.wrapping_add(sum.rotate_left(32)) >> 32) as u32;
    (sum.wrapping_add(sum.rotate_left(16)) >> 16) as u16
}

/// What follows the stamp, as a part of the [`FILLER`] that begins at an even byte.
#[derive(Clone, Copy)]
struct Tail {
    start: usize,
    len: usize,
}

impl Tail {
    #[inline(always)]
    fn of(is_syn: bool, stamp: Stamp, filler_bytes: u16) -> Self {
        if is_syn {
            return Self { start: BLOCK_BYTES, len: SYN_OPTIONS.len() };
        }
        Self { start: FIRST_PAYLOAD + 2 * (stamp.serial as usize % FILLER_STARTS), len: filler_bytes.into() }
    }

    #[inline(always)]
    fn bytes(self) -> &'static [u8] {
        &FILLER.bytes[self.start..][..self.len]
    }

    /// The sum of its 16-bit words.
    #[inline(always)]
    fn sum(self) -> u64 {
        (FILLER.sums[self.start + self.len] - FILLER.sums[self.start]).into()
    }

    /// Whether a packet ends with it.
    #[inline(always)]
    fn ends(self, packet: &[u8]) -> bool {
        const MASKS: &[u8] = [[0; BLOCK_BYTES], [0xFF; BLOCK_BYTES]].as_flattened();
        match packet.len().checked_sub(BLOCK_BYTES).filter(|_| self.len <= BLOCK_BYTES) {
            Some(at) => {
                let seen = &packet[at..];
                let word = |bytes: &[u8], at: usize| {
                    u64::from_ne_bytes(*bytes[at..].first_chunk().unwrap_or(&[0; 8]))
                };
                let expected = &FILLER.bytes[self.start + self.len - BLOCK_BYTES..][..BLOCK_BYTES];
                let mask = &MASKS[self.len..][..BLOCK_BYTES];
                let differs = |at| (word(seen, at) ^ word(expected, at)) & word(mask, at);
                differs(0) | differs(8) | differs(16) | differs(24) == 0
            }
            None => packet.ends_with(self.bytes()),
        }
    }
}

const FIRST_PAYLOAD: usize = BLOCK_BYTES + SYN_OPTIONS.len();
const FILLER_BYTES: usize = FIRST_PAYLOAD + 2 * FILLER_STARTS + (1 << 16);

/// Tails are slices of one string, whose running sums make their checksums free. It is random but for the options of a SYN.
struct Filler {
    bytes: [u8; FILLER_BYTES],
    /// Of the 16-bit words of all bytes before each.
    sums: [u32; FILLER_BYTES],
}

static FILLER: Filler = {
    let (mut filler, mut at, mut sum) = (Filler { bytes: [0; _], sums: [0; _] }, 0, 0);
    while at < FILLER_BYTES {
        let is_option = at >= BLOCK_BYTES && at < FIRST_PAYLOAD;
        let byte = if is_option { SYN_OPTIONS[at - BLOCK_BYTES] } else { mix(at as u64) as u8 };
        (filler.bytes[at], filler.sums[at]) = (byte, sum);
        sum += (byte as u32) << if at % 2 == 0 { 8 } else { 0 };
        at += 1;
    }
    filler
};

#[cfg(test)]
impl Packet {
    pub fn to_vec(self) -> Vec<u8> {
        let mut bytes = vec![0; usize::from(self.bytes()) + WRITE_SLACK_BYTES];
        self.write(&mut bytes);
        bytes.truncate(self.bytes().into());
        bytes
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
        let kinds = [tcp(Flags::SYN, 0), tcp(Flags::RST, 0), udp(1365)];
        let short = (0..2 * BLOCK_BYTES as u16).flat_map(move |bytes| [tcp(Flags::ACK, bytes), udp(bytes)]);
        kinds.into_iter().chain(short).zip(1000..).map(|((protocol, segment), serial)| Packet {
            protocol,
            addresses: Addresses { ips: [16, 0, 0, 1, 80, 0, 0, 9], ports: [156, 64, 1, 187] },
            stamp: Stamp { serial, shard: 3 },
            segment,
        })
    }

    #[test]
    fn another_parser_agrees_with_our_checksums() {
        for packet in samples() {
            let bytes = packet.to_vec();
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

    /// A checksum finds any one bit. Here each change has a right checksum, so only the comparison can find it.
    #[test]
    fn no_change_that_keeps_the_checksums_right_goes_unseen() {
        for packet in samples().filter(|packet| packet.bytes() < 200) {
            let (bytes, checksum_at) =
                (packet.to_vec(), if packet.protocol == Protocol::Tcp { 36 } else { 26 });
            for bit in (0..8 * bytes.len()).filter(|bit| ![10, checksum_at].contains(&(bit / 16 * 2))) {
                let mut damaged = bytes.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                let pseudo_header = [0, packet.protocol as u8, 0, (bytes.len() - IP_BYTES) as u8];
                for (at, covered, more) in
                    [(10, 0..IP_BYTES, [0; 4]), (checksum_at, 12..bytes.len(), pseudo_header)]
                {
                    damaged[at..][..2].fill(0);
                    let sum = etherparse::checksum::Sum16BitWords::new()
                        .add_4bytes(more)
                        .add_slice(&damaged[covered]);
                    damaged[at..][..2].copy_from_slice(&sum.to_ones_complement_with_no_zero().to_ne_bytes());
                }
                let read = Packet::read(&damaged);
                assert!(read != Ok(packet), "bit {bit} of {packet:?}");
                // Another protocol, or a SYN, has other sums.
                assert!(
                    read != Err("a checksum is wrong") || [9, 33].contains(&(bit / 8)),
                    "bit {bit} of {packet:?}"
                );
            }
        }
    }

    #[test]
    fn no_flipped_bit_and_no_cut_goes_unseen() {
        for packet in samples() {
            let bytes = packet.to_vec();
            assert_eq!((Stamp::find(&bytes), Packet::read(&bytes)), (Some(packet.stamp), Ok(packet)));
            for bit in 0..8 * bytes.len() {
                let mut damaged = bytes.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert!(
                    Packet::read(&damaged).is_err() && Packet::read(&bytes[..bit / 8]).is_err(),
                    "bit {bit} of {packet:?}"
                );
            }
        }
    }
}
