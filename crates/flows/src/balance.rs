//! The choice of a backend, by weighted rendezvous hashing.
//!
//! Every backend draws a waiting time for the connection, shorter on average the more it weighs, and the
//! shortest wins. A change to one backend therefore moves only connections to or from that backend.

use std::hint::select_unpredictable;
use std::net::SocketAddr;

use crate::hash::Hasher;
use crate::key::Tuple;

/// A backend that takes new connections.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub address: SocketAddr,
    /// What stands for it in the hash.
    pub name: u64,
    pub weight: u16,
    /// Its position among [all VIPs' backends](crate::vips::Vips::backends).
    pub number: u32,
}

/// The best of the backends that are `usable`. Weights must not be 0.
pub fn choose<'a>(
    backends: &'a [Candidate],
    connection: Tuple<SocketAddr>,
    hasher: &Hasher,
    usable: impl Fn(SocketAddr) -> bool,
) -> Option<&'a Candidate> {
    let draw = hasher.draws(connection);
    let uniform = |backend: &Candidate| {
        #[cfg(test)]
        tests::DRAWS.set(tests::DRAWS.get() + 1);
        (draw(backend.name) as f64 + 1.0) / u64::MAX as f64
    };
    let winner = clear_winner(backends, uniform).filter(|it| usable(it.address));
    winner.or_else(|| shortest_wait(backends, uniform, usable))
}

/// A wait lies between `1 - uniform` and that divided by `uniform`, each over the weight. As a rule those bounds show which is
/// the shortest, with no logarithm and no branch.
#[inline]
fn clear_winner(backends: &[Candidate], uniform: impl Fn(&Candidate) -> f64) -> Option<&Candidate> {
    /// Far more than rounding can add.
    const MARGIN: f64 = 1.0 + 1e-9;
    // The bits of numbers that are not negative sort as the numbers do, and integers are compared without a branch.
    let (mut best, mut least, mut next) = (0, u64::MAX, u64::MAX);
    for (position, backend) in backends.iter().enumerate() {
        let bound = ((1.0 - uniform(backend)) / f64::from(backend.weight)).to_bits();
        best = select_unpredictable(bound < least, position, best);
        (least, next) = (least.min(bound), next.min(least.max(bound)));
    }
    backends.get(best).filter(|best| (f64::from_bits(least) / uniform(best) * MARGIN).to_bits() < next)
}

fn shortest_wait(
    backends: &[Candidate],
    uniform: impl Fn(&Candidate) -> f64,
    usable: impl Fn(SocketAddr) -> bool,
) -> Option<&Candidate> {
    let (mut best, mut shortest) = (None, f64::INFINITY);
    for backend in backends {
        let (uniform, weight) = (uniform(backend), f64::from(backend.weight));
        // The wait is at least this, so most backends lose without a logarithm.
        if 1.0 - uniform > shortest * weight {
            continue;
        }
        // Not the C library's, whose last bit may differ from host to host.
        let wait = -libm::log(uniform) / weight;
        if wait < shortest && usable(backend.address) {
            (best, shortest) = (Some(backend), wait);
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    thread_local! {
        pub static DRAWS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) };
    }

    // Known issue: journal/bugs/dear-large-vip.md
    #[test]
    #[should_panic(expected = "one new flow took")]
    fn a_new_flow_at_the_largest_vip_takes_no_more_draws_than_at_one_of_4096_backends() {
        let address = SocketAddr::from(([0; 4], 0));
        let backends = Vec::from_iter((0..32_768).map(|number| Candidate {
            address,
            name: number.into(),
            weight: 1,
            number,
        }));
        let hasher = Hasher::new(&siphasher::sip::SipHasher13::new());
        choose(&backends, Tuple { source: address, destination: address }, &hasher, |_| true).unwrap();
        assert!(DRAWS.get() <= 2 * 4096, "one new flow took {} draws", DRAWS.get());
    }

    proptest! {
        #[test]
        fn a_clear_winner_has_the_shortest_wait(
            draws in prop::collection::vec(
                (prop_oneof![1e-19..=1.0, 0.9..=1.0, Just(0.95), Just(1.0)], prop_oneof![Just(1), 1..=u16::MAX]),
                0..20,
            ),
        ) {
            let address = SocketAddr::from(([0; 4], 0));
            let backends =
                Vec::from_iter((0..).zip(&draws).map(|(number, &(_, weight))| Candidate { address, name: 0, weight, number }));
            let uniform = |it: &Candidate| draws[it.number as usize].0;
            let [clear, shortest] = [clear_winner(&backends, uniform), shortest_wait(&backends, uniform, |_| true)];
            prop_assert!(clear.is_none_or(|it| Some(it.number) == shortest.map(|it| it.number)));
            prop_assert!(clear.is_some() || draws.len() != 1);
        }
    }
}
