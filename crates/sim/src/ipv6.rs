//! The VIP, its backends and its clients in IPv6.
//!
//! Hosts and checkers know every end by an IPv4 address. On the wire and in the configuration, a balanced flow's ends have
//! the IPv6 addresses that stand for those. So one checker judges both families.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use ferry_wire::Config;
use ferry_wire::config::Route;
use ipnet::IpNet;

use crate::dice::Dice;

/// Gives every route an IPv6 twin. Barrier pings take the family of the routes that come first.
pub fn convert(config: &mut Config, dice: &mut Dice) {
    let vip = &mut config.vips[0];
    for end in vip.backends.iter_mut().map(|it| &mut it.address).chain([&mut vip.address]) {
        end.set_ip(widen(end.ip()));
    }
    let routes = &mut config.edge.routes;
    let twins =
        Vec::from_iter(routes.iter().map(|it| Route { prefix: widen_prefix(it.prefix), ..it.clone() }));
    let at = dice.pick(&[0, routes.len()]);
    routes.splice(at..at, twins);
}

/// Both halves depend on the IPv4 address, so that a tier which keeps only a part of one is found out.
pub fn widen(address: IpAddr) -> IpAddr {
    let IpAddr::V4(address) = address else { return address };
    let bits = u64::from(address.to_bits());
    let (high, low) = (0x2001_0db8 << 32 | bits, bits.wrapping_mul(0x9E37_79B9_7F4A_7C15));
    Ipv6Addr::from(u128::from(high) << 64 | u128::from(low)).into()
}

pub fn widen_prefix(prefix: IpNet) -> IpNet {
    IpNet::new_assert(widen(prefix.addr()), prefix.prefix_len() + 32).trunc()
}

/// None for an IPv6 address that stands for none.
pub fn narrow(address: IpAddr) -> Option<Ipv4Addr> {
    match address {
        IpAddr::V4(address) => Some(address),
        IpAddr::V6(wide) => {
            Some(Ipv4Addr::from((wide.to_bits() >> 64) as u32)).filter(|&it| widen(it.into()) == wide)
        }
    }
}

/// An end in the configuration, as the checkers know it.
pub fn known_as(end: SocketAddr) -> SocketAddr {
    narrow(end.ip()).map_or(end, |address| (address, end.port()).into())
}
