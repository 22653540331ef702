+++
status = "open"
severity = "low"
breaks = ["D105"]
harm = "wrong answer"
summary = "An address that has become one tenant's own admits fragments with no checksum while it still has another's flows."
when = "An address in use is given to a tenant, and another tenant's UDP flow stays open on it. One server sends both of them fragments with no UDP checksum, under one identification and within 64 fragments, and one is lost."
effect = "A datagram reaches one tenant with some of the other's bytes."
remedy = "Give a tenant an address that is new to the pool, or retire the address first and let its flows end."
+++
# An address that has become a tenant's own may still have others' flows

Found by reading the fix for [server-fragments-mix](server-fragments-mix.md).

## Cause

A switch decides by the configuration whether tenants share an address. But open flows keep their address when it is given to a tenant, and only the workers know of them.

## What would mend it

The table could list each address that has changed hands, until every slot has reported that it has none of the last holder's flows there. Without such reports, a tenant would be refused for ever on an address that is truly its own.

## Tests

- Expected to fail: `an_address_that_is_given_to_a_tenant_counts_as_shared_while_it_has_anothers_flows` in `crates/protocol/tests/rules/hand_overs.rs`
