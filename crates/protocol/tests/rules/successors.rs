//! When a successor translates queries again, after its slot's earlier deaths and its last owner's lost packets.

use std::time::Duration;

use ferry_flows::{Context, Policy, Verdict};
use ferry_protocol::Machine;
use ferry_wire::datagram::{Header, Label, Strain};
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
    inherits_and_soon_takes_queries(workers)
}

fn inherits_and_soon_takes_queries(mut workers: Workers) -> bool {
    workers.tier.inherit(B, Epoch(1000), &[SLOT]);
    workers.send_table(B);
    workers.renew(B);

    let (now, policy) = (workers.tier.now, Policy::of(&workers.tier.cluster.table));
    let mut slot = workers.machine(B).serving(now, SLOT).unwrap().clone();
    let [source, destination] = ["10.0.0.1:1000", "192.0.2.1:53"].map(|end| end.parse().unwrap());
    let mut query = Packet {
        source,
        destination,
        transport: Transport::Udp,
        payload: &[0, 1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1],
    }
    .to_vec();
    let lookup = policy.classify(Side::Tenants, &query).unwrap();
    let mut cx = Context::new(policy, [0; 32]);
    cx.now = now + ms(10_000);
    slot.process(&lookup, &mut query, &mut cx) == Verdict::Forward(Side::Outside)
}

#[test]
fn the_fourth_successor_within_a_hold_down_refuses_queries() {
    assert_eq!([0, 2, 3].map(|deaths| soon_takes_queries(deaths, ms(0))), [true, true, false]);
}

#[test]
fn deaths_that_are_older_than_a_hold_down_cost_no_query() {
    assert!([3, 9, 300].into_iter().all(|deaths| soon_takes_queries(deaths, ms(120_000))));
}

/// B first hears of three deaths just before the fourth.
#[test]
fn nor_do_they_if_the_successor_has_only_just_heard_of_them() {
    for (aged, takes_queries) in [(3, false), (4, true)] {
        let mut workers = Workers::new("");
        (2..5).for_each(|epoch| workers.tier.inherit(C, Epoch(epoch), &[SLOT]));
        workers.tier.log(Record::Aged(Epoch(aged)));
        workers.send_table(B);
        assert_eq!(inherits_and_soon_takes_queries(workers), takes_queries);
    }
}

#[test]
fn the_first_owner_after_a_restore_takes_every_order_of_ports_to_be_in_use() {
    let mut tier = Tier::new("");
    tier.cluster = tier.cluster.restore(2, &Predecessor::default(), 0);
    tier.log(Record::Joined { node: NodeId::Worker(B), applicant: applicant(1) });
    tier.inherit(B, Epoch(9), &[SLOT]);
    assert!(tier.cluster.table.deaths[SLOT.index()] > PORT_ORDERS);
}

/// A stamp is the start of a tick of 134 ms, so the packet seems to have come up to that much sooner than it did.
#[test]
fn a_quarantine_lasts_a_whole_timeout_from_a_lost_packet_wherever_in_a_tick_that_came() {
    for after in (500..640).step_by(20).map(ms) {
        let mut workers = Workers::new("");
        let left = |workers: &mut Workers| {
            let now = workers.tier.now;
            workers.machine(B).serving(now, SLOT).unwrap().quarantine_runs_out(now).unwrap() - now
        };
        workers.tier.inherit(B, Epoch(9), &[SLOT]);
        workers.send_table(B);
        let timeout = left(&mut workers);
        workers.wait(after);

        let (origin, now, from) = (workers.origin(), workers.tier.now, workers.tier.owner(C).into());
        let mut datagram = Vec::new();
        Header::Forwarded { strain: Strain::None }.write(&mut datagram);
        origin.write_run(&mut datagram, |out| {
            Label { epoch: Epoch(9), ..label(SLOT, 0) }.write_entry(out, &[])
        });
        workers.tell_clock(B, origin);
        workers.machine(B).handle_datagram(now, from, &datagram);
        workers.poll(B);
        let left = left(&mut workers);
        assert!(left >= timeout, "{left:?} of {timeout:?}");
    }
}
