//! What a change of tenants takes away: the hosts that cease to be a tenant's, and so the flows that must end.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::{IpNet, IpSubnets, Ipv4Net, Ipv6Net};
use prefix_trie::joint::JointPrefixMap;

use super::{Changes, DEFAULT_NAME, Named, Tenants};
use crate::config::{BackendState, Edge};
use crate::edge_peer::Sides;
use crate::removal::{Removal, ranges};
use crate::{Config, Side, TenantId};

impl Config {
    /// Changes the tenants, and closes what they leave behind: an address that one gives up is retired, and a removed one's VIPs
    /// take no new connections. The rest of a change may wait for a switch, and meanwhile neither may pass to another tenant.
    pub fn change_tenants(&mut self, changes: &Changes) {
        let old = changes.keys().filter_map(|name| self.tenants.get(name));
        let mut given_up: BTreeSet<_> = old.flat_map(|named| &named.tenant.public).collect();
        for kept in changes.values().flatten().flat_map(|tenant| &tenant.public) {
            given_up.remove(kept);
        }
        self.public.iter_mut().for_each(|public| public.retired |= given_up.contains(&public.address));

        let is_removed = |name: &String| changes.get(name).is_some_and(Option::is_none);
        let vips = self.vips.iter_mut().filter(|vip| vip.tenant.as_ref().is_some_and(is_removed));
        for backend in vips.flat_map(|vip| &mut vip.backends).filter(|it| it.takes_new_connections()) {
            backend.state = BackendState::Draining;
        }
        self.tenants.apply(changes);
    }

    /// The prefixes that each tenant would lose, to another or to nobody. One that is removed loses 0.0.0.0/0, and ::/0 if it had an IPv6 route.
    pub fn hosts_lost_by(&self, changes: &Changes) -> Vec<Removal> {
        self.hosts_lost_beside(changes, &self.edge.tenants_prefixes())
    }

    /// The same if the default tenant gets these prefixes in the same change.
    pub fn hosts_lost_beside(&self, changes: &Changes, default: &[IpNet]) -> Vec<Removal> {
        let (old, mut new) = (&self.tenants, self.tenants.clone());
        new.apply(changes);
        let (mut lost, mut vnis) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for [was, is] in new.replaced_since(old) {
            if !was
                .zip(is)
                .is_some_and(|(was, is)| has_same_hosts(was, is) && is.tenant.vni != self.edge.tenants_vni)
            {
                vnis.extend([was, is].into_iter().flatten().map(|named| named.tenant.vni));
            }
            if let Some(was) = was.filter(|was| is.is_none_or(|is| is.id != was.id)) {
                let all = lost.entry(was.id).or_insert(vec![Ipv4Net::default().into()]);
                if was.tenant.routes.iter().any(|route| route.prefix.addr().is_ipv6()) {
                    all.push(Ipv6Net::default().into());
                }
            }
        }
        let in_use =
            BTreeSet::from_iter(old.iter().map(|named| named.tenant.vni).chain([self.edge.tenants_vni]));
        vnis.retain(|vni| in_use.contains(vni));
        let before = owners((self.edge.tenants_vni, &self.edge.tenants_prefixes()), old, &vnis);
        let after = owners((self.edge.tenants_vni, default), &new, &vnis);
        for (before, after) in before.values().zip(after.values()) {
            hosts_lost(before, after)
                .for_each(|(tenant, hosts)| lost.entry(tenant).or_default().extend(hosts));
        }
        let losers = old.iter().filter(|named| lost.contains_key(&named.id));
        let names: BTreeMap<_, _> =
            losers.filter_map(|named| Some((named.id, named.name.parse().ok()?))).collect();
        let removals = lost.into_iter().flat_map(|(tenant, prefixes)| {
            let name = names.get(&tenant).copied();
            IpNet::aggregate(&prefixes).into_iter().map(move |prefix| Removal::Tenant {
                tenant,
                name,
                prefix,
            })
        });
        removals.collect()
    }

    /// The default tenant's prefixes, if both they and a named tenant in their VNI have changed since `old`. Whose each host is
    /// must then be judged by the two changes together.
    pub fn prefixes_beside_tenants(&self, old: &Self) -> Option<Vec<IpNet>> {
        let (vni, prefixes) = (self.edge.tenants_vni, self.edge.tenants_prefixes());
        let mut changed = self
            .tenants
            .replaced_since(&old.tenants)
            .filter(|[was, is]| was.map(|it| &it.tenant) != is.map(|it| &it.tenant));
        let has_changed = vni == old.edge.tenants_vni && prefixes != old.edge.tenants_prefixes();
        (has_changed && changed.any(|both| both.iter().flatten().any(|it| it.tenant.vni == vni)))
            .then_some(prefixes)
    }

    /// The ways in which going from `old` to this would end a tenant's flows, or refuse all its new ones.
    pub(crate) fn harms_to_tenants(&self, old: &Self) -> Vec<String> {
        let (changes, default) =
            (self.tenants.changes_since(&old.tenants), self.prefixes_beside_tenants(old));
        let lost = old.hosts_lost_beside(&changes, default.as_ref().unwrap_or(&old.edge.tenants_prefixes()));
        let by_routes = if default.is_some() { Vec::new() } else { self.taken_by_edge_routes(&old.edge) };
        let ended = lost.into_iter().filter_map(|removal| {
            let Removal::Tenant { name, prefix, .. } = removal else { return None };
            let name = name.as_deref().unwrap_or(DEFAULT_NAME);
            Some(match prefix {
                IpNet::V4(all) if all.prefix_len() == 0 => format!("tenants: all flows of {name} would end"),
                _ => format!("tenants: {name} would lose {prefix}, and the flows of those hosts would end"),
            })
        });
        let known: BTreeSet<_> = old.unusable_tenants().collect();
        let unusable = self.unusable_tenants().filter(|line| !known.contains(line));
        ended.chain(by_routes).chain(unusable).collect()
    }

    /// A line for each prefix that a named tenant loses to a longer route of the default tenant.
    fn taken_by_edge_routes(&self, old: &Edge) -> Vec<String> {
        let line = |removal| match removal {
            Removal::Tenant { name: Some(name), prefix, .. } => Some(format!(
                "edge.routes: the tenant {} would lose {prefix}, and those hosts' flows",
                &*name
            )),
            _ => None,
        };
        self.hosts_lost_to_routes(old).into_iter().filter_map(line).collect()
    }

    /// The prefixes that pass between the default tenant and a named one, because `edge.routes` has changed since `old`.
    pub(crate) fn hosts_lost_to_routes(&self, old: &Edge) -> Vec<Removal> {
        let vni = self.edge.tenants_vni;
        if self.edge.routes == old.routes && old.tenants_vni == vni {
            return Vec::new();
        }
        let sharing = self.tenants.iter().filter(|named| named.tenant.vni == vni);
        let names: BTreeMap<_, _> = sharing.map(|named| (named.id, &named.name)).collect();
        if names.is_empty() {
            return Vec::new();
        }
        let [before, after] = [old, &self.edge]
            .map(|edge| owners((edge.tenants_vni, &edge.tenants_prefixes()), &self.tenants, &[vni].into()));
        let taken =
            ranges(&before[&vni], &after[&vni]).filter(|&(_, was, is)| is.is_some_and(|is| is != was));
        let removals = taken.flat_map(|(prefixes, tenant, _)| {
            let name = names.get(&tenant).and_then(|name| name.parse().ok());
            prefixes.map(move |prefix| Removal::Tenant { tenant, name, prefix })
        });
        removals.collect()
    }

    /// A line for each tenant that has no address to open a flow on, or a next hop whose packets every switch would drop.
    fn unusable_tenants(&self) -> impl Iterator<Item = String> {
        let live: BTreeSet<_> = self.public.iter().filter(|it| !it.retired).map(|it| it.address).collect();
        let kept =
            self.tenants.iter().flat_map(|it| &it.tenant.public).filter(|it| live.contains(it)).count();
        let needs_shared = self.edge.routes.iter().any(|route| route.side == Side::Tenants)
            || self.tenants.iter().any(|it| it.tenant.public.is_empty());
        let shared = (needs_shared && kept > 0 && kept == live.len()).then(|| {
            "public: every address in use is some tenant's own, so the others could open no connection".into()
        });
        let mut is_peer = BTreeMap::new();
        let named = self.tenants.iter().filter_map(move |named| {
            let Named { name, tenant, .. } = &**named;
            if !tenant.public.is_empty() && !tenant.public.iter().any(|it| live.contains(it)) {
                return Some(format!(
                    "tenants.{name}.public: all are retired, so it could open no connection"
                ));
            }
            let mut hops =
                tenant.routes.iter().flat_map(|route| &route.via).map(|hop| hop.ip().to_canonical());
            let admits = |hop: &_| Sides::of(*hop, &self.edge.peers).contains(Side::Tenants);
            let stranger = hops.find(|&hop| !*is_peer.entry(hop).or_insert_with_key(admits));
            let stranger = stranger.filter(|_| tenant.peers.is_empty())?;
            Some(format!(
                "tenants.{name}.routes: packets from {stranger} would be dropped; list it in edge.peers"
            ))
        });
        named.chain(shared)
    }
}

impl Edge {
    pub(crate) fn tenants_prefixes(&self) -> Vec<IpNet> {
        self.routes.iter().filter(|it| it.side == Side::Tenants).map(|it| it.prefix).collect()
    }
}

/// Then the tenant neither loses hosts nor takes any, and its routes need no closer look.
fn has_same_hosts(was: &Named, is: &Named) -> bool {
    let [before, after] = [was, is].map(|named| named.tenant.routes.iter().map(|route| route.prefix));
    was.id == is.id && before.eq(after)
}

/// The ranges of one VNI that change hands between two sets of routes, each with the tenant that loses it.
fn hosts_lost(
    before: &JointPrefixMap<IpNet, TenantId>,
    after: &JointPrefixMap<IpNet, TenantId>,
) -> impl Iterator<Item = (TenantId, IpSubnets)> {
    ranges(before, after).filter(|&(_, was, is)| Some(was) != is).map(|(hosts, was, _)| (was, hosts))
}

/// For each of these VNIs, the tenant of each route.
fn owners(
    (default_vni, default): (u32, &[IpNet]),
    tenants: &Tenants,
    vnis: &BTreeSet<u32>,
) -> BTreeMap<u32, JointPrefixMap<IpNet, TenantId>> {
    let mut owners: BTreeMap<_, _> = vnis.iter().map(|&vni| (vni, JointPrefixMap::new())).collect();
    if let Some(owners) = owners.get_mut(&default_vni) {
        default.iter().for_each(|prefix| _ = owners.insert(prefix.trunc(), TenantId::DEFAULT));
    }
    for named in tenants.iter() {
        if let Some(owners) = owners.get_mut(&named.tenant.vni) {
            named.tenant.routes.iter().for_each(|route| _ = owners.insert(route.prefix.trunc(), named.id));
        }
    }
    owners
}
