//! The leader logs the nodes' [counts by tenant and VIP](ferry_wire::traffic), and keeps a sample of the packets that they discard.
//!
//! It shows only what the log has. A total that fell when the leader changed would look to Prometheus like a counter's restart.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferry_wire::log::Record;
use ferry_wire::message::Order;
use ferry_wire::tenant::DEFAULT_NAME;
use ferry_wire::traffic::{Account, AccountStatus, BatchId, Ledger, Recent, Report, Totals, Traffic};
use ferry_wire::{NodeId, Peer, TenantId, Time};

use super::context::LeaderContext;
use crate::coordinator::state::ClusterState;

/// How many accounts the page shows.
const SHOWN: usize = 10;
const LOG_EVERY: Duration = Duration::from_millis(500);
/// The leader has one write out at a time, so a grant or a flip could wait behind one that has only counts.
const PUT_OFF_BY_OPERATIONS: Duration = Duration::from_secs(4);
/// Each account in a record puts off the next by this much.
const GAP_PER_ACCOUNT: Duration = Duration::from_micros(500);
/// For each account.
const SAMPLES_PER_REASON: usize = 8;
const MOST_SAMPLED_REASONS: usize = 4096;
const SAMPLES_LAST: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct TrafficLog {
    /// Each node's last report, which includes its earlier ones as far as the log lacks them.
    reported: BTreeMap<Peer, Vec<(BatchId, Ledger)>>,
    log_at: Time,
    /// By account and reason, oldest first.
    samples: BTreeMap<(Account, String), VecDeque<Recent>>,
}

impl TrafficLog {
    /// For a member's report. Returns the order that tells it what the log already has, if it needs that.
    pub fn handle_report(&mut self, context: &LeaderContext, from: Peer, report: &Report) -> Option<Order> {
        for (account, packet) in &report.samples {
            let kept = self.samples.entry((*account, packet.reason.clone())).or_default();
            kept.drain(..kept.len().saturating_sub(SAMPLES_PER_REASON - 1));
            kept.push_back(Recent {
                unix_us: context.unix_us,
                node: from.node.to_string(),
                packet: packet.clone(),
            });
        }
        if self.samples.len() > MOST_SAMPLED_REASONS {
            let latest = |kept: &VecDeque<Recent>| kept.back().map_or(0, |it| it.unix_us);
            let mut times = Vec::from_iter(self.samples.values().map(latest));
            let median = *times.select_nth_unstable(MOST_SAMPLED_REASONS / 2).1;
            self.samples.retain(|_, kept| latest(kept) > median);
        }
        self.reported.insert(from, report.batches.clone());
        let logged = *context.cluster.traffic.last_batches.get(&from.node)?;
        (report.batches.first()?.0 <= logged).then_some(Order::TrafficLogged(logged))
    }

    /// A worker that leaves in this write will not repeat its last report, so that goes with it.
    pub fn decide(&mut self, now: Time, cluster: &ClusterState, records: &mut Vec<Record>) {
        let put_off = if cluster.running().is_some() { PUT_OFF_BY_OPERATIONS } else { Duration::ZERO };
        let is_due = now >= self.log_at + put_off
            || records.iter().any(|record| matches!(record, Record::Left { .. }));
        if !is_due || self.reported.is_empty() {
            return;
        }
        let mut new = Totals::default();
        // The log keeps no number for a node that has gone, so its last report may have been counted already.
        let reported = std::mem::take(&mut self.reported).into_iter();
        for (Peer { node, .. }, batches) in reported.filter(|&(from, _)| cluster.table.member(from).is_some())
        {
            for (batch, ledger) in batches.iter().filter(|(batch, _)| !cluster.traffic.includes(node, *batch))
            {
                new.ledger.add(ledger);
                new.last_batches.insert(node, *batch);
            }
        }
        if !new.last_batches.is_empty() {
            self.log_at = now + LOG_EVERY.max(GAP_PER_ACCOUNT * new.ledger.0.len() as u32);
            records.push(Record::Traffic(new));
        }
    }

    pub fn handle_commit(record: &Record, orders: &mut Vec<(NodeId, Order)>) {
        if let Record::Traffic(new) = record {
            orders.extend(new.last_batches.iter().map(|(&node, &batch)| (node, Order::TrafficLogged(batch))));
        }
    }

    /// Every account that has had a packet, but those of removed tenants.
    pub fn all(&self, context: &LeaderContext) -> Traffic {
        let mut accounts = self.statuses(context, context.cluster.traffic.ledger.0.keys().copied());
        accounts.sort_by_cached_key(|it| (it.tenant.is_none(), it.tenant.clone()));
        Traffic { accounts }
    }

    /// A few of those whose packets were lately discarded, and then of those that have carried the most bytes.
    pub fn busiest(&self, context: &LeaderContext) -> Vec<AccountStatus> {
        let mut accounts = Vec::from_iter(&context.cluster.traffic.ledger.0);
        accounts.sort_by_cached_key(|&(&account, counts)| {
            let is_discarding = self.recent(context, account).next().is_some();
            Reverse((is_discarding, counts.inbound.bytes.saturating_add(counts.outbound.bytes)))
        });
        self.statuses(context, accounts.into_iter().take(SHOWN).map(|(&account, _)| account))
    }

    fn recent(&self, context: &LeaderContext, account: Account) -> impl Iterator<Item = &Recent> {
        let since_us = context.unix_us.saturating_sub(SAMPLES_LAST.as_micros() as u64);
        let of_account =
            self.samples.range((account, String::new())..).take_while(move |(it, _)| it.0 == account);
        of_account.flat_map(|(_, kept)| kept).filter(move |it| it.unix_us >= since_us)
    }

    fn statuses(
        &self,
        context: &LeaderContext,
        accounts: impl Iterator<Item = Account>,
    ) -> Vec<AccountStatus> {
        let named = context.cluster.table.config.tenants.iter().map(|named| (named.id, &*named.name));
        let names = BTreeMap::from_iter(named.chain([(TenantId::DEFAULT, DEFAULT_NAME)]));
        let status = |account| {
            let (tenant, vip) = match account {
                Account::Tenant(id) => (Some(names.get(&id)?.to_string()), None),
                Account::Vip(address, protocol) => (None, Some((address, protocol))),
                Account::Other => (None, None),
            };
            let (vip, protocol) = vip.unzip();
            let mut recent = Vec::from_iter(self.recent(context, account).cloned());
            recent.sort_by_key(|it| Reverse(it.unix_us));
            let counts = context.cluster.traffic.ledger.0.get(&account)?.clone();
            Some(AccountStatus { tenant, vip, protocol, counts, recent })
        };
        accounts.filter_map(status).collect()
    }
}
