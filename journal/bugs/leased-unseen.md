+++
status = "mended"
+++

# leased-unseen: recovered switches stay unready though a leader has revived the owners

The fix of [rewound-hosts](rewound-hosts.md) brought it.

## How it showed
In an independent test the switches, the coordinators and three spares of five instances lost power. The switches came back first, and were unready for 30 s.

## Cause
A switch that hears only a minority of the instances goes by one that holds a lease. It did not notice that a worker which had answered without a lease had since got one.

## Fix
It takes note of that from every request for a lease. That costs nothing.

## Tests
- `recovered_switches_are_ready_once_a_leader_has_revived_the_only_instance_that_is_left` in `crates/sim/tests/races/old_copies.rs`
