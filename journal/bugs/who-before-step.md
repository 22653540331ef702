+++
status = "mended"
+++

# who-before-step: `ferry who` believed a clock that its own log showed to have been wrong

## How it showed
An independent test had a host's clock 10 s behind while the kernel called it synchronized, until the time service stepped it. For a moment before the step, `ferry who` said that nobody had any of 20 ports that were sending.

## Cause
A step put only the time that it skipped in doubt.

## Fix
Its size is also added to the clocks' error for 35 minutes on each side, which is as long as a time service goes between polls. Any host's step counts, since that host may have had the slot by another of its files.

## Cost
Near a step, an answer is uncertain if the port changed hands within the step's size. `--clock-error` still overrides that.

## Tests
- `a_step_shows_that_the_clock_was_wrong_before_it` in `crates/node/src/nat_log/tests.rs`
