//! Two workers that cannot complete a move between them.

use ferry_sim::{Setup, ms};
use ferry_wire::InstanceId;
use ferry_wire::api::{Goal, Outcome};

use crate::script::*;

fn holdings(script: &Script) -> Vec<u32> {
    script.world.cluster().holdings.values().copied().collect()
}

#[test]
fn slots_go_by_way_of_a_third_worker_between_two_that_cannot_complete_a_move() {
    let mut script = Script::with(Setup::plain(12));
    script.grow().wait(s(1)).now(&[A], cut(&[worker(2)]), s(60)).begin(Goal::Scale(3));
    let status = script.wait(s(10)).status();
    assert_eq!(status.operation.unwrap().outcome, Some(Outcome::Complete));
    assert_eq!((holdings(&script), status.failing_pairs), (vec![4; 3], vec![[0, 2].map(InstanceId)]));
    script.end();
}

/// Only A has slots to give. The other five are all tried as relays, and none does better.
#[test]
fn a_destination_that_nobody_reaches_sets_off_few_moves_and_fills_no_relay() {
    [0, 2, 5, 12].into_iter().for_each(scale_to_a_destination_that_nobody_reaches);
}

fn scale_to_a_destination_that_nobody_reaches(seed: u64) {
    let mut script = Script::silent(Setup { threads: vec![1; 7], ..Setup::plain(700) }, seed);
    script.now(&[worker(6)], cut(&[0, 1, 2, 3, 4, 5].map(worker)), s(200)).begin(Goal::Scale(7));
    assert!((0..900).any(|_| script.wait(ms(100)).outcome().is_some()));
    let operation = script.world.cluster().operations[1].clone();
    assert_eq!(operation.outcome, Some(Outcome::RolledBack));
    // After three aborts, a move has 8 slots.
    assert_eq!(operation.slots_moved, 500 + 3 * 8);
    assert!(holdings(&script)[1..].iter().all(|&slots| slots <= 108));
    // The tier tries again, but only once each try has given up.
    let retries =
        Vec::from_iter(script.wait(s(60)).world.cluster().operations.range(2..).map(|it| it.slots_moved));
    assert!(retries.len() <= 2 && retries.iter().all(|&slots| slots <= 6 * 8), "{retries:?}");
    assert!(holdings(&script)[1..].iter().all(|&slots| slots <= 108), "the retries filled a relay");
    script.end();
}
