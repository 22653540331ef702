//! Payloads that came in pieces. One that never comes whole is as if lost, and is sent again like any other.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::datagram::{Malformed, Piece};

/// The oldest payloads give way beyond this. A path may shuffle the pieces of a whole backlog, so it is no count of payloads.
const MAX_BYTES: usize = 8 << 20;
/// About what it takes to keep track of one.
const OVERHEAD_BYTES: usize = 256;
/// A piece that is lost is sent again at once or never, so one that is this much later than the last is not worth waiting for.
const TIMEOUT: Duration = Duration::from_secs(1);

/// The incomplete payloads of all senders, each of which is named by an `S`.
pub struct Reassembly<S> {
    /// By the order in which they began.
    partials: BTreeMap<u64, Partial<S>>,
    /// The key there of each sender's number.
    keys: BTreeMap<(S, u64), u64>,
    bytes: usize,
    /// How many have been given up.
    pub failures: u64,
}

struct Partial<S> {
    from: S,
    number: u64,
    /// When its latest piece came.
    since: Time,
    bytes: Vec<u8>,
    count: u8,
    /// A bit for each piece that has come.
    has: [u128; 2],
}

impl<S> Default for Reassembly<S> {
    fn default() -> Self {
        Self { partials: BTreeMap::new(), keys: BTreeMap::new(), bytes: 0, failures: 0 }
    }
}

impl<S: Copy + Ord> Reassembly<S> {
    /// Takes a piece of the sender's payload with this number. Returns the payload if that makes it whole.
    pub fn add(
        &mut self,
        now: Time,
        from: S,
        number: u64,
        body: &[u8],
    ) -> Result<Option<Vec<u8>>, Malformed> {
        let (piece, bytes) = Piece::read(body)?;
        let known = self.keys.get(&(from, number)).copied();
        let key = known.unwrap_or_else(|| self.begin(now, from, number, piece));
        let partial = self.partials.get_mut(&key).expect("it has a key");
        if (partial.bytes.len(), partial.count) != (piece.whole_bytes.into(), piece.count) {
            return Err(Malformed::OutOfRange);
        }
        partial.since = now;
        partial.bytes[piece.range()].copy_from_slice(bytes);
        partial.has[usize::from(piece.index / 128)] |= 1 << (piece.index % 128);
        if partial.has.map(u128::count_ones).iter().sum::<u32>() < piece.count.into() {
            return Ok(None);
        }
        Ok(Some(self.remove(key)))
    }

    fn begin(&mut self, now: Time, from: S, number: u64, piece: Piece) -> u64 {
        let bytes = vec![0; piece.whole_bytes.into()];
        self.bytes += OVERHEAD_BYTES + bytes.len();
        self.give_up_while(|this, _| this.bytes > MAX_BYTES);
        let key = self.partials.last_key_value().map_or(0, |(last, _)| last + 1);
        self.keys.insert((from, number), key);
        self.partials
            .insert(key, Partial { from, number, since: now, bytes, count: piece.count, has: [0; 2] });
        key
    }

    fn remove(&mut self, key: u64) -> Vec<u8> {
        let Partial { from, number, bytes, .. } = self.partials.remove(&key).expect("it has a key");
        self.keys.remove(&(from, number));
        self.bytes -= OVERHEAD_BYTES + bytes.len();
        bytes
    }

    /// Gives up those whose pieces have stopped coming.
    pub fn expire(&mut self, now: Time) {
        self.give_up_while(|_, oldest| now - oldest.since >= TIMEOUT);
    }

    fn give_up_while(&mut self, must: impl Fn(&Self, &Partial<S>) -> bool) {
        while let Some((&key, _)) = self.partials.first_key_value().filter(|(_, oldest)| must(self, oldest)) {
            self.remove(key);
            self.failures += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::datagram::{BASE_PAYLOAD_BYTES, Header};
    use ferry_wire::{Incarnation, NodeId, Peer, SwitchId};

    use super::*;

    fn pieces(number: u64, payload: &[u8]) -> Vec<Vec<u8>> {
        let write = |piece: Piece| {
            let mut out = Vec::new();
            piece.write(number, payload, &mut out);
            out
        };
        Piece::all(payload.len(), BASE_PAYLOAD_BYTES).map(write).collect()
    }

    fn add(to: &mut Reassembly<Peer>, switch: u16, piece: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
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
        (0..1000).for_each(|number| _ = add(reassembly, 0, &pieces(number, &[0; 65_535])[0]));
        assert_eq!(reassembly.partials.len(), 127);
        reassembly.expire(Time::ZERO + TIMEOUT);
        assert_eq!((reassembly.partials.len(), reassembly.failures), (0, 1000));
        assert_eq!((reassembly.keys.len(), reassembly.bytes), (0, 0));
    }

    #[test]
    fn a_backlog_comes_whole_though_every_second_piece_is_behind_all_the_first() {
        let reassembly = &mut Reassembly::default();
        let backlog: Vec<_> = (0..3000).map(|number| pieces(number, &[0; 900])).collect();
        assert!(backlog.iter().all(|pieces| add(reassembly, 0, &pieces[0]) == Ok(None)));
        assert!(backlog.iter().all(|pieces| matches!(add(reassembly, 0, &pieces[1]), Ok(Some(_)))));
    }
}
