//! What a worker needs in order to watch the VIPs: counts of their connections, and a source for each health check.

use std::collections::BTreeMap;
use std::mem::take;
use std::net::{Ipv4Addr, SocketAddrV4};

use ferry_wire::SlotId;
use ferry_wire::config::{BackendId, FIRST_PORT, VipId, VipNews};
use rand_chacha::rand_core::Rng;

use crate::hash::scale;
use crate::record::{Flow, Key, Way};
use crate::{Context, Discard};

const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

/// Since they were last taken.
#[derive(Clone, Debug, Default)]
pub struct VipCounts {
    opened: BTreeMap<BackendId, u64>,
    refused: BTreeMap<VipId, u64>,
}

impl VipCounts {
    /// None if there is nothing to report.
    pub fn take(&mut self) -> Option<VipNews> {
        let Self { opened, refused } = take(self);
        (!opened.is_empty() || !refused.is_empty())
            .then(|| VipNews::Counted { opened: Vec::from_iter(opened), refused: Vec::from_iter(refused) })
    }
}

impl Context {
    pub(crate) fn count_balanced(&mut self, flow: &Flow) {
        if let Some(service) = self.policy.vips.get(flow.server(), flow.kind) {
            *self
                .vip_counts
                .opened
                .entry(BackendId { vip: service.id, address: flow.mapping() })
                .or_default() += 1;
        }
    }

    /// Counts a packet against its VIP if the tier is to blame, and not if it is a stray.
    pub(crate) fn count_refusal(&mut self, key: &Key, reason: Discard) {
        use Discard::{BackendClash, BackendRetired, NoBackend, Quarantine, TableFull, VipFull};
        if key.way == Way::ToVip
            && matches!(reason, NoBackend | VipFull | TableFull | BackendClash | BackendRetired | Quarantine)
            && let Some(service) = self.policy.vips.get(key.tuple.destination, key.kind)
        {
            *self.vip_counts.refused.entry(service.id).or_default() += 1;
        }
    }

    /// A random port of a VIP's address whose answers are steered to a slot that `is_served`, with that slot and an initial
    /// sequence number. It is no port of the pool, from which a tenant could be calling the same backend.
    pub fn health_check_source(
        &mut self,
        vip: Ipv4Addr,
        is_served: impl Fn(SlotId) -> bool,
    ) -> Option<(SocketAddrV4, SlotId, u32)> {
        let last = if self.policy.pool.has_address(vip) { FIRST_PORT - 1 } else { u16::MAX };
        let start = last - scale(self.random.next_u64(), (last - FIRST_UNPRIVILEGED_PORT).into()) as u16;
        let sequence = self.random.next_u32();
        (start..=last).chain(FIRST_UNPRIVILEGED_PORT..start).find_map(|port| {
            let source = SocketAddrV4::new(vip, port);
            let slot = self.policy.slot_of_client(source);
            is_served(slot).then_some((source, slot, sequence))
        })
    }
}
