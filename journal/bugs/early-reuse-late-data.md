+++
status = "mended"
+++

# early-reuse-late-data: a late segment reaches the next client of a port that was taken early

## How it showed
The design admitted it, and an independent test showed it at 2c715550 with mock hosts. After an upload of 4 GiB, or with a window of 1 GiB, ten late segments of ten reached the port's next host, with their data.

## Cause
A port was taken early if the new SYN's number was far from the old client's. But a record does not count how often its numbers have wrapped, and a large window reaches back to the old numbers.

## Fix
No port is taken early. [The decision](../decisions/short-connections.md#why-it-was-taken-out) has the other options, and the cost.

## Tests
- `a_syn_that_finds_only_ports_that_are_held_down_is_refused_at_once` in `crates/flows/tests/slot/short_connections.rs`
- `connections_that_closed_cleanly_keep_their_ports_from_the_next_through_moves_and_a_death` in `crates/sim/tests/races/ports.rs`, whose checker no longer excuses a port that is taken early
