//! Who is who in a scenario's made-up internet. None of these addresses leaves a tunnel.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use ferry_wire::config::{Backend, PublicAddress, Vip};
use ipnet::Ipv4Net;

const TENANTS: Ipv4Addr = Ipv4Addr::new(16, 0, 0, 1);
const VISITORS: Ipv4Addr = Ipv4Addr::new(48, 0, 0, 1);
const SERVERS: Ipv4Addr = Ipv4Addr::new(80, 0, 0, 1);
const SPOOFED: Ipv4Addr = Ipv4Addr::new(128, 0, 0, 1);
const BACKENDS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const PUBLIC: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const VIPS: Ipv4Addr = Ipv4Addr::new(203, 0, 0, 1);
/// The most backends that a VIP may ever have had.
pub const MAX_BACKENDS: u32 = 4096;

fn nth(first: Ipv4Addr, number: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(first.to_bits().wrapping_add(number))
}

pub fn public(number: u32) -> PublicAddress {
    PublicAddress::new(nth(PUBLIC, number), false)
}

/// A VIP with its first `backends` backends.
pub fn vip(number: u32, backends: u32) -> Vip {
    let backends = (0..backends).map(|index| backend(number, index)).collect();
    Vip::new(SocketAddrV4::new(nth(VIPS, number), 443).into(), backends)
}

pub fn backend(vip: u32, number: u32) -> Backend {
    let address = nth(BACKENDS, vip.wrapping_mul(MAX_BACKENDS).wrapping_add(number));
    Backend::new(SocketAddrV4::new(address, 8443).into(), 1)
}

/// A client of the NAT.
pub fn tenant(number: u32) -> Ipv4Addr {
    nth(TENANTS, number)
}

/// The clients of the NAT that one named tenant has.
pub fn named_tenant(number: u32) -> Ipv4Net {
    Ipv4Net::new_assert(nth(TENANTS, number << 8), 24).trunc()
}

/// Whether this address belongs to one of the first so many named tenants.
pub fn is_of_named_tenant(client: Ipv4Addr, tenants: u32) -> bool {
    (client.to_bits() >> 8).wrapping_sub(TENANTS.to_bits() >> 8) < tenants
}

/// A client of the VIPs.
pub fn visitor(number: u32) -> Ipv4Addr {
    nth(VISITORS, number)
}

/// The far end of a translated flow.
pub fn server(number: u32) -> SocketAddrV4 {
    SocketAddrV4::new(nth(SERVERS, number / 2), [443, 8080][number as usize % 2])
}

/// What a flood claims to come from.
pub fn spoofed(number: u32) -> Ipv4Addr {
    nth(SPOOFED, number)
}

/// The address of one of the lab's VIPs or backends, which are all IPv4.
pub fn ipv4(end: SocketAddr) -> SocketAddrV4 {
    let SocketAddr::V4(end) = end else { panic!("the lab did not configure {end}") };
    end
}
