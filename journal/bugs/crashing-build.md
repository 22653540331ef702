+++
status = "mended"
+++

# crashing-build: a roll went on although each new process crashed

## How it showed
In an independent test each replaced instance crashed once, a second after it got flows. The roll drained two more, and exited with 0.

## Cause
The roll looked only at the present status, and a failover is over before a slow restart is.

## Fix
It remembers each new process. Before each drain, and at its end, it stops if one has changed or gone. It still fills the instance in hand, so that the tier is left at its size.

## Cost
A replaced instance that fails for another reason stops the roll too. `--resume` accepts the tier as it then is.

## Tests
- `a_roll_stops_once_a_new_process_has_crashed_although_the_tier_has_recovered` in `crates/ferry/tests/commands/upkeep.rs`
