//! A leader that stands still now and then must fence the dead all the same, and nobody else.

use std::time::Duration;

use ferry_protocol::{Coordinator, Machine};
use ferry_wire::api::{self, Goal};
use ferry_wire::log::{Head, Record, Reply, Request, Snapshot};
use ferry_wire::message::{Message, Report};
use ferry_wire::{CoordinatorId, NodeId};

use crate::tier::*;

/// As measured with 16,384 slots and 64 instances.
const PLAN_TAKES: Duration = ms(2);

/// A coordinator, with a log that answers at once.
struct Bench {
    tier: Tier,
    coordinator: Coordinator,
    has_fenced: bool,
}

impl Bench {
    fn new() -> Self {
        let tier = Tier::new("");
        Self { coordinator: Coordinator::new(CoordinatorId(0), 1, tier.now, 0), tier, has_fenced: false }
    }

    /// B is heard, and every switch says that it has lost A.
    fn hear_that_a_is_lost(&mut self) {
        let tier = &self.tier;
        let switches = SWITCHES.map(|id| (NodeId::Switch(id), tier.switch_news(&[tier.owner(A)])));
        for (node, news) in switches.into_iter().chain([(NodeId::Worker(B), tier.worker_news())]) {
            let report = Report::Member(tier.life(node).incarnation, news);
            self.coordinator.handle_message(
                tier.now,
                node,
                Message::Report(tier.ledger.table.identity, report),
            );
        }
    }

    /// Takes a millisecond, and the time of its plans. Returns how many requests it answered.
    fn turn(&mut self) -> usize {
        let out = self.tier.poll(&mut self.coordinator);
        let plans = out.responses.iter().filter(|(_, it)| matches!(it, api::Response::Plan(_))).count();
        self.tier.now = self.tier.now + ms(1) + PLAN_TAKES * plans as u32;
        let reply = out.log.map(|request| match request {
            Request::Read { .. } => Reply::Read {
                head: Head { index: 1, ..Head::default() },
                snapshot: Some(Snapshot { index: 1, bytes: ferry_wire::encode(&self.tier.ledger) }),
                batches: Vec::new(),
            },
            Request::Write { batch, .. } => {
                let mut records = batch.iter().flat_map(|it| &it.records);
                self.has_fenced |= records.any(|it| matches!(it, Record::Fenced { .. }));
                Reply::Written
            }
        });
        reply.into_iter().for_each(|reply| self.coordinator.handle_log(self.tier.now, reply));
        out.responses.len()
    }

    /// How long it takes until the fence, or this long at most.
    fn run(&mut self, span: Duration, mut step: impl FnMut(&mut Self)) -> Duration {
        let since = self.tier.now;
        while !self.has_fenced && self.tier.now - since < span {
            self.hear_that_a_is_lost();
            step(self);
        }
        self.tier.now - since
    }
}

/// Each caller asks for a plan as soon as it has had the last.
#[test]
fn viewers_who_ask_in_a_loop_do_not_keep_a_dead_worker_from_its_fence() {
    let times = [0, 250].map(|mut idle| {
        Bench::new().run(ms(30_000), |bench| {
            for token in 0..idle as u64 {
                bench.coordinator.handle_request(
                    bench.tier.now,
                    token,
                    api::Request::DryRun(Goal::Rebalance),
                );
            }
            idle = bench.turn();
        })
    });
    assert!(times.iter().all(|&time| time < ms(2500)), "{times:?}");
}

#[test]
fn a_leader_that_stalls_again_and_again_still_fences_a_dead_worker() {
    for (stall, turns) in
        [260, 400, 550, 690].into_iter().flat_map(|it| [2, 30, 300].map(|turns| (ms(it), turns)))
    {
        let time = Bench::new().run(ms(30_000), |bench| {
            (0..turns).for_each(|_| _ = bench.turn());
            bench.tier.now = bench.tier.now + stall;
        });
        assert!(time < ms(2500) + stall * 3, "{time:?} with a stall of {stall:?} every {turns} turns");
    }
}

/// A may have come back during the stall, with its word still unread, or to be sent again by TCP after 200 ms.
#[test]
fn a_workers_silence_does_not_count_the_stall_that_the_leader_has_just_woken_from() {
    for (stall, reading_takes) in [(ms(450), ms(20)), (ms(450), ms(220)), (ms(5000), ms(700))] {
        let mut bench = Bench::new();
        bench.run(ms(1700), |bench| _ = bench.turn());
        bench.tier.now = bench.tier.now + stall;
        bench.run(reading_takes, |bench| _ = bench.turn());
        assert!(!bench.has_fenced, "after {stall:?}");
    }
}
