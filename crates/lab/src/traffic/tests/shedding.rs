//! Only the very packets that a switch names are taken for shed, and they hide nothing else.

use super::bench::{Bench, Transit, sound};
use super::fake_tier::Parts;
use super::{found, kinds};
use crate::check::Kind::*;
use crate::traffic::Outcome;

const SHED: (bool, bool) = (true, true);
const PASSED: (bool, bool) = (false, false);

fn bench(shedding: bool) -> Bench {
    Bench::new(|scenario| scenario.expect.shedding = shedding).start()
}

/// Each fate is that of one packet, and whether it is named and whether it is shed.
fn run(mut bench: Bench, fates: Vec<(bool, bool)>) -> Outcome {
    let mut fates = fates.into_iter();
    bench.sheds = Box::new(move |_| fates.next().unwrap_or(PASSED));
    bench.run_ms(1500);
    bench.finish()
}

#[test]
fn shed_packets_are_counted_and_their_connections_go_on() {
    let outcome = run(bench(true), [SHED, PASSED].repeat(1000));
    assert_eq!((found(&outcome), outcome.totals.shed_packets), (vec![], 1000));
    assert_eq!(outcome.shed.iter().map(|shed| shed.packets).sum::<u32>(), 1000);
    assert!(outcome.totals.flows_at_end > outcome.totals.flows_at_start * 99 / 100);
}

#[test]
fn a_shed_packet_is_lost_unless_the_scenario_allows_it() {
    let outcome = run(bench(false), vec![SHED]);
    assert_eq!((found(&outcome), outcome.totals.shed_packets), (vec![(Lost, 1)], 1));
}

#[test]
fn a_packet_that_no_switch_names_is_lost_among_those_that_are_shed() {
    assert_eq!(found(&run(bench(true), vec![SHED, (false, true), SHED])), [(Lost, 1)]);
}

#[test]
fn a_packet_that_is_named_and_comes_out_is_a_duplicate() {
    assert_eq!(found(&run(bench(true), vec![(true, false)])), [(Duplicated, 1)]);
}

#[test]
fn the_sweep_may_shed_nothing() {
    let mut bench = bench(true);
    let mut fates = [SHED].into_iter();
    bench.sheds = Box::new(move |_| fates.next().unwrap_or(PASSED));
    assert_eq!(found(&bench.finish()), [(Lost, 1)]);
}

#[test]
fn a_shed_packet_between_two_others_does_not_hide_that_they_changed_places() {
    let mut bench = Bench::new(|scenario| {
        scenario.expect.shedding = true;
        (scenario.traffic.reply_share, scenario.traffic.sizes) = (0.0, vec![(577, 1)]);
    })
    .start();
    // The first of a flow's packets is held for order, the second is shed, and the third goes ahead of the first.
    let first = std::rc::Rc::new(std::cell::Cell::new(None));
    let (flow, mut kept, mut has_shed) = (first.clone(), None::<Parts>, false);
    bench.sheds = Box::new(move |packet| {
        if flow.get() == Some(packet.ends()) && !std::mem::replace(&mut has_shed, true) {
            SHED
        } else {
            PASSED
        }
    });
    let mut seen = std::collections::BTreeMap::new();
    bench.defect = Box::new(move |transit: Transit| {
        let (ends, count) = (transit.input.ends(), seen.entry(transit.input.ends()).or_insert(0));
        *count += 1;
        if first.get().is_none() && *count == 5 {
            first.set(Some(ends));
            kept = Some(transit.output);
            return Vec::new();
        }
        let late = kept.take_if(|_| first.get() == Some(ends));
        sound(transit).into_iter().chain(late).collect()
    });
    bench.run_ms(300);
    assert_eq!(kinds(&bench.finish()), [Reordered]);
}
