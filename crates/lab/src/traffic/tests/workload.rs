//! The endpoints do what a scenario asks, and a sound tier passes.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::Duration;

use ferry_wire::{SlotId, SwitchId, Time};

use super::bench::{Bench, sound};
use super::{found, kinds};
use crate::check::Kind::*;
use crate::check::{Finding, Protocol, Service};
use crate::scenario::{Edge, Elephants, Ramp};
use crate::traffic::{Command, addresses};

#[track_caller]
fn assert_near(value: u64, wanted: u64, percent: u64) {
    assert!(value.abs_diff(wanted) * 100 <= wanted * percent, "{value} is not within {percent}% of {wanted}");
}

/// How many packets each flow has had, from the busiest down.
fn busiest(bench: &Bench) -> Vec<(u64, std::net::SocketAddrV4)> {
    let mut flows: Vec<_> = bench.tier.flows.iter().map(|(&client, flow)| (flow.packets, client)).collect();
    flows.sort_by(|one, other| other.cmp(one));
    flows
}

#[test]
fn a_sound_tier_passes_and_gets_what_was_asked() {
    for edge in [Edge::Vxlan, Edge::Bundled] {
        let mut bench = Bench::new(|scenario| {
            (scenario.traffic.edge, scenario.traffic.flow_zipf) = (edge, 0.6);
            scenario.traffic.elephants = Elephants { count: 3, pps_each: 1000 };
            // Short enough that ports and clients' tuples come round again.
            scenario.tier.udp_timeout = Duration::from_millis(400);
        })
        .start();
        bench.run_ms(4000);
        busiest(&bench)[..3].iter().for_each(|&(packets, _)| assert_near(packets, 4000, 5));
        let outcome = bench.finish();
        assert_eq!(found(&outcome), [], "{:?}", outcome.findings.examples);
        let totals = outcome.totals;
        assert_near(totals.asked_packets, 52_000, 1);
        assert_near(totals.offered_packets, 52_000, 1);
        assert_near(totals.delivered_packets, 52_000, 1);
        assert_near(totals.offered_opens, 1200, 1);
        assert_eq!(totals.flows_at_start, 1000);
        assert_near(totals.flows_at_end, 1000, 1);
        assert_near(outcome.delays.samples.iter().map(|sample| sample.count).sum(), 52_000, 1);
        assert_eq!(outcome.delays.over_time().len(), 200);
    }
}

#[test]
fn packets_fall_on_flows_by_the_asked_skew_before_and_after_a_ramp() {
    let mut bench = Bench::new(|scenario| {
        let traffic = &mut scenario.traffic;
        // With no flow ending, each keeps its rank, and the tier's counts show the law.
        (traffic.pps, traffic.new_per_second, traffic.flow_zipf) = (400_000, 0, 1.0);
    })
    .start();
    for (skew, next_skew) in [(1.0, 0.6), (0.6, 0.6)] {
        bench.tier.flows.values_mut().for_each(|flow| flow.packets = 0);
        bench.run_ms(1000);
        let (flows, weight) = (busiest(&bench), |rank: usize| (rank as f64 + 1.0).powf(-skew));
        for ranks in [0..1, 1..2, 2..3, 3..10, 10..100, 100..1000] {
            let share = ranks.clone().map(weight).sum::<f64>() / (0..1000).map(weight).sum::<f64>();
            assert_near(
                flows[ranks].iter().map(|&(packets, _)| packets).sum(),
                (400_000.0 * share) as u64,
                4,
            );
        }
        bench.command(Command::Ramp(Ramp { flow_zipf: Some(next_skew), ..Ramp::default() }));
        bench.run_ms(100);
    }
}

#[test]
fn the_mix_of_flows_is_as_asked_and_the_fill_ends_none() {
    let bench = Bench::new(|scenario| {
        let traffic = &mut scenario.traffic;
        (traffic.flows, traffic.nat_share, traffic.udp_share) = (5000, 0.3, 0.2);
    })
    .start();
    let tuples = || bench.tier.flows.values().map(|flow| flow.tuple);
    assert_eq!(tuples().count(), 5000);
    assert_near(tuples().filter(|tuple| tuple.service == Service::Nat).count() as u64, 1500, 8);
    assert_near(tuples().filter(|tuple| tuple.protocol == Protocol::Udp).count() as u64, 1000, 8);
    assert_eq!(tuples().map(|tuple| *tuple.client.ip()).collect::<HashSet<_>>().len(), 100);
    for slot in (0..16).map(SlotId) {
        assert_near(bench.tier.flows.values().filter(|flow| flow.slot == slot).count() as u64, 312, 20);
    }
}

#[test]
fn lifetimes_have_a_heavy_tail() {
    let mut bench = Bench::new(|scenario| scenario.traffic.new_per_second = 1000).start();
    let start = bench.now;
    bench.run_ms(3000);
    // After three mean lifetimes, a memoryless population would have kept 5% of its first flows.
    let veterans =
        bench.tier.flows.values().filter(|flow| flow.opened <= start && flow.expires == Time::NEVER);
    assert!(veterans.count() > 250);
}

#[test]
fn idle_flows_are_silent_until_the_sweep() {
    let mut bench = Bench::new(|scenario| {
        let traffic = &mut scenario.traffic;
        (traffic.idle_share, traffic.flow_zipf, traffic.udp_share, traffic.new_per_second) =
            (0.4, 0.0, 0.0, 0);
    })
    .start();
    bench.run_ms(1500);
    assert_eq!(busiest(&bench).iter().filter(|&&(packets, _)| packets == 3).count(), 400);
    let swept = Rc::new(RefCell::new(HashSet::new()));
    bench.defect = Box::new({
        let swept = swept.clone();
        move |transit| {
            swept.borrow_mut().insert(transit.input.ends());
            sound(transit)
        }
    });
    bench.finish();
    assert_eq!(swept.borrow().len(), 2000);
}

#[test]
fn a_one_sided_flow_stays_in_its_window_even_while_a_switch_is_frozen() {
    let mut bench = Bench::new(|scenario| {
        let traffic = &mut scenario.traffic;
        (traffic.flows, traffic.new_per_second, traffic.udp_share, traffic.reply_share) = (2, 0, 0.0, 0.0);
        (traffic.sizes, traffic.pps) = (vec![(9000, 1)], 20_000);
    })
    .start();
    for frozen in [None, Some(0), Some(1), Some(2), None] {
        bench.frozen = frozen.into_iter().map(SwitchId).collect();
        bench.run_ms(700);
    }
    let outcome = bench.finish();
    assert_eq!(found(&outcome), []);
    assert_near(outcome.totals.offered_packets, 70_000, 1);
}

#[test]
fn packets_held_for_seconds_are_slow_and_not_lost() {
    let mut bench = Bench::new(|scenario| scenario.traffic.same_switch_both_ways = true).start();
    bench.frozen = vec![SwitchId(1)];
    bench.run_ms(2500);
    bench.frozen.clear();
    bench.run_ms(100);
    let outcome = bench.finish();
    assert_eq!(found(&outcome), [], "{:?}", outcome.findings.examples);
    let slow = || outcome.delays.samples.iter().filter(|sample| sample.delay > Duration::from_millis(10));
    assert!(slow().all(|sample| sample.switch == Some(SwitchId(1))));
    assert_near(slow().map(|sample| sample.delay.as_millis() as u64).max().unwrap(), 2500, 1);
}

#[test]
fn a_flow_that_times_out_behind_a_frozen_switch_is_not_held_against_the_tier() {
    let mut bench = Bench::new(|scenario| {
        (scenario.traffic.udp_share, scenario.traffic.nat_share, scenario.traffic.servers) = (1.0, 0.5, 1);
        scenario.tier.udp_timeout = Duration::from_millis(400);
    })
    .start();
    bench.frozen = vec![SwitchId(1)];
    bench.run_ms(1000);
    bench.frozen.clear();
    bench.run_ms(500);
    let findings = bench.finish().findings;
    let excusable = |finding: &Finding| (finding.kind, finding.switch) == (Lost, SwitchId(1));
    assert!(findings.listed.iter().all(excusable) && findings.unlisted.is_empty(), "{:?}", findings.examples);
}

#[test]
fn flows_that_die_with_their_owner_are_reset_once_and_replaced() {
    let mut bench = Bench::new(|scenario| scenario.traffic.new_per_second = 0).start();
    bench.run_ms(100);
    let death = bench.now;
    bench.tier.flows.clear();
    bench.tier.wary = true;
    bench.run_ms(3000);
    let outcome = bench.finish();
    assert_eq!(kinds(&outcome), [Reset, Refused]);
    let resets = outcome.findings.listed.iter().filter(|finding| finding.kind == Reset);
    assert_eq!(resets.filter(|reset| reset.mapped.last < death && death < reset.sent.first).count(), 1000);
    assert_near(outcome.totals.offered_packets, 31_000, 1);
    assert!(outcome.totals.flows_at_end > 450);
}

#[test]
fn a_full_table_ends_the_fill_and_loses_nothing() {
    let mut bench = Bench::new(|_| {});
    bench.tier.max_flows = 700;
    let mut bench = bench.start();
    bench.run_ms(500);
    let outcome = bench.finish();
    assert_eq!((kinds(&outcome), outcome.totals.flows_at_start), (vec![Refused], 700));
    assert_eq!(outcome.totals.refused_packets, outcome.findings.count(Refused));
}

#[test]
fn ramps_and_floods_add_what_they_say() {
    let mut bench = Bench::new(|_| {}).start();
    let over = Duration::from_secs(1);
    let (pps, flows, flow_zipf) = (Some(30_000), Some(3000), Some(0.2));
    bench.command(Command::Ramp(Ramp { pps, flows, flow_zipf, new_per_second: None, over }));
    bench.command(Command::SynFlood { pps: 4000, lasts: over / 2 });
    bench.run_ms(1100);
    assert_near(bench.shards.iter().flat_map(|shard| shard.open_by_slot()).sum(), 3000, 1);
    bench.command(Command::Ramp(Ramp { flows: Some(500), ..Ramp::default() }));
    bench.run_ms(400);
    let outcome = bench.finish();
    assert_eq!(found(&outcome), []);
    assert_near(outcome.totals.offered_packets, 20_000 + 15_000 + 2000, 2);
    assert_near(outcome.totals.flows_at_end, 500, 2);
}

#[test]
fn shifting_makes_other_flows_hot() {
    let mut bench = Bench::new(|scenario| scenario.traffic.new_per_second = 0).start();
    bench.run_ms(200);
    let before = busiest(&bench)[0].1;
    bench.command(Command::ShiftHotFlows);
    bench.run_ms(500);
    assert_ne!(busiest(&bench)[0].1, before);
}

#[test]
fn rerouting_moves_its_share_of_flows_to_other_switches() {
    let mut bench =
        Bench::new(|scenario| (scenario.traffic.new_per_second, scenario.traffic.flow_zipf) = (0, 0.0));
    let switches = Rc::new(RefCell::new(HashMap::<_, HashSet<_>>::new()));
    bench.defect = Box::new({
        let switches = switches.clone();
        move |transit| {
            switches.borrow_mut().entry(transit.input.ends()).or_default().insert(transit.switch);
            sound(transit)
        }
    });
    let mut bench = bench.start();
    bench.run_ms(1500);
    assert!(switches.borrow().values().all(|used| used.len() == 1));
    bench.command(Command::Reroute { share: 0.3 });
    bench.finish();
    assert_near(switches.borrow().values().filter(|used| used.len() == 2).count() as u64, 600, 12);
}

#[test]
fn a_backend_is_accepted_once_the_endpoints_have_been_told_of_it() {
    let mut bench = Bench::new(|_| {}).start();
    bench.tier.config.vips[0].backends = vec![addresses::backend(0, 9)];
    bench.command(Command::Reconfigure(Box::new(bench.tier.config.clone())));
    bench.run_ms(200);
    assert!(
        bench
            .tier
            .flows
            .values()
            .any(|flow| flow.mapping == addresses::ipv4(addresses::backend(0, 9).address))
    );
    assert_eq!(found(&bench.finish()), []);
}
