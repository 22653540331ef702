+++
status = "mended"
+++

# quota-after-move: each move gave a tenant its quota of ports afresh

## How it showed

A reading of the documents found that one gives the most ports that a tenant can hold, and another admits more after a move.
On real processes a tenant with `max_ports` of 1,000 had all of them, its instance was drained, and it opened 1,000 more.

## Cause

A worker counts its tenants' ports about once a second. Slots that arrived in between raised its part of each quota at once, but not its counts.
A source kept the larger part for a second after it had counted the slots that were left.

## Fix

Both parties to a move count its slots at the release, and change their part at the same moment. A worker no longer remembers an earlier part.

## Cost

In a tier where some tenant has `max_ports`, each party reads the move's records once more within the pause. By arithmetic that is about a millisecond for a move of 24,000 flows. Other tiers pay nothing.

## Tests

`a_tenant_is_held_to_its_quota_from_the_moment_that_its_slots_move` in `crates/sim/tests/races/ports.rs`, and the case `quota:moved`
