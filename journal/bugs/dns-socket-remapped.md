+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "After a failover, a socket that sends only DNS or NTP queries can get a new port with no error."
breaks = ["B13"]
when = "An instance dies. A socket that sends only DNS or NTP queries, and whose flow is still live, sends none for 5 s."
effect = "Its next query leaves from another port, or reaches another backend, with no error first. It is answered."
remedy = "Raise `timeouts.dns_ntp`, which also refuses new lookups for that long after a failover."
+++

# dns-socket-remapped: a long-lived DNS or NTP socket gets a new port after a failover

## How it showed

By the simulator, when its streams to port 53 were given DNS payloads: seeds 10300000000000000063 and 10300000000000000184. The second has since come to pass.

## Cause

A successor admits real queries after `timeouts.dns_ntp`. But a flow with an open query lasts 30 s, and one with three exchanges lasts `timeouts.udp`. Its next query is the same packet as a new socket's first.

## Fix

None yet. To refuse all queries for `timeouts.udp` would stop DNS for two minutes. A fix needs another node to keep a filter of such flows.

## Tests

- `a_socket_that_has_made_many_lookups_is_not_remapped_by_a_failover` in `crates/flows/tests/slot/queries.rs`
- `the_seed_in_which_a_socket_makes_real_lookups_across_a_failover_passes` in `crates/sim/tests/seeds.rs`
