+++
status = "mended"
+++

# leaderless-path: with no leader, a switch with a broken path stays ready

## Cause
Only the leader compares the switches' reports. Without it a switch cannot tell a broken path from a dead worker, and stays ready, since otherwise one death would make every switch unready.
The worker cannot tell that switch from a dead one, and gives up on it after the hold time.

## Fix
Each worker tells the switches and the leader which switches have told it that they are ready, and those pass that on to the other workers. A worker does not give up on a switch that is ready elsewhere.
[The decision](../decisions/ready-elsewhere.md) has the options.

With no leader the switch still stays ready, so its packets for that worker wait, and that worker refuses new UDP if its ports run short. No flow is remapped.
A full partition with a leased worker on each side is a case of [router-hold](router-hold.md).

## Tests
- `nor_is_a_flow_remapped_behind_a_broken_path_while_no_coordinator_leads` in `crates/sim/tests/races/dead_switch.rs`
- `nor_if_only_the_switch_or_only_the_worker_has_lost_the_leader` in `crates/sim/tests/races/dead_switch.rs`
- `nor_if_the_two_workers_have_no_switch_in_common` in `crates/sim/tests/races/dead_switch.rs`
- `a_switch_that_dies_behind_a_broken_path_is_given_up_on_while_no_coordinator_leads` in `crates/sim/tests/races/dead_switch.rs`
