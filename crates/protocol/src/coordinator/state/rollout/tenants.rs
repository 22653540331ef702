//! Changes of named tenants. Most take one step: a node that lacks one can only drop a packet, since it goes by each packet's
//! and flow's own tenant. But a tenant keeps its old addresses and next hops until every switch has the new ones.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};

use ferry_wire::edge_peer::Sides;
use ferry_wire::format::{FIRST_TAGGED, FORMAT_9};
use ferry_wire::removal::removed_routes::RemovedRoute;
use ferry_wire::table::Change;
use ferry_wire::tenant::{Changes, Tenant, TenantRoute, Tenants};
use ferry_wire::{Config, Side};
use ipnet::IpNet;

use super::{ClusterState, Rollout};

impl ClusterState {
    /// `default` are the prefixes that the default tenant is about to get, if they change too.
    pub(in crate::coordinator) fn change_tenants(&mut self, changes: &Changes, default: Option<&[IpNet]>) {
        self.list_hand_overs(changes);
        let mut wanted = self.config().clone();
        wanted.change_tenants(changes);
        let [changes, deferred] = self.tenants_steps(&wanted);
        let in_force = |name| self.table.config.tenants.get(name).map(|it| &it.tenant);
        let tells_more = self.table.format > FIRST_TAGGED
            && deferred.keys().any(|name| changes[name].as_ref() != in_force(name));
        let removals = match default {
            Some(prefixes) => self.table.config.hosts_lost_beside(&changes, prefixes),
            None => self.table.config.hosts_lost_by(&changes),
        };
        self.change(Change::Tenants { changes: changes.into(), removals });
        self.adopt_added_tenants_ports();
        self.revisions.for_switches = self.table.version;

        // The two then share every other tenant, so a comparison reads none.
        let Config { tenants, public, edge, .. } = &self.table.config;
        wanted.tenants = tenants.clone();
        wanted.tenants.apply(&deferred);
        if let Some(rollout) = &mut self.rollout {
            rollout.wanted = wanted;
            rollout.told = if tells_more { self.table.version } else { rollout.told };
        } else if !deferred.is_empty() {
            let (addresses, peers, told) = (public.len(), edge.peers.clone(), self.table.version);
            self.rollout = Some(Rollout { wanted, addresses, peers, told });
        }
    }

    /// [Lists](ferry_wire::table::RoutingTable::handed_over) the addresses of the pool that these changes are about to give away.
    pub(super) fn list_hand_overs(&mut self, changes: &Changes) {
        let Config { tenants, public, .. } = self.config();
        let mut given = BTreeSet::<Ipv4Addr>::new();
        for (name, tenant) in changes.iter().filter_map(|(name, it)| Some((name, it.as_ref()?))) {
            let was = tenants.get(name).map(|it| &it.tenant).filter(|it| tenant.continues(it));
            let kept = BTreeSet::from_iter(was.iter().flat_map(|it| &it.public));
            given.extend(tenant.public.iter().filter(|it| !kept.contains(it)));
        }
        let given = Vec::from_iter(public.iter().map(|it| it.address).filter(|it| given.contains(it)));
        if !given.is_empty() && self.table.format >= FORMAT_9 {
            self.change(Change::AddressesHandedOver(given));
        }
    }

    /// The tenants as they are until every switch has heard of `wanted`.
    pub(super) fn interim_tenants(&self, wanted: &Config) -> Tenants {
        let ([changes, _], mut tenants) = (self.tenants_steps(wanted), self.table.config.tenants.clone());
        tenants.apply(&changes);
        tenants
    }

    /// The changes that can be put in force at once, and those that wait for the switches.
    fn tenants_steps(&self, wanted: &Config) -> [Changes; 2] {
        let mut changes = wanted.tenants.changes_since(&self.table.config.tenants);
        let mut deferred = Changes::new();
        for (name, tenant) in changes.iter_mut().filter_map(|(name, it)| Some((name, it.as_mut()?))) {
            let mut interim =
                self.with_old_next_hops(name, tenant).filter(|_| self.table.format > FIRST_TAGGED);
            if let Some(public) = self.interim_addresses(name, tenant, wanted) {
                interim.get_or_insert_with(|| tenant.clone()).public = public;
            }
            if let Some(interim) = interim {
                deferred.insert(name.clone(), Some(std::mem::replace(tenant, interim)));
            }
        }
        [changes, deferred]
    }

    /// If some of a tenant's hosts get a next hop that a switch would turn away: the tenant with their old routes, and with
    /// that next hop announced for them.
    fn with_old_next_hops(&self, name: &str, tenant: &Tenant) -> Option<Tenant> {
        let was =
            self.table.config.tenants.get(name).map(|it| &it.tenant).filter(|it| tenant.continues(it))?;
        // While its last change waits, the switches may lack its peers.
        let is_waiting = self.config().tenants.get(name).is_none_or(|it| it.tenant != *was);
        let peers = if is_waiting { &[][..] } else { &was.peers };
        let edge_peers =
            self.rollout.as_ref().map_or(&self.table.config.edge.peers, |rollout| &rollout.peers);
        let is_peer = |hop: IpAddr| {
            peers.iter().any(|it| it.contains(&hop)) && Sides::of(hop, edge_peers).contains(Side::Tenants)
        };
        let hops =
            |route: &TenantRoute| BTreeSet::from_iter(route.via.iter().map(|hop| hop.ip().to_canonical()));

        let old_routes: BTreeMap<_, _> = was.routes.iter().map(|it| (it.prefix.trunc(), it)).collect();
        let (mut interim, mut announced) = (tenant.clone(), BTreeMap::<_, Vec<_>>::new());
        let others = LazyCell::new(|| self.others_ranges(name, tenant.vni));
        let may_be_anothers = |prefix, old: &TenantRoute| {
            let mut behind = others.get(&prefix).into_iter().flatten();
            behind.any(|senders| senders.is_none_or(|it| hops(old).iter().any(|hop| it.contains(hop))))
        };
        for (position, route) in (0..).zip(&mut interim.routes) {
            let wider = std::iter::successors(Some(route.prefix.trunc()), |prefix| prefix.supernet());
            if let Some(&old) = wider.clone().find_map(|prefix| old_routes.get(&prefix))
                && !hops(route).difference(&hops(old)).all(|&hop| is_peer(hop))
                // Behind the old next hop, those addresses may be another customer's hosts.
                && !wider.take_while(|&it| it != old.prefix.trunc()).any(|it| may_be_anothers(it, old))
            {
                hops(route).into_iter().for_each(|hop| announced.entry(hop).or_default().push(position));
                *route = TenantRoute { prefix: route.prefix, ..old.clone() };
            }
        }
        interim.announced = announced.into_iter().collect();
        (!interim.announced.is_empty()).then_some(interim)
    }

    /// The prefixes in a VNI that any other customer has, each with None, and those that one has had, each with the senders
    /// that it may still be behind.
    fn others_ranges(&self, name: &str, vni: u32) -> BTreeMap<IpNet, Vec<Option<IpNet>>> {
        let Config { tenants, edge, .. } = &self.table.config;
        let named = tenants.iter().filter(|it| it.tenant.vni == vni && it.name != name);
        let unnamed = edge.routes.iter().filter(|it| edge.vni(it.side) == vni).map(|it| it.prefix);
        let own = tenants.get(name).map(|it| it.id);
        let removed = self.table.removed_routes.iter();
        let removed = removed.filter_map(|route @ &RemovedRoute(of, prefix, _, tenant, ..)| {
            (of == vni && tenant != own).then_some((prefix, Some(route.senders()?)))
        });
        let present = named.flat_map(|it| &it.tenant.routes).map(|it| it.prefix).chain(unnamed);
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (prefix, senders) in present.map(|prefix| (prefix, None)).chain(removed) {
            all.entry(prefix.trunc()).or_default().push(senders);
        }
        all
    }

    /// The own addresses that a tenant has now and that go to nobody else, if some switch lacks all that it could use instead.
    fn interim_addresses(&self, name: &str, tenant: &Tenant, wanted: &Config) -> Option<Vec<Ipv4Addr>> {
        let Config { tenants, public: pool, .. } = &self.table.config;
        let was = tenants.get(name).map(|it| &it.tenant).filter(|it| tenant.continues(it))?;
        let known =
            &pool[..self.rollout.as_ref().map_or(pool.len(), |rollout| rollout.addresses.min(pool.len()))];
        let mut own = tenant.public.iter().map(|&own| known.iter().find(|it| it.address == own));
        if own.clone().all(|it| it.is_some()) || own.any(|it| it.is_some_and(|it| !it.retired)) {
            return None;
        }
        let is_free = |address: &_| wanted.tenants.iter().all(|it| !it.tenant.public.contains(address));
        let kept: Vec<_> = was.public.iter().copied().filter(is_free).collect();
        (kept.is_empty() == was.public.is_empty()).then_some(kept)
    }

    /// The retired addresses that `wanted` gives to a tenant which lacks them in `interim`. Anybody could use one meanwhile.
    pub(super) fn promised_addresses(&self, interim: &Tenants, wanted: &Config) -> BTreeSet<Ipv4Addr> {
        let waiting = wanted
            .tenants
            .replaced_since(interim)
            .filter_map(|[now, then]| Some((&now?.tenant, &then?.tenant)));
        let promised: BTreeSet<_> = waiting
            .filter(|(now, then)| now.public != then.public)
            .flat_map(|(_, then)| &then.public)
            .collect();
        let retired = self.table.config.public.iter().filter(|it| it.retired).map(|it| it.address);
        retired.filter(|address| promised.contains(address)).collect()
    }
}
