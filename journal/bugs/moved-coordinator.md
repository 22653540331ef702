+++
status = "mended"
+++

# moved-coordinator: a coordinator at a new address led instances that it could not hear

## How it showed

An independent test replaced a control host at a new address, as the documents said. Later that coordinator came to lead. The instances that still had the old list showed as unreachable, could not drain on SIGTERM, and lost their connections when they were killed.

## Cause

A node reads the coordinators' addresses once, and no page said to restart it. A leader gave way only if it missed most instances.

## Fix

Once format 10 is active, a leader that has never heard some instance says so in the head, and a follower that hears every instance takes over. The runbook has a section on replacing a control host.

Nodes could have learned the addresses from the tier. That was not built, since a coordinator does not know by which address or name each node can reach the others.
A switch with the old list still shows as unreachable under such a leader if every instance has the new one, so the runbook restarts the switches first.

## Cost

One more election, about two seconds after such a coordinator has come to lead.

## Tests

- `a_leader_that_has_never_heard_an_instance_gives_way_to_a_coordinator_that_hears_them_all` in `crates/sim/tests/races/histories.rs`
