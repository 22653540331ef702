//! New flows that wait for their lines in the NAT log. The world checks that no packet leaves before its line is on a disk.

use std::time::Duration;

use ferry_sim::fault::{Cue, Harm, Site};
use ferry_sim::traffic::CLIENT;
use ferry_sim::{Promise, Setup, Violation, ms, us};
use ferry_wire::api::{Goal, Outcome};
use ferry_wire::tenant::Tenant;
use ferry_wire::traffic::{Account, Counts};
use ferry_wire::{Side, SlotId, TenantId};

use crate::script::*;

/// A serves both slots, and half of the flows are a named tenant's. Each sync takes from half of this to all of it.
fn logging(sync: Duration) -> Script {
    let mut setup = Setup { nat_log_sync: Some(sync), ..Setup::plain(2) };
    let routes = setup.config.edge.routes.iter().filter(|route| route.side == Side::Tenants);
    let tenant = Tenant { vni: 5001, routes: routes.cloned().map(Into::into).collect(), ..Tenant::default() };
    setup.config.tenants = [("acme".into(), tenant)].into_iter().collect();
    Script::with(setup)
}

fn stall(script: &mut Script, worker: Site, lasts: Duration) {
    script.world.stall_nat_log(worker.node().unwrap(), lasts);
}

/// Opens a NAT flow every half millisecond, so that some always wait. Each UDP flow sends for a while at once.
fn open_flows(script: &mut Script, span: Duration) {
    let mut streams = Vec::new();
    for number in 0..span.as_micros() / 500 {
        let is_tcp = number % 4 < 2;
        let flow = script.world.traffic.open(SlotId(number as u32 % 2), true, is_tcp);
        streams.extend((!is_tcp).then_some(flow));
        streams.iter().rev().step_by(3).take(4).for_each(|&flow| script.world.traffic.talk(flow, CLIENT));
        script.wait(us(500));
    }
}

/// Runs on, and returns how many new flows were refused. Nothing else may go wrong.
#[track_caller]
fn refusals(script: &mut Script, span: Duration) -> usize {
    let is_refusal = |it: &Violation| {
        it.promise == Promise::NotRefused
            && it.what.contains("there is room")
            && it.what.contains("nat: true")
    };
    let violations = script.run_on(span);
    assert!(violations.iter().all(is_refusal), "{}{violations:#?}", script.world.transcript);
    violations.len()
}

fn past_holds_us(script: &Script) -> Vec<(bool, u32)> {
    script.world.cluster().past_moves.iter().map(|it| (it.aborted.is_none(), it.held_us)).collect()
}

#[test]
fn a_new_flow_waits_for_its_line_and_an_open_one_does_not() {
    let mut script = logging(ms(20));
    script.world.talking = false;
    let open = script.wait(ms(100)).world.traffic.open(SlotId(0), true, false);
    script.wait(ms(100));
    let out = |script: &mut Script, span| {
        let before = script.world.next_hops[0].packets;
        script.wait(span).world.next_hops[0].packets - before
    };
    let new = script.world.traffic.open(SlotId(0), true, false);
    (0..3).for_each(|_| script.world.traffic.talk(new, CLIENT));
    assert_eq!(out(&mut script, ms(3)), 0);
    script.world.traffic.talk(open, CLIENT);
    assert_eq!(out(&mut script, ms(3)), 1);
    assert!(out(&mut script, ms(20)) >= 4);
    script.end();
}

#[test]
fn a_move_takes_the_waiting_packets_along_and_pauses_no_longer() {
    let mut script = logging(ms(16));
    open_flows(&mut script, ms(30));
    script.grow();
    open_flows(&mut script, ms(100));
    assert!(matches!(past_holds_us(&script)[..], [(true, ..2000)]), "{:?}", past_holds_us(&script));
    script.end();
}

#[test]
fn a_source_that_resumes_sends_them_itself() {
    let mut script = logging(ms(8));
    script.at(Cue::Confirming, B, mute(&[A], STALLS), ms(50)).grow();
    open_flows(&mut script, ms(200));
    assert!(!past_holds_us(&script)[0].0);
    script.end();
}

#[test]
fn they_are_logged_though_the_source_loses_power_as_it_releases() {
    for (cue, victim) in
        [(Cue::TakenOver, A), (Cue::Confirming, A), (Cue::Confirming, B), (Cue::TakenOver, B)]
    {
        let mut script = logging(ms(8));
        script.at(cue, victim, Harm::Crash, s(9)).grow();
        open_flows(&mut script, ms(100));
        script.wait(s(6)).end();
    }
}

#[test]
fn a_stalled_log_refuses_new_flows_until_its_disk_is_back() {
    let mut script = logging(ms(4));
    [B, C].into_iter().for_each(|spare| _ = script.now(&[spare], Harm::Crash, FOR_GOOD));
    stall(script.wait(s(5)), A, s(4));
    assert_eq!(refusals(&mut script, ms(900)), 0);
    assert!(refusals(&mut script, ms(200)) > 0);
    assert_eq!(script.counter(A, "nat_log_waiting_bytes"), 0);
    assert!(refusals(&mut script, ms(2950)) > 0);
    assert_eq!(script.counter(A, "nat_log_stalled"), 0);
    script.wait(s(3)).end();
}

#[test]
fn a_packet_that_waits_is_billed_once_it_has_left_and_never_if_it_is_refused() {
    for stalls in [false, true] {
        let mut script = logging(ms(16));
        script.world.talking = false;
        let counts = |script: &mut Script| {
            let ledger = &script.world.cluster().traffic.ledger.0;
            let sum = |count: fn(&Counts) -> u64| ledger.values().map(count).sum::<u64>();
            [sum(|it| it.outbound.packets + it.inbound.packets), sum(|it| it.discarded.values().sum())]
        };
        let ([billed, _], offered) = (counts(script.wait(s(4))), script.world.traffic.offered.packets);
        if stalls {
            [A, B, C].into_iter().for_each(|worker| stall(&mut script, worker, ms(1500)));
        }
        open_flows(script.begin(Goal::Scale(2)), ms(100));
        refusals(&mut script, s(10));
        let sent = script.world.traffic.offered.packets - offered;
        assert_eq!(counts(&mut script), if stalls { [billed, sent] } else { [billed + sent, 0] });
    }
}

#[test]
fn a_worker_that_was_frozen_does_not_blame_its_disk() {
    let mut script = logging(ms(16));
    open_flows(&mut script, ms(20));
    script.now(&[A], Harm::Freeze, ms(1200)).wait(s(3));
    assert_eq!(script.counter(A, "refused_total"), 0);
    script.end();
}

#[test]
fn an_instance_whose_log_has_stalled_is_drained_to_one_whose_log_has_not() {
    let mut script = logging(ms(4));
    stall(&mut script, B, s(20));
    refusals(&mut script, s(2));
    stall(&mut script, A, s(10));
    refusals(&mut script, s(3));
    assert_eq!((script.serving(), script.outcome()), (vec![2], Some(Outcome::Complete)));
    assert_eq!(
        Vec::from_iter(script.status().instances.iter().map(|it| it.nat_log_stalled)),
        [true, true, false]
    );
    script.wait(s(20)).end();
}

#[test]
fn a_tier_with_no_spare_shrinks_for_as_long_as_a_log_has_stalled() {
    let mut script = logging(ms(4));
    script.now(&[C], Harm::Crash, FOR_GOOD).wait(s(5)).grow().wait(s(2));
    stall(&mut script, B, s(6));
    refusals(&mut script, s(3));
    assert_eq!(script.wait(s(2)).serving(), [0]);
    assert_eq!(script.wait(s(3)).serving(), [0, 1]);
    script.end();
}

#[test]
fn flows_leave_an_instance_that_exits_though_every_other_log_has_stalled() {
    let mut script = logging(ms(4));
    script.now(&[C], Harm::Crash, FOR_GOOD).wait(s(5));
    stall(&mut script, B, s(6));
    script.wait(s(2)).terminate(0, FOR_GOOD);
    refusals(&mut script, s(2));
    assert_eq!(script.serving(), [1]);
    refusals(&mut script, s(3));
    script.end();
}

#[test]
fn nothing_is_drained_while_most_logs_have_stalled() {
    let mut script = logging(ms(4));
    script.grow().wait(s(2));
    [A, B, C].into_iter().for_each(|worker| stall(&mut script, worker, s(4)));
    refusals(&mut script, s(5));
    assert_eq!((script.serving(), script.world.cluster().past_moves.len()), (vec![0, 1], 1));
    script.end();
}

#[test]
fn a_dead_instances_slots_go_to_one_whose_log_has_not_stalled() {
    let mut script = logging(ms(4));
    stall(&mut script, B, s(20));
    script.wait(s(2)).now(&[A], Harm::Crash, FOR_GOOD).wait(s(5));
    assert_eq!((script.serving(), script.world.cluster().past_moves.len()), (vec![2], 0));
    script.wait(s(14)).end();
}

/// The log says that their ports are free, so `ferry who` would name nobody for a packet that left later.
#[test]
fn flows_that_end_while_they_wait_for_their_lines_send_nothing() {
    let mut script = logging(ms(4));
    script.world.talking = false;
    stall(script.wait(s(1)), A, ms(900));
    (0..6).for_each(|_| _ = script.world.traffic.open(SlotId(0), true, true));
    script.wait(ms(10)).configure(|config| config.tenants.apply(&[("acme".into(), None)].into()));
    script.run_on(s(3));
    let worker = script.world.nodes.iter().find(|node| A == node.id.into()).unwrap();
    assert!(worker.counters().of_reason("flow_ended") >= 3);
    let ledger = &script.world.cluster().traffic.ledger;
    assert!(ledger.0[&Account::Tenant(TenantId::DEFAULT)].outbound.packets >= 3, "the others are sent");
}

/// Nobody can take its place, so it keeps its flows. The freeze is longer than their timeout and their ports' hold-down.
#[test]
fn a_packet_that_waited_through_a_freeze_leaves_with_its_flow_still_open_for_the_answer() {
    let mut script = logging(ms(20));
    script.world.talking = false;
    script.now(&[B, C], Harm::Crash, FOR_GOOD).wait(s(5));
    let timeout = script.world.setup.config.timeouts.udp;
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(3)).now(&[A], Harm::Freeze, timeout * 2).wait(timeout * 2 + s(2));
    assert!(script.world.traffic.is_answered(flow));
    script.world.traffic.talk_both_ways(flow);
    assert_eq!((script.wait(s(1)).counter(A, "refused_total"), script.counter(A, "dropped_total")), (0, 0));
}

/// The destination has the packet from the final copy, and both workers stand still before it has read the release.
#[test]
fn so_does_one_that_a_move_has_taken_along() {
    let mut script = logging(ms(20));
    script.world.talking = false;
    stall(script.now(&[C], Harm::Crash, FOR_GOOD).wait(s(5)), A, ms(500));
    let freeze = script.world.setup.config.timeouts.udp * 2;
    let flows = [0, 1].map(|slot| script.world.traffic.open(SlotId(slot), true, false));
    script.at(Cue::Released, B, Harm::Freeze, freeze).wait(ms(3)).grow().wait(ms(100));
    assert!(script.world.transcript.to_string().contains(" releases ") && script.counter(B, "slots") == 0);
    script.now(&[A], Harm::Freeze, freeze - ms(100)).wait(freeze + s(1));
    assert_eq!(script.counter(B, "slots"), 1);
    assert!(flows.iter().all(|&flow| script.world.traffic.is_answered(flow)));
    assert_eq!((script.counter(B, "refused_total"), script.counter(B, "dropped_total")), (0, 0));
}
