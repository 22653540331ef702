+++
status = "mended"
+++

# scale-hangs: an operation never ended while the witnesses lacked the log

## How it showed

An independent test ran `ferry scale` while the tier waited for a host after a power cut. It printed nothing, and was still running after 100 s.

## Cause

The operation's driver decided that it was complete, and so did not look at its time limit. The leader then withheld that record, since the witnesses had not stored the log.

## Fix

The driver itself waits for the witnesses, so its limit of 30 s applies. A cancelled operation had no limit either, while one of its moves could not be closed. It now has the same.

## Cost

An operation that has moved everything ends as `rolled_back` if the witnesses do not store that within 30 s. What has moved stays moved.

## Tests

- `an_operation_ends_though_the_leader_still_waits_for_a_host` in `crates/sim/tests/races/resumptions.rs`
- `a_cancelled_operation_ends_though_its_move_cannot_be_closed` in `crates/protocol/tests/rules/upkeep.rs`
