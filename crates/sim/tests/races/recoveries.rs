//! A switch starts again while no leader can take it in, and has only its disk to go by.

use std::time::Duration;

use ferry_sim::fault::Harm;
use ferry_sim::{Setup, Stop, ms, upkeep};
use ferry_wire::{SlotId, SwitchId};

use crate::script::*;

pub fn passes_through(script: &mut Script, id: u16, slot: u32) -> bool {
    let routed = std::mem::replace(&mut script.world.traffic.switches, vec![SwitchId(id)]);
    let flow = script.world.traffic.open(SlotId(slot), true, true);
    script.wait(ms(50)).world.traffic.switches = routed;
    script.world.traffic.is_answered(flow)
}

pub fn has_a_life(script: &Script, id: u16) -> bool {
    script.world.lives().any(|(node, _)| switch(id) == node.into())
}

#[test]
fn switches_that_restart_in_turn_again_and_again_keep_every_lease() {
    let mut script = Script::new();
    script.now(&CONTROL_PLANE, Harm::Crash, s(120));
    for id in (0..3).cycle().take(12) {
        assert!(passes_through(script.now(&[switch(id)], Harm::Crash, s(3)).wait(s(4)), id, 0));
    }
    script.end_with_no_lapse();
}

#[test]
fn traffic_returns_when_all_the_switches_do_however_long_they_were_down() {
    // Leases that have lapsed wait for the end of any that the switches' last processes gave.
    for (down, within) in [(ms(10), s(2)), (s(1), s(2)), (s(30), ms(2500))] {
        let mut script = Script::new();
        script.now(&CONTROL_PLANE, Harm::Crash, s(120)).now(&SWITCHES, Harm::Crash, down).wait(down + within);
        assert!((0..3).all(|id| passes_through(&mut script, id, 0)), "after {down:?}");
        script.end();
    }
}

/// The leader is there, and cannot have the join stored.
#[test]
fn a_switch_that_restarts_while_all_the_others_are_dead_carries_the_traffic() {
    let mut script = Script::silent(Setup::plain(2), 0);
    script.wait(s(1)).now(&SWITCHES[1..], Harm::Crash, s(60)).wait(s(2));
    assert!(passes_through(script.now(&SWITCHES[..1], Harm::Crash, ms(100)).wait(s(2)), 0, 0));
}

/// The checker accounts for each of those packets.
#[test]
fn a_leader_that_returns_takes_the_switch_as_it_is_with_the_packets_that_it_keeps() {
    let mut script = Script::new();
    script.now(&CONTROL_PLANE, Harm::Crash, s(4)).now(&SWITCHES[..1], Harm::Crash, ms(100)).wait(s(2));
    script.now(&SWITCHES[..1], cut(&[A]), s(4)).wait(ms(500));
    assert!(script.counter(SWITCHES[0], "stored_bytes") > 0);
    script.expect_of(&["joined", "fence"], s(6), &[]).end();
}

#[test]
fn a_switch_whose_file_lacks_the_last_move_finds_the_new_owner() {
    let mut script = Script::new();
    script.grow().wait(ms(100)).now(&CONTROL_PLANE, Harm::Crash, s(60));
    let file = script.now(&SWITCHES[..1], Harm::Crash, ms(100)).world.copy_switch_disk(SwitchId(0)).table;
    assert!(file.unwrap().table.version < script.wait(s(2)).world.cluster().table.version);
    assert!(passes_through(&mut script, 0, 1));
    script.end();
}

#[test]
fn a_switch_that_was_forgotten_while_it_was_down_takes_no_packet() {
    let mut script = Script::new();
    script.now(&SWITCHES[..1], Harm::Crash, s(5)).wait(s(2)).forget(0).wait(s(2));
    assert!(!has_a_life(script.now(&CONTROL_PLANE, Harm::Crash, s(60)).wait(s(5)), 0));
    script.end();
}

/// It would steer the new address's packets to the wrong slots.
#[test]
fn nor_does_one_that_has_missed_a_configuration() {
    let mut script = Script::new();
    script.now(&SWITCHES[..1], Harm::Crash, s(2)).configure(upkeep::add_address).wait(s(1));
    assert!(!has_a_life(script.now(&CONTROL_PLANE, Harm::Crash, s(60)).wait(s(5)), 0));
    script.end();
}

/// The coordinators have heard it say that it is done, and will count on that.
#[test]
fn nor_one_that_has_left_the_tier() {
    let mut script = Script::new();
    let stop = Stop { routed_around_after: ms(10), restart_after: Some(ms(100)) };
    script.now(&CONTROL_PLANE, Harm::Crash, s(60)).world.terminate_switch(SwitchId(0), stop);
    assert!(!has_a_life(script.expect_of(&["exits"], s(20), &["switch 0 exits"]), 0));
    script.end();
}

/// Workers would take its packets for ones that they have already processed.
#[test]
fn an_old_file_does_not_give_a_switch_the_incarnation_of_its_last_process() {
    let mut script = Script::new();
    let files = script.world.copy_switch_disk(SwitchId(0));
    script.now(&CONTROL_PLANE, Harm::Crash, s(60)).now(&SWITCHES[..1], Harm::Crash, ms(100)).wait(s(3));
    assert!(passes_through(script.restart_with(0, files, s(5)).wait(s(7)), 0, 0));
    script.end();
}

#[track_caller]
fn assert_a_never_serves(script: &mut Script, span: Duration) {
    for _ in 0..span.as_millis() / 10 {
        script.run_on(ms(10));
        assert!(!script.servers(0).contains(&A), "A was revived:\n{}", script.world.transcript);
    }
}

/// A and switch 2 miss A's fence. Switch 0 comes back among them, with a file from before it.
#[test]
fn a_switch_with_an_old_file_does_not_revive_an_owner_that_has_a_successor() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let files = script.wait(s(1)).world.copy_switch_disk(SwitchId(0));
    let rest = [&COORDINATORS[..], &[B, C, SWITCHES[1]]].concat();
    script.now(&[A, SWITCHES[2]], cut(&rest), FOR_GOOD).now(&[A], cut(&SWITCHES[..1]), s(6));
    assert_eq!(script.wait(s(6)).servers(0), [B]);
    script.now(&SWITCHES[..1], cut(&rest), FOR_GOOD).restart_with(0, files, s(5));
    assert_a_never_serves(&mut script, s(15));
    assert!(has_a_life(&script, 0));
}

/// Switch 2 misses a change of voters, and switch 0 comes back with a file from before it. They are a majority of the old set.
#[test]
fn a_switch_with_an_old_file_keeps_no_lease_going_in_a_set_that_has_expired() {
    let mut script = Script::silent(Setup { idle_switches: 3..5, ..Setup::plain(1) }, 0);
    let files = script.wait(s(1)).world.copy_switch_disk(SwitchId(0));
    script.now(&[A, SWITCHES[2]], cut(&COORDINATORS), FOR_GOOD);
    (3..5).for_each(|id| script.world.add_switch(SwitchId(id)));
    assert_eq!(script.wait(s(10)).world.cluster().voter_sets().count(), 1);
    script.now(&SWITCHES[..1], cut(&COORDINATORS), FOR_GOOD).restart_with(0, files, s(5)).wait(s(8));
    assert!(has_a_life(&script, 0) && script.servers(0) == [A]);
    script.now(&[A, SWITCHES[0], SWITCHES[2]], cut(&[B, C, SWITCHES[1], switch(3), switch(4)]), FOR_GOOD);
    assert_eq!(script.wait(s(10)).servers(0), [B]);
}

/// Switch 0 has the fence only in its memory, so the leader must not count it. Switch 2 never has it.
#[test]
fn a_fence_counts_only_once_it_is_on_the_disk() {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).spare_the_witnesses().stall_disks(&[0], s(20));
    script.now(&SWITCHES[2..], cut(&COORDINATORS), s(20));
    script.now(&[A], cut(&[&COORDINATORS[..], &SWITCHES].concat()), s(20));
    script.expect_of(&["fenced", "expired"], s(15), &["log: fenced 0.0"]);
    script.expect_of(&["expired"], s(8), &["log: expired 0.0"]);
}

/// The first process to restart is given a new life, which cannot be stored yet. The second must not recover the old one.
#[test]
fn a_switch_that_crashes_twice_while_most_disks_stall_loses_no_packet_when_they_go_on() {
    let mut script = Script::new();
    script.stall_disks(&[1, 2], s(4)).now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(s(1));
    script.now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(ms(2500));
    script.now(&SWITCHES[..1], cut(&[A]), s(1)).wait(s(3)).end();
}

/// No leader can tell the second process what became of the first one's request.
#[test]
fn nor_if_the_second_process_hears_no_leader_at_first() {
    let mut script = Script::new();
    script.stall_disks(&[1, 2], s(4)).now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(s(1));
    script.now(&SWITCHES[..1], cut(&COORDINATORS), s(2));
    script.now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(ms(2500));
    script.now(&SWITCHES[..1], cut(&[A]), s(1)).wait(s(3)).end();
}

#[test]
fn nor_if_it_starts_from_an_old_copy_of_the_disk() {
    let mut script = Script::new();
    let files = script.world.copy_switch_disk(SwitchId(0));
    script.stall_disks(&[1, 2], s(4)).now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(s(1));
    script.restart_with(0, files, ms(10)).wait(ms(2500));
    script.now(&SWITCHES[..1], cut(&[A]), s(1)).wait(s(3)).end();
}

/// The tables are gone from their disks, so none can recover. Each first tells its position while the others are out of reach.
#[test]
fn switches_that_can_only_join_do_so_though_the_leader_has_heard_them_one_at_a_time() {
    let mut script = Script::silent(ferry_sim::Setup::plain(2), 0);
    script.wait(s(2)).now(&SWITCHES, Harm::Crash, s(2));
    for id in 0..3 {
        let mut files = script.world.copy_switch_disk(SwitchId(id));
        files.table = None;
        script.world.replace_switch_disk(SwitchId(id), files);
    }
    script.wait(s(2));
    for heard in SWITCHES {
        let others = Vec::from_iter(SWITCHES.into_iter().filter(|&it| it != heard));
        script.now(&others, cut(&COORDINATORS), s(4)).wait(s(2));
        script.now(&[heard], cut(&COORDINATORS), s(2)).wait(s(2));
    }
    script.wait(s(5));
    assert!((0..3).all(|id| script.world.is_ready(SwitchId(id))), "the tier is down for good");
}

#[test]
fn a_switch_whose_disk_hangs_joins_again_after_a_crash() {
    let mut script = Script::new();
    script.world.stall_switch_disk(SwitchId(0), s(60));
    script.now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(s(10));
    assert!(script.world.is_ready(SwitchId(0)), "a hung disk keeps a switch out");
}

// Known issue: journal/bugs/replaced-recovery.md
#[test]
#[should_panic(expected = "NothingLost")]
fn nor_if_it_starts_from_an_old_copy_and_hears_no_leader() {
    let mut script = Script::new();
    let files = script.world.copy_switch_disk(SwitchId(0));
    script.stall_disks(&[1, 2], s(4));
    script.now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(s(1));
    script.now(&SWITCHES[..1], cut(&COORDINATORS), s(5)).restart_with(0, files, ms(10)).wait(ms(2500));
    script.now(&SWITCHES[..1], cut(&[A]), s(1)).wait(s(3)).end();
}
