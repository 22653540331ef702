+++
status = "mended"
+++

# early-next-hop: a tenant's new next hop was used before every switch admitted it

## How it showed
A reading of the code found that a named tenant's route changed in one step, unlike one in `edge.routes`. A switch that lacked the change would drop all that the new next hop sent back.

## Cause
A change of tenants waited for the switches only for new public addresses.

## Fix
In the first step the hosts keep their old route, and the new next hops are listed among the tenant's `peers`. The route changes once every switch has that. A route to hosts that the tenant did not have is not held back: no packet of theirs passed before, and the range must not stay with its last holder. Records of format 7 are read as before.

## Cost
Just after a switch has died, a new next hop waits for up to 33 s, as one in `edge.routes` does. One that is already in the tenant's `peers` does not wait.

## Tests
- `a_tenants_new_next_hop_is_not_used_until_every_switch_admits_it` in `crates/protocol/tests/rules/edits.rs`
