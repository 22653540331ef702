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

#[test]
fn an_answer_passes_though_its_flow_moves_to_a_faster_clock_while_it_waits() {
    let mut script = with_a_clock_at(96);
    let flow = script.world.traffic.ask(SlotId(0), Class::Query);
    script.wait(ms(10)).move_while_a_packet_waits(flow, SERVER).wait(s(2));
    assert!(script.counter(B, "refused_total") == 0, "an answer that came at once was refused");
    script.end();
}

/// The slot goes to and fro between two workers, once every four seconds.
#[test]
fn and_though_it_moves_many_times() {
    let (mut script, moves) = (with_a_clock_at(96), 40);
    let flow = script.world.traffic.ask(SlotId(0), Class::Query);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(4) * moves + s(1));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    for owner in [0, 1].into_iter().cycle().take(moves as usize) {
        script.wait(s(3)).begin(Goal::Fill(InstanceId(1 - owner)));
        script.wait(ms(100)).begin(Goal::Drain(InstanceId(owner))).wait(ms(900));
        assert_eq!(script.serving(), [1 - owner]);
    }
    assert_eq!(script.wait(s(2)).counter(A, "refused_total"), 0);
    script.end();
}

/// B starts during the freeze, and has the slot for half a minute. The two switches that it heard then start again.
/// The query is made so long after A has handed over to B, or else before the freeze.
fn ask_before_every_other_switch_starts_again(after: Option<Duration>) {
    let mut script = Script::silent(Setup::plain(1), 0);
    let ask = |script: &mut Script| {
        let flow = script.world.traffic.ask(SlotId(0), Class::Query);
        assert!(script.wait(ms(10)).world.traffic.is_answered(flow));
        flow
    };
    let flow = ask(script.wait(s(1)));
    script.now(&SWITCHES[..1], Harm::Freeze, s(50)).now(&[B], Harm::Crash, ms(10));
    script.world.traffic.switches = vec![SwitchId(1)];
    if after.is_none() {
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    }
    assert_eq!(script.wait(s(2)).begin(Goal::Drain(InstanceId(0))).wait(s(1)).serving(), [1]);
    if let Some(after) = after {
        let flow = ask(script.wait(after));
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    }
    script.wait(s(30) - after.unwrap_or_default()).begin(Goal::Drain(InstanceId(1))).wait(s(1));
    assert_eq!(script.serving(), [2]);
    SWITCHES[1..].iter().for_each(|&switch| _ = script.now(&[switch], Harm::Crash, ms(10)).wait(s(4)));
    script.run_on(s(10));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

#[test]
fn and_though_every_switch_that_an_earlier_owner_heard_has_started_again() {
    ask_before_every_other_switch_starts_again(None);
}

/// A hands over when the switch has been silent for only a second.
#[test]
fn and_though_the_first_move_came_sooner() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.ask(SlotId(0), Class::Query);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(50)).now(&[B], Harm::Crash, ms(10));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    for owner in [0, 1] {
        script.wait(s(1) + s(30) * owner.into()).begin(Goal::Drain(InstanceId(owner))).wait(s(1));
        assert_eq!(script.serving(), [owner + 1]);
    }
    SWITCHES[1..].iter().for_each(|&switch| _ = script.now(&[switch], Harm::Crash, ms(10)).wait(s(4)));
    script.run_on(s(10));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

#[test]
fn and_though_it_came_halfway_through_the_tenure_of_that_owner() {
    ask_before_every_other_switch_starts_again(Some(s(15)));
}

/// B never hears the frozen switch, and has the slot for 35 s. C starts so long before that switch wakes, and takes it over.
fn ask_before_the_last_owner_starts(head_start: Duration) {
    let mut script = Script::silent(Setup::plain(1), 0);
    let wakes_at = script.wait(s(1)).world.now + s(40);
    script.now(&SWITCHES[..1], Harm::Freeze, s(40)).now(&[B], Harm::Crash, ms(10));
    script.now(&[C], Harm::Crash, s(40) - head_start).world.traffic.switches = vec![SwitchId(1)];
    assert_eq!(script.wait(s(4)).begin(Goal::Drain(InstanceId(0))).wait(s(1)).serving(), [1]);
    let flow = script.wait(s(15)).world.traffic.ask(SlotId(0), Class::Query);
    assert!(script.wait(ms(10)).world.traffic.is_answered(flow));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(wakes_at - script.world.now - head_start + ms(20)).begin(Goal::Drain(InstanceId(1)));
    assert_eq!(script.wait(head_start - ms(25)).serving(), [2]);
    script.run_on(s(2));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

#[test]
fn an_answer_passes_though_its_slots_last_owner_started_while_it_waited() {
    ask_before_the_last_owner_starts(s(3));
}

/// It has one reading of each switch's clock, which gives no rate.
#[test]
fn and_though_that_owner_has_only_just_started() {
    ask_before_the_last_owner_starts(ms(100));
}

/// B never hears the frozen switch, and has the slot for 35 s. It hands over to C, and the other switches start again.
/// C then hands back to A, which has started since and has heard only their new lives.
#[test]
fn and_though_the_last_owner_has_heard_no_life_of_a_switch_that_the_earlier_one_has() {
    let script = &mut with_an_answer_waiting_at_b();
    assert_eq!(script.begin(Goal::Drain(InstanceId(1))).wait(s(1)).serving(), [2]);
    SWITCHES[1..].iter().for_each(|&switch| _ = script.now(&[switch], Harm::Crash, ms(10)).wait(s(4)));
    script.now(&[A], Harm::Crash, ms(10)).wait(s(4)).begin(Goal::Fill(InstanceId(0)));
    assert_eq!(script.wait(ms(100)).begin(Goal::Drain(InstanceId(2))).wait(s(1)).serving(), [0]);
    script.run_on(s(15));
    assert!(script.counter(A, "refused_total") == 0, "an answer that came at once was refused");
}

/// A switch is frozen for 60 s. B never hears it, and has had the slot for 35 s when this returns.
fn with_an_answer_waiting_at_b() -> Script {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).now(&SWITCHES[..1], Harm::Freeze, s(60)).now(&[B], Harm::Crash, ms(10));
    script.world.traffic.switches = vec![SwitchId(1)];
    assert_eq!(script.wait(s(4)).begin(Goal::Drain(InstanceId(0))).wait(s(1)).serving(), [1]);
    let flow = script.wait(s(15)).world.traffic.ask(SlotId(0), Class::Query);
    assert!(script.wait(ms(10)).world.traffic.is_answered(flow));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(s(20));
    script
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

/// The other switches start again together, so B has no rate against their new lives when it hands over.
fn final_copy_as_the_other_switches_start_again(mut script: Script, also: &[Site], after: Duration) {
    restart_and_drain_b(&mut script, also, after);
    assert_eq!(script.wait(s(5)).serving(), [2]);
    script.run_on(s(20));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

#[test]
fn and_though_the_earlier_one_handed_over_as_the_other_switches_started_again() {
    for after in [30, 200, 400, 600].map(ms) {
        final_copy_as_the_other_switches_start_again(with_an_answer_waiting_at_b(), &[], after);
    }
}

/// The answer came while A had the slot, and A has left its last reading of the frozen switch.
#[test]
fn an_answer_needs_no_rate_of_the_owners_after_the_one_that_it_came_to() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.ask(SlotId(0), Class::Query);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(60)).now(&[B], Harm::Crash, ms(10));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    assert_eq!(script.wait(s(4)).begin(Goal::Drain(InstanceId(0))).wait(s(36)).serving(), [1]);
    final_copy_as_the_other_switches_start_again(script, &[C], ms(30));
}

/// The coordinators start again too, so the last two owners have a rate against no clock in common.
#[test]
fn nor_any_against_the_leader() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.ask(SlotId(0), Class::Query);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(60)).now(&[B], Harm::Crash, ms(10));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    assert_eq!(script.wait(s(4)).begin(Goal::Drain(InstanceId(0))).wait(s(36)).serving(), [1]);
    script.now(&[&SWITCHES[1..], &COORDINATORS[..], &[C]].concat(), Harm::Crash, ms(10));
    while script.wait(ms(10)).serving() != [2] {
        script.begin(Goal::Drain(InstanceId(1)));
    }
    script.run_on(s(25));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

/// The two owners have a rate against no switch in common.
#[test]
fn and_though_the_last_one_started_with_them() {
    let mut script = with_an_answer_waiting_at_b();
    // So that only C can be the next owner.
    script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(3));
    final_copy_as_the_other_switches_start_again(script, &[C], ms(30));
}

/// Nor would they against any other clock, but the move waits for the witnesses, and they are heard by then.
#[test]
fn and_though_the_coordinators_did_too() {
    (0..8).for_each(|step| start_all_again_after(ms(30) * step));
}

/// B hears none of the new switches and coordinators for long enough to time their clocks before it hands over.
#[test]
fn and_though_the_earlier_owner_had_no_time_to_hear_them() {
    let mut script = with_an_answer_waiting_at_b();
    script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(3));
    script.now(&[&SWITCHES[1..], &COORDINATORS[..], &[C]].concat(), Harm::Crash, ms(10));
    while script.wait(ms(10)).serving() != [2] {
        script.begin(Goal::Drain(InstanceId(1)));
    }
    script.run_on(s(25));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

/// B hears no switch from then on, and the new leader too briefly to time its clock.
// Known issue: journal/bugs/drifting-ages.md
#[test]
#[should_panic(expected = "an answer that came at once was refused")]
fn and_though_the_earlier_owner_can_time_no_clock_that_the_last_one_knows() {
    let mut script = with_an_answer_waiting_at_b();
    script.now(&[A], Harm::Crash, FOR_GOOD).skip(s(3)).now(&[B], cut(&SWITCHES), s(5));
    script.now(&[&SWITCHES[1..], &COORDINATORS[..], &[C]].concat(), Harm::Crash, ms(10));
    while script.wait(ms(10)).serving() != [2] {
        script.begin(Goal::Drain(InstanceId(1)));
    }
    let at = |words| script.world.transcript.lines.iter().rfind(|(_, line)| line.contains(words)).unwrap().0;
    let heard_for = at("worker 1.0 releases") - at("leads in term");
    assert!(heard_for < ms(500), "B has heard the leader for {heard_for:?}");
    script.run_on(s(25));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

/// Which of them comes back first depends on the moment.
fn start_all_again_after(delay: Duration) {
    let mut script = with_an_answer_waiting_at_b();
    script.wait(delay);
    script.now(&SWITCHES[1..], Harm::Crash, ms(10)).now(&[C], Harm::Crash, ms(10)).now(
        &COORDINATORS,
        Harm::Crash,
        ms(10),
    );
    while script.wait(ms(10)).serving() != [2] {
        script.begin(Goal::Drain(InstanceId(1)));
    }
    script.run_on(s(25));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

/// These switches stop, but for their part as witnesses. A starts again, has the slot for 35 s, and hands it to C.
/// The answer comes too long after A's first life for that one's last reading to date it.
fn final_copy_from_an_owner_that_never_heard_the_switch(stopped: &[Site]) {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).now(&SWITCHES[..1], Harm::Freeze, s(80)).now(&[B], Harm::Crash, ms(10));
    script.world.traffic.switches = vec![SwitchId(1)];
    assert_eq!(script.wait(s(4)).begin(Goal::Drain(InstanceId(0))).wait(s(21)).serving(), [1]);
    let flow = script.world.traffic.ask(SlotId(0), Class::Query);
    assert!(script.wait(ms(10)).world.traffic.is_answered(flow));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.now(&[A], Harm::Crash, s(6)).wait(s(5)).spare_the_witnesses();
    script.now(stopped, cut(&[&COORDINATORS[..], &[A, B, C]].concat()), s(49));
    script.wait(s(5)).begin(Goal::Fill(InstanceId(0)));
    assert_eq!(script.wait(ms(100)).begin(Goal::Drain(InstanceId(1))).wait(s(35)).serving(), [0]);
    assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(s(2)).serving(), [2]);
    script.run_on(ms(6890));
    script.now(stopped, Harm::Crash, ms(10)).run_on(ms(8110));
    assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
}

#[test]
fn an_answer_passes_though_an_earlier_owner_heard_only_the_other_switches() {
    final_copy_from_an_owner_that_never_heard_the_switch(&[]);
}

/// As in seed 70000509400001482. A has a rate against no clock but the leader's.
#[test]
fn and_though_it_heard_no_switch_at_all() {
    final_copy_from_an_owner_that_never_heard_the_switch(&SWITCHES[1..]);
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
// Known issue: journal/bugs/changed-rate.md
#[test]
#[should_panic(expected = "the others reached other tenants")]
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

/// It has another rate for most of the time that B hears it, and is true from when C starts. The switches' clocks are true.
#[test]
fn an_answer_passes_though_the_leaders_clock_changes_its_rate() {
    for percent in [92, 109] {
        let mut script = Script::silent(Setup::plain(1), 0);
        script.wait(s(1)).now(&SWITCHES[..1], Harm::Freeze, s(60)).now(&[B], Harm::Crash, ms(10));
        script.world.traffic.switches = vec![SwitchId(1)];
        COORDINATORS.iter().for_each(|&site| _ = script.set_clock(site, percent));
        assert_eq!(script.wait(s(4)).begin(Goal::Drain(InstanceId(0))).wait(s(1)).serving(), [1]);
        let flow = script.wait(s(15)).world.traffic.ask(SlotId(0), Class::Query);
        assert!(script.wait(ms(10)).world.traffic.is_answered(flow));
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        script.wait(s(30)).now(&[C], Harm::Crash, ms(10));
        COORDINATORS.iter().for_each(|&site| _ = script.set_clock(site, 100));
        assert_eq!(script.wait(s(5)).begin(Goal::Drain(InstanceId(1))).wait(s(1)).serving(), [2]);
        script.run_on(s(10));
        assert!(script.counter(C, "refused_total") == 0, "an answer that came at once was refused");
    }
}
