//! What a change of configuration takes away for good, so that its flows must end.
//!
//! The table lists these, each with the version that made it. A worker therefore ends those flows even if it sees only a later
//! configuration, in which the same address serves somebody else.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::config::{BackendState, Route};
use crate::table::Version;
use crate::{Config, Side};

/// The table remembers this many, and all those of the latest change. Workers apply one in milliseconds.
const MOST_REMEMBERED: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removal {
    /// The backend has become [gone](BackendState::Gone).
    Backend { vip: SocketAddrV4, backend: SocketAddrV4 },
    /// These tenants or backends have lost their route.
    Hosts { side: Side, prefix: Ipv4Net },
}

/// All that `new` removes of `old`.
pub fn between(old: &Config, new: &Config) -> Vec<Removal> {
    let was_gone: BTreeSet<_> = gone(old).collect();
    let backends = gone(new).filter(|it| !was_gone.contains(it));
    let mut removals: Vec<_> = backends.map(|(vip, backend)| Removal::Backend { vip, backend }).collect();
    for side in [Side::Tenants, Side::Backends] {
        let [old, new] =
            [old, new].map(|it| it.edge.routes.iter().filter(|route| route.side == side).collect::<Vec<_>>());
        let lost = old.iter().flat_map(|route| hosts_lost(route, &old, &new)).collect();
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

fn gone(config: &Config) -> impl Iterator<Item = (SocketAddrV4, SocketAddrV4)> {
    config.vips.iter().flat_map(|vip| {
        vip.backends.iter().filter(|it| it.state == BackendState::Gone).map(|it| (vip.address, it.address))
    })
}

/// A route whose prefix stays keeps its hosts, whatever its next hops become: that is how a gateway is replaced. So does one
/// that is merged into a wider route through one of the same next hops. A wider route that leads elsewhere leads to others.
fn hosts_lost(was: &Route, old: &[&Route], new: &[&Route]) -> Vec<Ipv4Net> {
    let cover =
        new.iter().filter(|it| it.prefix.contains(&was.prefix)).max_by_key(|it| it.prefix.prefix_len());
    let shares_a_hop =
        |cover: &Route| cover.via.iter().any(|hop| was.via.iter().any(|it| it.ip() == hop.ip()));
    if cover.is_some_and(|cover| cover.prefix.trunc() == was.prefix.trunc() || shares_a_hop(cover)) {
        return Vec::new();
    }
    let prefixes = old.iter().chain(new).map(|it| it.prefix);
    let narrower = prefixes.filter(|it| was.prefix.contains(it) && it.prefix_len() > was.prefix.prefix_len());
    without(was.prefix.trunc(), &narrower.collect::<Vec<_>>())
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
