//! The routes of customers who have left, whose hosts may go on sending.
//!
//! If such a range lies inside another customer's, behind the same next hop, its packets would pass for that customer's.
//! Only the frame's source MAC address tells them apart.

use std::net::IpAddr;

use foldhash::HashMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::prefix_table::PrefixTables;
use crate::removal::Removal;
use crate::removal::hand_over::HandOver;
use crate::routes::Routes;
use crate::{Config, Network};

/// Beyond this many the oldest are forgotten, so that the table fits a frame.
pub const MAX_REMOVED_ROUTES: usize = 4096;

/// A VNI, a prefix, and the MAC address that the route led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedRoute(pub u32, pub IpNet, pub [u8; 6]);

/// Adds to `all` the routes of `old` whose hosts these removals take away.
pub(crate) fn remember(all: &mut Vec<RemovedRoute>, old: &Config, removals: &[Removal]) {
    let mut lost = PrefixTables::default();
    for hand_over in removals.iter().filter_map(HandOver::of) {
        if let HandOver::Hosts { network, prefix } = hand_over {
            lost.set(network, prefix, Some(()));
        }
    }
    let unnamed = old
        .edge
        .routes
        .iter()
        .map(|it| (it.side.into(), RemovedRoute(old.edge.vni(it.side), it.prefix, it.mac)));
    let losers = old.tenants.iter().filter(|it| lost.has_table(Network::from(it.id).0));
    let named = losers.flat_map(|named| {
        named
            .tenant
            .routes
            .iter()
            .map(|it| (named.id.into(), RemovedRoute(named.tenant.vni, it.prefix, it.mac)))
    });
    // A narrower route that stays may hide part of the range.
    let is_lost = |&(Network(network), RemovedRoute(_, prefix, _)): &(Network, _)| {
        lost.trie(network)
            .is_some_and(|it| it.get_lpm(&prefix).is_some() || it.children(&prefix).next().is_some())
    };
    all.extend(unnamed.chain(named).filter(is_lost).map(|(_, route)| route));
    all.drain(..all.len().saturating_sub(MAX_REMOVED_ROUTES));
}

/// The same, in the shape in which a frame is looked up.
#[derive(Default)]
pub struct RemovedRoutes {
    /// For each VNI and MAC address, the number of its table.
    tables: HashMap<(u32, [u8; 6]), u32>,
    prefixes: PrefixTables<()>,
}

impl RemovedRoutes {
    pub fn new(routes: &[RemovedRoute]) -> Self {
        let mut all = Self::default();
        for (number, &RemovedRoute(vni, prefix, mac)) in (0..).zip(routes) {
            all.prefixes.set(*all.tables.entry((vni, mac)).or_insert(number), prefix, Some(()));
        }
        all
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Whether a frame is from a removed route's host, which only a wider route to another MAC address now covers. A route
    /// for the range itself says that its next hop speaks for the new holder, whatever address its frames have.
    #[inline]
    pub fn has_sent(
        &self,
        vni: u32,
        mac: [u8; 6],
        host: impl FnOnce() -> Option<IpAddr>,
        routes: &Routes,
    ) -> bool {
        let Some((&table, host)) = self.tables.get(&(vni, mac)).and_then(|it| Some((it, host()?))) else {
            return false;
        };
        let both = self.prefixes.longest(table, host).zip(routes.longest(vni, host));
        both.is_some_and(|((removed, ()), (present, target))| {
            present.prefix_len() < removed.prefix_len() && target.mac != mac
        })
    }
}
