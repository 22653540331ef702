//! A node's counts by tenant and VIP, from when a packet is counted until [the log has them](ferry_wire::traffic).

mod kept;

use std::net::SocketAddr;
use std::time::Duration;

use ferry_flows::{Charge, Meter, Owners, Policy, ends_of};
use ferry_wire::format::FORMAT_10;
use ferry_wire::message::News;
use ferry_wire::packet::Protocol;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::tenant::Tenants;
use ferry_wire::traffic::{Account, BatchId, Discarded, Ledger, Report, VipOwners};
use ferry_wire::{Identity, Incarnation, Network, TenantId, Time};
use foldhash::HashMap;

pub use self::kept::KeptCounts;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// Each account in a report puts off the next by this much, so the leader hears of a thousand a second from a node.
const GAP_PER_ACCOUNT: Duration = Duration::from_millis(1);
/// In one report. A flood therefore leaves room for the samples of others.
const SAMPLES_PER_REASON: u64 = 4;
const MOST_SAMPLES: usize = 256;

#[derive(Default)]
pub struct Accounting {
    /// What its counts are filed under.
    followed: Option<Followed>,
    vips: VipOwners,
    meter: Meter,
    /// What is in no batch yet.
    pub open: Ledger,
    discards: HashMap<(Owners, &'static str), u64>,
    samples: Vec<(Account, Discarded)>,
    unlogged: Vec<(BatchId, Ledger)>,
    number: u64,
    report_at: Time,
    /// Whether its host can keep a copy of what the log lacks,
    can_keep: bool,
    /// whether it has one,
    is_kept: bool,
    /// and what must become of that before the next report is sent.
    pub to_keep: Option<Option<KeptCounts>>,
}

/// As of the last table that a node has followed.
struct Followed {
    identity: Identity,
    life: Incarnation,
    format: u8,
    configured: Version,
    tenants: Tenants,
    /// In place of those, if it was an earlier process that followed this table.
    names: Vec<(TenantId, String)>,
}

impl Followed {
    fn names(&self) -> impl Iterator<Item = (TenantId, &str)> {
        let earlier = self.names.iter().map(|(id, name)| (*id, &**name));
        self.tenants.iter().map(|named| (named.id, &*named.name)).chain(earlier)
    }
}

impl Accounting {
    /// Bills packets that the host has taken.
    #[inline]
    pub fn handle_sent(&mut self, charges: &[Charge]) {
        self.meter.count(charges);
    }

    /// Notes translated packets that were dropped while they waited to leave.
    #[cold]
    pub fn handle_unsent(&mut self, charges: &[Charge], reason: &'static str) {
        for &charge in charges {
            self.discard_of(self.meter.owners_of(charge), None, reason, false);
        }
    }

    /// Like [`Self::discard`], for a packet that has been translated.
    #[cold]
    pub fn discard_translated(&mut self, charge: Charge, packet: &[u8], reason: &'static str, refused: bool) {
        self.discard_of(self.meter.owners_of(charge), ends_of(packet), reason, refused);
    }

    /// Notes a packet that came from this network, and goes no further. If it was `refused`, its sender has been told.
    #[cold]
    pub fn discard(
        &mut self,
        policy: &Policy,
        from: Network,
        packet: &[u8],
        reason: &'static str,
        refused: bool,
    ) {
        let ends = ends_of(packet);
        let owners = ends.map_or(Owners::new(Some(from), None), |(protocol, _, destination)| {
            policy.owners_of(from, protocol, destination)
        });
        self.discard_of(owners, ends, reason, refused);
    }

    /// The same for many packets, of which it keeps no sample.
    pub fn add_discards(&mut self, owners: Owners, reason: &'static str, packets: u64) {
        *self.discards.entry((owners, reason)).or_default() += packets;
    }

    /// The same for a packet that is known by its protocol, source and destination.
    pub fn discard_of(
        &mut self,
        owners: Owners,
        ends: Option<(Protocol, SocketAddr, SocketAddr)>,
        reason: &'static str,
        refused: bool,
    ) {
        let count = self.discards.entry((owners, reason)).or_default();
        *count += 1;
        if let Some((protocol, source, destination)) = ends
            && *count <= SAMPLES_PER_REASON
            && self.samples.len() < MOST_SAMPLES
        {
            let sample = Discarded { reason: reason.into(), refused, protocol, source, destination };
            self.samples.extend(owners.accounts().map(|account| (account, sample.clone())));
        }
    }

    /// Files what it has counted so far under the accounts of this table. Call it before any packet is counted by that.
    pub fn follow(&mut self, life: Incarnation, table: &RoutingTable) {
        let RoutingTable { identity, format, configured, ref config, .. } = *table;
        let now = Followed {
            identity,
            life,
            format,
            configured,
            tenants: config.tenants.clone(),
            names: Vec::new(),
        };
        let was = self.followed.replace(now);
        if let Some(was) = &was {
            if (was.identity, was.life) != (identity, life) {
                self.begin_life(was, life, table);
            } else if was.configured == configured {
                return;
            }
        }
        if !self.vips.are_those_of(config) {
            let ended = self.vips.lost_in(config);
            if !ended.is_empty() {
                self.refile(|account| (!ended.contains(&account)).then_some(account));
            }
            self.vips = VipOwners::of(config);
            self.meter.note_vips(self.vips.all());
        }
    }

    /// A node that is fenced, or whose log is restored, keeps what the log may lack.
    fn begin_life(&mut self, was: &Followed, life: Incarnation, table: &RoutingTable) {
        if was.identity.tier != table.identity.tier {
            // Their numbers would make the new log take every batch of a lower life for one that it has.
            self.unlogged.clear();
            return self.refile(|_| None);
        }
        // A log of format 9 forgets which batches of an earlier life it has.
        if was.format.min(table.format) < FORMAT_10 {
            self.unlogged.clear();
        }
        // A restored log numbers lives from where its backup ends. So it has nothing of these, and could not put them in order.
        for (_, ledger) in self.unlogged.extract_if(.., |((counted_in, _), _)| *counted_in >= life) {
            self.open.add(&ledger);
        }
        // And it may have given a tenant's number to another.
        if was.identity != table.identity {
            let names = HashMap::from_iter(was.names());
            self.refile(|account| match account {
                Account::Tenant(id) if id != TenantId::DEFAULT => {
                    Some(Account::Tenant(table.config.tenants.get(names.get(&id)?)?.id))
                }
                other => Some(other),
            });
        }
    }

    /// Moves each account's counts to another, or drops them.
    fn refile(&mut self, to: impl Fn(Account) -> Option<Account>) {
        self.collect();
        for ledger in self.unlogged.iter_mut().map(|(_, ledger)| ledger).chain([&mut self.open]) {
            let old = std::mem::take(ledger);
            ledger.add_under(&old, &to);
        }
        self.samples.retain(|&(account, _)| to(account) == Some(account));
    }

    /// For a chore that comes round several times a second. A node that has counted nothing says nothing.
    pub fn poll(&mut self, now: Time, life: Incarnation, table: &RoutingTable) -> Option<News> {
        self.follow(life, table);
        if now < self.report_at {
            return None;
        }
        self.collect();
        // While the log takes nothing, the counts add up in one place.
        let is_log_behind = !self.unlogged.is_empty();
        if !is_log_behind {
            self.close_batch(life);
        }
        self.keep(is_log_behind);
        let accounts: usize = self.unlogged.iter().map(|(_, ledger)| ledger.0.len()).sum();
        self.report_at = now + REPORT_EVERY.max(GAP_PER_ACCOUNT * accounts as u32);
        self.report(table)
    }

    /// All that the log lacks, for a node that is about to exit.
    pub fn last_report(&mut self, life: Incarnation, table: &RoutingTable) -> Option<News> {
        self.follow(life, table);
        self.collect();
        self.close_batch(life);
        self.keep(self.is_kept);
        self.report(table)
    }

    /// Whether packets have left of which the log may not know.
    pub fn has_unbilled_packets(&mut self) -> bool {
        self.collect();
        let ledgers = self.unlogged.iter().map(|(_, ledger)| ledger).chain([&self.open]);
        ledgers.flat_map(|ledger| ledger.0.values()).any(|it| it.inbound.packets + it.outbound.packets > 0)
    }

    pub fn handle_logged(&mut self, last: BatchId) {
        self.unlogged.retain(|&(batch, _)| batch > last);
        if self.unlogged.is_empty() {
            self.keep(false);
        }
    }

    fn collect(&mut self) {
        self.meter.empty_into(&mut self.open);
        for ((owners, reason), packets) in self.discards.drain() {
            owners.accounts().for_each(|account| self.open.of(account).add_discarded(reason, packets));
        }
    }

    fn close_batch(&mut self, life: Incarnation) {
        if !self.open.0.is_empty() {
            self.number += 1;
            self.unlogged.push(((life, self.number), std::mem::take(&mut self.open)));
        }
    }

    fn report(&mut self, table: &RoutingTable) -> Option<News> {
        let samples = std::mem::take(&mut self.samples);
        let version = (table.format >= FORMAT_10).then_some(table.version);
        (!self.unlogged.is_empty())
            .then(|| News::Traffic(Report { batches: self.unlogged.clone(), samples, version }))
    }
}
