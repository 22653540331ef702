//! The leader logs the nodes' [counts by tenant and VIP](ferry_wire::traffic), and keeps a sample of the packets that they discard.
//!
//! It shows only what the log has. A total that fell when the leader changed would look to Prometheus like a counter's restart.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferry_wire::log::Record;
use ferry_wire::message::Order;
use ferry_wire::table::Version;
use ferry_wire::tenant::DEFAULT_NAME;
use ferry_wire::traffic::{Account, AccountStatus, Counts, Recent, Report, Totals, Traffic};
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

/// With its report's version.
type Sample = (Option<Version>, Recent);

#[derive(Default)]
pub struct TrafficLog {
    /// Each node's last report, which includes its earlier ones as far as the log lacks them.
    reported: BTreeMap<Peer, Report>,
    log_at: Time,
    /// By account and reason, oldest first.
    samples: BTreeMap<(Account, String), VecDeque<Sample>>,
}

impl TrafficLog {
    /// For a member's report. Returns the order that tells it what the log already has, if it needs that.
    pub fn handle_report(&mut self, context: &LeaderContext, from: Peer, report: &Report) -> Option<Order> {
        for (account, packet) in &report.samples {
            let kept = self.samples.entry((*account, packet.reason.clone())).or_default();
            kept.drain(..kept.len().saturating_sub(SAMPLES_PER_REASON - 1));
            let recent =
                Recent { unix_us: context.unix_us, node: from.node.to_string(), packet: packet.clone() };
            kept.push_back((report.version, recent));
        }
        if self.samples.len() > MOST_SAMPLED_REASONS {
            let latest = |kept: &VecDeque<Sample>| kept.back().map_or(0, |(_, it)| it.unix_us);
            let mut times = Vec::from_iter(self.samples.values().map(latest));
            let median = *times.select_nth_unstable(MOST_SAMPLED_REASONS / 2).1;
            self.samples.retain(|_, kept| latest(kept) > median);
        }
        self.reported.insert(from, report.clone());
        let logged = *context.cluster.traffic.last_batches.get(&from.node)?;
        (report.batches.first()?.0 <= logged).then_some(Order::TrafficLogged(logged))
    }

    /// A worker that leaves in this write will not repeat its last report, so that goes with it.
    pub fn decide(&mut self, now: Time, cluster: &ClusterState, records: &[Record]) -> Option<Record> {
        let put_off = if cluster.running().is_some() { PUT_OFF_BY_OPERATIONS } else { Duration::ZERO };
        let is_due = now >= self.log_at + put_off
            || records.iter().any(|record| matches!(record, Record::Left { .. }));
        if !is_due || self.reported.is_empty() {
            return None;
        }
        let (mut new, accounts) = (Totals::default(), cluster.accounts());
        // A log of format 9 keeps no number for a node that has gone, so its last report may have been counted already.
        let reported = std::mem::take(&mut self.reported).into_iter();
        for (Peer { node, .. }, Report { batches, version, .. }) in
            reported.filter(|&(from, _)| cluster.table.member(from).is_some())
        {
            for (batch, ledger) in batches.iter().filter(|(batch, _)| !cluster.traffic.includes(node, *batch))
            {
                new.ledger.add_under(ledger, |account| accounts.current(account, version));
                new.last_batches.insert(node, *batch);
            }
        }
        if new.last_batches.is_empty() {
            return None;
        }
        self.log_at = now + LOG_EVERY.max(GAP_PER_ACCOUNT * new.ledger.0.len() as u32);
        Some(Record::Traffic(new))
    }

    pub fn handle_commit(record: &Record, orders: &mut Vec<(NodeId, Order)>) {
        if let Record::Traffic(new) = record {
            orders.extend(new.last_batches.iter().map(|(&node, &batch)| (node, Order::TrafficLogged(batch))));
        }
    }

    /// Every account that has had a packet.
    pub fn all(&self, context: &LeaderContext) -> Traffic {
        let mut accounts = statuses(context, self.rows(context));
        accounts.sort_by_cached_key(|it| (it.tenant.is_none(), it.tenant.clone()));
        Traffic { accounts }
    }

    /// For the page, which has room for a few.
    pub fn busiest(&self, context: &LeaderContext) -> Vec<AccountStatus> {
        statuses(context, busiest(self.rows(context)))
    }

    fn rows<'a>(&'a self, context: &'a LeaderContext) -> Vec<Row<'a>> {
        let since_us = context.unix_us.saturating_sub(SAMPLES_LAST.as_micros() as u64);
        let accounts = context.cluster.accounts();
        let row = |(&account, counts)| {
            let samples =
                self.samples.range((account, String::new())..).take_while(|(it, _)| it.0 == account);
            let shown = samples.flat_map(|(_, kept)| kept).filter(|(version, it)| {
                it.unix_us >= since_us && accounts.current(account, *version).is_some()
            });
            Row { account, counts, recent: shown.map(|(_, it)| it).collect() }
        };
        let ledger = context.cluster.traffic.ledger.0.iter();
        ledger.filter(|&(&account, _)| accounts.is_open(account)).map(row).collect()
    }
}

struct Row<'a> {
    account: Account,
    counts: &'a Counts,
    recent: Vec<&'a Recent>,
}

/// Up to half are those that have lately discarded the most, and the rest have carried the most bytes. So neither kind hides the other.
fn busiest(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_by_cached_key(|it| Reverse((it.recent.len(), it.counts.discarded.values().max())));
    let discarding = rows.iter().take(SHOWN / 2).take_while(|it| !it.recent.is_empty()).count();
    let weight = |it: &Row| Reverse(it.counts.inbound.bytes.saturating_add(it.counts.outbound.bytes));
    rows[discarding..].sort_by_key(weight);
    rows.truncate(SHOWN);
    rows.sort_by_key(weight);
    rows
}

fn statuses(context: &LeaderContext, rows: Vec<Row>) -> Vec<AccountStatus> {
    let named = context.cluster.table.config.tenants.iter().map(|named| (named.id, &*named.name));
    let names = BTreeMap::from_iter(named.chain([(TenantId::DEFAULT, DEFAULT_NAME)]));
    let status = |Row { account, counts, mut recent }: Row| {
        let (tenant, vip) = match account {
            Account::Tenant(id) => (Some(names.get(&id)?.to_string()), None),
            Account::Vip(address, protocol) => (None, Some((address, protocol))),
            Account::Other => (None, None),
        };
        let (vip, protocol) = vip.unzip();
        recent.sort_by_key(|it| Reverse(it.unix_us));
        let recent = recent.into_iter().cloned().collect();
        Some(AccountStatus { tenant, vip, protocol, counts: counts.clone(), recent })
    };
    rows.into_iter().filter_map(status).collect()
}

#[cfg(test)]
mod tests {
    use ferry_wire::packet::Protocol;
    use ferry_wire::traffic::{Discarded, Volume};

    use super::*;

    #[test]
    fn the_page_has_the_heaviest_account_and_the_most_refused_among_many_with_one_discard() {
        let end = "192.0.2.1:1".parse().unwrap();
        let (reason, protocol) = (String::new(), Protocol::Udp);
        let packet = Discarded { reason, refused: true, protocol, source: end, destination: end };
        let sample = Recent { unix_us: 0, node: String::new(), packet };
        let kinds = [(1000, 1); 20].into_iter().chain([(1 << 30, 0), (0, 8)]);
        let all = Vec::from_iter(kinds.map(|(bytes, samples)| {
            (Counts { outbound: Volume { packets: 1, bytes }, ..Counts::default() }, samples)
        }));
        let rows = all.iter().zip(0..).map(|((counts, samples), id)| Row {
            account: Account::Tenant(TenantId(id)),
            counts,
            recent: vec![&sample; *samples],
        });
        let shown = busiest(rows.collect());
        let [heavy, refused] = [20, 21].map(|id| Account::Tenant(TenantId(id)));
        assert_eq!((shown.len(), shown[0].account, shown[SHOWN - 1].account), (SHOWN, heavy, refused));
    }
}
