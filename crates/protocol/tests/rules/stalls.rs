//! A leader that stands still now and then must fence the dead all the same, and nobody else.

use std::time::Duration;

use ferry_protocol::{Coordinator, Machine};
use ferry_wire::api::{self, Goal};
use ferry_wire::log::{Head, Record, Reply, Request, Snapshot};
use ferry_wire::message::{Message, Report};
use ferry_wire::{CoordinatorId, NodeId, Owner, WorkerId};

use crate::tier::*;

/// As measured with 16,384 slots and 64 instances.
const PLAN_TAKES: Duration = ms(2);

/// A coordinator, with a log that answers at once.
struct Bench {
    tier: Tier,
    coordinator: Coordinator,
    plan_takes: Duration,
    has_fenced: bool,
    has_given_status: bool,
    /// The tokens of the requests that the last turn answered, and did not turn away.
    served: Vec<u64>,
}

impl Bench {
    fn new() -> Self {
        let tier = Tier::new("");
        let coordinator = Coordinator::new(CoordinatorId(0), 1, tier.now, 0);
        Self {
            coordinator,
            tier,
            plan_takes: PLAN_TAKES,
            has_fenced: false,
            has_given_status: false,
            served: Vec::new(),
        }
    }

    /// B is heard, and every switch says that it has lost A.
    fn hear_that_a_is_lost(&mut self) {
        self.hear(&[B], &[self.tier.owner(A)]);
    }

    fn hear(&mut self, workers: &[WorkerId], lost: &[Owner]) {
        let tier = &self.tier;
        let switches = SWITCHES.map(|id| (NodeId::Switch(id), tier.switch_news(lost)));
        let workers = workers.iter().map(|&id| (NodeId::Worker(id), tier.worker_news()));
        for (node, news) in switches.into_iter().chain(workers) {
            let report = Report::Member(tier.life(node).incarnation, news);
            self.coordinator.handle_message(
                tier.now,
                node,
                Message::Report(tier.cluster.table.identity, report),
            );
        }
    }

    /// Takes a millisecond, and the time of its plans. Returns how many requests it answered.
    fn turn(&mut self) -> usize {
        let out = self.tier.poll_coordinator(&mut self.coordinator);
        let plans = out.responses.iter().filter(|(_, it)| matches!(it, api::Response::Plan(_))).count();
        self.has_given_status |= out.responses.iter().any(|(_, it)| matches!(it, api::Response::Status(_)));
        let served = out.responses.iter().filter(|(_, it)| !matches!(it, api::Response::NotLeading(_)));
        self.served = served.map(|&(token, _)| token).collect();
        self.tier.now = self.tier.now + ms(1) + self.plan_takes * plans as u32;
        let reply = out.log.map(|request| match request {
            Request::Read { .. } => Reply::Read {
                head: Head { index: 1, ..Head::default() },
                snapshot: Some(Snapshot { index: 1, bytes: ferry_wire::encode(&self.tier.cluster) }),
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

/// How long a request for the status waits, beside 250 callers who ask for plans in a loop.
fn wait_beside_viewers(plan_takes: Duration) -> Duration {
    let mut bench = Bench { plan_takes, ..Bench::new() };
    for _ in 0..100 {
        bench.hear(&[A, B], &[]);
        bench.turn();
    }
    let (since, mut idle, mut status) = (bench.tier.now, 250, Some(api::Request::Status));
    while !bench.has_given_status {
        assert!(bench.tier.now - since < ms(30_000), "no status came");
        bench.hear(&[A, B], &[]);
        let plans = std::iter::repeat_n(api::Request::DryRun(Goal::Rebalance), idle);
        for (token, request) in (0..).zip(plans.chain(status.take())) {
            bench.coordinator.handle_request(bench.tier.now, token, request);
        }
        idle = bench.turn();
    }
    bench.tier.now - since
}

/// A command gives up each try after two seconds, and its next try goes to the back of the queue.
#[test]
fn nor_do_they_keep_a_slow_leader_from_answering_a_command() {
    assert!(wait_beside_viewers(PLAN_TAKES) < ms(2000), "even a quick leader is too late");
    let wait = wait_beside_viewers(PLAN_TAKES * 5);
    assert!(wait < ms(2000), "the status waited {wait:?} behind the viewers' plans");
}

/// The crowd asks for more than a queue holds, before every turn.
#[test]
fn no_crowd_of_viewers_holds_up_an_operator_or_another_kind_of_request() {
    const OURS: u64 = u64::MAX;
    let (plan, status) = (api::Request::DryRun(Goal::Rebalance), api::Request::Status);
    let begin = api::Request::Begin { goal: Goal::Rebalance, force: false, key: None };
    for (crowd, other) in [(&plan, &status), (&status, &plan)] {
        for (request, is_viewer) in [(&plan, false), (&status, false), (&begin, false), (other, true)] {
            let mut bench = Bench { plan_takes: PLAN_TAKES * 5, ..Bench::new() };
            let turn = |bench: &mut Bench, ours: Option<api::Request>| {
                bench.hear(&[A, B], &[]);
                let (coordinator, now) = (&mut bench.coordinator, bench.tier.now);
                (0..300).for_each(|token| coordinator.handle_viewers_request(now, token, crowd.clone()));
                match ours {
                    Some(ours) if is_viewer => coordinator.handle_viewers_request(now, OURS, ours),
                    Some(ours) => coordinator.handle_request(now, OURS, ours),
                    None => {}
                }
                bench.turn();
            };
            (0..100).for_each(|_| turn(&mut bench, None));
            assert!(!bench.served.is_empty(), "the crowd is not served");
            let (since, mut ours) = (bench.tier.now, Some(request.clone()));
            while !bench.served.contains(&OURS) {
                turn(&mut bench, ours.take());
                assert!(bench.tier.now - since < ms(1000), "{request:?} waits behind {crowd:?}");
            }
        }
    }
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
