//! What a worker needs in order to watch the VIPs: counts of their connections, and a source for each health check.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ferry_wire::config::{BackendId, FIRST_PORT, ServicePort, VipId, VipNews};
use ferry_wire::{Network, SlotId};
use foldhash::HashMap;
use rand_chacha::rand_core::Rng;

use crate::hash::scale;
use crate::key::{Key, Way};
use crate::reply::{NetworkRates, TokenBucket};
use crate::{Context, Discard};

const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

#[derive(Clone, Debug, Default)]
pub struct VipCounts {
    pub(crate) room: VipRoom,
    /// For the answers to each VIP's refusals. Those that are full again are dropped.
    pub(crate) answers: HashMap<SocketAddr, TokenBucket>,
    /// For what a successor answers beyond what it could owe.
    pub(crate) answers_by_network: NetworkRates,
    /// For the errors about packets that are too big for their backend's route.
    pub(crate) too_big_by_network: NetworkRates,
    /// These are since they were last taken.
    opened: Opened,
    refused: BTreeMap<VipId, u64>,
    /// For [`VipNews::DrainingPorts`]. Whoever reports them empties it.
    pub draining: BTreeSet<ServicePort>,
}

/// What a worker knows of the VIPs that are near their [limits](crate::Slot::count_vips) in all its slots together.
#[derive(Clone, Debug, Default)]
pub(crate) struct VipRoom {
    pub of_worker: u64,
    /// That, divided among its slots. None while VIPs have no default share.
    pub per_slot: Option<u64>,
    /// How many more flows each may open. None until it has been counted.
    pub left: HashMap<VipId, Option<u64>>,
    /// The same VIPs, in the order in which they are counted.
    pub turns: VecDeque<VipId>,
}

/// How many connections each backend has been given.
#[derive(Clone, Debug, Default)]
struct Opened {
    /// One for each of `backends`, which are those of the latest policy to open any.
    counts: Vec<u64>,
    backends: Arc<[BackendId]>,
    /// Under earlier policies.
    earlier: BTreeMap<BackendId, u64>,
}

impl Opened {
    fn move_to_earlier(&mut self) {
        for (count, &backend) in self.counts.iter_mut().zip(&*self.backends).filter(|(count, _)| **count > 0)
        {
            *self.earlier.entry(backend).or_default() += take(count);
        }
    }
}

impl VipCounts {
    /// None if there is nothing to report.
    pub fn take(&mut self) -> Option<VipNews> {
        self.opened.move_to_earlier();
        let (opened, refused) = (take(&mut self.opened.earlier), take(&mut self.refused));
        (!opened.is_empty() || !refused.is_empty())
            .then(|| VipNews::Counted { opened: Vec::from_iter(opened), refused: Vec::from_iter(refused) })
    }
}

impl Context {
    /// For the backend with this [number](crate::balance::Candidate::number).
    pub(crate) fn count_balanced(&mut self, number: u32) {
        let (opened, backends) = (&mut self.vip_counts.opened, &self.policy.vips.backends);
        if !Arc::ptr_eq(&opened.backends, backends) {
            opened.move_to_earlier();
            (opened.counts, opened.backends) = (vec![0; backends.len()], Arc::clone(backends));
        }
        opened.counts[number as usize] += 1;
    }

    /// Counts a packet against its VIP if the tier is to blame, and not if it is a stray.
    pub(crate) fn count_refusal(&mut self, key: &Key, destination: SocketAddr, reason: Discard) {
        use Discard::{BackendClash, BackendRetired, NoBackend, Quarantine, TableFull, VipFull};
        if key.way == Way::ToVip
            && matches!(reason, NoBackend | VipFull | TableFull | BackendClash | BackendRetired | Quarantine)
            && let Some(service) = self.policy.vips.get(destination, key.kind)
        {
            *self.vip_counts.refused.entry(service.id).or_default() += 1;
        }
    }

    /// A random port of a VIP's address whose answers are steered to a slot that `is_served`, with that slot and an initial
    /// sequence number. It is no port of the pool, from which a tenant could be calling the same backend.
    pub fn health_check_source(
        &mut self,
        vip: IpAddr,
        backends: Network,
        is_served: impl Fn(SlotId) -> bool,
    ) -> Option<(SocketAddr, SlotId, u32)> {
        let home = self.policy.home_of(backends);
        home.is_none_or(|it| it.slots(self.policy.slots()).any(&is_served)).then_some(())?;
        let last = if self.policy.is_in_pool(vip) { FIRST_PORT - 1 } else { u16::MAX };
        let start = last - scale(self.random.next_u64(), (last - FIRST_UNPRIVILEGED_PORT).into()) as u16;
        let sequence = self.random.next_u32();
        (start..=last).chain(FIRST_UNPRIVILEGED_PORT..start).find_map(|port| {
            let source = SocketAddr::new(vip, port);
            let slot = self.policy.slot_of_client(source, home);
            is_served(slot).then_some((source, slot, sequence))
        })
    }
}
