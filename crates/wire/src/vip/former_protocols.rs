//! What a VIP keeps when its protocols change.
//!
//! A VIP is known by its address and its protocols, so such a change looks like one VIP that goes and another that comes.
//! If both have the same tenant, the second is the first one's successor.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use super::{BackendId, Vip, VipId, VipProtocol};
use crate::Config;
use crate::format::FIRST_TAGGED;
use crate::removal::{Removal, unclaimed_protocols};
use crate::table::RoutingTable;

fn by_address(config: &Config) -> BTreeMap<SocketAddr, Vec<&Vip>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    config.vips.iter().for_each(|vip| all.entry(vip.address).or_default().push(vip));
    all
}

/// Each VIP of `old` that has other protocols in `new`, as it was and as it is.
fn successions<'a>(old: &'a Config, new: &'a Config) -> Vec<(&'a Vip, &'a Vip)> {
    let (before, mut all) = (by_address(old), Vec::new());
    for is in &new.vips {
        let former = before.get(&is.address).filter(|all| all.iter().all(|was| was.id() != is.id()));
        // A VIP of the other protocol that stays is no predecessor.
        let has_left = |was: &Vip| was.overlaps(is) || new.vips.iter().all(|it| it.id() != was.id());
        let former = former.into_iter().flatten().filter(|was| was.tenant == is.tenant && has_left(was));
        all.extend(former.map(|&was| (was, is)));
    }
    all
}

/// The VIPs that take one protocol, at an address where no other VIP takes the second.
pub(super) fn lone_vips(config: &Config) -> impl Iterator<Item = VipId> {
    by_address(config).into_values().filter_map(|vips| match vips[..] {
        [only] if only.protocol != VipProtocol::Both => Some(only.id()),
        _ => None,
    })
}

impl RoutingTable {
    /// The protocols whose flows end with a VIP of `wanted`: its own, and one that it has ceased to take. Other flows at its
    /// address are those of a VIP that was left out, and go on draining. Format 7 cannot tell the two apart.
    pub fn ended_protocols(&self, wanted: &Config, vip: VipId) -> VipProtocol {
        let had_both =
            self.format == FIRST_TAGGED || self.narrowed_after(&self.config, wanted).contains(&vip);
        if had_both { unclaimed_protocols(wanted, vip) } else { vip.protocol }
    }

    /// A backend that was down under `old` stays so when its VIP gets other protocols.
    pub(crate) fn keep_verdicts(&mut self, old: &Config) {
        for (was, is) in successions(old, &self.config) {
            for backend in is.backends.iter().map(|it| is.id_of(it)) {
                if self.unhealthy.contains(&BackendId { vip: was.id(), ..backend }) {
                    self.unhealthy.insert(backend);
                }
            }
        }
    }

    fn narrowed_after(&self, old: &Config, new: &Config) -> BTreeSet<VipId> {
        let changed = BTreeSet::from_iter(successions(old, new).into_iter().map(|(_, is)| is.id()));
        lone_vips(new).filter(|vip| changed.contains(vip) || self.narrowed_vips.contains(vip)).collect()
    }

    /// Follows a change from `old`, and cuts the removals of backends down to [those protocols](Self::ended_protocols).
    pub(crate) fn follow_protocols(&mut self, old: &Config, removals: &mut [Removal]) {
        self.narrowed_vips = self.narrowed_after(old, &self.config);
        let others = lone_vips(&self.config).filter(|vip| !self.narrowed_vips.contains(vip));
        let own = BTreeMap::from_iter(others.map(|vip| (vip.address, vip.protocol)));
        for removal in removals {
            if let Removal::Backend { vip, protocol, .. } = removal {
                *protocol = own.get(vip).copied().unwrap_or(*protocol);
            }
        }
    }
}
