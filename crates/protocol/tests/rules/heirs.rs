//! When an heir translates queries again, after its slot's earlier deaths.

use std::time::Duration;

use ferry_flows::{Context, Policy, Verdict};
use ferry_wire::log::{Predecessor, Record};
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::table::PORT_ORDERS;
use ferry_wire::{Epoch, NodeId, Side};

use crate::tier::*;
use crate::workers::*;

/// Whether B would pass a query in 10 s, once its quarantine is over. It has seen C inherit the slot so many
/// times, and has itself inherited it a while later.
fn soon_takes_queries(deaths_before: u32, pause: Duration) -> bool {
    let mut workers = Workers::new("");
    for epoch in 2..2 + deaths_before {
        workers.tier.inherit(C, Epoch(epoch), &[SLOT]);
        workers.send_table(B);
    }
    workers.tier.now = workers.tier.now + pause;
    workers.tier.inherit(B, Epoch(1000), &[SLOT]);
    workers.send_table(B);
    workers.renew(B);

    let (now, policy) = (workers.tier.now, Policy::of(&workers.tier.ledger.table));
    let mut slot = workers.machine(B).serving(now, SLOT).unwrap().clone();
    let [source, destination] = ["10.0.0.1:1000", "192.0.2.1:53"].map(|end| end.parse().unwrap());
    let mut query = Packet { source, destination, transport: Transport::Udp, payload: &[] }.to_vec();
    let lookup = policy.classify(Side::Tenants, &query).unwrap();
    let mut cx = Context::new(policy, [0; 32]);
    cx.now = now + ms(10_000);
    slot.process(&lookup, &mut query, &mut cx) == Verdict::Forward(Side::Outside)
}

#[test]
fn the_fourth_heir_within_a_hold_down_refuses_queries() {
    assert_eq!([0, 2, 3].map(|deaths| soon_takes_queries(deaths, ms(0))), [true, true, false]);
}

#[test]
fn deaths_that_are_older_than_a_hold_down_cost_no_query() {
    assert!([3, 9, 300].into_iter().all(|deaths| soon_takes_queries(deaths, ms(120_000))));
}

#[test]
fn the_first_owner_after_a_restore_takes_every_order_of_ports_to_be_in_use() {
    let mut tier = Tier::new("");
    tier.ledger = tier.ledger.restore(2, &Predecessor::default(), 0);
    tier.log(Record::Joined { node: NodeId::Worker(B), applicant: applicant(1) });
    tier.inherit(B, Epoch(9), &[SLOT]);
    assert!(tier.ledger.table.deaths[SLOT.index()] > PORT_ORDERS);
}
