//! Successors within five seconds of a death, whatever else is cut off.

use std::time::Duration;

use ferry_sim::fault::{Cue, Harm, Medium, Severs, Site, Storm, Way};
use ferry_sim::traffic::{CLIENT, Class, SERVER};
use ferry_sim::{Detail, Dice, Rings, Setup, Stop, Transcript, Violation, World, ms, us};
use ferry_wire::api::{Goal, Outcome};
use ferry_wire::table::RoutingTable;
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// A and B serve, and C is a spare. Returns a slot of A's, and a connection in it.
fn two_serving() -> (Script, u32, usize) {
    let mut script = Script::silent(Setup::plain(6), 0);
    script.grow().wait(s(1));
    let slot = (0..6).find(|&slot| script.servers(slot) == [A]).unwrap();
    let flow = script.world.traffic.open(SlotId(slot), true, true);
    script.skip(ms(100));
    (script, slot, flow)
}

/// A packet of the dead owner's connection enters at this switch, and must be reset at once.
#[track_caller]
fn expect_reset(script: &mut Script, flow: usize, switch: u16) {
    let refused = |script: &Script| {
        [B, C].map(|successor| script.counter(successor, "refused_total")).iter().sum::<u64>()
    };
    let before = refused(script);
    script.world.traffic.talk_through(flow, SERVER, SwitchId(switch));
    assert!(refused(script.wait(ms(50))) > before, "there is no reset\n{}", script.world.transcript);
}

/// The server sends all the while, at first to a switch that is down. Its client sends long after that switch is back.
#[test]
fn a_stream_that_began_behind_a_dead_switch_keeps_its_client_from_being_remapped() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
    script.wait(ms(100)).now(&[A], Harm::Crash, FOR_GOOD).now(&SWITCHES[..1], Harm::Crash, s(12));
    for second in 0..25 {
        script.wait(s(1)).world.traffic.talk_through(flow, SERVER, SwitchId(u16::from(second >= 10)));
    }
    script.wait(ms(100)).world.traffic.talk_through(flow, CLIENT, SwitchId(1));
    script.wait(ms(100));
    assert_eq!(script.counter(B, "flows") + script.counter(C, "flows"), 0);
    script.end();
}

// Known issue: journal/bugs/quarantine-behind-stalled-disks.md
#[test]
#[should_panic(expected = "the quarantine is over")]
fn a_quarantine_ends_though_a_switch_is_leaving_and_the_witnesses_disks_stall() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let stop = Stop { routed_around_after: ms(10), restart_after: None };
    script.wait(s(1)).world.terminate_switch_within(SwitchId(0), stop, None);
    // It resigns just after the successor has begun.
    script.wait(ms(30_300)).now(&[A], Harm::Crash, FOR_GOOD);
    while script.wait(ms(10)).servers(0).iter().all(|&it| it == A) {}
    (0..3).for_each(|id| script.world.stall_switch_disk(SwitchId(id), s(10)));
    script.wait(s(6)).world.traffic.switches = vec![SwitchId(1)];
    script.world.traffic.open(SlotId(0), true, false);
    script.wait(ms(100)).end();
}

/// Its owner dies just after its last query, and the second time the leader does too. It asks again while its flow would
/// still be live, or just after. The checker objects to a new port for a live flow.
#[test]
fn a_socket_that_has_made_many_lookups_is_not_remapped_by_a_failover() {
    for (dead, silence_s) in [&[A][..], &[A, LEADER]].into_iter().flat_map(|it| [(it, 9), (it, 22)]) {
        let mut setup = Setup::plain(1);
        (setup.config.timeouts.udp, setup.config.timeouts.dns_ntp) = (s(30), s(10));
        let mut script = Script::silent(setup, 0);
        let flow = script.wait(s(1)).world.traffic.ask(SlotId(0), Class::Query);
        (0..4).for_each(|_| script.wait(ms(10)).world.traffic.talk_both_ways(flow));
        script.wait(ms(10)).now(dead, Harm::Crash, FOR_GOOD).wait(s(silence_s));
        script.world.traffic.talk(flow, CLIENT);
        script.wait(s(2));
        let refused = script.counter(B, "refused_total") + script.counter(C, "refused_total");
        assert_eq!(refused, u64::from(silence_s < 10));
        script.end();
    }
}

/// The second time the other coordinators hear every instance.
#[test]
fn successors_serve_within_five_seconds_though_the_leader_hears_no_instance() {
    for deaf in [&COORDINATORS[..], &[LEADER]] {
        let (mut script, _, flow) = two_serving();
        script.now(&[A], Harm::Freeze, FOR_GOOD).wait(ms(900)).now(&[A, B, C], cut(deaf), FOR_GOOD);
        expect_reset(script.wait(ms(4050)), flow, 0);
        script.end();
    }
}

/// B and C are both heard, and the leader knows that only C has the configuration.
#[test]
fn successors_serve_within_five_seconds_though_one_has_missed_a_configuration() {
    let (mut script, _, flow) = two_serving();
    script.now(&COORDINATORS, mute(&[B], BREAKS), FOR_GOOD).configure(|config| config.timeouts.udp *= 2);
    expect_reset(script.wait(s(1)).now(&[A], Harm::Crash, FOR_GOOD).wait(ms(4950)), flow, 0);
    script.end();
}

/// B is heard, and hears no coordinator. The change comes so late that C has it, but has not said so.
#[test]
fn successors_serve_within_five_seconds_though_one_misses_a_configuration_just_before_they_are_named() {
    let death = || {
        let (mut script, _, flow) = two_serving();
        script.now(&COORDINATORS, mute(&[B], BREAKS), FOR_GOOD).now(&[A], Harm::Crash, FOR_GOOD);
        (script.world.now, script, flow)
    };
    let (died_at, mut script, _) = death();
    while script.serving().contains(&0) {
        script.wait(ms(1));
    }
    let named_after = script.world.now - died_at;
    for earlier in [10, 30, 100, 300].map(ms) {
        let (died_at, mut script, flow) = death();
        script.wait(named_after - earlier).configure(|config| config.timeouts.udp *= 2);
        expect_reset(script.wait(died_at + ms(4950) - script.world.now), flow, 0);
        script.end();
    }
}

/// The dead owner cannot have had this configuration.
#[test]
fn a_successor_that_is_cut_off_is_told_though_the_configuration_changes_just_after_it_is_named() {
    let (mut script, _, flow) = two_serving();
    let died_at = script.now(&[A], Harm::Crash, FOR_GOOD).world.now;
    script.at(Cue::FenceLogged, B, cut(&COORDINATORS), FOR_GOOD);
    while script.serving().contains(&0) {
        script.wait(ms(1));
    }
    script.wait(ms(5)).configure(|config| config.timeouts.udp *= 2);
    expect_reset(script.wait(died_at + ms(4950) - script.world.now), flow, 0);
    script.end();
}

/// The switches stop hearing the leader once they have the fence. They would hear either follower.
#[test]
fn successors_serve_within_five_seconds_though_the_switches_stop_hearing_the_leader_after_the_fence() {
    let (mut script, _, flow) = two_serving();
    let died_at = script.now(&[A], Harm::Crash, FOR_GOOD).world.now;
    while script.world.cluster().fenced.is_empty() {
        script.wait(ms(1));
    }
    script.wait(ms(10)).now(&[LEADER], mute(&SWITCHES, BREAKS), FOR_GOOD);
    expect_reset(script.wait(died_at + ms(4950) - script.world.now), flow, 0);
    script.end();
}

/// The leader still hears everyone, and writes to the log. So it names successors, and nobody learns of them.
#[test]
fn successors_serve_within_five_seconds_though_nobody_hears_the_leader_after_the_fence() {
    let (mut script, _, flow) = two_serving();
    let died_at = script.now(&[A], Harm::Crash, FOR_GOOD).world.now;
    while script.world.cluster().fenced.is_empty() {
        script.wait(ms(1));
    }
    script.wait(ms(10)).now(&[LEADER], mute(&[&SWITCHES[..], &[B, C]].concat(), BREAKS), FOR_GOOD);
    expect_reset(script.wait(died_at + ms(4950) - script.world.now), flow, 0);
    script.end();
}

/// Either follower may be the successor. The third coordinator would be heard.
#[test]
fn successors_serve_within_five_seconds_though_nobody_hears_the_leader_or_its_successor_after_the_fence() {
    for other in [COORDINATORS[1], COORDINATORS[2]] {
        let (mut script, _, flow) = two_serving();
        let died_at = script.now(&[A], Harm::Crash, FOR_GOOD).world.now;
        while script.world.cluster().fenced.is_empty() {
            script.wait(ms(1));
        }
        script.wait(ms(10)).now(&[LEADER, other], mute(&[&SWITCHES[..], &[B, C]].concat(), BREAKS), FOR_GOOD);
        expect_reset(script.wait(died_at + ms(4950) - script.world.now), flow, 0);
        script.end();
    }
}

/// They take turns for half a minute, since none can know that the others are mute too.
#[test]
fn successors_serve_soon_after_any_one_of_three_mute_coordinators_is_heard_again() {
    for heard in COORDINATORS {
        let (mut script, _, flow) = two_serving();
        script.now(&[A], Harm::Crash, FOR_GOOD);
        while script.world.cluster().fenced.is_empty() {
            script.wait(ms(1));
        }
        script.wait(ms(10));
        for coordinator in COORDINATORS {
            let span = if coordinator == heard { s(30) } else { FOR_GOOD };
            script.now(&[coordinator], mute(&[&SWITCHES[..], &[B, C]].concat(), BREAKS), span);
        }
        expect_reset(script.wait(s(35)), flow, 0);
        script.end();
    }
}

/// No coordinator can bring the switches the successors, so the lead goes round. The successors tell the switches themselves.
#[test]
fn coordinators_that_take_turns_at_deaf_switches_fence_nobody_and_then_settle() {
    let (mut script, _, flow) = two_serving();
    script.now(&[A], Harm::Crash, FOR_GOOD);
    while script.world.cluster().fenced.is_empty() {
        script.wait(ms(1));
    }
    script.skip(ms(10)).spare_the_witnesses().now(&COORDINATORS, mute(&SWITCHES, BREAKS), s(30));
    expect_reset(script.wait(ms(2900)), flow, 0);
    script.expect_of(&["fenced"], s(35), &[]);
    let term = script.counter(LEADER, "term");
    assert_eq!(script.wait(s(10)).counter(LEADER, "term"), term);
    script.end();
}

/// It is one of three, it reaches every instance, and it goes on taking packets.
#[test]
fn successors_serve_within_five_seconds_at_a_switch_that_is_cut_off_from_the_coordinators() {
    let (mut script, _, flow) = two_serving();
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).now(&[A], Harm::Crash, FOR_GOOD);
    expect_reset(script.wait(ms(4950)), flow, 0);
    script.end();
}

/// The drain does not wait for a switch that is out of reach. A is then a spare, and its host is switched off.
#[test]
fn a_live_flow_gets_through_a_switch_that_is_cut_off_from_the_coordinators_once_its_old_owner_is_gone() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, true);
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).begin(Goal::Drain(InstanceId(0))).wait(s(2));
    assert_eq!((script.serving(), script.outcome()), (vec![1], Some(Outcome::Complete)));
    let before = script.now(&[A], Harm::Crash, FOR_GOOD).counter(B, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    assert_eq!(script.wait(s(60)).counter(B, "packets_total"), before + 1, "a minute later");
    script.end();
}

/// The switches reach B and the leader all along.
#[test]
fn a_dead_owner_has_a_successor_within_five_seconds_though_the_leader_hears_no_instance() {
    let mut script = Script::new();
    script.begin(Goal::Scale(3)).wait(s(1));
    let dead = script.world.cluster().table.slots[0].owner;
    script.now(&[worker(dead.worker.instance().0)], Harm::Crash, s(60)).wait(ms(900));
    script.now(&[A, B, C], cut(&COORDINATORS), s(7)).wait(ms(4100));
    assert_ne!(script.world.cluster().table.slots[0].owner, dead);
}

/// Whichever of them leads first, the third has its turn.
#[test]
fn successors_serve_within_five_seconds_though_the_switches_hear_only_one_coordinator() {
    for (other, phase) in [1, 2].into_iter().flat_map(|other| [0, 30, 60, 130, 410].map(|it| (other, ms(it))))
    {
        let (mut script, _, flow) = two_serving();
        script.wait(phase).now(&[LEADER, COORDINATORS[other]], mute(&SWITCHES, BREAKS), FOR_GOOD);
        expect_reset(script.now(&[A], Harm::Crash, FOR_GOOD).wait(ms(4950)), flow, 0);
        script.end();
    }
}

/// The successor has its slots from the other switches, so its table is no newer than this one's.
#[test]
fn successors_serve_within_five_seconds_at_a_switch_that_is_cut_off_from_the_coordinators_with_them() {
    let (mut script, _, flow) = two_serving();
    script.now(&[SWITCHES[0], B, C], cut(&COORDINATORS), FOR_GOOD).now(&[A], Harm::Crash, FOR_GOOD);
    expect_reset(script.wait(ms(4950)), flow, 0);
    script.end();
}

/// A dies while switch 0 suffers this, and B has a new connection by way of switch 1. Its server writes by way of
/// switch 0 so long after B began to serve.
fn expect_a_live_flows_packet_to_pass(harm: Harm, after: Duration) {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    script.now(&[SWITCHES[0]], harm, s(4)).now(&[A], Harm::Crash, FOR_GOOD);
    while script.servers(0) != [B] {
        script.wait(ms(1));
    }
    let flow = script.wait(ms(5)).world.traffic.open(SlotId(0), true, true);
    let before = script.wait(after).counter(B, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    let dropped = script.wait(s(5)).counter(SWITCHES[0], "dropped_total");
    assert!(dropped == 0, "a late switch dropped a packet of the heir's live flow");
    assert_eq!(script.counter(B, "packets_total"), before + 1);
    script.end();
}

#[test]
fn a_switch_that_is_cut_off_from_the_coordinators_passes_the_packets_of_the_successors_flows() {
    [ms(10), ms(600)]
        .into_iter()
        .for_each(|after| expect_a_live_flows_packet_to_pass(cut(&COORDINATORS), after));
}

/// Its next request for a lease would bring it word too, but up to half a second later.
#[test]
fn a_switch_that_is_cut_off_from_the_coordinators_does_not_delay_a_successors_first_flow() {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(0)];
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), s(4)).now(&[A], Harm::Crash, FOR_GOOD);
    while script.servers(0) != [B] {
        script.wait(ms(1));
    }
    let flow = script.wait(ms(1)).world.traffic.open(SlotId(0), true, true);
    assert!(script.wait(ms(10)).world.traffic.is_answered(flow), "it waits\n{}", script.world.transcript);
    script.end();
}

#[test]
fn a_switch_that_was_frozen_passes_the_packets_of_the_successors_flows_afterwards() {
    expect_a_live_flows_packet_to_pass(Harm::Freeze, ms(600));
}

#[test]
fn a_switch_that_was_cut_off_from_everyone_passes_the_packets_of_the_successors_flows_afterwards() {
    expect_a_live_flows_packet_to_pass(cut(&[&COORDINATORS[..], &[B, C]].concat()), ms(600));
}

/// Switch 0 keeps a packet of the dead owner's connection from each tenth of a second, and has the table on time.
#[test]
fn a_successor_is_given_little_of_what_was_kept_for_the_dead_owner() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(100)).now(&[A], Harm::Crash, FOR_GOOD);
    while script.servers(0) != [B] {
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        script.wait(ms(100));
    }
    let given = script.wait(s(1)).counter(B, "refused_total");
    assert!(given <= 7 && script.counter(SWITCHES[0], "dropped_total") >= 14, "{given}");
    script.end();
}

/// Switch 0 has the table a moment before the successor's word.
#[test]
fn a_successor_is_given_next_to_nothing_that_came_before_it_began() {
    for phase in 0..10 {
        let mut script = Script::silent(Setup::plain(1), 0);
        let flow = script.wait(s(1) + ms(50) * phase).world.traffic.open(SlotId(0), true, true);
        script.wait(ms(100)).now(&[A], Harm::Crash, FOR_GOOD).distance(B, ms(2));
        while script.servers(0) != [B] {
            script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
            script.wait(ms(1));
        }
        let given = script.wait(s(1)).counter(B, "refused_total");
        assert!(given < 80, "it was given {given} ms of traffic");
        script.end();
    }
}

/// The successor's datagrams to switch 0 are lost as it begins, until it has repeated its word for the last time.
#[test]
fn a_switch_that_has_the_table_waits_only_a_moment_for_the_successors_word() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let old = script.wait(s(1)).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(100)).now(&[A], Harm::Crash, FOR_GOOD).world.traffic.talk_through(
        old,
        SERVER,
        SwitchId(0),
    );
    script.at(Cue::Inherited, B, mute(&SWITCHES[..1], Severs::Datagrams), ms(18));
    while script.servers(0) != [B] {
        script.wait(ms(1));
    }
    script.world.traffic.switches = vec![SwitchId(0)];
    let flow = script.world.traffic.open(SlotId(0), true, true);
    assert!(!script.wait(ms(10)).world.traffic.is_answered(flow), "the word was not lost");
    assert!(script.wait(ms(30)).world.traffic.is_answered(flow));
    script.end();
}

/// The switches have the table a moment before the successor.
#[test]
fn a_successor_is_given_all_that_came_after_the_table_named_it() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let old = script.wait(s(1)).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(100)).now(&[A], Harm::Crash, FOR_GOOD).world.traffic.talk_through(
        old,
        SERVER,
        SwitchId(0),
    );
    while script.world.cluster().table.slots[0].lineage == RoutingTable::FIRST_EPOCH {
        script.wait(us(50));
    }
    let version = script.now(&[B], Harm::Freeze, ms(20)).world.cluster().table.version;
    while script.counter(SWITCHES[0], "table_version") < version {
        script.wait(us(50));
    }
    script.world.traffic.talk_through(old, SERVER, SwitchId(0));
    assert_eq!(script.wait(s(1)).counter(B, "refused_total"), 1);
    script.end();
}

fn move_switch_0_away(script: &mut Script, far: Duration) {
    script.world.nodes.iter_mut().find(|node| SWITCHES[0] == node.id.into()).unwrap().fabric_delay = far;
}

/// A dies beside B, who has slots of its own. Switch 0 is cut off from the coordinators, and is so `far` away from so long
/// `after` the death. Returns whether it passes a packet of B's first new flow, which comes as B begins.
fn a_far_switch_passes_a_successors_first_packet(far: Duration, after: Duration, phase: Duration) -> bool {
    let mut script = Script::silent(Setup { threads: vec![1; 2], ..Setup::plain(2) }, 0);
    script.grow().wait(s(1) + phase).world.traffic.switches = vec![SwitchId(1)];
    let slot = (0..2).find(|&slot| script.servers(slot) == [A]).unwrap();
    // A storm that does nothing tells the checker that packets may be late.
    script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, Storm::default()), s(10));
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), s(4)).now(&[A], Harm::Crash, FOR_GOOD).wait(after);
    move_switch_0_away(&mut script, far);
    while script.servers(slot) != [B] {
        script.wait(ms(1));
    }
    let flow = script.wait(ms(2)).world.traffic.open(SlotId(slot as _), true, true);
    let before = script.wait(ms(3)).counter(B, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(s(3)).counter(SWITCHES[0], "dropped_total") == 0
        && script.counter(B, "packets_total") == before + 1
}

/// Whether it has long been far, or has only just become so.
#[test]
fn a_switch_that_is_80_ms_away_passes_the_packets_of_the_successors_flows() {
    for (after, phase) in (0..40).flat_map(|step| [ms(0), ms(1700)].map(|after| (after, ms(step * 125)))) {
        assert!(a_far_switch_passes_a_successors_first_packet(ms(80), after, phase), "{after:?}, {phase:?}");
    }
}

#[test]
fn a_switch_that_is_400_ms_away_passes_the_packets_of_the_successors_flows() {
    for phase in (0..40).map(|step| ms(step * 125)) {
        let passes = a_far_switch_passes_a_successors_first_packet(ms(400), ms(0), phase);
        assert!(passes, "a far switch dropped a packet of the heir's live flow");
    }
}

/// The delay grows no faster than a clock might drift, so the owner's own readings do not show it.
#[test]
fn a_switch_whose_delay_has_crept_up_to_seconds_passes_the_packets_of_the_successors_flows() {
    for (far_ms, phase) in
        [700, 1400, 2000].into_iter().flat_map(|far| (0..5).map(move |at| (far, ms(100) * at)))
    {
        let mut script = Script::silent(Setup::plain(1), 0);
        script.wait(s(1) + phase).world.traffic.switches = vec![SwitchId(1)];
        script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, Storm::default()), FOR_GOOD);
        for far in (0..=far_ms).step_by(5) {
            move_switch_0_away(script.wait(ms(100)), ms(far));
        }
        script.now(&[SWITCHES[0]], cut(&COORDINATORS), s(4)).now(&[A], Harm::Crash, FOR_GOOD);
        while script.servers(0) != [B] {
            script.wait(ms(1));
        }
        script.wait(ms(2)).world.traffic.switches = vec![SwitchId(1)];
        let flow = script.world.traffic.open(SlotId(0), true, true);
        let before = script.wait(ms(5)).counter(B, "packets_total");
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        move_switch_0_away(script.wait(ms(10)), ms(0));
        assert_eq!(script.wait(s(8)).counter(B, "packets_total"), before + 1, "{far_ms} ms, {phase:?}");
    }
}

/// Whether switch 0 passes B's first packet, with clocks that drift and any trouble that begins so long `before` B does.
fn a_successor_gets_its_first_packet(trouble: fn(&mut Script), before: Duration, seed: u64) -> bool {
    let kill = || {
        let mut script =
            Script::silent(Setup { threads: vec![1; 2], drift_percent: 4, ..Setup::plain(2) }, seed);
        script.grow().wait(s(1) + ms(seed * 37 % 500)).world.traffic.switches = vec![SwitchId(1)];
        let slot = (0..2).find(|&slot| script.servers(slot) == [A]).unwrap();
        script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, Storm::default()), s(10));
        script.now(&[SWITCHES[0]], cut(&COORDINATORS), s(4)).now(&[A], Harm::Crash, FOR_GOOD);
        (script, slot)
    };
    let await_successor =
        |script: &mut Script, slot| ms((1..5000).find(|_| script.wait(ms(1)).servers(slot) == [B]).unwrap());
    let ((mut rehearsal, slot), (mut script, _)) = (kill(), kill());
    trouble(script.wait(await_successor(&mut rehearsal, slot) - before));
    await_successor(&mut script, slot);
    let flow = script.wait(ms(2)).world.traffic.open(SlotId(slot as _), true, true);
    let passed = script.wait(ms(3)).counter(B, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(s(3)).counter(B, "packets_total") == passed + 1
}

#[test]
fn a_switch_that_slows_or_freezes_just_before_a_successor_begins_passes_its_first_packet() {
    let troubles: [fn(&mut Script); 2] = [
        |script| move_switch_0_away(script, ms(400)),
        |script| _ = script.now(&[SWITCHES[0]], Harm::Freeze, ms(700)),
    ];
    for (number, trouble) in troubles.into_iter().enumerate() {
        for (seed, before) in (0..20).flat_map(|seed| [30, 150, 400].map(|before| (seed, ms(before)))) {
            assert!(a_successor_gets_its_first_packet(trouble, before, seed), "{number}, {before:?}, {seed}");
        }
    }
}

#[test]
fn a_switch_that_is_100_ms_away_passes_the_packets_of_the_successors_flows_though_clocks_drift() {
    for seed in 0..100 {
        let passes =
            a_successor_gets_its_first_packet(|script| move_switch_0_away(script, ms(100)), s(1), seed);
        assert!(passes, "a far switch dropped a packet of the heir's live flow");
    }
}

/// Switch 0 has missed the drain, and must not go on sending to A, who might be forwarding.
#[test]
fn a_switch_that_has_missed_a_flip_and_the_successors_word_passes_the_packets_of_the_successors_flows() {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).begin(Goal::Drain(InstanceId(0))).wait(s(2));
    script.now(&[B], Harm::Crash, FOR_GOOD).wait(ms(1800));
    script.now(&[A, C], mute(&SWITCHES[..1], BREAKS), ms(700));
    while script.servers(0).iter().all(|&server| server == B) {
        script.wait(ms(1));
    }
    let flow = script.wait(ms(5)).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(10)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    let dropped = script.wait(s(5)).counter(SWITCHES[0], "dropped_total");
    assert!(dropped == 0, "a late switch dropped a packet of the heir's live flow");
}

/// A's slot goes to B while switch 0 suffers this, and B dies at once. The server of a connection that the successor has opened
/// writes by way of switch 0, whose trouble then ends.
fn expect_a_packet_to_pass_after_a_move_and_a_death(harm: Harm, phase: Duration, lost_percent: u8) {
    pass_a_packet_after_a_move_and_a_death(Script::silent(Setup::plain(1), 0), harm, phase, lost_percent);
}

fn pass_a_packet_after_a_move_and_a_death(mut script: Script, harm: Harm, phase: Duration, lost_percent: u8) {
    script.wait(s(1) + phase).world.traffic.switches = vec![SwitchId(1)];
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).now(&[SWITCHES[0]], harm, s(4));
    script.begin(Goal::Drain(InstanceId(0)));
    while script.servers(0) != [B] {
        script.wait(ms(1));
    }
    script.wait(ms(5)).now(&[B], Harm::Crash, FOR_GOOD);
    while script.servers(0).iter().all(|&server| server == B) {
        script.wait(ms(1));
    }
    let (successor, flow) =
        (script.servers(0)[0], script.wait(ms(5)).world.traffic.open(SlotId(0), true, true));
    let before = script.wait(ms(10)).counter(successor, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.now(
        &[SWITCHES[0]],
        Harm::Storm(Medium::Datagrams, Storm { lost_percent, ..Storm::default() }),
        s(3),
    );
    let dropped = script.wait(s(5)).counter(SWITCHES[0], "dropped_total");
    assert!(dropped == 0, "a late switch dropped a packet of the heir's live flow");
    assert_eq!(script.counter(successor, "packets_total"), before + 1);
    script.end();
}

/// It hears A all along, or else first by the answer to a probe.
#[test]
fn a_switch_that_has_missed_a_move_sends_its_source_nothing_that_is_owed_to_a_successor() {
    for (others, phase) in [&[B, C][..], &[A, B, C]].into_iter().flat_map(|it| (0..5).map(move |at| (it, at)))
    {
        expect_a_packet_to_pass_after_a_move_and_a_death(cut(others), ms(100) * phase, 0);
    }
}

/// Switch 0 hears nobody while A's slot goes to B, B dies, and the slot is A's again. A releases it to C so long before
/// the switch hears the workers again, and speaks only of that release.
fn passes_a_packet_after_a_second_release(before: Duration) -> bool {
    let mut script = Script::silent(Setup::plain(1), 0);
    let heals_at = script.wait(s(1)).world.now + s(12);
    script.world.traffic.switches = vec![SwitchId(1)];
    script.now(&SWITCHES[..1], cut(&COORDINATORS), s(14)).now(&SWITCHES[..1], cut(&[A, B, C]), s(12));
    assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(s(1)).servers(0), [B]);
    script.now(&[B], Harm::Crash, FOR_GOOD).wait(s(5)).begin(Goal::Fill(InstanceId(0))).wait(s(1));
    if script.servers(0) != [A] {
        script.begin(Goal::Drain(InstanceId(2))).wait(s(1));
    }
    assert_eq!(script.servers(0), [A]);
    let flow = script.world.traffic.open(SlotId(0), true, true);
    script.wait(ms(100)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(heals_at - script.world.now - before).begin(Goal::Drain(InstanceId(0)));
    script.run_on(s(8));
    script.counter(SWITCHES[0], "dropped_total") == 0
}

#[test]
fn a_source_that_releases_a_slot_again_draws_no_packet_that_is_owed_to_a_successor() {
    let passes = [2000, 500, 400, 300, 200, 100].map(ms).map(passes_a_packet_after_a_second_release);
    assert!(passes == [true; 6], "a late switch dropped a packet of the heir's live flow: {passes:?}");
}

/// As the cut ends, A's word of the move is lost, and its answer to the probe is not.
#[test]
fn a_switch_that_has_missed_the_sources_word_too_passes_the_packets_of_the_successors_flows() {
    (0..20).for_each(|at| expect_a_packet_to_pass_after_a_move_and_a_death(cut(&[A, B, C]), ms(25) * at, 50));
}

/// A loses the coordinators as it releases, so it never sees the flip.
#[test]
fn a_switch_whose_source_has_missed_the_flip_too_passes_the_packets_of_the_successors_flows() {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.at(Cue::Released, A, cut(&COORDINATORS), FOR_GOOD);
    pass_a_packet_after_a_move_and_a_death(script, cut(&[B, C]), Duration::ZERO, 0);
}

/// A drained instance inherits only if every other spare is drained too.
fn cordon_c(script: &mut Script) -> &mut Script {
    script.begin(Goal::Drain(InstanceId(2)))
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    None,
    /// The slot first goes to C and back.
    RoundTrip,
    /// A never sees the flip.
    Unseen,
    /// Half of the switch's datagrams are lost.
    Lossy,
}

/// Switch 0 hears nobody while A's slot goes to B, B dies, and A inherits.
/// A passes it on to C just before that switch hears the workers again.
fn passes_a_packet_after_a_later_release(twist: Twist, heals_after: Duration) -> bool {
    let until_served_by = |script: &mut Script, server| {
        assert!((0..8000).any(|_| script.wait(ms(1)).servers(0) == [server]), "{}", script.world.transcript);
    };
    let mut script = Script::silent(Setup::plain(1), 0);
    cordon_c(&mut script).wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    script.now(&SWITCHES[..1], cut(&COORDINATORS), FOR_GOOD).now(&SWITCHES[..1], cut(&[A, B, C]), s(8));
    let cut_ends = script.world.now + s(8);
    until_served_by(script.begin(Goal::Drain(InstanceId(0))), B);
    until_served_by(script.wait(s(1)).now(&[B], Harm::Crash, FOR_GOOD), A);
    let flow = script.wait(ms(5)).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(10)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    if twist == Twist::RoundTrip {
        until_served_by(script.wait(s(1)).begin(Goal::Drain(InstanceId(0))), C);
        until_served_by(script.wait(s(1)).begin(Goal::Drain(InstanceId(2))), A);
    }
    let left = cut_ends - script.world.now;
    script.wait(left - heals_after);
    if twist == Twist::Unseen {
        script.at(Cue::Released, A, cut(&COORDINATORS), FOR_GOOD);
    } else if twist == Twist::Lossy {
        let storm = Storm { lost_percent: 50, ..Storm::default() };
        script.now(&SWITCHES[..1], Harm::Storm(Medium::Datagrams, storm), s(2));
    }
    until_served_by(script.begin(Goal::Drain(InstanceId(0))), C);
    let passes = script.wait(s(3)).counter(SWITCHES[0], "dropped_total") == 0;
    if passes {
        script.end();
    }
    passes
}

/// As in seed 30000000000710176.
#[test]
fn a_later_release_does_not_hide_from_a_switch_that_the_slot_has_had_a_successor() {
    let twists = [Twist::None, Twist::RoundTrip, Twist::Unseen, Twist::Lossy];
    let cases = twists.into_iter().flat_map(|it| (0..30).map(move |at| (it, ms(20) * at)));
    let losses =
        Vec::from_iter(cases.filter(|&(it, after)| !passes_a_packet_after_a_later_release(it, after)));
    assert!(losses.is_empty(), "a late switch dropped a packet of the heir's live flow: {losses:?}");
}

/// Switch 0 hears nobody while A dies, B is named its successor though frozen, and C inherits from B.
/// B wakes so long after that switch hears the workers again.
fn passes_a_packet_though_an_earlier_successor_wakes(after: Duration) -> bool {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    script.now(&SWITCHES[..1], cut(&COORDINATORS), FOR_GOOD).now(&SWITCHES[..1], cut(&[A, B, C]), s(8));
    let wakes_at = script.world.now + s(8) + after;
    let first = script.world.cluster().table.slots[0].owner;
    script.now(&[A], Harm::Crash, FOR_GOOD);
    assert!((0..8000).any(|_| !script.wait(ms(1)).world.cluster().is_member(first)));
    let left = wakes_at - script.world.now;
    script.now(&[B], Harm::Freeze, left);
    assert!((0..8000).any(|_| script.wait(ms(1)).servers(0) == [C]));
    let flow = script.wait(ms(5)).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(10)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    let left = wakes_at - script.world.now;
    let passes = script.wait(left + s(2)).counter(SWITCHES[0], "dropped_total") == 0;
    if passes {
        script.end();
    }
    passes
}

#[test]
fn an_earlier_successor_that_wakes_after_a_switch_has_heard_the_next_costs_no_packet() {
    assert!(passes_a_packet_though_an_earlier_successor_wakes(s(1)));
}

#[test]
fn nor_does_one_that_wakes_just_before() {
    let passes = passes_a_packet_though_an_earlier_successor_wakes(us(1));
    assert!(passes, "a late switch dropped a packet of the heir's live flow");
}

/// The same, but B wakes a second before it hears the leader, and asks for leases meanwhile. Switch 0 hears C last.
fn passes_a_packet_though_an_earlier_successor_is_late_to_learn(switch_hears_its_requests: bool) -> bool {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    let learns_at = script.world.now + s(9);
    let unheard_for = if switch_hears_its_requests { s(8) } else { s(9) - us(1) };
    script.now(&SWITCHES[..1], cut(&COORDINATORS), FOR_GOOD).now(&SWITCHES[..1], cut(&[B]), unheard_for);
    script.now(&SWITCHES[..1], cut(&[A, C]), ms(9200));
    let first = script.world.cluster().table.slots[0].owner;
    script.now(&[A], Harm::Crash, FOR_GOOD);
    assert!((0..8000).any(|_| !script.wait(ms(1)).world.cluster().is_member(first)));
    let left = learns_at - script.world.now;
    script.now(&[B], Harm::Freeze, left - s(1));
    script.now(&[B], Harm::Cut { others: COORDINATORS.to_vec(), way: Way::Both, severs: STALLS }, left);
    assert!((0..8000).any(|_| script.wait(ms(1)).servers(0) == [C]));
    let flow = script.wait(ms(5)).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(10)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    let left = learns_at - script.world.now;
    let passes = script.wait(left + s(2)).counter(SWITCHES[0], "dropped_total") == 0;
    if passes {
        script.end();
    }
    passes
}

#[test]
fn an_earlier_successor_that_is_late_to_learn_costs_no_packet_if_its_requests_go_unheard() {
    assert!(passes_a_packet_though_an_earlier_successor_is_late_to_learn(false));
}

#[test]
fn an_earlier_successor_that_is_late_to_learn_costs_no_packet_if_it_asks_for_a_lease_first() {
    let passes = passes_a_packet_though_an_earlier_successor_is_late_to_learn(true);
    assert!(passes, "a late switch dropped a packet of the heir's live flow");
}

/// Slot 0's owner is drained (`m`), or killed and restarted (`k`). Returns the next.
fn change_owner(script: &mut Script, step: char) -> Site {
    let owner = script.servers(0)[0];
    let instance = [A, B, C].iter().position(|&it| it == owner).unwrap();
    match step {
        'm' => script.begin(Goal::Drain(InstanceId(instance as u16))),
        _ => {
            // A drained instance inherits only if every other spare is drained too.
            for spare in (0..3).filter(|&it| it != instance as u16) {
                script.begin(Goal::Drain(InstanceId(spare)));
            }
            script.now(&[owner], Harm::Crash, s(3))
        }
    };
    (0..8000)
        .find_map(|_| script.wait(ms(1)).servers(0).into_iter().find(|&it| it != owner))
        .expect("the slot has no new owner")
}

/// Switch 0 has `seen` some changes of owner, and hears nobody during those that it has `missed`. They bring the slot back
/// to the owner that it knows, which passes it on just before that switch hears the workers again.
fn passes_packets_after(
    slots: u32,
    [seen, missed]: [&str; 2],
    lost_percent: u8,
    heals_after: Duration,
) -> bool {
    let mut script = Script::silent(Setup::plain(slots), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    for step in seen.chars() {
        change_owner(&mut script, step);
        script.wait(s(2));
    }
    let lasts = s(5) * missed.len() as u32 + s(2);
    script.now(&SWITCHES[..1], cut(&COORDINATORS), FOR_GOOD).now(&SWITCHES[..1], cut(&[A, B, C]), lasts);
    let (known, cut_ends) = (script.servers(0), script.world.now + lasts);
    for step in missed.chars() {
        change_owner(&mut script, step);
        script.wait(ms(1200));
    }
    assert_eq!(script.servers(0), known);
    let left = cut_ends - script.world.now;
    let flow = script.wait(left - s(1)).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(10)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    let storm = Harm::Storm(Medium::Datagrams, Storm { lost_percent, ..Storm::default() });
    let owner = change_owner(script.wait(ms(990) - heals_after).now(&SWITCHES[..1], storm, s(2)), 'm');
    let before = script.wait(s(4)).counter(owner, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    assert!(script.wait(ms(20)).counter(owner, "packets_total") > before, "the link is stalled");
    let passes = script.counter(SWITCHES[0], "dropped_total") == 0;
    if passes {
        script.end();
    }
    passes
}

/// Two deaths in a row, and a third tenure of which the switch knows the first or the second.
#[test]
fn a_later_release_hides_no_successor_however_many_the_slot_has_had() {
    let mut losses = Vec::new();
    for history in [["m", "mkk"], ["", "mkmk"], ["mk", "mk"], ["mk", "mkmk"]] {
        for (slots, lost_percent) in [(1, 0), (1, 50), (100, 0), (100, 50)] {
            let is_lost = |&after: &Duration| !passes_packets_after(slots, history, lost_percent, after);
            let afters = (0..10).map(|at| ms(20) * at).filter(is_lost);
            losses.extend(afters.map(|after| (history, slots, lost_percent, after)));
        }
    }
    assert!(losses.is_empty(), "a late switch dropped a packet of the heir's live flow: {losses:?}");
}

/// The successor opens a connection as it begins, and its server writes by way of switch 0, whose troubles then end.
fn passes_the_first_packet_of_the_successor_of_b(script: &mut Script) -> bool {
    let successor = (0..8000)
        .find_map(|_| script.wait(ms(1)).servers(0).into_iter().find(|&it| it != B))
        .expect("there is no heir");
    script.wait(ms(2)).world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, true);
    let passed =
        |it: &Script| it.counter(successor, "packets_total") - it.counter(successor, "refused_total");
    let before = passed(script.wait(ms(5)));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(ms(50)).world.heal(None);
    passed(script.wait(s(5))) > before
}

/// B has been cut off from all who renew it, so its successor comes soon after the move. Switch 0 hears A for a part of that time.
#[test]
fn a_source_draws_no_packet_for_a_destination_whose_lease_was_running_out() {
    let mut moves = 0;
    for (phase, heard_for) in (0..25).flat_map(|it| [0, 30, 300, 530].map(|span| (ms(20) * it, ms(span)))) {
        let mut script = Script::silent(Setup::plain(1), 0);
        script.wait(s(1) + phase).now(&[SWITCHES[0]], cut(&[&COORDINATORS[..], &[B, C]].concat()), FOR_GOOD);
        script.now(&[B], cut(&[&COORDINATORS[..], &SWITCHES].concat()), FOR_GOOD);
        if script.wait(ms(800)).begin(Goal::Drain(InstanceId(0))).wait(ms(20)).servers(0) == [B] {
            moves += 1;
            script.now(&[B], Harm::Crash, FOR_GOOD).wait(heard_for).now(&[SWITCHES[0]], cut(&[A]), FOR_GOOD);
            assert!(passes_the_first_packet_of_the_successor_of_b(&mut script), "{phase:?}, {heard_for:?}");
        }
    }
    assert!(moves > 0);
}

/// It is too far away to know that the owner lives now, but it learns that the owner lived when a packet came.
#[test]
fn a_switch_that_is_over_a_second_away_still_passes_packets() {
    for far in [400, 750, 1000, 1500, 2500].map(ms) {
        let mut script = Script::silent(Setup::plain(1), 0);
        script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
        let flow = script.world.traffic.open(SlotId(0), true, true);
        script.wait(ms(100)).now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, Storm::default()), FOR_GOOD);
        move_switch_0_away(&mut script, far);
        let before = script.wait(s(40)).counter(A, "packets_total");
        for _ in 0..20 {
            script.wait(ms(130)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
        }
        let passed = script.wait(s(20)).counter(A, "packets_total") - before;
        assert_eq!(passed, 20, "a switch that is {far:?} away keeps its packets");
    }
}

/// A's release is never logged, and A dies. Switch 0 misses the successor's word, and sends B a packet of another slot after the
/// successor's has come. Then it stops hearing B, and so parks the slot on B's link.
#[test]
fn a_packet_that_is_parked_on_a_busy_link_is_still_owed_to_the_sources_successor() {
    let mut script = Script::silent(Setup { threads: vec![1; 2], ..Setup::plain(2) }, 0);
    script.grow().wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    let [of_a, of_b] = [A, B].map(|owner| (0..2).find(|&slot| script.servers(slot) == [owner]).unwrap());
    let busy = script.world.traffic.open(SlotId(of_b), true, true);
    let others = [&COORDINATORS[..], &SWITCHES[1..], &[B]].concat();
    script.wait(ms(100)).at(Cue::Confirming, A, mute(&others, STALLS), FOR_GOOD);
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).begin(Goal::Drain(InstanceId(0)));
    script.wait(ms(900)).now(&[A], Harm::Crash, FOR_GOOD);
    assert_eq!(script.servers(of_a), []);
    script.at(Cue::Inherited, B, mute(&SWITCHES[..1], BREAKS), s(2));
    assert!((0..8000).any(|_| script.wait(ms(1)).servers(of_a) == [B]));
    let flow = script.wait(ms(2)).world.traffic.open(SlotId(of_a), true, true);
    let before = script.wait(ms(5)).counter(B, "packets_total");
    for flow in [flow, busy] {
        script.wait(ms(1)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    }
    script.wait(ms(1500)).world.heal(None);
    assert_eq!(script.wait(s(5)).counter(B, "packets_total"), before + 2, "the heir's packet is lost");
    script.end();
}

/// B's lease is running out. A stalls before its release and misses the closing of the move, so B's successor is due just after it.
/// Switch 0 has A's request from just before it could tell of the release, and nothing later.
#[test]
fn a_late_release_draws_no_packet_that_is_owed_to_the_destinations_successor() {
    let (mut moves, mut lost) = (0, Vec::new());
    for (phase, stall) in (0..10).flat_map(|it| [400, 550, 700, 900].map(|span| (ms(50) * it, ms(span)))) {
        let mut script = Script::silent(Setup::plain(1), 0);
        script.wait(s(1) + phase).now(&[SWITCHES[0]], cut(&[&COORDINATORS[..], &[B, C]].concat()), FOR_GOOD);
        script.now(&[B], cut(&[&COORDINATORS[..], &SWITCHES].concat()), FOR_GOOD).wait(ms(700));
        script.at(Cue::Confirming, A, Harm::Freeze, stall).begin(Goal::Drain(InstanceId(0))).wait(ms(20));
        script.now(&[&COORDINATORS[..], &SWITCHES[1..]].concat(), mute(&[A], STALLS), stall + ms(20));
        if script.wait(stall + ms(15)).servers(0) == [B] {
            moves += 1;
            script.now(&[B], Harm::Crash, FOR_GOOD).now(&[SWITCHES[0]], cut(&[A]), FOR_GOOD);
            lost.extend(
                (!passes_the_first_packet_of_the_successor_of_b(&mut script)).then_some((phase, stall)),
            );
        }
    }
    assert!(moves > 0 && lost.is_empty(), "the heir's packet is lost after {lost:?}, of {moves}");
}

/// B dies with the final copy confirmed, so that nobody ever sees it serve, and A never sees the flip.
#[test]
fn a_switch_sends_a_source_nothing_for_a_destination_that_died_before_it_served() {
    for seed in 0..20 {
        let mut script = Script::silent(Setup::plain(1), seed);
        script.wait(s(1) + ms(25 * seed)).world.traffic.switches = vec![SwitchId(1)];
        script.now(&[SWITCHES[0]], cut(&[&COORDINATORS[..], &[B, C]].concat()), FOR_GOOD);
        let storm = Storm { lost_percent: 30, ..Storm::default() };
        script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, storm), FOR_GOOD);
        script.at(Cue::Released, A, cut(&COORDINATORS), FOR_GOOD).at(Cue::Released, B, Harm::Crash, FOR_GOOD);
        script.begin(Goal::Drain(InstanceId(0))).wait(ms(500));
        assert!(passes_the_first_packet_of_the_successor_of_b(&mut script), "seed {seed}");
        script.end();
    }
}

/// The log is away from the release on. Switch 0 keeps the packets while it does not hear B, and then sends them by A again.
#[test]
fn a_slot_that_was_parked_goes_on_once_its_destination_is_heard() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, true);
    script.at(Cue::Held, Site::Log, Harm::Freeze, s(10)).begin(Goal::Drain(InstanceId(0))).wait(s(1));
    let counts =
        |script: &Script| [script.counter(A, "forwarded_packets_total"), script.counter(B, "packets_total")];
    let before = counts(script.now(&[SWITCHES[0]], cut(&[B]), s(3)).wait(s(2)));
    (0..3).for_each(|_| script.world.traffic.talk_through(flow, SERVER, SwitchId(0)));
    assert_eq!(counts(script.wait(ms(900))), before);
    assert_eq!(counts(script.wait(ms(200))), before.map(|it| it + 3));
    script.end();
}

/// The log is away for twenty seconds from a release on, so every switch is told of it again and again.
#[test]
fn words_of_releases_delay_no_packet_in_a_tier_of_any_size() {
    for switches in [3, 200] {
        let mut setup = Setup::plain(6);
        setup.config.switches = switches;
        let mut script = Script::with(setup);
        script.world.checker.allow_any_delay();
        for instances in [3, 1, 2, 1] {
            script.begin(Goal::Scale(instances)).wait(ms(700));
        }
        script.at(Cue::Held, Site::Log, Harm::Freeze, s(20)).grow().wait(s(22));
        let delay = script.world.checker.longest_delay;
        assert!(delay < ms(50), "{delay:?} with {switches} switches");
        assert!(script.counter(A, "forwarded_packets_total") > 0);
        script.end();
    }
}

/// A firewall drops A's datagrams to switch 0, whose ring A goes on reading. A dead flow keeps that busy.
#[test]
fn a_ring_does_not_hide_that_its_worker_forwards_to_the_dead() {
    for phase in 0..10 {
        let rings = Some(Rings { outlast_faults: true, ..Rings::PLAIN });
        let mut script = Script::silent(Setup { rings, ..Setup::plain(1) }, 0);
        let old = script.wait(s(1) + ms(50) * phase).world.traffic.open(SlotId(0), true, true);
        script.wait(ms(100)).now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD);
        script.now(&[A, B, C], mute(&SWITCHES[..1], Severs::Datagrams), FOR_GOOD);
        script.at(Cue::Released, B, Harm::Crash, FOR_GOOD).begin(Goal::Drain(InstanceId(0)));
        while script.world.cluster().table.slots[0].lineage == RoutingTable::FIRST_EPOCH {
            script.world.traffic.talk_through(old, SERVER, SwitchId(0));
            script.wait(ms(10));
        }
        assert!(passes_the_first_packet_of_the_successor_of_b(&mut script), "the heir's packet is lost");
        script.end();
    }
}

/// A and switch 0 hear only each other. That one switch renews A's lease to the last, which is not enough.
#[test]
fn an_owner_that_one_switch_renews_draws_no_packet_that_is_owed_to_its_successor() {
    for phase in 0..5 {
        let mut script = Script::silent(Setup::plain(1), 0);
        script.wait(s(1) + ms(100) * phase).world.traffic.switches = vec![SwitchId(1)];
        script.now(&[A, SWITCHES[0]], cut(&[&COORDINATORS[..], &SWITCHES[1..], &[B, C]].concat()), s(4));
        while script.servers(0) != [B] {
            script.wait(ms(1));
        }
        script.wait(ms(5)).world.traffic.switches = vec![SwitchId(1)];
        let flow = script.world.traffic.open(SlotId(0), true, true);
        let before = script.wait(ms(10)).counter(B, "packets_total");
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        let dropped = script.wait(s(5)).counter(SWITCHES[0], "dropped_total");
        assert!(dropped == 0, "a late switch dropped a packet of the heir's live flow");
        assert_eq!(script.counter(B, "packets_total"), before + 1);
        script.end();
    }
}

/// Only switch 0 hears A after its release, and it has no packet by which B could learn of that. So the move rolls back once A is dead.
/// Switch 0 then misses the table and the successor's word.
#[test]
fn a_release_that_rolls_back_draws_no_packet_that_is_owed_to_the_sources_successor() {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    let others = [&COORDINATORS[..], &SWITCHES[1..], &[B, C]].concat();
    script.at(Cue::Confirming, A, mute(&others, STALLS), FOR_GOOD);
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).begin(Goal::Drain(InstanceId(0)));
    script.wait(ms(1500)).now(&[A], Harm::Crash, FOR_GOOD);
    assert_eq!(script.servers(0), []);
    script.wait(ms(600)).now(&[B, C], mute(&SWITCHES[..1], BREAKS), FOR_GOOD);
    while script.servers(0).is_empty() {
        script.wait(ms(1));
    }
    let (successor, flow) =
        (script.servers(0)[0], script.wait(ms(5)).world.traffic.open(SlotId(0), true, true));
    let before = script.wait(ms(10)).counter(successor, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(ms(50)).world.heal(None);
    let dropped = script.wait(s(5)).counter(SWITCHES[0], "dropped_total");
    assert!(dropped == 0, "a late switch dropped a packet of the heir's live flow");
    assert_eq!(script.counter(successor, "packets_total"), before + 1);
    script.end();
}

/// Switch 0 has no table while slots go to and fro under traffic, so it follows redirects that are lost, doubled and stale.
#[test]
fn stale_redirects_in_a_chain_of_moves_double_and_reorder_nothing() {
    // In the last two, on rings, packets that were sent are parked beside some that are owed to a successor.
    for seed in (0..20).chain([186, 329]) {
        let (mut script, mut dice) = (Script::silent(Setup::plain(4), seed), Dice::new(seed));
        script.world.talking = true;
        let storm = Storm {
            lost_percent: dice.pick(&[0, 20]),
            doubled_percent: 20,
            late_percent: 20,
            lateness: s(3),
        };
        script.wait(s(1)).now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD);
        script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, storm), s(12));
        for _ in 0..6 {
            let (worker, lasts) = (dice.pick(&[A, B, C]), ms(dice.pick(&[300, 900, 1500])));
            match dice.pick(&[0, 1, 2, 3, 4, 5]) {
                0 => script.now(&[SWITCHES[0]], Harm::Freeze, lasts),
                1 => script.at(
                    Cue::Released,
                    worker,
                    cut(&[&COORDINATORS[..], &[A, B, C]].concat()),
                    lasts * 3,
                ),
                2 => script.at(Cue::Confirming, worker, Harm::Freeze, lasts),
                3 => script.now(&CONTROL_PLANE[3..], Harm::Freeze, lasts),
                4 => script.at(Cue::TakenOver, worker, Harm::Crash, lasts),
                _ => &mut script,
            };
            let goal = [Goal::Scale(dice.pick(&[1, 2, 3])), Goal::Drain(InstanceId(dice.pick(&[0, 1, 2])))];
            script
                .begin(goal.into_iter().nth(dice.pick(&[0, 0, 1])).unwrap())
                .wait(ms(dice.pick(&[700, 1300, 2500])));
        }
        script.end();
    }
}

/// Half of what A and switch 0 say to each other in A's last second is up to three seconds late. The switch hears nobody
/// else. In one round it is idle, and in the other it has acks to wait for.
#[test]
fn the_late_words_of_a_dead_owner_draw_no_packet_that_is_owed_to_its_successor() {
    for (seed, is_busy) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut script = Script::silent(Setup::plain(1), seed);
        let old = script.wait(s(1)).world.traffic.open(SlotId(0), true, true);
        script.wait(ms(100)).world.traffic.switches = vec![SwitchId(1)];
        let late = Storm { late_percent: 50, lateness: s(3), ..Storm::default() };
        script.now(&[SWITCHES[0]], cut(&[&COORDINATORS[..], &[B, C]].concat()), s(5));
        script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, late), s(1));
        for _ in 0..100 {
            is_busy.then(|| script.world.traffic.talk_through(old, SERVER, SwitchId(0)));
            script.wait(ms(10));
        }
        script.now(&[A], Harm::Crash, FOR_GOOD);
        while script.servers(0).is_empty() {
            script.wait(ms(1));
        }
        let successor = script.servers(0)[0];
        // A late word may have made switch 0 ready again.
        script.wait(ms(5)).world.traffic.switches = vec![SwitchId(1)];
        let flow = script.world.traffic.open(SlotId(0), true, true);
        let passed = |script: &Script| {
            script.counter(successor, "packets_total") - script.counter(successor, "refused_total")
        };
        let before = passed(script.wait(ms(10)));
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        assert_eq!(passed(script.wait(s(5))), before + 1, "seed {seed}, {is_busy}");
        script.end();
    }
}

/// A and switch 0 hear only each other, from so `far`. A acknowledges until its lease ends.
/// Returns whether the switch passes what comes for a flow of B's in B's first half second.
fn a_successor_gets_its_packets_despite_the_old_owners_acks(
    mut script: Script,
    far: Duration,
    phase: Duration,
) -> bool {
    let old = script.wait(s(1) + phase).world.traffic.open(SlotId(0), true, true);
    script.wait(ms(100)).world.traffic.switches = vec![SwitchId(1)];
    script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, Storm::default()), FOR_GOOD);
    script.now(&[A, SWITCHES[0]], cut(&[&COORDINATORS[..], &SWITCHES[1..], &[B, C]].concat()), FOR_GOOD);
    move_switch_0_away(&mut script, far);
    while script.servers(0) != [B] {
        script.world.traffic.talk_through(old, SERVER, SwitchId(0));
        script.wait(ms(10));
    }
    let flow = script.wait(ms(2)).world.traffic.open(SlotId(0), true, true);
    let passed = |script: &Script| script.counter(B, "packets_total") - script.counter(B, "refused_total");
    let before = passed(script.wait(ms(5)));
    for _ in 0..20 {
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        script.wait(ms(25));
    }
    move_switch_0_away(&mut script, ms(0));
    script.world.heal(None);
    passed(script.wait(s(5))) == before + 20
}

/// The last acks are still on their way when B begins.
#[test]
fn the_late_acks_of_an_owner_that_is_cut_off_draw_no_packet_that_is_owed_to_its_successor() {
    for (far, phase) in (0..10).flat_map(|it| [100, 250, 350, 450].map(|far| (ms(far), ms(50) * it))) {
        let script = Script::silent(Setup::plain(1), 0);
        let passes = a_successor_gets_its_packets_despite_the_old_owners_acks(script, far, phase);
        assert!(passes, "late acks drew an heir's packet: {far:?}, {phase:?}");
    }
}

/// Drift uses up most of the time between the end of A's lease and B's beginning.
#[test]
fn the_last_acks_of_an_owner_whose_clock_is_slow_draw_no_packet_that_is_owed_to_its_successor() {
    let is_lost = |&seed: &u64| {
        let script = Script::silent(Setup { drift_percent: 4, ..Setup::plain(1) }, seed);
        !a_successor_gets_its_packets_despite_the_old_owners_acks(script, ms(0), ms(seed * 37 % 500))
    };
    let lost = Vec::from_iter((0..200).filter(is_lost));
    assert!(lost.is_empty(), "the last acks drew an heir's packet: {lost:?}");
}

/// As in seed 30000000000722405. While switch 0 is frozen a new life of B's inherits, says so, and dies. The switch wakes to
/// that word, and hears neither the coordinators nor the next successor.
#[test]
fn a_dead_successors_word_that_has_lain_unread_draws_no_packet_that_is_owed_to_the_next() {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    script.now(&SWITCHES[..1], cut(&[&COORDINATORS[..], &[C]].concat()), FOR_GOOD);
    script.now(&SWITCHES[..1], Harm::Freeze, s(14)).now(&[B], Harm::Crash, ms(100)).wait(s(3));
    assert_eq!(script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).servers(0), [B]);
    assert_eq!(script.now(&[B], Harm::Crash, FOR_GOOD).wait(s(5)).servers(0), [C]);
    let flow = script.world.traffic.open(SlotId(0), true, true);
    let passed = |script: &Script| script.counter(C, "packets_total") - script.counter(C, "refused_total");
    let before = passed(script.wait(ms(1100)));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(s(1)).world.heal(None);
    assert_eq!(passed(script.wait(s(5))), before + 1, "a dead heir's word drew the next one's packet");
}

/// Switch 0 starts again, and stalls for so long with its first table unread. A dies meanwhile. What A sends the switch takes
/// so `long`, and the switch hears nothing more from the coordinators or from B. Returns whether it passes B's first packet.
fn a_new_switch_passes_a_successors_first_packet(stall: Duration, long: Duration) -> bool {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    let life = |script: &Script| script.world.cluster().table.switch(SwitchId(0)).unwrap().incarnation;
    let old = life(&script);
    script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, Storm::default()), FOR_GOOD);
    script.now(&[SWITCHES[0]], Harm::Crash, ms(100));
    while life(&script) == old {
        script.wait(us(10));
    }
    script.now(&[SWITCHES[0]], Harm::Freeze, stall).now(&[B, C], mute(&SWITCHES[..1], BREAKS), FOR_GOOD);
    move_switch_0_away(&mut script, long);
    script.wait(ms(100)).now(&[A], Harm::Crash, FOR_GOOD).now(
        &COORDINATORS,
        mute(&SWITCHES[..1], BREAKS),
        FOR_GOOD,
    );
    move_switch_0_away(&mut script, ms(0));
    switch_0_passes_the_successors_first_packet(script)
}

fn switch_0_passes_the_successors_first_packet(mut script: Script) -> bool {
    while script.servers(0) != [B] {
        script.wait(ms(1));
    }
    script.wait(ms(2)).world.traffic.switches = vec![SwitchId(1)];
    let flow = script.world.traffic.open(SlotId(0), true, true);
    let passed = |script: &Script| script.counter(B, "packets_total") - script.counter(B, "refused_total");
    let before = passed(script.wait(ms(5)));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    assert_eq!(script.wait(ms(50)).counter(SWITCHES[0], "packets_total"), 1);
    script.world.heal(None);
    passed(script.wait(s(5))) == before + 1
}

#[test]
fn a_new_switch_that_reads_its_table_a_little_late_passes_the_packets_of_the_successors_flows() {
    for (stall, long) in [(1, 0), (1, 2200), (500, 1800), (900, 0), (900, 1000)] {
        assert!(a_new_switch_passes_a_successors_first_packet(ms(stall), ms(long)), "{stall}, {long}");
    }
}

#[test]
fn so_does_one_that_is_then_reached_by_a_request_from_before_its_link() {
    let passes = a_new_switch_passes_a_successors_first_packet(ms(900), ms(1800));
    assert!(passes, "a request from before its link drew an heir's packet");
}

#[test]
fn so_does_one_that_reads_its_table_over_half_a_lease_late() {
    let passes = a_new_switch_passes_a_successors_first_packet(ms(1500), ms(0));
    assert!(passes, "a link that a stale table made drew an heir's packet");
}

/// The table is fresh, and still lists A, which has been dead for over half a lease.
#[test]
fn so_does_one_that_starts_just_before_the_successor_does() {
    for dead_for in [1300, 1500, 1700].map(ms) {
        let mut script = Script::silent(Setup::plain(1), 0);
        script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
        let life = |script: &Script| script.world.cluster().table.switch(SwitchId(0)).unwrap().incarnation;
        let old = life(&script);
        script.now(&[A], Harm::Crash, FOR_GOOD).wait(dead_for - ms(100));
        script.now(&[SWITCHES[0]], Harm::Crash, ms(100));
        while life(&script) == old {
            script.wait(ms(1));
        }
        script.wait(ms(20)).now(&[B, C], mute(&SWITCHES[..1], BREAKS), FOR_GOOD);
        script.now(&COORDINATORS, mute(&SWITCHES[..1], BREAKS), FOR_GOOD);
        assert!(
            switch_0_passes_the_successors_first_packet(script),
            "a table drew an heir's packet: {dead_for:?}"
        );
    }
}

/// Switch 0 hears nobody, and misses the move to a new life of B's. That has a successor, and no lease, by when it redirects the switch.
#[test]
fn a_fenced_workers_redirect_draws_no_packet_that_is_owed_to_its_successor() {
    let mut script = Script::silent(Setup { threads: vec![1; 2], ..Setup::plain(1) }, 0);
    script.wait(s(1)).world.traffic.switches = vec![SwitchId(1)];
    script.now(&SWITCHES[..1], cut(&[&COORDINATORS[..], &[A]].concat()), FOR_GOOD);
    script.now(&SWITCHES[..1], cut(&[B]), s(10)).now(&[B], Harm::Crash, ms(100)).wait(s(2));
    assert_eq!(script.begin(Goal::Drain(InstanceId(0))).wait(s(3)).servers(0), [B]);
    script.now(&[B], cut(&[&COORDINATORS[..], &SWITCHES[1..], &[A]].concat()), FOR_GOOD);
    assert_eq!(script.wait(s(4)).servers(0), [A]);
    let flow = script.world.traffic.open(SlotId(0), true, true);
    let passed = |script: &Script| script.counter(A, "packets_total") - script.counter(A, "refused_total");
    let before = passed(script.wait(ms(5)));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(s(3)).world.heal(None);
    assert_eq!(passed(script.wait(s(5))), before + 1, "a redirect drew an heir's packet");
}

/// A has long been deaf, so nobody renews it. Too few switches say so as the first slots are due: switch 2 is not heard, and
/// switch 0 has just started. That one then hears neither the coordinators nor B.
#[test]
fn a_switch_that_starts_as_the_slots_are_first_dealt_out_passes_the_packets_of_a_successors_flows() {
    let setup = Setup { rings: on_rings().then_some(Rings::PLAIN), ..Setup::plain(1) };
    let mut script = Script { world: World::new(setup, Dice::new(0), Detail::Steps), stream: None };
    script.wait(s(3)).world.traffic.switches = vec![SwitchId(1)];
    let others = [&COORDINATORS[..], &SWITCHES[..]].concat();
    script.now(&[A], Harm::Cut { others, way: Way::In, severs: STALLS }, FOR_GOOD);
    script.now(&SWITCHES[2..], mute(&COORDINATORS, STALLS), ms(6200));
    script.now(&SWITCHES[..1], Harm::Crash, s(6)).wait(ms(6100));
    script.begin(Goal::Scale(1));
    assert!(
        (0..500)
            .any(|_| script.wait(ms(10)).world.cluster().table.slots[0].epoch == RoutingTable::FIRST_EPOCH),
        "{}",
        script.world.transcript
    );
    script.wait(ms(5));
    script.now(&[&COORDINATORS[..], &[B, C]].concat(), mute(&SWITCHES[..1], BREAKS), FOR_GOOD);
    assert!(switch_0_passes_the_successors_first_packet(script), "a first owner drew its heir's packet");
}

/// Switch 0 hears no coordinator, nor these workers, from before the slots are first dealt out. A has a connection by way
/// of switch 1, whose server writes by way of switch 0. Then all heals.
fn a_switch_that_missed_the_first_deal_passes_a_packet(unheard: &[Site]) -> bool {
    let setup = Setup { rings: on_rings().then_some(Rings::PLAIN), ..Setup::plain(1) };
    let mut script = Script { world: World::new(setup, Dice::new(0), Detail::Steps), stream: None };
    script.wait(s(3)).world.traffic.switches = vec![SwitchId(1)];
    script.now(&[&COORDINATORS[..], unheard].concat(), mute(&SWITCHES[..1], BREAKS), FOR_GOOD);
    assert_eq!(script.begin(Goal::Scale(1)).wait(s(2)).servers(0), [A]);
    let flow = script.world.traffic.open(SlotId(0), true, true);
    let before = script.wait(ms(50)).counter(A, "packets_total");
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(ms(50)).world.heal(None);
    let passed = script.wait(s(5)).counter(A, "packets_total") - before;
    assert_eq!(script.counter(SWITCHES[0], "packets_total"), passed, "an accepted packet was lost");
    assert_eq!(script.counter(SWITCHES[0], "dropped_total"), 1 - passed);
    script.end();
    passed == 1
}

#[test]
fn a_switch_that_has_missed_the_first_deal_asks_the_owners_for_their_slots() {
    assert!(a_switch_that_missed_the_first_deal_passes_a_packet(&[]));
}

/// Switch 0 never hears of the deal or of what follows, so it has all its routes from the workers.
#[test]
fn and_follows_them_to_their_next_owners() {
    let changes: [fn(&mut Script); 3] = [
        |script| _ = script.begin(Goal::Drain(InstanceId(0))),
        |script| _ = script.now(&[A], Harm::Crash, ms(100)),
        |script| _ = script.now(&[A], cut(&[&COORDINATORS[..], &SWITCHES[1..], &[B, C]].concat()), FOR_GOOD),
    ];
    for (case, change) in changes.into_iter().enumerate() {
        for after in [100, 250, 500, 1000].map(ms) {
            let setup = Setup { rings: on_rings().then_some(Rings::PLAIN), ..Setup::plain(1) };
            let mut script = Script { world: World::new(setup, Dice::new(0), Detail::Steps), stream: None };
            script.wait(s(3)).world.traffic.switches = vec![SwitchId(1)];
            script.now(&COORDINATORS, mute(&SWITCHES[..1], BREAKS), FOR_GOOD);
            assert_eq!(script.begin(Goal::Scale(1)).wait(after).servers(0), [A]);
            change(&mut script);
            let owner = script.wait(s(8)).servers(0)[0];
            let flow = script.world.traffic.open(SlotId(0), true, true);
            let passed = |script: &Script| {
                script.counter(owner, "packets_total") - script.counter(owner, "refused_total")
            };
            let before = passed(script.wait(ms(50)));
            script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
            assert_eq!(passed(script.wait(ms(200))), before + 1, "case {case}, after {after:?}");
            script.world.heal(None);
            script.wait(s(5));
            script.end();
        }
    }
}

/// It could only drop their packets, so the router must not send it any. While it hears the leader, it has missed nothing.
#[test]
fn one_that_does_not_hear_the_owner_either_is_not_ready() {
    let setup = Setup { rings: on_rings().then_some(Rings::PLAIN), ..Setup::plain(1) };
    let mut script = Script { world: World::new(setup, Dice::new(0), Detail::Steps), stream: None };
    assert!(script.wait(s(3)).world.is_ready(SwitchId(0)));
    script.now(&[&COORDINATORS[..], &[A]].concat(), mute(&SWITCHES[..1], BREAKS), FOR_GOOD);
    assert_eq!(script.begin(Goal::Scale(1)).wait(ms(1300)).servers(0), [A]);
    for _ in 0..100 {
        assert_eq!([0, 1].map(|id| script.world.is_ready(SwitchId(id))), [false, true]);
        script.wait(ms(100));
    }
    script.world.heal(None);
    assert!(script.wait(s(1)).world.is_ready(SwitchId(0)));
    script.end();
}

/// Only switch 0 renews A for a while, so its lease nears its end or lapses, and its last acks are no sign of life.
#[test]
fn a_link_goes_on_once_a_lease_that_was_running_out_is_renewed() {
    for (far, span) in (0..16).flat_map(|it| [0, 40, 150].map(|far| (ms(far), ms(1300 + 50 * it)))) {
        let mut script = Script::silent(Setup::plain(1), 0);
        let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, true);
        script.wait(ms(100)).now(&COORDINATORS, Harm::Freeze, s(6));
        if !far.is_zero() {
            script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, Storm::default()), s(6));
            move_switch_0_away(&mut script, far);
        }
        let before = script.now(&SWITCHES[1..], mute(&[A], BREAKS), span).counter(A, "packets_total");
        for _ in 0..350 {
            script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
            script.wait(ms(10));
        }
        assert_eq!(script.wait(far + ms(20)).counter(A, "packets_total"), before + 350, "{far:?}, {span:?}");
    }
}

#[test]
fn a_switch_that_hears_no_worker_is_not_ready() {
    let mut script = Script::silent(Setup::plain(1), 0);
    script.wait(s(1)).world.transcript = Transcript::new(Detail::Causes);
    script.now(&[SWITCHES[0]], cut(&[A, B, C]), s(4)).wait(s(5));
    let lines =
        script.world.transcript.lines.iter().filter_map(|(_, line)| line.strip_prefix("switch 0 Ready"));
    assert!(Vec::from_iter(lines).ends_with(&["(false)", "(true)"]), "{}", script.world.transcript);
    script.end();
}

/// A dies as this strikes. Switch 0 is spared, and must reset its connection within five seconds.
#[track_caller]
fn expect_a_successor_despite(strike: impl FnOnce(&mut Script) -> &mut Script) {
    let (mut script, _, flow) = two_serving();
    strike(&mut script).now(&[A], Harm::Crash, FOR_GOOD);
    expect_reset(script.wait(ms(4950)), flow, 0);
}

// Known issue: journal/bugs/late-heirs.md
#[test]
#[should_panic(expected = "there is no reset")]
fn successors_serve_within_five_seconds_though_all_are_cut_off_and_have_missed_a_configuration() {
    expect_a_successor_despite(|script| {
        script
            .now(&[B, C], cut(&COORDINATORS), FOR_GOOD)
            .configure(|config| config.timeouts.udp *= 2)
            .wait(s(1))
    });
}

// Known issue: journal/bugs/late-heirs.md
#[test]
#[should_panic(expected = "there is no reset")]
fn successors_serve_within_five_seconds_though_most_switches_are_dead() {
    expect_a_successor_despite(|script| script.now(&SWITCHES[1..], Harm::Crash, FOR_GOOD));
}

// Known issue: journal/bugs/late-heirs.md
#[test]
#[should_panic(expected = "there is no reset")]
fn successors_serve_within_five_seconds_though_most_switches_have_the_fence_four_seconds_late() {
    expect_a_successor_despite(|script| script.now(&COORDINATORS, mute(&SWITCHES[1..], STALLS), s(6)));
}

// Known issue: journal/bugs/late-heirs.md
#[test]
#[should_panic(expected = "there is no reset")]
fn successors_serve_within_five_seconds_though_the_log_is_very_slow() {
    expect_a_successor_despite(|script| {
        script.world.setup.commit = s(2);
        script
    });
}

// Known issue: journal/bugs/late-heirs.md
#[test]
#[should_panic(expected = "there is no reset")]
fn successors_serve_within_five_seconds_though_the_log_and_the_coordinators_are_down() {
    expect_a_successor_despite(|script| script.now(&CONTROL_PLANE, Harm::Crash, FOR_GOOD));
}

#[test]
fn successors_serve_within_five_seconds_though_one_switch_of_three_is_dead() {
    expect_a_successor_despite(|script| script.now(&SWITCHES[2..], Harm::Crash, FOR_GOOD));
}

/// The successor's first word to the switch is lost.
#[test]
fn a_switch_that_is_cut_off_from_the_coordinators_asks_the_successors_for_their_slots() {
    let (mut script, _, flow) = two_serving();
    script.now(&[SWITCHES[0], B, C], cut(&COORDINATORS), FOR_GOOD).now(
        &[SWITCHES[0]],
        cut(&[B, C]),
        ms(3500),
    );
    expect_reset(script.now(&[A], Harm::Crash, FOR_GOOD).wait(ms(4950)), flow, 0);
    script.end();
}

/// Switch 0 has only A's word of the move. It keeps the first packet for the successor, which resets both.
#[test]
fn a_switch_that_has_missed_a_flip_and_a_death_and_the_successors_word_asks_too() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = cordon_c(&mut script).wait(s(1)).world.traffic.open(SlotId(0), true, true);
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), FOR_GOOD).begin(Goal::Drain(InstanceId(0))).wait(s(2));
    script.now(&[B], Harm::Crash, FOR_GOOD).wait(ms(1800)).now(
        &[A, C],
        mute(&SWITCHES[..1], BREAKS),
        ms(700),
    );
    script.wait(ms(100)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    script.wait(ms(3050)).world.traffic.talk_through(flow, SERVER, SwitchId(0));
    assert_eq!(script.wait(ms(50)).counter(A, "refused_total"), 2);
    script.end();
}

/// B inherits the slot, and has never read the clock of switch 2, which has just joined. A UDP client comes by that switch just after the
/// quarantine, while the switch is frozen, so many times running. Returns the checker's objections, for every point of the
/// freeze at which B may ask, and of the switch's tick at which the client may come.
fn come_after_a_quarantine_by_a_stalled_switch(stalls: usize) -> Vec<Violation> {
    const STALL: Duration = ms(495);
    let run = |frozen_for: Duration, phase: Duration| {
        let mut setup = Setup { threads: vec![1; 2], idle_switches: 2..3, ..Setup::plain(1) };
        (setup.config.timeouts.udp, setup.config.switches) = (ms(600), 2);
        let mut script = Script::silent(setup, 0);
        script.wait(s(2)).now(&[A], Harm::Crash, FOR_GOOD);
        while script.servers(0) != [B] {
            script.wait(ms(1));
        }
        script.now(&[B], mute(&[switch(2)], Severs::Datagrams), FOR_GOOD);
        script.wait(ms(400) + phase).world.add_switch(SwitchId(2));
        script.wait(ms(740) - phase - frozen_for).world.heal(A.node());
        script.now(&[switch(2)], Harm::Freeze, STALL).wait(frozen_for);
        script.world.traffic.switches = vec![SwitchId(2)];
        let flow = script.world.traffic.open(SlotId(0), true, false);
        script.world.checker.allow_for_no_silence();
        script.wait(STALL - frozen_for + us(1));
        if stalls > 1 {
            script.now(&[switch(2)], Harm::Freeze, STALL).world.checker.allow_for_no_silence();
        }
        let violations = script.run_on(s(2));
        assert!(script.world.traffic.is_answered(flow), "after {frozen_for:?}: {violations:?}");
        violations
    };
    (0..10).flat_map(|point| [0, 45, 90].map(|phase| run(ms(50) * point, ms(phase)))).flatten().collect()
}

#[test]
fn one_slow_reading_of_a_switchs_clock_prolongs_no_quarantine() {
    assert_eq!(come_after_a_quarantine_by_a_stalled_switch(1), []);
}

#[test]
fn two_slow_readings_of_a_switchs_clock_prolong_no_quarantine() {
    assert_eq!(come_after_a_quarantine_by_a_stalled_switch(2), []);
}

/// B has had a slot from A for some time, and dies. These coordinators restart every two seconds, from `first` on.
fn successor_comes_though_they_keep_restarting(who: &[Site], first: Duration) -> bool {
    let mut script = Script::silent(Setup::plain(2), 0);
    let slot = script.grow().wait(s(4)).servers(0).eq(&[A]).into();
    script.now(&SWITCHES[2..], cut(&COORDINATORS), FOR_GOOD).now(&[B], Harm::Crash, FOR_GOOD).wait(first);
    script.now(who, Harm::Crash, ms(100)).wait(s(2)).now(who, Harm::Crash, ms(100)).wait(ms(2950) - first);
    !script.servers(slot).is_empty()
}

/// The fence is logged first. No coordinator lives for a lease after that, but the switches know how old the fence is.
#[test]
fn successors_serve_within_five_seconds_though_the_coordinators_keep_restarting_after_the_fence() {
    for first in [2100, 2400, 2700].map(ms) {
        assert!(successor_comes_though_they_keep_restarting(&COORDINATORS, first), "no heir, from {first:?}");
    }
}

#[test]
fn successors_serve_within_five_seconds_though_the_leader_keeps_restarting_before_the_fence() {
    assert!(successor_comes_though_they_keep_restarting(&[LEADER], ms(1500)), "no heir five seconds after");
}

/// A dies, and the only switch is down for a moment at these intervals.
fn successor_comes_though_the_switch_restarts_every(gap: Duration) -> bool {
    let mut setup = Setup::plain(1);
    setup.config.switches = 1;
    let mut script = Script::silent(setup, 0);
    let due = script.wait(s(3)).now(&[A], Harm::Crash, FOR_GOOD).world.now + s(5);
    while script.world.now < due {
        let left = due - script.world.now;
        script.now(&SWITCHES[..1], Harm::Crash, ms(10)).wait(gap.min(left));
    }
    script.servers(0) == [B]
}

#[test]
fn successors_serve_within_five_seconds_though_the_only_switch_restarts_once() {
    assert!(successor_comes_though_the_switch_restarts_every(s(5)));
}

/// Each life takes half a lease to call A silent, and the leader's suspicion then starts afresh.
// Known issue: journal/bugs/late-heirs.md
#[test]
#[should_panic(expected = "no heir five seconds after")]
fn successors_serve_within_five_seconds_though_the_only_switch_keeps_restarting() {
    assert!(successor_comes_though_the_switch_restarts_every(ms(1500)), "no heir five seconds after");
}

/// What A tells the coordinators in its last two seconds is late by up to so much.
fn successor_comes_though_last_reports_are_late_by(lateness: Duration) -> bool {
    let mut script = Script::silent(Setup::plain(1), 0);
    let storm = Storm { late_percent: 100, lateness, ..Storm::default() };
    script.wait(s(3)).now(&[A], Harm::Storm(Medium::Messages, storm), s(2)).wait(s(2));
    script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).servers(0) == [B]
}

#[test]
fn successors_serve_within_five_seconds_though_the_dead_owners_reports_are_a_second_late() {
    assert!(successor_comes_though_last_reports_are_late_by(s(1)));
}

/// Each shows A alive when it is read, and the fence waits for a lease after the last.
// Known issue: journal/bugs/late-heirs.md
#[test]
#[should_panic(expected = "no heir five seconds after")]
fn successors_serve_within_five_seconds_though_the_dead_owners_reports_are_five_seconds_late() {
    assert!(successor_comes_though_last_reports_are_late_by(s(5)), "no heir five seconds after");
}

/// B has the configuration, and cannot leave until C hears a leader.
#[test]
fn successors_serve_within_five_seconds_though_the_only_one_with_the_configuration_is_leaving() {
    let (mut script, _, flow) = two_serving();
    script.now(&COORDINATORS, mute(&[C], BREAKS), FOR_GOOD).configure(|config| config.timeouts.udp *= 2);
    script.wait(s(1)).now(&[A], Harm::Crash, FOR_GOOD).wait(ms(100)).terminate(1, FOR_GOOD);
    expect_reset(script.wait(ms(4850)), flow, 0);
}
