//! One datagram for all of an instance's workers: a switch [joins](Joiner) their sealed bundles, and the worker that is its
//! [relay](ferry_protocol::Relay) [takes them apart](Splitter) and puts each in its owner's [mailbox](Mailboxes).
//!
//! ```text
//! datagram = 0xFF (1) | number (4) | index (1) | count (1) | length of the whole (2) | a share of the whole
//! whole    = part, part, ...
//! part     = thread (1) | length (2) | a sealed datagram
//! ```
//!
//! A whole that exceeds the MTU is cut into equal pieces, which make one trip through each kernel (GSO and GRO).
//! Each of those datagrams is sealed for the relay, so that no forged piece can spoil a whole.
//!
//! # Invariants
//!
//! - The parts for one worker reach it in the order in which they were sent, if the network keeps order.
//! - A mailbox's descriptor is readable while it has a datagram that is unread.

mod mailbox;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use ferry_protocol::{Datagrams, Found, Reassembly, Relay};
use ferry_wire::datagram::{HEADER_BYTES, Malformed, Piece};
use ferry_wire::{Peer, Time};

pub use self::mailbox::Mailboxes;
use super::reading::Budget;
use crate::seal::{self, Rejection, Seal};

/// The first byte of a joined datagram. That of a sealed one is the version of the encoding.
const JOINED: u8 = 0xFF;
/// The [version](Seal::with_version) of the seals on joined datagrams.
pub(super) const SEALED_PIECE: u8 = 0xFE;
const NUMBER_BYTES: usize = size_of::<u32>();
const PART_HEADER_BYTES: usize = 3;
/// No part is added to a whole beyond this, since one lost piece loses all of it.
const WHOLE_BYTES: usize = 16 << 10;
/// How many datagrams are taken from a mailbox between two looks at the clock.
const BATCH: usize = 32;

/// A switch's side.
#[derive(Default)]
pub(super) struct Joiner {
    parts: Vec<Part>,
    whole: Vec<u8>,
    piece: Vec<u8>,
    joined: Datagrams<SocketAddr>,
}

/// A sealed datagram for one thread of the relay's instance.
pub(super) struct Part {
    pub relay: Relay,
    /// Where its payload is among those of this turn.
    pub position: usize,
    pub thread: u8,
    pub header: [u8; seal::OVERHEAD],
}

impl Joiner {
    pub fn add(&mut self, part: Part) {
        self.parts.push(part);
    }

    /// The datagrams that carry all that has been added. `payload` gives the one at a position.
    pub fn join<'a>(
        &mut self,
        pieces: &mut Seal,
        payload: impl Fn(usize) -> &'a [u8],
    ) -> &Datagrams<SocketAddr> {
        self.joined.clear();
        self.parts.sort_unstable_by_key(|part| (part.relay, part.position));
        let part_bytes = |part: &Part| PART_HEADER_BYTES + seal::OVERHEAD + payload(part.position).len();
        let mut parts = self.parts.drain(..).peekable();
        while let Some(Part { relay, position, thread, header }) = parts.next() {
            write_part(&mut self.whole, thread, [&header, payload(position)]);
            if parts
                .peek()
                .is_some_and(|it| it.relay == relay && self.whole.len() + part_bytes(it) <= WHOLE_BYTES)
            {
                continue;
            }
            let number: [u8; NUMBER_BYTES] = rand::random();
            // `Piece::all` leaves room for a payload's header, which these lack, as they do a seal.
            let room = relay.payload_bytes + seal::OVERHEAD + HEADER_BYTES - 1 - NUMBER_BYTES;
            let sealed_for = (Piece::all(self.whole.len(), room).len() > 1).then_some(relay.worker);
            for piece in Piece::all(self.whole.len(), room - sealed_for.map_or(0, |_| seal::OVERHEAD)) {
                let write = |out: &mut Vec<u8>| {
                    out.push(JOINED);
                    out.extend(number);
                    piece.write_share(&self.whole, out);
                };
                let Some(to) = sealed_for else {
                    self.joined.push(relay.address, write);
                    continue;
                };
                self.piece.clear();
                write(&mut self.piece);
                if let Some(header) = pieces.seal(to.into(), &self.piece) {
                    self.joined.push(relay.address, |out| {
                        out.extend(header);
                        out.extend_from_slice(&self.piece);
                    });
                }
            }
            self.whole.clear();
        }
        &self.joined
    }

    pub fn shrink(&mut self) {
        self.joined.shrink();
    }
}

/// A worker's side.
pub(super) struct Splitter {
    thread: u8,
    mailboxes: Mailboxes,
    reassembly: Reassembly<Peer>,
    /// The parts that have yet to be posted, for each thread.
    unposted: Vec<Vec<u8>>,
    /// What has been taken from this worker's own mailbox, and how much of that has been read.
    taken: Vec<u8>,
    read_bytes: usize,
    /// How many datagrams it has had for other workers, and how many of those found a mailbox full.
    pub relayed: u64,
    pub drops: u64,
}

impl Splitter {
    pub fn new(thread: u8, mailboxes: Mailboxes) -> Self {
        let unposted = vec![Vec::new(); mailboxes.threads()];
        let (reassembly, taken) = Default::default();
        Self { thread, mailboxes, reassembly, unposted, taken, read_bytes: 0, relayed: 0, drops: 0 }
    }

    pub fn is_joined(datagram: &[u8]) -> bool {
        matches!(datagram, [JOINED | SEALED_PIECE, ..])
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.mailboxes.descriptor(self.thread)
    }

    /// Takes a joined datagram. This worker's own parts go to `handle`, and the rest wait for [`Self::post`].
    pub fn split(
        &mut self,
        now: Time,
        pieces: &mut Seal,
        datagram: &mut [u8],
        handle: impl FnMut(&mut [u8]),
    ) -> Result<(), Rejection> {
        let (sender, datagram) = match datagram {
            [SEALED_PIECE, ..] => pieces.open(datagram).map(|(sender, piece)| (Some(sender), piece))?,
            _ => (None, datagram),
        };
        self.take_apart(now, sender, datagram, handle).map_err(|_| Rejection::Malformed)
    }

    fn take_apart(
        &mut self,
        now: Time,
        sender: Option<Peer>,
        datagram: &mut [u8],
        mut handle: impl FnMut(&mut [u8]),
    ) -> Result<(), Malformed> {
        let (&mut [_, ref number @ ..], body) =
            datagram.split_first_chunk_mut::<{ 1 + NUMBER_BYTES }>().ok_or(Malformed::Truncated)?;
        let (piece, share) = Piece::read(body)?;
        let (start, mut reassembled) = (body.len() - share.len(), Vec::new());
        if piece.count > 1 {
            let number = u32::from_le_bytes(*number).into();
            let sender = sender.ok_or(Malformed::OutOfRange)?;
            reassembled = self.reassembly.add(now, sender, number, body)?.unwrap_or_default();
        }
        let mut whole = if piece.count > 1 { &mut reassembled[..] } else { &mut body[start..] };
        while !whole.is_empty() {
            let (thread, sealed) = read_part(&mut whole).ok_or(Malformed::Truncated)?;
            if thread == self.thread {
                handle(sealed);
            } else {
                let unposted = self.unposted.get_mut(usize::from(thread)).ok_or(Malformed::OutOfRange)?;
                write_part(unposted, thread, [&[], sealed]);
                self.relayed += 1;
            }
        }
        Ok(())
    }

    /// Gives the other workers their parts.
    pub fn post(&mut self, now: Time) {
        self.reassembly.expire(now);
        for (thread, parts) in (0..).zip(&mut self.unposted).filter(|(_, parts)| !parts.is_empty()) {
            if !self.mailboxes.post(thread, parts) {
                let mut dropped = &mut parts[..];
                self.drops += std::iter::from_fn(|| read_part(&mut dropped)).count() as u64;
            }
            parts.clear();
        }
    }

    /// Gives `handle` the sealed datagrams that other workers have posted. It gets one batch however late that is.
    pub fn receive(&mut self, until: Time, mut handle: impl FnMut(Time, &mut [u8])) -> Found {
        let (mut found, mut budget) = (Found::Nothing, Budget::until(until));
        loop {
            if self.read_bytes == self.taken.len() {
                self.mailboxes.take(self.thread, &mut self.taken);
                self.read_bytes = 0;
            }
            let (now, mut unread) = (crate::sys::now(), &mut self.taken[self.read_bytes..]);
            let before = unread.len();
            if before == 0 {
                return found;
            }
            found = Found::Emptied;
            std::iter::from_fn(|| read_part(&mut unread))
                .take(BATCH)
                .for_each(|(_, sealed)| handle(now, sealed));
            let bytes = before - unread.len();
            self.read_bytes += bytes;
            if !budget.spend(bytes) {
                return if unread.is_empty() { found } else { Found::More };
            }
        }
    }

    /// Lets go of the room that a backlog took.
    pub fn shrink(&mut self) {
        self.taken.shrink_to(mailbox::KEPT_BYTES);
        self.mailboxes.shrink(self.thread);
    }
}

fn write_part(out: &mut Vec<u8>, thread: u8, [header, payload]: [&[u8]; 2]) {
    out.push(thread);
    out.extend(((header.len() + payload.len()) as u16).to_le_bytes());
    out.extend_from_slice(header);
    out.extend_from_slice(payload);
}

/// Takes the first part off `parts`, and gives its thread and its sealed datagram.
fn read_part<'a>(parts: &mut &'a mut [u8]) -> Option<(u8, &'a mut [u8])> {
    let &[thread, low, high] = parts.first_chunk::<PART_HEADER_BYTES>()?;
    let part = parts.split_off_mut(..PART_HEADER_BYTES + usize::from(u16::from_le_bytes([low, high])))?;
    Some((thread, &mut part[PART_HEADER_BYTES..]))
}
