//! How an IPv6 flow fits a record that has four bytes for each address.
//!
//! A slot gives each IPv6 address in its flows an *alias* from 224.0.0.0/4. That is IPv4's multicast range, which no IPv4
//! flow can use. Keys and records hold the aliases, so the flow table, TCP tracking and timeouts serve both families as
//! they are. Whatever leaves the slot, or outlasts its flow, has the real address: packets, questions to the
//! configuration, and the digests of streams.
//!
//! An alias is a keyed hash of its address, or the next free one if another address has that. Invariants: no two addresses
//! have one alias, no address has two, and an alias lasts exactly as long as a record or the packet in hand uses it.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

use foldhash::HashMap;

use crate::hash::Hasher;
use crate::key::Tuple;
use crate::record::Flow;

/// Those of one slot.
#[derive(Clone, Debug, Default)]
pub struct Aliases {
    addresses: HashMap<Ipv4Addr, Address>,
    /// The few addresses whose alias is not their [first choice](first_choice).
    displaced: BTreeMap<Ipv6Addr, Ipv4Addr>,
    /// Those that the packet in hand uses.
    pinned: Vec<Ipv4Addr>,
}

#[derive(Clone, Copy, Debug)]
struct Address {
    real: Ipv6Addr,
    users: u32,
}

#[inline(always)]
pub fn is_alias(end: SocketAddrV4) -> bool {
    end.ip().is_multicast()
}

/// What an end is in a record, unless another address has taken its alias.
pub fn first_choice(end: SocketAddr, hasher: &Hasher) -> SocketAddrV4 {
    match end {
        SocketAddr::V4(end) => end,
        SocketAddr::V6(end) => SocketAddrV4::new(hashed(*end.ip(), hasher), end.port()),
    }
}

fn hashed(address: Ipv6Addr, hasher: &Hasher) -> Ipv4Addr {
    numbered(hasher.ipv6(address) as u32)
}

fn numbered(number: u32) -> Ipv4Addr {
    (0xE000_0000 | number & 0x0FFF_FFFF).into()
}

impl Aliases {
    /// The end that one in a key or a record stands for.
    #[inline(always)]
    pub fn real(&self, end: SocketAddrV4) -> SocketAddr {
        if is_alias(end) { self.look_up(end) } else { end.into() }
    }

    #[inline(always)]
    pub fn real_tuple(&self, Tuple { source, destination }: Tuple) -> Tuple<SocketAddr> {
        Tuple { source: self.real(source), destination: self.real(destination) }
    }

    /// An ICMP error may quote a packet to a multicast address, which then stands for itself.
    #[cold]
    #[inline(never)]
    fn look_up(&self, end: SocketAddrV4) -> SocketAddr {
        self.addresses.get(end.ip()).map_or(end.into(), |address| (address.real, end.port()).into())
    }

    /// The map cannot be asked for an entry's place, so this looks them up. Nothing waits for the results, so the misses overlap.
    #[inline]
    pub fn prefetch(&self, flow: &Flow) {
        for end in flow.all_ends() {
            std::hint::black_box(self.addresses.contains_key(end.ip()));
        }
    }

    /// What an end is in a record, or would be if it were pinned now.
    #[inline(always)]
    pub fn of(&self, end: SocketAddr, hasher: &Hasher) -> SocketAddrV4 {
        match end {
            SocketAddr::V4(end) => end,
            SocketAddr::V6(end) => SocketAddrV4::new(self.search(*end.ip(), hasher), end.port()),
        }
    }

    fn search(&self, address: Ipv6Addr, hasher: &Hasher) -> Ipv4Addr {
        let mut alias = self.displaced.get(&address).copied().unwrap_or_else(|| hashed(address, hasher));
        while self.addresses.get(&alias).is_some_and(|holder| holder.real != address) {
            alias = numbered(alias.to_bits() + 1);
        }
        alias
    }

    /// Gives an end its alias until [`Self::unpin`].
    #[inline(always)]
    pub fn pin(&mut self, end: SocketAddr, hasher: &Hasher) -> SocketAddrV4 {
        let alias = self.of(end, hasher);
        if let IpAddr::V6(address) = end.ip() {
            self.bind(*alias.ip(), address, hasher);
        }
        alias
    }

    /// The same with the alias that a move's source chose. False if the alias or the address has another partner here.
    pub fn pin_as(&mut self, alias: Ipv4Addr, address: Ipv6Addr, hasher: &Hasher) -> bool {
        let own = self.search(address, hasher);
        let fits = own == alias || !self.addresses.contains_key(&own) && !self.addresses.contains_key(&alias);
        if fits {
            self.bind(alias, address, hasher);
        }
        fits
    }

    fn bind(&mut self, alias: Ipv4Addr, real: Ipv6Addr, hasher: &Hasher) {
        let address = self.addresses.entry(alias).or_insert(Address { real, users: 0 });
        debug_assert!(address.real == real && alias.is_multicast());
        address.users += 1;
        self.pinned.push(alias);
        if alias != hashed(real, hasher) {
            self.displaced.insert(real, alias);
        }
    }

    pub fn unpin(&mut self) {
        while let Some(alias) = self.pinned.pop() {
            self.count_user(alias, -1);
        }
    }

    /// Counts a record in, with 1, or out, with -1. A new one's addresses must be pinned.
    #[inline(always)]
    pub fn count(&mut self, flow: &Flow, change: i32) {
        if flow.is_ipv6() {
            flow.all_ends().into_iter().for_each(|end| self.count_user(*end.ip(), change));
        }
    }

    fn count_user(&mut self, alias: Ipv4Addr, change: i32) {
        debug_assert!(self.addresses.contains_key(&alias));
        if let Entry::Occupied(mut entry) = self.addresses.entry(alias) {
            entry.get_mut().users = entry.get().users.saturating_add_signed(change);
            if entry.get().users == 0 {
                self.displaced.remove(&entry.remove().real);
            }
        }
    }

    /// Each alias with its address and its number of users, in no order.
    pub fn entries(&self) -> impl Iterator<Item = (Ipv4Addr, Ipv6Addr, u32)> {
        self.addresses.iter().map(|(&alias, address)| (alias, address.real, address.users))
    }
}

#[cfg(test)]
mod tests {
    use siphasher::sip::SipHasher13;

    use super::*;
    use crate::key::Kind;

    fn host(number: u128) -> SocketAddr {
        (Ipv6Addr::from(0x2001_0db8 << 96 | number), 80).into()
    }

    #[test]
    fn an_address_keeps_its_alias_when_the_one_that_displaced_it_has_gone() {
        let (hasher, mut seen) = (Hasher::new(&SipHasher13::new()), BTreeMap::new());
        let rivals = (2..).map(host).find_map(|it| Some([seen.insert(first_choice(it, &hasher), it)?, it]));
        let (rivals, mut aliases) = (rivals.unwrap(), Aliases::default());
        let flows = rivals.map(|client| {
            let [source, destination, backend] =
                [client, host(0), host(1)].map(|it| aliases.pin(it, &hasher));
            let flow = Flow::new(Kind::BalancedUdp, Tuple { source, destination }, backend);
            aliases.count(&flow, 1);
            aliases.unpin();
            flow
        });
        assert_eq!(flows.map(|flow| aliases.real(flow.client())), rivals);

        aliases.count(&flows[0], -1);
        assert_eq!(aliases.of(rivals[1], &hasher), flows[1].client());
        let IpAddr::V6(second) = rivals[1].ip() else { unreachable!() };
        assert!(!aliases.pin_as(*flows[0].client().ip(), second, &hasher));
        assert!(!aliases.pin_as(*flows[1].client().ip(), Ipv6Addr::LOCALHOST, &hasher));

        aliases.count(&flows[1], -1);
        assert!(aliases.addresses.is_empty() && aliases.displaced.is_empty());
    }
}
