//! UDP flows whose ends keep sending through a long fault. Each keeps its port, or else its client is told.

use std::time::Duration;

use ferry_sim::fault::{Ailment, Harm, Way};
use ferry_sim::traffic::{CLIENT, SERVER};
use ferry_sim::{Defect, Detail, Dice, Promise, Rings, Setup, World, ms, operator};
use ferry_wire::api::{Goal, Request};
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// A serves one slot, with one translated UDP flow. Its timeout is 2 s.
fn with_a_flow() -> (Script, usize) {
    with_a_flow_in(Setup::plain(1))
}

fn with_a_flow_in(setup: Setup) -> (Script, usize) {
    let setup = Setup { rings: on_rings().then_some(Rings::PLAIN), ..setup };
    let mut world = World::new(setup, Dice::new(0), Detail::Packets);
    operator::start(&mut world, 1).unwrap();
    let mut script = Script { world, stream: None };
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10));
    (script, flow)
}

/// The client sends twice a second, through the first switch.
fn keep_alive(script: &mut Script, flow: usize, span: Duration) {
    for _ in 0..span.as_millis() / 500 {
        script.world.traffic.talk_through(flow, CLIENT, SwitchId(0));
        script.wait(ms(500));
    }
}

/// Until the client was first refused, all its packets must have left from one public port.
#[track_caller]
fn assert_not_silently_remapped(script: &Script) {
    let lines = script.world.transcript.lines.iter().map(|(_, line)| line);
    let mut ports: Vec<_> = lines
        .take_while(|line| !(line.contains("Refusal") && line.contains("to: 0")))
        .filter_map(|line| line.split_once("side: Outside, source: 203.")?.1.split(',').next())
        .collect();
    ports.dedup();
    assert_eq!(ports.len(), 1, "silently remapped: {ports:?}");
}

#[track_caller]
fn assert_lived_on(script: &mut Script) {
    assert_not_silently_remapped(script);
    assert_eq!(script.counter(A, "refused_total"), 0);
    script.end();
}

/// Every packet is accepted, half a second after the one before.
#[test]
fn a_flow_lives_on_while_its_packets_wait_for_an_owner_that_is_cut_off_from_the_switches() {
    for cut_for in [s(12), s(40)] {
        let (script, flow) = &mut with_a_flow();
        keep_alive(script.now(&[A], cut(&SWITCHES), cut_for), *flow, cut_for + s(15));
        assert_lived_on(script);
    }
}

#[test]
fn a_flow_lives_on_while_its_packets_wait_in_a_frozen_switch() {
    for frozen_for in [s(12), s(40)] {
        let (script, flow) = &mut with_a_flow();
        keep_alive(script.now(&SWITCHES[..1], Harm::Freeze, frozen_for), *flow, frozen_for + s(3));
        assert_lived_on(script);
    }
}

/// It asserts nothing of its own. So the mutant that names it shows that the checker sees such a remap in any run.
#[test]
fn the_checker_accepts_what_comes_out_after_a_long_freeze() {
    let (script, flow) = &mut with_a_flow();
    keep_alive(script.now(&SWITCHES[..1], Harm::Freeze, s(12)), *flow, s(15));
    script.end();
}

#[test]
fn a_flow_lives_on_while_its_packets_wait_briefly_at_a_switch_that_has_long_been_silent() {
    let (script, flow) = &mut with_a_flow();
    script.now(&[A], cut(&SWITCHES[..1]), s(40));
    for _ in 0..36 {
        script.wait(s(1)).world.traffic.talk_through(*flow, CLIENT, SwitchId(1));
    }
    keep_alive(script, *flow, s(7));
    assert_lived_on(script);
}

#[test]
fn a_reply_that_came_in_time_passes_after_a_minute_in_a_frozen_switch() {
    let (script, flow) = &mut with_a_flow();
    script.now(&SWITCHES[..1], Harm::Freeze, s(60)).world.traffic.talk_through(*flow, SERVER, SwitchId(0));
    assert_lived_on(script.wait(s(62)));
}

/// Over a quarter of the room is taken.
fn with_a_flow_whose_room_is_wanted() -> (Script, usize) {
    let mut setup = Setup::plain(1);
    setup.config.limits.max_flows_per_instance = 16;
    let (mut script, flow) = with_a_flow_in(setup);
    (0..5).for_each(|_| _ = script.world.traffic.open(SlotId(0), false, true));
    script.wait(ms(10));
    (script, flow)
}

#[test]
fn a_flow_lives_on_behind_a_frozen_switch_though_its_room_is_wanted() {
    let (script, flow) = &mut with_a_flow_whose_room_is_wanted();
    keep_alive(script.now(&SWITCHES[..1], Harm::Freeze, s(15)), *flow, s(18));
    assert_lived_on(script);
}

#[test]
fn no_flow_gives_way_in_a_worker_that_is_cut_off_from_every_switch() {
    let (script, flow) = &mut with_a_flow_whose_room_is_wanted();
    keep_alive(script.now(&[A], cut(&SWITCHES), s(40)), *flow, s(55));
    assert_lived_on(script);
}

/// The client's first packet by another switch comes before any of those that have waited.
#[test]
fn such_a_flow_is_not_remapped_when_its_packets_turn_to_another_switch() {
    let (script, flow) = &mut with_a_flow_whose_room_is_wanted();
    keep_alive(script.now(&SWITCHES[..1], Harm::Freeze, s(20)), *flow, s(15));
    script.world.traffic.talk_through(*flow, CLIENT, SwitchId(1));
    assert_not_silently_remapped(script.wait(ms(10)));
}

/// Nothing is short. The successor's quarantine ends while the only switch that has the flow's packets is still frozen.
#[test]
fn nor_is_a_dead_owners_flow_whose_packets_waited_in_a_frozen_switch_all_through_the_quarantine() {
    let (script, flow) = &mut with_a_flow();
    script.now(&SWITCHES[..1], Harm::Freeze, s(20)).now(&[A], Harm::Crash, FOR_GOOD);
    keep_alive(script, *flow, s(15));
    script.world.traffic.talk_through(*flow, CLIENT, SwitchId(1));
    assert_not_silently_remapped(script.wait(ms(10)));
}

/// It asserts nothing of its own, so its mutant shows that the checker sees that remap.
#[test]
fn the_checker_accepts_what_comes_out_after_a_death_beside_a_frozen_switch() {
    let (script, flow) = &mut with_a_flow();
    script.now(&SWITCHES[..1], Harm::Freeze, s(20)).now(&[A], Harm::Crash, FOR_GOOD);
    keep_alive(script, *flow, s(15));
    script.world.traffic.talk_through(*flow, CLIENT, SwitchId(1));
    script.wait(s(6)).end();
}

#[test]
fn a_successor_beside_a_dead_switch_takes_tcp_at_once_and_udp_when_the_router_has_left_that_forgotten_or_not()
{
    let opens = |script: &mut Script, tcp| {
        let flow = script.world.traffic.open(SlotId(0), true, tcp);
        script.wait(ms(100)).world.traffic.is_answered(flow)
    };
    for is_forgotten in [true, false] {
        let (script, _) = &mut with_a_flow();
        script.now(&[A, SWITCHES[0]], Harm::Crash, FOR_GOOD).wait(s(32)).world.traffic.switches =
            vec![SwitchId(1)];
        assert!(opens(script, true) && !opens(script, false));
        if is_forgotten {
            script.world.request(script.world.leader(), Request::Forget { switch: SwitchId(0), key: None });
        }
        assert!(!opens(script.wait(s(1)), false) && opens(script.wait(s(3)), false));
    }
}

/// The switch hears of the successor only after its quarantine, and drops what it has kept for the dead owner.
#[test]
fn a_flow_is_refused_if_its_owner_dies_while_its_switch_can_hear_of_no_successor() {
    let (script, flow) = &mut with_a_flow();
    script.now(&SWITCHES[..1], cut(&[&COORDINATORS[..], &[B, C]].concat()), s(6)).now(
        &[A],
        Harm::Crash,
        s(600),
    );
    keep_alive(script, *flow, s(10));
    assert_not_silently_remapped(script);
}

/// The switch is late by far less than the timeout. The client sends every 1.5 s, and so misses what is left of the
/// quarantine.
#[test]
fn a_quarantine_runs_from_the_last_packet_that_a_late_switch_took_for_the_dead_owner() {
    let (script, flow) = &mut with_a_flow();
    let owner = |script: &Script| script.world.cluster().table.slots[0].owner;
    let dead = owner(script);
    keep_alive(script.now(&[A], Harm::Crash, s(600)), *flow, s(2));
    let unheard = Harm::Cut { others: [&COORDINATORS[..], &[B, C]].concat(), way: Way::In, severs: STALLS };
    script.now(&SWITCHES[..1], unheard, ms(1300));
    while owner(script.wait(ms(1))) == dead {}
    script.wait(ms(900));
    for _ in 0..3 {
        script.world.traffic.talk_through(*flow, CLIENT, SwitchId(0));
        script.wait(ms(1500));
    }
    assert_not_silently_remapped(script);
}

/// Stamps have ticks of 134 ms, so the lost packet may seem older by more than the next one does.
#[test]
fn such_a_quarantine_covers_the_last_moments_of_the_timeout() {
    for phase in (0..140).step_by(20).map(ms) {
        let (script, flow) = &mut with_a_flow();
        let others = [&COORDINATORS[..], &[B, C]].concat();
        script.wait(phase).now(&SWITCHES[..1], cut(&others), s(6)).now(&[A], Harm::Crash, FOR_GOOD);
        keep_alive(script, *flow, s(6));
        script.wait(ms(1480)).world.traffic.talk_through(*flow, CLIENT, SwitchId(0));
        assert_not_silently_remapped(script.wait(s(1)));
    }
}

/// The first SYN is lost beyond the tier, and its owner dies. The successor opens the connection, and a move then loses it.
#[test]
fn a_connection_that_was_opened_twice_is_judged_again_once_it_has_shaken_hands() {
    let setup = Setup { defect: Some(Defect::ForgetState), ..Setup::plain(1) };
    let mut script = Script::silent(setup, 0);
    script.wait(s(1)).world.afflict(0, Ailment::Dead, ms(20));
    let flow = script.world.traffic.open(SlotId(0), true, true);
    script.wait(ms(30)).now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).world.traffic.talk(flow, CLIENT);
    assert!(script.wait(ms(10)).world.traffic.is_answered(flow));
    script.begin(Goal::Drain(InstanceId(1))).wait(s(1)).world.traffic.talk(flow, CLIENT);
    let broken: Vec<_> = script.run_on(ms(10)).iter().map(|it| it.promise).collect();
    assert_eq!(broken, [Promise::NotRefused]);
}
