//! Which ports an heir may trust, and what a slot does when it outgrows its home half.

use ferry_sim::fault::{Cue, Harm, Site};
use ferry_sim::{Setup, ms};
use ferry_wire::api::Goal;
use ferry_wire::event::Moment;
use ferry_wire::{InstanceId, SlotId};

use crate::script::*;

/// It has 31 ports, and is the first to move.
const SLOT: SlotId = SlotId(2047);
const DRAIN_A: Goal = Goal::Drain(InstanceId(0));

/// A serves a tier with no traffic but the test's, and in which ports rest for 20 s.
fn quiet() -> Script {
    let mut setup = Setup { busy_slots: vec![SLOT], packet_gap: s(3600), ..Setup::plain(2048) };
    setup.config.timeouts.inherited_ports = s(20);
    let mut script = Script::with(setup);
    script.world.talking = false;
    script
}

/// Tries this many NAT connections, one after another, and returns how many opened.
fn open(script: &mut Script, count: usize) -> usize {
    let opens = |_: &usize| {
        let flow = script.world.traffic.open(SLOT, true, true);
        script.wait(ms(5)).world.traffic.is_answered(flow)
    };
    (0..count).filter(opens).count()
}

fn kill(script: &mut Script, owner: Site) {
    script.now(&[owner], Harm::Crash, s(600)).wait(s(6));
}

#[track_caller]
fn assert_whole_rest(script: &mut Script) {
    assert_eq!(open(script, 1), 0);
    assert_eq!(open(script.wait(s(20)), 1), 1);
}

#[test]
fn an_heir_has_half_of_the_ports_at_once_and_the_rest_later() {
    let script = &mut quiet();
    assert_eq!(open(script, 10), 10);
    kill(script, A);
    assert_eq!(open(script, 20), 15);
    assert_eq!(open(script.wait(s(20)), 10), 10);
}

#[test]
fn a_second_death_within_the_rest_leaves_no_half_to_trust() {
    for (between, opened) in [(s(1), 0), (s(23), 1)] {
        let script = &mut quiet();
        open(script, 1);
        kill(script, A);
        assert_eq!(open(script, 1), 1);
        kill(script.wait(between), B);
        assert_eq!(open(script, 1), opened);
    }
}

#[test]
fn a_slot_fills_with_no_control_plane_and_its_heir_knows() {
    let script = &mut quiet();
    script.now(&CONTROL_PLANE, Harm::Crash, s(1));
    assert_eq!(open(script, 31), 31);
    kill(script, A);
    assert_whole_rest(script.wait(s(2)));
}

#[test]
fn switches_that_have_started_again_vouch_for_nobody() {
    let script = &mut quiet();
    script.now(&CONTROL_PLANE, Harm::Crash, s(1));
    assert_eq!(open(script, 31), 31);
    kill(script.now(&SWITCHES[1..], Harm::Crash, ms(100)), A);
    assert_whole_rest(script.wait(s(4)));
}

#[test]
fn a_slot_that_has_spilled_is_not_trusted_after_a_move() {
    let script = &mut quiet();
    assert_eq!(open(script, 31), 31);
    script.begin(DRAIN_A).wait(s(2));
    kill(script, B);
    assert_whole_rest(script);
}

#[test]
fn a_slot_that_spills_just_before_its_hand_over_does_not_outrun_the_log() {
    let script = &mut quiet();
    // Any longer, and the leader would ask the source, which aborts the move.
    script.at(Cue::Reached(Moment::Granted), LEADER, Harm::Freeze, ms(185)).begin(DRAIN_A).wait(ms(20));
    script.now(&[A], mute(&COORDINATORS, STALLS), s(1));
    assert_eq!(open(script, 31), 31);
    kill(script.wait(s(4)), B);
    assert_whole_rest(script);
}

#[test]
fn a_destination_that_spills_and_dies_before_the_flip_is_not_trusted() {
    let script = &mut quiet();
    COORDINATORS.into_iter().for_each(|victim| _ = script.at(Cue::Released, victim, Harm::Crash, s(1)));
    script.begin(DRAIN_A).wait(ms(20));
    assert_eq!(open(script, 31), 31);
    kill(script.now(&[A], Harm::Crash, s(600)), B);
    assert_whole_rest(script.wait(s(2)));
}
