+++
status = "mended"
+++

# retried-checks: repeated health checks were counted wrongly

## How it showed
By reading, in an independent check of the fix of [shed-checks](shed-checks.md). A later test showed it on real processes with no overload: after a dead switch was forgotten, one instance that could not reach a backend took it out for all. With the fix that case held.

## Cause
Each round's check was repeated by itself, so up to 30 could be under way for one backend. Once the loss ended they all reported in the same interval, and one silent interval counted as three failures. So did one moment of resets.
A repeat was also dropped if anything in the configuration had changed since its check began, which kept a dead backend in for as long as the changes went on.

## Fix
A repeat reports only a pass, or its thirtieth timeout. So each round gives at most one failure in its own interval, and one more that stands for 30 silent intervals.
A check is repeated for as long as the configuration has that very check.

## Cost
Repeats that passed still counted one by one, which was [mended later](flap-backend.md).
A silent backend goes on being sent repeats for up to 30 intervals after a loss has ended. While packets are lost, a backend that resets is found only by first attempts, and so later in proportion to the loss.

## Tests
- `the_checks_that_were_made_again_do_not_fail_together_when_the_shedding_ends` in `crates/protocol/tests/rules/health.rs`
- `a_check_whose_answer_may_have_been_shed_is_made_again_but_not_for_ever` in `crates/protocol/tests/rules/health.rs`
