+++
status = "mended"
+++

# neighbours-orphans: after a failover, one tenant's orphan kept a client from another tenant's backend

## How it showed
It was found by reading, while [the other notes about backends](neighbours-closed-port.md) were given their tenants.

## Cause
A successor noted that a backend still sends to a client by the two addresses alone. Tenants may have the same addresses.

## Fix
In format 10 the note names the sender's network too.

## Cost
None. That client is still refused once, since it may have had a flow with either tenant.

## Tests
- `a_successors_orphan_does_not_keep_a_client_from_the_other_tenants_backend` in `crates/flows/tests/slot/neighbours.rs`
