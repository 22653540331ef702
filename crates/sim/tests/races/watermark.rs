//! Which waiting packets keep a worker's flows from ending, and which do not.

use ferry_sim::fault::{Cue, Harm, Site, Way};
use ferry_sim::traffic::{CLIENT, SERVER};
use ferry_sim::{Branch, Setup, Stop, ms};
use ferry_wire::api::{Goal, Request, Response};
use ferry_wire::datagram::BASE_MTU;
use ferry_wire::{InstanceId, MAX_SWITCHES, SlotId, SwitchId};

use crate::script::*;

/// It has 31 ports.
const SLOT: SlotId = SlotId(2047);

fn quiet() -> Script {
    Script::silent(Setup { busy_slots: vec![SLOT], ..Setup::plain(2048) }, 0)
}

/// Of 60 UDP flows in 12 s, which keep about 12 of the slot's ports.
fn refused(script: &mut Script) -> usize {
    let is_refused = |_: &u32| {
        let flow = script.world.traffic.open(SLOT, true, false);
        !script.wait(ms(200)).world.traffic.is_answered(flow)
    };
    (0..60).filter(is_refused).count()
}

fn owner(script: &Script, slot: SlotId) -> InstanceId {
    script.world.cluster().table.slots[slot.index()].owner.worker.instance()
}

#[track_caller]
fn end_with_no_refusal(script: &mut Script) {
    let counters: Vec<_> = script.world.nodes.iter().flat_map(|node| node.counters().0).collect();
    assert_eq!(counters.iter().find(|it| it.name == "refused_total" && it.value > 0), None);
    script.end();
}

#[test]
fn flows_go_on_ending_after_a_switch_has_left() {
    let script = &mut quiet();
    let before = refused(script.wait(s(1)));
    script.world.terminate_switch(SwitchId(0), Stop { routed_around_after: ms(10), restart_after: None });
    assert_eq!([before, refused(script.wait(ms(100)))], [0, 0], "of 60 new flows");
}

#[test]
fn flows_go_on_ending_while_a_packet_waits_for_another_worker() {
    let script = &mut quiet();
    script.grow().wait(s(1));
    let other = (0..).map(SlotId).find(|&slot| owner(script, slot) != owner(script, SLOT)).unwrap();
    let flow = script.world.traffic.open(other, true, true);
    let before = refused(script);
    script.now(&[worker(owner(script, other).0)], cut(&SWITCHES[..1]), s(60));
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(0));
    assert_eq!([before, refused(script), refused(script)], [0; 3], "of 60 new flows");
}

/// The flow times out at 2 s, and moves at 3 s. The switch cannot reach A, and does not hear of the flip until 6 s.
/// The second time, nor does B.
#[test]
fn a_flow_that_has_moved_is_kept_for_a_packet_that_still_waits_for_its_old_owner() {
    for deaf in [vec![SWITCHES[0]], vec![SWITCHES[0], B]] {
        let mut script = Script::silent(Setup::plain(1), 0);
        let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
        script.wait(ms(1500)).now(&[A], cut(&SWITCHES[..1]), s(5)).wait(ms(10));
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        let unheard = Harm::Cut { others: COORDINATORS.to_vec(), way: Way::In, severs: STALLS };
        script.wait(ms(1500));
        deaf.into_iter().for_each(|site| _ = script.at(Cue::Held, site, unheard.clone(), s(3)));
        script.begin(Goal::Drain(InstanceId(0))).wait(ms(500));
        assert_eq!(owner(&script, SlotId(0)), InstanceId(1));
        end_with_no_refusal(script.wait(s(5)));
    }
}

/// The client renews the flow at the last moment each time, so only the checker has to see that it cannot have ended.
#[test]
fn a_reply_that_waits_for_over_four_leases_passes_if_its_flow_has_lived_on() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(11));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    for _ in 0..5 {
        script.wait(ms(1950)).world.traffic.talk_through(flow, CLIENT, SwitchId(1));
    }
    script.wait(s(2)).end();
}

/// The flow opens through another switch, three leases into the freeze, and its reply waits for three more.
#[test]
fn a_reply_that_waits_for_under_four_leases_finds_its_flow_though_its_switch_was_silent_for_longer() {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).now(&SWITCHES[..1], Harm::Freeze, s(12)).wait(s(6));
    script.world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    end_with_no_refusal(script.wait(s(7)));
}

/// B starts during the freeze, and takes the flow before that times out. The reply waits for two and a half leases.
#[test]
fn a_flow_is_kept_for_a_reply_that_waits_at_a_switch_which_its_new_owner_has_never_heard() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(5)).now(&[B], Harm::Crash, ms(10)).wait(ms(10));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(s(1)).begin(Goal::Drain(InstanceId(0))).wait(ms(500));
    assert_eq!(owner(&script, SlotId(0)), InstanceId(1));
    end_with_no_refusal(script.wait(s(5)));
}

/// Each connection is closed at once.
#[test]
fn tcp_flows_end_on_time_again_half_a_minute_after_a_switch_has_died() {
    let script = &mut quiet();
    script.wait(s(1)).now(&SWITCHES[..1], Harm::Crash, s(600)).wait(s(31));
    script.world.traffic.switches = vec![SwitchId(1)];
    assert_eq!(refused(script), 0, "of 60 new UDP flows");
    let is_refused = |_: &u32| {
        let flow = script.world.traffic.open(SLOT, true, true);
        let is_answered = script.wait(ms(10)).world.traffic.is_answered(flow);
        script.world.traffic.close(flow);
        script.wait(s(1));
        !is_answered
    };
    assert_eq!((0..60).filter(is_refused).count(), 0, "of 60 new connections");
}

#[test]
fn an_overdue_handshake_at_a_vip_keeps_its_room() {
    let mut setup = Setup::plain(1);
    setup.config.limits.max_flows_per_instance = 16;
    let script = &mut Script::silent(setup, 0);
    script.wait(s(1)).now(&SWITCHES[..1], Harm::Crash, s(600)).world.traffic.switches = vec![SwitchId(1)];
    (0..12).for_each(|_| script.world.traffic.knock(SlotId(0), true, false));
    assert_eq!(script.wait(s(1)).counter(A, "flows"), 12);
    assert_eq!(script.wait(s(12)).counter(A, "flows"), 12);
}

#[test]
fn an_overdue_connection_gives_up_its_room() {
    let mut setup = Setup::plain(1);
    setup.config.limits.max_flows_per_instance = 16;
    let script = &mut Script::silent(setup, 0);
    script.wait(s(1)).now(&SWITCHES[..1], Harm::Crash, s(600)).world.traffic.switches = vec![SwitchId(1)];
    let flows = [(); 12].map(|()| script.world.traffic.open(SlotId(0), true, true));
    script.wait(ms(100));
    flows[6..].iter().for_each(|&flow| script.world.traffic.close(flow));
    let ports_used = [ms(1500), s(12)].map(|time| {
        script.wait(time);
        let token = script.world.request(script.world.leader(), Request::Status);
        let Response::Status(status) = &script.wait(ms(100)).world.responses[&token] else { panic!() };
        status.ports_used
    });
    assert_eq!(ports_used, [12, 6]);
}

/// The backend's SYN waits for far more than the worker's patience. Only the checker judges.
#[test]
fn a_handshake_at_a_vip_is_kept_for_an_answer_that_waits_though_its_room_is_wanted() {
    let mut setup = Setup::plain(1);
    setup.config.limits.max_flows_per_instance = 16;
    let script = &mut Script::silent(setup, 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    (0..8).for_each(|_| _ = script.world.traffic.open(SlotId(0), true, true));
    script.wait(ms(100)).now(&SWITCHES[..1], Harm::Freeze, s(20)).wait(ms(10));
    script.world.traffic.open(SlotId(0), false, true);
    script.world.traffic.switches = vec![SwitchId(0)];
    script.wait(s(21)).end();
}

/// The server's SYN waits for the timeout and far more than the worker's patience. Only the checker judges.
#[test]
fn a_tenants_handshake_is_kept_for_an_answer_that_waits_though_its_room_is_wanted() {
    let mut setup = Setup::plain(1);
    setup.config.limits.max_flows_per_instance = 16;
    let script = &mut Script::silent(setup, 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    (0..8).for_each(|_| _ = script.world.traffic.open(SlotId(0), true, true));
    script.wait(ms(100)).now(&SWITCHES[..1], Harm::Freeze, s(20)).wait(ms(10));
    script.world.traffic.open(SlotId(0), true, true);
    script.world.traffic.switches = vec![SwitchId(0)];
    script.wait(s(21)).end();
}

#[test]
fn udp_flows_end_again_once_a_dead_switch_is_forgotten() {
    let script = &mut quiet();
    script.wait(s(1)).now(&SWITCHES[..1], Harm::Crash, s(600)).wait(s(31));
    script.world.traffic.switches = vec![SwitchId(1)];
    refused(script);
    script.world.request(script.world.leader(), Request::Forget { switch: SwitchId(0), key: None });
    assert_eq!(refused(script.wait(s(5))), 0, "of 60 new flows");
}

/// The flow has long ended when its server writes again. That waits at a frozen switch for 2 s, while the client opens
/// the flow anew, with the only port that is free. Nothing tells the worker that the port's last tenant was the same.
#[test]
fn a_reply_that_is_older_than_its_clients_next_flow_on_the_same_port_breaks_no_promise() {
    let mut setup = Setup { busy_slots: vec![SLOT], ..Setup::plain(2048) };
    setup.config.timeouts.tcp_transitory = s(60);
    let script = &mut Script::silent(setup, 0);
    let flow = script.wait(s(1)).world.traffic.open(SLOT, true, false);
    (0..30).for_each(|_| _ = script.wait(ms(5)).world.traffic.open(SLOT, true, true));
    script.wait(s(15)).now(&SWITCHES[..1], Harm::Freeze, ms(2100)).wait(ms(5));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(s(2)).world.traffic.talk_through(flow, CLIENT, SwitchId(1));
    script.wait(s(1)).end();
}

/// A releases the flow, and is cut off. B hears of that only once A has been fenced, and then the log is slow to take
/// the flip. The reply arrived in time, and has been on A's link all along.
#[test]
fn a_flow_is_kept_for_a_reply_that_waits_for_a_source_which_was_fenced_after_its_release() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
    let stalled = mute(&[B], STALLS);
    script.wait(ms(1500)).at(Cue::Released, A, cut(&[COORDINATORS, SWITCHES].concat()), s(10));
    script.at(Cue::Released, A, stalled, ms(2250)).at(Cue::TakenOver, Site::Log, Harm::Freeze, s(1));
    script.begin(Goal::Drain(InstanceId(0))).wait(ms(100));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    assert!(script.wait(s(6)).reached(Branch::FlippedFromFenced));
    end_with_no_refusal(&mut script);
}

/// The reply arrives 150 ms before the timeout, and waits for 6 s. On some seeds its switch's clock loses more than
/// that against B's.
#[test]
fn a_flow_is_kept_for_a_reply_whose_wait_is_timed_by_a_slower_clock() {
    for seed in 0..20 {
        let mut script = Script::silent(Setup { drift_percent: 4, ..Setup::plain(1) }, seed);
        let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
        script.wait(ms(1840)).now(&[A], cut(&SWITCHES[..1]), s(7)).wait(ms(10));
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        let unheard = Harm::Cut { others: COORDINATORS.to_vec(), way: Way::In, severs: STALLS };
        script.wait(s(3)).at(Cue::Held, SWITCHES[0], unheard, s(3)).begin(Goal::Drain(InstanceId(0)));
        end_with_no_refusal(script.wait(s(5)));
    }
}

/// A is cut off from the coordinators, and from a switch that joins meanwhile. The reply waits for two leases.
#[test]
fn a_flow_is_kept_for_a_reply_that_waits_at_a_switch_which_its_owners_table_does_not_list() {
    let mut script = Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    script.wait(s(1)).now(&[A], cut(&[&COORDINATORS[..], &[switch(3)]].concat()), s(5));
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10)).world.add_switch(SwitchId(3));
    script.wait(s(1)).world.traffic.talk_through(flow, SERVER, SwitchId(3));
    end_with_no_refusal(script.wait(s(6)));
}

/// The workers and switches 0 to 2 are on one side. The coordinators and switch 3, which starts meanwhile, are on the
/// other. The flow times out after 2 s, so a reply that switch 3 took after 1 s would not find it.
#[test]
fn a_switch_which_nobody_on_the_owners_side_knows_of_takes_no_packet_until_one_does() {
    for cut_for in [s(0), s(40)] {
        let mut script = Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
        let (side, others) =
            ([&SWITCHES[..], &[A, B, C]].concat(), [&COORDINATORS[..], &[switch(3)]].concat());
        script.wait(s(1)).now(&side, cut(&others), cut_for + s(5)).wait(cut_for);
        let flow = script.world.traffic.open(SlotId(0), true, false);
        script.wait(ms(10)).world.add_switch(SwitchId(3));
        script.wait(s(1)).world.traffic.talk_through(flow, SERVER, SwitchId(3));
        assert_eq!(script.wait(s(6)).counter(switch(3), "packets_total"), 0);
        assert!(opens_through(&mut script, 3));
        end_with_no_refusal(&mut script);
    }
}

/// The only switch resigns, and is cut off with the workers before it learns that the log has let it. It stays for its
/// vote, is killed, and recovers. Meanwhile switch 1 has joined, and had no voter to wait for.
fn after_the_last_voter_has_recovered(disk_hangs: bool) -> Script {
    let mut setup = Setup { idle_switches: 1..2, ..Setup::plain(1) };
    setup.config.switches = 1;
    let mut script = Script::silent(setup, 0);
    let stop = ferry_sim::Stop { routed_around_after: ms(1), restart_after: Some(ms(1)) };
    script.wait(s(3));
    if disk_hangs {
        script.world.stall_switch_disk(SwitchId(0), ms(5500));
    }
    script.world.terminate_switch(SwitchId(0), stop);
    while script.wait(ms(1)).world.cluster().table.next_voters.is_none() {}
    script.wait(ms(20)).now(&[switch(0), A], cut(&[&COORDINATORS[..], &[switch(1), B, C]].concat()), s(52));
    script.wait(s(2)).world.add_switch(SwitchId(1));
    // Until the router must have taken that switch up again, flows are kept in any case.
    script.wait(s(3)).now(&[switch(0)], Harm::Crash, ms(1)).wait(s(40));
    script.world.traffic.switches = vec![SwitchId(0)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    assert!(script.wait(ms(1)).servers(0) == [A]);
    script.wait(s(1)).world.traffic.talk_through(flow, SERVER, SwitchId(1));
    assert_eq!(script.wait(s(10)).counter(switch(1), "packets_total"), 1);
    script
}

#[test]
fn a_flow_is_kept_for_a_new_switch_though_the_last_voter_has_recovered_since_it_resigned() {
    assert_eq!(after_the_last_voter_has_recovered(false).counter(A, "refused_total"), 0);
}

// Known issue: journal/bugs/forgotten-resignation.md
#[test]
#[should_panic(expected = "the flow has ended before its reply")]
fn so_it_is_if_that_voters_disk_hung_from_the_signal_until_the_kill() {
    assert_eq!(
        after_the_last_voter_has_recovered(true).counter(A, "refused_total"),
        0,
        "the flow has ended before its reply"
    );
}

/// Switch 3 has asked to join, and stands still. Its request is logged only after the flow has timed out, and its first
/// table is there when it wakes. No worker could have kept the flow for what was in its socket.
#[test]
fn nor_one_that_has_waited_in_its_socket_since_before_it_joined() {
    for from in [CLIENT, SERVER] {
        let mut script = Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
        script.wait(s(1)).now(&[switch(3)], mute(&COORDINATORS, STALLS), s(5));
        let flow = script.world.traffic.open(SlotId(0), true, false);
        script.world.add_switch(SwitchId(3));
        script.wait(ms(500)).now(&[switch(3)], Harm::Freeze, s(5));
        script.world.traffic.talk_through(flow, from, SwitchId(3));
        assert_eq!(script.wait(s(6)).counter(switch(3), "packets_total"), 0);
        assert!(opens_through(&mut script, 3));
        end_with_no_refusal(&mut script);
    }
}

fn opens_through(script: &mut Script, switch: u16) -> bool {
    script.world.traffic.switches = vec![SwitchId(switch)];
    let flow = script.world.traffic.open(SlotId(0), true, true);
    script.wait(ms(100)).world.traffic.is_answered(flow)
}

#[test]
fn a_new_switch_takes_packets_once_all_the_others_which_are_dead_are_forgotten() {
    let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    script.wait(s(1)).now(&SWITCHES, Harm::Crash, s(600)).wait(s(3)).world.add_switch(SwitchId(3));
    assert_eq!(script.wait(s(5)).counter(switch(3), "table_version"), 0);
    (0..3).for_each(|id| _ = script.forget(id));
    assert!(opens_through(script.wait(ms(500)), 3));
}

/// So is one that serves, or a spare, which cannot be fenced without them.
#[test]
fn or_once_they_are_forgotten_if_an_instance_is_dead_too() {
    for dead in [B, C] {
        let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(2) }, 0);
        script.grow().wait(s(1)).now(&[&SWITCHES[..], &[dead]].concat(), Harm::Crash, s(600));
        script.wait(s(3)).world.add_switch(SwitchId(3));
        for switch in (0..3).map(SwitchId) {
            script.wait(ms(100)).request(Request::Forget { switch, key: None });
        }
        assert!(opens_through(script.wait(s(2)), 3), "without {dead:?}");
    }
}

/// Each time, the new switch joins while the others cannot hear of it.
#[test]
fn a_new_switch_gets_its_table_though_the_leader_or_all_the_others_or_it_itself_starts_again() {
    for victims in [&[LEADER][..], &SWITCHES, &[switch(3)]] {
        let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
        script.spare_the_witnesses();
        script.wait(s(1)).now(&[&SWITCHES[..], &[A]].concat(), cut(&COORDINATORS), s(2));
        script.world.add_switch(SwitchId(3));
        assert!(!opens_through(script.wait(ms(500)), 3));
        assert!(opens_through(script.now(victims, Harm::Crash, s(1)).wait(s(6)), 3), "after {victims:?}");
    }
}

/// The same, but the worker that cannot hear of it is a spare. So it need not wait, and the restarts find it at work.
#[test]
fn and_keeps_it_if_it_did_not_wait_for_a_spare() {
    for victims in [&[LEADER][..], &SWITCHES, &[switch(3)]] {
        let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
        script.spare_the_witnesses();
        script.wait(s(1)).now(&[&SWITCHES[..], &[C]].concat(), cut(&COORDINATORS), s(2));
        script.world.add_switch(SwitchId(3));
        assert!(opens_through(script.wait(ms(500)), 3));
        assert!(opens_through(script.now(victims, Harm::Crash, s(1)).wait(s(6)), 3), "after {victims:?}");
    }
}

/// The one switch that knows of the newcomer is cut off from A, or starts again. The reply waits for two leases.
#[test]
fn a_flow_is_kept_for_a_reply_at_a_new_switch_of_which_only_one_other_knows() {
    for harm in [None, Some(cut(&[A])), Some(Harm::Crash)] {
        let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
        script.spare_the_witnesses();
        let side = [A, B, C, SWITCHES[1], SWITCHES[2]];
        script.wait(s(1)).now(&side, cut(&[&COORDINATORS[..], &[switch(3)]].concat()), s(5));
        let flow = script.world.traffic.open(SlotId(0), true, false);
        script.wait(ms(10)).world.add_switch(SwitchId(3));
        script.wait(ms(500));
        if let Some(harm) = harm {
            script.now(&SWITCHES[..1], harm, s(1));
        }
        script.wait(ms(500)).world.traffic.talk_through(flow, SERVER, SwitchId(3));
        assert_eq!(script.wait(s(6)).counter(switch(3), "packets_total"), 1);
        end_with_no_refusal(script);
    }
}

#[test]
fn a_new_switch_takes_packets_once_the_others_are_forgotten_though_a_spare_is_dead() {
    let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    script.wait(s(1)).now(&[&SWITCHES[..], &[C]].concat(), Harm::Crash, s(600));
    script.wait(s(3)).world.add_switch(SwitchId(3));
    (0..3).for_each(|id| _ = script.forget(id));
    assert!(opens_through(script.wait(s(2)), 3), "the only switch that runs takes no packet");
}

#[test]
fn or_the_others_and_an_instance_that_serves() {
    let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(2) }, 0);
    script.grow().wait(s(1));
    assert_eq!(script.serving(), [0, 1]);
    script.now(&[&SWITCHES[..], &[B]].concat(), Harm::Crash, s(600)).wait(s(3)).world.add_switch(SwitchId(3));
    (0..3).for_each(|id| _ = script.forget(id));
    assert!(opens_through(script.wait(s(2)), 3), "the only switch that runs takes no packet");
}

/// Only A hears of the new switch. B has its lease from the old ones, which say that there is no other, and is heard by
/// the leader, which gives it the slot. The reply waits for three leases.
#[test]
fn a_flow_is_kept_for_a_reply_at_a_new_switch_of_which_its_new_owner_knew_nothing_as_a_spare() {
    let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    script.spare_the_witnesses();
    let unheard = Harm::Cut { others: COORDINATORS.to_vec(), way: Way::In, severs: STALLS };
    script.wait(s(1)).now(&[&SWITCHES[..], &[B, C]].concat(), unheard, s(8)).now(
        &[B],
        cut(&[switch(3)]),
        s(8),
    );
    script.world.add_switch(SwitchId(3));
    script.wait(ms(500)).begin(Goal::Drain(InstanceId(0))).wait(s(1));
    assert_eq!(script.servers(0), [B]);
    script.world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(100)).world.traffic.talk_through(flow, SERVER, SwitchId(3));
    assert_eq!(script.wait(s(9)).counter(switch(3), "packets_total"), 1);
    end_with_no_refusal(script);
}

/// Likewise, but A has kept the flow past its timeout. B's table comes just before the offer, which is then no news, and
/// the client's next packet just after the release. All that may fall between two of B's ticks.
#[test]
fn or_knew_nothing_until_a_moment_before_the_offer() {
    for phase in (0..20).step_by(4).map(ms) {
        let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
        script.spare_the_witnesses();
        let unheard = Harm::Cut { others: COORDINATORS.to_vec(), way: Way::In, severs: STALLS };
        script.wait(s(1)).now(&[&SWITCHES[..], &[C]].concat(), unheard.clone(), s(4));
        script.now(&[B], unheard, ms(3600) + phase).now(&[A, B], cut(&[switch(3)]), s(6));
        script.world.add_switch(SwitchId(3));
        script.wait(ms(500)).world.traffic.switches = vec![SwitchId(1)];
        let flow = script.world.traffic.open(SlotId(0), true, false);
        script.wait(ms(100)).world.traffic.talk_through(flow, SERVER, SwitchId(3));
        let version = script.counter(B, "table_version");
        while script.wait(ms(1)).counter(B, "table_version") == version {}
        script.begin(Goal::Drain(InstanceId(0)));
        while script.wait(ms(1)).servers(0) != [B] {}
        script.world.traffic.talk_through(flow, CLIENT, SwitchId(1));
        assert_eq!(script.wait(s(5)).counter(switch(3), "packets_total"), 1);
        end_with_no_refusal(script);
    }
}

/// The old switches hear nothing of switch 3, which becomes the only voter, dies and is forgotten. It comes back while the
/// offer is on its way, and the flow times out before the offer arrives. B cannot learn of it, so it must accept no packet.
#[test]
fn or_at_a_forgotten_voter_that_came_back_after_the_offer_was_sent() {
    let mut setup = Setup { idle_switches: 3..4, ..Setup::plain(1) };
    // A round of the switches must be shorter than the time for which an offer may be on its way.
    setup.config.timing.lease = s(1);
    let script = &mut Script::silent(setup, 0);
    script.spare_the_witnesses();
    let unheard = Harm::Cut { others: COORDINATORS.to_vec(), way: Way::In, severs: STALLS };
    script.wait(s(1)).now(&[&SWITCHES[..], &[B, C]].concat(), unheard, s(16));
    script.now(&[A, B], cut(&[switch(3)]), s(16)).world.add_switch(SwitchId(3));
    script.wait(s(7)).now(&[switch(3)], Harm::Crash, ms(4120)).wait(s(2));
    script.request(Request::Forget { switch: SwitchId(3), key: None });
    script.wait(ms(200)).world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    let table = &script.wait(ms(1900)).world.cluster().table;
    assert!(table.has_voter(SwitchId(3)) && table.switch(SwitchId(3)).is_none());
    script.now(&[A], mute(&[B], STALLS), ms(480)).begin(Goal::Drain(InstanceId(0)));
    script.wait(ms(50)).world.traffic.talk_through(flow, SERVER, SwitchId(3));
    assert_eq!(script.wait(s(1)).servers(0), [B]);
    assert!(!script.world.is_ready(SwitchId(3)));
    assert_eq!(script.wait(s(8)).counter(switch(3), "packets_total"), 0);
    assert!(script.world.is_ready(SwitchId(3)));
    end_with_no_refusal(script);
}

/// A and C have died and been fenced, and B left before it could inherit. B starts again, and like the old switches hears no leader. It may be named successor
/// with no further fence, and so with none of them the wiser.
#[test]
fn a_new_switch_waits_for_a_spare_while_a_slot_needs_a_successor() {
    let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    let unheard = Harm::Cut { others: COORDINATORS.to_vec(), way: Way::In, severs: STALLS };
    script.wait(s(1)).now(&[A, C], Harm::Crash, FOR_GOOD);
    while !script.wait(ms(1)).world.cluster().has_orphans() {}
    script.terminate(1, ms(6100)).wait(s(6));
    script.now(&[&SWITCHES[..], &[B]].concat(), unheard, s(2));
    script.wait(ms(400)).world.add_switch(SwitchId(3));
    let cluster = script.wait(ms(500)).world.cluster();
    assert!(cluster.has_orphans() && cluster.fenced.is_empty() && cluster.table.workers().count() == 1);
    assert_eq!(script.counter(switch(3), "table_version"), 0);
    assert!(opens_through(script.wait(s(15)), 3));
}

/// The offer came before the join, and so did not tell B of it. The move is still open when A reports that it has heard.
#[test]
fn a_new_switch_waits_for_a_spare_to_which_a_slot_is_already_moving() {
    let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    script.spare_the_witnesses();
    let unheard = Harm::Cut { others: COORDINATORS.to_vec(), way: Way::In, severs: STALLS };
    script.wait(s(1)).now(&[&SWITCHES[..], &[B]].concat(), unheard, s(2));
    script.now(&[B], mute(&[A], STALLS), ms(480)).begin(Goal::Drain(InstanceId(0)));
    while script.wait(ms(1)).counter(B, "open_moves") == 0 {}
    script.world.add_switch(SwitchId(3));
    assert_eq!(script.wait(s(1)).servers(0), [B]);
    assert_eq!(script.counter(switch(3), "table_version"), 0);
    assert!(opens_through(script.wait(s(3)), 3));
}

#[test]
fn flows_go_on_ending_with_no_leader() {
    let script = &mut quiet();
    let before = refused(script.wait(s(1)));
    script.now(&COORDINATORS, Harm::Crash, s(600));
    assert_eq!([before, refused(script), refused(script)], [0; 3], "of 60 new flows");
}

#[test]
fn udp_flows_go_on_opening_beside_a_dead_switch() {
    let script = &mut quiet();
    script.wait(s(1)).now(&SWITCHES[..1], Harm::Crash, s(600)).wait(s(31));
    script.world.traffic.switches = vec![SwitchId(1)];
    assert_eq!(refused(script), 0, "of 60 new flows");
}

#[test]
fn flows_go_on_ending_in_a_worker_that_has_heard_no_leader_since_a_switch_joined() {
    let script =
        &mut Script::silent(Setup { busy_slots: vec![SLOT], idle_switches: 3..4, ..Setup::plain(2048) }, 0);
    script.wait(s(1)).now(&[A, B, C], cut(&COORDINATORS), s(600)).world.add_switch(SwitchId(3));
    assert_eq!(refused(script.wait(s(1))), 0, "of 60 new flows");
}

#[test]
fn or_since_one_left_or_was_forgotten() {
    for is_dead in [false, true] {
        let script = &mut quiet();
        script.wait(s(1)).now(&[A, B, C], cut(&COORDINATORS), s(600));
        script.world.traffic.switches = vec![SwitchId(1)];
        if is_dead {
            script.now(&SWITCHES[..1], Harm::Crash, s(600)).wait(s(3));
            script.request(Request::Forget { switch: SwitchId(0), key: None });
        } else {
            script
                .world
                .terminate_switch(SwitchId(0), Stop { routed_around_after: ms(10), restart_after: None });
        }
        assert_eq!(refused(script.wait(s(1))), 0, "of 60 new flows");
    }
}

/// Both switches have heard that the third has left. Then C restarts, and only one of them hears of that.
#[test]
fn or_since_one_left_though_the_others_rosters_differ_in_version() {
    let script = &mut quiet();
    script.wait(s(1)).now(&[A], cut(&COORDINATORS), s(600)).world.traffic.switches = vec![SwitchId(1)];
    script.world.terminate_switch(SwitchId(0), Stop { routed_around_after: ms(10), restart_after: None });
    script.wait(s(3)).now(&SWITCHES[2..], cut(&COORDINATORS), s(600)).now(&[C], Harm::Crash, ms(10));
    assert_eq!(refused(script.wait(s(1))), 0, "of 60 new flows");
}

/// Switch 2's roster goes on listing switch 0, and the leader's log accounts for it.
#[test]
fn flows_go_on_ending_under_a_leader_beside_a_switch_that_has_not_heard_of_a_departure() {
    let script = &mut quiet();
    script.spare_the_witnesses();
    script.wait(s(1)).now(&SWITCHES[2..], cut(&COORDINATORS), s(600));
    script.world.traffic.switches = vec![SwitchId(1)];
    script.now(&SWITCHES[..1], Harm::Crash, s(600)).wait(s(3));
    script.request(Request::Forget { switch: SwitchId(0), key: None }).wait(s(1));
    assert!(script.world.cluster().table.switch(SwitchId(0)).is_none());
    assert_eq!(refused(script), 0, "of 60 new flows");
}

/// It still answers A, whose table lists it, and has a packet that will wait for good.
#[test]
fn or_since_one_was_forgotten_that_runs_on() {
    let script = &mut quiet();
    script.wait(s(1)).now(&[A], cut(&COORDINATORS), s(600));
    script.now(&SWITCHES[..1], cut(&[&COORDINATORS[..], &[B]].concat()), s(600));
    script.world.traffic.switches = vec![SwitchId(0)];
    (0..script.world.cluster().table.config.slots).for_each(|slot| {
        if script.servers(slot) == [B] {
            script.world.traffic.open(SlotId(slot), true, false);
        }
    });
    script.run_on(s(3));
    script.request(Request::Forget { switch: SwitchId(0), key: None }).run_on(s(1));
    assert!(script.world.cluster().table.switch(SwitchId(0)).is_none());
    script.world.traffic.switches = vec![SwitchId(1)];
    assert_eq!(refused(script), 0, "of 60 new flows");
}

/// A hears no leader. Switches 0 and 1 have heard of C's restart and not of the join, so their rosters are newer than A's
/// table and older than switch 2's. The reply waits for three leases.
#[test]
fn a_flow_is_kept_for_a_reply_at_a_new_switch_though_older_rosters_keep_coming() {
    let script = &mut Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    script.spare_the_witnesses();
    script.wait(s(1)).now(&[A], cut(&[&COORDINATORS[..], &[switch(3)]].concat()), s(11));
    script.now(&[C], Harm::Crash, ms(10)).wait(s(4));
    script.now(&SWITCHES[..2], cut(&COORDINATORS), s(7)).world.add_switch(SwitchId(3));
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10)).world.traffic.talk_through(flow, SERVER, SwitchId(3));
    assert_eq!(script.wait(s(8)).counter(switch(3), "packets_total"), 1);
    end_with_no_refusal(script);
}

/// Switches 0 and 1 have told A that switch 2 is gone. Then they and A lose the leader, and switch 2 starts again while it
/// is still a voter. If it took packets, A would end their flows without waiting for them.
#[test]
fn a_forgotten_voter_that_comes_back_takes_no_packet_until_another_switch_knows_of_it() {
    let script = &mut quiet();
    script.spare_the_witnesses().wait(s(1)).now(&SWITCHES[2..], Harm::Crash, s(4)).wait(s(2));
    for site in [A, SWITCHES[0], SWITCHES[1]] {
        script.at(Cue::VotersProposed, site, cut(&COORDINATORS), s(10));
    }
    script.forget(2).wait(s(6));
    let table = &script.world.cluster().table;
    assert!(table.has_voter(SwitchId(2)) && table.switch(SwitchId(2)).is_some());
    let has_begun = |script: &Script| script.world.lives().any(|(node, _)| SWITCHES[2] == node.into());
    assert!(!has_begun(script), "no worker knows of that switch");
    assert!(has_begun(script.wait(s(8))));
    script.end();
}

/// The forgotten switch is still a voter.
#[test]
fn flows_go_on_ending_though_the_leader_is_lost_just_after_a_switch_was_forgotten() {
    let script = &mut quiet();
    script.wait(s(1)).now(&SWITCHES[2..], Harm::Crash, FOR_GOOD).world.traffic.switches = vec![SwitchId(0)];
    script.wait(s(2)).at(Cue::VotersProposed, Site::Log, Harm::Crash, FOR_GOOD);
    script.request(Request::Forget { switch: SwitchId(2), key: None }).wait(s(1));
    assert!(script.world.cluster().table.switch(SwitchId(2)).is_none());
    let is_refused = |_: &u32| {
        let flow = script.world.traffic.open(SLOT, true, false);
        script.run_on(ms(200));
        !script.world.traffic.is_answered(flow)
    };
    assert!((0..60).filter(is_refused).count() == 0, "a forgotten voter keeps flows from ending");
}

/// Its roster is too long for one datagram on the narrowest path.
#[test]
fn flows_go_on_ending_with_no_leader_though_the_new_switch_has_the_highest_id() {
    let setup = Setup { busy_slots: vec![SLOT], idle_switches: 3..MAX_SWITCHES, ..Setup::plain(2048) };
    let script = &mut Script::silent(setup, 0);
    script.now(&[A], Harm::Narrow(BASE_MTU), FOR_GOOD).wait(s(11));
    script.now(&[A, B, C], cut(&COORDINATORS), s(600)).world.add_switch(SwitchId(MAX_SWITCHES - 1));
    assert_eq!(refused(script.wait(s(1))), 0, "of 60 new flows");
}

/// Only the switches can renew A, and none of them knows yet that the path to it has narrowed.
#[test]
fn and_no_lease_is_lost_for_the_length_of_that_roster() {
    let script = &mut Script::silent(Setup { idle_switches: 3..MAX_SWITCHES, ..Setup::plain(1) }, 0);
    script.wait(s(1)).now(&[A], cut(&COORDINATORS), s(600)).world.add_switch(SwitchId(MAX_SWITCHES - 1));
    script.wait(s(3)).now(&[A], Harm::Narrow(BASE_MTU), FOR_GOOD).wait(s(4)).end_with_no_lapse();
}

/// So A has leases, and no roster that names the new switch. The flow's time runs out meanwhile.
#[test]
fn nor_does_a_lease_without_it_end_a_flow_whose_reply_waits_at_the_new_switch() {
    let new = SwitchId(MAX_SWITCHES - 1);
    let script = &mut Script::silent(Setup { idle_switches: 3..MAX_SWITCHES, ..Setup::plain(1) }, 0);
    script.wait(s(3)).world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(300)).now(&[A], cut(&[&COORDINATORS[..], &[switch(new.0)]].concat()), s(6));
    script.now(&[A], Harm::Narrow(BASE_MTU), FOR_GOOD).world.add_switch(new);
    script.wait(ms(1200)).world.traffic.talk_through(flow, SERVER, new);
    assert_eq!(script.wait(s(8)).counter(switch(new.0), "packets_total"), 1);
    end_with_no_refusal(script);
}
