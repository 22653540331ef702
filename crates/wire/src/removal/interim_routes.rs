//! Fits `edge.routes`, as they are while a change waits for the switches, around the named tenants in the same VNI.
//!
//! The longest route decides whose a host is. So a part of a route that has been [cut](super::routes_without_removed_tenants)
//! could take a named tenant's hosts, and the hole between the parts could give it somebody else's.

use std::collections::BTreeSet;

use ipnet::IpNet;
use prefix_trie::joint::JointPrefixMap;

use super::{keeps_hosts, routes};
use crate::Side;
use crate::config::{Edge, Route};
use crate::tenant::Tenants;

/// Changes the `interim` routes, between `old` and `new`, so that each named tenant has just the hosts that it has under `new`.
pub fn fit_around(format: u8, tenants: &Tenants, interim: &mut Vec<Route>, old: &Edge, new: &Edge) {
    let sharing = tenants.iter().filter(|it| it.tenant.vni == old.tenants_vni);
    let named = BTreeSet::from_iter(sharing.flat_map(|it| &it.tenant.routes).map(|it| it.prefix.trunc()));
    let is_named_tenants = |prefix: IpNet, unnamed: &BTreeSet<IpNet>| {
        let mut wider = std::iter::successors(Some(prefix.trunc()), IpNet::supernet);
        wider.find(|it| named.contains(it) || unnamed.contains(it)).is_some_and(|it| named.contains(&it))
    };
    let wanted = prefixes(&new.routes);
    interim.retain(|it| it.side != Side::Tenants || !is_named_tenants(it.prefix, &wanted));

    // An exception inside a named tenant's range cannot wait. Hosts that only migrate keep their old next hops meanwhile.
    let (kept, keeps_hosts) = (prefixes(interim), keeps_hosts(format, Side::Tenants, old, new));
    let before: JointPrefixMap<IpNet, _> =
        routes(old, Side::Tenants).map(|it| (it.prefix.trunc(), it)).collect();
    let exceptions = routes(new, Side::Tenants)
        .filter(|it| is_named_tenants(it.prefix, &kept) && !named.contains(&it.prefix.trunc()));
    interim.extend(exceptions.map(|is| {
        let was = before.get_lpm(&is.prefix.trunc()).map(|(_, &was)| was).filter(|was| keeps_hosts(was, is));
        Route { prefix: is.prefix, ..was.unwrap_or(is).clone() }
    }));
}

fn prefixes(routes: &[Route]) -> BTreeSet<IpNet> {
    routes.iter().filter(|it| it.side == Side::Tenants).map(|it| it.prefix.trunc()).collect()
}
