//! Socket addresses as the kernel lays them out.

use std::net::{IpAddr, SocketAddr, SocketAddrV4, SocketAddrV6};

use nix::ifaddrs::InterfaceAddress;
use zerocopy::network_endian::U16;

pub(super) fn ip_of(entry: &InterfaceAddress) -> Option<IpAddr> {
    let address = entry.address?;
    address.as_sockaddr_in().map(|it| it.ip().into()).or(address.as_sockaddr_in6().map(|it| it.ip().into()))
}

/// A `sockaddr_in6`, or a `sockaddr_in` with room to spare.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct RawAddress {
    family: libc::sa_family_t,
    port: U16,
    /// IPv6 keeps its flow label here.
    v4: [u8; 4],
    v6: [u8; 16],
    scope: u32,
}

impl RawAddress {
    pub const BYTES: libc::socklen_t = size_of::<Self>() as libc::socklen_t;
}

const _: () = assert!(size_of::<RawAddress>() == size_of::<libc::sockaddr_in6>());

impl From<SocketAddr> for RawAddress {
    fn from(address: SocketAddr) -> Self {
        let blank = Self { port: address.port().into(), ..Self::default() };
        match address {
            SocketAddr::V4(v4) => Self { family: libc::AF_INET as _, v4: v4.ip().octets(), ..blank },
            SocketAddr::V6(v6) => {
                Self { family: libc::AF_INET6 as _, v6: v6.ip().octets(), scope: v6.scope_id(), ..blank }
            }
        }
    }
}

impl From<RawAddress> for SocketAddr {
    fn from(raw: RawAddress) -> Self {
        if i32::from(raw.family) == libc::AF_INET {
            return SocketAddrV4::new(raw.v4.into(), raw.port.get()).into();
        }
        let v6 = SocketAddrV6::new(raw.v6.into(), raw.port.get(), 0, raw.scope);
        // A socket bound to `[::]` hears IPv4 peers under mapped addresses.
        v6.ip().to_ipv4_mapped().map_or(v6.into(), |v4| (v4, v6.port()).into())
    }
}
