//! Heirs within five seconds of a death, whatever else is cut off.

use ferry_sim::fault::{Cue, Harm};
use ferry_sim::traffic::SERVER;
use ferry_sim::{Setup, ms};
use ferry_wire::api::{Goal, Outcome};
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// A and B serve, and C is a spare. Returns a slot of A's, and a connection in it.
fn two_serving() -> (Script, u32, usize) {
    let mut script = Script::silent(Setup::plain(6), 0);
    script.grow().wait(s(1));
    let slot = (0..6).find(|&slot| script.servers(slot) == [A]).unwrap();
    let flow = script.world.traffic.open(SlotId(slot), true, true);
    script.skip(ms(100));
    (script, slot, flow)
}

/// A packet of the dead owner's connection enters at this switch, and must be reset at once.
#[track_caller]
fn expect_reset(script: &mut Script, flow: usize, switch: u16) {
    let refused =
        |script: &Script| [B, C].map(|heir| script.counter(heir, "refused_total")).iter().sum::<u64>();
    let before = refused(script);
    script.world.traffic.talk_through(flow, SERVER, SwitchId(switch));
    assert!(refused(script.wait(ms(50))) > before, "there is no reset\n{}", script.world.transcript);
}

/// As in the audit's seeds 553212 and 22261. The second time the other coordinators hear every instance.
#[test]
fn heirs_serve_within_five_seconds_though_the_leader_hears_no_instance() {
    for deaf in [&COORDINATORS[..], &[LEADER]] {
        let (mut script, _, flow) = two_serving();
        script.now(&[A], Harm::Freeze, FOR_GOOD).wait(ms(900)).now(&[A, B, C], cut(deaf), FOR_GOOD);
        expect_reset(script.wait(ms(4050)), flow, 0);
        script.end();
    }
}

/// B and C are both heard, and the leader knows that only C has the configuration.
#[test]
fn heirs_serve_within_five_seconds_though_one_has_missed_a_configuration() {
    let (mut script, _, flow) = two_serving();
    script.now(&COORDINATORS, mute(&[B], BREAKS), FOR_GOOD).configure(|config| config.timeouts.udp *= 2);
    expect_reset(script.wait(s(1)).now(&[A], Harm::Crash, FOR_GOOD).wait(ms(4950)), flow, 0);
    script.end();
}

/// The dead owner cannot have had this configuration.
#[test]
fn an_heir_that_is_cut_off_is_told_though_the_configuration_changes_just_after_it_is_named() {
    let (mut script, _, flow) = two_serving();
    let died_at = script.now(&[A], Harm::Crash, FOR_GOOD).world.now;
    script.at(Cue::FenceLogged, B, cut(&COORDINATORS), FOR_GOOD);
    while script.serving().contains(&0) {
        script.wait(ms(1));
    }
    script.wait(ms(5)).configure(|config| config.timeouts.udp *= 2);
    expect_reset(script.wait(died_at + ms(4950) - script.world.now), flow, 0);
    script.end();
}

/// The switches stop hearing the leader once they have the fence. They would hear either follower.
#[test]
fn heirs_serve_within_five_seconds_though_the_switches_stop_hearing_the_leader_after_the_fence() {
    let (mut script, _, flow) = two_serving();
    let died_at = script.now(&[A], Harm::Crash, FOR_GOOD).world.now;
    while script.world.ledger().fenced.is_empty() {
        script.wait(ms(1));
    }
    script.wait(ms(10)).now(&[LEADER], mute(&SWITCHES, BREAKS), FOR_GOOD);
    expect_reset(script.wait(died_at + ms(4950) - script.world.now), flow, 0);
    script.end();
}

/// It is one of three, it reaches every instance, and it goes on taking packets.
#[test]
fn heirs_serve_within_five_seconds_at_a_switch_that_is_cut_off_from_the_coordinators() {
    let (mut script, _, flow) = two_serving();
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).now(&[A], Harm::Crash, FOR_GOOD);
    expect_reset(script.wait(ms(4950)), flow, 0);
    script.end();
}

/// The drain does not wait for a switch that is out of reach. A is then a spare, and its host is switched off.
#[test]
fn a_live_flow_gets_through_a_switch_that_is_cut_off_from_the_coordinators_once_its_old_owner_is_gone() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, true);
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).begin(Goal::Drain(InstanceId(0))).wait(s(2));
    assert_eq!((script.serving(), script.outcome()), (vec![1], Some(Outcome::Complete)));
    let before = script.now(&[A], Harm::Crash, FOR_GOOD).counter(B, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    assert_eq!(script.wait(s(60)).counter(B, "packets_total"), before + 1, "a minute later");
    script.end();
}

/// The switches reach B and the leader all along.
#[test]
fn a_dead_owner_has_an_heir_within_five_seconds_though_the_leader_hears_no_instance() {
    let mut script = Script::new();
    script.begin(Goal::Scale(3)).wait(s(1));
    let dead = script.world.ledger().table.slots[0].owner;
    script.now(&[worker(dead.worker.instance().0)], Harm::Crash, s(60)).wait(ms(900));
    script.now(&[A, B, C], cut(&COORDINATORS), s(7)).wait(ms(4100));
    assert_ne!(script.world.ledger().table.slots[0].owner, dead);
}
