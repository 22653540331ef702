//! Takes out of a restored configuration what is no longer its holders'. Each step gives a line for all that it takes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use ipnet::IpNet;
use prefix_trie::joint::JointPrefixMap;

use super::{Holder, Holdings, Resource, services, supernets};
use crate::config::{BackendState, PublicAddress, Route, VipId};
use crate::removal::{ranges, without};
use crate::tenant::{Changes, Name, Tenant, TenantRoute};
use crate::validate::MAX_PUBLIC_ADDRESSES;
use crate::{Config, Side};

/// Some prefixes for each of some routes, which are known by their VNI and their own prefix.
type ByRoute = BTreeMap<(u32, IpNet), Vec<IpNet>>;

impl Config {
    /// Hosts stay only with the holder that has them in `latest`. An address or a VIP is closed only if another has it there,
    /// since nobody can come by those but through the tier.
    pub fn withhold(&mut self, latest: &Holdings) -> Vec<String> {
        let ours = self.holdings();
        let holder = |it: &Resource| latest.get(it).or_else(|| next_owner_of_address(it, &ours, latest));
        let has_changed_hands =
            |it: &Resource| ours.get(it).zip(holder(it)).is_some_and(|(was, is)| !was.is(is));
        let mut lines = Vec::new();
        for public in self.public.iter_mut().filter(|it| has_changed_hands(&Resource::Address(it.address))) {
            public.retired = true;
            lines.push(format!("withheld: {} is retired, since it has changed hands", public.address));
        }
        for at in 0..self.vips.len() {
            let vip = self.vips[at].clone();
            let Some(next) = services(&vip).into_iter().find(has_changed_hands).and_then(|it| holder(&it))
            else {
                continue;
            };
            // It may be the same service on new servers, so it stays open if the configuration has room for them.
            self.vips[at].backends.clone_from(&next.backends);
            // Each of its protocols may have gone to another.
            let is_whole = services(&vip).iter().filter_map(holder).all(|it| it.is(next));
            if is_whole && next.tenant == vip.tenant && self.validate_vips().is_ok() {
                lines.push(format!(
                    "withheld: the backends of {}, which keeps those that replaced them",
                    vip.id()
                ));
            } else {
                self.vips[at].backends.clone_from(&vip.backends);
                let serving = self.vips[at].backends.iter_mut().filter(|it| it.takes_new_connections());
                serving.for_each(|backend| backend.state = BackendState::Draining);
                lines.push(format!(
                    "withheld: the backends of {} drain, since it has changed hands",
                    vip.id()
                ));
            }
        }
        lines.extend(self.drain_reused_backends(&ours, latest));
        lines.extend(self.cut_routes(&holes(&ours, latest)));
        lines
    }

    /// A host has changed hands if it has ceased to serve its VIP, and has begun to serve one at another address or port.
    fn drain_reused_backends(&mut self, ours: &Holdings, latest: &Holdings) -> Vec<String> {
        let ([before, after], mut lines) = ([ours, latest].map(vips_by_host), Vec::new());
        for vip in &mut self.vips {
            let id = vip.id();
            for backend in vip.backends.iter_mut().filter(|it| it.takes_new_connections()) {
                let host = (vip.tenant.clone(), backend.address.ip());
                let (Some(was), Some(is)) = (before.get(&host), after.get(&host)) else { continue };
                if let Some(next) = is.difference(was).next().filter(|_| !is.contains(&id.address)) {
                    backend.state = BackendState::Draining;
                    lines.push(format!(
                        "withheld: {} drains from {id}, since its host has gone to {next}",
                        backend.address
                    ));
                }
            }
        }
        lines
    }

    /// The same by what a node of format 7 reports: only the prefixes that named tenants have lost.
    pub fn withhold_losses(&mut self, losses: impl Iterator<Item = (Name, IpNet)>) -> Vec<String> {
        let mut holes = ByRoute::new();
        for (name, lost) in losses {
            let Some(Tenant { vni, routes, .. }) = self.tenants.get(&name).map(|it| &it.tenant) else {
                continue;
            };
            let prefixes = routes.iter().map(|route| route.prefix.trunc());
            for prefix in prefixes.filter(|it| it.contains(&lost) || lost.contains(it)) {
                holes.entry((*vni, prefix)).or_default().push(lost);
            }
        }
        self.cut_routes(&holes)
    }

    /// Addresses that were added since the backup join the pool as retired. So the first owners see what old servers
    /// send to them, and have kept those ports held down by the time that the operator adds them again.
    pub fn adopt_addresses(&mut self, addresses: impl Iterator<Item = Ipv4Addr>) -> Vec<String> {
        let mut known: BTreeSet<_> = self.public.iter().map(|it| it.address).collect();
        let added = addresses.filter(|&address| known.insert(address));
        self.public.extend(added.map(|address| PublicAddress { address, retired: true }));
        let excess = self.public.drain(MAX_PUBLIC_ADDRESSES.min(self.public.len())..);
        let advice = "add it only once its old servers have fallen silent";
        excess.map(|it| format!("the pool has no room for {}; {advice}", it.address)).collect()
    }

    fn cut_routes(&mut self, holes: &ByRoute) -> Vec<String> {
        if holes.is_empty() {
            return Vec::new();
        }
        let ours = self.holdings();
        let wanted = parts(&ours, holes);
        let (whole, mut kept) = (self.clone(), wanted.clone());
        // The parts may be more than a configuration can hold. The smallest go first, and one for each route always fits.
        loop {
            *self = whole.with_parts(&kept);
            let most = kept.values().map(Vec::len).max().unwrap_or(0);
            if most <= 1 || self.validate().and_then(|()| self.validate_size()).is_ok() {
                break;
            }
            kept.values_mut().for_each(|parts| parts.truncate(most * 3 / 4));
        }
        let line = |(route @ &(vni, prefix), holes): (_, &Vec<IpNet>)| {
            let name =
                ours[&Resource::Hosts { vni, prefix }].tenant.as_deref().unwrap_or("the backends' side");
            let holes =
                IpNet::aggregate(holes).into_iter().map(|it| if it.contains(&prefix) { prefix } else { it });
            let holes = Vec::from_iter(holes.map(|it| it.to_string())).join(", ");
            let lost = format!("withheld from {name}, which no longer had them in VNI {vni}: {holes}");
            let excess = wanted[route].len() - kept[route].len();
            let excess = (excess > 0).then(|| {
                format!(
                    "withheld from {name}: {excess} more parts of {prefix}, for which the routes are too many"
                )
            });
            [lost].into_iter().chain(excess)
        };
        holes.iter().flat_map(line).collect()
    }

    fn with_parts(&self, parts: &ByRoute) -> Self {
        let parts_of =
            |vni, prefix: IpNet| parts.get(&(vni, prefix.trunc())).cloned().unwrap_or(vec![prefix]);
        let mut config = self.clone();
        config.edge.routes.clear();
        for route in &self.edge.routes {
            let parts = match route.side {
                Side::Outside => vec![route.prefix],
                side => parts_of(self.edge.vni(side), route.prefix),
            };
            config.edge.routes.extend(parts.into_iter().map(|prefix| Route { prefix, ..route.clone() }));
        }
        let mut changes = Changes::new();
        for named in self.tenants.iter() {
            let routes = Vec::from_iter(named.tenant.routes.iter().flat_map(|route| {
                let parts = parts_of(named.tenant.vni, route.prefix).into_iter();
                parts.map(|prefix| TenantRoute { prefix, ..route.clone() })
            }));
            if routes != named.tenant.routes {
                changes.insert(named.name.clone(), Some(Tenant { routes, ..named.tenant.clone() }));
            }
        }
        config.tenants.apply(&changes);
        config
    }
}

/// A tenant that is given an address of its own gets every port of it, whether or not it puts a VIP there.
pub(super) fn next_owner_of_address<'a>(
    service: &Resource,
    ours: &Holdings,
    latest: &'a Holdings,
) -> Option<&'a Holder> {
    let Resource::Service(VipId { address: SocketAddr::V4(port), .. }) = service else { return None };
    let address = Resource::Address(*port.ip());
    let owner = latest.get(&address).filter(|it| it.tenant.is_some())?;
    let is_new =
        [service, &address].into_iter().filter_map(|it| ours.get(it)).all(|was| was.tenant != owner.tenant);
    // An address has a mark only if its tenant has the name of an earlier one.
    (is_new || !owner.marks.is_empty()).then_some(owner)
}

/// The VIPs from which each tenant's hosts take new connections.
fn vips_by_host(holdings: &Holdings) -> BTreeMap<(Option<String>, IpAddr), BTreeSet<SocketAddr>> {
    let mut hosts = BTreeMap::<_, BTreeSet<_>>::new();
    for (resource, holder) in holdings {
        let Resource::Service(vip) = resource else { continue };
        for backend in &holder.backends {
            hosts.entry((holder.tenant.clone(), backend.address.ip())).or_default().insert(vip.address);
        }
    }
    hosts
}

fn routes_by_vni(holdings: &Holdings) -> BTreeMap<u32, JointPrefixMap<IpNet, &Holder>> {
    let mut vnis = BTreeMap::<_, JointPrefixMap<_, _>>::new();
    for (resource, holder) in holdings {
        if let Resource::Hosts { vni, prefix } = *resource {
            vnis.entry(vni).or_default().insert(prefix, holder);
        }
    }
    vnis
}

/// The hosts that each of our routes must give up. A wider route would then get them, so it gives them up too, unless they are its holder's.
fn holes(ours: &Holdings, latest: &Holdings) -> ByRoute {
    let (mut holes, mut latest) = (ByRoute::new(), routes_by_vni(latest));
    for (vni, before) in routes_by_vni(ours) {
        let after = latest.remove(&vni).unwrap_or_default();
        for (range, _, is) in ranges(&before, &after) {
            for hosts in range {
                let routes = supernets(hosts)
                    .filter_map(|prefix| Some((prefix, ours.get(&Resource::Hosts { vni, prefix })?)));
                for (prefix, _) in routes.take_while(|(_, was)| !is.is_some_and(|is| was.is(is))) {
                    holes.entry((vni, prefix)).or_default().push(hosts);
                }
            }
        }
    }
    holes
}

/// What is left of each route that has holes, largest first.
fn parts(ours: &Holdings, holes: &ByRoute) -> ByRoute {
    let mut routes = Vec::from_iter(ours.keys().filter_map(|resource| match *resource {
        Resource::Hosts { vni, prefix } => Some((vni, prefix)),
        _ => None,
    }));
    routes.sort_by_key(|(_, prefix)| std::cmp::Reverse(prefix.prefix_len()));
    let (mut all, mut narrower) = (ByRoute::new(), BTreeSet::new());
    for route @ (vni, prefix) in routes {
        let Some(holes) = holes.get(&route) else {
            narrower.insert(route);
            continue;
        };
        let mut parts = without(prefix, holes);
        // A part must not come to hide a narrower route, nor be the same as one.
        parts.retain(|&part| !supernets(part).any(|it| narrower.contains(&(vni, it))));
        parts.sort_by_key(IpNet::prefix_len);
        narrower.extend(parts.iter().map(|&part| (vni, part)));
        all.insert(route, parts);
    }
    all
}
