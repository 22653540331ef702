//! Time in which the tier may have lost a flow's packets is not idle time.

use std::time::Duration;

use ferry_sim::fault::{Ailment, Harm};
use ferry_sim::traffic::{CLIENT, Class};
use ferry_sim::{Detail, Dice, Setup, Stop, World, ms, operator};
use ferry_wire::api::Goal;
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// UDP times out after 2 s and DNS after 5 s. The router's hold time is the default, 30 s.
fn quiet() -> Script {
    let mut setup = Setup::plain(1);
    setup.config.limits.switch_store = bytesize::ByteSize::kib(128);
    let mut script = Script::silent(setup, 0);
    script.wait(s(1));
    script
}

fn open(script: &mut Script) -> usize {
    let flow = script.world.traffic.open(SlotId(0), true, false);
    assert!(script.wait(ms(10)).world.traffic.is_answered(flow));
    flow
}

fn flows(script: &Script) -> u64 {
    script.counter(script.servers(0)[0], "flows")
}

fn until_ready(script: &mut Script) -> &mut Script {
    while !(0..3).all(|id| script.wait(ms(10)).world.is_ready(SwitchId(id))) {}
    script
}

/// The fault has just ended. The flow's next packet comes almost a timeout later, and then no more.
#[track_caller]
fn is_kept_for_one_timeout(script: &mut Script, flow: usize) {
    assert_eq!(flows(script.wait(ms(1700))), 1, "it ended while its packets were lost");
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(1));
    assert_eq!(flows(script.wait(s(4))), 0);
    script.end();
}

/// Some switch has just become ready. The router may take its hold time to use it, whatever packets come meanwhile.
#[track_caller]
fn is_kept_until_the_router_must_be_back(script: &mut Script, flow: usize) {
    script.world.traffic.switches = vec![SwitchId(1)];
    let other = script.world.traffic.open(SlotId(0), true, false);
    assert_eq!(flows(script.wait(ms(31_700))), 2, "it ended while its packets were lost");
    [flow, other].into_iter().for_each(|it| script.world.traffic.talk_through(it, CLIENT, SwitchId(1)));
    assert_eq!(flows(script.wait(s(5))), 0);
    script.end();
}

#[test]
fn a_flow_outlasts_a_time_in_which_no_switch_is_ready() {
    let script = &mut quiet();
    let flow = open(script);
    script.now(&SWITCHES, cut(&[COORDINATORS, [A, B, C]].concat()), s(15)).wait(s(15));
    is_kept_until_the_router_must_be_back(until_ready(script), flow);
}

#[test]
fn or_in_which_all_are_dead_or_frozen_for_longer_than_the_routers_hold_time() {
    for harm in [Harm::Crash, Harm::Freeze] {
        let script = &mut quiet();
        let flow = open(script);
        let script = until_ready(script.now(&SWITCHES, harm, s(50)).wait(s(50)));
        is_kept_until_the_router_must_be_back(script, flow);
    }
}

/// Some switch is ready throughout. One has just come back as the others have SIGTERM.
#[test]
fn or_in_which_the_router_may_have_left_the_old_switches_before_it_takes_up_a_new_one() {
    let script = &mut quiet();
    until_ready(script.now(&SWITCHES[1..2], Harm::Crash, ms(100)).wait(ms(500))).wait(s(6));
    let flow = open(script);
    [0, 2].into_iter().for_each(|id| stop(script, id, None));
    assert_eq!(flows(script.wait(s(24))), 1, "it ended while its packets were lost");
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(1));
    assert_eq!(flows(script.wait(s(8))), 0);
}

/// It drops nothing itself, and comes back as the same process.
#[test]
fn and_a_time_in_which_a_switchs_host_is_unplugged_or_paused() {
    for harm in [cut(&[COORDINATORS, [A, B, C]].concat()), Harm::Pause] {
        let script = &mut quiet();
        let flow = open(script);
        if matches!(harm, Harm::Pause) {
            script.now(&SWITCHES[..1], cut(&[A, B, C]), s(4));
        }
        is_kept_for_one_timeout(script.now(&SWITCHES[..1], harm, s(4)).wait(s(4)), flow);
    }
}

/// With no route, not even the answers to the workers' pings reach a switch.
fn silence_the_edge(script: &mut Script, lasts: Duration) -> &mut Script {
    (0..script.world.next_hops.len()).for_each(|hop| script.world.afflict(hop, Ailment::Mute, lasts));
    script
}

/// The switches stay ready, but a router with BFD has left them.
#[test]
fn the_router_is_waited_for_after_a_brief_cut_of_every_switch_from_the_network() {
    // There no worker is on another host.
    if on_rings() {
        return;
    }
    let script = &mut quiet();
    let flow = open(script);
    silence_the_edge(script, ms(1600)).now(&SWITCHES, cut(&[COORDINATORS, [A, B, C]].concat()), ms(1300));
    is_kept_until_the_router_must_be_back(script.wait(ms(1600)), flow);
}

fn set_links(script: &mut Script, is_up: bool) -> &mut Script {
    (0..3).for_each(|id| script.world.set_link(SwitchId(id), is_up));
    script
}

/// The workers hear the switches throughout, as they do on one host.
#[test]
fn and_after_their_hosts_have_lost_their_links_for_any_time() {
    for lasts in [ms(10), s(50)] {
        let script = &mut quiet();
        let flow = open(script);
        set_links(silence_the_edge(script, lasts), false).wait(lasts);
        is_kept_until_the_router_must_be_back(set_links(script, true), flow);
    }
}

#[test]
fn a_link_that_stays_down_keeps_no_flow_once_packets_have_come_by_another() {
    let script = &mut quiet();
    open(set_links(script, false).wait(s(1)));
    assert_eq!([s(30), s(8)].map(|wait| flows(script.wait(wait))), [1, 0]);
}

#[test]
fn a_strangers_datagram_shows_no_other_link() {
    let script = &mut quiet();
    let flow = open(script);
    set_links(silence_the_edge(script, s(50)), false).wait(s(1));
    for node in &mut script.world.nodes {
        let Some(process) = &mut node.process else { continue };
        let now = process.clock.read(script.world.now);
        process.machine().handle_edge(now, now, ([192, 0, 2, 99], 9).into(), b"anybody there?");
    }
    is_kept_until_the_router_must_be_back(set_links(script.wait(s(49)), true), flow);
}

#[test]
fn a_restored_tier_refuses_lost_flows_until_the_router_must_be_using_its_switches() {
    let script = &mut quiet();
    let (flow, backup) = (open(script), script.world.back_up());
    script.now(&[SWITCHES, [A, B, C]].concat(), Harm::Crash, s(1)).lose_the_log().restore(&backup);
    script.takes_over(s(6)).wait(s(24)).world.traffic.talk(flow, CLIENT);
    assert_eq!(flows(script.wait(ms(100))), 0, "it was remapped");
    open(script.wait(s(14)));
}

#[test]
fn and_a_switchs_death_that_is_shorter_than_its_timeout() {
    let script = &mut quiet();
    let flow = open(script);
    script.wait(ms(500)).now(&SWITCHES[..1], Harm::Crash, ms(900)).wait(ms(850));
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(0));
    is_kept_for_one_timeout(script.wait(ms(50)), flow);
}

/// The slot may move on as soon as the cut has healed.
#[test]
fn and_a_cut_in_which_the_store_is_full() {
    for moves in [false, true] {
        let script = &mut quiet();
        let (flow, other) = (open(script), script.world.traffic.open(SlotId(0), true, true));
        script.wait(ms(10)).now(&[A], cut(&SWITCHES), s(8));
        for _ in 0..4000 {
            script.world.traffic.talk_through(other, CLIENT, SwitchId(0));
            script.wait(ms(1) / 8);
        }
        for _ in 0..5 {
            script.wait(ms(1490)).world.traffic.talk_through(flow, CLIENT, SwitchId(0));
        }
        assert!(script.wait(ms(50)).counter(switch(0), "dropped_total") > 5);
        if moves {
            script.begin(Goal::Drain(InstanceId(0)));
        }
        assert_eq!(flows(script.wait(ms(1700))), 2, "it ended while its packets were lost");
        assert_eq!((flows(script.wait(s(3))), script.servers(0) != [A]), (1, moves));
    }
}

#[test]
fn a_fault_that_loses_nothing_keeps_no_flow() {
    let script = &mut quiet();
    open(script);
    assert_eq!(flows(script.now(&SWITCHES[..1], Harm::Freeze, s(8)).wait(s(9))), 0);
}

#[test]
fn each_class_of_flow_is_kept_for_its_own_timeout() {
    let script = &mut quiet();
    open(script);
    script.world.traffic.ask(SlotId(0), Class::Query);
    until_ready(script.wait(ms(10)).now(&SWITCHES[..1], Harm::Crash, s(8)).wait(s(8)));
    assert_eq!([1500, 2000, 3000].map(|wait| flows(script.wait(ms(wait)))), [2, 1, 0]);
}

fn stop(script: &mut Script, id: u16, timeout: Option<Duration>) {
    let stop = Stop { routed_around_after: s(30), restart_after: Some(ms(100)) };
    script.world.terminate_switch_within(SwitchId(id), stop, timeout);
}

#[test]
fn an_idle_switch_that_has_had_sigterm_serves_for_the_routers_hold_time() {
    let script = &mut quiet();
    stop(script, 0, None);
    script.wait(ms(29_900)).world.traffic.switches = vec![SwitchId(0)];
    open(script);
    script.skip(ms(1)).expect_of(&["exits"], s(5), &["switch 0 exits"]).end();
}

#[test]
fn one_that_stands_still_until_after_that_delivers_what_came_in_time() {
    let script = &mut quiet();
    let flow = script.world.traffic.open(SlotId(0), true, true);
    stop(script.wait(ms(10)), 0, None);
    script.wait(s(28)).now(&SWITCHES[..1], Harm::Freeze, s(6)).wait(s(1));
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(0));
    let before = script.counter(A, "packets_total");
    assert!(script.wait(s(6)).counter(A, "packets_total") > before, "it was dropped");
}

#[test]
fn one_whose_drain_is_cut_short_has_flows_kept_until_then() {
    let script = &mut quiet();
    let flow = open(script);
    script.world.terminate_switch(SwitchId(0), Stop { routed_around_after: ms(10), restart_after: None });
    is_kept_for_one_timeout(script.wait(s(30)), flow);
}

#[test]
fn flows_end_on_time_throughout_a_rolling_restart() {
    let script = &mut quiet();
    for id in [0, 1, 2, 0] {
        stop(script, id, None);
        for _ in 0..35 {
            script.world.traffic.switches = vec![SwitchId((id + 1) % 3)];
            open(script);
            assert!(flows(script.wait(s(1))) <= 2, "idle flows are kept");
        }
        assert!(script.world.is_ready(SwitchId(id)));
    }
}

/// The router sends the dead owner's flow to the dead switch for 18 s. The successor may start only after the `forget`.
#[test]
fn to_forget_a_switch_ends_no_quarantine_early() {
    for is_successor_new in [false, true] {
        let script = &mut quiet();
        let flow = open(script);
        script.now(&[SWITCHES[0], A], Harm::Crash, FOR_GOOD);
        if is_successor_new {
            script.now(&[B, C], Harm::Crash, s(8));
        }
        script.wait(s(3)).forget(0);
        for _ in 0..15 {
            script.wait(s(1)).world.traffic.talk_through(flow, CLIENT, SwitchId(0));
        }
        script.wait(s(1)).world.traffic.talk_through(flow, CLIENT, SwitchId(1));
        assert_eq!(flows(script.wait(ms(100))), 0, "it was remapped");
        script.wait(s(21)).world.traffic.switches = vec![SwitchId(1)];
        open(script);
    }
}

#[test]
fn a_forgotten_switch_is_allowed_for_though_every_other_node_has_restarted_since() {
    let script = &mut quiet();
    script.now(&SWITCHES[..1], Harm::Crash, FOR_GOOD).wait(s(3)).forget(0).wait(s(1));
    script.now(&SWITCHES[1..], Harm::Crash, ms(10)).wait(s(1)).now(&[A, B, C], Harm::Crash, ms(10));
    script.wait(s(10)).world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(1500)).world.traffic.talk(flow, CLIENT);
    assert_eq!(flows(script.wait(s(18))), 1, "it ended while its packets were lost");
}

#[test]
fn so_is_one_that_stopped_before_the_router_had_left_it_by_a_worker_that_has_started_since() {
    let script = &mut quiet();
    script.world.terminate_switch(SwitchId(0), Stop { routed_around_after: ms(10), restart_after: None });
    script.wait(s(3)).now(&[A, B, C], Harm::Crash, ms(10)).wait(s(10)).world.traffic.switches =
        vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(1500)).world.traffic.talk(flow, CLIENT);
    assert_eq!(flows(script.wait(s(15))), 1, "it ended while its packets were lost");
    assert_eq!((flows(script.wait(s(15))), script.world.cluster().table.unlisted_route), (0, 0));
}

#[test]
fn a_flow_outlasts_a_time_in_which_the_table_lists_no_switch() {
    let script = &mut quiet();
    let flow = open(script);
    for id in 0..3 {
        let stop = Stop { routed_around_after: ms(10), restart_after: Some(s(15)) };
        script.world.terminate_switch_within(SwitchId(id), stop, None);
    }
    assert_eq!(script.wait(s(45)).world.cluster().table.switches().count(), 0);
    is_kept_until_the_router_must_be_back(until_ready(script), flow);
}

/// The source cannot say since when the router may have left that switch, for it has heard no switch for a while.
#[test]
fn a_worker_that_starts_beside_a_dead_switch_keeps_the_flows_that_its_source_has_kept_for_that() {
    let script = &mut quiet();
    let flow = open(script);
    script.now(&SWITCHES[..1], Harm::Crash, s(24)).wait(s(12)).now(&[A], cut(&SWITCHES), s(3)).wait(s(4));
    script.now(&[B, C], Harm::Crash, ms(10)).wait(s(2)).begin(Goal::Drain(InstanceId(0))).wait(s(6));
    assert_ne!(script.servers(0), [A]);
    is_kept_for_one_timeout(script, flow);
}

fn in_format_9() -> Script {
    let mut world = World::new(Setup::plain(1), Dice::new(0), Detail::Steps);
    world.found_in_format(9);
    operator::start(&mut world, 1).unwrap();
    let mut script = Script { world, stream: None };
    script.wait(s(1));
    script
}

/// There a switch cannot say that it has lost nothing.
#[test]
fn in_format_9_any_long_silence_counts_as_a_loss() {
    let script = &mut in_format_9();
    let flow = open(script);
    is_kept_for_one_timeout(script.now(&SWITCHES[..1], Harm::Freeze, s(8)).wait(s(8)), flow);
}

/// Freezes a switch for so long, and has its socket drop a packet of this flow at the end.
fn overflow(script: &mut Script, flow: usize, lasts: Duration) -> &mut Script {
    let other = script.world.traffic.open(SlotId(0), true, true);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, lasts);
    (0..4096).for_each(|_| script.world.traffic.talk_through(other, CLIENT, SwitchId(0)));
    script.wait(lasts - ms(10)).world.traffic.talk_through(flow, CLIENT, SwitchId(0));
    script.wait(ms(10))
}

#[test]
fn and_so_does_a_drop_in_a_stall_that_is_much_shorter_than_a_lease() {
    let script = &mut in_format_9();
    let flow = open(script);
    overflow(script.wait(ms(1400)), flow, ms(300));
    assert_eq!(flows(script.wait(ms(1700))), 2, "it ended while its packets were lost");
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(1));
    assert_eq!(flows(script.wait(s(7))), 1);
}
