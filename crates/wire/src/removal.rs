//! What a change of configuration takes away for good, so that its flows must end.
//!
//! The table lists these, each with the version that made it. A worker therefore ends those flows even if it sees only a later
//! configuration, in which the same address serves somebody else.

pub mod hand_over;
pub mod interim_routes;
pub mod new_holders;
pub mod removed_routes;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use ipnet::{IpNet, IpSubnets, Ipv4Subnets, Ipv6Subnets};
use prefix_trie::joint::JointPrefixMap;
use serde::{Deserialize, Serialize};

use crate::config::{BackendState, Edge, Route, ServicePort, VipId, VipProtocol};
use crate::edge_peer::EdgePeer;
use crate::format::FIRST_TAGGED;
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
    /// The VIP has been removed with all its flows, whether or not it still listed their backends. Since format 8.
    Vip { vip: SocketAddr, protocol: VipProtocol },
    /// A VIP of this `tenant` has an address that was in use before, so the flows to anybody else's hosts end. Since format 8.
    VipReused { vip: SocketAddr, protocol: VipProtocol, tenant: Option<TenantId> },
    /// Packets from this port now go to other slots, where its translated flows would be remapped. Since format 8.
    SourcePort(ServicePort, VipProtocol),
}

impl Removal {
    /// Whether no packet can go astray even if a worker never hears of it. A named tenant's flows reach no other's hosts.
    pub fn may_be_missed(&self) -> bool {
        matches!(self, Self::Tenant { tenant, .. } if *tenant != TenantId::DEFAULT)
    }

    /// Whether this ends all the flows that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Hosts { side, prefix }, Self::Hosts { side: other_side, prefix: other }) => {
                side == other_side && prefix.contains(other)
            }
            (Self::Vip { vip, protocol }, Self::Backend { vip: other_vip, protocol: other, .. }) => {
                vip == other_vip && protocol.union(*other) == *protocol
            }
            _ => self == other,
        }
    }
}

/// All that `new` removes of `old`.
pub fn between(old: &Config, new: &Config) -> Vec<Removal> {
    between_in(crate::VERSION, old, new)
}

/// The same by the rules of a `format`. Each node works this out for itself, so all builds that speak it must agree.
pub fn between_in(format: u8, old: &Config, new: &Config) -> Vec<Removal> {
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
            hosts_lost(format, side, &old.edge, &new.edge)
                .into_iter()
                .map(|prefix| Removal::Hosts { side, prefix }),
        );
    }
    removals
}

/// Adds the removals of one `version` to those that the table has, oldest first.
pub(crate) fn remember(format: u8, all: &mut Vec<(Version, Removal)>, version: Version, new: Vec<Removal>) {
    // Named tenants lose routes by the thousand. Since format 8 those push out only each other.
    let is_apart = |removal: &Removal| format > FIRST_TAGGED && removal.may_be_missed();
    for kind in [false, true] {
        let added = new.iter().filter(|it| is_apart(it) == kind).count();
        let listed = all.iter().filter(|(_, it)| is_apart(it) == kind).count();
        let surplus =
            if added == 0 { 0 } else { listed.saturating_sub(MOST_REMEMBERED.saturating_sub(added)) };
        all.extract_if(.., |(_, it)| is_apart(it) == kind).take(surplus).for_each(drop);
    }
    all.extend(new.into_iter().map(|removal| (version, removal)));
}

/// For each VIP that `new` adds at an address which may still have flows: one that `old` has, or that is `retired`.
pub(crate) fn reused_vips(old: &Config, retired: &[SocketAddr], new: &Config) -> Vec<Removal> {
    let used: BTreeSet<_> = old.vips.iter().map(|vip| &vip.address).chain(retired).collect();
    let known: BTreeSet<_> = old.vips.iter().map(|vip| (vip.id(), &vip.tenant)).collect();
    let added = new
        .vips
        .iter()
        .filter(|vip| used.contains(&vip.address) && !known.contains(&(vip.id(), &vip.tenant)));
    added
        .map(|vip| match new.tenant_of(vip) {
            Some(tenant) => Removal::VipReused { vip: vip.address, protocol: vip.protocol, tenant },
            None => Removal::Vip { vip: vip.address, protocol: vip.protocol },
        })
        .collect()
}

/// The protocols in which a VIP may have flows, as far as the configuration shows: all that no other VIP takes at its address.
pub fn unclaimed_protocols(config: &Config, vip: VipId) -> VipProtocol {
    let has_twin = config.vips.iter().any(|it| it.address == vip.address && it.protocol != vip.protocol);
    if has_twin { vip.protocol } else { VipProtocol::Both }
}

fn gone(config: &Config) -> impl Iterator<Item = (SocketAddr, SocketAddr, VipProtocol)> {
    config.vips.iter().flat_map(|vip| {
        let gone = vip.backends.iter().filter(|it| it.state == BackendState::Gone);
        gone.map(|backend| (vip.address, backend.address, unclaimed_protocols(config, vip.id())))
    })
}

/// The hosts on this side that lose their route, or whose route comes to lead to other hosts.
///
/// Nothing names the owner of a route in `edge.routes`, so its hosts are known by where their packets go: its MAC address
/// at one of its next hops. The address alone proves nothing, since some networks give every gateway the same one. An operator
/// who moves hosts or replaces their gateway says so by listing them in the old next hop's `speaks_for`.
fn hosts_lost(format: u8, side: Side, old: &Edge, new: &Edge) -> Vec<IpNet> {
    if old.routes == new.routes {
        return Vec::new();
    }
    let keeps_hosts = keeps_hosts(format, side, old, new);
    let [before, after] =
        [old, new].map(|edge| routes(edge, side).map(|it| (it.prefix.trunc(), it)).collect());
    let lost = ranges(&before, &after).filter(|&(_, was, is)| !is.is_some_and(|is| keeps_hosts(was, is)));
    IpNet::aggregate(&lost.flat_map(|(prefixes, ..)| prefixes).collect())
}

/// Tells whether hosts that go from one route to another are the same hosts.
fn keeps_hosts(format: u8, side: Side, old: &Edge, new: &Edge) -> impl Fn(&Route, &Route) -> bool {
    let former_rule = (format == FIRST_TAGGED).then(|| format7::same_hosts(side, old, new));
    let has_same_hosts = move |was: &Route, is: &Route| match &former_rule {
        Some(same_hosts) => same_hosts(was, is),
        None => shares_gateway(was, is),
    };
    move |was, is| {
        has_same_hosts(was, is)
            || was.prefix.contains(&is.prefix) && spoken_for(new, was).any(|it| it.contains(&is.prefix))
    }
}

fn shares_gateway(one: &Route, other: &Route) -> bool {
    one.mac == other.mac && !hops(one).is_disjoint(&hops(other))
}

/// What the route's next hops have in their `speaks_for`.
fn spoken_for<'a>(edge: &'a Edge, route: &'a Route) -> impl Iterator<Item = &'a IpNet> {
    let is_next_hop = |peer: &&EdgePeer| {
        peer.side == Some(route.side)
            && route.via.iter().any(|hop| peer.prefix.contains(&hop.ip().to_canonical()))
    };
    edge.peers.iter().filter(is_next_hop).flat_map(|peer| &peer.speaks_for)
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

fn hops(route: &Route) -> BTreeSet<SocketAddr> {
    route.via.iter().map(|hop| (hop.ip().to_canonical(), hop.port()).into()).collect()
}

/// The routes of `old`, without the tenants that `new` removes and the backends whose range it gives to others. A backend that
/// only loses its route may serve for as long as its VIP does.
pub fn routes_without_removed_tenants(format: u8, old: &Edge, new: &Edge) -> Vec<Route> {
    let [tenants, backends] = [Side::Tenants, Side::Backends].map(|side| hosts_lost(format, side, old, new));
    let given_away = routes(new, Side::Backends).filter(|_| format > FIRST_TAGGED).flat_map(|route| {
        let overlapping =
            backends.iter().filter(|&it| it.contains(&route.prefix) || route.prefix.contains(it));
        overlapping.map(|&it| std::cmp::max_by_key(it, route.prefix.trunc(), IpNet::prefix_len))
    });
    routes_without(old, &tenants, &IpNet::aggregate(&given_away.collect()))
}

/// The routes of `old`, cut so that none leads to these hosts.
fn routes_without(old: &Edge, tenants: &[IpNet], backends: &[IpNet]) -> Vec<Route> {
    let cut_down = |was: &Route| {
        let mut parts = match was.side {
            Side::Tenants => without(was.prefix, tenants),
            Side::Backends => without(was.prefix, backends),
            Side::Outside => vec![was.prefix],
        };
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

/// How the records of format 7 are read.
mod format7 {
    use std::collections::{BTreeMap, BTreeSet};

    use super::{Edge, IpAddr, Route, Side, routes};

    /// It also takes the same MAC address behind other next hops for the same hosts, unless that is in use in two places.
    pub fn same_hosts(side: Side, old: &Edge, new: &Edge) -> impl Fn(&Route, &Route) -> bool {
        let reused: BTreeSet<_> = [old, new].into_iter().flat_map(|edge| reused_macs(edge, side)).collect();
        move |was, is| {
            let has_moved = || was.prefix.contains(&is.prefix) && !reused.contains(&is.mac);
            is.mac == was.mac && (!hops(was).is_disjoint(&hops(is)) || has_moved())
        }
    }

    fn reused_macs(edge: &Edge, side: Side) -> impl Iterator<Item = [u8; 6]> {
        let mut common = BTreeMap::new();
        for route in routes(edge, side) {
            let own = hops(route);
            common.entry(route.mac).or_insert_with(|| own.clone()).retain(|hop| own.contains(hop));
        }
        common.into_iter().filter(|(_, hops)| hops.is_empty()).map(|(mac, _)| mac)
    }

    fn hops(route: &Route) -> BTreeSet<IpAddr> {
        super::hops(route).iter().map(|hop| hop.ip()).collect()
    }
}
