//! After a death, a UDP client that has been refused and tries again is back within seconds. UDP has its default timeout.

use std::time::Duration;

use ferry_sim::fault::{Harm, Site};
use ferry_sim::traffic::{CLIENT, SERVER};
use ferry_sim::{Branch, Detail, Dice, Rings, Setup, World, ms, operator};
use ferry_wire::api::Goal;
use ferry_wire::config::Timeouts;
use ferry_wire::{SlotId, SwitchId};

use crate::script::*;

const SLOT: SlotId = SlotId(0);
/// A quarantine, and time for the report that follows it.
const UNTIL_CLEAN: Duration = s(125);

fn in_format(format: u8) -> Script {
    let mut setup = Setup { retries: true, rings: on_rings().then_some(Rings::PLAIN), ..Setup::plain(2) };
    setup.config.timeouts = Timeouts::default();
    let mut world = World::new(setup, Dice::new(0), Detail::Packets);
    world.found_in_format(format);
    operator::start(&mut world, 1).unwrap();
    world.traffic.switches = vec![SwitchId(1)];
    Script { world, stream: None }
}

/// Opens a translated flow and a balanced one, unless they are refused.
fn open(script: &mut Script) -> [usize; 2] {
    let flows = [true, false].map(|nat| script.world.traffic.open(SLOT, nat, false));
    script.wait(ms(100));
    flows
}

/// Kills the slot's owner, which starts again soon, and waits for its successor.
fn kill_owner(script: &mut Script, with: &[Site]) {
    let owner = script.servers(SLOT.0);
    script.now(with, Harm::Crash, FOR_GOOD).now(&owner, Harm::Crash, s(4)).wait(s(5));
    assert_eq!(script.servers(SLOT.0).len(), 1);
}

/// Both ends of each flow send twice a second, for three seconds. Returns how many packets were refused each client.
fn refusals(script: &mut Script, flows: [usize; 2]) -> [usize; 2] {
    script.world.transcript.lines.clear();
    for _ in 0..6 {
        for (flow, from) in flows.into_iter().flat_map(|flow| [(flow, CLIENT), (flow, SERVER)]) {
            script.world.traffic.talk(flow, from);
        }
        script.wait(ms(600));
    }
    let count = |what: String| script.world.transcript.lines.iter().filter(|it| it.1.contains(&what)).count();
    flows.map(|flow| count(format!("Refusal {{ flow: {flow}, to: {CLIENT},")))
}

#[test]
fn a_dead_owners_flows_and_new_ones_are_refused_for_a_second_even_beside_a_dead_switch() {
    for with in [&[], &SWITCHES[..1]] {
        let script = &mut in_format(ferry_wire::VERSION);
        let old = open(script.wait(s(1)));
        kill_owner(script, with);
        assert_eq!(refusals(script, old), [2, 2]);
        assert!(script.reached(Branch::ReturnedAfterRefusal));
        let new = open(script);
        assert_eq!(refusals(script.begin(Goal::Scale(2)), new), [2, 2]);
        assert!(new.into_iter().all(|flow| script.world.traffic.is_answered(flow)));
        script.end();
    }
}

#[test]
fn so_they_are_after_each_of_six_deaths_that_leave_time_for_the_slot_to_be_clean() {
    let script = &mut in_format(ferry_wire::VERSION);
    for _ in 0..6 {
        let flows = open(script.wait(s(1)));
        kill_owner(script, &[]);
        assert_eq!(refusals(script, flows), [2, 2]);
        // The servers were orphans until their clients came back.
        script.skip(UNTIL_CLEAN + UNTIL_CLEAN);
    }
    script.end();
}

#[test]
fn the_fourth_of_four_quick_deaths_costs_the_whole_quarantine() {
    let script = &mut in_format(ferry_wire::VERSION);
    let flows = open(script.wait(s(1)));
    for expected in [2, 2, 2, 6] {
        kill_owner(script, &[]);
        assert_eq!(refusals(script, flows), [expected; 2]);
    }
    script.end();
}

#[test]
fn a_client_has_been_sent_two_errors_by_the_time_that_it_is_admitted() {
    let script = &mut in_format(ferry_wire::VERSION);
    let flows = open(script.wait(s(1)));
    kill_owner(script, &[]);
    for flow in flows {
        script.world.transcript.lines.clear();
        for _ in 0..2 {
            script.world.traffic.talk(flow, CLIENT);
            script.wait(ms(1300));
        }
        let kinds = ["Refusal", "Repeated", "Passed"];
        let lines = script.world.transcript.lines.iter();
        let seen = Vec::from_iter(lines.filter_map(|it| kinds.into_iter().find(|kind| it.1.contains(kind))));
        assert_eq!(seen[..3], kinds);
    }
    script.end();
}
