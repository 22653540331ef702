+++
status = "open"
severity = "low"
breaks = ["D71"]
when = "A switch that was dead during a change of configuration returns, and reaches the instances but no coordinator."
effect = "It drops the packets of the new addresses, peers and routes that pass through it. No flow is ended."
remedy = "Mend its way to the coordinators, or stop it."
+++

# stale-switch: a switch that missed a rollout is ready before it has caught up

## How it showed
In a race written for the rule that a rollout does not wait for a dead switch. Replies to a new public address were accepted, and never came out.

## Cause
A switch is ready once it hears the workers, whatever its table. With a leader in reach it catches up within a round trip. With none, it steers replies to a new address to the wrong slot, which drops them.

## Fix
None has been tried. A switch that has heard no worker for the router's hold time could stay unready while the workers have a newer configuration than its own.

## Tests
In `crates/sim/tests/races/configuration.rs`, `a_switch_that_wakes_without_the_new_address_ends_no_flow` passes. Expected to fail: `nor_does_it_lose_a_packet`.
