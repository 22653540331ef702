//! What follows from a packet's being known to one switch alone, until a worker has it.

mod fragments;
mod isolation;

use ferry_protocol::Switch;
use ferry_wire::NodeId;
use ferry_wire::log::Record;

use crate::bottleneck::Bench;
use crate::tier::*;

fn idle_tier() -> Bench {
    Bench::new(3, 1500, 1000, 1500 << 10)
}

// Known issue: journal/bugs/order-across-switches.md
#[test]
#[should_panic(expected = "overtaken by way of another switch")]
fn a_flow_that_changes_switches_keeps_its_order() {
    let mut bench = idle_tier();
    bench.run(ms(7), 0, true);
    bench.offer_at(0, 0, 100);
    // The first switch waits for a core.
    bench.switches[0].1 = bench.tier.now + ms(5);
    bench.run(ms(2), 0, true);
    bench.offer_at(1, 0, 200);
    bench.run(ms(100), 0, true);
    assert_eq!(bench.left.len(), 2);
    assert_eq!(bench.left, [100, 200], "overtaken by way of another switch");
}

// Known issue: journal/bugs/dead-switch.md
#[test]
#[should_panic(expected = "died with its switch")]
fn a_packet_outlives_the_switch_that_accepted_it() {
    let mut bench = idle_tier();
    bench.offer_at(0, 0, 100);
    assert_eq!(counter(&bench.switches[0].0, "packets_total"), 1);
    bench.switches[0].0 = Switch::new(SWITCHES[0], applicant(1), 1);
    bench.tier.log(Record::Joined { node: NodeId::Switch(SWITCHES[0]), applicant: applicant(1) });
    bench.tier.order(&mut bench.switches[0].0, bench.tier.table());
    bench.tier.order(&mut bench.worker, bench.tier.table());
    bench.run(ms(1000), 0, true);
    bench.offer_at(0, 0, 200);
    bench.run(ms(1000), 0, true);
    assert_eq!(bench.left.last(), Some(&200));
    assert_eq!(bench.left, [100, 200], "died with its switch");
}

#[test]
fn a_switch_that_meets_a_format_which_it_lacks_says_so_and_exits() {
    use ferry_wire::event::Event;
    use ferry_wire::message::Order;
    use ferry_wire::table::Change;

    let (tier, mut switch) = (Tier::new(""), Switch::new(SWITCHES[0], applicant(0), 1));
    tier.order(&mut switch, tier.table());
    let changes = vec![(Change::Finalized { format: ferry_wire::VERSION + 1 }, 0)];
    let out = tier.order(&mut switch, Order::Changes { after: tier.cluster.table.version, changes });
    let says_why = |it: &Event| matches!(it, Event::Refused { reason } if reason.contains("newer build"));
    assert!(out.events.iter().any(|(_, event)| says_why(event)));
}
