//! Which hosts of the default tenant belong together, as far as the routes show.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::Side;
use ferry_wire::config::Route;
use ipnet::Ipv4Net;
use prefix_trie::PrefixMap;

use crate::table::Party;

/// For each of its routes, the numbers of that route and of its next hops.
#[derive(Debug, Default, PartialEq)]
pub struct Tenants {
    routes: PrefixMap<Ipv4Net, (u16, u16)>,
    has_many_routes: bool,
    has_many_gateways: bool,
}

impl Tenants {
    pub fn new(routes: &[Route]) -> Self {
        let (mut tenants, mut gateways) = (Self::default(), BTreeMap::new());
        for (number, route) in (0..).zip(routes.iter().filter(|route| route.side == Side::Tenants)) {
            let hops = BTreeSet::from_iter(route.via.iter().map(|hop| hop.ip().to_canonical()));
            let gateway = *gateways.entry(hops).or_insert(number);
            tenants.routes.insert(route.prefix.trunc(), (number, gateway));
            tenants.has_many_routes |= number > 0;
            tenants.has_many_gateways |= gateway > 0;
        }
        tenants
    }

    /// A host's longest route, and that one's next hops. The only route, or gateway, is no party: what was kept from it would
    /// be kept for nobody.
    pub fn parties_of(&self, host: Party) -> impl Iterator<Item = Party> {
        let found = match host {
            Party::Host(host) if self.has_many_routes => {
                self.routes.get_lpm(&host.into()).map(|(_, found)| found)
            }
            _ => None,
        };
        let gateway = found.filter(|_| self.has_many_gateways).map(|&(_, gateway)| Party::Gateway(gateway));
        found.map(|&(route, _)| Party::Route(route)).into_iter().chain(gateway)
    }
}
