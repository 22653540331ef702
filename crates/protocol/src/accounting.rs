//! A node's counts by tenant and VIP, from when a packet is counted until [the log has them](ferry_wire::traffic).

use std::net::SocketAddr;
use std::time::Duration;

use ferry_flows::{Owners, Policy, ends_of};
use ferry_wire::message::News;
use ferry_wire::packet::Protocol;
use ferry_wire::table::RoutingTable;
use ferry_wire::traffic::{Account, BatchId, Discarded, Ledger, Report};
use ferry_wire::{Identity, Incarnation, Network, Time};
use foldhash::HashMap;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// Each account in a report puts off the next by this much, so the leader hears of a thousand a second from a node.
const GAP_PER_ACCOUNT: Duration = Duration::from_millis(1);
/// In one report. A flood therefore leaves room for the samples of others.
const SAMPLES_PER_REASON: u64 = 4;
const MOST_SAMPLES: usize = 256;

#[derive(Default)]
pub struct Accounting {
    life: Option<(Identity, Incarnation)>,
    /// What is in no batch yet.
    pub open: Ledger,
    discards: HashMap<(Owners, &'static str), u64>,
    samples: Vec<(Account, Discarded)>,
    unlogged: Vec<(BatchId, Ledger)>,
    number: u64,
    report_at: Time,
}

impl Accounting {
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

    /// For a chore that comes round several times a second. A node that has counted nothing says nothing.
    /// `add_volumes` adds what the node has carried since the last call.
    pub fn poll(
        &mut self,
        now: Time,
        life: Incarnation,
        table: &RoutingTable,
        add_volumes: impl FnOnce(&mut Ledger),
    ) -> Option<News> {
        // The log no longer says which batches of an earlier life it has.
        if self.life.replace((table.identity, life)).is_some_and(|earlier| earlier != (table.identity, life))
        {
            *self = Self { life: self.life, ..Self::default() };
        }
        if now < self.report_at {
            return None;
        }
        self.collect(add_volumes);
        // While the log takes nothing, the counts add up in one place.
        if self.unlogged.is_empty() {
            self.close_batch(life);
        }
        let accounts: usize = self.unlogged.iter().map(|(_, ledger)| ledger.0.len()).sum();
        self.report_at = now + REPORT_EVERY.max(GAP_PER_ACCOUNT * accounts as u32);
        self.report()
    }

    /// All that the log lacks, for a node that is about to exit.
    pub fn last_report(&mut self, life: Incarnation, add_volumes: impl FnOnce(&mut Ledger)) -> Option<News> {
        self.collect(add_volumes);
        self.close_batch(life);
        self.report()
    }

    pub fn handle_logged(&mut self, last: BatchId) {
        self.unlogged.retain(|&(batch, _)| batch > last);
    }

    fn collect(&mut self, add_volumes: impl FnOnce(&mut Ledger)) {
        add_volumes(&mut self.open);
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

    fn report(&mut self) -> Option<News> {
        let samples = std::mem::take(&mut self.samples);
        (!self.unlogged.is_empty()).then(|| News::Traffic(Report { batches: self.unlogged.clone(), samples }))
    }
}
