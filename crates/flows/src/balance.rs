//! The choice of a backend, by weighted rendezvous hashing.
//!
//! Every backend draws a waiting time for the connection, shorter on average the more it weighs, and the
//! shortest wins. A change to one backend therefore moves only connections to or from that backend.

use std::net::SocketAddr;

use crate::hash::Hasher;
use crate::record::Tuple;

/// A backend that takes new connections.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub address: SocketAddr,
    /// What stands for it in the hash.
    pub name: u64,
    pub weight: u16,
}

/// The best of the backends that are `usable`. Weights must not be 0.
pub fn choose(
    backends: &[Candidate],
    connection: Tuple<SocketAddr>,
    hasher: &Hasher,
    usable: impl Fn(SocketAddr) -> bool,
) -> Option<SocketAddr> {
    let (mut best, mut shortest) = (None, f64::INFINITY);
    let draw = hasher.draws(connection);
    for backend in backends {
        let uniform = (draw(backend.name) as f64 + 1.0) / u64::MAX as f64;
        let weight = f64::from(backend.weight);
        // The wait is at least this, so most backends lose without a logarithm.
        if 1.0 - uniform > shortest * weight {
            continue;
        }
        // Not the C library's, whose last bit may differ from host to host.
        let wait = -libm::log(uniform) / weight;
        if wait < shortest && usable(backend.address) {
            (best, shortest) = (Some(backend.address), wait);
        }
    }
    best
}
