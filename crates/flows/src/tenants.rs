//! Whose shares a flow comes out of. A named tenant's hosts belong together. Of the default tenant's, only the routes tell.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};

use ferry_wire::{Config, Network, Side};
use foldhash::HashMap;
use ipnet::{IpNet, Ipv4Net};
use prefix_trie::PrefixMap;

use crate::key::Kind;
use crate::pool::Pool;
use crate::record::Flow;
use crate::table::Party;

/// For each of its routes, the numbers of that route and of its next hops.
#[derive(Debug, Default, PartialEq)]
pub struct Tenants {
    routes: PrefixMap<Ipv4Net, (u16, u16)>,
    has_many_routes: bool,
    has_many_gateways: bool,
    pub has_many_tenants: bool,
    unshared: BTreeSet<Ipv4Addr>,
    /// Whose each own address is.
    holders: HashMap<Ipv4Addr, Network>,
}

impl Tenants {
    pub fn new(config: &Config, pool: &Pool) -> Self {
        let routes = &config.edge.routes;
        let (mut tenants, mut gateways) = (Self::default(), BTreeMap::new());
        let translated = routes.iter().filter_map(|route| match route.prefix {
            IpNet::V4(prefix) if route.side == Side::Tenants => Some((prefix, route)),
            _ => None,
        });
        for (number, (prefix, route)) in (0..).zip(translated) {
            let hops = BTreeSet::from_iter(route.via.iter().map(|hop| hop.ip().to_canonical()));
            let gateway = *gateways.entry(hops).or_insert(number);
            tenants.routes.insert(prefix.trunc(), (number, gateway));
            tenants.has_many_routes |= number > 0;
            tenants.has_many_gateways |= gateway > 0;
        }
        tenants.has_many_tenants = config.tenants.iter().len() + usize::from(!tenants.routes.is_empty()) > 1;
        tenants.unshared = pool.unshared().collect();
        for named in config.tenants.iter() {
            tenants.holders.extend(named.tenant.public.iter().map(|&own| (own, named.id.into())));
        }
        tenants
    }

    /// Whether this public address is retired, or some tenant's own.
    pub fn is_unshared(&self, address: &Ipv4Addr) -> bool {
        self.unshared.contains(address)
    }

    /// The tenant whose own address this is.
    pub fn holder_of(&self, address: IpAddr) -> Option<Network> {
        let IpAddr::V4(address) = address else { return None };
        self.holders.get(&address).copied()
    }

    pub fn has_own_addresses(&self) -> bool {
        !self.holders.is_empty()
    }

    /// The address at which this flow takes UDP from outside, if that is another tenant's own.
    pub fn others_address_of(&self, flow: &Flow) -> Option<Ipv4Addr> {
        let address = match flow.kind {
            Kind::NatUdp => *flow.mapping().ip(),
            Kind::BalancedUdp if flow.inside().tenant().is_some() => *flow.server().ip(),
            _ => return None,
        };
        (*self.holders.get(&address)? != flow.inside()).then_some(address)
    }

    /// A host's tenant, and in the default tenant its longest route and that one's next hops. The only tenant, route or
    /// gateway is no party: what was kept from it would be kept for nobody.
    pub fn parties_of(&self, host: Party) -> impl Iterator<Item = Party> {
        let Party::Host(network, host) = host else { return [None; 3].into_iter().flatten() };
        let is_by_route = self.has_many_routes && network == Side::Tenants.into();
        let found = is_by_route.then(|| self.routes.get_lpm(&host.into())).flatten().map(|(_, &found)| found);
        let gateway = found.filter(|_| self.has_many_gateways).map(|(_, gateway)| Party::Gateway(gateway));
        [
            self.has_many_tenants.then_some(Party::Tenant(network)),
            found.map(|(route, _)| Party::Route(route)),
            gateway,
        ]
        .into_iter()
        .flatten()
    }
}
