//! A packet waits in a frozen switch, and meanwhile its slot moves between workers whose clocks differ.

use std::time::Duration;

use ferry_sim::fault::{Harm, Site};
use ferry_sim::traffic::{CLIENT, Class, SERVER};
use ferry_sim::{Setup, ms};
use ferry_wire::api::{Goal, Request, Response};
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// A serves one slot. Its clock runs at this rate, and those of the others as far on the other side of true.
fn with_a_clock_at(percent: u64) -> Script {
    with_clocks(Setup { threads: vec![1; 2], ..Setup::plain(1) }, A, percent)
}

fn with_clocks(setup: Setup, odd: Site, percent: u64) -> Script {
    let mut script = Script::silent(setup, 0);
    for node in &mut script.world.nodes {
        let percent = if odd == node.id.into() { percent } else { 200 - percent };
        node.process.as_mut().unwrap().clock.set_rate(script.world.now, percent);
    }
    script.wait(s(1));
    script
}

impl Script {
    /// One end sends by a switch that then stays frozen for 40 s. The slot's clock runs at A's rate for most of those.
    fn move_while_a_packet_waits(&mut self, flow: usize, from: usize) -> &mut Self {
        self.now(&SWITCHES[..1], Harm::Freeze, s(40)).world.traffic.talk_through(flow, from, SwitchId(0));
        self.wait(s(35)).begin(Goal::Drain(InstanceId(0))).wait(s(4));
        assert_eq!(self.serving(), [1]);
        self
    }
}

#[test]
fn a_flow_lives_on_though_it_moves_to_a_slower_clock_while_its_packet_waits() {
    let mut script = with_a_clock_at(104);
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(s(1)).move_while_a_packet_waits(flow, CLIENT).wait(s(2));
    assert_eq!(script.counter(B, "refused_total"), 0);
    script.end();
}

/// Nobody can tell it from a late reply to the port's last client, with a clock that changed its rate meanwhile.
#[test]
fn a_reply_that_came_as_its_flow_opened_and_has_waited_long_is_refused_and_counted() {
    for class in [Class::Query, Class::Udp] {
        let mut script = with_a_clock_at(100);
        let flow = script.wait(s(60)).world.traffic.ask(SlotId(0), class);
        script.wait(ms(10)).move_while_a_packet_waits(flow, SERVER).wait(s(2));
        let counters = script.world.nodes.iter().find(|node| B == node.id.into()).unwrap().counters().0;
        let refusals = counters.iter().filter(|it| it.name == "refused_total" && it.value > 0);
        assert_eq!(Vec::from_iter(refusals.map(|it| (it.reason, it.value))), [(Some("doubtful_age"), 1)]);
        script.end();
    }
}

/// A's clock runs at this rate. Its one flow has been open for a fifth of `wait` when a switch freezes, and gets a reply.
fn with_a_reply_waiting(percent: u64, wait: Duration) -> Script {
    let mut setup = Setup { threads: vec![1; 2], ..Setup::plain(1) };
    setup.config.timeouts.udp = s(120);
    let mut script = with_clocks(setup, A, percent);
    let flow = script.world.traffic.ask(SlotId(0), Class::Udp);
    script.wait(wait / 5).now(&SWITCHES[..1], Harm::Freeze, wait);
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script
}

impl Script {
    fn end_with_no_refusal(&mut self) {
        assert_eq!([A, B].map(|worker| self.counter(worker, "refused_total")), [0; 2]);
        self.end();
    }
}

#[test]
fn a_reply_passes_if_its_flow_had_been_open_for_a_fifth_of_its_wait_though_it_moves_to_another_clock() {
    for percent in [96, 104] {
        let mut script = with_a_reply_waiting(percent, s(40));
        assert_eq!(script.wait(s(35)).begin(Goal::Drain(InstanceId(0))).wait(s(7)).serving(), [1]);
        script.end_with_no_refusal();
    }
}

/// The slot goes to and fro between two workers, once every four seconds.
#[test]
fn and_though_it_moves_many_times() {
    let moves = 40;
    let mut script = with_a_reply_waiting(96, s(4) * moves + s(1));
    for owner in [0, 1].into_iter().cycle().take(moves as usize) {
        script.wait(s(3)).begin(Goal::Fill(InstanceId(1 - owner)));
        script.wait(ms(100)).begin(Goal::Drain(InstanceId(owner))).wait(ms(900));
        assert_eq!(script.serving(), [1 - owner]);
    }
    script.wait(s(2)).end_with_no_refusal();
}

#[test]
fn and_though_its_last_owner_and_every_other_switch_and_coordinator_have_started_again() {
    let mut script = with_a_reply_waiting(100, s(60));
    script.wait(s(35)).now(&[&SWITCHES[1..], &COORDINATORS[..], &[B]].concat(), Harm::Crash, ms(10));
    while script.wait(ms(10)).serving() != [1] {
        script.begin(Goal::Drain(InstanceId(0)));
    }
    script.wait(s(27)).end_with_no_refusal();
}

#[test]
fn any_reply_passes_that_has_waited_for_four_seconds() {
    for percent in [96, 104] {
        let mut script = with_a_clock_at(percent);
        let flow = script.world.traffic.ask(SlotId(0), Class::Query);
        script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(4));
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        assert_eq!(script.wait(s(3)).begin(Goal::Drain(InstanceId(0))).wait(s(2)).serving(), [1]);
        script.end_with_no_refusal();
    }
}

/// Restarts the other switches, and drains B so long `after`. If C restarts too, the drain also waits until the leader has found it
/// ready, since until then the slot would rightly go to A.
fn restart_and_drain_b(script: &mut Script, also: &[Site], after: Duration) {
    let (began, mut is_ready) = (script.world.now, !also.contains(&C));
    let newest = script.world.cluster().table.workers().map(|(owner, _)| owner.incarnation).max();
    script.now(&SWITCHES[1..], Harm::Crash, ms(10)).now(also, Harm::Crash, ms(10));
    while !is_ready {
        script.request(Request::Status).wait(ms(1));
        is_ready = script.world.responses.values().any(|response| {
            let Response::Status(status) = response else { return false };
            status
                .instances
                .iter()
                .any(|it| it.id == InstanceId(2) && it.ready && Some(it.incarnation) > newest)
        });
        assert!(script.world.now - began < ms(250), "C has had time to learn the switches' rates");
    }
    script.wait(began + after - script.world.now).begin(Goal::Drain(InstanceId(1)));
}

/// Queries take half of the ports that the slot has for one resolver. Each is answered again just before its hold-down ends,
/// and by the time that those answers are read, other tenants have the ports.
#[test]
fn a_late_answer_reaches_no_other_client_though_its_slot_moves_to_a_slower_clock() {
    const SLOT: SlotId = SlotId(2047);
    let mut setup = Setup { threads: vec![1; 2], busy_slots: vec![SLOT], ..Setup::plain(2048) };
    setup.config.timeouts.port_hold_down = s(10);
    let script = &mut with_clocks(setup, A, 104);
    let ask = |script: &mut Script| {
        let flows: Vec<_> = (0..15).map(|_| script.world.traffic.ask(SLOT, Class::Query)).collect();
        script.wait(ms(10));
        assert!(flows.iter().all(|&flow| script.world.traffic.is_answered(flow)));
        flows
    };
    let old = ask(script);
    script.wait(s(9)).now(&SWITCHES[..1], Harm::Freeze, s(60)).world.traffic.switches = vec![SwitchId(1)];
    old.iter().for_each(|&flow| script.world.traffic.talk_through(flow, SERVER, SwitchId(0)));
    ask(script.wait(s(3)));
    script.wait(s(50)).begin(Goal::Drain(InstanceId(0))).wait(s(6));
    assert_eq!(script.serving(), [1]);
    assert_eq!(script.wait(s(2)).counter(B, "refused_total"), 15);
}

/// These come after their hold-downs, while no flow has their ports, so only their wait could take them to other tenants.
/// B never hears the frozen switch, and C starts again with the other switches: it cannot tell their ages to within seconds.
#[test]
fn nor_does_one_that_came_after_its_hold_down_though_its_age_is_in_doubt() {
    const SLOT: SlotId = SlotId(2047);
    let mut setup = Setup { busy_slots: vec![SLOT], socket_datagrams: 16_384, ..Setup::plain(2048) };
    setup.config.timeouts.port_hold_down = s(10);
    let script = &mut Script::silent(setup, 0);
    let ask = |script: &mut Script| {
        let flows: Vec<_> = (0..15).map(|_| script.world.traffic.ask(SLOT, Class::Query)).collect();
        script.wait(ms(10));
        assert!(flows.iter().all(|&flow| script.world.traffic.is_answered(flow)));
        flows
    };
    let old = ask(script.wait(s(1)));
    script.wait(s(15)).now(&SWITCHES[..1], Harm::Freeze, s(60)).now(&[B], Harm::Crash, ms(10));
    script.world.traffic.switches = vec![SwitchId(1)];
    assert_eq!(script.wait(s(4)).begin(Goal::Drain(InstanceId(0))).wait(s(5)).serving(), [1]);
    old.iter().for_each(|&flow| script.world.traffic.talk_through(flow, SERVER, SwitchId(0)));
    ask(script.wait(s(3)));
    restart_and_drain_b(script.wait(s(40)), &[C], ms(30));
    assert_eq!(script.wait(s(5)).serving(), [2]);
    assert_eq!(script.wait(s(5)).counter(C, "packets_total"), 15);
    assert_eq!(script.counter(C, "refused_total"), 15, "the others reached other tenants");
}

/// A dies with one flow. Its successor is B, whose clock is the fastest, and one switch freezes as its quarantine begins.
fn with_a_fast_successor() -> (Script, usize) {
    let mut script = with_clocks(Setup::plain(1), B, 104);
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10)).now(&[A], Harm::Crash, FOR_GOOD);
    while script.wait(ms(10)).servers(0) != [B] {}
    script.wait(ms(100)).now(&SWITCHES[..1], Harm::Freeze, s(40));
    (script, flow)
}

#[test]
fn a_packet_that_came_in_a_quarantine_is_refused_though_its_slot_moves_to_a_slower_clock() {
    let (script, flow) = &mut with_a_fast_successor();
    script.wait(s(1)).world.traffic.talk_through(*flow, CLIENT, SwitchId(0));
    script.wait(s(35)).begin(Goal::Drain(InstanceId(1))).wait(s(6));
    assert_eq!(script.counter(C, "refused_total"), 1);
}

/// The server sends every second, from the quarantine on, and all by the frozen switch. Its client only listens.
#[test]
fn a_stream_that_began_in_a_quarantine_is_an_orphan_though_its_slot_moves_to_a_slower_clock() {
    let (script, flow) = &mut with_a_fast_successor();
    for second in 0..41 {
        if second == 35 {
            script.begin(Goal::Drain(InstanceId(1)));
        }
        script.wait(s(1)).world.traffic.talk_through(*flow, SERVER, SwitchId(0));
    }
    let before = script.wait(ms(500)).counter(C, "refused_total");
    script.world.traffic.talk_through(*flow, CLIENT, SwitchId(1));
    assert_eq!(script.wait(ms(10)).counter(C, "refused_total"), before + 1, "silently remapped");
}

impl Script {
    pub fn set_clock(&mut self, site: Site, percent: u64) -> &mut Self {
        let node = self.world.nodes.iter_mut().find(|node| site == node.id.into()).unwrap();
        node.process.as_mut().unwrap().clock.set_rate(self.world.now, percent);
        self
    }
}

/// Each query is answered again after just under 50 s, and other tenants then get the ports. That is
/// halfway through a freeze of 80 s. One clock is true before and after, and runs at these rates in the two halves.
fn answer_late_while_a_clock_changes(odd: Site, percents: [u64; 2], hold_down: Duration, moves: bool) {
    reply_late_while_a_clock_changes(Class::Query, odd, percents, hold_down, moves);
}

fn reply_late_while_a_clock_changes(
    class: Class,
    odd: Site,
    percents: [u64; 2],
    hold_down: Duration,
    moves: bool,
) {
    const SLOT: SlotId = SlotId(2047);
    let mut setup = Setup { threads: vec![1; 2], busy_slots: vec![SLOT], ..Setup::plain(2048) };
    setup.config.timeouts.port_hold_down = hold_down;
    let script = &mut with_clocks(setup, A, 100);
    let ask = |script: &mut Script| {
        let flows: Vec<_> = (0..15).map(|_| script.world.traffic.ask(SLOT, class)).collect();
        script.wait(ms(10));
        assert!(flows.iter().all(|&flow| script.world.traffic.is_answered(flow)));
        flows
    };
    let old = ask(script.wait(s(600)));
    script.wait(s(10)).now(&SWITCHES[..1], Harm::Freeze, s(80)).world.traffic.switches = vec![SwitchId(1)];
    let pace = if odd == A { percents[0] } else { 100 };
    script.set_clock(odd, percents[0]).wait(ms(39_800 * 100 / pace));
    old.iter().for_each(|&flow| script.world.traffic.talk_through(flow, SERVER, SwitchId(0)));
    ask(script.set_clock(odd, percents[1]).wait(ms(2500)));
    script.wait(s(30));
    if moves {
        assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(s(1)).serving(), [1]);
    }
    script.wait(s(10)).set_clock(odd, 100).wait(s(5));
    assert_eq!(
        script.counter(if moves { B } else { A }, "refused_total"),
        15,
        "the others reached other tenants"
    );
}

/// What it gains in the first half it loses in the second, so no reading of it shows anything amiss.
#[test]
fn a_late_answer_reaches_no_other_client_though_the_frozen_switchs_clock_changes_its_rate() {
    for moves in [false, true] {
        answer_late_while_a_clock_changes(SWITCHES[0], [109, 91], s(50), moves);
    }
}

#[test]
fn nor_though_its_owners_clock_does() {
    for moves in [false, true] {
        answer_late_while_a_clock_changes(A, [92, 109], s(50), moves);
    }
}

/// Every node sees just what it would if the clocks were true, and these were the new queries' own answers.
#[test]
fn nor_does_one_that_came_after_its_hold_down_though_a_clock_changes_its_rate() {
    answer_late_while_a_clock_changes(SWITCHES[0], [109, 91], s(40), false);
}

/// The hold-downs were over before the switch froze, and 40 s before these answers came. No node remembers those flows.
#[test]
fn nor_does_one_whose_hold_down_was_over_before_the_switch_fell_silent() {
    answer_late_while_a_clock_changes(SWITCHES[0], [109, 91], s(6), false);
}

/// Other UDP has no identifier by which to tell whose reply it is.
#[test]
fn nor_does_such_a_reply_to_other_udp() {
    reply_late_while_a_clock_changes(Class::Udp, SWITCHES[0], [109, 91], s(6), false);
}

/// The server sends every second by the frozen switch, from the last second of the quarantine on. Its client only listens.
#[test]
fn a_stream_that_began_in_a_quarantine_is_an_orphan_though_the_frozen_switchs_clock_changes_its_rate() {
    let mut setup = Setup::plain(1);
    setup.config.timeouts.udp = s(40);
    let script = &mut with_clocks(setup, A, 100);
    let flow = script.wait(s(600)).world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10)).now(&[A], Harm::Crash, FOR_GOOD);
    while script.wait(ms(10)).servers(0) != [B] {}
    script.wait(ms(500)).now(&SWITCHES[..1], Harm::Freeze, s(76));
    script.set_clock(SWITCHES[0], 109).wait(s(38)).set_clock(SWITCHES[0], 91);
    for _ in 0..40 {
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        script.wait(s(1));
    }
    let before = script.counter(B, "refused_total");
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(1));
    assert_eq!(script.wait(ms(10)).counter(B, "refused_total"), before + 1, "silently remapped");
}

/// With true clocks, tenants get ports whose hold-downs have just ended. Their answers come at once, to a switch that has been
/// frozen for `before` and stays so for `after`.
fn answer_on_ports_just_reused(before: Duration, after: Duration, moves: bool) {
    const SLOT: SlotId = SlotId(2047);
    let mut setup = Setup { threads: vec![1; 2], busy_slots: vec![SLOT], ..Setup::plain(2048) };
    setup.config.timeouts.port_hold_down = s(50);
    let script = &mut with_clocks(setup, A, 100);
    let ask = |script: &mut Script| {
        let flows: Vec<_> = (0..15).map(|_| script.world.traffic.ask(SLOT, Class::Query)).collect();
        script.wait(ms(10));
        assert!(flows.iter().all(|&flow| script.world.traffic.is_answered(flow)));
        flows
    };
    ask(script.wait(s(60)));
    script.wait(ms(52_100) - before).now(&SWITCHES[..1], Harm::Freeze, before + after);
    script.world.traffic.switches = vec![SwitchId(1)];
    let new = ask(script.wait(before));
    new.iter().for_each(|&flow| script.world.traffic.talk_through(flow, SERVER, SwitchId(0)));
    if moves {
        assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(ms(900)).serving(), [1]);
    }
    script.run_on(after + s(5));
    let refused = script.counter(if moves { B } else { A }, "refused_total");
    assert!(refused == 0, "an answer that came at once was refused");
}

#[test]
fn an_answer_to_a_port_that_was_just_reused_passes_after_a_silence_of_eight_seconds() {
    for (before, moves) in [(0, false), (0, true), (7, false), (7, true)] {
        answer_on_ports_just_reused(s(before), s(8 - before), moves);
    }
}

#[test]
fn and_after_a_longer_one_if_it_came_early_in_that() {
    for (before, after) in [(0, 20), (0, 30), (6, 20)] {
        answer_on_ports_just_reused(s(before), s(after), false);
    }
}

// Known issue: journal/bugs/drifting-ages.md
#[test]
#[should_panic(expected = "an answer that came at once was refused")]
fn and_after_a_longer_one() {
    for (before, after, moves) in [(0, 20, false), (14, 12, false), (14, 3, true)] {
        answer_on_ports_just_reused(s(before), s(after), moves);
    }
}

#[test]
fn a_link_that_is_too_slow_to_set_a_clock_by_puts_no_reply_in_doubt() {
    let mut script = Script::new();
    script.wait(s(1)).world.checker.allow_any_delay();
    script.world.nodes.iter_mut().filter(|node| A == node.id.into()).for_each(|a| a.fabric_delay = ms(550));
    script.run_on(s(30));
    assert_eq!(script.serving(), [0]);
    assert_eq!(script.counter(A, "refused_total"), 0);
}
