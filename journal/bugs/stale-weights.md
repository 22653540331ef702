+++
status = "mended"
+++

# stale-weights: a switch sheds by counts that are out of date

## How it showed
A run of fresh overload seeds found it, in seed 1000001942000063.

## Cause
A switch counted each sender's share of a queue again only once half of the queue was new. A sender that had stopped could still rank as the heaviest when another had three times its packets there.

## Fix
It counts again once an eighth is new. That also changes the course of every overloaded seed, so it is the unit test that shows the fix, and not the seed.

## Cost
A switch that is shedding counts four times as often. That was not timed.

## Tests
- `a_sender_that_has_stopped_is_soon_no_longer_the_heaviest` in `crates/protocol/src/overload/queue.rs`
- `the_seed_in_which_a_switch_sheds_by_old_counts_passes` in `crates/sim/tests/seeds.rs`
