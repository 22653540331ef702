+++
status = "mended"
+++

# stale-switch: a switch that missed a rollout was ready before it had caught up

## How it showed
In a race written for the rule that a rollout does not wait for a dead switch. Replies to a new public address were accepted, and never came out.

## Cause
A switch was ready once it heard the workers, whatever its table. With a leader in reach it catches up within a round trip. With none, it steers replies to a new address to the wrong slot, which drops them.

## Fix
A switch that has been out of touch with the workers and the leader for long enough to be passed over listens for one round of lease requests. It stays unready until it has the newest configuration that those name.
A switch that recovers from its disk already did the same. The rule does not apply to a switch that has merely lost the leader, since one change of configuration could then make many unready at once.

## Tests
In `crates/sim/tests/races/configuration.rs`:

- `nor_does_it_lose_a_packet`. While it was marked, it sent through the switch whether or not that was ready. It now sends there whenever the switch is ready, as a router does, and fails so without the fix.
- `a_switch_that_wakes_without_the_new_address_ends_no_flow`, which still sends through it regardless.
- `a_switch_that_returns_with_no_leader_in_reach_is_ready_only_if_it_has_the_configuration`
