//! Named tenants' quotas of ports and of new flows, and the counts that are shown for each tenant.
//!
//! Workers share nothing, so each enforces the part of a quota that goes with its slots, or with those that it has of
//! a folded tenant's. The hash spreads a tenant's flows
//! evenly over those, but for chance, and [`allowance`] adds a margin for that.
//!
//! Slots that move from worker to worker would let a tenant fill one margin after another. So once the leader has found it at
//! its quota in the tier as a whole, a worker gives it a port only in place of one that it has given back there.
//!
//! The counts do not move with a slot, and take no memory for each flow. Instead a worker counts its records again about once
//! a second, and in between it follows the flows that open and end, and the slots that come and go.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use ferry_wire::tenant::{Named, Usage};
use ferry_wire::{Network, SlotId, TenantId, Time};
use foldhash::HashMap;

use crate::Discard;
use crate::bitmap::Bitmap;
use crate::record::Flow;

/// An attempt that has waited this long inside the tier is part of a backlog, which leaves faster than it came.
const BACKLOG_FROM: Duration = Duration::from_millis(100);
/// For so many seconds it is remembered how many attempts were admitted in each.
const REMEMBERED_S: i64 = 10;
/// What the leader has said of the tenants' totals holds for this long, which is several of its answers in the largest tier.
const TOTALS_HOLD_FOR: Duration = Duration::from_secs(60);

/// One worker's counts.
#[derive(Clone, Debug, Default)]
pub struct Quotas {
    accounts: HashMap<TenantId, Account>,
    /// The count that is under way has been through the slots below this one.
    pub next_slot: SlotId,
    /// The part of all slots that the worker has.
    part: f64,
    /// Which they are, and how many the tier has, if any tenant is folded.
    slots: (Bitmap, u32),
    at_quota: HashMap<TenantId, AtQuota>,
    totals_hold_until: Time,
    /// The own addresses on which this count has found other tenants' UDP. Whoever finishes the count empties it.
    pub used_by_others: BTreeSet<Ipv4Addr>,
}

/// A tenant that holds all the ports of its quota in the tier as a whole.
#[derive(Clone, Copy, Debug)]
struct AtQuota {
    quota: u32,
    /// The ports that it has since given back at this worker, less those that it has taken.
    given_back: u32,
}

#[derive(Clone, Debug, Default)]
struct Account {
    ports: u32,
    /// Those in the slots that have been counted again.
    recounted: u32,
    /// The percentage of its own addresses' ports that it has in its fullest slot, and the same in the count that is under way.
    fullest_slot: u8,
    fullest_recounted: u8,
    /// Since the last report.
    refused: u32,
    /// When its bucket of attempts is full again.
    full_at: Time,
    /// How long one token took to come back, when that was worked out.
    refill: Duration,
    /// By the second in which they reached the tier.
    admitted: BTreeMap<i64, u32>,
}

impl Quotas {
    /// Says what part of the tier's slots the worker has.
    pub fn note_part(&mut self, part: f64) {
        self.part = part;
    }

    /// Says which of the tier's slots those are. Only folded tenants need that.
    pub fn note_slots(&mut self, slots: impl Iterator<Item = SlotId>, tier_slots: u32) {
        self.slots = (Bitmap::default(), tier_slots);
        slots.for_each(|slot| self.note_slot(slot, true));
    }

    pub(crate) fn note_slot(&mut self, slot: SlotId, is_here: bool) {
        if is_here { self.slots.0.insert(slot.index()) } else { self.slots.0.remove(slot.index()) }
    }

    /// The part of this tenant's slots that the worker has.
    fn part(&self, named: &Named) -> f64 {
        let (here, tier_slots) = (&self.slots.0, self.slots.1);
        let part = named.tenant.home.map_or(self.part, |home| {
            let at_home = home.slots(tier_slots).filter(|it| here.contains(it.index())).count();
            at_home as f64 / f64::from(home.count(tier_slots))
        });
        Some(part).filter(|&part| part > 0.0).unwrap_or(1.0)
    }

    pub(crate) fn has_all_its_ports(&self, named: &Named) -> bool {
        let ports = || self.accounts.get(&named.id).map_or(0, |account| account.ports);
        named.tenant.max_ports.is_some_and(|quota| {
            ports() >= allowance(quota, self.part(named))
                || self.at_quota.get(&named.id).is_some_and(|it| it.quota == quota && it.given_back == 0)
        })
    }

    /// Takes the leader's list of the tenants that are at their quotas, each with that quota.
    pub fn note_totals(&mut self, now: Time, at_quota: &[(TenantId, u32)]) {
        let entry = |&(tenant, quota): &(TenantId, u32)| {
            let known = self.at_quota.get(&tenant).filter(|it| it.quota == quota);
            (tenant, known.copied().unwrap_or(AtQuota { quota, given_back: 0 }))
        };
        self.at_quota = at_quota.iter().map(entry).collect();
        self.totals_hold_until = now + TOTALS_HOLD_FOR;
    }

    /// Counts an attempt to open a flow, and says whether it may go on. Its packet has been in the tier for `age` at least.
    pub(crate) fn admit(
        &mut self,
        named: &Named,
        needs_port: bool,
        now: Time,
        age: Duration,
    ) -> Result<(), Discard> {
        let lacks_port = needs_port && self.has_all_its_ports(named);
        let rate = named.tenant.max_new_flows_per_s.map(|quota| (quota, self.part(named)));
        let account = self.accounts.entry(named.id).or_default();
        if rate.is_some_and(|(quota, part)| !account.take_attempt(quota, part, now, age)) {
            Err(Discard::RateQuota)
        } else if lacks_port {
            Err(Discard::PortQuota)
        } else {
            Ok(())
        }
    }

    /// A new flow has been refused, for whatever reason.
    pub(crate) fn note_refusal(&mut self, from: Network) {
        if let Some(tenant) = from.named_tenant() {
            let account = self.accounts.entry(tenant).or_default();
            account.refused = account.refused.saturating_add(1);
        }
    }

    /// A flow has opened, with 1, or has ended, with -1.
    pub(crate) fn note_port(&mut self, slot: SlotId, flow: &Flow, change: i32) {
        let Some(tenant) = flow.inside().named_tenant().filter(|_| flow.kind.is_nat()) else { return };
        if let Some(at_quota) = self.at_quota.get_mut(&tenant) {
            at_quota.given_back = at_quota.given_back.saturating_add_signed(-change);
        }
        self.note_moved_port(slot, tenant, change);
    }

    /// A flow has moved here, with 1, or has moved away, with -1.
    pub(crate) fn note_moved_port(&mut self, slot: SlotId, tenant: TenantId, change: i32) {
        let account = self.accounts.entry(tenant).or_default();
        account.ports = account.ports.saturating_add_signed(change);
        if slot < self.next_slot {
            account.recounted = account.recounted.saturating_add_signed(change);
        }
    }

    /// Takes the tenant of each port of a slot. The slots come in order.
    pub(crate) fn count(&mut self, slot: SlotId, holders: impl Iterator<Item = TenantId>) {
        debug_assert!(slot >= self.next_slot, "a slot is counted twice");
        holders.for_each(|tenant| self.accounts.entry(tenant).or_default().recounted += 1);
        self.next_slot = SlotId(slot.0 + 1);
    }

    /// Takes the percentage of its own addresses' ports that a tenant has in one slot.
    pub(crate) fn count_own_addresses(&mut self, tenant: TenantId, percent: u8) {
        let account = self.accounts.entry(tenant).or_default();
        account.fullest_recounted = account.fullest_recounted.max(percent);
    }

    /// Puts a count that has been through all slots in force, and begins the next.
    pub fn finish_count(&mut self, now: Time) {
        self.accounts.retain(|_, account| {
            account.ports = std::mem::take(&mut account.recounted);
            account.fullest_slot = std::mem::take(&mut account.fullest_recounted);
            account.admitted.retain(|&at, _| at > second(now, Duration::ZERO) - REMEMBERED_S);
            !account.admitted.is_empty() || account.ports > 0 || account.refused > 0 || account.full_at > now
        });
        self.next_slot = SlotId(0);
        if now >= self.totals_hold_until {
            self.at_quota.clear();
        }
    }

    /// For each tenant that uses addresses of its own, the percentage of their ports that it has in its fullest slot.
    pub fn fullest_slots(&self) -> Vec<(TenantId, u8)> {
        let all = self.accounts.iter().map(|(&tenant, account)| (tenant, account.fullest_slot));
        let mut fullest: Vec<_> = all.filter(|&(_, percent)| percent > 0).collect();
        fullest.sort_unstable();
        fullest
    }

    /// For each tenant that has ports here, or has been refused since the last call.
    pub fn take_report(&mut self) -> Vec<Usage> {
        let usage = |(&tenant, account): (_, &mut Account)| Usage {
            tenant,
            ports: account.ports,
            refused: std::mem::take(&mut account.refused),
        };
        let mut report: Vec<_> = self.accounts.iter_mut().map(usage).collect();
        report.sort_unstable_by_key(|usage| usage.tenant);
        report
    }
}

impl Account {
    /// The backlogs of several switches come in no order, so each of their attempts counts in the second in which it arrived.
    fn take_attempt(&mut self, quota: u32, part: f64, now: Time, age: Duration) -> bool {
        let arrived = second(now, age);
        let fits = if age < BACKLOG_FROM {
            self.take_token(quota, part, now)
        } else {
            self.admitted.get(&arrived).copied().unwrap_or(0) < allowance(quota, part)
        };
        *self.admitted.entry(arrived).or_default() += u32::from(fits);
        fits
    }

    /// From a bucket that holds a second's [`allowance`].
    fn take_token(&mut self, quota: u32, part: f64, now: Time) -> bool {
        let Ok(refill) = Duration::try_from_secs_f64(1.0 / (f64::from(quota) * part)) else { return false };
        let before = std::mem::replace(&mut self.refill, refill);
        if before != refill && self.full_at > now {
            // The tokens that are missing come back at the new rate.
            let missing = (self.full_at - now).div_duration_f64(before).min(allowance(quota, part).into());
            self.full_at = now + refill.mul_f64(missing);
        }
        let full_at = self.full_at.max(now) + refill;
        let has_token = full_at - now <= refill * allowance(quota, part);
        if has_token {
            self.full_at = full_at;
        }
        has_token
    }
}

fn second(now: Time, age: Duration) -> i64 {
    ((now - Time::ZERO).as_secs_f64() - age.as_secs_f64()).floor() as i64
}

/// How much of a quota a worker with this `part` of the slots allows. The margin is three standard deviations of the
/// binomial distribution, and a little more for its skew where the mean is small. A worker that has all slots needs none.
fn allowance(quota: u32, part: f64) -> u32 {
    let mean = f64::from(quota) * part;
    ((mean + (3.0 * mean.sqrt() + 1.0) * (1.0 - part).sqrt()).ceil() as u32).min(quota)
}
