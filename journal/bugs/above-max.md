+++
status = "mended"
+++

# above-max: an operator's scale above `--max` stands for eleven minutes

## How it showed

After `autoscale --min 2 --max 2` and `scale 3`, three instances served for 661 s. The runbook says a minute.

## Cause

After its minute of yielding the autoscaler took the operator's size for its own, and shrank from it as from any other: after `shrink_after`.

## Fix

It takes no more than the maximum for its own.

## Cost

None.

## Tests

- `an_operators_size_above_the_maximum_stands_for_a_minute_and_no_longer` in `crates/sim/tests/races/autoscaling.rs`

On real processes, `tools/promises/run autoscaler` holds.

## Review

Only read, and its tests run. Nothing was found.
