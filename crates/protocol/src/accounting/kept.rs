//! While the log is behind, a worker's host keeps a copy of the counts that the log lacks. If the process crashes, the next
//! one goes on from that copy, just as the same process would after a fence.

use ferry_wire::format::FORMAT_10;
use ferry_wire::traffic::{Account, BatchId, Ledger, VipOwners};
use ferry_wire::{Identity, Incarnation, TenantId};
use serde::{Deserialize, Serialize};

use super::{Accounting, Followed};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptCounts {
    identity: Identity,
    life: Incarnation,
    format: u8,
    /// Of the tenants that have counts here.
    names: Vec<(TenantId, String)>,
    vips: VipOwners,
    /// The last has what was in no batch yet, under the number of the next. If the log has a batch of that number, that
    /// has these counts and more. So a copy may be of any age, and nothing is counted twice.
    batches: Vec<(BatchId, Ledger)>,
}

impl Accounting {
    /// A log of format 9 could not tell which of an earlier life's batches it has.
    pub(super) fn keep(&mut self, is_wanted: bool) {
        let is_wanted = is_wanted && self.can_keep;
        let copy = self.followed.as_ref().filter(|it| is_wanted && it.format >= FORMAT_10).map(|followed| {
            let Followed { identity, life, format, .. } = *followed;
            let mut batches = self.unlogged.clone();
            batches.push(((life, self.number + 1), self.open.clone()));
            let has_counts = |id| batches.iter().any(|(_, it)| it.0.contains_key(&Account::Tenant(id)));
            let names = followed.names().filter(|&(id, _)| has_counts(id)).map(|(id, it)| (id, it.into()));
            KeptCounts { identity, life, format, names: names.collect(), vips: self.vips.clone(), batches }
        });
        if std::mem::replace(&mut self.is_kept, copy.is_some()) || self.is_kept {
            self.to_keep = Some(copy);
        }
    }

    /// For a process that has counted nothing yet.
    pub fn keep_on_host(&mut self, earlier: Option<KeptCounts>) {
        self.can_keep = true;
        let Some(KeptCounts { identity, life, format, names, vips, batches }) = earlier else { return };
        let tenants = Default::default();
        self.followed = Some(Followed { identity, life, format, configured: 0, tenants, names });
        self.meter.note_vips(vips.all());
        self.number = batches.last().map_or(0, |&((_, number), _)| number);
        (self.vips, self.unlogged, self.is_kept) = (vips, batches, true);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ferry_wire::message::News;
    use ferry_wire::table::RoutingTable;
    use ferry_wire::traffic::Totals;
    use ferry_wire::{ConfigFile, NodeId, Time, VERSION, WorkerId};

    use super::*;

    const NODE: NodeId = NodeId::Worker(WorkerId(0));
    const ACCOUNT: Account = Account::Tenant(TenantId::DEFAULT);

    /// A worker, its host and the log. One packet leaves in each second.
    struct Bench {
        table: RoutingTable,
        now: Time,
        life: Incarnation,
        worker: Accounting,
        on_host: Option<KeptCounts>,
        log: Totals,
    }

    impl Bench {
        fn new() -> Self {
            let config = ConfigFile::default().resolve([1, 2]).unwrap();
            let table = RoutingTable { format: VERSION, ..RoutingTable::new(1, config) };
            let (worker, log) = Default::default();
            let mut bench = Self { table, now: Time::ZERO, life: Incarnation(0), worker, on_host: None, log };
            bench.restart();
            bench
        }

        fn restart(&mut self) {
            (self.worker, self.life.0) = (Accounting::default(), self.life.0 + 1);
            self.worker.keep_on_host(self.on_host.clone());
        }

        fn run(&mut self, seconds: u64, is_log_up: bool) {
            for _ in 0..seconds {
                self.now = self.now + Duration::from_secs(1);
                self.worker.follow(self.life, &self.table);
                self.worker.open.of(ACCOUNT).outbound.packets += 1;
                let news = self.worker.poll(self.now, self.life, &self.table);
                if let (Some(News::Traffic(report)), true) = (news, is_log_up) {
                    for (batch, ledger) in &report.batches {
                        if !self.log.includes(NODE, *batch) {
                            self.log.ledger.add(ledger);
                            self.log.last_batches.insert(NODE, *batch);
                        }
                    }
                    self.worker.handle_logged(self.log.last_batches[&NODE]);
                }
                self.on_host = self.worker.to_keep.take().unwrap_or(self.on_host.take());
            }
        }

        fn billed(&mut self) -> u64 {
            self.log.ledger.of(ACCOUNT).outbound.packets
        }
    }

    #[test]
    fn what_was_counted_while_the_log_was_down_outlasts_crashes() {
        let mut bench = Bench::new();
        bench.run(3, true);
        assert!(bench.on_host.is_none());
        for _ in 0..2 {
            bench.run(10, false);
            bench.restart();
        }
        bench.run(3, true);
        assert_eq!((bench.billed(), bench.on_host.is_some()), (26, false));
    }

    #[test]
    fn an_old_copy_adds_nothing_that_the_log_has() {
        let mut bench = Bench::new();
        bench.run(10, false);
        let old = bench.on_host.clone();
        bench.run(3, true);
        bench.on_host = old;
        bench.restart();
        bench.run(3, true);
        assert_eq!(bench.billed(), 16);
    }

    #[test]
    fn a_copy_of_a_lost_tier_keeps_nothing_out_of_the_log_of_the_next() {
        let mut bench = Bench::new();
        (0..5).for_each(|_| bench.restart());
        bench.run(3, false);
        (bench.table.identity.tier, bench.life, bench.log) = (2, Incarnation(0), Totals::default());
        bench.restart();
        bench.run(4, true);
        assert_eq!(bench.billed(), 4);
    }
}
