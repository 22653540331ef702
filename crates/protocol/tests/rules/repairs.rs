//! An operator's own etcd forgets its last writes, while coordinators that have read them still run.

use std::collections::BTreeMap;

use ferry_protocol::Coordinator;
use ferry_wire::api::{self, ChangeTerms};
use ferry_wire::log::{Batch, Head, Reply, Request, Snapshot};
use ferry_wire::{Config, CoordinatorId};

use crate::tier::*;

#[derive(Clone, Default)]
struct Store {
    head: Head,
    snapshot: Option<Snapshot>,
    batches: BTreeMap<u64, Batch>,
}

impl Store {
    fn execute(&mut self, request: Request) -> Reply {
        match request {
            Request::Read { after } => {
                let snapshot = self.snapshot.clone().filter(|it| it.index > after);
                let batches = self.batches.range(snapshot.as_ref().map_or(after, |it| it.index) + 1..);
                Reply::Read {
                    head: self.head,
                    snapshot,
                    batches: batches.map(|(_, it)| it.clone()).collect(),
                }
            }
            Request::Write { expect, .. } if expect != self.head => Reply::Conflict { head: self.head },
            Request::Write { head, batch, snapshot, .. } => {
                self.batches.extend(batch.map(|it| (head.index, it)));
                (self.head, self.snapshot) = (head, snapshot.or(self.snapshot.take()));
                Reply::Written
            }
        }
    }
}

struct Bench {
    tier: Tier,
    store: Store,
    coordinators: [Coordinator; 3],
}

impl Bench {
    /// Coordinator 0 has founded a tier, and the others have read nothing yet.
    fn new() -> Self {
        let tier = Tier::new("");
        let mut coordinators =
            [0, 1, 2].map(|id| Coordinator::new(CoordinatorId(id), id.into(), tier.now, 0));
        coordinators.iter_mut().for_each(Coordinator::repair_the_log);
        let mut bench = Self { tier, store: Store::default(), coordinators };
        bench.run(&[0], 100);
        let (config, old_timeouts, old_tier) = (Box::default(), Default::default(), api::OldTier::None);
        bench.ask(0, api::Request::Init { config, old_tier, old_timeouts, random: [1, 2, 3], key: None });
        bench
    }

    /// Only these reach the log, for so many milliseconds.
    fn run(&mut self, ids: &[usize], for_ms: u64) {
        for _ in 0..for_ms / 10 {
            self.tier.now = self.tier.now + ms(10);
            for &id in ids {
                if let Some(request) = self.tier.poll(&mut self.coordinators[id]).log {
                    self.coordinators[id].handle_log(self.tier.now, self.store.execute(request));
                }
            }
        }
    }

    fn ask(&mut self, leader: usize, request: api::Request) {
        self.coordinators[leader].handle_request(self.tier.now, 1, request);
        self.run(&[leader], 100);
    }

    fn set_mtu(&mut self, leader: usize, mtu: u16) {
        let config = Config { mtu, ..self.coordinators[leader].cluster().unwrap().config().clone() }.into();
        self.ask(leader, api::Request::Configure { config, terms: ChangeTerms::forced(), key: None });
        assert_eq!(self.coordinators[leader].cluster().unwrap().config().mtu, mtu);
    }

    /// Every change of the configuration that this coordinator knows of.
    fn changes(&self, id: usize) -> Vec<api::ConfigChange> {
        self.coordinators[id].cluster().unwrap().history.config_changes.iter().cloned().collect()
    }
}

/// The deposed leader comes first. Its next write expects just the head that it last knew.
#[test]
fn the_coordinator_that_has_read_furthest_has_the_last_word() {
    let mut bench = Bench::new();
    let old_disk = bench.store.clone();
    bench.set_mtu(0, 1401);
    let last_known = bench.store.head;
    let head = Head { index: last_known.index + 1, beat: last_known.beat + 1, ..last_known };
    let late =
        Request::Write { expect: last_known, head, batch: Some(Batch::new(0, Vec::new())), snapshot: None };
    bench.run(&[1], 2000);
    bench.set_mtu(1, 1402);
    let confirmed = bench.changes(1);

    bench.store = old_disk;
    bench.run(&[0], 400);
    assert_eq!(bench.store.head.index, last_known.index, "nothing was put back");
    assert_ne!(bench.store.execute(late), Reply::Written);
    bench.run(&[0, 1, 2], 2000);
    assert_eq!([0, 1, 2].map(|id| bench.changes(id) == confirmed), [true; 3]);
}

#[test]
fn a_lost_change_is_put_back_though_a_restarted_coordinator_already_leads() {
    let mut bench = Bench::new();
    let old_disk = bench.store.clone();
    bench.set_mtu(0, 1401);
    let confirmed = bench.changes(0);
    bench.store = old_disk;
    bench.run(&[1], 2000);
    assert_eq!(counter(&bench.coordinators[1], "leading"), 1);
    bench.run(&[0, 1], 2000);
    assert_eq!(bench.changes(1), confirmed);
}

/// The log is shorter than what the first coordinator knows, or as long, or longer.
#[test]
fn a_log_that_has_gone_another_way_is_neither_overwritten_nor_spliced() {
    for later_changes in 1..=3 {
        let mut bench = Bench::new();
        let old_disk = bench.store.clone();
        [1401, 1402].into_iter().for_each(|mtu| bench.set_mtu(0, mtu));
        bench.store = old_disk;
        bench.run(&[1], 2000);
        (0..later_changes).for_each(|n| bench.set_mtu(1, 1410 + n));
        let logged = bench.changes(1);
        bench.run(&[0, 1, 2], 2000);
        assert_eq!([0, 1, 2].map(|id| bench.changes(id) == logged), [true; 3], "after {later_changes}");
    }
}

#[test]
fn a_coordinator_that_has_started_from_a_snapshot_puts_back_what_came_before_that() {
    let mut bench = Bench::new();
    let old_disk = bench.store.clone();
    for mtu in (1401..=1402).cycle().take(1100) {
        bench.set_mtu(0, mtu);
    }
    assert!(bench.store.snapshot.is_some());
    bench.run(&[0, 1], 200);
    let last_index = std::mem::replace(&mut bench.store, old_disk).head.index;
    bench.run(&[1], 400);
    assert_eq!(bench.store.head.index, last_index, "nothing was put back");
}

/// The leader writes nothing for three seconds, as while it stores a large change.
#[test]
fn a_leader_whose_heartbeat_goes_on_keeps_its_office_and_its_requests() {
    for has_heartbeat in [true, false] {
        let mut bench = Bench::new();
        bench.run(&[0, 1], 300);
        for _ in 0..10 {
            bench.run(&[1], 300);
            let heard = bench.coordinators.iter_mut().filter(|_| has_heartbeat);
            heard.for_each(|it| it.handle_log_heartbeat(bench.tier.now));
        }
        assert_eq!(counter(&bench.coordinators[1], "leading"), u64::from(!has_heartbeat));
        assert_eq!(bench.coordinators[0].overview(bench.tier.now).is_ok(), has_heartbeat);
    }
}

/// Meanwhile the log has stayed as it was put back, or has gone another way.
#[test]
fn a_coordinator_that_has_restarted_puts_back_what_its_copy_has_unless_the_log_has_gone_another_way() {
    for has_gone_on in [false, true] {
        let mut bench = Bench::new();
        let (old_disk, mut copy) = (bench.store.clone(), bench.coordinators[0].take_for_copy().unwrap());
        (1401..1405).for_each(|mtu| bench.set_mtu(0, mtu));
        let addition = bench.coordinators[0].take_for_copy().unwrap();
        (copy.head, copy.batches) = (addition.head, addition.batches);

        bench.store = old_disk;
        if has_gone_on {
            bench.run(&[1], 2000);
            bench.set_mtu(1, 1450);
        }
        bench.coordinators[2].load_copy(copy);
        bench.run(&[2], 2000);
        bench.run(&[1], 200);
        let mtus = [1, 2].map(|id| bench.coordinators[id].cluster().unwrap().config().mtu);
        assert_eq!(mtus, [if has_gone_on { 1450 } else { 1404 }; 2]);
    }
}
