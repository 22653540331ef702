# unanswered-release: a path that stalls, or is far, is reordered at the next hop

**Open.**

## Tests
`a_path_that_stalls_during_a_hold_reorders_nothing` and `a_source_that_is_known_to_be_far_reorders_nothing` in `crates/sim/tests/races/next_hops.rs`.

## Known issue
If a next hop has not answered a move's marker within `hold_deadline`, the move goes on, and packets may reach it out of order.
