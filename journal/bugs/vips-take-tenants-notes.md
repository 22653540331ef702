+++
status = "mended"
+++

# vips-take-tenants-notes: many VIPs' shares add up to all of a successor's notes

It came with the fix of [shared-refusal-notes](shared-refusal-notes.md). 2c715550 does not have it.

## How it showed
In an independent test, 140,000 forged clients were spread over 200 VIPs. 0 of 100 tenants' clients were admitted in three tries. All were with 24 VIPs.

## Cause
`Slot::note_refusal` gave every VIP one ration until all notes are gone, also those that were kept for tenants.

## Fix
The last half of the reserve is for tenants alone.

## Cost
Beside such a flood, one tenant has notes for an eighth of the slot's room, where 2c715550 gave all tenants together the whole.

## Tests
- `floods_at_any_number_of_vips_keep_no_tenant_out` in `crates/flows/tests/slot/retries.rs`
