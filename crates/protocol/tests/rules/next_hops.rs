//! What a worker tells its driver about its packets for next hops, and what it makes of the driver's word.

use ferry_protocol::{EgressPath, Machine};
use ferry_wire::Time;
use ferry_wire::log::{Abort, Record};
use ferry_wire::message::{Order, Progress};

use crate::tier::*;
use crate::workers::*;

impl Workers {
    /// What A next tells the leader of the move. No marker is answered.
    fn progress(&mut self) -> Progress {
        let next_ms = |_| {
            self.tier.now = self.tier.now + ms(1);
            Said::from(self.poll(A)).progress.pop()
        };
        (0..100).find_map(next_ms).expect("the move stands still")
    }
}

/// How a hold ends if its marker is still on the source's host, or is not.
fn hold_with_marker(is_on_host: bool) -> Progress {
    let mut workers = Workers::new(ROUTE);
    // The next hop answers nothing. After half a second of that it is silent, and the kernel's queue would not count.
    let route = config(&ROUTE.replace("4789", "4790"));
    workers.tier.log(Record::Configured { config: route.into() });
    [A, B].into_iter().for_each(|who| _ = workers.send_table(who));
    assert!(workers.processes(A, workers.origin(), label(SLOT, 0)));
    let offer = workers.offer();
    let confirmed = workers.tell(A, B, &offer.transfers);
    workers.tell(B, A, &confirmed.transfers);
    assert!(matches!(workers.progress(), Progress::Installed { .. }));

    assert!(workers.processes(A, workers.origin(), label(SLOT, 1)));
    let held = workers.order(A, Order::Grant(workers.of.epoch));
    let path = EgressPath { via: address(4790), port: 0 };
    assert!(held.marked.contains(&path));
    let since = if is_on_host { workers.tier.now } else { Time::NEVER };
    workers.machine(A).handle_unsent_markers(path, Time::NEVER, since);
    let confirmed = workers.tell(A, B, &Said::from(held).transfers);
    workers.tell(B, A, &confirmed.transfers);
    workers.progress()
}

#[test]
fn a_source_resumes_if_its_last_packets_are_still_on_its_own_host() {
    assert!(matches!(hold_with_marker(false), Progress::Released { .. }));
    assert!(matches!(hold_with_marker(true), Progress::Aborted { why: Abort::Deadline, .. }));
}

#[test]
fn a_worker_tells_its_driver_when_its_lease_ends() {
    let mut workers = Workers::new(ROUTE);
    assert_eq!(workers.poll(A).leased_until, workers.tier.now + LEASE);
}

#[test]
fn the_markers_of_many_paths_go_a_few_in_each_turn() {
    let vias = Vec::from_iter((0..200).map(|port| address(5000 + port).to_string()));
    let mut workers = Workers::new(&ROUTE.replace("['127.0.0.1:4789']", &format!("{vias:?}")));
    // After a stall, all of the 80 that have been sent so far are due again.
    workers.wait(ms(400));
    workers.tier.now = workers.tier.now + ms(200);
    let markers = Vec::from_iter((0..40).map(|_| workers.poll(A).marked.len()));
    assert!(markers.iter().sum::<usize>() >= 50 && markers.iter().all(|&count| count <= 41), "{markers:?}");
}
