+++
status = "mended"
+++

# affinity-sibling: a change to one port of a host moved the clients of its other ports

## How it showed
A VIP with `client-ip` affinity had two hosts, each on 8080 and 8081. Draining one host's 8080 sent about 100 of 600 clients from its untouched 8081 to the other host. Adding 8079 moved about 200 between old backends.

## Cause
A backend was hashed by its position among its host's serving ports, so a change to one renamed the others.

## Fix
A backend keeps its rank for as long as it serves, and one that begins to serve takes the lowest that is free. The routing table stores only the ranks that differ from those of a VIP
that is added whole. So nothing is converted at the upgrade, no client moves then, and the configuration that users edit has no new key.

## Cost
Two VIPs no longer choose the same host if a host has served one of them on several ports. Both cannot hold: draining either of a host's two ports would have to release the same clients.

## Tests
- `with_affinity_a_change_to_one_port_of_a_host_moves_no_other_backends_clients` in `crates/flows/tests/slot/balancing.rs`
- `format_8_keeps_no_ranks` in `crates/flows/tests/slot/balancing.rs`, which shows that four of that test's five steps move clients under the old rule
