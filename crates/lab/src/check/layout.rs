//! What `docs/design/` says about where a flow belongs, worked out afresh.

use std::collections::{HashMap, HashSet};
use std::net::{Ipv4Addr, SocketAddrV4};

use ferry_wire::config::{FIRST_PORT, PORTS_PER_ADDRESS};
use ferry_wire::{Config, SlotId};
use siphasher::sip::SipHasher13;

use super::{Service, Tuple};
use crate::traffic::addresses;

/// One part of the traffic: the flows for whose slots the tier picks next hop `index` of `count`. So all of a
/// flow's packets return to the shard that sent them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardId {
    pub index: u32,
    pub count: u32,
}

impl ShardId {
    /// How many of `total` things fall to this shard when they are dealt out in turn.
    pub fn dealt(self, total: u64) -> u64 {
        (total + u64::from(self.count - 1 - self.index)) / u64::from(self.count)
    }

    pub fn slot(self, local: LocalSlot) -> SlotId {
        let round = u32::from(local.0);
        SlotId(
            round * self.count + (self.index + self.count - first_of_round(round, self.count)) % self.count,
        )
    }

    /// The shard of a slot, among so many.
    #[inline]
    pub fn of(slot: SlotId, count: u32) -> Self {
        Self { index: (slot.0 + first_of_round(slot.0 / count, count)) % count, count }
    }
}

/// Slots are dealt to next hops in rounds, each of which begins at a hashed one.
#[inline]
fn first_of_round(round: u32, count: u32) -> u32 {
    let mixed = round.wrapping_mul(0x9E37_79B1);
    ((u64::from((mixed ^ mixed >> 15).wrapping_mul(0x7FF7_54B1)) * u64::from(count)) >> 32) as u32
}

/// A slot's position among those of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalSlot(pub u16);

pub struct Layout {
    pub shard: ShardId,
    slots: u32,
    /// How many tenants have names, and the VNI that they share.
    named_tenants: (u32, u32),
    hasher: SipHasher13,
    /// Each public address's position in the pool.
    pool: HashMap<Ipv4Addr, u64, foldhash::fast::FixedState>,
    /// Every backend that each VIP has ever had: a late table may still pick one that was removed.
    backends: HashSet<(SocketAddrV4, SocketAddrV4), foldhash::fast::FixedState>,
}

impl Layout {
    pub fn new(config: &Config, shard: ShardId) -> Self {
        let hasher = SipHasher13::new_with_keys(config.hash_key[0], config.hash_key[1]);
        let (pool, backends) = Default::default();
        let named_tenants = (config.tenants.iter().len() as u32, config.edge.tenants_vni);
        let mut layout = Self { shard, slots: config.slots, named_tenants, hasher, pool, backends };
        layout.extend(config);
        layout
    }

    pub fn extend(&mut self, config: &Config) {
        self.pool.extend(config.public.iter().map(|public| public.address).zip(0..));
        for vip in &config.vips {
            self.backends.extend(
                vip.backends
                    .iter()
                    .map(|backend| (addresses::ipv4(vip.address), addresses::ipv4(backend.address))),
            );
        }
    }

    pub fn local_slots(&self) -> usize {
        let rounds = self.slots / self.shard.count;
        rounds as usize + usize::from(self.shard.slot(LocalSlot(rounds as u16)).0 < self.slots)
    }

    /// None if the flow is another shard's.
    #[inline]
    pub fn local_slot(&self, tuple: &Tuple) -> Option<LocalSlot> {
        let slot = self.slot(tuple);
        (ShardId::of(slot, self.shard.count) == self.shard)
            .then(|| LocalSlot((slot.0 / self.shard.count) as u16))
    }

    #[inline]
    pub fn slot(&self, tuple: &Tuple) -> SlotId {
        let ((tenants, vni), mut fields) = (self.named_tenants, [0; 17]);
        fields[0] = tuple.protocol as u8;
        fields[1..7].copy_from_slice(&end_bytes(tuple.client));
        fields[7..13].copy_from_slice(&end_bytes(tuple.remote));
        let hash = match tuple.service {
            Service::Nat if addresses::is_of_named_tenant(*tuple.client.ip(), tenants) => {
                fields[13..].copy_from_slice(&vni.to_be_bytes());
                self.hasher.hash(&fields)
            }
            Service::Nat => self.hasher.hash(&fields[..13]),
            Service::Balancer => self.hasher.hash(&fields[1..7]),
        };
        SlotId(((u128::from(hash) * u128::from(self.slots)) >> 64) as u32)
    }

    /// The one slot that may hand out this address and port. None if they are not of the pool.
    pub fn slot_of_port(&self, public: SocketAddrV4) -> Option<SlotId> {
        let port = u64::from(public.port().checked_sub(FIRST_PORT)?);
        let number = self.pool.get(public.ip())? * u64::from(PORTS_PER_ADDRESS) + port;
        Some(SlotId((number % u64::from(self.slots)) as u32))
    }

    pub fn is_backend(&self, vip: SocketAddrV4, backend: SocketAddrV4) -> bool {
        self.backends.contains(&(vip, backend))
    }
}

fn end_bytes(end: SocketAddrV4) -> [u8; 6] {
    let ([a, b, c, d], [high, low]) = (end.ip().octets(), end.port().to_be_bytes());
    [a, b, c, d, high, low]
}
