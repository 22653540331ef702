//! Rescales behind a router that limits or delays its answers to pings.

use std::time::Duration;

use ferry_sim::fault::{Ailment, Harm, Medium, Storm};
use ferry_sim::traffic::CLIENT;
use ferry_sim::{Branch, Dice, NEXT_HOPS, Setup, ms};
use ferry_wire::api::{Goal, Operation, Outcome, Request, Response};
use ferry_wire::{InstanceId, SlotId};

use crate::script::*;

/// A tier in which every slot has a flow that sends a packet every few milliseconds.
struct BusyTier {
    script: Script,
    talk: Box<dyn FnMut(&mut Script)>,
    was_silent: bool,
}

impl BusyTier {
    fn new(instances: usize, workers_each: u16, serving: u16, health_check: bool) -> Self {
        let slots = 16 * instances as u32 * u32::from(workers_each);
        let mut setup = Setup { threads: vec![workers_each; instances], ..Setup::plain(slots) };
        setup.config.edge.routes.iter_mut().for_each(|route| route.health_check = health_check);
        let mut script = Script::silent(setup, 0);
        let flows: Vec<_> =
            (0..slots).map(|slot| script.world.traffic.open(SlotId(slot), true, false)).collect();
        script.wait(s(1)).begin(Goal::Scale(serving)).wait(s(2));
        let talk = move |script: &mut Script| {
            for some in flows.chunks(flows.len() / 4) {
                some.iter().for_each(|&flow| script.world.traffic.talk(flow, CLIENT));
                script.wait(ms(1));
            }
        };
        Self { script, talk: Box::new(talk), was_silent: false }
    }

    fn afflict(mut self, ailment: Ailment) -> Self {
        self.script.world.afflict(0, ailment, s(3600));
        self.script.wait(s(2));
        self
    }

    /// From now on the paths take 4 to 12 ms, and 2% of the switches' datagrams are lost. About every 20 ms some paths stall for
    /// 40 to 140 ms: one worker's in twenty as a rule, and every tenth time all.
    fn on_rough_network(mut self, seed: u64) -> Self {
        let loss = Harm::Storm(Medium::Datagrams, Storm { lost_percent: 2, ..Storm::default() });
        self.script.now(&SWITCHES, loss, FOR_GOOD).world.setup.edge_jitter = ms(8);
        let (mut talk, mut dice) = (self.talk, Dice::new(seed));
        self.talk = Box::new(move |script| {
            let stall = dice
                .percent(20)
                .then(|| (if dice.below(10) == 0 { 100 } else { 5 }, ms(40) + dice.up_to(ms(100))));
            for path in script.world.nodes.iter_mut().filter_map(|node| node.paths.first_mut()) {
                path.delay =
                    stall.filter(|&(share, _)| dice.percent(share)).map_or(ms(4), |(_, lasts)| lasts);
            }
            talk(script);
        });
        self
    }

    /// Runs an operation to its completion, and says how long that took.
    #[track_caller]
    fn run(&mut self, goal: Goal) -> (Operation, Duration) {
        (0..50).for_each(|_| (self.talk)(&mut self.script));
        let began = self.script.begin(goal).world.now;
        (0..3).for_each(|_| (self.talk)(&mut self.script));
        while self.script.world.cluster().running().is_some() {
            (0..5).for_each(|_| (self.talk)(&mut self.script));
            let mut workers = self.script.world.nodes.iter().filter(|node| node.owner().is_some());
            self.was_silent |= workers.any(|worker| worker.counters().get("silent_next_hops") > 0);
        }
        let operation = self.script.world.cluster().operations.back().unwrap().clone();
        assert_eq!(operation.outcome, Some(Outcome::Complete), "{operation:?}");
        assert!(operation.flows_moved > 0);
        (operation, self.script.world.now - began)
    }
}

/// The checker sees to the order.
fn rescale_at_100_pings_a_second(tier: BusyTier, sizes: [u16; 2], within: Duration) {
    let mut tier = tier.afflict(Ailment::Polices(100));
    for size in sizes {
        let (operation, took) = tier.run(Goal::Scale(size));
        let delay = tier.script.world.checker.longest_delay;
        assert!(delay < ms(50) && took < within, "a packet took {delay:?}, and the operation {took:?}");
        assert!(operation.aborted_moves > 0 && operation.unconfirmed_moves == 0, "{operation:?}");
    }
    assert!(!tier.was_silent, "the router was taken for dead");
    tier.script.end();
}

#[test]
fn a_router_that_answers_100_pings_a_second_has_no_packet_delayed_by_50_ms_or_reordered() {
    for health_check in [false, true] {
        rescale_at_100_pings_a_second(BusyTier::new(5, 4, 3, health_check), [5, 3], s(15));
    }
}

#[test]
fn a_router_that_answers_at_once_slows_no_rescale() {
    let (operation, took) = BusyTier::new(5, 4, 3, false).run(Goal::Scale(5));
    assert!(operation.aborted_moves == 0 && took < ms(100), "{took:?}: {operation:?}");
}

/// The checker sees to the order.
#[test]
fn paths_that_stall_and_lose_a_few_pings_do_not_make_a_scale_crawl() {
    let mut aborts = 0;
    for seed in 0..3 {
        let mut tier = BusyTier::new(8, 4, 5, false).on_rough_network(seed);
        for size in [8, 5] {
            let (operation, took) = tier.run(Goal::Scale(size));
            assert!(took < s(1), "seed {seed} took {took:?}: {operation:?}");
            aborts += operation.aborted_moves;
        }
        tier.script.end();
    }
    assert!(aborts > 0);
}

/// With no pace it would stay over its limit, and be taken for dead.
#[test]
fn a_router_that_limits_its_answers_is_still_spared_on_such_paths() {
    let mut tier = BusyTier::new(5, 4, 3, false).afflict(Ailment::Polices(100)).on_rough_network(0);
    let (operation, took) = tier.run(Goal::Scale(5));
    assert!(!tier.was_silent && took < s(30), "{took:?}: {operation:?}");
    tier.script.end();
}

/// It is never silent, and never answers on all of a move's four paths.
#[test]
fn a_host_that_answers_too_few_pings_for_any_move_blocks_no_drain() {
    let mut tier = BusyTier::new(2, 1, 1, false).afflict(Ailment::Polices(10));
    tier.script.world.checker.allow_any_delay();
    let (operation, took) = tier.run(Goal::Drain(InstanceId(0)));
    assert!((s(8)..s(12)).contains(&took), "{took:?}");
    assert_eq!(operation.unconfirmed_by, [NEXT_HOPS[0]]);
    tier.script.end();
}

/// No answer can reach it. If it released before its next hop counted as silent, the destination would wait for one.
#[test]
fn a_source_that_hears_no_switch_leaves_its_destination_nothing_to_wait_for() {
    for cut_for in (0..1000).step_by(100).map(ms) {
        let mut script = Script::silent(Setup::plain(2), 0);
        script.wait(ms(2100)).stream(ms(5)).wait(ms(5)).now(&[A], cut(&SWITCHES), s(60)).wait(cut_for);
        script.begin(Goal::Drain(InstanceId(0)));
        assert!(
            (0..300).any(|_| script.wait(ms(10)).reached(Branch::Flipped)),
            "{}",
            script.world.transcript
        );
        script.stream = None;
        let before = script.world.next_hops[0].packets;
        script.stream(ms(100));
        assert!(script.world.next_hops[0].packets > before, "nothing passed, after a cut of {cut_for:?}");
        let delay = script.wait(s(7)).world.checker.longest_delay;
        assert!(delay < ms(50), "a packet took {delay:?}, after a cut of {cut_for:?}");
    }
}

#[test]
fn an_operation_says_before_it_begins_that_a_next_hop_always_answers_too_late() {
    for (distance, is_late) in [(25, false), (60, true)] {
        let mut script = Script::new();
        script.distance(A, ms(distance)).wait(s(15)).world.talking = false;
        let goal = Goal::Drain(InstanceId(0));
        for request in [Request::DryRun(goal.clone()), Request::Begin { goal, force: false, key: None }] {
            let token = script.world.request(script.world.leader(), request);
            let warning = match &script.wait(ms(50)).world.responses[&token] {
                Response::Plan(plan) => plan.warning.clone(),
                Response::Operation(operation) if operation.slots_moved == 0 => operation.warning.clone(),
                other => panic!("{other:?}"),
            };
            assert_eq!(warning.map(|it| it.contains(&NEXT_HOPS[0].to_string())), is_late.then_some(true));
        }
    }
}
