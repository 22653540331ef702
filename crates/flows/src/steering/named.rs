//! The fast path's part for named tenants, where only a route says whose a packet is.
//!
//! The routes of thousands of tenants are seldom in the cache. So each of a lookup's lines is prefetched for all of a batch's
//! packets from tenants, before the next line is for any.

use std::net::Ipv4Addr;

use ferry_wire::routes::{Routes, Target};
use ferry_wire::{Network, Side};

use super::{Column, Columns, UNUSUAL, address_of, lanes_of, lanes_where};
use crate::key::Way;
use crate::{Policy, prefetch};

/// The host that a packet from the tenants' side says it is from.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    pub vni: u32,
    pub host: Ipv4Addr,
    /// The route to it, if it is a named tenant's.
    pub named_route: Option<&'a Target>,
}

impl Columns {
    /// Gives each packet from a named tenant's host that tenant's network, and returns a bit for each of those. A packet whose
    /// lane `may_send` does not vouch for is left to the general path.
    #[inline(never)]
    pub(super) fn find_tenants(
        &mut self,
        count: usize,
        routes: &Routes,
        ways: &mut Column,
        mut may_send: impl FnMut(usize, Claim) -> bool,
    ) -> u64 {
        let from_tenants = lanes_where(&self.from, count, Network::from(Side::Tenants).0);
        lanes_of(from_tenants).for_each(|lane| prefetch::at(routes.line_of_vni(self.vni[lane])));
        for lane in lanes_of(from_tenants) {
            routes.lines_of_route(self.vni[lane], address_of(self.ip[3][lane])).for_each(prefetch::at);
        }
        let mut named = 0;
        for lane in lanes_of(from_tenants) {
            let (vni, host) = (self.vni[lane], address_of(self.ip[3][lane]));
            let route = routes.longest(vni, host).map(|(_, target)| target);
            let named_route = route.filter(|it| it.network.named_tenant().is_some());
            if !may_send(lane, Claim { vni, host, named_route }) {
                ways[lane] = UNUSUAL;
            } else if let Some(route) = named_route {
                self.from[lane] = route.network.0;
                named |= 1 << lane;
                if routes.has_folded_tenants() {
                    prefetch::at(routes.line_of_tenant(route.network));
                }
            }
        }
        named
    }

    /// Moves the packets of folded tenants, among those that are `named`, to their home slots.
    #[inline(never)]
    pub(super) fn fold(&self, named: u64, policy: &Policy, [ways, hashes]: [&Column; 2], slots: &mut Column) {
        for lane in lanes_of(named).filter(|&lane| ways[lane] != UNUSUAL) {
            debug_assert!([Way::FromTenant as u32, Way::FromBackend as u32].contains(&ways[lane]));
            if let Some(home) = policy.home_of(Network(self.from[lane])) {
                slots[lane] = home.slot(hashes[lane], policy.slots()).0;
            }
        }
    }
}
