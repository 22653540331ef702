//! Which connection gives way when the API has too many. Turning newcomers away would let idle ones lock the operator out.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

/// What a connection's latest request showed. A follower passes on both tokens' requests over the same connections.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Operator,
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

/// The position of the one to close, among `callers` that are in order of age. It is of the host that has the most.
/// Operators are spared for as long as they leave half of the room to those who have yet to show a token.
pub fn first_to_go<'a>(callers: impl Iterator<Item = &'a Caller>) -> usize {
    let mut all: Vec<_> =
        callers.enumerate().map(|(position, it)| (it.host, *it.standing.lock(), position)).collect();
    let is_operator = |&(_, standing, _): &_| standing == Standing::Operator;
    let has_too_many_operators = all.iter().filter(|it| is_operator(it)).count() * 2 >= all.len();
    all.retain(|it| is_operator(it) == has_too_many_operators);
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
