//! How the groups, the tunnels and the routers follow a change of the routes.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::Side;
use ferry_wire::routes::Target;

use super::{Egress, Framing, Gateways, Group, NO_LIMIT, Tunnel, gateways};
use crate::EgressPath;
use crate::next_hop::PATHS_PER_HOP;
use crate::next_hop::health::RouterId;
use crate::next_hop::mtu_search::MtuSearch;
use crate::next_hop::spread::Spread;

/// The order of the groups: by their first positions in `edge.routes`, and then by their numbers.
pub(super) type Rank = (u32, u32);

impl Egress {
    /// It makes the tunnels anew, and of the groups only those that have `changed`. There may be one for each tenant.
    pub(super) fn configure_groups(&mut self, changed: &BTreeSet<u32>) {
        let before = std::mem::take(&mut self.tunnels);
        self.groups.resize_with(self.routes.group_count(), || None);
        let mut changed_routers = BTreeSet::new();
        for old in changed.iter().filter_map(|&group| self.groups[group as usize].take()) {
            for &first in old.hops.iter().filter(|_| !old.routers.is_empty()) {
                let id = (before[first].path.via, old.framing.vni);
                self.routers.remove(&(id, old.rank));
                changed_routers.insert(id);
            }
        }
        let (mut checked, mut first_routers, mut made) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
        let (mut positions, mut bundled) = (BTreeMap::new(), BTreeSet::new());
        for (place, (Target { network, vni, group, .. }, route)) in
            (0..).zip(self.routes.first_routes(changed))
        {
            let framing = Framing {
                vni,
                mac: route.mac,
                bundled: route.bundled,
                mtu: route.mtu.map_or(NO_LIMIT, usize::from),
            };
            let hop = |&via| {
                *positions.entry(via).or_insert_with(|| {
                    let paths = (0..PATHS_PER_HOP as u8).map(|port| EgressPath { via, port });
                    self.tunnels.extend(paths.map(|path| Tunnel::new(path, framing, network, &route)));
                    self.tunnels.len() - PATHS_PER_HOP
                })
            };
            let hops: Vec<_> = route.via.iter().map(hop).collect();
            for (&via, &first) in route.via.iter().zip(&hops) {
                let is_first_check = route.health_check && checked.insert(via);
                for tunnel in &mut self.tunnels[first..][..PATHS_PER_HOP] {
                    if is_first_check {
                        (tunnel.framing, tunnel.pinged) = (framing, network);
                        tunnel.gateways = gateways(via, route.prefix.addr(), route.gateway);
                    }
                    if route.bundled {
                        tunnel.bundled_mtu = tunnel.bundled_mtu.min(framing.mtu);
                    }
                }
            }
            let checked_hops = route.via.iter().zip(&hops).filter(|_| route.can_fail_over());
            first_routers
                .extend(checked_hops.clone().map(|(&via, &first)| (via, self.tunnels[first].framing.vni)));
            bundled.extend(
                hops.iter()
                    .filter(|_| route.bundled)
                    .flat_map(|&first| first..first + Spread::ports(hops.len())),
            );
            if changed.contains(&group) && !made.contains_key(&group) {
                let rank = (if network.named_tenant().is_some() { u32::MAX } else { place }, group);
                let ids = Vec::from_iter(checked_hops.map(|(&via, _)| (via, vni)));
                let way = |via| (framing, gateways(via, route.prefix.addr(), route.gateway));
                self.routers.extend(ids.iter().map(|&id| ((id, rank), way(id.0))));
                changed_routers.extend(&ids);
                let spread = Spread::new(hops.len());
                made.insert(group, (Group { framing, spread, hops, routers: Vec::new(), rank }, ids));
            }
        }
        if positions != self.next_hops.positions {
            for first in self.groups.iter_mut().flatten().flat_map(|it| &mut it.hops) {
                *first = positions[&before[*first].path.via];
            }
        }
        // What one tenant's probes have found is not handed on to the next network that is pinged.
        for old in before.iter().step_by(PATHS_PER_HOP).filter(|it| it.pinged.side() == Side::Tenants) {
            let via = old.path.via;
            if positions.get(&via).is_some_and(|&first| self.tunnels[first].pinged != old.pinged)
                && let Some(host) = self.outer_mtus.get(&via).and_then(MtuSearch::higher_host)
            {
                self.outer_mtus.insert(via, MtuSearch::new(host));
            }
        }
        self.new_next_hops =
            positions.keys().copied().filter(|via| !self.outer_mtus.contains_key(via)).collect();
        self.outer_mtus.retain(|via, _| positions.contains_key(via));
        self.next_hops.configure(positions, checked);
        self.next_hops
            .configure_routers(first_routers, changed_routers, |id| way_to(id, &self.routers).is_some());
        for (number, (group, ids)) in made {
            let routers = ids.into_iter().map(|id| self.next_hops.health.index_of(id)).collect();
            self.groups[number as usize] = Some(Group { routers, ..group });
        }
        self.apply_all_mtus();
        self.bundled = bundled.into_iter().collect();
    }
}

/// None if no route that can fail over has this router.
pub(super) fn way_to(
    id: RouterId,
    among: &BTreeMap<(RouterId, Rank), (Framing, Gateways)>,
) -> Option<(Framing, Gateways)> {
    among.range((id, (0, 0))..=(id, (u32::MAX, u32::MAX))).next().map(|(_, &way)| way)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ferry_wire::ConfigFile;
    use ferry_wire::config::Route;
    use ferry_wire::table::{Change, RoutingTable};
    use ferry_wire::tenant::{Tenant, TenantRoute};

    use super::*;

    /// Tenant `n` has the VNI `100 + n / 2`, and a route by the next hops in the three lowest bits of its `hops`. The fourth bit
    /// gives that a health check. With no next hop the tenant is removed.
    fn with_tenants(table: &mut RoutingTable, hops: impl IntoIterator<Item = (u32, u8)>) {
        let tenant = |(n, hops): (u32, u8)| {
            let route = TenantRoute {
                prefix: format!("10.0.{}.0/24", n % 2).parse().unwrap(),
                via: (0..3)
                    .filter(|bit| hops >> bit & 1 == 1)
                    .map(|bit| ([127, 0, 0, 1], 1 + bit).into())
                    .collect(),
                mac: [2, 0, 0, 0, 0, (n / 2) as u8],
                bundled: false,
                gateway: None,
                health_check: hops & 8 != 0,
                mtu: None,
            };
            let tenant = Tenant { vni: 100 + n / 2, routes: vec![route], ..Tenant::default() };
            (format!("t{n}"), (hops & 7 != 0).then_some(tenant))
        };
        table.apply(&Change::Tenants {
            changes: Arc::new(hops.into_iter().map(tenant).collect()),
            removals: Vec::new(),
        });
    }

    fn empty_table() -> RoutingTable {
        RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap())
    }

    #[test]
    fn a_change_of_one_tenant_makes_no_other_tenants_group_anew() {
        let mut table = empty_table();
        with_tenants(&mut table, (0..100).map(|n| (2 * n, 0b1011)));
        let mut egress = Egress::new(&table.config, 1400);
        egress.groups.iter_mut().flatten().for_each(|group| group.framing.mtu = 999);
        // The first tenant's routers are the first at their next hops, and the last change brings a next hop.
        for (change, kept) in [((300, 0b1011), 100), ((0, 0), 99), ((302, 0b1110), 99)] {
            with_tenants(&mut table, [change]);
            egress.configure(&table.config, 1400);
            assert_eq!(egress.groups.iter().flatten().filter(|it| it.framing.mtu == 999).count(), kept);
        }
    }

    #[test]
    fn after_any_changes_each_route_has_its_next_hops_and_each_router_is_probed_once() {
        let (mut table, mut random) = (empty_table(), 1_u32);
        let mut egress = Egress::new(&table.config, 1400);
        let mut draw = |below| {
            random = random.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            (random >> 16) % below
        };
        for _ in 0..3000 {
            with_tenants(&mut table, (0..=draw(3)).map(|_| (draw(6), draw(16) as u8)).collect::<Vec<_>>());
            egress.configure(&table.config, 1400);
            let (health, mut used) = (&egress.next_hops.health, BTreeSet::new());
            for Tenant { vni, routes, .. } in table.config.tenants.iter().map(|it| &it.tenant) {
                let route = Route::from(routes[0].clone());
                let (_, target) = egress.routes.longest(*vni, route.prefix.addr()).unwrap();
                let group = egress.groups[target.group as usize].as_ref().unwrap();
                assert!(group.hops.iter().map(|&it| &egress.tunnels[it].path.via).eq(&route.via));
                let routers = route.via.iter().filter(|_| route.can_fail_over()).map(|&via| (via, *vni));
                assert_eq!(group.routers, Vec::from_iter(routers.clone().map(|id| health.index_of(id))));
                used.extend(routers);
            }
            assert_eq!(BTreeSet::from_iter(egress.routers.keys().map(|it| it.0)), used);
            for (tunnel, hop) in egress.tunnels.iter().step_by(PATHS_PER_HOP).zip(&egress.next_hops.hops) {
                let mut vnis = BTreeSet::from_iter(used.iter().filter(|it| it.0 == hop.via).map(|it| it.1));
                assert_eq!(
                    health.first_at(hop.via),
                    (!vnis.is_empty()).then_some((hop.via, tunnel.framing.vni))
                );
                vnis.remove(&tunnel.framing.vni);
                assert!(hop.routers.keys().eq(&vnis));
                assert!((100..103).all(|vni| health.is_further((hop.via, vni)) == vnis.contains(&vni)));
            }
        }
    }
}
