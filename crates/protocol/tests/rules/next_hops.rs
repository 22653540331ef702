//! What a worker tells its driver about its packets for next hops, and what it makes of the driver's word.

use std::collections::VecDeque;
use std::time::Duration;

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

/// Their next hop is new, and answers nothing. After half a second of that it is silent.
fn with_a_mute_next_hop() -> Workers {
    let mut workers = Workers::new(ROUTE);
    let route = config(&ROUTE.replace("4789", "4790"));
    workers.tier.log(Record::Configured { config: route.into() });
    [A, B].into_iter().for_each(|who| _ = workers.send_table(who));
    workers
}

fn hold_with_marker(is_on_host: bool) -> Progress {
    hold(with_a_mute_next_hop(), is_on_host)
}

/// How a hold ends if its marker is still in the kernel of the source's host, or is not.
fn hold(mut workers: Workers, is_on_host: bool) -> Progress {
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

// Known issue: journal/bug-release-before-sent.md
#[test]
#[should_panic(expected = "released while its packets for a silent next hop were on its host")]
fn so_it_does_if_their_next_hop_is_silent() {
    let mut workers = with_a_mute_next_hop();
    assert!(falls_silent(&mut workers, Time::NEVER));
    let is_released = matches!(hold(workers, true), Progress::Released { .. });
    assert!(!is_released, "released while its packets for a silent next hop were on its host");
}

/// Every try ends as this one does, for as long as the link is full. A fix must keep order by other means than an abort.
// Known issue: journal/bug-full-link-blocks-drain.md
#[test]
#[should_panic(expected = "one next hop's link blocks the move")]
fn a_full_link_to_one_next_hop_blocks_no_move() {
    assert!(
        matches!(hold_with_marker(true), Progress::Released { .. }),
        "one next hop's link blocks the move"
    );
}

/// Whether A's next hop does within 1.8 s, if A's own queue has had a marker for it since then.
fn falls_silent(workers: &mut Workers, queued_since: Time) -> bool {
    let path = EgressPath { via: address(4790), port: 0 };
    workers.machine(A).handle_unsent_markers(path, queued_since, queued_since);
    (0..1800).any(|_| {
        workers.wait(ms(1));
        workers.count(A, "silent_next_hops") > 0
    })
}

/// With a health check its slots would take another next hop, and overtake what waits.
#[test]
fn a_next_hop_is_not_silent_while_its_markers_wait_behind_the_workers_own_backlog() {
    let mut workers = with_a_mute_next_hop();
    let now = workers.tier.now;
    assert!(!falls_silent(&mut workers, now));
    assert!(falls_silent(&mut with_a_mute_next_hop(), Time::NEVER));
}

/// Whether A's next hop is silent after 1.8 s, if each marker leaves A's own queue after so long.
fn falls_silent_behind(backlog: Duration) -> bool {
    let (mut workers, path) = (with_a_mute_next_hop(), EgressPath { via: address(4790), port: 0 });
    let mut queued = VecDeque::new();
    for _ in 0..1800 {
        workers.tier.now = workers.tier.now + ms(1);
        let now = workers.tier.now;
        if workers.poll(A).marked.contains(&path) {
            queued.push_back(now);
        }
        while queued.pop_front_if(|since| now - *since >= backlog).is_some() {}
        let since = queued.front().copied().unwrap_or(Time::NEVER);
        workers.machine(A).handle_unsent_markers(path, since, since);
    }
    workers.count(A, "silent_next_hops") > 0
}

// Known issue: journal/bug-backlog-silences-hop.md
#[test]
#[should_panic(expected = "a backlog hides a dead next hop")]
fn but_it_is_once_they_have_left_that_backlog_and_get_no_answer() {
    assert!(falls_silent_behind(ms(50)));
    assert!(falls_silent_behind(ms(250)), "a backlog hides a dead next hop");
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
