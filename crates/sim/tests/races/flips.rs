//! The switches get a move's new routes before the witnesses have stored its flip.

use std::time::Duration;

use ferry_sim::fault::{Cue, Harm};
use ferry_sim::{Setup, ms};
use ferry_wire::api::{Goal, Outcome};
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// A has just paused slot 1 for B, and no witness will store anything for a second.
fn paused_with_stalled_disks() -> Script {
    let mut script = Script::new();
    script.grow();
    while !script.world.transcript.lines.iter().any(|(_, line)| line.contains("holds")) {
        script.wait(Duration::from_micros(10));
    }
    script.stall_disks(&[0, 1, 2], s(1));
    script
}

#[test]
fn a_source_stops_forwarding_though_no_witness_has_stored_the_flip() {
    let mut script = paused_with_stalled_disks();
    let forwarded = script.wait(ms(10)).counter(A, "forwarded_packets_total");
    let served = script.counter(B, "packets_total");
    assert!(script.flood(50).wait(ms(20)).counter(B, "packets_total") > served);
    assert_eq!((script.counter(A, "forwarded_packets_total"), script.outcome()), (forwarded, None));
    assert_eq!(script.wait(s(2)).outcome(), Some(Outcome::Complete));
    script.end_with_no_lapse();
}

#[test]
fn a_log_that_loses_an_announced_flip_logs_it_again_though_the_source_is_dead() {
    let mut script = paused_with_stalled_disks();
    let disks = script.world.copy_the_disks();
    script.wait(ms(20)).now(&COORDINATORS, Harm::Crash, ms(100)).now(&[A], Harm::Crash, FOR_GOOD);
    // The witnesses forget what their disks have yet to store. Switch 2 keeps its new route.
    script.now(&SWITCHES[..2], Harm::Crash, ms(100)).now(&SWITCHES[2..], cut(&COORDINATORS), FOR_GOOD);
    script.world.rewind_the_disks(disks);
    for step in 0..100 {
        // The log has restarted with two witnesses, and never hears A or the third.
        if step == 15 {
            script.confirm_the_log();
        }
        script.run_on(ms(100));
        assert!(script.servers(1).iter().all(|&server| server == B));
    }
    let owner = script.world.cluster().table.slots[1].owner.worker.instance().0;
    assert_eq!(
        (script.servers(1), owner, script.servers(0).len()),
        (vec![B], 1, 1),
        "{}",
        script.world.transcript
    );
}

/// Whether a new connection in the slot works through switch 2.
fn opens_through_the_last_switch(script: &mut Script, slot: u32) -> bool {
    script.world.traffic.switches = vec![SwitchId(2)];
    let flow = script.world.traffic.open(SlotId(slot), true, true);
    script.run_on(s(1));
    script.world.traffic.is_answered(flow)
}

#[test]
fn a_switch_that_alone_has_a_lost_flip_finds_the_successor_of_its_dead_destination() {
    for dead in [&[B][..], &[A, B]] {
        let mut script = paused_with_stalled_disks();
        let disks = script.world.copy_the_disks();
        script.wait(ms(20)).now(&COORDINATORS, Harm::Crash, ms(100)).now(dead, Harm::Crash, FOR_GOOD);
        script.now(&SWITCHES[..2], Harm::Crash, ms(100)).now(&SWITCHES[2..], cut(&COORDINATORS), FOR_GOOD);
        script.world.rewind_the_disks(disks);
        script.world.talking = false;
        for step in 0..300 {
            if step == 15 {
                script.confirm_the_log();
            }
            script.run_on(ms(100));
            assert!(script.servers(1).len() <= 1);
        }
        assert!(opens_through_the_last_switch(&mut script, 1), "{}", script.world.transcript);
    }
}

/// The disks lose a move from A to B that was released, and the witnesses that stored its plan are cut off. The log gives
/// the same epoch to a move from A to C, and takes A's word of the release to be about that one.
#[test]
fn a_rewound_log_announces_no_flip_of_a_move_that_the_witnesses_never_stored() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let disks = script.wait(s(1)).world.copy_the_disks();
    CONTROL_PLANE.into_iter().for_each(|site| _ = script.at(Cue::Held, site, Harm::Crash, s(1)));
    script.now(&SWITCHES[2..], cut(&COORDINATORS), ms(500));
    assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(ms(500)).servers(0), [B]);
    script.now(&[B, SWITCHES[0], SWITCHES[1]], cut(&COORDINATORS), FOR_GOOD).world.rewind_the_disks(disks);
    script.run_on(s(4));
    script.begin(Goal::Drain(InstanceId(0))).run_on(s(2));
    // A new leader asks how each open move ended.
    script.now(&COORDINATORS, Harm::Crash, ms(100)).run_on(s(4));
    assert_eq!((script.serving(), script.servers(0)), (vec![2], vec![B]), "{}", script.world.transcript);
    assert!(
        opens_through_the_last_switch(&mut script, 0),
        "a switch sends the slot to a worker that never had it"
    );
}

#[test]
fn a_tier_at_rest_says_that_it_cannot_fail_over_while_most_witnesses_cannot_write() {
    for stalled in [&[1][..], &[1, 2]] {
        let mut script = Script::new();
        script.wait(s(2)).stall_disks(stalled, s(8));
        let view = script.wait(s(6)).leaders_view();
        let named = if stalled.len() > 1 { vec![SwitchId(1), SwitchId(2)] } else { Vec::new() };
        assert_eq!((view.quorum.can_fail_over, view.awaited_witnesses), (named.is_empty(), named));
        assert!(script.wait(s(4)).leaders_view().quorum.can_fail_over);
    }
}
