//! A set of backends in a fixed size, each with a VIP or none. It may claim to have one that was never added, and never the reverse.

use std::hash::Hasher;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::ServicePort;
use crate::packet::ip;

/// With 10,000 backends in it, one other in 2,500 seems to be there too. With 32,768 it is one in 40.
const WORDS: usize = 4096;
const BITS_FOR_EACH: u64 = 4;

/// It is logged, so the way in which it chooses its bits must never change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BloomFilter(Vec<u64>);

impl BloomFilter {
    pub fn insert(&mut self, backend: ServicePort, vip: Option<SocketAddr>) {
        self.0.resize(WORDS, 0);
        bits(backend, vip).for_each(|(word, bit)| self.0[word] |= bit);
    }

    pub fn may_have(&self, backend: ServicePort, vip: Option<SocketAddr>) -> bool {
        !self.0.is_empty()
            && bits(backend, vip).all(|(word, bit)| self.0.get(word).is_none_or(|it| it & bit != 0))
    }
}

fn bits(
    ServicePort(tenant, address): ServicePort,
    vip: Option<SocketAddr>,
) -> impl Iterator<Item = (usize, u64)> {
    let mut hasher = SipHasher13::new();
    hasher.write(&tenant.map_or(u64::MAX, |it| it.0.into()).to_be_bytes());
    for end in [address].into_iter().chain(vip) {
        hasher.write(&ip::to_ipv6(end.ip()).octets());
        hasher.write(&end.port().to_be_bytes());
    }
    let hash = hasher.finish();
    (0..BITS_FOR_EACH).map(move |nth| {
        let position = (hash >> 32).wrapping_add(nth.wrapping_mul(hash | 1));
        ((position / 64 % WORDS as u64) as usize, 1 << (position % 64))
    })
}
