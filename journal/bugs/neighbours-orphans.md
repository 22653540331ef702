+++
status = "open"
severity = "low"
breaks = ["B16"]
harm = "refusal"
summary = "After a failover, a backend's UDP to a lost client can keep that client's port from another tenant's backend at the same address."
when = "Two tenants have a backend at one address and port. An instance dies, one backend goes on sending to a client, and that client uses the same port towards the other tenant's VIP."
effect = "The client's UDP is refused for as long as the first backend sends."
remedy = "The client can use another port."
+++

# neighbours-orphans: after a failover, one tenant's orphan keeps a client from another tenant's backend

## How it showed

It was found by reading, while [the other notes about backends](neighbours-closed-port.md) were given their tenants.

## Cause

A successor notes that a backend still sends to a client by the two addresses alone (`Ports::hold_for_stream`). Tenants may have the same addresses.

## Fix

None yet. `Policy::note_within` would give those notes their tenant. They share their code with the NAT's, where both ends are public, so every caller must first be told apart.

## Cost

None.

## Tests

- `a_successors_orphan_does_not_keep_a_client_from_the_other_tenants_backend` in `crates/flows/tests/slot/neighbours.rs`, which is expected to fail
