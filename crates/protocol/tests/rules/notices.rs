//! When a worker tells the ends of the flows that it has ended.

use ferry_protocol::{Machine, Outbox};
use ferry_wire::message::{Message, Order};
use ferry_wire::survey::{Purpose, Query};
use ferry_wire::{CoordinatorId, NodeId};

use crate::next_hops::with_a_late_next_hop;
use crate::tier::*;
use crate::workers::*;

const FLOWS: usize = 200;

/// Only servers can be told, since tenants have no route. No time passes, so the worker takes one step at most.
fn kill_all(workers: &mut Workers) -> usize {
    let (now, identity) = (workers.tier.now, workers.tier.cluster.table.identity);
    let query = Query::Walk { slot: SLOT, from: 0, purpose: Purpose::Kill(Default::default()), only: None };
    let leader = NodeId::Coordinator(CoordinatorId(0));
    workers.machine(A).handle_message(now, leader, Message::Query(identity, 0, query));
    errors(workers.poll(A))
}

fn errors(out: Outbox) -> usize {
    let is_error = |packet: &[u8]| (packet[9], packet[20]) == (1, 3);
    out.egress.iter().filter(|(_, datagram)| is_error(&datagram[8 + 14..])).count()
}

#[test]
fn a_slot_is_held_for_a_move_only_once_the_ends_of_its_ended_flows_have_been_told() {
    let mut workers = with_a_late_next_hop();
    workers.install_beside_a_mute_next_hop();
    workers.open_flows(1..FLOWS as u32);
    let at_first = kill_all(&mut workers);
    let by_the_hold = errors(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest())));
    assert!(!workers.serves(A) && at_first < FLOWS / 2);
    assert_eq!(at_first + by_the_hold, FLOWS);
}
