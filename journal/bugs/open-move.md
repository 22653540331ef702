+++
status = "mended"
+++

# open-move: a move whose source the leader cannot hear never closes, and blocks every operation

## How it showed

For as long as a move's source was cut off from the coordinators, `ferry cancel` hung. Another instance that had SIGTERM was still full after five minutes, when systemd kills it and its flows.

## Cause

The switches passed on the question that closes a move only if the other party was fenced, and all else waits until no move is open.

## Fix

All switches pass it on if its party is not heard. Otherwise each repeat goes by one switch, in turn, which reaches a party that is heard and deaf. No move is begun or kept up from a source that is not heard.

## Cost

One message to each switch every 200 ms, for each such move until it is answered (reasoned). A source that is unheard for a second has its moves rolled back.

## Tests

- `a_move_whose_source_is_cut_off_from_the_coordinators_is_closed_and_a_cancel_ends` in `crates/sim/tests/races/moves.rs`
- `an_instance_can_leave_while_the_source_of_another_move_is_cut_off_from_the_coordinators` in `crates/sim/tests/races/moves.rs`
- `a_move_whose_source_is_heard_and_hears_no_coordinator_is_closed` in `crates/sim/tests/races/moves.rs`

On the shipped program, `tools/promises/run cancel open-move` holds.

## Review

Only read, and its tests run. Nothing was found.
