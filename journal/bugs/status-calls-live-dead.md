+++
status = "mended"
+++

# status-calls-live-dead: after a power cut the status called running nodes dead

## How it showed

An independent test let every host but one spare return from a power cut. The status showed all switches and instances as unreachable, and advised `ferry forget`, which then accepted a running switch.

## Cause

Only reports from the life that the table lists counted as hearing a node. A node that has restarted asks to join instead, and in that wait nobody may join.

## Fix

A request to join from a member's own address shows that it runs, both for the status and for `ferry forget`. The tier's own decisions still go by the listed life.
A running switch that has lost its disk can still be forgotten, since that is how a tier goes on when most witnesses have lost theirs.
The first version of this fix did not look at the answers to a roll call for that, and so refused to forget such a switch after a power cut. The simulator's seeds found it.

## Cost

None.

## Tests

- `nodes_that_wait_to_join_are_not_called_dead_and_cannot_be_forgotten` in `crates/sim/tests/races/resumptions.rs`
- `witnesses_that_have_lost_their_disks_can_be_forgotten_though_they_run` in `crates/sim/tests/races/resumptions.rs`
