//! The public ports of the flows that wait for the NAT log.
//!
//! Every packet that a worker sends must be compared with them, and about one in a hundred is of such a flow. So a Bloom
//! filter with one hash stands before the map, and is small enough to stay in the nearest cache.

use std::mem::offset_of;
use std::net::SocketAddr;

use ferry_wire::packet::{Protocol, ipv4};
use foldhash::HashMap;

const WORDS: usize = 64;
/// Version 4, and no options.
const PLAIN_IPV4: u8 = 0x45;
const HEADER_BYTES: usize = size_of::<ipv4::Header>();

pub struct Ports {
    /// The number of the latest flow to have each, by its [`key`].
    numbers: HashMap<u64, u64>,
    filter: [u64; WORDS],
    /// How many ports have gone since the filter was last made afresh.
    stale: usize,
}

impl Default for Ports {
    fn default() -> Self {
        Self { numbers: HashMap::default(), filter: [0; WORDS], stale: 0 }
    }
}

impl Ports {
    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    pub fn get(&self, port: SocketAddr) -> Option<u64> {
        key(port).filter(|&key| self.may_have(key)).and_then(|key| self.numbers.get(&key).copied())
    }

    pub fn insert(&mut self, port: SocketAddr, number: u64) {
        let Some(key) = key(port) else { return };
        self.numbers.insert(key, number);
        mark(&mut self.filter, key);
    }

    /// It does nothing if a later flow has the port.
    pub fn remove(&mut self, port: SocketAddr, number: u64) {
        let Some(key) = key(port).filter(|key| self.numbers.get(key) == Some(&number)) else { return };
        self.numbers.remove(&key);
        self.stale += 1;
        if self.stale > self.numbers.len() {
            (self.filter, self.stale) = ([0; WORDS], 0);
            self.numbers.keys().for_each(|&key| mark(&mut self.filter, key));
        }
    }

    /// False only if the packet's [public port](super::public_port) is surely none of these.
    #[inline(always)]
    pub fn may_have_source_of(&self, packet: &[u8]) -> bool {
        if self.is_empty() {
            return false;
        }
        let Some(start) = packet.first_chunk::<{ HEADER_BYTES + 2 }>() else { return true };
        let source = std::array::from_fn(|at| start[offset_of!(ipv4::Header, source) + at]);
        let port = [start[HEADER_BYTES], start[HEADER_BYTES + 1]];
        let has_port_there =
            (start[0] == PLAIN_IPV4) & (start[offset_of!(ipv4::Header, protocol)] != Protocol::Icmp as u8);
        !has_port_there | self.may_have(pack(source, port))
    }

    #[inline(always)]
    fn may_have(&self, key: u64) -> bool {
        let (word, bit) = place(key);
        self.filter[word] & bit != 0
    }

    pub fn shrink(&mut self) {
        self.numbers.shrink_to(super::KEPT_FLOWS.max(2 * self.numbers.len()));
    }
}

/// A public address is always of IPv4.
fn key(port: SocketAddr) -> Option<u64> {
    let SocketAddr::V4(port) = port else { return None };
    Some(pack(port.ip().octets(), port.port().to_be_bytes()))
}

#[inline(always)]
fn pack(address: [u8; 4], port: [u8; 2]) -> u64 {
    u64::from(u32::from_le_bytes(address)) << 16 | u64::from(u16::from_le_bytes(port))
}

/// A worker's ports have few values in their low bits, which follow from its slots. So all bits are mixed.
#[inline(always)]
fn place(key: u64) -> (usize, u64) {
    let hash = key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - (WORDS * 64).ilog2());
    (hash as usize / 64, 1 << (hash % 64))
}

fn mark(filter: &mut [u64; WORDS], key: u64) {
    let (word, bit) = place(key);
    filter[word] |= bit;
}
