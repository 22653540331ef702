//! Tells a backend's answer from a connection that an inside host opens, by the packet's network and source.
//!
//! Every packet asks this, and answers and other packets come in no order that a processor could predict. So the listed
//! ports are in a cuckoo hash table, where a lookup is two loads and no branch on their result.

use std::net::{SocketAddr, SocketAddrV4};

use ferry_wire::Network;
use ferry_wire::config::{FIRST_EPHEMERAL_PORT, PortRole, ServicePort, VipProtocol};
use ferry_wire::packet::Protocol;
use foldhash::HashMap;

/// An insertion that has displaced so many others starts the table over, with more room and another hash.
const MOST_DISPLACEMENTS: usize = 100;

#[derive(Clone, Debug, Default)]
pub struct ServicePorts {
    /// Their number is a power of two, or none if no port needs one. An empty one is 0.
    places: Vec<u128>,
    /// The same ports, and those of IPv6.
    roles: HashMap<(Network, Protocol, SocketAddr), PortRole>,
    /// Whether any has another role than [`PortRole::Listed`].
    has_former_ports: bool,
    /// Whether any port was left out, and is not yet quiet.
    pub may_drain_udp: bool,
}

impl ServicePorts {
    pub fn new(ports: impl IntoIterator<Item = (ServicePort, VipProtocol, PortRole)>) -> Self {
        let mut table = Self::default();
        for (ServicePort(tenant, port), protocols, role) in ports {
            let network = tenant.map_or(Network::BACKENDS, Network::from);
            for &protocol in protocols.each() {
                table
                    .roles
                    .entry((network, protocol, port))
                    .and_modify(|it| *it = role.max(*it))
                    .or_insert(role);
            }
        }
        table.has_former_ports = table.roles.values().any(|&role| role != PortRole::Listed);
        table.may_drain_udp = table
            .roles
            .iter()
            .any(|(port, &role)| port.1 == Protocol::Udp && port.2.is_ipv4() && role == PortRole::LeftOut);
        let mut keys =
            Vec::from_iter(table.roles.keys().filter_map(|&(network, protocol, port)| match port {
                SocketAddr::V4(port) if !is_always_a_service(network, port.port()) => {
                    Some(key(network, protocol, port))
                }
                _ => None,
            }));
        keys.sort_unstable();
        let mut size = (keys.len() * 5 / 2).next_power_of_two();
        while !keys.is_empty() {
            table.places = vec![0; size];
            if keys.iter().all(|&key| table.insert(key)) {
                break;
            }
            size *= 2;
        }
        table
    }

    /// Whether a TCP or UDP packet from this source answers for a VIP.
    #[inline(always)]
    pub fn contains(&self, network: Network, protocol: Protocol, source: SocketAddrV4) -> bool {
        let is_listed = !self.places.is_empty() && {
            let key = key(network, protocol, source);
            let [first, second] = self.places_of(key);
            (self.places[first] == key) | (self.places[second] == key)
        };
        is_listed | is_always_a_service(network, source.port())
    }

    /// Whether any port of IPv4 is listed.
    pub fn lists_ipv4(&self) -> bool {
        !self.places.is_empty()
    }

    pub fn contains_ipv6(&self, network: Network, protocol: Protocol, source: SocketAddr) -> bool {
        is_always_a_service(network, source.port()) || self.roles.contains_key(&(network, protocol, source))
    }

    /// Of a source that it contains.
    #[inline]
    pub fn role(&self, network: Network, protocol: Protocol, source: SocketAddrV4) -> PortRole {
        let role = self.has_former_ports.then(|| self.roles.get(&(network, protocol, source.into())));
        role.flatten().copied().unwrap_or(PortRole::Listed)
    }

    fn insert(&mut self, mut key: u128) -> bool {
        let mut place = usize::MAX;
        (0..MOST_DISPLACEMENTS).any(|_| {
            let [first, second] = self.places_of(key);
            place = if place == first { second } else { first };
            key = std::mem::replace(&mut self.places[place], key);
            key == 0
        })
    }

    #[inline(always)]
    fn places_of(&self, key: u128) -> [usize; 2] {
        let fold = |a: u64, b: u64| {
            let product = u128::from(a ^ 0x9E37_79B9_7F4A_7C15) * u128::from(b ^ 0xD6E8_FEB8_6659_FD93);
            (product >> 64) as u64 ^ product as u64
        };
        let hash = fold(fold(key as u64, (key >> 64) as u64), self.places.len() as u64);
        [hash, hash >> 32].map(|half| half as usize & (self.places.len() - 1))
    }
}

/// Whether this source port answers for a VIP even if it is not listed.
#[inline(always)]
pub fn is_always_a_service(network: Network, port: u16) -> bool {
    (network == Network::BACKENDS) & (port < FIRST_EPHEMERAL_PORT)
}

#[inline(always)]
fn key(network: Network, protocol: Protocol, port: SocketAddrV4) -> u128 {
    u128::from(network.0) << 64
        | (protocol as u128) << 48
        | u128::from(port.ip().to_bits()) << 16
        | u128::from(port.port())
}

#[cfg(test)]
mod tests {
    use ferry_wire::TenantId;

    use super::*;

    #[test]
    fn it_has_exactly_the_listed_ports_in_a_few_times_their_room() {
        let port =
            |n: u32| (TenantId(n % 7), SocketAddrV4::new((0x0A00_0000 + n / 21).into(), 80 + (n % 3) as u16));
        for count in (0..200).chain([5000, 70_000]) {
            let table = ServicePorts::new((0..count).map(port).map(|(tenant, it)| {
                (ServicePort(Some(tenant), it.into()), VipProtocol::Tcp, PortRole::Listed)
            }));
            assert!(
                (0..2 * count + 9)
                    .all(|n| table.contains(port(n).0.into(), Protocol::Tcp, port(n).1) == (n < count))
            );
            assert!(table.places.len() <= 16 * count as usize);
        }
    }
}
