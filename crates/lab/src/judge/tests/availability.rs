//! A fence excuses resets only if its worker was out of reach while others were not.

use super::*;

/// A, B and C are frozen from 3 s until these times, and A is fenced.
fn outage(thawed_at: [u64; 3], fenced_at: u64) -> Stage {
    let mut stage = Stage::new("");
    for (owner, until) in [A, B, C].into_iter().zip(thawed_at).filter(|&(_, until)| until > 3000) {
        stage.harm(Harm::Frozen(owner.into()), 3000, Some(until));
    }
    stage.says(A, 2900, Event::Leased { until: ms(4900) });
    stage.inherit(A, B, fenced_at, fenced_at + 2000);
    stage.finds(Kind::Reset, 0, fenced_at + 2100..=fenced_at + 2100, 7);
    stage
}

const WRONGLY_RESET: &str = "7 flows were reset though their owner lived";

#[test]
fn an_owner_that_was_out_of_reach_alone_may_lose_its_flows() {
    assert_eq!(assert_passes(&outage([6000, 0, 0], 5000)).excused.flows, 7);
}

#[test]
fn one_that_no_step_had_touched_may_not() {
    assert_fails(&outage([0, 0, 0], 5000), WRONGLY_RESET);
}

#[test]
fn nor_may_one_that_was_out_of_reach_with_all_the_others() {
    assert_fails(&outage([6000, 6000, 6000], 5000), WRONGLY_RESET);
}

#[test]
fn the_last_to_return_keeps_its_flows_until_the_grace_is_over() {
    assert_fails(&outage([9000, 6000, 6000], 7000), WRONGLY_RESET);
    assert_passes(&outage([17_000, 6000, 6000], 16_000));
}

#[test]
fn losses_are_excused_for_thirty_seconds_more_only_if_most_instances_died_together() {
    for (dead, last_loss_at, lost) in
        [(&[A, B, C][..], 37_999, 0), (&[A, B, C], 38_001, 1), (&[A, B], 8001, 1)]
    {
        let mut stage = Stage::new("");
        dead.iter().for_each(|&owner| stage.harm(Harm::Killed(owner.into()), 3000, None));
        stage.finds(Kind::Lost, 0, 3000..=last_loss_at, 1);
        assert_eq!(stage.judge().violations.lost, lost, "{dead:?}");
    }
}
