//! The longest-prefix lookup that packets use, for routes and for peers.
//!
//! It is the trie of the `prefix-trie` crate. But a trie misses the cache at each level, and most tables have prefixes of only
//! a few lengths, such as /32 and /24. So the IPv4 prefixes of all tables are also in one hash map, which is asked once for each length.

use std::net::{IpAddr, Ipv4Addr};

use foldhash::HashMap;
use ipnet::{IpNet, Ipv4Net};
use prefix_trie::joint::JointPrefixMap;

use crate::flat_map::FlatMap;

/// After so many lengths have missed, the trie is asked instead.
const MOST_LENGTHS: u32 = 8;
/// The lines of so many lengths are worth prefetching.
const PREFETCHED_LENGTHS: usize = 2;

/// Many tables, each with a number of up to 31 bits, such as a VNI.
#[derive(Clone, Debug)]
pub struct PrefixTables<T> {
    /// For each table that is not empty, a bit for each length that one of its IPv4 prefixes has.
    lengths: FlatMap<u64>,
    ipv4: FlatMap<T>,
    tables: HashMap<u32, Box<Table<T>>>,
}

#[derive(Clone, Debug)]
struct Table<T> {
    trie: JointPrefixMap<IpNet, T>,
    /// How many IPv4 prefixes have each length.
    counts: [u32; 33],
}

impl<T> Default for PrefixTables<T> {
    fn default() -> Self {
        Self { lengths: FlatMap::default(), ipv4: FlatMap::default(), tables: HashMap::default() }
    }
}

impl<T: Copy> PrefixTables<T> {
    /// None if the table is empty.
    pub fn trie(&self, table: u32) -> Option<&JointPrefixMap<IpNet, T>> {
        self.tables.get(&table).map(|it| &it.trie)
    }

    #[inline]
    pub fn has_table(&self, table: u32) -> bool {
        self.lengths.get(table.into()).is_some()
    }

    pub fn get(&self, table: u32, prefix: IpNet) -> Option<&T> {
        self.trie(table)?.get(&prefix)
    }

    /// With None, it removes the prefix.
    pub fn set(&mut self, table: u32, prefix: IpNet, value: Option<T>) {
        let empty = || Table { trie: JointPrefixMap::new(), counts: [0; 33] }.into();
        let Table { trie, counts } = &mut **self.tables.entry(table).or_insert_with(empty);
        let old = match value {
            Some(value) => trie.insert(prefix.trunc(), value),
            None => trie.remove(&prefix),
        };
        let mut lengths = self.lengths.get(table.into()).copied().unwrap_or(0);
        if let IpNet::V4(prefix) = prefix {
            let length = prefix.prefix_len();
            let (key, count) = (key(table, prefix.addr(), length), &mut counts[usize::from(length)]);
            match value {
                Some(value) => self.ipv4.insert(key, value),
                None => self.ipv4.remove(key),
            }
            *count = *count + u32::from(value.is_some()) - u32::from(old.is_some());
            lengths = lengths & !(1 << length) | u64::from(*count > 0) << length;
        }
        if trie.is_empty() {
            self.tables.remove(&table);
            self.lengths.remove(table.into());
        } else {
            self.lengths.insert(table.into(), lengths);
        }
    }

    /// The longest prefix of this table that contains the address.
    #[inline(always)]
    pub fn longest(&self, table: u32, address: IpAddr) -> Option<(IpNet, &T)> {
        let IpAddr::V4(ipv4) = address else { return self.walk(table, address) };
        let mut lengths = *self.lengths.get(table.into())?;
        for _ in 0..MOST_LENGTHS {
            let length = lengths.checked_ilog2()? as u8;
            if let Some(value) = self.ipv4.get(key(table, ipv4, length)) {
                return Some((Ipv4Net::new(ipv4, length).ok()?.trunc().into(), value));
            }
            lengths ^= 1 << length;
        }
        self.walk(table, address)
    }

    /// The address of the cache line that a lookup in this table reads first.
    #[inline(always)]
    pub fn line_of_table(&self, table: u32) -> usize {
        self.lengths.line(table.into())
    }

    /// Those of the lines that it is likely to read next. This reads the first.
    #[inline(always)]
    pub fn lines_of(&self, table: u32, address: Ipv4Addr) -> impl Iterator<Item = usize> {
        let mut lengths = self.lengths.get(table.into()).copied().unwrap_or(0);
        (0..PREFETCHED_LENGTHS).map_while(move |_| {
            let length = lengths.checked_ilog2()? as u8;
            lengths ^= 1 << length;
            Some(self.ipv4.line(key(table, address, length)))
        })
    }

    #[inline(never)]
    fn walk(&self, table: u32, address: IpAddr) -> Option<(IpNet, &T)> {
        self.trie(table)?.get_lpm(&address.into())
    }
}

/// The table's number, and the first `length` bits of the address behind a 1 that marks how many they are.
#[inline(always)]
fn key(table: u32, address: Ipv4Addr, length: u8) -> u64 {
    u64::from(table) << 33 | (1 << 32 | u64::from(address.to_bits())) >> (32 - length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_what_a_scan_finds_for_every_subset_of_some_prefixes() {
        let all = [
            "10.0.0.8/29",
            "0.0.0.0/0",
            "10.0.0.0/28",
            "10.0.0.0/30",
            "10.0.0.2/32",
            "10.0.0.13/30",
            "::/0",
            "::a00:0/126",
        ]
        .map(|text| text.parse::<IpNet>().unwrap());
        for subset in 0..1 << all.len() {
            let mut table = PrefixTables::default();
            for (at, prefix) in all.into_iter().enumerate() {
                table.set(1, prefix, Some(at));
                table.set(2, prefix, Some(usize::MAX));
            }
            let (kept, removed): (Vec<_>, Vec<_>) = (0..all.len()).partition(|bit| subset >> bit & 1 == 1);
            removed.into_iter().for_each(|at| table.set(1, all[at], None));
            for bits in 0x09FF_FFFF..0x0A00_0012_u32 {
                for address in [IpAddr::V4(bits.into()), IpAddr::V6(u128::from(bits).into())] {
                    let scanned = kept
                        .iter()
                        .filter(|&&at| all[at].contains(&address))
                        .max_by_key(|&&at| all[at].prefix_len());
                    assert_eq!(table.longest(1, address), scanned.map(|at| (all[*at].trunc(), at)));
                }
            }
        }
    }

    #[test]
    fn the_longest_prefix_wins_as_a_table_grows_beyond_a_few_lengths_and_shrinks_again() {
        let (mut table, host) = (PrefixTables::default(), IpAddr::from([10, 1, 2, 3]));
        let prefix = |length| IpNet::new_assert(host, length).trunc();
        for length in 1..=32 {
            table.set(1, prefix(length), Some(length));
            assert_eq!(table.longest(1, host), Some((prefix(length), &length)));
            assert_eq!(table.longest(1, [!10, !1, !2, !3].into()), None);
        }
        for length in (2..=32).rev() {
            table.set(1, prefix(length), None);
            assert_eq!(table.longest(1, host), Some((prefix(length - 1), &(length - 1))));
        }
    }
}
