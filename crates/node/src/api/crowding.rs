//! Which connection gives way when the API has too many. Turning newcomers away would let idle ones lock the operator out.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use aws_lc_rs::hmac::{self, HMAC_SHA256};
use parking_lot::Mutex;

use crate::keys::hex;

/// What a connection's latest request showed. A follower passes on both tokens' requests over the same connections.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Operator,
    /// It has sent no request yet, but its handshake began with the operator's [announcement].
    Announced,
    /// It has sent no request yet, so it may be an operator's.
    Unknown,
    /// It has sent nothing at all. An operator's first bytes come right behind its connection.
    Silent,
    Other,
}

/// Who is at the other end of a connection.
#[derive(Clone)]
pub struct Caller {
    host: IpAddr,
    standing: Arc<Mutex<Standing>>,
}

impl Caller {
    pub fn new(address: IpAddr) -> Self {
        // One IPv6 host can use any address of its /64.
        let host = match address.to_canonical() {
            IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
            ipv4 => ipv4,
        };
        Self { host, standing: Arc::new(Mutex::new(Standing::Silent)) }
    }

    pub fn note(&self, standing: Standing) {
        *self.standing.lock() = standing;
    }
}

/// What a client offers among its protocols (ALPN), so that the first message of its handshake shows which token will follow.
/// It is sent in the clear, and so grants nothing but a place.
pub fn announcement(token: &str) -> Vec<u8> {
    let tag = hmac::sign(&hmac::Key::new(HMAC_SHA256, token.as_bytes()), b"ferry api");
    format!("ferry/{}", hex(&tag.as_ref()[..4])).into()
}

/// The position of the one to close, among `callers` that are in order of age. It is of the host that has the most.
/// Operators are spared for as long as they leave half of the room to those who have yet to show a token.
/// Among the rest, so are those who have announced the operator's.
pub fn first_to_go<'a>(callers: impl Iterator<Item = &'a Caller>) -> usize {
    let mut all: Vec<_> =
        callers.enumerate().map(|(position, it)| (it.host, *it.standing.lock(), position)).collect();
    for spared in [Standing::Operator, Standing::Announced] {
        let is_spared = |&(_, standing, _): &_| standing == spared;
        let has_too_many = all.iter().filter(|it| is_spared(it)).count() * 2 >= all.len();
        all.retain(|it| is_spared(it) == has_too_many);
    }
    let mut counts = HashMap::<_, usize>::new();
    all.iter().for_each(|&(host, ..)| *counts.entry(host).or_default() += 1);
    let first = all
        .into_iter()
        .max_by_key(|&(host, standing, position)| (counts[&host], standing, Reverse(position)));
    first.map_or(0, |(.., position)| position)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether an operator amid its handshake keeps its place before a flood of these, from its own address.
    fn survives(flood: Standing) -> bool {
        let callers = Vec::from_iter((0..256).map(|_| Caller::new([192, 0, 2, 1].into())));
        callers.iter().for_each(|caller| caller.note(flood));
        callers[0].note(Standing::Unknown);
        first_to_go(callers.iter()) != 0
    }

    #[test]
    fn a_silent_connection_goes_before_an_older_handshake() {
        assert!(survives(Standing::Silent));
    }

    // Known issue: journal/bugs/crowded-handshake.md
    #[test]
    #[should_panic(expected = "closed before its token was read")]
    fn so_does_one_that_begins_a_handshake_and_never_ends_it() {
        assert!(
            survives(Standing::Unknown),
            "the operator's connection was closed before its token was read"
        );
    }
}
