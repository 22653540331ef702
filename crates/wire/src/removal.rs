//! What a change of configuration takes away for good, so that its flows must end.
//!
//! The table lists these, each with the version that made it. A worker therefore ends those flows even if it sees only a later
//! configuration, in which the same address serves somebody else.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use ipnet::{IpNet, IpSubnets, Ipv4Subnets, Ipv6Subnets};
use prefix_trie::joint::JointPrefixMap;
use serde::{Deserialize, Serialize};

use crate::config::{BackendState, Edge, Route, VipProtocol};
use crate::edge_peer::EdgePeer;
use crate::table::Version;
use crate::tenant::Name;
use crate::{Config, Side, TenantId};

/// The table remembers this many, and all those of the latest change. Workers apply one in milliseconds.
pub(crate) const MOST_REMEMBERED: usize = 4096;
/// The most prefixes that one change may take from named tenants. It is enough to remove every tenant at once.
pub const MOST_LOST_PREFIXES: usize = 32_768;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removal {
    /// The backend has become [gone](BackendState::Gone).
    Backend {
        vip: SocketAddr,
        backend: SocketAddr,
        #[serde(default)]
        protocol: VipProtocol,
    },
    /// These hosts have lost their route in `edge.routes`, or it now leads to other hosts.
    Hosts { side: Side, prefix: IpNet },
    /// This port of the pool has become a VIP.
    PublicPort(SocketAddr),
    /// By a change of named tenants, these hosts are no longer this tenant's.
    Tenant { tenant: TenantId, name: Option<Name>, prefix: IpNet },
}

impl Removal {
    /// Whether this ends all the flows that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Hosts { side, prefix }, Self::Hosts { side: other_side, prefix: other }) => {
                side == other_side && prefix.contains(other)
            }
            _ => self == other,
        }
    }
}

/// All that `new` removes of `old`.
pub fn between(old: &Config, new: &Config) -> Vec<Removal> {
    let was_gone: BTreeSet<_> = gone(old).collect();
    let backends = gone(new).filter(|it| !was_gone.contains(it));
    let mut removals: Vec<_> =
        backends.map(|(vip, backend, protocol)| Removal::Backend { vip, backend, protocol }).collect();
    removals.extend(
        new.vips_in_pool()
            .difference(&old.vips_in_pool())
            .filter(|port| old.public.iter().any(|it| it.address == port.ip()))
            .copied()
            .map(Removal::PublicPort),
    );
    for side in [Side::Tenants, Side::Backends] {
        removals.extend(
            hosts_lost(side, &old.edge, &new.edge).into_iter().map(|prefix| Removal::Hosts { side, prefix }),
        );
    }
    removals
}

/// Adds the removals of one `version` to those that the table has, oldest first.
pub(crate) fn remember(all: &mut Vec<(Version, Removal)>, version: Version, new: Vec<Removal>) {
    let room = MOST_REMEMBERED.saturating_sub(new.len());
    if !new.is_empty() {
        all.drain(..all.len().saturating_sub(room));
        all.extend(new.into_iter().map(|removal| (version, removal)));
    }
}

/// A VIP may still have flows of a protocol that it no longer takes. Those end too, unless another VIP has that protocol.
fn gone(config: &Config) -> impl Iterator<Item = (SocketAddr, SocketAddr, VipProtocol)> {
    config.vips.iter().flat_map(|vip| {
        vip.backends.iter().filter(|it| it.state == BackendState::Gone).map(|backend| {
            let has_twin =
                config.vips.iter().any(|it| it.address == vip.address && it.protocol != vip.protocol);
            (vip.address, backend.address, if has_twin { vip.protocol } else { VipProtocol::Both })
        })
    })
}

/// The hosts on this side that lose their route, or whose route comes to lead to other hosts.
///
/// Nothing names the owner of a route in `edge.routes`, so its hosts are known by its MAC address. If they keep none of their
/// next hops, that address must be found in only one place, and the route must not have become wider. An operator who
/// replaces a gateway says so by listing its hosts in the old one's `speaks_for`.
fn hosts_lost(side: Side, old: &Edge, new: &Edge) -> Vec<IpNet> {
    if old.routes == new.routes {
        return Vec::new();
    }
    let reused: BTreeSet<_> = [old, new].into_iter().flat_map(|edge| reused_macs(edge, side)).collect();
    let has_same_hosts = |was: &Route, is: &Route| {
        let has_moved = || was.prefix.contains(&is.prefix) && !reused.contains(&is.mac);
        was.mac == is.mac && (!hops(was).is_disjoint(&hops(is)) || has_moved())
    };
    let is_still_spoken_for = |was: &Route, hosts: IpNet| {
        let listing = |peer: &&EdgePeer| {
            peer.side == Some(side) && peer.speaks_for.iter().any(|it| it.contains(&hosts))
        };
        new.peers.iter().filter(listing).any(|peer| hops(was).iter().any(|hop| peer.prefix.contains(hop)))
    };
    let [before, after] =
        [old, new].map(|edge| routes(edge, side).map(|it| (it.prefix.trunc(), it)).collect());
    let lost = ranges(&before, &after).filter(|&(_, was, is)| {
        !is.is_some_and(|is| {
            has_same_hosts(was, is) || was.prefix.contains(&is.prefix) && is_still_spoken_for(was, is.prefix)
        })
    });
    IpNet::aggregate(&lost.flat_map(|(prefixes, ..)| prefixes).collect())
}

/// Cuts the hosts that have a route `before` into ranges, each with its longest route before and after.
pub(crate) fn ranges<T: Copy>(
    before: &JointPrefixMap<IpNet, T>,
    after: &JointPrefixMap<IpNet, T>,
) -> impl Iterator<Item = (IpSubnets, T, Option<T>)> {
    let prefixes = before.keys().chain(after.keys());
    let edges = prefixes.flat_map(|it| [it.network(), step(it.broadcast(), 1)]);
    let edges = Vec::from_iter(BTreeSet::from_iter(edges));
    (0..edges.len()).filter_map(move |at| {
        let [was, is] = [before, after].map(|it| it.get_lpm(&edges[at].into()).map(|(_, &found)| found));
        let hosts = match (edges[at], edges.get(at + 1).map(|&next| step(next, -1))) {
            (IpAddr::V4(first), Some(IpAddr::V4(last))) => Ipv4Subnets::new(first, last, 0).into(),
            (IpAddr::V4(first), _) => Ipv4Subnets::new(first, u32::MAX.into(), 0).into(),
            (IpAddr::V6(first), Some(IpAddr::V6(last))) => Ipv6Subnets::new(first, last, 0).into(),
            (IpAddr::V6(first), _) => Ipv6Subnets::new(first, u128::MAX.into(), 0).into(),
        };
        Some((hosts, was?, is))
    })
}

/// The address so many further on, which wraps around in its family.
fn step(address: IpAddr, by: i8) -> IpAddr {
    match address {
        IpAddr::V4(it) => IpAddr::V4(it.to_bits().wrapping_add_signed(by.into()).into()),
        IpAddr::V6(it) => IpAddr::V6(it.to_bits().wrapping_add_signed(by.into()).into()),
    }
}

/// Those whose routes have no next hop in common. Some networks give every gateway the same one.
fn reused_macs(edge: &Edge, side: Side) -> impl Iterator<Item = [u8; 6]> {
    let mut common = BTreeMap::new();
    for route in routes(edge, side) {
        let own = hops(route);
        common.entry(route.mac).or_insert_with(|| own.clone()).retain(|hop| own.contains(hop));
    }
    common.into_iter().filter(|(_, hops)| hops.is_empty()).map(|(mac, _)| mac)
}

fn hops(route: &Route) -> BTreeSet<IpAddr> {
    route.via.iter().map(|hop| hop.ip().to_canonical()).collect()
}

/// The routes of `old`, cut down to the tenants that `new` does not remove.
pub fn routes_without_removed_tenants(old: &Edge, new: &Edge) -> Vec<Route> {
    let lost = hosts_lost(Side::Tenants, old, new);
    let cut_down = |was: &Route| {
        let mut parts = without(was.prefix, if was.side == Side::Tenants { &lost } else { &[] });
        // A part must not come to hide a narrower route.
        let narrower =
            routes(old, was.side).map(|it| it.prefix).filter(|it| it.prefix_len() > was.prefix.prefix_len());
        parts.retain(|&part| part == was.prefix || !narrower.clone().any(|it| it.contains(&part)));
        Vec::from_iter(parts.into_iter().map(|prefix| Route { prefix, ..was.clone() }))
    };
    old.routes.iter().flat_map(cut_down).collect()
}

fn routes(edge: &Edge, side: Side) -> impl Iterator<Item = &Route> + Clone {
    edge.routes.iter().filter(move |route| route.side == side)
}

/// The parts of a prefix that are in none of the holes.
pub fn without(prefix: IpNet, holes: &[IpNet]) -> Vec<IpNet> {
    if holes.iter().any(|hole| hole.contains(&prefix)) {
        return Vec::new();
    }
    let inside: Vec<_> = holes.iter().copied().filter(|hole| prefix.contains(hole)).collect();
    match prefix.subnets(prefix.prefix_len() + 1) {
        Ok(halves) if !inside.is_empty() => halves.flat_map(|half| without(half, &inside)).collect(),
        _ => vec![prefix],
    }
}
