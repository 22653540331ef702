//! Home slots: the few slots that have all of a *folded* tenant's flows, and all the ports of its own addresses.
//!
//! Spread over 16,384 slots, an address has four ports in each, and some slot runs out when the tenant has used a twentieth of
//! them. On 16 slots it has 4,000 in each. A port still belongs to one slot, so moves and failovers are as for any other.
//!
//! A live flow must never change its slot. So an address gets its home as it joins the pool, and keeps it for good. A tenant has
//! that of its addresses, and no change may give it another.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use super::Tenant;
use crate::config::VipId;
use crate::format::FORMAT_9;
use crate::validate::{Checked, require};
use crate::{Config, ConfigError, SlotId};

/// Each then has 4,000 of the tenant's ports, and the first runs out when 97% of all are in use.
const HOME_SLOTS_PER_ADDRESS: u32 = 16;
/// With no more slots than this for each of its addresses, a tenant gets three quarters of its ports without being folded.
const FOLDS_ABOVE_SLOTS_PER_ADDRESS: u32 = 512;
pub(super) const MAX_HOME_SLOTS: u32 = 1024;

/// Some of a tier's slots. They lie far apart, so that workers get about as many each, whether slots are dealt in turn or in runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    first: u32,
    count: u32,
}

impl Home {
    /// For a tenant whose first address has this position in the pool. The golden ratio puts successive ones far apart.
    fn new(position: usize, count: u32, tier_slots: u32) -> Self {
        let fraction = u64::from((position as u32).wrapping_mul(0x9E37_79B9));
        Self { first: ((fraction * u64::from(tier_slots / count)) >> 32) as u32, count }
    }

    /// How many slots it has.
    #[inline]
    pub fn count(self, tier_slots: u32) -> u32 {
        self.count.min(tier_slots).max(1)
    }

    /// The one that takes the place of a slot, or has a port, with this number. The tier is cut into equal stretches, and each has one.
    #[inline]
    pub fn slot(self, number: u32, tier_slots: u32) -> SlotId {
        let count = self.count(tier_slots);
        let (index, stretch) = (number % count, (tier_slots / count).max(1));
        SlotId(index * stretch + self.first.wrapping_add(index) % stretch)
    }

    pub fn slots(self, tier_slots: u32) -> impl Iterator<Item = SlotId> {
        (0..self.count(tier_slots)).map(move |index| self.slot(index, tier_slots))
    }

    /// Which of its slots this is, if any.
    pub fn index_of(self, slot: SlotId, tier_slots: u32) -> Option<u32> {
        let index = slot.0 / (tier_slots / self.count(tier_slots)).max(1);
        (self.slot(index, tier_slots) == slot).then_some(index)
    }
}

/// The home of each VIP that leads to a folded tenant, for one protocol at a time.
pub type VipHomes = BTreeMap<VipId, Home>;

impl Tenant {
    /// As an operator gives it and is shown it: without its home.
    pub fn settings(&self) -> Cow<'_, Self> {
        match self.home {
            Some(_) => Cow::Owned(Self { home: None, ..self.clone() }),
            None => Cow::Borrowed(self),
        }
    }

    /// Whether it keeps its number and its flows, if it was `old` under the same name. Only a survivor's configuration can
    /// bring another home.
    pub fn continues(&self, old: &Self) -> bool {
        (self.vni, self.home) == (old.vni, old.home)
    }

    /// How many home slots it would get if it and its addresses were new.
    pub fn home_slots_if_new(&self, tier_slots: u32) -> u32 {
        let addresses = self.public.len() as u32;
        let is_needed = tier_slots > addresses * FOLDS_ABOVE_SLOTS_PER_ADDRESS;
        let usual = if is_needed { MAX_HOME_SLOTS.min(addresses * HOME_SLOTS_PER_ADDRESS) } else { 0 };
        self.home_slots.unwrap_or(usual).min(tier_slots)
    }

    /// `homes` are those of its addresses that are in the pool already.
    fn choose_home(
        &self,
        homes: &BTreeSet<Option<Home>>,
        was: Option<&Self>,
        new_home: impl Fn(u32) -> Option<Home>,
        tier_slots: u32,
    ) -> Result<Option<Home>, ConfigError> {
        let fix = "has addresses whose ports lie in different slots; add only addresses that are new to the pool, \
                   or replace all that it has";
        require(homes.len() <= 1, "public", fix)?;
        let home = match (homes.first(), was) {
            (Some(&home), _) => home,
            _ if self.public.is_empty() => None,
            (None, Some(was)) => was.home,
            (None, None) => Some(self.home_slots_if_new(tier_slots)).filter(|&it| it > 0).and_then(new_home),
        };
        let fix = "would put the tenant's flows in other slots; keep one of its addresses or give it one that is new to \
                   the pool, or else remove the tenant, which ends its flows, and add it again";
        require(was.is_none_or(|was| was.home == home), "public", fix)?;
        let count = home.map_or(0, |it| it.count);
        let fix = format!(
            "can be chosen only for a new tenant whose addresses are new to the pool; leave it out, or give {count}"
        );
        require(self.home_slots.is_none_or(|it| it.min(tier_slots) == count), "home_slots", fix)
            .map(|()| home)
    }
}

impl Config {
    /// Gives the tenants and the addresses of a configuration that is asked for their homes. `old` is the one that it replaces, in a
    /// tier of this `format`.
    pub fn settle_homes(&mut self, old: Option<&Self>, format: u8) -> Checked {
        let (old_pool, old_tenants) = old.map(|it| (&it.public[..], it.tenants.clone())).unwrap_or_default();
        let mut homes = BTreeMap::from_iter(old_pool.iter().map(|it| (it.address, it.home)));
        let mut changes = self.tenants.changes_since(&old_tenants);
        for (name, tenant) in changes.iter_mut().filter_map(|(name, it)| Some((name, it.as_mut()?))) {
            let known = BTreeSet::from_iter(tenant.public.iter().filter_map(|it| homes.get(it).copied()));
            let was = old_tenants.get(name).map(|it| &it.tenant).filter(|it| it.vni == tenant.vni);
            let new_home = |count| {
                let position =
                    self.public.iter().position(|it| tenant.public.first() == Some(&it.address))?;
                (format >= FORMAT_9).then(|| Home::new(position, count, self.slots))
            };
            let home = tenant.choose_home(&known, was, new_home, self.slots);
            tenant.home = home.map_err(|error| error.inside(format!("tenants.{name}")))?;
            homes.extend(tenant.public.iter().map(|&address| (address, tenant.home)));
        }
        self.tenants.set_homes(&changes);
        self.public.iter_mut().for_each(|it| it.home = homes.get(&it.address).copied().flatten());
        self.check_none_is_shared()
    }

    /// Only its home slots could use such an address.
    fn check_none_is_shared(&self) -> Checked {
        let folded = self.public.iter().filter(|it| it.home.is_some() && !it.retired);
        let mut folded = BTreeSet::<Ipv4Addr>::from_iter(folded.map(|it| it.address));
        self.tenants.iter().flat_map(|it| &it.tenant.public).for_each(|own| _ = folded.remove(own));
        folded.first().map_or(Ok(()), |address| {
            let fix = format!("{address} has its ports in a few home slots, and cannot be shared; list it in `retired`, or give it to a tenant");
            Err(ConfigError::new("public", fix))
        })
    }

    /// Brings `homes` up to date for the VIPs that are listed. One whose tenant has just been removed stays as it was.
    pub fn note_vip_homes(&self, homes: &mut VipHomes) {
        for vip in self.vips.iter().filter(|vip| self.tenant_of(vip).is_some()) {
            let home = vip.tenant.as_ref().and_then(|name| self.tenants.get(name)?.tenant.home);
            for id in vip.protocol.singles().map(|protocol| VipId { protocol, ..vip.id() }) {
                _ = match home {
                    Some(home) => homes.insert(id, home),
                    None => homes.remove(&id),
                };
            }
        }
    }
}
