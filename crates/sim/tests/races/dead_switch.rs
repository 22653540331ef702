//! A switch is silent for longer than the router's hold time, or cannot deliver to some worker.

use std::time::Duration;

use ferry_sim::fault::{Harm, Site};
use ferry_sim::traffic::{CLIENT, SERVER};
use ferry_sim::{Branch, Setup, ms};
use ferry_wire::api::Goal;
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// It has 31 ports. UDP times out after 2 s, and the router's hold time is the default, 30 s.
const SLOT: SlotId = SlotId(2047);

fn few_ports() -> Script {
    let mut setup = Setup { busy_slots: vec![SLOT], socket_datagrams: 4096, ..Setup::plain(2048) };
    // The checker wants every packet passed or answered.
    setup.config.limits.stray_replies_per_s = 1_000_000;
    let mut script = Script::silent(setup, 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    script
}

/// Tries five UDP flows a second through switch 1, and returns those that open.
fn open_for(script: &mut Script, span: Duration) -> Vec<usize> {
    let open = |_| {
        let flow = script.world.traffic.open(SLOT, true, false);
        script.wait(ms(200)).world.traffic.is_answered(flow).then_some(flow)
    };
    (0..span.as_secs() * 5).filter_map(open).collect()
}

fn talk(script: &mut Script, flows: &[usize], switch: u16) {
    flows.iter().for_each(|&flow| script.world.traffic.talk_through(flow, CLIENT, SwitchId(switch)));
}

fn ready(script: &Script) -> Vec<u16> {
    script.world.setup.switches().filter(|&id| script.world.is_ready(id)).map(|id| id.0).collect()
}

/// Whether just these are ready, at every look.
fn stay_ready(script: &mut Script, span: Duration, expected: &[u16]) -> bool {
    (0..span.as_millis() / 20).all(|_| ready(script.wait(ms(20))) == expected)
}

#[test]
fn new_udp_is_refused_for_no_longer_than_the_hold_time_and_a_timeout_whether_or_not_a_coordinator_leads() {
    for dead in [vec![SWITCHES[0]], SWITCHES[..1].iter().chain(&COORDINATORS).copied().collect()] {
        let script = &mut few_ports();
        assert!(open_for(script.now(&dead, Harm::Crash, FOR_GOOD), s(35)).len() <= 31);
        assert_eq!(open_for(script.wait(s(1)), s(60)).len(), 300);
        script.end();
    }
}

#[test]
fn nor_does_a_move_to_another_instance_begin_that_afresh() {
    let script = &mut few_ports();
    script
        .now(&SWITCHES[..1], Harm::Crash, FOR_GOOD)
        .wait(s(36))
        .begin(Goal::Drain(InstanceId(0)))
        .wait(s(3));
    assert_ne!(script.servers(SLOT.0), [A]);
    assert_eq!(open_for(script, s(20)).len(), 100);
}

#[test]
fn nor_does_a_move_to_one_that_has_started_since() {
    let script = &mut few_ports();
    script
        .now(&SWITCHES[..1], Harm::Crash, FOR_GOOD)
        .wait(s(45))
        .now(&[B, C], Harm::Crash, ms(10))
        .wait(s(2));
    assert_ne!(script.begin(Goal::Drain(InstanceId(0))).wait(s(3)).servers(SLOT.0), [A]);
    assert_eq!(open_for(script, s(20)).len(), 100, "it waits again");
}

// Known issue: journal/bugs/dead-switch-newcomer.md
#[test]
#[should_panic(expected = "it waits again")]
fn nor_does_a_failover_to_one_that_has_started_since() {
    let script = &mut few_ports();
    script
        .now(&SWITCHES[..1], Harm::Crash, FOR_GOOD)
        .wait(s(45))
        .now(&[B, C], Harm::Crash, ms(10))
        .wait(s(2));
    assert_eq!(script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(10)).servers(SLOT.0), [B]);
    let flow = script.world.traffic.open(SLOT, true, false);
    script.run_on(ms(200));
    assert!(script.world.traffic.is_answered(flow), "it waits again");
}

/// Until the router leaves it, every packet of every open flow goes to the frozen switch. After that the clients wait for
/// nearly a timeout. New flows want their ports all the while.
#[test]
fn flows_whose_packets_go_to_a_frozen_switch_for_the_whole_hold_time_keep_their_ports() {
    let script = &mut few_ports();
    script.now(&SWITCHES[..1], Harm::Freeze, s(50));
    let mut open = Vec::new();
    for _ in 0..30 {
        open.extend(open_for(script, s(1)));
        talk(script, &open, 0);
    }
    assert!((13..=31).contains(&open.len()));
    script.wait(ms(850));
    for _ in 0..19 {
        assert!(open_for(script, s(1)).is_empty());
        talk(script, &open, 1);
    }
    let refusals = script.counter(A, "refused_total");
    assert!(script.wait(s(1)).counter(switch(0), "packets_total") >= 20 * open.len() as u64);
    assert_eq!(
        [script.counter(A, "refused_total"), script.counter(A, "flows")],
        [refusals, open.len() as u64]
    );
    script.end();
}

/// The router goes on sending the flow's packets to the frozen switch, and new flows want its port.
#[test]
fn the_client_of_a_flow_that_a_slow_router_costs_its_port_is_told() {
    let script = &mut few_ports();
    let flow = script.world.traffic.open(SLOT, true, false);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, FOR_GOOD).wait(ms(10));
    for _ in 0..40 {
        talk(script, &[flow], 0);
        open_for(script, s(1));
    }
    assert!(script.world.checker.has_told_of_end(flow), "it was ended in silence");
}

/// A flow's owner dies, and the router sends all of its packets to a frozen switch for 45 s. The next comes through another switch.
fn behind_a_slow_router_and_a_dead_owner(script: &mut Script) {
    let flow = script.world.traffic.open(SLOT, true, false);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(50)).now(&[A], Harm::Crash, ms(10)).wait(ms(10));
    for _ in 0..45 {
        talk(script, &[flow], 0);
        script.wait(s(1));
    }
    talk(script, &[flow], 1);
    script.run_on(s(1));
}

// Known issue: journal/bugs/slow-router-remap.md
#[test]
#[should_panic(expected = "it was remapped")]
fn a_dead_owners_flow_is_refused_however_slow_the_router_is() {
    let script = &mut few_ports();
    behind_a_slow_router_and_a_dead_owner(script);
    assert_eq!(script.counter(script.servers(SLOT.0)[0], "flows"), 0, "it was remapped");
}

#[test]
fn such_a_flow_is_counted_and_shown_in_the_status_and_its_client_is_told_once_the_switch_wakes() {
    let script = &mut few_ports();
    let is_shown = |script: &mut Script| {
        let status = script.world.leaders_status().expect("a coordinator leads");
        status.problems.iter().any(|it| it.message.contains("router_hold_time"))
    };
    behind_a_slow_router_and_a_dead_owner(script);
    let owner = script.servers(SLOT.0)[0];
    let counts = |script: &Script| {
        ["flows_opened_in_doubt_total", "refused_total"].map(|it| script.counter(owner, it))
    };
    assert_eq!((counts(script), is_shown(script)), ([1, 0], true));
    script.run_on(s(8));
    assert_eq!((counts(script), is_shown(script)), ([1, 45], false));
    script.world.traffic.open(SLOT, true, false);
    script.run_on(s(1));
    assert_eq!(counts(script), [1, 45]);
}

#[test]
fn a_dead_switch_alone_puts_no_flow_in_doubt() {
    let script = &mut few_ports();
    open_for(script.now(&SWITCHES[..1], Harm::Crash, FOR_GOOD), s(45));
    let problems = script.world.leaders_status().expect("a coordinator leads").problems;
    assert!(!problems.iter().any(|it| it.message.contains("router_hold_time")));
    assert_eq!(script.counter(A, "flows_opened_in_doubt_total"), 0);
}

/// Both ends' packets wait for 50 s. The checker knows of no router here, so it objects to their refusal and to nothing else.
#[test]
fn a_packet_that_was_given_up_on_opens_no_flow_even_at_the_slots_next_owner() {
    for moves in [false, true] {
        let script = &mut few_ports();
        let flow = script.world.traffic.open(SLOT, true, false);
        script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(50)).wait(ms(10));
        for from in [CLIENT, SERVER] {
            script.world.traffic.talk_through(flow, from, SwitchId(0));
        }
        open_for(script, s(45));
        if moves {
            script.begin(Goal::Drain(InstanceId(0)));
        }
        let owner = script.wait(s(3)).servers(SLOT.0)[0];
        let before = ["packets_total", "refused_total"].map(|name| script.counter(owner, name));
        script.run_on(s(4));
        let after = ["packets_total", "refused_total"].map(|name| script.counter(owner, name));
        assert_eq!([after[0] - before[0], after[1] - before[1], u64::from(owner != A)], [2, 2, moves.into()]);
        script.world.checker.finish(&script.world.nodes);
        assert!(script.reached(Branch::LatePacketRefused));
    }
}

/// A hears no switch for a minute, and then only switch 1 for a while. The others have been ready all along.
#[test]
fn a_workers_own_deafness_does_not_count_as_the_switches_silence() {
    let script = &mut few_ports();
    let open = open_for(script, s(2));
    script.now(&[A], cut(&[SWITCHES[0], SWITCHES[2]]), s(80)).now(&[A], cut(&SWITCHES[1..2]), s(60));
    for second in 0..80 {
        talk(script, &open[5..], 0);
        if second < 61 {
            script.wait(s(1));
        } else {
            open_for(script, s(1));
        }
    }
    script.wait(s(2)).end();
}

/// Only the leader renews A. The two switches that it does not hear stay ready, so the router never leaves them.
#[test]
fn a_worker_that_most_switches_miss_makes_none_unready_and_gives_up_on_none() {
    let script = &mut few_ports();
    let open = open_for(script, s(1));
    script.now(&[A], cut(&[SWITCHES[0], SWITCHES[2]]), s(60));
    for _ in 0..60 {
        talk(script, &open, 0);
        open_for(script, s(1));
        assert_eq!(ready(script), [0, 1, 2]);
    }
    script.wait(s(2)).end();
}

fn two_serving(switches: u16) -> Script {
    let mut setup = Setup::plain(2);
    setup.config.switches = switches;
    let mut script = Script::with(setup);
    script.grow().wait(s(1));
    script
}

#[test]
fn a_switch_that_cannot_deliver_to_a_worker_which_the_others_reach_is_unready_until_it_can() {
    let faults = |worker: Site| {
        [
            (SWITCHES[0], cut(&[worker])),
            (SWITCHES[0], mute(&[worker], BREAKS)),
            (worker, mute(&SWITCHES[..1], BREAKS)),
        ]
    };
    for (switches, (victim, harm)) in
        [2, 3].into_iter().flat_map(|n| [A, C].into_iter().flat_map(faults).map(move |it| (n, it)))
    {
        let (script, all) = (&mut two_serving(switches), Vec::from_iter(0..switches));
        script.now(&[victim], harm.clone(), s(10)).wait(s(3));
        assert!(stay_ready(script, s(7), &all[1..]), "{victim:?}, {harm:?}: {:?} are ready", ready(script));
        assert!(stay_ready(script.wait(s(1)), s(2), &all));
        script.end();
    }
}

#[test]
fn a_worker_that_dies_freezes_or_is_cut_off_makes_no_switch_unready_nor_do_all_together() {
    let everyone = [COORDINATORS, SWITCHES].concat();
    for victims in [&[A][..], &[A, B, C]] {
        for harm in [Harm::Crash, Harm::Freeze, cut(&SWITCHES), cut(&everyone)] {
            let script = &mut two_serving(3);
            script.now(victims, harm.clone(), s(20));
            assert!(
                stay_ready(script, s(25), &[0, 1, 2]),
                "{victims:?}, {harm:?}: {:?} are ready",
                ready(script)
            );
        }
    }
}

#[test]
fn nor_does_one_that_dies_while_no_coordinator_leads() {
    let script = &mut two_serving(3);
    script.now(&[&COORDINATORS[..], &[A]].concat(), Harm::Crash, FOR_GOOD);
    assert!(stay_ready(script, s(10), &[0, 1, 2]));
}

#[test]
fn if_every_switch_has_a_broken_path_most_stay_ready() {
    let script = &mut two_serving(3);
    SWITCHES.into_iter().zip([A, B, C]).for_each(|(switch, to)| _ = script.now(&[switch], cut(&[to]), s(10)));
    assert!(stay_ready(script.wait(s(3)), s(6), &[1, 2]), "{:?} are ready", ready(script));
}

#[test]
fn switches_that_are_cut_off_from_every_worker_are_unready_however_many_they_are() {
    for others in [vec![A, B, C], [&COORDINATORS[..], &[A, B, C]].concat()] {
        let script = &mut two_serving(3);
        script.now(&SWITCHES[..2], cut(&others), s(10));
        assert!(stay_ready(script.wait(s(3)), s(6), &[2]), "{:?} are ready", ready(script));
    }
}

/// It still hears the leader, and so learns of the new life.
#[test]
fn a_worker_that_starts_makes_no_switch_ready_that_nobody_hears() {
    let script = &mut two_serving(3);
    script.now(&SWITCHES[..1], mute(&[COORDINATORS, [A, B, C]].concat(), BREAKS), s(20)).wait(s(4));
    assert!(stay_ready(script.now(&[C], Harm::Crash, ms(10)), s(5), &[1, 2]));
}

#[test]
fn a_change_of_leader_does_not_bring_back_a_switch_with_a_broken_path() {
    let script = &mut two_serving(3);
    script.now(&SWITCHES[..1], cut(&[A]), s(20)).wait(s(3));
    assert!(stay_ready(script.now(&[LEADER], Harm::Crash, FOR_GOOD), s(10), &[1, 2]));
}

// Known issue: journal/bugs/router-hold.md
#[test]
#[should_panic(expected = "of 150 new flows")]
fn no_new_udp_is_refused_within_the_hold_time() {
    let script = &mut few_ports();
    assert_eq!(
        open_for(script.now(&SWITCHES[..1], Harm::Crash, FOR_GOOD), s(30)).len(),
        150,
        "of 150 new flows"
    );
}

/// The router sends to switch 0 for as long as that is ready, and at the end to switch 1.
#[test]
fn nor_is_a_flow_remapped_behind_a_broken_path_while_no_coordinator_leads() {
    let script = &mut few_ports();
    let open = open_for(script, s(1));
    script.now(&COORDINATORS, Harm::Crash, FOR_GOOD).now(&SWITCHES[..1], cut(&[A]), FOR_GOOD);
    for _ in 0..60 {
        talk(script, &open, ready(script)[0]);
        open_for(script, s(1));
    }
    talk(script, &open, 1);
    script.wait(s(1)).end();
}

/// As above, behind these cuts.
fn keep_flows_behind(cuts: &[(Site, &[Site])]) {
    let script = &mut few_ports();
    let open = open_for(script, s(1));
    cuts.iter().for_each(|&(site, others)| _ = script.now(&[site], cut(others), s(62)));
    for _ in 0..60 {
        talk(script, &open, ready(script)[0]);
        open_for(script, s(1));
    }
    talk(script, &open, 1);
    script.wait(s(4)).end();
}

#[test]
fn nor_if_only_the_switch_or_only_the_worker_has_lost_the_leader() {
    for unled in [SWITCHES[0], A] {
        keep_flows_behind(&[(SWITCHES[0], &[A]), (unled, &COORDINATORS)]);
    }
}

/// Only B hears switch 0, and only the leader hears both B and A.
#[test]
fn nor_if_the_two_workers_have_no_switch_in_common() {
    keep_flows_behind(&[(SWITCHES[0], &[A, C]), (SWITCHES[0], &COORDINATORS), (B, &SWITCHES[1..])]);
}

/// A and two switches see just what they would if all on the other side had died, and the other side likewise.
#[test]
fn nor_in_a_partition_with_the_leader_on_one_side_and_most_switches_on_the_other() {
    let others = &[&COORDINATORS[..], &[SWITCHES[0], B, C]].concat()[..];
    keep_flows_behind(&[(A, others), (SWITCHES[1], others), (SWITCHES[2], others)]);
}

/// Switch 0 hears only the spares, which the leader keeps leased.
#[test]
fn nor_if_the_switch_on_the_leaders_side_has_lost_the_leader() {
    let others = &[&COORDINATORS[..], &[SWITCHES[0], B, C]].concat()[..];
    keep_flows_behind(&[
        (A, others),
        (SWITCHES[1], others),
        (SWITCHES[2], others),
        (SWITCHES[0], &COORDINATORS),
    ]);
}

/// Each side has an owner, so every switch stays ready. The flows enter on the side that their owner is not on.
#[test]
fn nor_if_both_sides_serve_whichever_has_the_flows_owner() {
    for is_with_leader in [false, true] {
        let script = &mut few_ports();
        let owner = script.begin(Goal::Scale(2)).wait(s(5)).servers(SLOT.0)[0];
        let other = if owner == A { B } else { A };
        let (led, unled, far, near) =
            if is_with_leader { (owner, other, 1, 0) } else { (other, owner, 0, 1) };
        script.world.traffic.switches = vec![SwitchId(near)];
        let open = open_for(script, s(1));
        let leaders_side = [&COORDINATORS[..], &[SWITCHES[0], led, C]].concat();
        script.now(&[unled, SWITCHES[1], SWITCHES[2]], cut(&leaders_side), s(62));
        for _ in 0..60 {
            talk(script, &open, far);
            open_for(script, s(1));
        }
        assert_eq!((ready(script), script.serving()), (vec![0, 1, 2], vec![0, 1]));
        talk(script, &open, near);
        script.wait(s(4)).end();
    }
}

/// Nothing can be leased without the leader and the two switches that are left, so there is no other side.
#[test]
fn a_switch_that_dies_with_an_instance_and_the_leader_is_given_up_on() {
    let script = &mut few_ports();
    let other = if script.begin(Goal::Scale(2)).wait(s(5)).servers(SLOT.0) == [A] { B } else { A };
    open_for(script.now(&[SWITCHES[0], other, LEADER], Harm::Crash, FOR_GOOD), s(39));
    assert_eq!(open_for(script, s(20)).len(), 100);
}

/// A spare dies as it joins, and only switch 0 has the table that lists it.
#[test]
fn a_switch_stays_ready_if_the_others_do_not_know_of_the_worker_that_it_misses() {
    for late_by in [1500, 2000, 2500, 3000, 6000].map(ms) {
        let script = &mut Script::new();
        let version = script.spare_the_witnesses().world.cluster().table.version;
        script.now(&COORDINATORS, mute(&SWITCHES[1..], STALLS), late_by).now(&[C], Harm::Crash, ms(10));
        while script.wait(ms(1)).world.cluster().table.version == version {}
        script.now(&[C], Harm::Crash, FOR_GOOD);
        assert!(stay_ready(script, s(8), &[0, 1, 2]), "with tables that are {late_by:?} late");
    }
}

#[test]
fn a_switch_that_dies_behind_a_broken_path_is_given_up_on_while_no_coordinator_leads() {
    let script = &mut few_ports();
    script.now(&COORDINATORS, Harm::Crash, FOR_GOOD).now(&SWITCHES[..1], cut(&[A]), FOR_GOOD).wait(s(50));
    open_for(script.now(&SWITCHES[..1], Harm::Crash, FOR_GOOD), s(39));
    assert_eq!(open_for(script, s(20)).len(), 100);
}

/// Another flow's packets fill the socket, so the host drops all that these flows send for six times their timeout.
#[test]
fn flows_whose_packets_a_frozen_switchs_full_socket_drops_keep_their_ports() {
    let script = &mut few_ports();
    let open = open_for(script, s(1));
    script.now(&SWITCHES[..1], Harm::Freeze, s(12));
    talk(script, &[open[0]; 4096], 0);
    for _ in 0..8 {
        talk(script.wait(ms(10)), &open, 0);
        script.wait(ms(1490));
    }
    assert_eq!(script.wait(ms(1500)).counter(A, "flows"), 5, "flows ended while their packets were dropped");
    // The longest timeout that fits in the freeze is the 5 s of DNS.
    assert_eq!(script.wait(s(5)).counter(A, "flows"), 0);
}

/// The router sends their packets to the dead switch for three times their timeout. Returns how many of the five flows are
/// left just under a timeout after the switch has restarted, or been forgotten.
fn flows_left_behind_a_dead_switch(script: &mut Script, is_forgotten: bool) -> u64 {
    let open = open_for(script, s(1));
    script.now(&SWITCHES[..1], Harm::Crash, if is_forgotten { FOR_GOOD } else { s(6) });
    for _ in 0..4 {
        talk(script.wait(ms(1490)), &open, 0);
    }
    if is_forgotten {
        script.forget(0);
    }
    script.wait(ms(1900)).counter(A, "flows")
}

#[test]
fn so_do_flows_whose_packets_were_lost_while_a_switch_was_down() {
    let script = &mut few_ports();
    assert_eq!(flows_left_behind_a_dead_switch(script, false), 5);
    assert_eq!(script.wait(s(5)).counter(A, "flows"), 0);
}

/// The spares restart while the switch is down, so they never hear the process that died. The move comes before it is back, or after.
#[test]
fn and_those_that_move_to_an_instance_which_has_started_since_the_switch_died() {
    for is_back in [false, true] {
        let script = &mut few_ports();
        let open = open_for(script, s(1));
        script.now(&SWITCHES[..1], Harm::Crash, s(12));
        for _ in 0..if is_back { 8 } else { 7 } {
            talk(script.wait(ms(1490)), &open, 0);
        }
        script.now(&[B, C], Harm::Crash, ms(10)).wait(ms(700));
        let heir = script
            .begin(Goal::Drain(InstanceId(0)))
            .wait(ms(if is_back { 1200 } else { 2700 }))
            .servers(SLOT.0)[0];
        assert_ne!(heir, A);
        assert_eq!(script.counter(heir, "flows"), 5, "flows ended while their packets were lost");
        assert_eq!(script.wait(s(8)).counter(heir, "flows"), 0);
    }
}

#[test]
fn and_those_whose_switch_is_forgotten_before_the_router_has_left_it() {
    assert_eq!(
        flows_left_behind_a_dead_switch(&mut few_ports(), true),
        5,
        "flows ended while their packets were lost"
    );
}

/// It is forgotten after 3 s, and the router sends to it for 20 s more. Meanwhile the slot may move to a newer instance.
#[test]
fn or_long_before_it_has() {
    for moves in [false, true] {
        let script = &mut few_ports();
        let open = open_for(script, s(1));
        script.now(&SWITCHES[..1], Harm::Crash, FOR_GOOD).wait(s(3)).forget(0).wait(s(1));
        if moves {
            script.now(&[B, C], Harm::Crash, ms(10)).wait(s(2)).begin(Goal::Drain(InstanceId(0)));
        }
        for _ in 0..12 {
            talk(script.wait(ms(1490)), &open, 0);
        }
        let owner = script.servers(SLOT.0)[0];
        assert_eq!((owner != A, script.counter(owner, "flows")), (moves, 5));
        assert_eq!(script.wait(s(25)).counter(owner, "flows"), 0);
    }
}

#[test]
fn such_a_flow_gives_way_to_new_ones_and_its_client_is_told() {
    let script = &mut few_ports();
    let open = open_for(script, s(1));
    script.now(&SWITCHES[..1], Harm::Crash, FOR_GOOD).wait(s(3)).forget(0).wait(s(3));
    assert_eq!(open_for(script, s(15)).len(), 75);
    assert!(open.iter().all(|&flow| script.world.checker.has_told_of_end(flow)), "it was ended in silence");
}

/// The switch says on waking that it has lost packets, and is restarted before the flows have sent again.
#[test]
fn what_a_full_socket_has_dropped_counts_even_if_its_switch_then_restarts() {
    let script = &mut few_ports();
    let open = open_for(script, s(1));
    script.now(&SWITCHES[..1], Harm::Freeze, s(12));
    talk(script, &[open[0]; 4096], 0);
    for _ in 0..8 {
        talk(script.wait(ms(10)), &open, 0);
        script.wait(ms(1490));
    }
    script.wait(ms(700)).now(&SWITCHES[..1], Harm::Crash, ms(10));
    assert_eq!(script.wait(ms(1200)).counter(A, "flows"), 5, "flows ended while their packets were dropped");
    assert_eq!(script.wait(s(6)).counter(A, "flows"), 0);
}

/// A host reboots, with a switch and the flow's owner. No instance that is left has heard that switch.
#[test]
fn a_dead_owners_flow_that_lost_its_packets_at_a_dead_switch_is_refused_by_a_successor_that_is_newer() {
    let script = &mut few_ports();
    let flow = script.world.traffic.open(SLOT, true, false);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Crash, s(12)).now(&[B, C], Harm::Crash, ms(10));
    script.wait(s(1)).now(&[A], Harm::Crash, FOR_GOOD);
    for _ in 0..11 {
        talk(script.wait(ms(990)), &[flow], 0);
    }
    talk(script.wait(ms(1500)), &[flow], 1);
    script.run_on(ms(100));
    let heir = script.servers(SLOT.0)[0];
    assert_eq!(["flows", "refused_total"].map(|it| script.counter(heir, it)), [0, 1], "it was remapped");
}
