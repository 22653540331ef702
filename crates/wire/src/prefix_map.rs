//! Finds the entries whose prefixes contain an address, in logarithmic time.
//!
//! A switch does that for each datagram, and a tier may list thousands of hosts as its peers.

use std::cmp::Reverse;
use std::net::IpAddr;

use ipnet::IpNet;

/// Prefixes may repeat, or lie inside each other.
#[derive(Clone, Debug, PartialEq)]
pub struct PrefixMap<T> {
    /// For IPv4 and for IPv6: sorted by first address, and the wider first.
    families: [Vec<Entry<T>>; 2],
}

#[derive(Clone, Debug, PartialEq)]
struct Entry<T> {
    first: u128,
    last: u128,
    /// The position of the narrowest earlier entry that contains this one.
    parent: Option<u32>,
    value: T,
}

/// The entries that contain one address.
pub struct Matches<'a, T> {
    entries: &'a [Entry<T>],
    narrowest: Option<u32>,
}

impl<T> PrefixMap<T> {
    #[inline]
    pub fn containing(&self, address: IpAddr) -> Matches<'_, T> {
        let (entries, address) = (&self.families[usize::from(address.is_ipv6())][..], number(address));
        // Two prefixes overlap only if one contains the other. So those that contain an address are all among the last
        // one that begins no later, and its parents.
        let nearest = (entries.partition_point(|entry| entry.first <= address) as u32).checked_sub(1);
        Matches {
            entries,
            narrowest: outwards(entries, nearest).find(|&at| address <= entries[at as usize].last),
        }
    }

    /// The entries whose first addresses are in this prefix.
    pub fn beginning_in(&self, prefix: IpNet) -> impl Iterator<Item = &T> {
        let entries = &self.families[usize::from(prefix.addr().is_ipv6())];
        let start = entries.partition_point(|entry| entry.first < number(prefix.network()));
        let end = entries.partition_point(|entry| entry.first <= number(prefix.broadcast()));
        entries[start..end].iter().map(|entry| &entry.value)
    }
}

impl<'a, T> Matches<'a, T> {
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &'a T> {
        outwards(self.entries, self.narrowest).map(|at| &self.entries[at as usize].value)
    }
}

#[inline]
fn outwards<T>(entries: &[Entry<T>], from: Option<u32>) -> impl Iterator<Item = u32> {
    std::iter::successors(from, |&at| entries[at as usize].parent)
}

#[inline]
fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

impl<T> Default for PrefixMap<T> {
    fn default() -> Self {
        Self { families: Default::default() }
    }
}

impl<T> FromIterator<(IpNet, T)> for PrefixMap<T> {
    fn from_iter<I: IntoIterator<Item = (IpNet, T)>>(pairs: I) -> Self {
        let (mut map, mut pairs) = (Self::default(), Vec::from_iter(pairs));
        pairs.sort_by_key(|(prefix, _)| (prefix.network(), Reverse(prefix.broadcast())));
        for (prefix, value) in pairs {
            let (first, last) = (number(prefix.network()), number(prefix.broadcast()));
            let parent = map.containing(prefix.network()).narrowest;
            map.families[usize::from(prefix.addr().is_ipv6())].push(Entry { first, last, parent, value });
        }
        map
    }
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
            "10.0.0.2/32",
            "10.0.0.13/30",
        ];
        let all = all.into_iter().chain(["::/0", "::a00:0/126"]).map(|text| text.parse::<IpNet>().unwrap());
        for subset in 0..1 << all.clone().count() {
            let chosen = all.clone().zip(0..).filter(|(_, bit)| subset >> bit & 1 == 1);
            let map = PrefixMap::<u32>::from_iter(chosen.clone());
            for bits in 0x09FF_FFFF..0x0A00_0012_u32 {
                for address in [IpAddr::V4(bits.into()), IpAddr::V6(u128::from(bits).into())] {
                    let mut found = Vec::from_iter(map.containing(address).iter().copied());
                    found.sort();
                    let scanned =
                        chosen.clone().filter(|(prefix, _)| prefix.contains(&address)).map(|(_, bit)| bit);
                    assert_eq!(found, Vec::from_iter(scanned), "{address} in {map:?}");
                }
            }
        }
    }
}
