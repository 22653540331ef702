+++
status = "mended"
+++

# rescue-regression: a scale out of an overload delayed packets for longer than it used to

## How it showed
In the project's own runs of `scenarios/rescue.toml`. At fb25394a moved flows were delayed by 47 to 66 ms, where [8a53ebb8 took 6](../runs/udp-and-rescue-against-the-release.md).
The slowest packets took 253 to 281 ms, against a bound of 250.

## Cause
Moved flows waited behind the queue that came with them, which 8a53ebb8 shed. And the windows of eight switches added up to 75 ms of a worker's time, and not 30.

## Fix
The leader hands the queue over a few slots at a time, and windows change gradually. [The decision](../decisions/rescue.md) has the traces, the options and the cost.

## Tests
- `a_rescue_delays_no_moved_flow_by_over_15_ms_and_soon_ends_the_shedding` in `crates/sim/tests/races/overload/hand_overs.rs`
- `a_new_leader_paces_the_rest_of_a_rescue` in `crates/sim/tests/races/overload/hand_overs.rs`
- `the_windows_of_many_busy_switches_add_up_to_the_same_as_those_of_a_few` in `crates/sim/tests/races/overload/bounds.rs`
