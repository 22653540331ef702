//! What a change of configuration takes away for good, so that its flows must end.
//!
//! The table lists these, each with the version that made it. A worker therefore ends those flows even if it sees only a later
//! configuration, in which the same address serves somebody else.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::config::{BackendState, Edge, Route, VipProtocol};
use crate::edge_peer::EdgePeer;
use crate::table::Version;
use crate::tenant::Name;
use crate::{Config, Side, TenantId};

/// The table remembers this many, and all those of the latest change. Workers apply one in milliseconds.
const MOST_REMEMBERED: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removal {
    /// The backend has become [gone](BackendState::Gone).
    Backend {
        vip: SocketAddrV4,
        backend: SocketAddrV4,
        #[serde(default)]
        protocol: VipProtocol,
    },
    /// These hosts have lost their route in `edge.routes`, or it now leads to other hosts.
    Hosts { side: Side, prefix: Ipv4Net },
    /// This port of the pool has become a VIP.
    PublicPort(SocketAddrV4),
    /// By a change of named tenants, these hosts are no longer this tenant's.
    Tenant { tenant: TenantId, name: Option<Name>, prefix: Ipv4Net },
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
            .filter(|port| old.public.iter().any(|it| it.address == *port.ip()))
            .copied()
            .map(Removal::PublicPort),
    );
    for side in [Side::Tenants, Side::Backends] {
        let lost =
            routes(&old.edge, side).flat_map(|route| hosts_lost(route, &old.edge, &new.edge)).collect();
        removals.extend(Ipv4Net::aggregate(&lost).into_iter().map(|prefix| Removal::Hosts { side, prefix }));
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
fn gone(config: &Config) -> impl Iterator<Item = (SocketAddrV4, SocketAddrV4, VipProtocol)> {
    config.vips.iter().flat_map(|vip| {
        vip.backends.iter().filter(|it| it.state == BackendState::Gone).map(|backend| {
            let has_twin =
                config.vips.iter().any(|it| it.address == vip.address && it.protocol != vip.protocol);
            (vip.address, backend.address, if has_twin { vip.protocol } else { VipProtocol::Both })
        })
    })
}

/// The prefixes of `was` whose hosts are still the same ones after a change to `new`, or None if all of them are.
///
/// Nothing names the owner of a route in `edge.routes`, so its hosts are known by their gateway. They stay the same if their route has one of the
/// old next hops. A route that is no wider than the old one may have other next hops if it has the same MAC address, or if
/// an old next hop lists its hosts in `speaks_for`. That is how a gateway is replaced.
fn parts_kept(was: &Route, new: &Edge) -> Option<Vec<Ipv4Net>> {
    let old_hops = || was.via.iter().map(|hop| hop.ip().to_canonical());
    let shares_a_hop =
        |route: &Route| route.via.iter().any(|hop| old_hops().any(|it| it == hop.ip().to_canonical()));
    let is_still_spoken_for = |hosts: Ipv4Net| {
        let listing = |peer: &&EdgePeer| {
            peer.side == Some(was.side) && peer.speaks_for.iter().any(|it| it.contains(&hosts))
        };
        new.peers.iter().filter(listing).any(|peer| old_hops().any(|hop| peer.prefix.contains(&hop)))
    };
    let inside = routes(new, was.side).filter(|it| was.prefix.contains(&it.prefix));
    let kept: Vec<_> = inside
        .filter(|it| it.mac == was.mac || shares_a_hop(it) || is_still_spoken_for(it.prefix))
        .map(|it| it.prefix.trunc())
        .collect();
    let wider = || {
        let wider = routes(new, was.side).filter(|it| is_narrower(was.prefix, it.prefix));
        wider.max_by_key(|it| it.prefix.prefix_len())
    };
    (!kept.contains(&was.prefix.trunc()) && !wider().is_some_and(shares_a_hop)).then_some(kept)
}

fn hosts_lost(was: &Route, old: &Edge, new: &Edge) -> Vec<Ipv4Net> {
    let Some(mut spared) = parts_kept(was, new) else { return Vec::new() };
    spared.extend(other_routes_within(was, old));
    without(was.prefix.trunc(), &spared)
}

/// The routes of `old`, cut down to the tenants that `new` does not remove.
pub fn routes_without_removed_tenants(old: &Edge, new: &Edge) -> Vec<Route> {
    let cut_down = |was: &Route| match (was.side == Side::Tenants).then(|| parts_kept(was, new)).flatten() {
        None => vec![was.clone()],
        Some(mut parts) => {
            parts.retain(|part| !other_routes_within(was, old).any(|other| other.contains(part)));
            parts.into_iter().map(|prefix| Route { prefix, ..was.clone() }).collect()
        }
    };
    old.routes.iter().flat_map(cut_down).collect()
}

/// The hosts of these prefixes do not use `route`, since the longest prefix wins.
fn other_routes_within(route: &Route, edge: &Edge) -> impl Iterator<Item = Ipv4Net> {
    routes(edge, route.side).map(|it| it.prefix).filter(|&it| is_narrower(it, route.prefix))
}

fn routes(edge: &Edge, side: Side) -> impl Iterator<Item = &Route> {
    edge.routes.iter().filter(move |route| route.side == side)
}

fn is_narrower(prefix: Ipv4Net, than: Ipv4Net) -> bool {
    than.contains(&prefix) && prefix.prefix_len() > than.prefix_len()
}

fn without(prefix: Ipv4Net, holes: &[Ipv4Net]) -> Vec<Ipv4Net> {
    if holes.iter().any(|hole| hole.contains(&prefix)) {
        return Vec::new();
    }
    let inside: Vec<_> = holes.iter().copied().filter(|hole| prefix.contains(hole)).collect();
    match prefix.subnets(prefix.prefix_len() + 1) {
        Ok(halves) if !inside.is_empty() => halves.flat_map(|half| without(half, &inside)).collect(),
        _ => vec![prefix],
    }
}
