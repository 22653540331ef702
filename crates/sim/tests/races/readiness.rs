//! An instance that the leader hears, and that could not carry a flow.

use ferry_sim::fault::{Ailment, Harm};
use ferry_sim::{NEXT_HOPS, Setup, ms};
use ferry_wire::api::{CutOff, Goal, Outcome, Request, Response};
use ferry_wire::config::Autoscale;
use ferry_wire::log::Abort;
use ferry_wire::{InstanceId, Side};

use crate::script::*;

fn refusal(script: &mut Script, goal: Goal) -> String {
    let token = script.world.request(script.world.leader(), Request::DryRun(goal));
    match &script.wait(ms(50)).world.responses[&token] {
        Response::Rejected(reason) => reason.clone(),
        other => panic!("{other:?}"),
    }
}

/// Nothing that B sends gets to the next hop, which answers everyone else.
#[test]
fn no_slot_is_moved_to_an_instance_that_reaches_no_next_hop() {
    let mut script = Script::new();
    script.distance(B, s(3600)).wait(s(5));
    script.configure(|config| config.autoscale = Some(Autoscale::between(2, 3))).wait(s(3));
    assert_eq!(script.serving(), [0, 2]);
}

#[test]
fn nor_to_one_that_has_lost_the_next_hops_of_one_side() {
    let mut setup = Setup::plain(2);
    let outside = setup.config.edge.routes.iter_mut().filter(|route| route.side == Side::Outside);
    outside.for_each(|route| route.via = vec![NEXT_HOPS[1]]);
    let mut script = Script::with(setup);
    script.world.nodes.iter_mut().find(|node| B == node.id.into()).unwrap().paths[1].delay = s(3600);
    assert_eq!(script.wait(s(5)).status().instances[1].cut_off, Some(CutOff::NextHops(Side::Outside)));
    assert_eq!(script.grow().wait(s(1)).serving(), [0, 2]);
}

/// The spares start later, when the worker that serves has long been taking every answer.
#[test]
fn a_next_hop_that_rations_its_answers_keeps_no_spare_out() {
    let phases = || (0..16).map(|both| [both / 4, both % 4].map(|quarters| ms(250 * quarters)));
    for (each_second, [phase, later]) in
        [1, 2, 5].into_iter().flat_map(|answers| phases().map(move |it| (answers, it)))
    {
        let mut script = Script::new();
        script.terminate(1, s(10) + phase + later).terminate(2, s(60)).wait(phase);
        script.world.afflict(0, Ailment::Rations(each_second), s(60));
        script.wait(s(11) + later);
        for _ in 0..10 {
            assert_eq!(
                script.wait(ms(500)).status().instances[1].cut_off,
                None,
                "{each_second} {phase:?} {later:?}"
            );
        }
        let first = script.expect_waits().grow().wait(s(1)).world.cluster().past_moves.back();
        assert_eq!(first.map(|past| past.of.destination.worker.instance()), Some(InstanceId(1)));
        // The source may retry for 8 s before it gives up on an answer. Nothing else may keep the spare waiting.
        assert_eq!(script.wait(s(8)).serving(), [0, 1]);
        let moves = &script.world.cluster().past_moves;
        assert!(
            moves.iter().all(|past| past.aborted.is_none_or(|why| why == Abort::Unanswered)),
            "{moves:?}"
        );
    }
}

/// The autoscaler is waiting for a spare, and would fill it within milliseconds of its joining.
#[test]
fn a_new_instance_is_not_filled_until_a_next_hop_has_answered_it() {
    let mut script = Script::new();
    script.terminate(1, s(6)).terminate(2, s(60)).wait(s(1)).distance(B, s(3600));
    script.configure(|config| config.autoscale = Some(Autoscale::between(2, 3)));
    script.expect_of(&["began"], s(9), &[]);
    assert!(script.status().instances[1].cut_off.is_some());
}

#[test]
fn a_spare_that_no_switch_reaches_is_passed_over_and_the_operator_is_told_why() {
    let mut script = Script::with(Setup::plain(4));
    script.now(&[B], cut(&SWITCHES), s(60)).wait(s(3));
    let why = "instance 1 is cut off from the switches";
    assert_eq!(refusal(&mut script, Goal::Fill(InstanceId(1))), why);
    assert!(refusal(&mut script, Goal::Scale(3)).contains(why));
    assert_eq!(script.grow().wait(s(1)).serving(), [0, 2]);
    script.end();
}

/// The switches hear it, and it hears none of them, so it gets no answer from any next hop either.
#[test]
fn an_instance_whose_own_firewall_drops_its_port_is_told_so_and_no_next_hop_is_blamed() {
    let mut script = Script::with(Setup::plain(4));
    let problems =
        ferry_wire::problems::of(&script.now(&SWITCHES, mute(&[B], BREAKS), s(60)).wait(s(15)).status());
    let messages = Vec::from_iter(problems.iter().map(|it| &it.message));
    assert!(messages.iter().any(|it| it.contains("instance 1 is cut off from the switches")), "{messages:?}");
    assert!(!messages.iter().any(|it| it.contains("next hop") || it.contains("not answer")), "{messages:?}");
}

/// B was chosen before anybody knew, and for a while no state gets through to it either.
#[test]
fn an_operation_turns_to_another_spare_when_its_destination_is_found_to_be_cut_off() {
    let mut script = Script::new();
    script.now(&[B], cut(&SWITCHES), s(60)).now(&[B], cut(&[A]), s(3)).grow().wait(s(5));
    assert_eq!(script.serving(), [0, 2]);
    assert_eq!(script.world.cluster().operations.back().unwrap().outcome, Some(Outcome::Complete));
    script.end();
}

#[test]
fn an_instance_that_no_switch_reaches_is_no_successor() {
    let mut script = Script::with(Setup::plain(6));
    script.begin(Goal::Scale(3)).wait(s(1)).now(&[B], cut(&SWITCHES), s(60)).now(&[A], Harm::Crash, s(60));
    assert_eq!(Vec::from_iter(script.wait(s(4)).world.cluster().holdings.values().copied()), [2, 4]);
    script.end();
}

#[test]
fn a_fill_is_not_complete_if_another_spare_was_filled() {
    let mut script = Script::with(Setup::plain(4));
    script.now(&[B], cut(&COORDINATORS), FOR_GOOD).skip(s(2)).begin(Goal::Fill(InstanceId(1)));
    script.expect_of(&["flipped", "Complete"], s(10), &[]);
}

#[test]
fn a_fill_is_not_complete_if_its_instance_has_died() {
    let mut script = Script::with(Setup { threads: vec![1; 2], ..Setup::plain(4) });
    script.now(&[B], Harm::Crash, FOR_GOOD).begin(Goal::Fill(InstanceId(1))).wait(s(10));
    assert_eq!((script.serving(), script.outcome()), (vec![0], Some(Outcome::RolledBack)));
}

/// Only next hops could show at once that something is wrong with it, and these answer no echo.
#[test]
fn a_new_instance_that_reaches_no_switch_is_not_filled_in_its_first_second() {
    let mut script = Script::silent(Setup::plain(4), 0);
    script.world.afflict(0, Ailment::Mute, FOR_GOOD);
    script.wait(s(5)).now(&[B], cut(&SWITCHES), FOR_GOOD).now(&[B], Harm::Crash, ms(10)).wait(ms(400));
    script.begin(Goal::Fill(InstanceId(1))).wait(ms(500));
    assert!(script.serving() == [0], "instance 1 was given slots, and reaches no switch");
}

#[test]
fn a_new_instance_that_reaches_most_switches_is_filled_at_once() {
    let mut script = Script::silent(Setup::plain(4), 0);
    script.world.afflict(0, Ailment::Mute, FOR_GOOD);
    script.wait(s(5)).now(&[B], cut(&SWITCHES[..1]), FOR_GOOD).now(&[B], Harm::Crash, ms(10)).wait(ms(30));
    assert_eq!(script.begin(Goal::Fill(InstanceId(1))).wait(ms(150)).serving(), [0, 1]);
}

/// B starts again just before the successors are named.
#[test]
fn a_new_spare_that_reaches_no_switch_is_no_successor_in_its_first_second() {
    let mut script = Script::silent(Setup::plain(4), 0);
    script.wait(s(1)).now(&[B], cut(&SWITCHES), FOR_GOOD).now(&[A], Harm::Crash, FOR_GOOD).wait(ms(1700));
    assert_eq!(script.now(&[B], Harm::Crash, ms(10)).wait(s(1)).serving(), [2]);
}

/// Of four instances, `size` serve. B is cut off as the operation begins, for too short a time to be fenced.
fn as_many_serve_as_an_operation_says(size: u16, goal: Goal) {
    let mut script = Script::with(Setup { threads: vec![1; 4], ..Setup::plain(12) });
    script.begin(Goal::Scale(size)).wait(s(3));
    let life = script.status().instances[1].incarnation;
    script.now(&[B], cut(&SWITCHES), s(2));
    assert!((0..40).any(|_| script.status().instances[1].cut_off.is_some()));
    script.begin(goal).wait(s(10));
    let operation = script.world.cluster().operations.back().unwrap().clone();
    let (said, serving) = (usize::from(operation.instances), script.serving());
    let b = &script.status().instances[1];
    assert!(b.ready && b.incarnation == life);
    script.end();
    assert!(
        operation.outcome != Some(Outcome::Complete) || serving.len() == said,
        "it is complete, and short: {serving:?} serve, and not {said}"
    );
}

#[test]
fn a_drain_is_not_complete_with_a_second_instance_emptied() {
    as_many_serve_as_an_operation_says(4, Goal::Drain(InstanceId(0)));
}

#[test]
fn a_fill_is_not_complete_with_another_instance_emptied() {
    as_many_serve_as_an_operation_says(3, Goal::Fill(InstanceId(3)));
}

/// Each worker has the slots for less than a round of leases, and so may ask a switch only while it is a spare.
#[test]
fn a_switch_stays_ready_while_the_slots_keep_passing_from_one_worker_to_the_next() {
    for lasts in [230, 240, 250, 260, 270].map(ms) {
        let mut script = Script::with(Setup { threads: vec![1, 1], ..Setup::plain(1) });
        for turn in 0..60 {
            script.begin(Goal::Fill(InstanceId(1 - turn % 2))).begin(Goal::Drain(InstanceId(turn % 2)));
            script.wait(lasts);
        }
        script.end();
    }
}
