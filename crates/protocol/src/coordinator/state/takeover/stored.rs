//! What the log keeps of the history that this one takes over from.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ferry_wire::SwitchId;
use ferry_wire::log::Predecessor;
use ferry_wire::table::{RoutingTable, Version};
use serde::{Deserialize, Serialize};

/// The status names no more switches than this.
const MOST_NAMED: usize = 16;

/// What the log knows of earlier histories, until this one has dealt out its slots.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Takeover {
    pub from: Predecessor,
    /// Those of its switches that are known not to be running, whoever names them later.
    pub(in crate::coordinator) stopped: BTreeSet<(SwitchId, Option<SocketAddr>)>,
    /// The version of the table that this history was restored from, unless it was founded from a file.
    #[serde(default)]
    pub backup_version: Option<Version>,
    /// Rises with each change, from which the wait begins again.
    pub(in crate::coordinator) revision: u32,
    /// None until the operator has confirmed the configuration. Then it has the version of each survivor's that the leader knew
    /// at the time, by its history. Since format 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed: Option<BTreeMap<u64, Version>>,
}

impl Takeover {
    /// Advice on each switch that is known at several addresses. It can join at only one, and that says nothing about the others.
    pub fn moved_switches(&self, table: &RoutingTable) -> Vec<String> {
        let mut addresses = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, had) in self.switches() {
            let has = table.switch(id).map(|member| member.applicant.address);
            addresses.entry(id).or_default().extend(had.into_iter().chain(has));
        }
        let advice = |(id, all): (_, BTreeSet<SocketAddr>)| {
            let all = Vec::from_iter(all.iter().map(ToString::to_string)).join(" and at ");
            format!(
                "switch {id} has been at {all}, so once it has joined at one address and surely runs at no other, run `ferry forget {id}`"
            )
        };
        addresses.into_iter().filter(|(_, all)| all.len() > 1).take(MOST_NAMED).map(advice).collect()
    }

    /// Those that are not known to have stopped.
    pub fn switches(&self) -> impl Iterator<Item = (SwitchId, Option<SocketAddr>)> {
        self.from.switches.iter().copied().filter(|&(id, had)| {
            let is_it = |&(stopped, at): &(SwitchId, Option<_>)| {
                stopped == id && at.zip(had).is_none_or(|(at, had)| at == had)
            };
            !self.stopped.iter().any(is_it)
        })
    }
}
