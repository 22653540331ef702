//! What travels inside a connection: frames of a little-endian `u32` length and that many bytes.
//! The first each way is a [`Hello`], and the rest are messages.

use std::net::SocketAddr;

use ferry_wire::message::Message;
use ferry_wire::{FORMATS, NodeId};
use serde::{Deserialize, Serialize};

use super::Failure;

/// Room for the table of the largest tier, several times over.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// Cuts a stream of bytes into frames. Its memory follows what has come, and not what a length claims.
#[derive(Default)]
pub struct Deframer {
    bytes: Vec<u8>,
    taken: usize,
}

impl Deframer {
    /// Makes room for all of one read. Grown by doubling, the room for a move's parts would be a block that the
    /// allocator maps afresh, and the kernel faults in, every time.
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
        if self.taken == self.bytes.len() {
            // Most connections are idle most of the time, and should not keep their largest message's room.
            *self = Self::default();
        }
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
        | (Coordinator(_), Message::Query(..), Worker(_))
        | (Worker(_), Message::Answer(..), Coordinator(_))
        | (Worker(_), Message::Transfer { .. }, Worker(_)) => Ok(message),
        _ => Err(Failure::Role),
    }
}

#[cfg(test)]
mod tests {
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
}
