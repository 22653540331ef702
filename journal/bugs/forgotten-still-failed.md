+++
status = "mended"
+++

# forgotten-still-failed: the status asked for an instance that had been forgotten

## How it showed

An independent test forgot a dead instance, and replaced it by one with another id. The status went on saying that it had failed and must be started.

## Cause

An instance's failures were dropped only after it had run again.

## Fix

`ferry forget --instance` drops them, also for a spare, and the warning names that command.

## Cost

None.

## Tests

- `an_instance_that_is_forgotten_is_no_longer_said_to_have_failed` in `crates/protocol/tests/rules/upkeep.rs`
