//! A sample of seeds, and the evidence that passing it means something.

use ferry_sim::traffic::Class;
use ferry_sim::{
    AUTOSCALE_FROM, Branch, Branches, Defect, Detail, FEW_PORTS_FROM, HOUSEKEEPING_FROM, LOPSIDED_FROM,
    ON_CROWDED_HOST, ON_RINGS, OVERLOAD_FROM, Promise, SWITCHES_FROM, Violation, Wider, run, run_sending,
    survey, survey_sending,
};

const SAMPLE: u64 = 6000;

const OF_LOPSIDED: [Branch; 2] = [Branch::StreamOutlivedFlow, Branch::OldTimeoutKept];

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn threads() -> usize {
    cores().min(8)
}

#[test]
fn a_sample_of_seeds_passes_and_reaches_every_rare_branch() {
    let survey = survey(0..SAMPLE, None, threads());
    let failures: Vec<_> = survey.failures.iter().map(|(seed, broken)| format!("{seed}: {broken}")).collect();
    assert!(failures.is_empty(), "{failures:#?}\nreplay one with `cargo run --bin simulate replay SEED`");
    let mut missed = survey.branches.missed();
    missed.retain(|branch| !Branch::OF_SWITCHES.contains(branch) && !OF_LOPSIDED.contains(branch));
    missed.retain(|branch| !Branch::OF_OVERLOAD.contains(branch) && !Branch::OF_RINGS.contains(branch));
    missed.retain(|branch| !Branch::OF_WIDER.contains(branch) && !Branch::OF_RETRIES.contains(branch));
    assert_eq!(missed, [], "\n{}", survey.branches);
}

#[test]
fn a_sample_of_every_kind_of_seed_passes_on_rings() {
    let mut branches = Branches::default();
    for (first, count) in [
        (0, SAMPLE / 3),
        (HOUSEKEEPING_FROM, SAMPLE / 12),
        (OVERLOAD_FROM, SAMPLE / 60),
        (SWITCHES_FROM, SAMPLE / 12),
        (AUTOSCALE_FROM, SAMPLE / 12),
        (LOPSIDED_FROM, SAMPLE / 12),
        (FEW_PORTS_FROM, SAMPLE / 30),
    ] {
        let survey = survey(ON_RINGS + first..ON_RINGS + first + count, None, threads());
        assert_eq!(survey.failures, [].into());
        branches.add(&survey.branches);
    }
    assert!(Branch::OF_RINGS.iter().all(|&branch| branches.runs(branch) > 0), "{branches}");
}

#[test]
fn a_sample_of_seeds_passes_on_a_host_that_has_a_tick() {
    for (first, count) in [
        (0, SAMPLE / 10),
        (OVERLOAD_FROM, SAMPLE / 60),
        (SWITCHES_FROM, SAMPLE / 60),
        (Wider::Tenants.seeds(), SAMPLE / 120),
        (Wider::ManySwitches.seeds(), SAMPLE / 600),
        (Wider::ManySwitches.seeds() + OVERLOAD_FROM, SAMPLE / 600),
    ] {
        let first = first + ON_CROWDED_HOST;
        assert_eq!(survey(first..first + count, None, threads()).failures, [].into());
    }
}

#[test]
fn a_sample_of_seeds_passes_with_new_flows_waiting_for_the_nat_log() {
    for first in
        [0, ON_RINGS + HOUSEKEEPING_FROM, FEW_PORTS_FROM, Wider::Tenants.seeds(), Wider::Queries.seeds()]
    {
        let first = first + ferry_sim::Setup::WITH_NAT_LOG;
        assert_eq!(survey(first..first + SAMPLE / 30, None, threads()).failures, [].into());
    }
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    for seed in lines.flat_map(str::split_whitespace) {
        assert_eq!(run(seed.parse().unwrap(), None, Detail::Nothing).verdict, Ok(()), "seed {seed}");
    }
}

/// Each has broken the bound on time: see journal/bugs/stall-sheds.md.
#[test]
fn seeds_whose_faults_leave_a_long_backlog_pass() {
    for seed in [1910004360, ON_RINGS + 1920000092, 1910001291, 1910001689, 1955000179] {
        assert_eq!(run(seed, None, Detail::Nothing).verdict, Ok(()), "seed {seed}");
    }
}

fn assert_breaks_only(violation: &Violation, promise: Promise) {
    assert_eq!(violation.promise, promise, "{violation}");
    assert!(!violation.what.contains("; also "), "{violation}");
}

#[test]
fn the_seed_in_which_a_source_leaves_before_its_barrier_ping_is_answered_passes() {
    assert_eq!(run(8700014451, None, Detail::Nothing).verdict, Ok(()));
}

/// It once showed journal/bugs/unheard-leave.md, which now has a race.
#[test]
fn the_seed_in_which_a_source_leaves_before_the_end_of_its_wait_is_heard_passes() {
    assert_eq!(run(ON_RINGS + 8700085187, None, Detail::Nothing).verdict, Ok(()));
}

#[test]
fn a_seed_replays_exactly_whatever_is_written_down() {
    for seed in 0..10 {
        let [first, second, silent] =
            [Detail::Packets, Detail::Packets, Detail::Nothing].map(|detail| run(seed, None, detail));
        assert!(first.transcript.lines.len() > 1000 && first.transcript == second.transcript, "seed {seed}");
        assert_eq!((first.steps, first.simulated), (silent.steps, silent.simulated), "seed {seed}");
    }
}

#[test]
fn each_planted_defect_breaks_the_promise_that_it_should() {
    for (defect, promise) in [
        (Defect::ForgetState, Promise::NotRefused),
        (Defect::ForgetState, Promise::Stable),
        (Defect::ForgetState, Promise::UniquePorts),
        (Defect::SlowClocks, Promise::OneOwner),
        (Defect::NoComparison, Promise::Log),
        (Defect::NoComparison, Promise::Steps),
        (Defect::BarrierPingsOvertake, Promise::InOrder),
        (Defect::LateTimers, Promise::BoundedPause),
        (Defect::LoseEgress, Promise::NothingLost),
        (Defect::DoubleEgress, Promise::Once),
        (Defect::SharedHistory, Promise::OneOwner),
        (Defect::InitAsNew, Promise::Stable),
        (Defect::OneSuspectAtATime, Promise::Available),
    ] {
        let caught = |batch: u64| {
            let survey = survey(batch * 100..(batch + 1) * 100, Some(defect), threads());
            survey.failures.values().any(|violation| violation.promise == promise)
        };
        assert!((0..SAMPLE / 100).any(caught), "{defect:?} never broke {promise:?}");
    }
}

#[test]
fn a_sample_of_seeds_with_housekeeping_passes() {
    assert_eq!(
        survey(HOUSEKEEPING_FROM..HOUSEKEEPING_FROM + SAMPLE / 2, None, threads()).failures,
        [].into()
    );
}

#[test]
fn a_sample_of_seeds_in_which_switches_come_and_go_passes() {
    let survey = survey(SWITCHES_FROM..SWITCHES_FROM + SAMPLE / 6, None, threads());
    assert_eq!(survey.failures, [].into());
    assert!(
        Branch::OF_SWITCHES.iter().all(|&branch| survey.branches.runs(branch) > 0),
        "{}",
        survey.branches
    );
}

#[test]
fn a_sample_of_seeds_with_few_ports_passes() {
    assert_eq!(survey(FEW_PORTS_FROM..FEW_PORTS_FROM + 500, None, threads()).failures, [].into());
}

#[test]
fn a_sample_of_seeds_with_the_autoscaler_passes_and_sets_it_to_work() {
    assert_eq!(survey(AUTOSCALE_FROM..AUTOSCALE_FROM + SAMPLE / 6, None, threads()).failures, [].into());
    let acts =
        |&seed: &u64| run(seed, None, Detail::Steps).transcript.to_string().contains("began Autoscale");
    assert!((AUTOSCALE_FROM..AUTOSCALE_FROM + 40).filter(acts).count() >= 10);
}

#[test]
fn a_sample_of_seeds_with_lopsided_traffic_passes_and_has_streams() {
    let survey = survey(LOPSIDED_FROM..LOPSIDED_FROM + SAMPLE / 3, None, threads());
    assert_eq!(survey.failures, [].into());
    assert!(OF_LOPSIDED.iter().all(|&branch| survey.branches.runs(branch) > 0), "{}", survey.branches);
}

#[test]
fn clients_that_try_again_while_owners_keep_dying_are_let_in_and_never_remapped_untold() {
    for (others, count) in [
        (0, 500),
        (LOPSIDED_FROM, 200),
        (FEW_PORTS_FROM, 50),
        (HOUSEKEEPING_FROM + ON_RINGS, 100),
        (Wider::Tenants.seeds() + Wider::Queries.seeds(), 100),
        (Wider::Tenants.seeds() + ferry_sim::FOLDED + LOPSIDED_FROM, 100),
        (Wider::SilentSwitches.seeds() + LOPSIDED_FROM, 100),
    ] {
        let first = ferry_sim::RETRIES + others;
        let survey = survey(first..first + count, None, threads());
        assert_eq!(survey.failures, [].into());
        assert!(Branch::OF_RETRIES.iter().all(|&it| survey.branches.runs(it) > 0), "{}", survey.branches);
    }
}

#[test]
fn a_sample_of_seeds_that_overload_workers_passes() {
    let survey = survey(OVERLOAD_FROM..OVERLOAD_FROM + SAMPLE / 60, None, threads());
    assert_eq!(survey.failures, [].into());
    assert!(
        Branch::OF_OVERLOAD.iter().all(|&branch| survey.branches.runs(branch) > 0),
        "{}",
        survey.branches
    );
}

/// By far the longest of these tests, so it may use every core.
#[test]
fn every_overloads_queue_is_short() {
    let failures = [OVERLOAD_FROM, ON_RINGS + OVERLOAD_FROM]
        .map(|first| survey(first..first + SAMPLE / 6, None, cores()).failures);
    assert_eq!(failures, [[].into(), [].into()]);
}

#[test]
fn the_seed_in_which_a_switch_sheds_by_old_counts_passes() {
    if let Err(violation) = run(ON_RINGS + 1942000063, None, Detail::Nothing).verdict {
        assert_breaks_only(&violation, Promise::FairShedding);
        panic!("{violation}");
    }
}

/// Only the kinds that thousands of seeds have passed. The others meet open bugs, which journal/decisions/simulator.md lists.
#[test]
fn a_sample_of_wider_seeds_passes() {
    use Wider::{Queries, ReusedPorts, TimedSuccessors};
    let mut branches = Branches::default();
    for (kinds, count) in [(&[Queries, ReusedPorts][..], 100), (&[TimedSuccessors], 50)] {
        let first = kinds.iter().map(|kind| kind.seeds()).sum();
        let survey = survey(first..first + count, None, threads());
        assert_eq!(survey.failures, [].into());
        branches.add(&survey.branches);
    }
    assert!(branches.runs(Branch::ConnectionReopened) > 0, "{branches}");
}

#[test]
fn ipv6_flows_keep_every_promise() {
    let kind = Wider::Ipv6.seeds();
    for first in [kind + LOPSIDED_FROM, kind + Wider::Tenants.seeds() + Wider::ReusedPorts.seeds()] {
        assert_eq!(survey(first..first + 150, None, threads()).failures, [].into());
    }
}

#[test]
fn no_packet_crosses_between_tenants_that_have_the_same_addresses() {
    let kind = Wider::Tenants.seeds();
    for first in [kind, kind + Wider::Queries.seeds() + Wider::ReusedPorts.seeds()] {
        assert_eq!(survey(first..first + 200, None, threads()).failures, [].into());
    }
}

#[test]
fn a_tenant_that_is_folded_onto_a_few_slots_keeps_every_promise() {
    let kind = Wider::Tenants.seeds() + ferry_sim::FOLDED;
    for others in [
        0,
        HOUSEKEEPING_FROM + ON_RINGS,
        FEW_PORTS_FROM,
        Wider::Queries.seeds() + Wider::ReusedPorts.seeds(),
        Wider::Ipv6.seeds() + LOPSIDED_FROM,
    ] {
        assert_eq!(survey(kind + others..kind + others + 100, None, threads()).failures, [].into());
    }
}

#[test]
fn a_sample_of_seeds_in_which_a_switch_outlasts_the_routers_hold_time_passes() {
    let (kind, mut branches) = (Wider::SilentSwitches.seeds(), Branches::default());
    for first in [kind, kind + Wider::Queries.seeds() + FEW_PORTS_FROM] {
        let survey = survey(first..first + 150, None, threads());
        assert_eq!(survey.failures, [].into());
        branches.add(&survey.branches);
    }
    assert!(branches.runs(Branch::LatePacketRefused) > 0, "{branches}");
}

#[test]
fn no_flow_is_remapped_untold_for_the_packets_that_an_outage_has_lost() {
    for (others, count) in [(0, 150), (Wider::Queries.seeds() + LOPSIDED_FROM, 50), (FEW_PORTS_FROM, 20)] {
        let first = ferry_sim::OUTAGES + others;
        assert_eq!(survey_sending(Class::Query, first..first + count, None, threads()).failures, [].into());
    }
}

/// A switch gives up and is unlisted. Its packets of sixteen seconds ago still wait at a worker, whose flows then end.
#[test]
fn the_seed_in_which_packets_outlive_their_switch_remaps_no_flow() {
    if let Err(violation) = run(2790000009316400965, None, Detail::Nothing).verdict {
        panic!("{violation}");
    }
}

/// It once showed journal/bugs/stopped-switch-routed.md.
#[test]
fn the_seed_in_which_the_router_sends_a_stream_to_a_stopped_switch_gives_its_port_to_no_other_tenant() {
    if let Err(violation) = run(10275000003080006572, None, Detail::Nothing).verdict {
        panic!("{violation}");
    }
}

/// In most samples above, what goes to port 53 is not DNS.
#[test]
fn samples_with_reused_ports_and_with_silent_switches_pass_with_real_lookups_too() {
    for (others, count) in [
        (Wider::ReusedPorts.seeds(), 100),
        (Wider::ReusedPorts.seeds() + Wider::Tenants.seeds(), 200),
        (Wider::SilentSwitches.seeds() + FEW_PORTS_FROM, 150),
    ] {
        let first = Wider::Queries.seeds() + others;
        assert_eq!(survey_sending(Class::Query, first..first + count, None, threads()).failures, [].into());
    }
}

#[test]
fn the_seed_in_which_a_socket_makes_real_lookups_across_a_failover_passes() {
    if let Err(violation) = run_sending(Class::Query, 10300000000000000063, None, Detail::Nothing).verdict {
        assert_breaks_only(&violation, Promise::Stable);
        let parts = [
            "source: 203.0.113.1:8943, destination: 198.18.255.255:53 }",
            "is_dns: true } was bound to 203.0.113.1:40948",
        ];
        assert!(parts.iter().all(|part| violation.what.contains(part)), "{violation}");
        panic!("a DNS socket was remapped: {violation}");
    }
}

/// It once showed journal/bugs/dns-socket-remapped.md.
#[test]
fn the_seed_in_which_real_lookups_were_once_remapped_passes() {
    assert_eq!(run_sending(Class::Query, 10300000000000000184, None, Detail::Nothing).verdict, Ok(()));
}
