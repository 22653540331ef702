//! What a switch hands to its multiplexer, and what a worker gets from that.
//!
//! ```text
//! handed over = envelope, sealed datagram, envelope, sealed datagram, ...
//! envelope    = is IPv4 (1) | address (16) | port (2) | the longest datagram for that path (2) | length (2)
//! multiplexed = 0xFD (1) | length (2) | sealed datagram | length (2) | sealed datagram | ... | zeros
//! ```
//!
//! No sealed datagram is cut in two, so a lost datagram takes no other with it, and a forged one can spoil nothing.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// The first byte of a multiplexed datagram. That of a sealed one is the version of the encoding.
const MULTIPLEXED: u8 = 0xFD;
const LENGTH_BYTES: usize = size_of::<u16>();
pub const ENVELOPE_BYTES: usize = size_of::<Envelope>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Envelope {
    is_v4: u8,
    address: [u8; 16],
    port: U16,
    room: U16,
    length: U16,
}

/// Appends a sealed datagram whose header and payload lie apart. Its path carries datagrams of `room` bytes.
pub fn hand_over(out: &mut Vec<u8>, to: SocketAddr, room: usize, [header, payload]: [&[u8]; 2]) {
    let address = match to.ip() {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    };
    let envelope = Envelope {
        is_v4: to.is_ipv4().into(),
        address: address.octets(),
        port: to.port().into(),
        room: (room as u16).into(),
        length: ((header.len() + payload.len()) as u16).into(),
    };
    [envelope.as_bytes(), header, payload].into_iter().for_each(|bytes| out.extend_from_slice(bytes));
}

/// Reads back what [`hand_over`] was given.
pub fn handed_over(mut bytes: &[u8]) -> impl Iterator<Item = (SocketAddr, usize, &[u8])> {
    std::iter::from_fn(move || {
        let (envelope, rest) = Envelope::ref_from_prefix(bytes).ok()?;
        let sealed;
        (sealed, bytes) = rest.split_at_checked(envelope.length.get().into())?;
        let address = Ipv6Addr::from(envelope.address);
        let address = if envelope.is_v4 != 0 { address.to_canonical() } else { address.into() };
        Some(((address, envelope.port.get()).into(), envelope.room.get().into(), sealed))
    })
}

/// The datagrams for one worker, as they are put together.
#[derive(Default)]
pub struct Stream {
    bytes: Vec<u8>,
    /// Where each datagram begins.
    starts: Vec<usize>,
    /// How far the last may grow.
    limit: usize,
}

impl Stream {
    pub fn add(&mut self, room: usize, sealed: &[u8]) {
        let bytes = LENGTH_BYTES + sealed.len();
        if self.bytes.len() + bytes > self.limit {
            // The kernel takes datagrams of one size in a single trip (GSO and GRO).
            if self.limit - self.bytes.len() <= room / 4 {
                self.bytes.resize(self.limit, 0);
            }
            self.starts.push(self.bytes.len());
            self.limit = self.bytes.len() + room;
            // One that fills its path goes as it is.
            if 1 + bytes > room {
                self.bytes.extend_from_slice(sealed);
                self.limit = self.bytes.len();
                return;
            }
            self.bytes.push(MULTIPLEXED);
        }
        self.bytes.extend((sealed.len() as u16).to_le_bytes());
        self.bytes.extend_from_slice(sealed);
    }

    pub fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        let ends = self.starts.iter().copied().skip(1).chain([self.bytes.len()]);
        self.starts.iter().zip(ends).map(|(&start, end)| &self.bytes[start..end])
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.starts.clear();
        self.limit = 0;
    }
}

/// The sealed datagrams in one that has arrived. If it is not multiplexed, that is itself. One that is cut short fails its seal.
pub fn parts(datagram: &mut [u8]) -> impl Iterator<Item = &mut [u8]> {
    let is_multiplexed = datagram.first() == Some(&MULTIPLEXED);
    let (mut whole, mut rest) =
        if is_multiplexed { (None, &mut datagram[1..]) } else { (Some(datagram), &mut [][..]) };
    std::iter::from_fn(move || {
        whole.take().or_else(|| {
            let (&mut length, after) = std::mem::take(&mut rest).split_first_chunk_mut::<LENGTH_BYTES>()?;
            let part;
            (part, rest) = after.split_at_mut(after.len().min(u16::from_le_bytes(length).into()));
            (length != [0; LENGTH_BYTES]).then_some(part)
        })
    })
}
