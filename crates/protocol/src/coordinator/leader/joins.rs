//! Workers ask to join one by one, but an id belongs to one process, with all its workers.

use std::net::IpAddr;

use ferry_wire::log::Record;
use ferry_wire::table::{Applicant, RoutingTable};
use ferry_wire::{NodeId, Owner, WorkerId};

/// A worker, and what it said as it asked to join.
type Joiner = (WorkerId, Applicant);

/// Whether another process has this id, and may still be running. Only one that has taken over its address shows that it is not.
pub fn is_kept_out(table: &RoutingTable, node: NodeId, applicant: Applicant) -> bool {
    match (node, table.members.get(&node)) {
        (_, Some(old)) => old.applicant.address != applicant.address,
        (NodeId::Worker(worker), None) => {
            table.workers().any(|(it, member)| are_rivals((it.worker, member.applicant), (worker, applicant)))
        }
        _ => false,
    }
}

/// Adds a join to a batch, unless another process has taken the id since it was asked for.
pub fn decide(table: &RoutingTable, node: NodeId, applicant: Applicant, records: &mut Vec<Record>) {
    if let NodeId::Worker(worker) = node {
        let is_rival = |record: &Record| match *record {
            Record::Joined { node: NodeId::Worker(other), applicant: theirs } => {
                are_rivals((other, theirs), (worker, applicant))
            }
            _ => false,
        };
        if is_kept_out(table, node, applicant) || records.iter().any(is_rival) {
            return;
        }
        records.extend(left_over(table, (worker, applicant)).map(|owner| Record::Fenced { owner }));
    }
    records.push(Record::Joined { node, applicant });
}

/// The workers of the process that this one replaces, as far as it had more. No join will ever take their places.
fn left_over(table: &RoutingTable, new: Joiner) -> impl Iterator<Item = Owner> {
    let left_over = table.workers().filter(move |(it, member)| {
        let old = (it.worker, member.applicant);
        are_namesakes(old, new) && !are_rivals(old, new) && it.worker.thread() >= new.1.threads
    });
    left_over.map(|(owner, _)| owner)
}

/// Whether they are of two processes with one id.
fn are_namesakes(a: Joiner, b: Joiner) -> bool {
    a.0.instance() == b.0.instance() && a.1.process != b.1.process
}

/// Whether those could also run at once. A process has one port for each worker, from its first up.
fn are_rivals(a: Joiner, b: Joiner) -> bool {
    fn first_port((worker, Applicant { address, .. }): Joiner) -> (IpAddr, u16) {
        (address.ip(), address.port().wrapping_sub(worker.thread()))
    }
    are_namesakes(a, b) && first_port(a) != first_port(b)
}
