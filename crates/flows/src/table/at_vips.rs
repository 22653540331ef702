//! How many flows a table has at each VIP.
//!
//! Every balanced connection changes these counts four times, each time long after anything last read them. So they are in a
//! small hash table with linear probing, in which a VIP's counts take one cache line that can be prefetched.

use std::net::SocketAddrV4;

use crate::hash::scale;
use crate::key::Kind;
use crate::prefetch;

#[derive(Clone, Debug, Default)]
pub struct AtVips {
    entries: Box<[Entry]>,
    /// An entry keeps its key when its counts fall to zero, until the table is next rebuilt.
    keys: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct AtVip {
    /// The flows that are [live](super::lapsed).
    pub live: u32,
    /// Those that [may be forged](crate::record::Record::may_be_forged).
    pub unproven: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    key: u64,
    counts: AtVip,
}

const VACANT: u64 = 0;

/// Keys sort as their VIPs do.
#[inline]
fn key(vip: SocketAddrV4, kind: Kind) -> u64 {
    u64::from(vip.ip().to_bits()) << 32
        | u64::from(vip.port()) << 16
        | 2
        | u64::from(kind == Kind::BalancedUdp)
}

fn vip_of(key: u64) -> (SocketAddrV4, Kind) {
    let vip = SocketAddrV4::new(((key >> 32) as u32).into(), (key >> 16) as u16);
    (vip, if key & 1 == 0 { Kind::BalancedTcp } else { Kind::BalancedUdp })
}

impl AtVips {
    /// The operator chooses the VIPs, so the hash needs no secret.
    #[inline]
    fn home(&self, key: u64) -> usize {
        const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
        let mixed = key.wrapping_mul(ODD);
        scale((mixed ^ mixed >> 32).wrapping_mul(ODD), self.entries.len() as u64) as usize
    }

    #[inline]
    pub fn prefetch(&self, vip: SocketAddrV4, kind: Kind) {
        prefetch::item(&self.entries, self.home(key(vip, kind)));
    }

    /// The position of the key, or else of the vacant entry that it would take. None only if there are no entries.
    #[inline]
    fn position(&self, key: u64) -> Option<usize> {
        let mut at = self.home(key);
        while ![key, VACANT].contains(&self.entries.get(at)?.key) {
            at = if at + 1 == self.entries.len() { 0 } else { at + 1 };
        }
        Some(at)
    }

    #[inline]
    pub fn of(&self, vip: SocketAddrV4, kind: Kind) -> AtVip {
        self.position(key(vip, kind)).map_or_else(AtVip::default, |at| self.entries[at].counts)
    }

    #[inline]
    pub fn of_mut(&mut self, vip: SocketAddrV4, kind: Kind) -> &mut AtVip {
        let key = key(vip, kind);
        let at =
            self.position(key).filter(|&at| self.entries[at].key == key).unwrap_or_else(|| self.add(key));
        &mut self.entries[at].counts
    }

    #[cold]
    fn add(&mut self, key: u64) -> usize {
        if (self.keys + 1) * 3 > self.entries.len() * 2 {
            let kept =
                Vec::from_iter(self.entries.iter().copied().filter(|it| it.counts != AtVip::default()));
            *self = Self { entries: vec![Entry::default(); (kept.len() + 1) * 5 / 2].into(), keys: 0 };
            kept.into_iter().for_each(|entry| _ = self.put(entry));
        }
        self.put(Entry { key, counts: AtVip::default() })
    }

    fn put(&mut self, entry: Entry) -> usize {
        let at = self.position(entry.key).expect("a third of the entries are vacant");
        (self.entries[at], self.keys) = (entry, self.keys + 1);
        at
    }

    /// The live flows of each VIP and protocol that has any, in the order of the VIPs.
    pub fn live(&self) -> impl Iterator<Item = ((SocketAddrV4, Kind), u32)> + use<> {
        let mut entries = Vec::from_iter(self.entries.iter().copied().filter(|it| it.counts.live > 0));
        entries.sort_unstable_by_key(|it| it.key);
        entries.into_iter().map(|it| (vip_of(it.key), it.counts.live))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_counts_as_a_map_would(steps in prop::collection::vec((0..20_u32, 0..3_u16, any::<bool>(), 0..3_u32), 0..400)) {
            let (mut table, mut map) = (AtVips::default(), BTreeMap::new());
            for (address, port, is_udp, live) in steps {
                let vip = SocketAddrV4::new(address.into(), port);
                let kind = if is_udp { Kind::BalancedUdp } else { Kind::BalancedTcp };
                prop_assert_eq!(table.of(vip, kind).live, map.insert((vip, kind), live).unwrap_or(0));
                table.of_mut(vip, kind).live = live;
            }
            prop_assert!(table.live().eq(map.into_iter().filter(|it| it.1 > 0)));
        }
    }

    #[test]
    fn vips_that_come_and_go_leave_nothing_behind() {
        let mut table = AtVips::default();
        for address in 0..10_000 {
            let counts = table.of_mut(SocketAddrV4::new(address.into(), 80), Kind::BalancedTcp);
            counts.unproven = u32::from(address < 10);
        }
        assert!(table.entries.len() < 30, "{}", table.entries.len());
        assert_eq!(table.of(SocketAddrV4::new(9.into(), 80), Kind::BalancedTcp).unproven, 1);
    }
}
