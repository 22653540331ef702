+++
status = "mended"
+++

# forgotten-by-all: only running nodes remembered that a switch had gone

## How it showed
The simulator's checker found it in seeds 2936, 1900000482 and 1000000000000000: every switch and a slot's owner had restarted just after `ferry forget`, or the log had been replaced.

An independent test then showed a plainer case on real processes. A switch stopped with a drain timeout of 1 s, the only instance restarted, and 200 of 200 DNS sockets got other ports with no error.

## Cause
The table did not keep a switch that had gone. A new worker heard of it from the other switches, and only if it had been forgotten while silent.

## Fix
When any switch leaves the table, the table says so until the leader logs that the router's hold time has passed. A worker that has not seen the switch go counts that time as a loss.
A restored tier says the same as it deals out its slots, if a switch of the lost tier has not joined it or it has fewer than it expects. The switches no longer tell of it, and the checker has lost its two excuses.

## Cost
One more record for each switch that leaves. An instance that starts within 33 s of that keeps idle flows, and refuses after a failover, until then and for a timeout more. That is so after an orderly stop too.

## Tests
- `a_forgotten_switch_is_allowed_for_though_every_other_node_has_restarted_since` in `crates/sim/tests/races/lost_packets.rs`, and the one after it
