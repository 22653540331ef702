//! The hash that finds a record inside its slot, and picks a backend.
//!
//! It is keyed, and far cheaper than the SipHash that picks the slot. Switches need not agree on
//! it, and whoever wants to crowd one bucket must first beat SipHash to reach one slot.

use std::hint::select_unpredictable;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

use ferry_wire::{Network, SlotId};
use siphasher::sip::SipHasher13;

use crate::key::{Key, Tuple, Way};

#[derive(Clone, Copy, Debug)]
pub struct Hasher([u64; 3]);

impl Hasher {
    /// The keys are derived, so that learning them tells nothing about slots.
    pub fn new(slot_hasher: &SipHasher13) -> Self {
        Self([0, 1, 2].map(|label| slot_hasher.hash(&[label])))
    }

    /// Both keys of a balanced flow hash alike, so it needs one entry in the index. A translated flow
    /// needs two.
    #[inline]
    pub fn key(&self, key: &Key) -> u64 {
        let (source, destination) = (bits(key.tuple.source), bits(key.tuple.destination));
        let near_end = select_unpredictable(key.way.is_from_client(), source, destination);
        let (far_end, tenant) =
            select_unpredictable(key.way == Way::FromTenant, (destination, key.network.0), (0, 0));
        // An end has 48 bits, which leaves room for half of the tenant's number beside each.
        self.mix(near_end | u64::from(tenant) << 48, far_end | u64::from(tenant >> 16) << 48)
    }

    /// For the keys of a balanced flow whose client has many flows from one port.
    pub fn whole_key(&self, Key { tuple, network, .. }: &Key) -> u64 {
        self.mix(self.mix(bits(tuple.source), bits(tuple.destination)), network.0.into())
    }

    /// The hash of every key that is addressed to this public port.
    pub fn public_port(&self, port: SocketAddrV4) -> u64 {
        self.mix(bits(port), 0)
    }

    /// One of a host's draws for a public address.
    pub fn host(&self, network: Network, host: Ipv4Addr, draw: u32) -> u64 {
        self.mix(u64::from(network.0) << 32 | u64::from(host.to_bits()), draw.into())
    }

    /// A slot's draw for one remote end.
    pub fn remote(&self, slot: SlotId, remote: SocketAddrV4) -> u64 {
        self.mix(bits(remote), slot.0.into())
    }

    /// Stands for two ends. Digests for different purposes are unrelated.
    #[inline]
    pub fn digest(&self, purpose: u8, first: impl Into<SocketAddr>, second: impl Into<SocketAddr>) -> u64 {
        self.mix(self.end(first) | u64::from(purpose) << 56, self.end(second))
    }

    /// Stands for what `digest` does, and for `more`.
    pub fn extend(&self, digest: u64, more: u64) -> u64 {
        self.mix(digest, more)
    }

    /// A connection's draw for one backend.
    pub fn draw(&self, connection: Tuple<SocketAddr>, backend: SocketAddr) -> u64 {
        self.draws(connection)(self.end(backend))
    }

    /// The same for any number of backends, each given as its [`Self::end`].
    #[inline]
    pub fn draws(&self, connection: Tuple<SocketAddr>) -> impl Fn(u64) -> u64 {
        let connection = self.mix(self.end(connection.source), self.end(connection.destination));
        move |backend| self.mix(connection, backend)
    }

    /// Stands for an address and a port in 56 bits.
    #[inline(always)]
    pub fn end(&self, end: impl Into<SocketAddr>) -> u64 {
        match end.into() {
            SocketAddr::V4(end) => bits(end),
            SocketAddr::V6(end) => self.mix(self.ipv6(*end.ip()), end.port().into()) >> 8,
        }
    }

    pub fn ipv6(&self, address: Ipv6Addr) -> u64 {
        self.mix((address.to_bits() >> 64) as u64, address.to_bits() as u64)
    }

    #[inline]
    fn mix(&self, a: u64, b: u64) -> u64 {
        let [first, second, last] = self.0;
        folded_product(folded_product(a ^ first, b ^ second), last | 1)
    }
}

#[inline]
fn bits(end: SocketAddrV4) -> u64 {
    u64::from(end.port()) << 32 | u64::from(u32::from_le_bytes(end.ip().octets()))
}

#[inline]
fn folded_product(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    (product >> 64) as u64 ^ product as u64
}

/// Spreads hashes evenly over `0..count`, without a division.
#[inline]
pub fn scale(hash: u64, count: u64) -> u64 {
    ((u128::from(hash) * u128::from(count)) >> 64) as u64
}
