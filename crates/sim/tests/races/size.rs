//! The tier works towards its wanted size, with no autoscaler and nobody typing.

mod destinations;

use ferry_sim::fault::Harm;
use ferry_sim::traffic::CLIENT;
use ferry_sim::{NEXT_HOPS, Setup, ms};
use ferry_wire::api::{Goal, Outcome, Request, Response};
use ferry_wire::config::{Autoscale, TimingConfig};
use ferry_wire::{InstanceId, SlotId};

use crate::script::*;

/// A tier of 12 slots, in which the first few of its instances serve.
fn tier(serving: u16, instances: usize) -> Script {
    let mut setup = Setup { threads: vec![1; instances], ..Setup::plain(12) };
    setup.config.timing.back_off = TimingConfig::default().back_off;
    let mut script = Script::silent(setup, 0);
    script.begin(Goal::Scale(serving)).skip(s(2));
    script
}

fn shares(script: &Script) -> Vec<u32> {
    script.world.cluster().holdings.values().copied().collect()
}

fn backed_off(script: &mut Script) -> Vec<u16> {
    script.status().size.back_off.iter().map(|it| it.instance.0).collect()
}

#[test]
fn a_spare_replaces_a_dead_instance() {
    let mut script = tier(3, 4);
    script.now(&[B], Harm::Crash, FOR_GOOD).expect_of(&["began"], s(5), &["log: began Keep(3)"]);
    assert_eq!((script.serving(), shares(&script)), (vec![0, 2, 3], vec![4; 3]));
    script.end();
}

#[test]
fn a_spare_replaces_an_instance_that_no_switch_reaches() {
    let mut script = tier(3, 4);
    assert_eq!(script.now(&[B], cut(&SWITCHES), FOR_GOOD).wait(s(35)).serving(), [0, 2, 3]);
    script.end();
}

#[test]
fn a_scale_that_loses_a_target_goes_on_with_another() {
    let mut script = tier(1, 5);
    script.now(&[B], Harm::Crash, FOR_GOOD).begin(Goal::Scale(4)).wait(s(5));
    assert_eq!((script.outcome(), shares(&script)), (Some(Outcome::Complete), vec![3; 4]));
    script.end();
}

#[test]
fn with_no_other_it_ends_balanced_and_the_tier_grows_once_it_can() {
    let mut script = tier(1, 4);
    script.now(&[B], Harm::Crash, s(12)).begin(Goal::Scale(4)).wait(s(10));
    assert_eq!((script.outcome(), shares(&script)), (Some(Outcome::RolledBack), vec![4; 3]));
    assert_eq!(script.status().size.wanted, 4);
    assert_eq!(shares(script.now(&[LEADER], Harm::Crash, s(5)).wait(s(40))), [3; 4]);
    script.end();
}

#[test]
fn a_crashing_instance_is_not_refilled_while_there_is_another_spare() {
    for autoscales in [false, true] {
        let mut script = tier(3, 5);
        if autoscales {
            script.configure(|config| config.autoscale = Some(Autoscale::between(3, 3))).wait(s(1));
        }
        assert_eq!(script.now(&[A], Harm::Crash, s(1)).wait(s(5)).serving(), [1, 2, 3]);
        script.end();
    }
}

#[test]
fn with_no_spare_it_is_refilled_once_it_has_stayed_up_and_a_new_leader_knows_that() {
    let mut script = tier(3, 3);
    for _ in 0..4 {
        script.now(&[A], Harm::Crash, s(1)).expect_of(&["began"], s(12), &[]);
    }
    script.now(&[LEADER], Harm::Crash, s(5)).expect_of(&["began"], s(15), &[]);
    assert_eq!(backed_off(&mut script), [0]);
    assert_eq!(script.wait(s(20)).serving(), [0, 1, 2]);

    // The next back-off is twice as long.
    assert_eq!(script.now(&[A], Harm::Crash, s(1)).wait(s(55)).serving(), [1, 2]);
    assert_eq!(script.wait(s(10)).serving(), [0, 1, 2]);
    assert_eq!(backed_off(&mut script), [0; 0]);
    script.end();
}

#[test]
fn a_host_does_not_sit_out_its_back_off_while_it_is_down() {
    let mut script = tier(3, 3);
    assert_eq!(script.now(&[A], Harm::Crash, s(60)).wait(s(85)).serving(), [1, 2]);
    assert_eq!(script.wait(s(10)).serving(), [0, 1, 2]);
    script.end();
}

#[test]
fn an_instance_in_back_off_is_a_successor_only_if_no_other_can_be() {
    let mut script = tier(1, 4);
    script.now(&[B], Harm::Crash, s(1)).wait(s(4));
    assert_eq!(script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).serving(), [2]);
    assert_eq!(script.now(&[C], Harm::Crash, FOR_GOOD).wait(s(5)).serving(), [3]);
    assert_eq!(script.now(&[D], Harm::Crash, FOR_GOOD).wait(s(5)).serving(), [1]);
    script.end();
}

#[test]
fn a_failure_of_most_instances_keeps_none_of_them_out() {
    let mut script = tier(4, 4);
    assert_eq!(shares(script.now(&[A, B, C], Harm::Crash, s(1)).wait(s(8))), [3; 4]);
    script.end();
}

#[test]
fn a_planned_restart_is_no_failure_and_a_fill_ends_a_back_off() {
    let mut script = tier(3, 3);
    script.terminate(0, ms(100)).wait(s(2)).begin(Goal::Drain(InstanceId(1))).wait(s(1));
    script.now(&[B], Harm::Crash, s(1)).now(&[C], Harm::Crash, s(1)).wait(s(5));
    assert_eq!(backed_off(&mut script), [2]);
    assert_eq!(script.begin(Goal::Fill(InstanceId(2))).wait(s(1)).serving(), [0, 1, 2]);
    assert_eq!(backed_off(&mut script), [0; 0]);
    script.end();
}

#[test]
fn a_drained_instance_replaces_no_dead_one_and_its_fill_restores_the_size() {
    let mut script = tier(3, 3);
    script.begin(Goal::Drain(InstanceId(2))).wait(s(1)).now(&[A], Harm::Crash, s(1));
    assert_eq!(script.wait(s(5)).serving(), [1]);
    assert_eq!(script.begin(Goal::Fill(InstanceId(2))).wait(s(1)).status().size.wanted, 3);
    assert_eq!(script.wait(s(30)).serving(), [0, 1, 2]);
    script.end();
}

#[test]
fn a_drain_that_gave_up_is_finished_later_and_one_that_was_cancelled_is_not() {
    for (is_cancelled, serving) in [(false, &[1][..]), (true, &[0, 1])] {
        let mut script = tier(2, 3);
        script.now(&[A], cut(&[B]), s(35)).begin(Goal::Drain(InstanceId(0))).wait(s(1));
        if is_cancelled {
            script.request(Request::Cancel { key: None });
        }
        assert_eq!(script.wait(s(45)).serving(), serving);
        script.end();
    }
}

#[test]
fn a_drain_that_is_asked_for_again_lowers_the_wanted_size_once() {
    let mut script = tier(3, 3);
    script.now(&[C], Harm::Crash, FOR_GOOD).wait(s(5)).now(&[A], cut(&[B]), s(32));
    assert_eq!(
        script.begin(Goal::Drain(InstanceId(0))).wait(ms(30_500)).outcome(),
        Some(Outcome::RolledBack)
    );
    assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(s(5)).serving(), [1]);
    assert_eq!(script.begin(Goal::Fill(InstanceId(0))).wait(s(1)).status().size.wanted, 3);
    script.end();
}

/// The flows open while the state is in transit, all in the slots that stay. They are enough for the planner to go by.
#[test]
fn a_scale_during_a_burst_of_new_flows_ends_in_balance() {
    let mut script = Script::silent(Setup::plain(8), 0);
    script.wait(s(1)).now(&[A], mute(&[B], STALLS), ms(100)).grow().wait(ms(20));
    let moving = script.world.cluster().moves.values().next().unwrap().of.slots.clone();
    let staying: Vec<_> = (0..8).map(SlotId).filter(|slot| !moving.contains(slot)).collect();
    let opened = script.world.pace(2400, |traffic, flow| _ = traffic.open(staying[flow % 4], true, true));
    assert_eq!((opened, script.wait(s(3)).outcome()), (Ok(()), Some(Outcome::Complete)));
    assert_eq!([A, B].map(|worker| script.counter(worker, "flows")), [1200, 1200]);
}

#[test]
fn a_handful_of_flows_that_lie_unevenly_starts_no_operation() {
    let mut script = Script::silent(Setup::plain(64), 0);
    script.wait(s(1)).grow().wait(ms(100));
    let placements = script.world.cluster().table.slots.clone();
    let together = (0..64).map(SlotId).filter(|slot| placements[slot.index()].owner == placements[0].owner);
    let slots: Vec<_> = together.take(4).collect();
    let flows: Vec<_> = (0..12).map(|flow| script.world.traffic.open(slots[flow % 4], true, false)).collect();
    let operations = script.world.cluster().operations.len();
    // They are busy enough for the planner to go by their packets.
    for _ in 0..1500 {
        flows.iter().for_each(|&flow| script.world.traffic.talk(flow, CLIENT));
        script.wait(ms(2));
    }
    assert_eq!(script.world.cluster().operations.len(), operations);
}

/// Each side has two next hops, and the second answers none of `ignored`.
fn tier_with_a_firewall(serving: u16, instances: usize, ignored: &[u16]) -> Script {
    let mut setup = Setup { threads: vec![1; instances], ..Setup::plain(12) };
    setup.config.edge.routes.iter_mut().for_each(|route| route.via = NEXT_HOPS[..2].into());
    let mut script = Script::silent(setup, 0);
    script.begin(Goal::Scale(serving)).wait(s(1));
    ignored.iter().for_each(|&instance| ignore(&mut script, instance));
    script.skip(s(6));
    script
}

fn ignore(script: &mut Script, instance: u16) {
    let node = script.world.nodes.iter_mut().find(|node| worker(instance) == node.id.into());
    node.unwrap().paths[1].delay = s(3600);
}

fn ask_unforced(script: &mut Script, goal: Goal) -> Response {
    let token = script.world.request(script.world.leader(), Request::Begin { goal, force: false, key: None });
    script.wait(ms(200)).world.responses.remove(&token).unwrap()
}

#[test]
fn a_move_to_an_instance_that_a_next_hop_ignores_needs_force() {
    let mut script = tier_with_a_firewall(2, 4, &[2, 3]);
    for (goal, whom) in [(Goal::Scale(4), "instances 2 3,"), (Goal::Fill(InstanceId(3)), "instance 3,")] {
        let Response::Rejected(why) = ask_unforced(&mut script, goal) else { panic!("it was begun") };
        assert!(why.starts_with(&format!("next hop {} does not answer {whom}", NEXT_HOPS[1])), "{why}");
    }
    assert_eq!(script.begin(Goal::Scale(4)).wait(s(1)).serving(), [0, 1, 2, 3]);
}

#[test]
fn an_operation_stops_filling_an_instance_that_a_next_hop_begins_to_ignore() {
    let mut script = tier_with_a_firewall(1, 3, &[]);
    ignore(script.now(&[A], cut(&[B]), s(4)), 1);
    assert!(matches!(ask_unforced(&mut script, Goal::Scale(2)), Response::Operation(_)));
    assert_eq!(script.wait(s(8)).serving(), [0, 2]);
}

#[test]
fn scales_replacements_and_successors_prefer_the_spares_that_are_answered() {
    let mut script = tier_with_a_firewall(1, 5, &[1]);
    assert_eq!(script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).serving(), [2]);
    assert!(matches!(ask_unforced(&mut script, Goal::Scale(2)), Response::Operation(_)));
    assert_eq!(script.wait(s(1)).serving(), [2, 3]);
    assert_eq!(script.now(&[C], Harm::Crash, FOR_GOOD).wait(s(5)).serving(), [3, 4]);
    assert_eq!(script.now(&[D], Harm::Crash, FOR_GOOD).wait(s(5)).serving(), [4]);
}

#[test]
fn a_shrink_needs_no_force_while_the_instances_that_are_answered_can_take_the_flows() {
    for goal in [Goal::Drain(InstanceId(0)), Goal::Scale(2)] {
        let mut script = tier_with_a_firewall(3, 3, &[1]);
        assert!(matches!(ask_unforced(&mut script, goal), Response::Operation(_)));
        assert_eq!(script.wait(s(2)).outcome(), Some(Outcome::Complete));
        let mut shares = script.world.cluster().holdings.iter();
        assert!(shares.len() == 2 && shares.all(|(it, &slots)| it.worker.instance().0 != 1 || slots == 4));
    }
}

#[test]
fn a_drain_that_a_next_hop_stops_midway_names_it_and_can_be_forced() {
    let mut script = tier_with_a_firewall(2, 2, &[]);
    ignore(script.now(&[A], cut(&[B]), s(4)), 1);
    assert!(matches!(ask_unforced(&mut script, Goal::Drain(InstanceId(0))), Response::Operation(_)));
    let why = script.wait(s(15)).world.cluster().operations.back().unwrap().reason.clone().unwrap();
    assert!(why.starts_with(&format!("next hop {} does not answer instance 1", NEXT_HOPS[1])), "{why}");
    assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(s(1)).serving(), [1]);
}

#[test]
fn sigterm_spares_an_instance_that_a_next_hop_ignores_unless_there_is_no_other() {
    let mut script = tier_with_a_firewall(3, 3, &[1]);
    assert_eq!(shares(script.terminate(0, FOR_GOOD).wait(s(2))), [4, 8]);
    assert!(matches!(ask_unforced(&mut script, Goal::Drain(InstanceId(2))), Response::Rejected(_)));
    assert_eq!(script.terminate(2, FOR_GOOD).wait(s(3)).serving(), [1]);
    assert!(script.world.terminated.is_empty());
}
