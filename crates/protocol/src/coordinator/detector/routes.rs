//! What the configuration uses each next hop for, which decides what it means for a worker to lose one.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ferry_wire::config::Route;
use ferry_wire::tenant::Tenants;
use ferry_wire::{Config, Side};

/// Each map counts the routes that have its key, so that a change need not read the tenants that it leaves alone.
#[derive(Default)]
pub struct RouteIndex {
    edge: Vec<Route>,
    tenants: Tenants,
    by_side: [BTreeMap<SocketAddr, i32>; Side::ALL.len()],
    /// A next hop, with those that one of its routes can fail over to. A route with no health check has none.
    substitutes: BTreeMap<(SocketAddr, Vec<SocketAddr>), i32>,
}

impl RouteIndex {
    pub fn follow(&mut self, config: &Config) {
        if self.edge != config.edge.routes {
            let old = std::mem::replace(&mut self.edge, config.edge.routes.clone());
            old.iter().for_each(|route| self.count(route, -1));
            config.edge.routes.iter().for_each(|route| self.count(route, 1));
        }
        let old = std::mem::replace(&mut self.tenants, config.tenants.clone());
        for (named, change) in config.tenants.replaced_since(&old).flat_map(|[was, is]| [(was, -1), (is, 1)])
        {
            for route in named.into_iter().flat_map(|named| &named.tenant.routes) {
                self.count(&route.clone().into(), change);
            }
        }
    }

    fn count(&mut self, route: &Route, change: i32) {
        for &via in &route.via {
            add(&mut self.by_side[route.side as usize], via, change);
            let others = route.via.iter().copied().filter(|&other| route.health_check && other != via);
            add(&mut self.substitutes, (via, others.collect()), change);
        }
    }

    /// Whether every route through `via` would fail over to a next hop that is alive.
    pub fn can_do_without(&self, via: SocketAddr, is_alive: impl Fn(SocketAddr) -> bool) -> bool {
        let from_here = self.substitutes.range((via, Vec::new())..).map(|(key, _)| key);
        from_here
            .take_while(|(of, _)| *of == via)
            .all(|(_, others)| others.iter().any(|&other| is_alive(other)))
    }

    /// Those of named tenants are included.
    pub fn next_hops(&self, side: Side) -> impl ExactSizeIterator<Item = &SocketAddr> {
        self.by_side[side as usize].keys()
    }

    /// One that leads to several sides counts for each.
    pub fn count_next_hops(&self) -> u32 {
        self.by_side.iter().map(|of_side| of_side.len() as u32).sum()
    }

    pub fn leads_to(&self, side: Side, via: SocketAddr) -> bool {
        self.by_side[side as usize].contains_key(&via)
    }

    /// Those that `edge.routes` lists.
    pub fn edge_next_hops(&self, side: Side) -> impl Iterator<Item = &SocketAddr> {
        self.edge.iter().filter(move |route| route.side == side).flat_map(|route| &route.via)
    }
}

fn add<K: Ord>(counts: &mut BTreeMap<K, i32>, key: K, change: i32) {
    let count = counts.remove(&key).unwrap_or(0) + change;
    counts.extend((count > 0).then_some((key, count)));
}
