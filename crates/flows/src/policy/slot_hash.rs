//! The SipHash-1-3 that picks a packet's slot, without a branch on the length of what is hashed.
//!
//! A tenant's packet is hashed by its protocol and both its ends, and any other by one end. The kinds come in no order, and a
//! mispredicted branch costs more than one needless round of the hash. The library takes a slice, and branches on its length.

use std::hint::select_unpredictable;
use std::net::SocketAddrV4;

use crate::record::{Key, Way};

/// The hash of a key's client end, or of its protocol, source and destination if it is a tenant's. All are in network order.
#[inline(always)]
pub fn of(keys: (u64, u64), key: &Key) -> u64 {
    let (source, destination) = (six_bytes(key.tuple.source), six_bytes(key.tuple.destination));
    let client = select_unpredictable(key.way == Way::ToVip, source, destination);
    let is_long = key.way == Way::FromTenant;
    let first = key.kind.protocol() as u64 | source << 8 | destination << 56;
    // The last block has the length in its top byte.
    sip_hash(
        keys,
        is_long,
        first,
        select_unpredictable(is_long, destination >> 8 | 13 << 56, client | 6 << 56),
    )
}

/// As they are on the wire, with the first lowest.
#[inline(always)]
fn six_bytes(end: SocketAddrV4) -> u64 {
    u64::from(u32::from_le_bytes(end.ip().octets())) | u64::from(end.port().swap_bytes()) << 32
}

#[inline(always)]
fn sip_hash((k0, k1): (u64, u64), has_first: bool, first: u64, last: u64) -> u64 {
    let round = |[a, b, c, d]: [u64; 4]| {
        let (a, c) = (a.wrapping_add(b), c.wrapping_add(d));
        let (b, d) = (b.rotate_left(13) ^ a, d.rotate_left(16) ^ c);
        let (a, c) = (a.rotate_left(32).wrapping_add(d), c.wrapping_add(b));
        [a, b.rotate_left(17) ^ c, c.rotate_left(32), d.rotate_left(21) ^ a]
    };
    let absorb = |[a, b, c, d]: [u64; 4], block: u64| {
        let [a, b, c, d] = round([a, b, c, d ^ block]);
        [a ^ block, b, c, d]
    };
    let empty =
        [k0 ^ 0x736f6d6570736575, k1 ^ 0x646f72616e646f6d, k0 ^ 0x6c7967656e657261, k1 ^ 0x7465646279746573];
    let begun = absorb(empty, first);
    let [a, b, c, d] =
        absorb([0, 1, 2, 3].map(|at| select_unpredictable(has_first, begun[at], empty[at])), last);
    let [a, b, c, d] = round(round(round([a, b, c ^ 0xff, d])));
    a ^ b ^ c ^ d
}

#[cfg(test)]
mod tests {
    use ferry_wire::Network;
    use proptest::prelude::*;
    use siphasher::sip::SipHasher13;

    use super::*;
    use crate::record::{Kind, Tuple};

    proptest! {
        #[test]
        fn it_is_the_librarys_hash(keys: (u64, u64), source: [u8; 6], destination: [u8; 6]) {
            let end = |[a, b, c, d, high, low]: [u8; 6]| SocketAddrV4::new([a, b, c, d].into(), u16::from_be_bytes([high, low]));
            let tuple = Tuple { source: end(source), destination: end(destination) };
            let ours = |way| of(keys, &Key { tuple, kind: Kind::NatUdp, way, network: Network::OUTSIDE });
            let library = SipHasher13::new_with_keys(keys.0, keys.1);
            prop_assert_eq!(ours(Way::ToVip), library.hash(&source));
            prop_assert_eq!(ours(Way::FromBackend), library.hash(&destination));
            prop_assert_eq!(ours(Way::FromTenant), library.hash(&[&[17][..], &source, &destination].concat()));
        }
    }
}
