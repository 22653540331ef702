+++
status = "mended"
+++

# blocked-spare: a spare that no move reaches keeps another instance from exiting

## How it showed
In an independent test a spare reached the switches and coordinators, but not the other instances. An instance that got SIGTERM still had most of its slots after 300 s, and its flows were killed with it. A second, sound spare did not help.

## Cause
Each plan chose the same spare, since failed moves counted against nobody, and were forgotten with each operation.

## Fix
A worker is unreached once three moves to it have failed in a row, over 5 s. That is read from the log's history of moves. Such a spare is chosen last, and while an instance is being emptied it is used only if there is no other plan. A running plan is made again when that would leave it out.

## Cost
In that test the instance now exits after 6 s. The tier then goes on trying to fill the spare, ever more rarely.

## Tests
- `a_spare_that_no_move_reaches_does_not_keep_an_instance_from_exiting` in `crates/sim/tests/races/size/destinations.rs`
- `a_spare_that_no_move_reaches_gives_way_to_another` in `crates/sim/tests/races/size/destinations.rs`
- `the_only_destination_is_tried_until_moves_reach_it` in `crates/sim/tests/races/size/destinations.rs`
