//! The routes of customers who have left, whose hosts may go on sending.
//!
//! If such a range lies inside another customer's, behind the same next hop, its packets would pass for that customer's.
//! Only the frame's source MAC address tells them apart. An edge bundle has none, so all that this next hop bundles from such a range is dropped.

use std::net::{IpAddr, SocketAddr};

use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::config::Edge;
use crate::prefix_table::PrefixTables;
use crate::removal::Removal;
use crate::removal::hand_over::HandOver;
use crate::routes::Routes;
use crate::sources::Sources;
use crate::tenant::Tenant;
use crate::{Config, Network, TenantId};

/// Beyond this many the oldest are forgotten, so that the table fits a frame.
pub const MAX_REMOVED_ROUTES: usize = 4096;

/// A VNI, a prefix, the MAC address that the route led to, its tenant if that has a name, and a next hop of the route,
/// until the range is routed there again. A route has an entry for each of its next hops.
///
/// A restore adds the MAC address of the wider route that had these hosts in the lost history. It may cut that route into parts
/// which are no wider than this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RemovedRoute(
    pub u32,
    pub IpNet,
    pub [u8; 6],
    #[serde(default)] pub Option<TenantId>,
    #[serde(default)] pub Option<IpAddr>,
    #[serde(default)] pub Option<[u8; 6]>,
);

/// Adds to `all` the routes of `old` whose hosts these removals take away. Of one that `new` still has, it adds only those hosts.
pub(crate) fn remember(all: &mut Vec<RemovedRoute>, old: &Config, new: &Config, removals: &[Removal]) {
    let mut lost = PrefixTables::default();
    for hand_over in removals.iter().filter_map(HandOver::of) {
        if let HandOver::Hosts { network, prefix } = hand_over {
            lost.set(network, prefix, Some(()));
        }
    }
    let losers = old.tenants.iter().filter(|it| lost.has_table(Network::from(it.id).0));
    let vnis = HashSet::from_iter(losers.map(|it| it.tenant.vni).chain([old.edge.tenants_vni]));
    let kept = HashSet::from_iter(routes(new, &vnis).map(|(entry, _)| entry));
    for (entry @ (Network(network), RemovedRoute(vni, prefix, mac, tenant, ..)), via) in routes(old, &vnis) {
        let Some(lost) = lost.trie(network) else { continue };
        let removed = |hosts: IpNet| {
            via.iter()
                .map(move |hop| RemovedRoute(vni, hosts, mac, tenant, Some(hop.ip().to_canonical()), None))
        };
        let mut parts = lost.children(&prefix).flat_map(|(part, _)| removed(part));
        // A narrower route that stays may hide part of the range.
        if lost.get_lpm(&prefix).is_some() || !kept.contains(&entry) && parts.next().is_some() {
            all.extend(removed(prefix));
        } else {
            all.extend(parts);
        }
    }
    all.drain(..all.len().saturating_sub(MAX_REMOVED_ROUTES));
}

/// Takes in tenants that have been added or changed.
pub(crate) fn note_tenants<'a>(all: &mut [RemovedRoute], tenants: impl Iterator<Item = &'a Tenant>) {
    let routes = tenants
        .flat_map(|of| of.routes.iter().map(|it| ((of.vni, it.prefix.trunc()), (it.mac, &it.via[..]))));
    forget_reused_hops(all, routes);
}

/// Takes in the new `edge.routes`.
pub(crate) fn note_edge(all: &mut [RemovedRoute], edge: &Edge) {
    let routes = edge.routes.iter().map(|it| ((edge.vni(it.side), it.prefix.trunc()), (it.mac, &it.via[..])));
    forget_reused_hops(all, routes);
}

/// A route for the range itself says that its next hops have disconnected the last holder, which stays true when that
/// route is merged into a wider one. A part that a restore has cut from a wider route does not say so.
fn forget_reused_hops<'a>(
    all: &mut [RemovedRoute],
    routes: impl Iterator<Item = ((u32, IpNet), ([u8; 6], &'a [SocketAddr]))>,
) {
    let routes = HashMap::from_iter(routes);
    for RemovedRoute(vni, prefix, _, _, hop, wider) in all {
        if let Some(&(mac, via)) = routes.get(&(*vni, prefix.trunc())) {
            hop.take_if(|hop| *wider != Some(mac) && via.iter().any(|it| it.ip().to_canonical() == *hop));
        }
    }
}

/// Those of `edge.routes`, and those of the named tenants in these VNIs, each with its next hops.
fn routes<'a>(
    config: &'a Config,
    vnis: &HashSet<u32>,
) -> impl Iterator<Item = ((Network, RemovedRoute), &'a [SocketAddr])> {
    let unnamed = config.edge.routes.iter().map(|it| {
        (
            (it.side.into(), RemovedRoute(config.edge.vni(it.side), it.prefix, it.mac, None, None, None)),
            &it.via[..],
        )
    });
    let named = config.tenants.iter().filter(|it| vnis.contains(&it.tenant.vni));
    unnamed.chain(named.flat_map(|named| {
        named.tenant.routes.iter().map(|it| {
            (
                (
                    named.id.into(),
                    RemovedRoute(named.tenant.vni, it.prefix, it.mac, Some(named.id), None, None),
                ),
                &it.via[..],
            )
        })
    }))
}

/// What a removed route's packets are known by: a frame's source MAC address, or the peer that sent an edge bundle.
#[derive(PartialEq, Eq, Hash)]
enum Sender {
    Mac([u8; 6]),
    Peer(IpAddr),
}

/// The same, in the shape in which a frame is looked up.
#[derive(Default)]
pub struct RemovedRoutes {
    /// For each VNI and sender, the number of its table.
    tables: HashMap<(u32, Sender), u32>,
    prefixes: PrefixTables<RemovedRoute>,
    /// The VNI, the prefix and each next hop of `edge.routes`.
    hops: HashSet<(u32, IpNet, IpAddr)>,
    /// Who may speak for whom by `speaks_for` alone.
    listed: Sources,
}

impl RemovedRoutes {
    pub fn new(routes: &[RemovedRoute], edge: &Edge) -> Self {
        let mut all = Self::default();
        if routes.is_empty() {
            return all;
        }
        all.listed = Sources::new(&Edge { routes: Vec::new(), ..edge.clone() }, &[]);
        for route in &edge.routes {
            let (vni, prefix) = (edge.vni(route.side), route.prefix.trunc());
            all.hops.extend(route.via.iter().map(|hop| (vni, prefix, hop.ip().to_canonical())));
        }
        for &route @ RemovedRoute(vni, prefix, mac, _, hop, _) in routes {
            for source in [Sender::Mac(mac)].into_iter().chain(hop.map(Sender::Peer)) {
                let number = all.tables.len() as u32;
                let table = *all.tables.entry((vni, source)).or_insert(number);
                all.prefixes.set(table, prefix, Some(route));
            }
        }
        all
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Whether a frame is from a removed route's host, which only a wider route to another MAC address now covers. A route
    /// for the range itself says that its next hop speaks for the new holder, whatever address its frames have.
    /// It does not say so of a wider route's next hop. And if the wider route is the same named tenant's, the host passes for nobody else.
    #[inline]
    pub fn has_sent(
        &self,
        vni: u32,
        (peer, mac): (IpAddr, Option<[u8; 6]>),
        host: impl FnOnce() -> Option<IpAddr>,
        routes: &Routes,
    ) -> bool {
        let sender = mac.map_or_else(|| Sender::Peer(peer.to_canonical()), Sender::Mac);
        let Some((&table, host)) = self.tables.get(&(vni, sender)).and_then(|it| Some((it, host()?))) else {
            return false;
        };
        let both = self.prefixes.longest(table, host).zip(routes.longest(vni, host));
        both.is_some_and(|((removed, &RemovedRoute(_, _, mac, former, _, wider)), (present, target))| {
            let is_wider = present.prefix_len() < removed.prefix_len() || wider == Some(target.mac);
            target.mac != mac
                && former.map(Network::from) != Some(target.network)
                && (is_wider
                    || self.is_only_wider_hop(peer.to_canonical(), (vni, present), target.network, host))
        })
    }

    /// Whether the peer is admitted for this host by some route that is wider than the host's own, and by nothing else.
    fn is_only_wider_hop(
        &self,
        peer: IpAddr,
        (vni, own): (u32, IpNet),
        network: Network,
        host: IpAddr,
    ) -> bool {
        let mut routes = std::iter::successors(Some(own), IpNet::supernet);
        network.named_tenant().is_none()
            && routes
                .find(|&prefix| self.hops.contains(&(vni, prefix, peer)))
                .is_some_and(|prefix| prefix != own)
            && !self.listed.behind(peer).has(network.side(), host.into())
    }
}
