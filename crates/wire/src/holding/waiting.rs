//! A change that was logged at the time of a backup, and still waited for a switch.
//!
//! The backup has the change, and the nodes' tables have only what was in force meanwhile. So a survivor's table may be later
//! than the backup, and yet have earlier holders.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::withhold::next_owner_of_address;
use super::{Holder, Holdings, Resource, mark};
use crate::Config;
use crate::removal::Removal;
use crate::table::{RoutingTable, Version};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WaitingChange {
    /// Those of the backup's table.
    pub(super) history: u64,
    pub(super) version: Version,
    /// A digest of each route that the switches were being told of.
    announced: BTreeSet<u64>,
    /// Each resource that the change concerns, with the holder that it had meanwhile.
    interim: Vec<(Resource, Option<Holder>)>,
}

impl WaitingChange {
    pub fn new(table: &RoutingTable, wanted: &Config) -> Self {
        let (before, after) = (table.holdings_in_force(wanted), wanted.holdings());
        let changed = before.keys().chain(after.keys()).filter(|it| before.get(it) != after.get(it));
        Self {
            history: table.identity.history,
            version: table.version,
            announced: table.announced.iter().map(mark).collect(),
            interim: BTreeSet::from_iter(changed)
                .into_iter()
                .map(|it| (*it, before.get(it).cloned()))
                .collect(),
        }
    }

    /// Makes the change in a survivor's `holdings`, wherever that has yet to see it.
    ///
    /// A change that came into force and was undone leaves the same holders, but the table says that its wait has ended. One of
    /// format 7 does not, nor one in which another change has taken over the wait. Then the signs are that its routes are no
    /// longer announced, and that the table lists the removal of any hosts that it gave out.
    pub(super) fn finish(&self, holdings: &mut Holdings, survivor: &RoutingTable, backup: &Config) {
        let is_announced = self.announced.is_empty()
            || survivor.announced.iter().any(|it| self.announced.contains(&mark(it)));
        let still_waits = survivor.rollout_ended <= self.version && is_announced;
        if self.interim.is_empty() || survivor.identity.history != self.history || !still_waits {
            return;
        }
        let later = survivor.removals.iter().filter(|&&(version, _)| version > self.version);
        let removed = Vec::from_iter(later.filter_map(|(_, removal)| match *removal {
            Removal::Hosts { side, prefix } => Some((backup.edge.vni(side), prefix)),
            _ => None,
        }));
        let is_removed = |resource: &Resource| {
            let Resource::Hosts { vni, prefix } = resource else { return false };
            removed.iter().any(|(of, lost)| of == vni && (lost.contains(prefix) || prefix.contains(lost)))
        };
        let wanted = backup.holdings();
        for (resource, interim) in self.interim.iter().filter(|(it, _)| !is_removed(it)) {
            if next_owner_of_address(resource, &wanted, holdings).is_some() {
                continue;
            }
            let (was, is, next) = (interim.as_ref(), holdings.get(resource), wanted.get(resource));
            // A VIP may lose some of its old backends while it waits for the new ones.
            let was_like = |other: Option<&Holder>| was.zip(other).is_some_and(|(was, other)| was.is(other));
            if is == was || was_like(is) && !was_like(next) {
                holdings.remove(resource);
                holdings.extend(next.map(|next| (*resource, next.clone())));
            }
        }
    }
}
