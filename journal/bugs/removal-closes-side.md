+++
status = "mended"
+++

# removal-closes-side: removing any named tenant closed a tenants' side that had no routes

## How it showed
A reading of the code found it.

## Cause
Such a side is open to all hosts but those that a tenant has left behind. Workers took those from the list of removals, in which a removed tenant loses 0.0.0.0/0, in no particular VNI.

## Fix
They go by the removed routes of that VNI. The removals count only while the list of routes is full, and so may have forgotten some.

## Cost
None.

## Tests
- `a_tenants_side_with_no_routes_stays_open_when_a_named_tenant_is_removed` in `crates/protocol/tests/rules/hand_overs.rs`
