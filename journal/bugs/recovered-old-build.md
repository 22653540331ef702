+++
status = "mended"
+++

# recovered-old-build: an upgrade is finalized over a switch that runs the old build

## How it showed
In an independent test a switch was rolled back in a second with no leader. `ferry upgrade finalize` then succeeded, and the switch took no further table. With two such switches of three, a dead instance got no successor.

## Cause
A recovered switch took over its predecessor's entry in the table, formats included. And a node stopped in silence at a format that it lacked.

## Fix
A build that lacks the newest format in its entry does not recover, and joins afresh. Any switch or worker that meets a format which it lacks says why, and exits.

The builds of format 7 recover all the same. So a recovered switch also names its formats in its reports, and the leader goes by those. One that names none counts as format 7, and blocks the finalization.
After the finalization workers do not answer the greeting of such a build, so it cannot recover, and is refused when it asks to join.

A switch that has recovered out of the leader's reach has told it nothing. So the leader refuses to finalize while any switch has been unheard for half a second, which is less than a recovery takes.

## Cost
Such a switch needs a leader. A dead switch must be started or forgotten before an upgrade is finalized.

## Tests
- `a_build_that_was_rolled_back_does_not_take_the_place_of_the_newer_one` in `crates/sim/tests/races/old_copies.rs`
- `a_switch_that_meets_a_format_which_it_lacks_says_so_and_exits` in `crates/protocol/tests/rules/ingress.rs`
- `a_switch_that_has_recovered_counts_with_the_build_that_it_runs_now` in `crates/protocol/tests/rules/coordinator.rs`
- `an_upgrade_is_not_finalized_while_a_switch_may_have_been_rolled_back_unheard` in `crates/protocol/tests/rules/coordinator.rs`
