+++
status = "mended"
+++

# dear-early-reuse: one tenant's SYNs to a worn-out server overload a worker

## How it showed
In an independent test at 2c715550. A tenant had closed a connection on each of its ports towards one server, and sent 20,000 SYNs a second. The worker was overloaded, and nearly all of a heavier neighbour's packets were shed.

## Cause
Each SYN that found no free port searched three times for one to take early. That took over 60 µs, against 4 µs for a SYN to another server.

## Fix
The searches went with [early reuse](../decisions/short-connections.md#why-it-was-taken-out).

## Tests
- `a_syn_that_finds_only_ports_that_are_held_down_is_refused_at_once` in `crates/flows/tests/slot/short_connections.rs`
