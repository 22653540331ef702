//! Payloads that came in pieces. One that never comes whole is as if lost, and is sent again like any other.

use std::collections::VecDeque;
use std::time::Duration;

use ferry_wire::datagram::{Malformed, Piece};
use ferry_wire::{Peer, Time};

/// The oldest gives way to one more. None is over 64 KiB, so this bounds the memory at 8 MiB.
const MAX_PAYLOADS: usize = 128;
/// Pieces are sent together, so one that is this much later is not worth waiting for.
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Reassembly {
    /// Oldest first.
    partials: VecDeque<Partial>,
    pub failures: u64,
}

struct Partial {
    from: Peer,
    number: u64,
    since: Time,
    bytes: Vec<u8>,
    count: u8,
    /// A bit for each piece that has come.
    has: [u128; 2],
}

impl Reassembly {
    /// Takes a piece of the sender's payload with this number. Returns the payload if that makes it whole.
    pub fn add(
        &mut self,
        now: Time,
        from: Peer,
        number: u64,
        body: &[u8],
    ) -> Result<Option<Vec<u8>>, Malformed> {
        let (piece, bytes) = Piece::read(body)?;
        let known = self.partials.iter().rposition(|it| (it.number, it.from) == (number, from));
        let position = known.unwrap_or_else(|| self.begin(now, from, number, piece));
        let partial = &mut self.partials[position];
        if (partial.bytes.len(), partial.count) != (piece.whole_bytes.into(), piece.count) {
            return Err(Malformed::OutOfRange);
        }
        partial.bytes[piece.range()].copy_from_slice(bytes);
        partial.has[usize::from(piece.index / 128)] |= 1 << (piece.index % 128);
        if partial.has.map(u128::count_ones).iter().sum::<u32>() < piece.count.into() {
            return Ok(None);
        }
        Ok(self.partials.remove(position).map(|whole| whole.bytes))
    }

    fn begin(&mut self, now: Time, from: Peer, number: u64, piece: Piece) -> usize {
        if self.partials.len() == MAX_PAYLOADS {
            self.partials.pop_front();
            self.failures += 1;
        }
        let bytes = vec![0; piece.whole_bytes.into()];
        self.partials.push_back(Partial { from, number, since: now, bytes, count: piece.count, has: [0; 2] });
        self.partials.len() - 1
    }

    pub fn expire(&mut self, now: Time) {
        while self.partials.pop_front_if(|partial| now - partial.since >= TIMEOUT).is_some() {
            self.failures += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::datagram::{BASE_PAYLOAD_BYTES, Header};
    use ferry_wire::{Incarnation, NodeId, SwitchId};

    use super::*;

    fn pieces(number: u64, payload: &[u8]) -> Vec<Vec<u8>> {
        let write = |piece: Piece| {
            let mut out = Vec::new();
            piece.write(number, payload, &mut out);
            out
        };
        Piece::all(payload.len(), BASE_PAYLOAD_BYTES).map(write).collect()
    }

    fn add(to: &mut Reassembly, switch: u16, piece: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        let Ok((Header::Piece { number }, body)) = Header::read(piece) else { panic!("not a piece") };
        let from = Peer { node: NodeId::Switch(SwitchId(switch)), incarnation: Incarnation(1) };
        to.add(Time::ZERO, from, number, body)
    }

    #[test]
    fn pieces_may_come_in_any_order_and_twice_and_among_another_senders() {
        let reassembly = &mut Reassembly::default();
        for bytes in [BASE_PAYLOAD_BYTES + 1, 1488, 8841, 65_535] {
            let payloads =
                [3, 7].map(|step| (0..bytes).map(|at| (at * step % 251) as u8).collect::<Vec<_>>());
            let [ones, others] = payloads.each_ref().map(|payload| pieces(9, payload));
            assert!(ones.iter().all(|piece| piece.len() <= BASE_PAYLOAD_BYTES));
            for (one, other) in ones.iter().zip(&others).skip(1).rev() {
                for (switch, piece) in [(0, one), (1, other), (0, one)] {
                    assert_eq!(add(reassembly, switch, piece), Ok(None));
                }
            }
            let wholes = [add(reassembly, 0, &ones[0]), add(reassembly, 1, &others[0])];
            assert!(wholes == payloads.map(|payload| Ok(Some(payload))));
        }
        assert_eq!((reassembly.partials.len(), reassembly.failures), (0, 0));
    }

    #[test]
    fn a_piece_that_contradicts_itself_or_the_others_is_refused() {
        let (reassembly, first) = (&mut Reassembly::default(), &pieces(1, &[0; 1000])[0]);
        assert_eq!(add(reassembly, 0, &first[..first.len() - 1]), Err(Malformed::OutOfRange));
        assert_eq!(add(reassembly, 0, first), Ok(None));
        assert_eq!(add(reassembly, 0, &pieces(1, &[0; 2000])[3]), Err(Malformed::OutOfRange));
    }

    #[test]
    fn payloads_that_never_come_whole_take_bounded_room_for_a_bounded_time() {
        let reassembly = &mut Reassembly::default();
        (0..1000).for_each(|number| _ = add(reassembly, 0, &pieces(number, &[0; 1000])[0]));
        assert_eq!(reassembly.partials.len(), MAX_PAYLOADS);
        reassembly.expire(Time::ZERO + TIMEOUT);
        assert_eq!((reassembly.partials.len(), reassembly.failures), (0, 1000));
    }
}
