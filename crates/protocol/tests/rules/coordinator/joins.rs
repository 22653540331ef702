//! An id belongs to one process, with all its workers.

use ferry_wire::log::Record;
use ferry_wire::message::Report;
use ferry_wire::table::Applicant;
use ferry_wire::{InstanceId, NodeId, WorkerId};

use super::{Bench, SOON};
use crate::tier::*;

/// A worker of a process that has so many, on the ports from `first_port` up.
fn worker(
    instance: InstanceId,
    thread: u16,
    (process, threads, first_port): (u32, u16, u16),
) -> (NodeId, Applicant) {
    let applicant =
        Applicant { process, threads, address: address(first_port + thread), ..applicant(process.into()) };
    (NodeId::Worker(WorkerId::new(instance, thread)), applicant)
}

#[test]
fn a_second_process_does_not_join_with_the_workers_that_the_first_lacks() {
    let mut bench = Bench::leading(Tier::new(""));
    let (node, applicant) = worker(A.instance(), 1, (7, 3, 100));
    assert!(!bench.admits(node, applicant, bench.version()));
}

#[test]
fn nor_do_two_that_ask_at_once_share_an_id() {
    let (mut bench, id) = (Bench::leading(Tier::new("")), InstanceId(9));
    for (node, applicant) in [worker(id, 0, (7, 1, 100)), worker(id, 1, (8, 2, 200))] {
        bench.report(node, Report::Join(applicant, 0));
    }
    assert_eq!(bench.commit().iter().filter(|it| matches!(it, Record::Joined { .. })).count(), 1);
    assert!(!bench.logs(SOON, |it| matches!(it, Record::Joined { .. })));
}

#[test]
fn a_process_with_fewer_workers_ends_all_of_the_one_that_it_replaces() {
    let (mut tier, id) = (Tier::new(""), InstanceId(9));
    for thread in 0..4 {
        let (node, applicant) = worker(id, thread, (7, 4, 100));
        tier.log(Record::Joined { node, applicant });
        tier.inherit(WorkerId::new(id, thread), super::EPOCH, &[SLOTS[usize::from(thread)]]);
    }
    let (mut bench, (node, applicant)) = (Bench::leading(tier), worker(id, 0, (8, 1, 100)));
    assert!(bench.admits(node, applicant, bench.version()));
    let table = &bench.coordinator.cluster().unwrap().table;
    assert_eq!(table.workers().filter(|it| it.0.worker.instance() == id).count(), 1);
    assert!(table.instances_that_may_wake().is_empty());
}

/// The switches cannot reach a worker that has no table, and it makes no report.
#[test]
fn a_worker_is_not_fenced_while_it_waits_for_its_first_table() {
    let (mut bench, node) = (Bench::leading(Tier::new("")), NodeId::Worker(C));
    let (waiting, is_fence) = (bench.tier.owner(C), |it: &Record| matches!(it, Record::Fenced { .. }));
    let until = bench.tier.now + LEASE * 5;
    while bench.tier.now < until {
        bench.hear_switches(&[waiting]);
        [A, B].into_iter().for_each(|worker| bench.ask_for_lease(bench.tier.owner(worker)));
        bench.report(node, Report::Join(applicant(0), 0));
        assert!(!bench.commit().iter().any(is_fence));
    }
    // Once it stops asking, it is dead.
    bench.time_until(&[waiting], is_fence);
}
