//! The totals of what each tenant and VIP has sent, received and been refused.
//!
//! An account begins when its owner is added, and ends when that is removed. A tenant is known by its name, so its account
//! follows it to a new number. A VIP that goes to another tenant is a new one.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::TenantId;
use ferry_wire::format::FORMAT_10;
use ferry_wire::table::{Change, Version};
use ferry_wire::traffic::{Account, FormerAccounts, Totals, VipOwners};

use super::{ClusterState, push_bounded};

/// In format 9, so many accounts of removed tenants and VIPs may pile up before they are looked for.
const SPARE_ACCOUNTS: usize = 64;
const KEPT_FORMER_VIPS: usize = 4096;

/// The accounts that there are, and what has become of earlier ones.
pub struct Accounts<'a> {
    open: BTreeSet<Account>,
    numbers: &'a BTreeMap<TenantId, TenantId>,
    ended_in: BTreeMap<Account, Version>,
}

impl Accounts<'_> {
    pub fn is_open(&self, account: Account) -> bool {
        self.open.contains(&account)
    }

    /// Where those counts belong that a node has filed under this account, by this version of the table.
    pub fn current(&self, account: Account, version: Option<Version>) -> Option<Account> {
        let account = match account {
            Account::Tenant(id) => Account::Tenant(self.numbers.get(&id).copied().unwrap_or(id)),
            other => other,
        };
        let has_ended = version.zip(self.ended_in.get(&account)).is_some_and(|(known, &end)| known < end);
        (self.is_open(account) && !has_ended).then_some(account)
    }
}

impl ClusterState {
    pub(in crate::coordinator) fn accounts(&self) -> Accounts<'_> {
        let (config, FormerAccounts { numbers, vips }) = (&self.table.config, &self.former_accounts);
        let tenants = config.tenants.iter().map(|named| named.id).chain([TenantId::DEFAULT]);
        let mut open = BTreeSet::from_iter(tenants.map(Account::Tenant).chain([Account::Other]));
        open.extend(VipOwners::of(config).all().map(|(address, protocol)| Account::Vip(address, protocol)));
        Accounts { open, numbers, ended_in: vips.iter().copied().collect() }
    }

    /// Applies a change to the table, and has the accounts follow their owners.
    pub(super) fn apply_with_accounts(&mut self, change: &Change) {
        let (config, format) = (&self.table.config, self.table.format);
        match change {
            Change::Tenants { .. } if format >= FORMAT_10 => {
                let old = config.tenants.clone();
                self.table.apply(change);
                let (ledger, numbers) = (&mut self.traffic.ledger.0, &mut self.former_accounts.numbers);
                let mut moved = BTreeMap::new();
                for [was, is] in self.table.config.tenants.replaced_since(&old) {
                    let is = is.map(|it| it.id);
                    let Some(was) = was.map(|it| it.id).filter(|&was| Some(was) != is) else { continue };
                    ledger.extend(is.map(Account::Tenant).zip(ledger.get(&Account::Tenant(was)).cloned()));
                    ledger.remove(&Account::Tenant(was));
                    numbers.insert(was, was);
                    moved.insert(was, is);
                }
                numbers.retain(|_, id| moved.get(id).is_none_or(|to| to.inspect(|&to| *id = to).is_some()));
            }
            Change::Configured { config: new } if format >= FORMAT_10 => {
                let lost = VipOwners::of(config).lost_in(new);
                self.table.apply(change);
                for account in lost {
                    self.traffic.ledger.0.remove(&account);
                    push_bounded(
                        &mut self.former_accounts.vips,
                        (account, self.table.version),
                        KEPT_FORMER_VIPS,
                    );
                }
            }
            Change::Finalized { .. } => {
                self.table.apply(change);
                if self.table.format >= FORMAT_10 {
                    let Accounts { open, .. } = self.accounts();
                    self.traffic.ledger.0.retain(|account, _| open.contains(account));
                }
            }
            _ => self.table.apply(change),
        }
    }

    /// The number of a node's last batch outlasts its life, since it may come back and repeat that batch.
    pub(super) fn count_traffic(&mut self, new: &Totals) {
        self.traffic.ledger.add(&new.ledger);
        self.traffic.last_batches.extend(&new.last_batches);
        if self.table.format < FORMAT_10 {
            self.trim_traffic_of_format_9();
        }
    }

    /// As a coordinator of the last release does, which may lead next.
    fn trim_traffic_of_format_9(&mut self) {
        let Self { traffic, table, .. } = self;
        traffic.last_batches.retain(|node, _| table.members.contains_key(node));
        let (tenants, vips) = (table.config.tenants.iter(), table.config.vips.iter());
        if traffic.ledger.0.len()
            > tenants.len() + 2 * (vips.len() + table.retired_vips.len()) + SPARE_ACCOUNTS
        {
            let tenants = BTreeSet::from_iter(tenants.map(|named| named.id).chain([TenantId::DEFAULT]));
            let vips = BTreeSet::from_iter(vips.map(|vip| &vip.address).chain(&table.retired_vips));
            traffic.ledger.0.retain(|account, _| match account {
                Account::Tenant(id) => tenants.contains(id),
                Account::Vip(address, _) => vips.contains(address),
                Account::Other => true,
            });
        }
    }
}
