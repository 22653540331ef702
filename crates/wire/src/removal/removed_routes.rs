//! The routes of customers who have left, whose hosts may go on sending.
//!
//! Their packets could pass for those of the range's next holder. So a packet that may be the last holder's passes only from a
//! sender that the operator has named for the range itself. A frame may be the last holder's if it has that holder's MAC address.
//! An edge bundle has no such address, and two holders may have the same. Then it goes by who could send for the last holder.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::config::{Edge, Route};
use crate::format::is_default;
use crate::prefix_table::PrefixTables;
use crate::removal::Removal;
use crate::removal::hand_over::HandOver;
use crate::routes::{Routes, Target, senders};
use crate::sources::Sources;
use crate::table::RoutingTable;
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
    #[serde(default, skip_serializing_if = "is_default")] pub Details,
);

/// What only some entries have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Details {
    /// A route also has an entry, with no next hop, for each prefix of peers that could send for its hosts.
    pub peers: Option<IpNet>,
    /// If the route lost only some of its hosts, the length of its whole prefix. Any longer route was made to take them.
    pub cut_from: Option<u8>,
    /// If its sender has been named for the rest of the removed range, the length of that range's prefix.
    #[serde(default)]
    pub part_of: Option<u8>,
}

impl RemovedRoute {
    /// The next hop or the peers behind which its hosts may still be.
    pub fn senders(&self) -> Option<IpNet> {
        self.4.map(IpNet::from).or(self.6.peers)
    }
}

/// Those who may send for a route's hosts.
#[derive(Clone, Copy)]
enum Senders<'a> {
    OfEdge(&'a Edge, &'a Route),
    OfTenant(&'a Tenant, &'a [SocketAddr]),
}

impl Senders<'_> {
    fn next_hops(self) -> impl Iterator<Item = IpAddr> {
        let via = match self {
            Self::OfEdge(_, route) => &route.via,
            Self::OfTenant(_, via) => via,
        };
        via.iter().map(|hop| hop.ip().to_canonical())
    }

    fn include(self, former: IpNet, hosts: IpNet) -> bool {
        self.next_hops().map(IpNet::from).chain(self.peers(hosts)).any(|it| it.contains(&former))
    }

    /// The peers that are listed for any of these hosts.
    fn peers(self, hosts: IpNet) -> Vec<IpNet> {
        match self {
            Self::OfTenant(tenant, _) => tenant.peers.clone(),
            Self::OfEdge(edge, route) => {
                let overlaps = |it: &IpNet| it.contains(&hosts) || hosts.contains(it);
                let on_side = edge.peers.iter().filter(|it| it.side == Some(route.side));
                on_side.filter(|it| it.speaks_for.iter().any(overlaps)).map(|it| it.prefix).collect()
            }
        }
    }
}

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
    let (mut of_peers, mut taken) = (Vec::new(), HashSet::default());
    for (entry @ (Network(network), RemovedRoute(vni, prefix, mac, tenant, ..)), senders) in
        routes(old, &vnis)
    {
        let Some(lost) = lost.trie(network) else { continue };
        let mut parts = Vec::from_iter(lost.children(&prefix).map(|(part, _)| part));
        // A narrower route that stays may hide part of the range.
        if lost.get_lpm(&prefix).is_some() || !kept.contains(&entry) && !parts.is_empty() {
            parts = vec![prefix];
        }
        for hosts in parts {
            taken.insert((vni, hosts.trunc(), mac));
            let cut_from = (hosts != prefix).then(|| prefix.prefix_len());
            let removed = |hop, peers| {
                RemovedRoute(vni, hosts, mac, tenant, hop, None, Details { peers, cut_from, part_of: None })
            };
            all.extend(senders.next_hops().map(|hop| removed(Some(hop), None)));
            if of_peers.len() < MAX_REMOVED_ROUTES {
                of_peers.extend(senders.peers(hosts).into_iter().map(|it| removed(None, Some(it.trunc()))));
            }
        }
    }
    // The wider route that a restore noted has lost these hosts, so their next route is no part of it.
    for RemovedRoute(vni, prefix, .., wider, _) in all.iter_mut() {
        wider.take_if(|mac| around(prefix.trunc(), 0).any(|it| taken.contains(&(*vni, it, *mac))));
    }
    all.append(&mut of_peers);
    trim(all);
}

/// Keeps the list within its limit. The entries for peers go first, so that a tenant with many of those pushes out no route.
pub(crate) fn trim(all: &mut Vec<RemovedRoute>) {
    let excess = all.len().saturating_sub(MAX_REMOVED_ROUTES);
    all.extract_if(.., |it| it.6.peers.is_some()).take(excess).for_each(drop);
    all.drain(..all.len().saturating_sub(MAX_REMOVED_ROUTES));
}

/// Takes in tenants that have been added or changed.
pub(crate) fn note_tenants<'a>(all: &mut Vec<RemovedRoute>, tenants: impl Iterator<Item = &'a Tenant>) {
    let routes = tenants.flat_map(|of| {
        of.routes.iter().map(|it| ((of.vni, it.prefix.trunc()), (it.mac, Senders::OfTenant(of, &it.via))))
    });
    forget_reused_hops(all, routes);
}

/// Takes in the new `edge.routes`.
pub(crate) fn note_edge(all: &mut Vec<RemovedRoute>, edge: &Edge) {
    let routes = edge
        .routes
        .iter()
        .map(|it| ((edge.vni(it.side), it.prefix.trunc()), (it.mac, Senders::OfEdge(edge, it))));
    forget_reused_hops(all, routes);
}

/// A route for the range itself says that its senders have disconnected the last holder, which stays true when that
/// route is merged into a wider one. A part that a restore has cut from a wider route does not say so.
fn forget_reused_hops<'a>(
    all: &mut Vec<RemovedRoute>,
    routes: impl Iterator<Item = ((u32, IpNet), ([u8; 6], Senders<'a>))>,
) {
    let routes = HashMap::from_iter(routes);
    all.retain_mut(|RemovedRoute(vni, prefix, _, _, hop, wider, Details { peers, cut_from, part_of })| {
        let shortest = cut_from.map_or(part_of.unwrap_or(prefix.prefix_len()), |it| it.saturating_add(1));
        // Beside the whole of that wider route, a route for the range is no part of it.
        let mut wider_routes = around(prefix.trunc(), 0).filter(|it| it.prefix_len() < shortest);
        wider.take_if(|mac| wider_routes.any(|it| routes.get(&(*vni, it)).is_some_and(|it| it.0 == *mac)));
        let route = around(prefix.trunc(), shortest)
            .find_map(|it| routes.get(&(*vni, it)))
            .filter(|&&(mac, _)| *wider != Some(mac));
        let Some(&(_, senders)) = route else { return true };
        hop.take_if(|&mut hop| senders.include(hop.into(), *prefix));
        !peers.is_some_and(|it| senders.include(it, *prefix))
    });

    // A route for a part of the range says so of that part.
    let (sorted, mut rests) = (BTreeSet::from_iter(routes.keys().copied()), Vec::new());
    all.retain_mut(|entry| {
        let RemovedRoute(vni, prefix, mac, tenant, hop, wider, details) = *entry;
        let Some(former) = entry.senders() else { return true };
        let inside = sorted.range((vni, prefix.trunc())..=(vni, prefix.broadcast().into()));
        let named = inside.filter(|&it| wider != Some(routes[it].0) && routes[it].1.include(former, it.1));
        let named = Vec::from_iter(named.map(|it| it.1));
        if named.is_empty() {
            return true;
        }
        let details = Details { part_of: details.part_of.or(Some(prefix.prefix_len())), ..details };
        let rest = super::without(prefix.trunc(), &named).into_iter();
        rests.extend(rest.map(|part| RemovedRoute(vni, part, mac, tenant, hop, wider, details)));
        // The whole range stays listed for its MAC address.
        entry.4.take().is_some() && entry.6.part_of.is_none()
    });
    all.append(&mut rests);
    trim(all);
}

/// Those of `edge.routes`, and those of the named tenants in these VNIs.
fn routes<'a>(
    config: &'a Config,
    vnis: &HashSet<u32>,
) -> impl Iterator<Item = ((Network, RemovedRoute), Senders<'a>)> {
    let entry =
        |vni, prefix, mac, tenant| RemovedRoute(vni, prefix, mac, tenant, None, None, Details::default());
    let unnamed = config.edge.routes.iter().map(move |it| {
        let removed = entry(config.edge.vni(it.side), it.prefix, it.mac, None);
        ((it.side.into(), removed), Senders::OfEdge(&config.edge, it))
    });
    let named = config.tenants.iter().filter(|it| vnis.contains(&it.tenant.vni));
    unnamed.chain(named.flat_map(move |named| {
        named.tenant.routes.iter().map(move |it| {
            let removed = entry(named.tenant.vni, it.prefix, it.mac, Some(named.id));
            ((named.id.into(), removed), Senders::OfTenant(&named.tenant, &it.via))
        })
    }))
}

/// A prefix, and then each that contains it and has at least this length.
fn around(prefix: IpNet, shortest: u8) -> impl Iterator<Item = IpNet> {
    std::iter::successors(Some(prefix), IpNet::supernet).take_while(move |it| it.prefix_len() >= shortest)
}

/// What a removed route's packets are known by: a frame's source MAC address, or the peer that sent them.
#[derive(PartialEq, Eq, Hash)]
enum Sign {
    Mac([u8; 6]),
    Peers(IpNet),
}

/// The same, in the shape in which a frame is looked up.
#[derive(Default)]
pub struct RemovedRoutes {
    /// For each VNI and sign, the number of its table.
    tables: HashMap<(u32, Sign), u32>,
    /// The latest whole route of each prefix, and the latest part of a wider one, which must not hide that.
    prefixes: PrefixTables<[Option<RemovedRoute>; 2]>,
    /// The lengths that the prefixes of peers have.
    peer_lengths: BTreeSet<u8>,
    /// The VNI, the prefix and each next hop of the routes that are announced for `edge.routes`.
    announced: HashSet<(u32, IpNet, IpAddr)>,
    /// Who may speak for whom by `speaks_for` alone.
    listed: Sources,
}

impl RemovedRoutes {
    pub fn new(table: &RoutingTable) -> Self {
        let (mut all, edge) = (Self::default(), &table.config.edge);
        if table.removed_routes.is_empty() {
            return all;
        }
        all.listed = Sources::new(&Edge { routes: Vec::new(), ..edge.clone() }, &[]);
        for route in &table.announced {
            let (vni, prefix) = (edge.vni(route.side), route.prefix.trunc());
            all.announced.extend(senders(&route.via).into_iter().map(|hop| (vni, prefix, hop)));
        }
        for &route @ RemovedRoute(vni, prefix, mac, ..) in &table.removed_routes {
            all.peer_lengths.extend(route.senders().map(|it| it.prefix_len()));
            for sign in [Sign::Mac(mac)].into_iter().chain(route.senders().map(Sign::Peers)) {
                let number = all.tables.len() as u32;
                let table = *all.tables.entry((vni, sign)).or_insert(number);
                let mut latest = all.prefixes.get(table, prefix).copied().unwrap_or_default();
                latest[usize::from(route.6.cut_from.is_some())] = Some(route);
                all.prefixes.set(table, prefix, Some(latest));
            }
        }
        all
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Whether a packet must be taken for that of a removed route's host. `mac` is None for one from an edge bundle.
    #[inline]
    pub fn has_sent(
        &self,
        vni: u32,
        (peer, mac): (IpAddr, Option<[u8; 6]>),
        host: impl Fn() -> Option<IpAddr>,
        routes: &Routes,
    ) -> bool {
        let peer = peer.to_canonical();
        // If the sign is a last holder's, and nothing says that it has left the peer: the present holder's MAC address.
        let refuses = |sign| {
            let (&table, host) = (self.tables.get(&(vni, sign))?, host()?);
            let alone = IpNet::from(host);
            let mut removed = self.prefixes.trie(table)?.cover(&alone).flat_map(|(_, &it)| it).flatten();
            let (present, target) = routes.longest(vni, host)?;
            let is_present_holders = |RemovedRoute(_, prefix, mac, former, _, wider, details)| {
                let shortest = details.cut_from.or(details.part_of).unwrap_or(prefix.prefix_len());
                let is_for_the_range = present.prefix_len() >= shortest && wider != Some(target.mac);
                // A holder that has the range again passes for nobody else. One with no name is known by its MAC address.
                former.map(Network::from) == Some(target.network)
                    || (is_for_the_range
                        || former.or(target.network.named_tenant()).is_none() && target.mac == mac)
                        && self.is_named_for(peer, host, (present, target), routes)
            };
            (!removed.all(is_present_holders)).then_some(target.mac)
        };
        let refuses_peer = || {
            let mut around = self.peer_lengths.iter().filter_map(|&length| IpNet::new(peer, length).ok());
            around.any(|peers| refuses(Sign::Peers(peers.trunc())).is_some())
        };
        match mac {
            Some(mac) => refuses(Sign::Mac(mac)).is_some_and(|present| present != mac || refuses_peer()),
            None => refuses_peer(),
        }
    }

    /// Whether the peer may send for this host by anything but a route that is wider than the host's own.
    fn is_named_for(
        &self,
        peer: IpAddr,
        host: IpAddr,
        (own, target): (IpNet, &Target),
        routes: &Routes,
    ) -> bool {
        if target.network.named_tenant().is_some() {
            return routes.admits_for(host, target, peer);
        }
        let mut narrower = around(host.into(), own.prefix_len());
        routes.admits(target, peer)
            || self.listed.behind(peer).has(target.network.side(), host.into())
            || narrower.any(|it| self.announced.contains(&(target.vni, it, peer)))
    }
}
