+++
status = "mended"
mechanism = "Ports, lookups and their quarantine"
+++

# shared-refusal-notes: one flood could use up a successor's notes of whom it has refused

## How it showed
It was [known when early admission was designed](../decisions/refuse-once.md), for VIPs. An independent reading at 2c715550 found the same for tenants.
On real processes with eight slots, after 60,000 clients of one VIP had been refused, 0 of another VIP's 100 were admitted in three tries. After 600, all were.

## Cause
A successor admits a client that it has refused before, and keeps a note of each. All VIPs and tenants shared a slot's notes, and no quota applied before them.

## Fix
When the common notes are gone, a reserve serves the VIPs and tenants that have had less than a quarter of the slot's room. The less of the reserve is left, the less they may have had.
Each one's notes are counted by sampling, in eight digests at most, so a flood from one takes no more memory than before.

## Cost
Floods from many can cause half as many notes again. Within the flooded VIP or tenant, honest clients still wait for the quarantine's end, since they look like the flood.

## Tests
- `one_vips_or_tenants_flood_of_refusals_keeps_no_other_ones_clients_from_being_admitted` in `crates/flows/tests/slot/retries.rs`
- The case `refusals:beside-a-flood`
