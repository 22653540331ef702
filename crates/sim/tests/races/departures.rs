//! SIGTERM, and upgrades.

use ferry_sim::fault::{Harm, Site};
use ferry_sim::{Setup, ms};
use ferry_wire::InstanceId;
use ferry_wire::api::Goal;
use ferry_wire::config::{Autoscale, TimingConfig};

use crate::script::*;

const STEPS: [&str; 6] = ["began", "ended", "left", "exits", "fenced", "inherited"];
const COMPLETE: &str = "log: ended Complete";

fn three_serving() -> Script {
    let mut script = Script::with(Setup::plain(6));
    script.begin(Goal::Scale(3)).skip(s(1));
    script
}

#[test]
fn a_spare_exits_at_once_and_a_spare_takes_the_place_of_one_that_serves() {
    Script::new()
        .terminate(2, s(60))
        .expect(
            ms(20),
            &["log: leaving 2.0", "log: left 2.0", "worker 2.0 learns of its fence", "instance 2 exits"],
        )
        .terminate(0, ms(100))
        .expect_of(&STEPS, s(3), &["log: began Keep(1)", COMPLETE, "log: left 0.0", "instance 0 exits"])
        .end();
}

#[test]
fn a_tier_with_no_spare_returns_to_its_size_under_another_leader() {
    let mut script = three_serving();
    script.terminate(0, s(2)).terminate(1, s(4)).wait(s(1));
    assert_eq!((script.world.cluster().serving(), script.world.terminated.len()), (1, 0));
    script.now(&[LEADER], Harm::Crash, s(60)).wait(s(5));
    assert_eq!((script.world.cluster().serving(), script.world.cluster().wanted_size()), (3, 3));
    script.end();
}

#[test]
fn a_scale_that_needs_the_leaving_instance_waits_for_its_replacement() {
    let mut script = Script::with(Setup::plain(6));
    script.begin(Goal::Scale(3)).wait(ms(4)).terminate(0, s(1));
    script.expect_of(&STEPS, s(3), &["log: began Scale(3)", "log: left 0.0", "instance 0 exits", COMPLETE]);
    assert_eq!(script.world.cluster().serving(), 3);
    script.end();
}

#[test]
fn the_last_instance_keeps_serving_until_there_is_another() {
    Script::new()
        .terminate(1, s(10))
        .terminate(2, s(60))
        .skip(ms(100))
        .terminate(0, s(60))
        .expect(s(9), &["log: leaving 0.0"])
        .expect_of(&STEPS, s(2), &["log: began Keep(1)", COMPLETE, "log: left 0.0", "instance 0 exits"])
        .end();
}

#[test]
fn it_forwards_for_a_switch_that_is_cut_off_and_not_for_one_that_is_dead() {
    for (harm, early, late) in
        [(cut(&COORDINATORS), &[][..], &["instance 0 exits"][..]), (Harm::Crash, &["instance 0 exits"], &[])]
    {
        Script::new()
            .now(&[SWITCHES[0]], harm, s(6))
            .terminate(0, s(60))
            .expect_of(&["exits"], s(5), early)
            .expect_of(&["exits"], s(2), late)
            .end();
    }
}

#[test]
fn an_instance_that_is_leaving_is_no_successor() {
    let mut script = three_serving();
    // It cannot exit while this switch is late.
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), s(60)).terminate(0, s(60)).skip(s(2));
    script.now(&[B], Harm::Crash, s(60)).wait(s(6));
    let owners: Vec<_> =
        script.world.cluster().holdings.keys().map(|owner| owner.worker.instance().0).collect();
    assert_eq!((owners, script.world.terminated.len()), (vec![2], 1));
    script.end();
}

#[test]
fn with_no_leader_only_an_unused_spare_exits() {
    Script::new()
        .now(&COORDINATORS, Harm::Crash, s(5))
        .terminate(0, s(60))
        .terminate(2, s(60))
        .expect(s(4), &["instance 2 exits"])
        .expect_of(&["exits"], s(5), &["instance 0 exits"])
        .end();
}

/// B has room for all, so A could leave without it.
#[test]
fn a_cordoned_instance_stays_empty_when_another_has_sigterm() {
    let mut script = Script::with(Setup::plain(6));
    script.begin(Goal::Scale(3)).wait(s(1));
    script.configure(|config| config.autoscale = Some(Autoscale::between(2, 3))).wait(s(1));
    script.begin(Goal::Drain(InstanceId(2))).wait(s(1)).terminate(0, s(5)).wait(s(3));
    assert_eq!(script.serving(), [1]);
    assert_eq!(script.wait(s(5)).serving(), [0, 1]);
    script.end();
}

#[test]
fn a_cordoned_instance_inherits_nothing_while_there_is_another_spare() {
    let mut script = Script::with(Setup::plain(6));
    script.configure(|config| config.autoscale = Some(Autoscale::between(1, 1))).wait(s(1));
    script.begin(Goal::Drain(InstanceId(0))).wait(s(1)).now(&[B], Harm::Crash, FOR_GOOD);
    assert_eq!(script.wait(s(3)).serving(), [2]);
    script.end();
}

/// A is cordoned, and B serves. C would inherit, but nobody could tell it so.
#[test]
fn a_cordoned_instance_inherits_if_the_only_other_is_cut_off_and_has_missed_a_configuration() {
    let mut script = Script::silent(Setup::plain(6), 0);
    script.configure(|config| config.autoscale = Some(Autoscale::between(1, 1))).wait(s(1));
    script.begin(Goal::Drain(InstanceId(0))).wait(s(1)).now(&[C], cut(&COORDINATORS), FOR_GOOD);
    script.configure(|config| config.timeouts.udp *= 2).wait(s(1)).now(&[B], Harm::Crash, FOR_GOOD);
    assert_eq!(script.wait(ms(4950)).servers(0), [A]);
    script.end();
}

/// A spare that no leader answers exits all the same, and the log never learns that it was asked to.
#[test]
fn a_spare_that_leaves_while_no_leader_answers_has_not_failed() {
    let mut setup = Setup::plain(2);
    setup.config.timing.back_off = TimingConfig::default().back_off;
    let mut script = Script::silent(setup, 0);
    script.skip(s(1)).now(&COORDINATORS, Harm::Freeze, s(8)).now(&[C], cut(&COORDINATORS), s(8));
    script.terminate(2, ms(100)).expect_of(&["exits"], s(7), &["instance 2 exits"]);
    let is_backed_off = script.wait(s(8)).status().size.back_off.iter().any(|it| it.instance.0 == 2);
    assert!(!is_backed_off, "an instance that left cleanly was backed off");
}

#[test]
fn a_spare_that_crashes_after_a_new_leader_has_heard_it_has_failed() {
    let mut setup = Setup::plain(2);
    setup.config.timing.back_off = TimingConfig::default().back_off;
    let mut script = Script::silent(setup, 0);
    script.skip(s(1)).now(&[LEADER], Harm::Crash, FOR_GOOD).wait(s(8));
    assert!(
        script
            .now(&[C], Harm::Crash, s(1))
            .wait(s(5))
            .status()
            .size
            .back_off
            .iter()
            .any(|it| it.instance.0 == 2)
    );
}

#[test]
fn a_spare_that_leaves_while_it_is_cut_off_from_the_leader_has_not_failed() {
    leave_while_cut_off_from(&COORDINATORS);
}

// Known issue: journal/bugs/clean-exit-backed-off.md
#[test]
#[should_panic(expected = "an instance that left cleanly was backed off")]
fn nor_has_a_spare_that_leaves_while_it_reaches_nobody() {
    leave_while_cut_off_from(&[COORDINATORS, SWITCHES].concat());
}

fn leave_while_cut_off_from(others: &[Site]) {
    let mut setup = Setup::plain(2);
    setup.config.timing.back_off = TimingConfig::default().back_off;
    let mut script = Script::silent(setup, 0);
    script.skip(s(1)).now(&[C], cut(others), s(8));
    script.terminate(2, ms(100)).expect_of(&["exits"], s(7), &["instance 2 exits"]);
    let is_backed_off = script.wait(s(8)).status().size.back_off.iter().any(|it| it.instance.0 == 2);
    assert!(!is_backed_off, "an instance that left cleanly was backed off");
}

/// The status shows no back-off, but the log has one.
#[test]
fn the_log_counts_no_failure_for_a_spare_that_leaves_while_no_leader_answers() {
    let mut setup = Setup::plain(2);
    setup.config.timing.back_off = TimingConfig::default().back_off;
    let mut script = Script::silent(setup, 0);
    script.skip(s(1)).now(&COORDINATORS, Harm::Freeze, s(8)).now(&[C], cut(&COORDINATORS), s(8));
    script.terminate(2, ms(100)).expect_of(&["exits"], s(7), &["instance 2 exits"]);
    let is_backed_off = script.wait(s(8)).world.cluster().is_backed_off(InstanceId(2));
    assert!(!is_backed_off, "an instance that left cleanly was backed off");
}

// Known issue: journal/bugs/cut-switch-holds-exit.md
#[test]
#[should_panic(expected = "it still runs")]
fn an_empty_instance_exits_though_a_switch_is_cut_off_from_the_leader() {
    let mut script = Script::new();
    script.now(&SWITCHES[..1], cut(&COORDINATORS), FOR_GOOD).terminate(0, FOR_GOOD).wait(s(20));
    assert_eq!(script.serving(), [1]);
    assert!(script.world.terminated.is_empty(), "it still runs");
}
