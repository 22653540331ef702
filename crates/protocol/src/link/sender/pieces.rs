//! A bundle that is too long for one datagram goes in pieces, each with a mark of its own.
//!
//! Only the pieces that are lost go again, and the worker adds them to those that it has. So a packet of any length gets
//! through a queue that takes one piece at a time.

use std::net::SocketAddr;

use ferry_wire::datagram::{HEADER_BYTES, Header, PIECE_BYTES, Piece};
use ferry_wire::{Peer, Time};

use super::{Link, Turn};

pub struct Pieces {
    number: u64,
    /// How long the payload of each may be.
    pub bytes: usize,
    /// The packets that they make up.
    pending: u128,
    /// Of each one's last sending. Zero while it is lost, or has yet to be sent.
    marks: Vec<u64>,
    times: Vec<Time>,
}

impl Pieces {
    /// When the piece with this mark was sent, if there is one.
    pub fn sent_at(&self, mark: u64) -> Option<Time> {
        self.marks.iter().position(|&it| mark != 0 && it == mark).map(|at| self.times[at])
    }

    /// Takes those with such marks for lost, and returns whether any is.
    pub fn miss(&mut self, is_missed: impl Fn(u64) -> bool) -> bool {
        self.marks.iter_mut().filter(|mark| is_missed(**mark)).for_each(|mark| *mark = 0);
        self.marks.contains(&0)
    }
}

impl Link {
    /// The worker has put these pieces together, so it has none left to add to.
    pub fn handle_whole(&mut self, number: u64) {
        for bundle in self.bundles.iter_mut().take(self.sent) {
            bundle.pieces.take_if(|pieces| pieces.number == number);
        }
    }

    /// Sends the run that is staged, which is that of this bundle: the pieces that are lost, or else all of them.
    /// False if the window had no room for some.
    pub(super) fn send_pieces(&mut self, position: usize, to: (Peer, SocketAddr), turn: &mut Turn) -> bool {
        let all = Piece::all(turn.runs.len(), self.payload_bytes - HEADER_BYTES);
        let (bundle, count) = (&mut self.bundles[position], all.len());
        let (pending, bytes) =
            (bundle.pending, (2 * HEADER_BYTES + PIECE_BYTES + turn.runs.len().div_ceil(count)));
        let same = bundle.pieces.take().filter(|old| (old.pending, old.bytes) == (pending, bytes));
        let mut pieces = same.unwrap_or_else(|| {
            let (marks, times) = (vec![0; count], vec![Time::ZERO; count]);
            Box::new(Pieces { number: turn.fabric.number_split(), bytes, pending, marks, times })
        });
        if !pieces.marks.contains(&0) {
            pieces.marks.fill(0);
        }
        let sendings = pieces.marks.iter_mut().zip(&mut pieces.times);
        for (piece, (mark, time)) in all.zip(sendings).filter(|(_, (mark, _))| **mark == 0) {
            if !self.may_send(turn.now, turn.timing) {
                break;
            }
            self.advance_mark(PIECE_BYTES + piece.range().len(), turn);
            (*mark, *time) = (self.mark, turn.now);
            let header = self.header(turn);
            turn.out.push(to, |out| {
                Header::BundlePiece { number: pieces.number }.write(out);
                header.write(out);
                piece.write_share(turn.runs, out);
            });
        }
        let is_sent = !pieces.marks.contains(&0);
        self.bundles[position].pieces = Some(pieces);
        turn.counts.bundles += u64::from(is_sent);
        turn.runs.clear();
        is_sent
    }
}
