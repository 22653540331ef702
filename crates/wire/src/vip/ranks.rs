//! With `client-ip` affinity a backend is hashed by its host, and by its rank among that host's serving ports. So two VIPs
//! that use different ports of the same hosts choose the same host.
//!
//! A backend keeps its rank for as long as it serves, since a new rank would give it other clients.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{Affinity, BackendId, Vip};
use crate::Config;

/// The ranks that are not what they would be if each VIP had been added whole. Since format 9.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptRanks(BTreeMap<BackendId, u16>);

impl KeptRanks {
    /// The rank of each serving backend of a VIP with affinity.
    pub fn of(&self, vip: &Vip) -> BTreeMap<SocketAddr, u16> {
        let kept = |address| self.0.get(&BackendId { vip: vip.id(), address }).copied();
        let at_first = rank(vip, &BTreeMap::new()).into_iter();
        at_first.map(|(address, rank)| (address, kept(address).unwrap_or(rank))).collect()
    }

    /// What they are once the configuration has changed.
    pub fn after(&self, old: &Config, new: &Config) -> Self {
        let has_affinity = |vip: &&Vip| vip.affinity == Affinity::ClientIp;
        let mut old_vips = BTreeMap::<_, Vec<_>>::new();
        old.vips
            .iter()
            .filter(has_affinity)
            .for_each(|vip| old_vips.entry(vip.address).or_default().push(vip));
        let mut kept = BTreeMap::new();
        for vip in new.vips.iter().filter(has_affinity) {
            let was = old_vips.get(&vip.address).into_iter().flatten().find(|it| it.overlaps(vip));
            let Some(was) = was else { continue };
            let at_first = rank(vip, &BTreeMap::new());
            let differing =
                rank(vip, &self.of(was)).into_iter().filter(|(address, rank)| at_first[address] != *rank);
            kept.extend(differing.map(|(address, rank)| (BackendId { vip: vip.id(), address }, rank)));
        }
        Self(kept)
    }
}

/// Gives each serving backend the rank that it had, or else the lowest that is free on its host.
fn rank(vip: &Vip, had: &BTreeMap<SocketAddr, u16>) -> BTreeMap<SocketAddr, u16> {
    let mut serving: Vec<_> = vip.backends.iter().filter(|it| it.takes_new_connections()).collect();
    // The heaviest of a host comes first, so that its ports' numbers matter only among equals.
    serving.sort_by_key(|it| (it.address.ip(), Reverse(it.weight), it.address.port()));
    let mut ranks = BTreeMap::new();
    for of_host in serving.chunk_by(|a, b| a.address.ip() == b.address.ip()) {
        let taken: BTreeSet<_> = of_host.iter().filter_map(|it| had.get(&it.address)).collect();
        let mut free = (0..=u16::MAX).filter(|rank| !taken.contains(rank));
        ranks.extend(
            of_host
                .iter()
                .filter_map(|it| Some((it.address, had.get(&it.address).copied().or_else(|| free.next())?))),
        );
    }
    ranks
}
