//! Each test plants one defect in the recording of a good run, and the judge must find it.

mod availability;
mod network;
mod overload;
mod stage;

use std::time::Duration;

use ferry_node::local::Process;
use ferry_wire::api::Goal;
use ferry_wire::event::Event;
use ferry_wire::log::{Abort, Record};
use ferry_wire::{Epoch, InstanceId, NodeId, SwitchId};

use self::stage::{A, B, C, Stage, ms};
use crate::check::{Delays, Kind, Span};
use crate::hooks::protocol::Impairment;
use crate::recording::{Harm, Outage};
use crate::report::{Outcome, Report, Verdict, Violations};
use crate::series::Series;

const KILL_A: Harm = Harm::Killed(Process::Instance(InstanceId(0)));
const FREEZE_A: Harm = Harm::Frozen(Process::Instance(InstanceId(0)));
const CUT: Impairment = Impairment::CUT;

#[track_caller]
fn assert_passes(stage: &Stage) -> Report {
    let report = stage.judge();
    assert_eq!((report.verdict, &report.reasons), (Verdict::Pass, &Vec::new()));
    report
}

/// The run must fail for this reason and no other.
#[track_caller]
fn assert_fails(stage: &Stage, reason: &str) -> Report {
    let report = stage.judge();
    assert_eq!(report.verdict, Verdict::Fail, "{report}");
    assert!(matches!(&report.reasons[..], [only] if only.contains(reason)), "{report}");
    report
}

#[test]
fn a_good_rescale_passes_with_its_figures() {
    let report = assert_passes(&Stage::rescale());
    let [scale] = &report.operations[..] else { panic!("{report}") };
    assert_eq!((scale.outcome, scale.instances, scale.flows_moved), (Outcome::Complete, 3, 200));
    assert_eq!((scale.logged_s, scale.settled_s), (0.03, 0.05));
    assert_eq!((report.pause_ms.samples, report.pause_ms.max), (2, 2.0));
    assert_eq!(report.violations, Violations::default());
}

#[test]
fn a_source_that_resumes_beside_the_destination_makes_two_owners() {
    let mut stage = Stage::rescale();
    stage.says(A, 1025, Event::Resumed { epoch: Epoch(2), why: Abort::Deadline });
    assert_eq!(assert_fails(&stage, "two owners").violations.two_owners, 1);
}

#[test]
fn serving_before_the_grant_or_with_no_release_makes_two_owners() {
    let mut stage = Stage::rescale();
    stage.retime(|event| stage::logs(event, &Record::Granted { epoch: Epoch(2) }), 1023);
    assert_fails(&stage, "before its grant");

    let mut stage = Stage::rescale();
    stage.recording.trace.events.retain(|(.., event)| *event != Event::Released { epoch: Epoch(2) });
    assert_fails(&stage, "never released");
}

#[test]
fn across_hosts_only_what_the_clocks_can_show_is_called() {
    for (serving_at, two_owners, too_close_to_call) in
        [(1015, 1, 0), (1017, 0, 1), (1023, 0, 1), (1024, 0, 0)]
    {
        let mut stage = Stage::rescale();
        stage.host(C, 4);
        stage.retime(|event| matches!(event, Event::Serving { epoch: Epoch(3), .. }), 1025);
        stage.retime(|event| matches!(event, Event::Serving { epoch: Epoch(2), .. }), serving_at);
        let report = stage.judge();
        assert_eq!((report.violations.two_owners, report.too_close_to_call), (two_owners, too_close_to_call));
        assert_eq!(report.pause_ms.max, 5.0);
    }
}

#[test]
fn a_clocks_error_counts_against_max_pause() {
    let mut stage = Stage::rescale();
    stage.host(C, 4);
    stage.retime(|event| matches!(event, Event::Serving { epoch: Epoch(2), .. }), 1067);
    assert_eq!(assert_fails(&stage, "paused for 51 ms").pause_ms.max, 47.0);
}

#[test]
fn an_outage_must_be_expected_and_an_expected_one_must_come() {
    for (expect, outages) in [("partitions = 1", 0), ("", 1)] {
        let mut stage = Stage::new(expect);
        stage.host(C, 0);
        stage.recording.hosts[0].outages = vec![(Outage::Partition, Span::at(ms(1000))); outages];
        assert_fails(&stage, "`partitions` is");
    }
}

#[test]
fn a_log_that_forgets_a_confirmed_batch_fails() {
    let mut stage = Stage::rescale();
    stage.log(stage::FLIPPED, []);
    assert_fails(&stage, "forgot batch");
}

#[test]
fn a_frozen_owner_serves_until_its_lease_ends() {
    for (lease_end, two_owners) in [(6999, 0), (7001, 3)] {
        let mut stage = Stage::new("");
        stage.harm(FREEZE_A, 3000, Some(9000));
        stage.says(A, 2900, Event::Leased { until: ms(lease_end) });
        stage.inherit(A, B, 5000, 7000);
        assert_eq!(stage.judge().violations.two_owners, two_owners);
    }
}

#[test]
fn an_overlong_pause_fails_unless_its_own_path_was_harmed() {
    let mut stage = Stage::rescale();
    stage.retime(|event| matches!(event, Event::Serving { epoch: Epoch(2), .. }), 1071);
    assert_eq!(assert_fails(&stage, "paused for 51 ms").pause_ms.max, 51.0);

    stage.harm(Harm::Frozen(Process::Log(0)), 1000, Some(2000));
    stage.harm(Harm::Frozen(Process::from(B)), 1030, Some(2000));
    stage.harm(Harm::Detour { from: Process::from(A), longest: Duration::from_millis(60) }, 900, Some(2000));
    assert_fails(&stage, "paused for 51 ms");

    stage.impair(Process::from(A), Process::from(C), CUT, 1021, 1070);
    assert_eq!(assert_passes(&stage).faulted_pause_ms.max, 51.0);
}

#[test]
fn a_spike_counts_the_packets_that_waited_together_and_for_about_as_long() {
    let mut stage = Stage::rescale();
    for (slot, at, delay_ms) in [(0, 9010, 30), (1, 9015, 25), (2, 9015, 10), (2, 9100, 28), (1, 5000, 20)] {
        stage.slow_packet(slot, at, delay_ms);
    }
    let spikes = assert_passes(&stage).spikes.into_iter().map(|it| (it.max_ms, it.packets, it.workers));
    assert_eq!(Vec::from_iter(spikes), [(30.0, 2, 2), (20.0, 1, 1)]);
}

#[test]
fn a_late_runner_excuses_no_delay() {
    let mut stage = Stage::rescale();
    stage.slow_packet(1, 1010, 700);
    stage.recording.traffic.totals.worst_lateness = Duration::from_millis(51);
    assert_fails(&stage, "held up");
}

#[test]
fn a_slow_packet_fails_only_during_an_operation_and_beyond_the_steps_delay() {
    let mut stage = Stage::rescale();
    stage.slow_packet(1, 9000, 200);
    assert_eq!(assert_passes(&stage).delay_ms.quiet.max, 200.0);
    stage.slow_packet(1, 1010, 70);
    assert_fails(&stage, "unmoved flow was held up");
    let slow = Impairment { delay: Duration::from_millis(30), ..Impairment::default() };
    stage.impair(Process::Switch(SwitchId(1)), Process::from(A), slow, 900, 2000);
    assert_fails(&stage, "unmoved flow was held up");
    stage.impair(Process::Switch(SwitchId(0)), Process::from(A), slow, 900, 2000);
    assert_eq!(assert_passes(&stage).delay_ms.unmoved.max, 40.0);
}

#[test]
fn a_longer_path_to_the_edge_excuses_its_own_delay_and_nothing_else() {
    let detour = |from, ms| Harm::Detour { from: Process::from(from), longest: Duration::from_millis(ms) };
    let mut stage = Stage::rescale();
    stage.slow_packet(1, 1010, 70);
    stage.harm(detour(B, 30), 900, Some(2000));
    stage.harm(detour(A, 30), 100, Some(900));
    stage.harm(detour(A, 10), 900, Some(2000));
    assert_fails(&stage, "unmoved flow was held up");
    stage.harm(detour(A, 20), 900, Some(2000));
    assert_eq!(assert_passes(&stage).delay_ms.unmoved.max, 40.0);
    for (kind, reason) in [(Kind::Lost, "lost"), (Kind::Reordered, "reordered")] {
        let mut stage = stage.clone();
        stage.finds(kind, 0, 1020..=1020, 1);
        assert_fails(&stage, reason);
    }
}

#[test]
fn a_dead_owner_excuses_only_its_own_slots_and_only_for_five_seconds() {
    let mut stage = Stage::new("");
    stage.harm(KILL_A, 3000, None);
    stage.inherit(A, B, 5000, 7000);
    stage.finds(Kind::Lost, 0, 2990..=7999, 100);
    assert_eq!(assert_passes(&stage).excused.packets, 100);

    for (slot, sent) in [(3, 3500..=3500), (0, 7900..=8001), (0, 2900..=2900)] {
        let mut stage = stage.clone();
        stage.finds(Kind::Lost, slot, sent, 1);
        let report = assert_fails(&stage, "1 packets were lost");
        assert_eq!((report.violations.lost, report.excused.packets), (1, 100));
    }
}

#[test]
fn a_death_excuses_the_queue_that_stood_though_its_slow_packets_were_too_many_to_list() {
    let mut stage = Stage::new("");
    stage.harm(KILL_A, 3000, None);
    stage.inherit(A, B, 5000, 7000);
    stage.finds(Kind::Lost, 0, 2000..=2999, 100);
    assert_fails(&stage, "100 packets were lost");
    stage.recording.traffic.delays = Delays::unlisted(ms(1900), Duration::from_secs(1));
    assert_passes(&stage);
}

#[test]
fn time_with_no_log_does_not_count_against_a_dead_owner_and_excuses_nothing_itself() {
    let mut stage = Stage::new("");
    stage.harm(KILL_A, 3000, None);
    stage.finds(Kind::Lost, 0, 3000..=9900, 100);
    stage.harm(Harm::Killed(Process::Log(0)), 4000, Some(9000));
    assert_fails(&stage, "100 packets were lost");
    stage.harm(Harm::Frozen(Process::Log(2)), 2000, Some(6000));
    assert_passes(&stage);
    stage.finds(Kind::Lost, 3, 5000..=5000, 1);
    assert_fails(&stage, "1 packets were lost");
}

#[test]
fn only_a_cut_between_a_switch_and_the_owner_excuses_a_loss() {
    let (ingress, owner) = (Process::Switch(SwitchId(0)), Process::from(A));
    for (one, other, how, lost) in [
        (ingress, owner, CUT, 0),
        (ingress, owner, Impairment { loss: 0.5, ..CUT }, 1),
        (ingress, Process::from(B), CUT, 1),
        (Process::Switch(SwitchId(1)), owner, CUT, 1),
        (Process::from(B), owner, CUT, 1),
    ] {
        let mut stage = Stage::new("");
        stage.overflows(SwitchId(0));
        stage.impair(one, other, how, 3000, 4000);
        stage.finds(Kind::Lost, 0, 3500..=3500, 1);
        assert_eq!(stage.judge().violations.lost, lost, "{one:?} to {other:?}");
    }
}

#[test]
fn a_freeze_or_a_cut_that_all_survive_excuses_no_loss_while_the_switch_has_room() {
    let ingress = Process::Switch(SwitchId(0));
    for frozen in [Some(FREEZE_A), Some(Harm::Frozen(ingress)), None] {
        let mut stage = Stage::new("");
        match frozen {
            Some(harm) => stage.harm(harm, 3000, Some(4000)),
            None => stage.impair(ingress, Process::from(A), CUT, 3000, 4000),
        }
        stage.finds(Kind::Lost, 0, 3500..=3500, 1);
        assert_fails(&stage, "1 packets were lost");
        stage.overflows(SwitchId(0));
        assert_passes(&stage);
    }
}

#[test]
fn a_cut_from_a_former_owner_excuses_no_loss() {
    let mut stage = Stage::rescale();
    stage.overflows(SwitchId(0));
    stage.impair(Process::Switch(SwitchId(0)), Process::from(A), CUT, 1000, 2000);
    stage.finds(Kind::Lost, 0, 1020..=1020, 1);
    assert_passes(&stage);
    stage.finds(Kind::Lost, 0, 1025..=1025, 1);
    assert_fails(&stage, "1 packets were lost");
}

#[test]
fn a_mended_switch_is_excused_only_while_it_may_still_be_full() {
    let switch = SwitchId(0);
    let mut stage = Stage::new("");
    stage.harm(Harm::Frozen(Process::Switch(switch)), 3000, Some(4000));
    stage.finds(Kind::Lost, 0, 3000..=4100, 9);
    assert_fails(&stage, "9 packets were lost");
    stage.overflows(switch);
    assert_passes(&stage);

    stage.harm(Harm::Killed(Process::Switch(switch)), 6000, Some(7000));
    let joined = Event::Joined { identity: Default::default(), incarnation: A.incarnation };
    stage.recording.trace.events.push((ms(7100), NodeId::Switch(switch), joined));
    stage.finds(Kind::Lost, 0, 6000..=7100, 9);
    assert_passes(&stage);
    stage.finds(Kind::Lost, 0, 7101..=7101, 1);
    assert_fails(&stage, "1 packets were lost");
}

#[test]
fn the_refusals_of_a_flood_excuse_no_others() {
    let mut stage = Stage::new("refusals = true");
    stage.finds(Kind::Refused, 0, 3000..=4000, 8);
    let full = ("refused_total".into(), Some("table_full".into()), 100);
    stage.recording.trace.counters.push((NodeId::Worker(A.worker), vec![full]));
    stage.recording.traffic.totals.refused_spoofed = 92;
    assert_passes(&stage);
    stage.recording.traffic.totals.refused_spoofed = 93;
    assert_fails(&stage, "no full table or pool");
}

#[test]
fn the_promised_pause_holds_with_no_max_pause_and_just_after_a_fault() {
    let mut stage = Stage::rescale();
    stage.recording.scenario.expect.max_pause = None;
    stage.harm(FREEZE_A, 500, Some(1000));
    stage.retime(|event| matches!(event, Event::Serving { epoch: Epoch(2), .. }), 1071);
    assert_fails(&stage, "paused for 51 ms");
}

#[test]
fn a_death_excuses_refusals_of_udp_for_one_timeout_and_half_a_second() {
    let mut stage = Stage::new("refusals = true");
    stage.recording.config.timeouts.udp = std::time::Duration::from_secs(2);
    stage.harm(KILL_A, 3000, None);
    stage.inherit(A, B, 5000, 7000);
    stage.finds(Kind::Refused, 0, 7100..=9500, 8);
    assert_passes(&stage);
    stage.finds(Kind::Refused, 0, 9501..=9501, 1);
    assert_fails(&stage, "no full table or pool");
}

/// The router's 30 s and the timeout, each with a tenth, and a lease and a half second to recover.
#[test]
fn a_dead_switch_prolongs_a_quarantine_only_until_the_router_has_left_it_and_a_timeout_more() {
    let refusing_until = |last| {
        let mut stage = Stage::new("refusals = true");
        stage.recording.config.timeouts.udp = Duration::from_secs(2);
        stage.harm(Harm::Killed(Process::Switch(SwitchId(1))), 3000, None);
        stage.harm(KILL_A, 3000, None);
        stage.inherit(A, B, 5000, 7000);
        stage.finds(Kind::Refused, 0, 7100..=last, 8);
        stage
    };
    assert_passes(&refusing_until(40_700));
    assert_fails(&refusing_until(40_701), "no full table or pool");
}

#[test]
fn a_quarantine_runs_from_the_last_refusal_of_a_dead_owners_udp_within_it() {
    let mut stage = Stage::new("refusals = true");
    stage.recording.config.timeouts.udp = std::time::Duration::from_secs(2);
    stage.harm(KILL_A, 3000, None);
    stage.inherit(A, B, 5000, 7000);
    stage.finds(Kind::Reset, 0, 8000..=8000, 1);
    let follow_stray =
        |stage: &mut Stage| stage.recording.traffic.findings.listed.last_mut().unwrap().follows_stray = true;
    stage.finds(Kind::Refused, 0, 7100..=10_500, 8);
    assert_fails(&stage, "no full table or pool");
    follow_stray(&mut stage);
    assert_passes(&stage);
    stage.finds(Kind::Refused, 0, 10_501..=10_501, 1);
    follow_stray(&mut stage);
    assert_fails(&stage, "no full table or pool");
}

#[test]
fn only_a_successor_may_give_a_copy_of_a_syn_another_mapping_than_the_dead_owner_gave() {
    let with = |slot, before, copy| {
        let mut stage = Stage::new("");
        stage.harm(KILL_A, 3000, None);
        stage.inherit(A, B, 5000, 7000);
        stage.finds(Kind::Reopened, slot, copy, 1);
        stage.mapped(before);
        stage
    };
    assert_passes(&with(0, 2900..=4000, 3900..=7100));
    for (slot, before, copy) in [
        // Another slot's owner has died.
        (3, 2900..=4000, 3900..=7100),
        // The owner did it before it died.
        (0, 1000..=2100, 2000..=2200),
        // Both waited for the successor.
        (0, 2900..=7050, 3900..=7100),
        // The owner may have done it before it died, and the runner have read it late.
        (0, 1000..=2100, 2000..=7100),
    ] {
        assert_eq!(assert_fails(&with(slot, before, copy), "remapped").violations.remapped, 1);
    }
}

#[test]
fn a_freeze_excuses_no_copy_of_a_syn_whose_two_mappings_one_owner_may_have_given() {
    let remapped = |before, copy| {
        let mut stage = Stage::new("");
        stage.harm(FREEZE_A, 3000, Some(6000));
        stage.says(A, 2900, Event::Leased { until: ms(4900) });
        stage.inherit(A, B, 5000, 7000);
        stage.finds(Kind::Reopened, 0, copy, 1);
        stage.mapped(before);
        stage.judge().violations.remapped
    };
    assert_eq!(remapped(2900..=6900, 7010..=7100), 0);
    // Both may have waited for the successor.
    assert_eq!(remapped(2990..=7050, 3990..=7100), 1);
}

#[test]
fn a_death_excuses_the_resets_of_its_flows_and_nothing_that_is_wrong() {
    let mut stage = Stage::new("refusals = true");
    stage.harm(KILL_A, 3000, None);
    stage.inherit(A, B, 5000, 7000);
    stage.finds(Kind::Reset, 0, 7100..=7100, 1);
    stage.finds(Kind::Refused, 0, 7100..=9100, 8);
    stage.recording.traffic.opens = [(ms(2000), 1000), (ms(4000), 12), (ms(8000), 20)].into();
    let report = assert_passes(&stage);
    assert_eq!((report.excused.flows, report.refused, report.deaths[0].refused_share), (1, 8, 0.25));
    assert_eq!((report.deaths[0].first_reset_s, report.deaths[0].refused_for_s), (Some(4.1), 2.0));

    for (kind, slot, reason) in [
        (Kind::Reset, 3, "reset though their owner lived"),
        (Kind::Refused, 3, "no full table or pool"),
        (Kind::Remapped, 0, "remapped"),
        (Kind::Duplicated, 0, "duplicated"),
        (Kind::Reordered, 0, "reordered"),
        (Kind::Corrupted, 0, "corrupted"),
        (Kind::PortConflict, 3, "not free"),
    ] {
        let mut stage = stage.clone();
        stage.finds(kind, slot, 7200..=7200, 1);
        assert_fails(&stage, reason);
    }
    let mut of_tcp = stage.clone();
    of_tcp.recording.traffic.findings.listed[1].protocol = crate::check::Protocol::Tcp;
    assert_fails(&of_tcp, "no full table or pool");
    stage.recording.scenario.expect.refusals = false;
    assert_fails(&stage, "none may be");
}

/// How many of a reset of that flow, and a second grant of its port, are violations.
fn counted_against_a_flow(stage: &Stage, mapped: std::ops::RangeInclusive<u64>) -> (u64, u64) {
    let mut stage = stage.clone();
    for (kind, sent) in [(Kind::Reset, 9500..=9500), (Kind::PortConflict, 6900..=9500)] {
        stage.finds(kind, 0, sent, 1);
        stage.mapped(mapped.clone());
    }
    let violations = stage.judge().violations;
    (violations.wrongly_reset, violations.port_conflicts)
}

#[test]
fn a_flow_whose_first_packet_waited_for_the_successor_did_not_die_with_the_owner() {
    let mut stage = Stage::new("");
    stage.harm(KILL_A, 3000, None);
    stage.inherit(A, B, 5000, 7000);
    assert_eq!(counted_against_a_flow(&stage, 2990..=3001), (0, 0));
    for waited in [2990..=7001, 6500..=7001] {
        assert_eq!(counted_against_a_flow(&stage, waited), (1, 1));
    }
}

#[test]
fn a_dead_flows_port_is_free_for_a_packet_that_waited_for_the_successor_and_for_none_that_came_out_before() {
    let mut stage = Stage::new("");
    stage.harm(KILL_A, 3000, None);
    stage.inherit(A, B, 5000, 7000);
    stage.finds(Kind::PortConflict, 0, 6500..=7001, 1);
    assert_passes(&stage);
    stage.finds(Kind::PortConflict, 0, 2990..=3001, 1);
    assert_fails(&stage, "1 flows were given a port that was not free");
}

#[test]
fn a_flow_whose_first_packet_a_frozen_owner_sent_on_waking_died_with_it() {
    let mut stage = Stage::new("");
    stage.harm(FREEZE_A, 3000, Some(9000));
    stage.says(A, 2900, Event::Leased { until: ms(4900) });
    stage.inherit(A, B, 5000, 7000);
    assert_eq!(counted_against_a_flow(&stage, 2990..=9001), (0, 0));
    // A freeze is recorded before its signal is sent, so the owner works on for a moment.
    assert_eq!(counted_against_a_flow(&stage, 3001..=9001), (0, 0));
    for successors in [2990..=7001, 3001..=7001, 3051..=9001, 2000..=9001] {
        assert_eq!(counted_against_a_flow(&stage, successors), (1, 1));
    }
}

#[test]
fn only_what_a_frozen_owner_had_processed_is_set_apart() {
    let mut stage = Stage::new("");
    stage.harm(FREEZE_A, 3000, Some(9000));
    stage.says(A, 2900, Event::Leased { until: ms(4900) });
    stage.inherit(A, B, 5000, 7000);
    stage.finds(Kind::Reordered, 0, 2999..=2999, 1);
    assert_eq!(assert_passes(&stage).excused.sent_on_waking, 1);
    let mut by_two_paths = stage.clone();
    by_two_paths.finds(Kind::Reordered, 1, 2999..=2999, 1);
    assert_fails(&by_two_paths, "1 packets were reordered");
    stage.finds(Kind::Reordered, 0, 3001..=3001, 1);
    assert_fails(&stage, "1 packets were reordered");
}

#[test]
fn holding_more_than_the_buffer_fails() {
    let mut stage = Stage::new("");
    let buffer = stage.recording.config.limits.move_buffer.as_u64();
    stage.counts(A, "peak_held_bytes", buffer);
    stage.counts(B, "peak_held_bytes", buffer);
    assert_passes(&stage);
    stage.counts(B, "peak_held_bytes", buffer + 1);
    assert_fails(&stage, "`move_buffer`");
}

#[test]
fn a_moment_that_never_comes_fails() {
    assert_fails(&Stage::new("[[step]]\nwhen = 'granted'\ndo = 'cancel'"), "never came");
}

#[test]
fn an_operation_must_be_what_was_expected_of_it() {
    let mut stage = Stage::rescale();
    stage.retime(|event| *event == Event::Applied { version: stage::FLIPPED }, 3001);
    assert_fails(&stage, "`rescale_within`");

    let mut stage = Stage::rescale();
    stage.recording.scenario.expect.min_aborted_moves = 1;
    assert_fails(&stage, "`min_aborted_moves`");

    let mut stage = Stage::rescale();
    stage.recording.steps.requests[0].answer = Some(Err("no room".into()));
    assert_fails(&stage, "was rejected: no room");
}

#[test]
fn an_operation_is_not_complete_for_saying_so() {
    let mut stage = Stage::rescale();
    stage.recording.scenario.steps[0].action = crate::scenario::Action::Scale { to: 2 };
    assert_fails(&stage, "3 instances serve, and not 2");

    let mut stage = Stage::rescale();
    stage.recording.trace.flows_in_memory.push((ms(5000), stage::owner(3).worker, 7));
    assert_fails(&stage, "still holds 7 flows");

    // Uneven flows are made up for by even load, or by load that is uneven for one slot alone.
    let mut stage = Stage::rescale();
    stage.recording.steps.requests[0].flows_by_slot[1] *= 3;
    assert_passes(&stage);
    stage.prompt_packets(1, 5000);
    assert_passes(&stage);
    stage.prompt_packets(2, 5000);
    assert_fails(&stage, "times the mean");
}

#[test]
fn an_operation_that_ends_before_a_death_is_noticed_is_judged_by_the_load_before_that() {
    // A has too many flows, so only an even load makes up for that. B's slots are busy either before the step or after the scale.
    let is_uneven = |is_busy_before: bool, killed_at: u64| {
        let mut stage = Stage::rescale();
        stage.recording.steps.requests[0].flows_by_slot[1] *= 3;
        [4, 5].into_iter().for_each(|slot| stage.prompt_packets(slot, 5000));
        for sample in stage.recording.traffic.delays.samples.iter_mut().filter(|_| is_busy_before) {
            sample.scheduled = Span::between(ms(0), ms(999));
        }
        (0..6).for_each(|slot| stage.slow_packet(slot, if is_busy_before { 2000 } else { 500 }, 1));
        stage.harm(KILL_A, killed_at, None);
        stage.log(3000, [Record::Fenced { owner: A }]);
        stage.judge().reasons.iter().any(|reason| reason.contains("times the mean"))
    };
    // It dies before the scale, during it, and after it.
    let verdicts =
        [990, 1045, 1055].map(|killed_at| [true, false].map(|before| is_uneven(before, killed_at)));
    assert_eq!(verdicts, [[true, false], [true, false], [false, true]]);
}

#[test]
fn the_autoscalers_operations_are_judged_like_others_but_may_give_way_to_an_operator() {
    let began = |goal| Record::Began { goal, instances: 3, key: None };
    let own = || Goal::Autoscale { instances: 3, why: "it is busy".into() };
    let mut stage = Stage::rescale();
    stage.recording.steps.requests[0].step = None;
    for (.., event) in &mut stage.recording.trace.events {
        if let Event::Logged { records, index: 1002, .. } = event {
            *records = vec![began(own())];
        }
    }
    assert_passes(&stage);
    let operation = &stage.judge().operations[0];
    assert_eq!((operation.verb, operation.why.as_deref()), ("autoscale", Some("it is busy")));

    let mut late = stage.clone();
    late.retime(|event| matches!(event, Event::Logged { index: 1050, .. }), 3100);
    assert_fails(&late, "the autoscale at 1.000 s settled in 2.100 s");

    let replaced_by = |goal| {
        let mut stage = stage.clone();
        stage.log(1045, [began(goal)]);
        stage
    };
    assert_passes(&replaced_by(Goal::Scale(3)));
    assert_fails(&replaced_by(own()), "was replaced");
}

#[test]
fn slots_stand_in_for_flows_where_an_instance_has_under_a_thousand() {
    let with = |flows_by_slot: [u64; 6]| {
        let mut stage = Stage::rescale();
        stage.recording.traffic.delays.samples.clear();
        stage.recording.steps.requests[0].flows_by_slot = flows_by_slot.into();
        stage
    };
    assert_passes(&with([0, 999, 1000, 0, 1000, 0]));
    assert_fails(&with([0, 1000, 1000, 0, 1000, 0]), "by flows and by load");

    // One slot never leaves A, which so has three of the six, and no more flows than the others.
    for flows_by_slot in [[0, 0, 9, 9, 9, 0], [0; 6]] {
        let mut stage = with(flows_by_slot);
        for (.., event) in &mut stage.recording.trace.events {
            if let Event::Logged { records, .. } = event {
                records.retain(|record| !matches!(record, Record::Flipped { epoch: Epoch(2), .. }));
            }
        }
        assert_fails(&stage, "by slots and by load");
    }
}

#[test]
fn memory_is_taken_at_its_peak_over_the_flows_that_were_live_then() {
    let mut stage = Stage::new("");
    stage.recording.memory = Series(vec![100_000, 150_000]);
    stage.recording.memory.add(&Series(vec![100_000, 150_000, 100_000]));
    stage.recording.traffic.live_flows = Series(vec![1000, 2000, 5000]);
    assert_eq!(stage.judge().cost.instance_bytes_per_flow, 150.0);
}

#[test]
fn what_no_runner_could_feign_fails_a_run_that_the_runner_spoiled() {
    let spoiled = || {
        let mut stage = Stage::rescale();
        stage.recording.traffic.totals.socket_drops = 1;
        stage
    };
    let verdicts = [Kind::Lost, Kind::Duplicated, Kind::Reordered].map(|kind| {
        let mut stage = spoiled();
        stage.finds(kind, 0, 3000..=3000, 1);
        stage.judge().verdict
    });
    assert_eq!(verdicts, [Verdict::Invalid, Verdict::Fail, Verdict::Fail]);

    let mut stage = spoiled();
    stage.says(A, 1025, Event::Resumed { epoch: Epoch(2), why: Abort::Deadline });
    assert_eq!(stage.judge().verdict, Verdict::Fail);
}

#[test]
fn a_run_that_the_runner_spoiled_is_invalid() {
    let mut stage = Stage::new("");
    stage.recording.traffic.totals.offered_packets = 19_600;
    assert_passes(&stage);
    stage.recording.traffic.totals.offered_packets = 19_599;
    assert_eq!(stage.judge().verdict, Verdict::Invalid);

    let mut stage = Stage::new("");
    stage.recording.traffic.totals.socket_drops = 1;
    assert_eq!(stage.judge().verdict, Verdict::Invalid);
}

#[test]
fn each_instance_has_its_part_in_an_operation() {
    let report = Stage::rescale().judge();
    let parties = &report.operations[0].parties;
    assert_eq!(
        parties.iter().map(|it| (it.moves, it.flows)).collect::<Vec<_>>(),
        [(1, 100), (1, 100), (2, 200)]
    );
    assert!(parties.iter().all(|it| (it.planned_s, it.granted_s) == (0.004, 0.010) && it.flipped_s > 0.021));
}
