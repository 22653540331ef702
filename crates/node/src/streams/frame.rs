//! What travels inside a connection: frames of a little-endian `u32` length and that many bytes.
//! The first each way is a [`Hello`], and the rest are messages.

use std::net::SocketAddr;

use ferry_wire::message::Message;
use ferry_wire::{FORMATS, NodeId};
use serde::{Deserialize, Serialize};

use super::Failure;

/// Room for a table with the largest configuration, the most slots and the longest lists, in a tier of 40,000 nodes.
pub const MAX_FRAME_BYTES: usize = 32 << 20;

/// Cuts a stream of bytes into frames. Its memory follows what has come, and not what a length claims.
#[derive(Default)]
pub struct Deframer {
    bytes: Vec<u8>,
    taken: usize,
}

/// A buffer that a node's connections use in turn. A move's parts need blocks so large that the allocator would map each
/// afresh, and the kernel fault it in.
pub(super) struct SpareRoom {
    bytes: Vec<u8>,
    most_bytes: usize,
}

impl SpareRoom {
    pub fn new(node: NodeId) -> Self {
        Self {
            bytes: Vec::new(),
            most_bytes: if let NodeId::Worker(_) = node { 512 << 10 } else { 16 << 10 },
        }
    }

    pub fn take(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.bytes)
    }

    /// Keeps the larger of the two, unless that is too large.
    pub fn give(&mut self, mut bytes: Vec<u8>) {
        if (self.bytes.capacity()..=self.most_bytes).contains(&bytes.capacity()) {
            bytes.clear();
            self.bytes = bytes;
        }
    }
}

impl Deframer {
    /// Before a read.
    pub(super) fn borrow_room(&mut self, spare: &mut SpareRoom) {
        if self.bytes.is_empty() {
            self.bytes = spare.take();
        }
    }

    /// After its frames have been taken. Most connections are idle most of the time, and should keep no room.
    pub(super) fn return_room(&mut self, spare: &mut SpareRoom) {
        if self.taken == self.bytes.len() {
            spare.give(std::mem::take(self).bytes);
        }
    }

    /// Makes room for all of one read. Grown by doubling, the room for a move's parts would be too large to keep.
    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.drain(..std::mem::take(&mut self.taken));
        self.bytes.reserve_exact(bytes);
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.bytes.drain(..std::mem::take(&mut self.taken));
        self.bytes.extend_from_slice(bytes);
    }

    /// The next frame, if all of it has come.
    pub fn next_frame(&mut self) -> Result<Option<&[u8]>, Failure> {
        let Some((&length, rest)) = self.bytes[self.taken..].split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(Failure::Oversized);
        }
        Ok(rest.get(..length).inspect(|_| self.taken += size_of::<u32>() + length))
    }
}

/// Who is speaking. Its layout never changes, so that any two builds can learn whether they can talk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub lowest_version: u8,
    pub highest_version: u8,
    pub node: NodeId,
    /// Tells a worker from another life of it on another host.
    pub address: Option<SocketAddr>,
}

impl Hello {
    pub fn new(node: NodeId, address: Option<SocketAddr>) -> Self {
        Self { lowest_version: FORMATS.oldest, highest_version: FORMATS.newest, node, address }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("our own types always serialize")
    }

    /// Reads the hello of a peer that speaks a version that we do.
    pub fn decode(frame: &[u8]) -> Result<Self, Failure> {
        let hello: Self = postcard::from_bytes(frame).map_err(|_| Failure::Malformed)?;
        let shared = (hello.lowest_version..=hello.highest_version).any(|format| FORMATS.contains(format));
        if shared { Ok(hello) } else { Err(Failure::Version(hello.highest_version)) }
    }
}

/// Reads a message, if it is of a kind that `from` may send to `to`.
pub fn read_message(frame: &[u8], from: NodeId, to: NodeId) -> Result<Message, Failure> {
    use NodeId::{Coordinator, Switch, Worker};

    let message = ferry_wire::decode(frame).map_err(|_| Failure::Malformed)?;
    match (from, &message, to) {
        (Switch(_) | Worker(_), Message::Report(..), Coordinator(_))
        | (Coordinator(_), Message::Order(..), Switch(_) | Worker(_))
        | (Coordinator(_), Message::Query(..), Switch(_) | Worker(_))
        | (Switch(_) | Worker(_), Message::Answer(..), Coordinator(_))
        | (Worker(_), Message::Transfer { .. }, Worker(_)) => Ok(message),
        _ => Err(Failure::Role),
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::config::{BackendId, Route, VipId, VipProtocol};
    use ferry_wire::removal::removed_routes::{Details, MAX_REMOVED_ROUTES, RemovedRoute};
    use ferry_wire::removal::{MOST_LOST_PREFIXES, Removal};
    use ferry_wire::table::{Applicant, MAX_RETIRED_VIPS, Member, Placement, RoutingTable};
    use ferry_wire::validate::MAX_CONFIG_BYTES;
    use ferry_wire::{Config, ConfigFile, Epoch, Incarnation, Owner, Side, TenantId, WorkerId, encode};

    use ferry_wire::VERSION;

    use super::*;

    #[test]
    fn frames_come_whole_however_the_stream_is_cut() {
        let stream = b"\x03\0\0\0one\0\0\0\0\x05\0\0\0three";
        for piece_bytes in 1..=stream.len() {
            let (mut deframer, mut frames) = (Deframer::default(), Vec::new());
            for piece in stream.chunks(piece_bytes) {
                deframer.extend(piece);
                while let Some(frame) = deframer.next_frame().unwrap() {
                    frames.push(frame.to_vec());
                }
            }
            assert_eq!(frames, [&b"one"[..], b"", b"three"]);
        }
    }

    #[test]
    fn connections_share_their_room_and_none_keeps_that_of_a_large_message() {
        let (mut spare, mut deframers) =
            (SpareRoom::new(NodeId::Worker(WorkerId(0))), [(); 2].map(|()| Deframer::default()));
        let mut read = |connection: usize, bytes: &[u8]| {
            let deframer = &mut deframers[connection];
            deframer.borrow_room(&mut spare);
            deframer.reserve(bytes.len());
            deframer.extend(bytes);
            let frame = deframer.next_frame().unwrap().map(<[u8]>::len);
            deframer.return_room(&mut spare);
            (frame, deframer.bytes.capacity(), spare.bytes.capacity())
        };
        let frame = |length: u32| [&length.to_le_bytes()[..], &vec![7; length as usize]].concat();
        assert_eq!(read(0, &frame(996)), (Some(996), 0, 1000));
        assert_eq!(read(1, &frame(96)[..50]), (None, 1000, 0));
        assert_eq!(read(0, &frame(6)), (Some(6), 0, 10));
        assert_eq!(read(1, &frame(96)[50..]), (Some(96), 0, 1000));
        assert_eq!(read(0, &frame(1 << 20)), (Some(1 << 20), 0, 0));
    }

    #[test]
    fn a_peer_that_shares_no_version_is_turned_away() {
        let hello = Hello::new(NodeId::Switch(ferry_wire::SwitchId(0)), None);
        let with = |lowest_version| Hello { lowest_version, highest_version: VERSION + 1, ..hello }.encode();
        assert!(Hello::decode(&with(VERSION)).is_ok());
        assert_eq!(Hello::decode(&with(VERSION + 1)), Err(Failure::Version(VERSION + 1)));
    }

    #[test]
    fn a_huge_length_fails_before_its_bytes_come() {
        let mut deframer = Deframer::default();
        deframer.extend(&[0xFF; 4]);
        assert_eq!(deframer.next_frame(), Err(Failure::Oversized));
    }

    #[test]
    fn the_largest_table_fits_a_frame() {
        let address = SocketAddr::from(([0xFD; 16], u16::MAX));
        let prefix = address.ip().into();
        let config = Config { slots: 1 << 18, ..ConfigFile::default().resolve([1, 2]).unwrap() };
        let mut table = RoutingTable::new(0, config);
        let (epoch, incarnation) = (Epoch(u32::MAX), Incarnation(u32::MAX));
        let owner = Owner { worker: WorkerId(u16::MAX), incarnation };
        table.slots.fill(Placement { owner, epoch, lineage: epoch });
        table.deaths.fill(u8::MAX);
        let applicant =
            Applicant { nonce: u64::MAX, process: u32::MAX, address, threads: 16, formats: FORMATS };
        let nodes = (0..40_000).map(|id| NodeId::Worker(WorkerId(id)));
        table.members = nodes.map(|node| (node, Member { incarnation, applicant })).collect();
        let vip = VipId { address, protocol: VipProtocol::Both };
        table.unhealthy =
            (32_768..=u16::MAX).map(|port| BackendId { vip, address: (address.ip(), port).into() }).collect();
        table.retired_vips = vec![address; MAX_RETIRED_VIPS];
        let removal = Removal::Tenant { tenant: TenantId::MAX, name: "n".repeat(63).parse().ok(), prefix };
        table.removals = vec![(u32::MAX.into(), removal); MOST_LOST_PREFIXES];
        let gone = Removal::Backend { vip: address, backend: address, protocol: VipProtocol::Both };
        table.removals.extend([(u32::MAX.into(), gone); 4096]);
        let route = Route {
            side: Side::Backends,
            prefix,
            via: vec![address; 16],
            mac: [0xFE; 6],
            bundled: true,
            gateway: Some(address.ip()),
            health_check: true,
            mtu: Some(9000),
        };
        table.removed_routes = vec![
            RemovedRoute(
                u32::MAX,
                prefix,
                [0xFE; 6],
                Some(ferry_wire::TenantId(u32::MAX)),
                Some(address.ip()),
                Some([0xFE; 6]),
                Details { peers: Some(prefix), cut_from: Some(128), part_of: Some(128) }
            );
            MAX_REMOVED_ROUTES
        ];
        table.announced = vec![route; 1024];

        // The lists of ports and voters, and the message around the table.
        let rest = 1 << 20;
        let bytes = encode(&table).len() + MAX_CONFIG_BYTES + rest;
        assert!(bytes <= MAX_FRAME_BYTES, "{bytes}");
    }
}
