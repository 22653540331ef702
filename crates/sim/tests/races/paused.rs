//! A virtual machine is paused, and its clock stands still meanwhile. So on waking it takes its lease to hold.

use std::time::Duration;

use ferry_sim::fault::Harm;
use ferry_sim::{Promise, Setup, Violation, ms};
use ferry_wire::api::Request;
use ferry_wire::{InstanceId, SlotId};

use crate::script::*;

/// Opens a connection and a UDP flow every 20 ms, and returns the checker's objections.
fn open_for(script: &mut Script, span: Duration) -> Vec<Violation> {
    let step = |_| {
        for tcp in [true, false] {
            script.world.traffic.open(SlotId(0), true, tcp);
        }
        script.run_on(ms(20))
    };
    (0..span.as_millis() / 20).flat_map(step).collect()
}

/// A takes itself for the owner until it reads a datagram, which is the one objection that no design can avoid.
#[test]
fn an_instance_that_wakes_after_its_failover_sends_only_what_came_as_it_stopped_and_gives_no_port_twice() {
    for seed in 0..8 {
        let script = &mut Script::silent(Setup { socket_datagrams: 4096, ..Setup::plain(1) }, seed);
        let mut objections = open_for(script.wait(s(1) + ms(60) * seed as u32), s(1));
        let before = script.now(&[A], cut(&COORDINATORS), s(8)).counter(A, "packets_total");
        objections.extend(open_for(script.now(&[A], Harm::Pause, s(6)), s(7)));
        assert_eq!(script.servers(0), [B]);
        // What came in the first 60 ms cannot be told from drift.
        let after_waking = script.counter(A, "packets_total") - before;
        assert!(after_waking <= 8, "seed {seed}: {after_waking} packets");
        objections.retain(|it| it.promise != Promise::OneOwner);
        assert_eq!(objections, [], "seed {seed}");
    }
}

/// So short a pause is what a live migration takes.
#[test]
fn a_pause_that_is_shorter_than_the_lease_costs_no_packet_and_no_flow() {
    for (victim, span) in
        [A, SWITCHES[0], LEADER].into_iter().flat_map(|it| [30, 300, 900].map(|span| (it, ms(span))))
    {
        let mut script = Script::with(Setup { socket_datagrams: 4096, ..Setup::plain(2) });
        assert_eq!(script.now(&[victim], Harm::Pause, span).wait(s(5)).serving(), [0]);
        script.grow().wait(s(2)).end();
    }
}

/// What came meanwhile seems as old as the pause, so replies to younger flows are refused.
#[test]
fn a_long_pause_of_a_switch_remaps_no_flow_and_misdelivers_no_packet() {
    let mut script = Script::with(Setup { socket_datagrams: 4096, ..Setup::plain(2) });
    let objections = script.now(&SWITCHES[..1], Harm::Pause, s(10)).run_on(s(11));
    assert!(objections.iter().all(|it| it.promise == Promise::NotRefused), "{objections:?}");
    script.wait(s(5)).end();
}

/// How many of 40 UDP flows to one server open, in a slot that has 31 ports.
fn udp_flows_that_open(script: &mut Script) -> usize {
    let flows = Vec::from_iter((0..40).map(|_| script.world.traffic.ask_the_popular_server(SlotId(2047))));
    script.wait(ms(100));
    flows.into_iter().filter(|&flow| script.world.traffic.is_answered(flow)).count()
}

#[test]
fn successors_keep_to_an_eighth_of_the_ports_until_the_failed_instance_is_back_or_forgotten() {
    for comes_back in [true, false] {
        let script = &mut Script::silent(Setup { busy_slots: vec![SlotId(2047)], ..Setup::plain(2048) }, 0);
        let is_named =
            |script: &mut Script| script.status().problems.iter().any(|it| it.topic == "failed instances");
        script.wait(s(1)).now(&[A], Harm::Freeze, if comes_back { s(30) } else { FOR_GOOD }).wait(s(20));
        assert!(is_named(script) && (1..=4).contains(&udp_flows_that_open(script)));
        if !comes_back {
            script.request(Request::ForgetInstance { instance: InstanceId(0), key: None });
        }
        assert!(!is_named(script.wait(s(20))) && udp_flows_that_open(script) > 12);
        script.end();
    }
}
