//! The table's [removals](Removal), in the shape in which a flow can be looked up among them.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use ferry_wire::Side;
use ferry_wire::removal::Removal;
use ferry_wire::table::Version;

use crate::Cause;
use crate::record::{Flow, Kind, Way};

/// Each has the version of its latest removal.
#[derive(Clone, Debug, Default)]
pub struct Removals {
    pub latest: Version,
    /// By VIP, address and kind of flow.
    backends: BTreeMap<(SocketAddrV4, SocketAddrV4, Kind), Version>,
    /// By side, mask and network.
    hosts: [BTreeMap<Ipv4Addr, BTreeMap<Ipv4Addr, Version>>; 3],
}

impl Removals {
    pub fn new(oldest_first: &[(Version, Removal)]) -> Self {
        let mut all = Self::default();
        for &(version, removal) in oldest_first {
            all.latest = version;
            match removal {
                Removal::Backend { vip, backend, protocol } => {
                    let kinds = protocol.each().iter().map(|&protocol| Kind::new(protocol, Way::ToVip));
                    all.backends.extend(kinds.map(|kind| ((vip, backend, kind), version)))
                }
                Removal::Hosts { side, prefix } => {
                    _ = all.hosts[side as usize]
                        .entry(prefix.netmask())
                        .or_default()
                        .insert(prefix.network(), version)
                }
            };
        }
        all
    }

    /// Why a flow must end, if something that it needs was removed `after` this version.
    pub fn cause(&self, flow: &Flow, after: Version) -> Option<Cause> {
        let (side, host) = if flow.kind.is_nat() {
            (Side::Tenants, flow.client())
        } else {
            (Side::Backends, flow.mapping())
        };
        if self.took_route(side, *host.ip(), after) {
            return Some(Cause::RouteRemoved);
        }
        let gone_in = self.backends.get(&(flow.server(), host, flow.kind));
        gone_in.is_some_and(|&version| version > after).then_some(Cause::BackendGone)
    }

    /// Whether this host lost its route `after` this version.
    pub fn took_route(&self, side: Side, host: Ipv4Addr, after: Version) -> bool {
        let mut masks = self.hosts[side as usize].iter();
        masks.any(|(mask, networks)| networks.get(&(host & mask)).is_some_and(|&version| version > after))
    }
}
