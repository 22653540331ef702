+++
status = "mended"
+++

# unlisted-path: a switch probes no path to a worker that its table lacks

## How it showed
An audit at 1f2b04bf (seed 393011) had pauses of 1.65 s with one coordinator cut off, and did not repeat in three runs. A reading of the code found this likely cause, and the race below shows it.

## Cause
A redirect can name a worker that the switch's table does not list. The switch searches for the path MTU only to those in its table, so bundles for that worker go at the configured size, and are lost.

## Fix
A redirect starts the search of the path to the worker that it names.

To send such a worker only the base MTU passed the race, but failed `a_worker_that_the_table_does_not_list_yet_keeps_its_link`. To keep to the narrowest known path mends only a network that is narrow throughout.

## Cost
The probes begin sooner. The audit was not run again, since it had not repeated.

## Tests
- `a_switch_that_hears_no_leader_reaches_a_new_worker_through_a_narrow_path` in `crates/sim/tests/races/paths.rs`
