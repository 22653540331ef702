+++
status = "mended"
+++

# restored-narrower: a restore cut off a tenant's route for part of a removed range

## How it showed
In an independent test a tenant had a /16, and a /25 within a removed tenant's /24. After a restore all packets from the /25 were dropped, and nothing was listed as withheld. No release has this bug.

## Cause
The restore noted the /16's `mac` for the removed range. A switch then took every route with that `mac` for a part that the restore had cut from the /16.

## Fix
That of [merged-halves](merged-halves.md) takes the /25 out of the entry when its route is added. The independent test then passed on real processes.

## Cost
None.

## Tests
- `a_next_hop_that_was_named_for_part_of_a_removed_range_stays_so_for_that_part` in `crates/protocol/tests/rules/hand_overs.rs`, which shows that fix but has no restore
