//! What a server sends for a dead owner's UDP flow reaches no other client, and that flow's own client is told.

use std::collections::BTreeSet;
use std::time::Duration;

use ferry_sim::fault::Harm;
use ferry_sim::traffic::{CLIENT, SERVER};
use ferry_sim::{Detail, Dice, Rings, Setup, World, ms, operator};
use ferry_wire::SlotId;

use super::old_copies::copy_all;
use crate::script::*;

/// It has 31 ports.
const SLOT: SlotId = SlotId(2047);
const TIMEOUT: Duration = s(20);

/// Its clients try again when they are refused.
fn tier(stray_replies_per_s: u32) -> Script {
    let rings = on_rings().then_some(Rings::PLAIN);
    let mut setup = Setup { busy_slots: vec![SLOT], retries: true, rings, ..Setup::plain(2048) };
    setup.config.timeouts.udp = TIMEOUT;
    setup.config.limits.stray_replies_per_s = stray_replies_per_s;
    let mut world = World::new(setup, Dice::new(0), Detail::Packets);
    operator::start(&mut world, 1).unwrap();
    let mut script = Script { world, stream: None };
    script.wait(s(1));
    script
}

/// Opens as many flows to one server as the slot allows. Gives them, and their ports.
fn fill(script: &mut Script) -> (Vec<usize>, BTreeSet<String>) {
    script.world.transcript.lines.clear();
    let mut flows = Vec::from_iter((0..40).map(|_| script.world.traffic.ask_the_popular_server(SLOT)));
    send(wait(script, ms(1200)), &flows, CLIENT);
    flows.retain(|&flow| script.world.traffic.is_answered(flow));
    let port = |line: &str| Some(line.split_once("side: Outside, source: 203.")?.1.split(',').next()?.into());
    (flows, script.world.transcript.lines.iter().filter_map(|it| port(&it.1)).collect())
}

#[track_caller]
fn send(script: &mut Script, flows: &[usize], from: usize) {
    flows.iter().for_each(|&flow| script.world.traffic.talk(flow, from));
    wait(script, ms(100));
}

/// The checker's own record of the owners cannot follow a log that was put back with all its witnesses.
#[track_caller]
fn wait(script: &mut Script, span: Duration) -> &mut Script {
    match script.world.cluster().table.resumption {
        0 => _ = script.wait(span),
        _ => _ = script.run_on(span),
    }
    script
}

fn crash_owner(script: &mut Script) -> &mut Script {
    let owner = script.servers(SLOT.0);
    script.now(&owner, Harm::Crash, s(4)).wait(s(5))
}

/// It asserts nothing of the streams itself, so it shows that the checker follows one through a pause.
#[test]
fn a_stream_that_pauses_for_under_two_timeouts_while_its_owner_dies_reaches_no_other_client() {
    for is_heard_first in [false, true] {
        let script = &mut tier(1000);
        let (old, _) = fill(script);
        crash_owner(script).wait(TIMEOUT + s(5));
        send(script, if is_heard_first { &old } else { &[] }, SERVER);
        assert!(!fill(script).0.is_empty());
        send(script, &old, SERVER);
    }
}

#[test]
fn the_successor_in_an_old_copy_of_the_log_gives_out_no_port_of_an_owner_that_the_copy_lacks() {
    let script = &mut tier(1000);
    let (disks, copies) = (script.world.copy_the_disks(), copy_all(script));
    let (old, old_ports) = fill(crash_owner(script));
    script.now(&[A, B, C], Harm::Crash, s(4)).now(&COORDINATORS, Harm::Crash, s(4));
    (0..).zip(copies).for_each(|(id, files)| _ = script.restart_with(id, files, s(4)));
    script.world.rewind_the_disks(disks);
    script.run_on(s(12));
    assert!(!old.is_empty() && script.servers(SLOT.0).len() == 1);
    assert_eq!(fill(script).1, BTreeSet::new());

    let mut ports = BTreeSet::new();
    for _ in 0..6 {
        send(wait(script, TIMEOUT / 2), &old, SERVER);
        ports.extend(fill(script).1);
    }
    assert!(!ports.is_empty() && ports.is_disjoint(&old_ports), "{ports:?} {old_ports:?}");
}

/// The backup lacks a failover, so it would give the restored tier the paused owner's order of ports.
#[test]
fn a_restored_tier_gives_out_no_port_of_an_owner_that_was_paused_in_the_lost_one() {
    for (is_fenced_first, is_reconfigured) in [(true, false), (false, false), (true, true)] {
        let script = &mut tier(1000);
        let backup = script.world.back_up();
        if is_reconfigured {
            script.configure(|config| config.limits.stray_replies_per_s += 1).wait(s(1));
        }
        let (_, old_ports) = fill(crash_owner(script));
        let owner = script.servers(SLOT.0);
        script.now(&owner, Harm::Freeze, FOR_GOOD).wait(if is_fenced_first { s(5) } else { ms(1) });
        let router_takes = script.world.setup.config.timing.router_leaves_within();
        let (_, ports) =
            fill(script.lose_the_log().restore(&backup).wait(s(15) + router_takes + TIMEOUT * 2));
        assert!(!old_ports.is_empty() && !ports.is_empty());
        assert!(ports.is_disjoint(&old_ports), "{ports:?} {old_ports:?}");
    }
}

/// The checker wants each of their packets passed or answered.
#[test]
fn listeners_that_speak_after_the_quarantine_are_all_told_whatever_the_rate_of_replies() {
    let script = &mut tier(1);
    let flows = Vec::from_iter((0..10).map(|_| script.world.traffic.open(SLOT, false, false)));
    crash_owner(script.wait(ms(100)));
    (0..3).for_each(|_| send(script.wait(TIMEOUT / 2), &flows, SERVER));
    send(script, &flows, CLIENT);
    script.end();
}
