//! Seeds outside the samples of `seeds.rs` that meet an open bug. A change that redraws one may hide its bug without mending it.

use ferry_sim::{Detail, run};

fn assert_passes(seed: u64) {
    if let Err(violation) = run(seed, None, Detail::Nothing).verdict {
        panic!("{violation}");
    }
}

#[test]
fn a_worker_keeps_its_flows_while_no_other_is_in_reach() {
    assert_passes(1944001322);
}

#[test]
fn nothing_is_shed_for_a_worker_that_is_not_overloaded() {
    assert_passes(1944001727);
}

#[test]
fn a_busy_worker_is_not_sent_again_what_it_has_yet_to_come_to() {
    assert_passes(1900000803);
}

#[test]
fn a_slot_that_has_moved_past_a_silent_next_hop_is_not_held_up() {
    assert_passes(4000001900000332);
}
