//! Longest-prefix lookup over all routes: those of `edge.routes` and those of the named tenants.
//!
//! A switch asks it whose a packet's source is, and a worker where a packet leaves. There is one table for each VNI. Routes
//! that have the same next hops share a *next-hop group*, as in a router, so that 100,000 routes to a thousand hosts need
//! only a thousand of whatever a worker keeps for a list of next hops.
//!
//! With thousands of tenants these tables are seldom in the cache. A lookup by network reads the tenant's line, then its VNI's,
//! and then the route's. A batch of packets can prefetch each of the three in turn, by the methods that are named `line`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use ipnet::IpNet;

use crate::config::Route;
use crate::flat_map::FlatMap;
use crate::prefix_table::PrefixTables;
use crate::tenant::{DEFAULT_NAME, Home, Named, Tenant, Tenants};
use crate::trace::Hop;
use crate::{Config, Network, Side, TenantId};

/// What a lookup finds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Target {
    /// Whose hosts the route leads to.
    pub network: Network,
    pub vni: u32,
    /// The number of its next-hop group. These are dense, and a free one is used again.
    pub group: u32,
    pub mac: [u8; 6],
}

/// What the routes of one group have in common: `via`, `bundled`, `health_check` and `mtu`. Routes that can fail over
/// also have the same VNI, since each VNI has its own routers at those next hops.
type Settings = (Vec<SocketAddr>, bool, bool, Option<u16>, Option<u32>);

#[derive(Clone, Debug, Default)]
struct Group {
    settings: Settings,
    /// The addresses that its next hops send from, sorted.
    senders: Vec<IpAddr>,
    /// The `mac` and `gateway` of each of its routes.
    routes: BTreeMap<(Network, IpNet), InnerAddresses>,
}

type InnerAddresses = ([u8; 6], Option<IpAddr>);

/// What a packet may need to know of a named tenant. By way of `named` that would miss the cache twice more.
#[derive(Clone, Debug)]
struct TenantEntry {
    vni: u32,
    /// If it is folded.
    home: Option<Home>,
    named: Arc<Named>,
}

/// A prefix's mask and its network, and its route.
type ShortcutEntry = (u32, u32, Target);

/// The routes of one configuration.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    /// Of the networks that are no named tenant's, by their numbers.
    edge_vnis: [u32; 3],
    by_vni: PrefixTables<Target>,
    /// For each of `edge_vnis` that has just one IPv4 route, as most do: its mask, its network address, and where it leads.
    only: [Option<ShortcutEntry>; 3],
    /// By their networks' numbers.
    named: FlatMap<TenantEntry>,
    /// The same tenants, by VNI.
    by_their_vni: BTreeSet<(u32, TenantId)>,
    /// How many of them are folded.
    folded: usize,
    /// The `peers` of each named tenant, by its number.
    peers: PrefixTables<()>,
    /// The VNI and the prefix of a named tenant's route, with each next hop that it is about to get.
    announced: HashSet<(u32, IpNet, IpAddr)>,
    /// The VNI and the `mac` of each named tenant's IPv6 routes.
    ipv6_macs: BTreeSet<(u32, [u8; 6], TenantId)>,
    groups: Vec<Group>,
    group_numbers: HashMap<Settings, u32>,
    free_groups: Vec<u32>,
    /// What the present call of `follow` will return.
    changed_groups: BTreeSet<u32>,
    edge_routes: Vec<(Target, Route)>,
    tenants: Tenants,
}

impl Routes {
    /// Takes in another configuration. The routes of a tenant that has not changed are not read. Returns the groups
    /// whose first route may have come, gone or changed.
    pub fn follow(&mut self, config: &Config) -> BTreeSet<u32> {
        let vnis = [0, 1, 2].map(|network| config.edge.vni(Network(network).side()));
        let is_edge_new = vnis != self.edge_vnis
            || !self.edge_routes.iter().map(|(_, route)| route).eq(&config.edge.routes);
        let old = std::mem::replace(&mut self.tenants, config.tenants.clone());
        let replaced: Vec<_> = config.tenants.replaced_since(&old).collect();

        // All removals come first, since a prefix may pass from one tenant to another.
        for named in replaced.iter().filter_map(|&[was, _]| was) {
            self.named.remove(Network::from(named.id).0.into());
            self.folded -= usize::from(named.tenant.home.is_some());
            self.by_their_vni.remove(&(named.tenant.vni, named.id));
            named.tenant.peers.iter().for_each(|&prefix| self.peers.set(named.id.0, prefix, None));
            announced(named).for_each(|it| _ = self.announced.remove(&it));
            ipv6_macs(named).for_each(|it| _ = self.ipv6_macs.remove(&it));
            named
                .tenant
                .routes
                .iter()
                .for_each(|it| self.remove(named.id.into(), named.tenant.vni, it.clone().into()));
        }
        if is_edge_new {
            for (target, route) in std::mem::take(&mut self.edge_routes) {
                self.remove(target.network, target.vni, route);
            }
            self.edge_vnis = vnis;
            for route in &config.edge.routes {
                let target = self.join_group(route.side.into(), config.edge.vni(route.side), route.clone());
                self.edge_routes.push((target, route.clone()));
            }
        }
        for named in replaced.iter().filter_map(|&[_, is]| is) {
            let Tenant { vni, home, .. } = named.tenant;
            self.named.insert(
                Network::from(named.id).0.into(),
                TenantEntry { vni, home, named: Arc::clone(named) },
            );
            self.folded += usize::from(home.is_some());
            self.by_their_vni.insert((named.tenant.vni, named.id));
            self.announced.extend(announced(named));
            self.ipv6_macs.extend(ipv6_macs(named));
            named.tenant.peers.iter().for_each(|&prefix| self.peers.set(named.id.0, prefix, Some(())));
            for route in &named.tenant.routes {
                let target = self.join_group(named.id.into(), named.tenant.vni, route.clone().into());
                self.by_vni.set(target.vni, route.prefix, Some(target));
            }
        }
        // A change that gives a route a name reaches the table in two steps. Between them the named tenant has the prefix.
        for (target, route) in &self.edge_routes {
            if self.by_vni.get(target.vni, route.prefix).is_none() {
                self.by_vni.set(target.vni, route.prefix, Some(*target));
            }
        }
        self.only = vnis.map(|vni| {
            let mut routes = self.by_vni.trie(vni)?.t1.iter();
            let (prefix, &target) = routes.next().filter(|_| routes.next().is_none())?;
            Some((prefix.netmask().to_bits(), prefix.network().to_bits(), target))
        });
        std::mem::take(&mut self.changed_groups)
    }

    fn join_group(&mut self, network: Network, vni: u32, route: Route) -> Target {
        let Route { prefix, mac, gateway, .. } = route;
        let group = *self.group_numbers.entry(settings(vni, route)).or_insert_with_key(|settings| {
            let number = self.free_groups.pop().unwrap_or_else(|| {
                self.groups.push(Group::default());
                self.groups.len() as u32 - 1
            });
            self.groups[number as usize].settings = settings.clone();
            self.groups[number as usize].senders = senders(&settings.0);
            number
        });
        let (routes, key) = (&mut self.groups[group as usize].routes, (network, prefix.trunc()));
        routes.insert(key, (mac, gateway));
        self.changed_groups.extend(may_be_first(key, routes).then_some(group));
        Target { network, vni, group, mac }
    }

    fn remove(&mut self, network: Network, vni: u32, route: Route) {
        let (prefix, settings) = (route.prefix.trunc(), settings(vni, route));
        if self.by_vni.get(vni, prefix).is_some_and(|target| target.network == network) {
            self.by_vni.set(vni, prefix, None);
        }
        let Some(&group) = self.group_numbers.get(&settings) else { return };
        let routes = &mut self.groups[group as usize].routes;
        self.changed_groups.extend(may_be_first((network, prefix), routes).then_some(group));
        routes.remove(&(network, prefix));
        if routes.is_empty() {
            self.group_numbers.remove(&settings);
            self.free_groups.push(group);
        }
    }

    /// The longest route to a host in this VNI.
    #[inline(always)]
    pub fn longest(&self, vni: u32, host: impl Into<IpAddr>) -> Option<(IpNet, &Target)> {
        self.by_vni.longest(vni, host.into())
    }

    /// The route to a host of this network. There is none if the host is now another tenant's, or the tenant is gone.
    #[inline(always)]
    pub fn towards(&self, network: Network, host: impl Into<IpAddr>) -> Option<&Target> {
        let host = host.into();
        let target = match (self.only.get(network.0 as usize), host) {
            (Some(Some((mask, address, target))), IpAddr::V4(host)) => {
                (host.to_bits() & mask == *address).then_some(target)
            }
            _ => self.longest(self.vni(network)?, host).map(|(_, target)| target),
        };
        target.filter(|it| it.network == network)
    }

    /// The address of the cache line that says which VNI and which home a named tenant has.
    #[inline(always)]
    pub fn line_of_tenant(&self, network: Network) -> usize {
        self.named.line(network.0.into())
    }

    /// That of the line which [`Self::longest`] reads first.
    #[inline(always)]
    pub fn line_of_vni(&self, vni: u32) -> usize {
        self.by_vni.line_of_table(vni)
    }

    /// Those of the lines that it is likely to read next. This reads the first.
    #[inline(always)]
    pub fn lines_of_route(&self, vni: u32, host: Ipv4Addr) -> impl Iterator<Item = usize> {
        self.by_vni.lines_of(vni, host)
    }

    /// The same route, as a trace shows it.
    pub fn hop(&self, network: Network, host: IpAddr) -> Option<Hop> {
        let vni = self.vni(network)?;
        let name = self.tenant(network).map_or(DEFAULT_NAME, |named| &named.name);
        let route = self.longest(vni, host).filter(|(_, it)| it.network == network).map(|(prefix, _)| prefix);
        Some(Hop {
            side: network.side(),
            tenant: network.tenant().map(|_| name.into()),
            vni,
            route,
            via: None,
        })
    }

    /// The `gateway` of the route that [`Self::longest`] has found.
    pub fn gateway(&self, prefix: IpNet, target: &Target) -> Option<IpAddr> {
        self.groups[target.group as usize].routes.get(&(target.network, prefix))?.1
    }

    pub fn next_hops(&self, target: &Target) -> &[SocketAddr] {
        &self.groups[target.group as usize].settings.0
    }

    /// None if no named tenant has this VNI, or several do.
    pub fn only_tenant_in(&self, vni: u32) -> Option<Network> {
        let mut tenants = self.by_their_vni.range((vni, TenantId(0))..=(vni, TenantId::MAX));
        tenants.next().filter(|_| tenants.next().is_none()).map(|&(_, id)| id.into())
    }

    /// None for a tenant that is gone.
    #[inline(always)]
    pub fn vni(&self, network: Network) -> Option<u32> {
        self.edge_vnis.get(network.0 as usize).copied().or_else(|| Some(self.entry(network)?.vni))
    }

    #[inline(always)]
    fn entry(&self, network: Network) -> Option<&TenantEntry> {
        network.named_tenant().and_then(|_| self.named.get(network.0.into()))
    }

    /// Whether any route is in this VNI.
    #[inline]
    pub fn has_vni(&self, vni: u32) -> bool {
        self.by_vni.has_table(vni)
    }

    #[inline]
    pub fn has_named_tenants(&self) -> bool {
        !self.named.is_empty()
    }

    /// None unless the network is a named tenant's, and that one is still there.
    #[inline]
    pub fn tenant(&self, network: Network) -> Option<&Arc<Named>> {
        self.entry(network).map(|it| &it.named)
    }

    /// None unless the network is a folded tenant's, and that one is still there.
    #[inline(always)]
    pub fn home(&self, network: Network) -> Option<Home> {
        if self.has_folded_tenants() { self.entry(network)?.home } else { None }
    }

    #[inline(always)]
    pub fn has_folded_tenants(&self) -> bool {
        self.folded > 0
    }

    /// Whether any route is to an IPv6 prefix, or has its next hops pinged at an IPv6 address.
    pub fn has_ipv6(&self) -> bool {
        !self.ipv6_macs.is_empty() || self.edge_routes.iter().any(|(_, it)| is_ipv6(it.prefix, it.gateway))
    }

    /// The named tenants that have an IPv6 route to this MAC address.
    pub fn tenants_at(&self, vni: u32, mac: [u8; 6]) -> impl Iterator<Item = &Arc<Named>> {
        let found = self.ipv6_macs.range((vni, mac, TenantId(0))..=(vni, mac, TenantId::MAX));
        found.filter_map(|&(.., id)| self.tenant(id.into()))
    }

    /// Whether `peer` may send for the hosts of a named tenant's route (RFC 3704, section 2.2).
    #[inline]
    pub fn admits(&self, target: &Target, peer: IpAddr) -> bool {
        let listed = || self.peers.longest(target.network.named_tenant()?.0, peer);
        self.is_next_hop(target.group, peer) || listed().is_some()
    }

    /// Whether one of this group's next hops sends from that address. It may then send for all of the group's routes.
    #[inline]
    pub fn is_next_hop(&self, group: u32, peer: IpAddr) -> bool {
        self.groups[group as usize].senders.binary_search(&peer).is_ok()
    }

    /// The same for one host, whose route is `target`. A next hop that this route is about to get counts too.
    #[inline]
    pub fn admits_for(&self, host: IpAddr, target: &Target, peer: IpAddr) -> bool {
        let is_announced = |(prefix, _)| self.announced.contains(&(target.vni, prefix, peer));
        self.admits(target, peer) || self.longest(target.vni, host).is_some_and(is_announced)
    }

    /// All of `edge.routes` in their order, and then the first route of each group that only named tenants use. Thousands of
    /// those may differ only in their VNIs, so of these it gives the first, and those that are `wanted`.
    pub fn first_routes(&self, wanted: &BTreeSet<u32>) -> impl Iterator<Item = (Target, Route)> {
        let mut seen = HashSet::default();
        let named = (0..).zip(&self.groups).filter_map(move |(group, Group { settings, routes, .. })| {
            let (via, bundled, health_check, mtu, _) = settings;
            if routes.is_empty()
                || !(seen.insert((via, bundled, health_check, mtu)) || wanted.contains(&group))
            {
                return None;
            }
            let (&(network, prefix), &(mac, gateway)) = routes.first_key_value()?;
            let vni = self.entry(network)?.vni;
            let (via, bundled, health_check, mtu, _) = settings.clone();
            let route = Route { side: Side::Tenants, prefix, via, mac, bundled, gateway, health_check, mtu };
            Some((Target { network, vni, group, mac }, route))
        });
        self.edge_routes.iter().cloned().chain(named)
    }

    /// The routes that have this next hop, each with its prefix and its `gateway`. It looks at every group.
    pub fn through(&self, via: SocketAddr) -> impl Iterator<Item = (Target, IpNet, Option<IpAddr>)> {
        let groups = (0..).zip(&self.groups).filter(move |(_, group)| group.settings.0.contains(&via));
        groups.flat_map(move |(group, Group { routes, .. })| {
            routes.iter().filter_map(move |(&(network, prefix), &(mac, gateway))| {
                Some((Target { network, vni: self.vni(network)?, group, mac }, prefix, gateway))
            })
        })
    }

    /// No group has so high a number.
    pub fn group_count(&self) -> usize {
        self.groups.len()
    }
}

impl Route {
    pub fn can_fail_over(&self) -> bool {
        self.health_check && self.via.len() > 1
    }
}

pub(crate) fn is_ipv6(prefix: IpNet, gateway: Option<IpAddr>) -> bool {
    prefix.addr().is_ipv6() || gateway.is_some_and(|it| it.is_ipv6())
}

fn announced(named: &Named) -> impl Iterator<Item = (u32, IpNet, IpAddr)> {
    let Tenant { vni, routes, announced, .. } = &named.tenant;
    announced.iter().flat_map(move |(hop, positions)| {
        positions.iter().filter_map(move |&at| Some((*vni, routes.get(at as usize)?.prefix.trunc(), *hop)))
    })
}

fn ipv6_macs(named: &Named) -> impl Iterator<Item = (u32, [u8; 6], TenantId)> {
    let routes = named.tenant.routes.iter().filter(|route| is_ipv6(route.prefix, route.gateway));
    routes.map(|route| (named.tenant.vni, route.mac, named.id))
}

/// Among `edge.routes` the order of the file decides that.
fn may_be_first(route: (Network, IpNet), of: &BTreeMap<(Network, IpNet), InnerAddresses>) -> bool {
    route.0.named_tenant().is_none() || of.keys().next() == Some(&route)
}

fn settings(vni: u32, route: Route) -> Settings {
    let vni = route.can_fail_over().then_some(vni);
    (route.via, route.bundled, route.health_check, route.mtu, vni)
}

/// Linux sends from 127.0.0.1 for a program that has not bound its socket, so that stands for any next hop on loopback.
pub(crate) fn senders(via: &[SocketAddr]) -> Vec<IpAddr> {
    let mut senders = Vec::from_iter(via.iter().map(|hop| hop.ip().to_canonical()));
    if senders.iter().any(IpAddr::is_loopback) {
        senders.push(Ipv4Addr::LOCALHOST.into());
    }
    senders.sort_unstable();
    senders
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ConfigFile;
    use crate::table::{Change, RoutingTable};
    use crate::tenant::TenantRoute;

    #[test]
    fn a_tenant_admits_its_present_next_hops_and_peers_and_no_former_one() {
        let mut table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let mut routes = Routes::default();
        let mut admitted = |via: &[u8], peers: &[&str]| {
            let route = TenantRoute {
                prefix: "10.0.0.0/24".parse().unwrap(),
                via: via.iter().map(|&host| ([192, 0, 2, host], 4789).into()).collect(),
                mac: [2; 6],
                bundled: false,
                gateway: None,
                health_check: false,
                mtu: None,
            };
            let peers = peers.iter().map(|it| it.parse().unwrap()).collect();
            let tenant = Tenant { vni: 100, routes: vec![route], peers, ..Tenant::default() };
            table.apply(&Change::Tenants {
                changes: std::sync::Arc::new([("a".into(), Some(tenant))].into()),
                removals: Vec::new(),
            });
            routes.follow(&table.config);
            let (_, target) = routes.longest(100, [10, 0, 0, 2]).unwrap();
            Vec::from_iter((0..=255).filter(|&host| routes.admits(target, [192, 0, 2, host].into())))
        };
        assert_eq!(admitted(&[9, 3, 7], &["192.0.2.40/32", "192.0.2.20/31", "::/0"]), [3, 7, 9, 20, 21, 40]);
        assert_eq!(admitted(&[5], &["192.0.2.41/32"]), [5, 41]);
        assert_eq!(admitted(&[5], &[]), [5]);
    }
}
