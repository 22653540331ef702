+++
status = "mended"
+++
# An address that had become a tenant's own could still have others' flows

Found by reading the fix for [server-fragments-mix](server-fragments-mix.md).

## How it showed

An address in use was given to a tenant, and another tenant's UDP flow stayed open on it. A server sent both of them fragments with no UDP checksum under one identification, and the switch joined a piece of each.

## Cause

A switch decided by the configuration whether tenants share an address. But open flows keep their address when it is given to a tenant, and only the workers know of them.

## Fix

The table lists each address that is given to a tenant when it is already in the pool, in the version before the one that gives it. A switch takes a listed address to be shared.
Workers already count their records once a second, and now report the own addresses on which they find another tenant's UDP. The leader takes an address off the list one UDP timeout after a count of all slots has found none.
It also lists any address that a worker reports, which covers those that changed hands before the upgrade to format 9.

| other idea | why not |
| --- | --- |
| Only addresses that were new to the pool count as own. | It refuses a tenant for ever on an address that is truly its own. |
| End the others' UDP flows when the address is given. | Open flows are promised their address. |
| Use the slots' word that no flow has a lowered timeout. | That is one word for all addresses, so one lasting flow would keep every address listed. |
| Keep the address listed while a server sends to an ended flow. | The switch drops just those datagrams that matter, so no worker sees them. And a slot's notes do not say whose a stream was, so the new holder's own would keep it listed for ever. |

## Cost

A tenant that is given an address of the pool gets no fragmented UDP without a checksum until the last holder's UDP has ended, and for one timeout more. An address that is new to the pool has no such wait.
The count needs about two seconds in which no slot moves. Where some tenant has its own address, it reads each record a second time. That was not timed.

## What is left

A server may go on sending to a flow that has ended, with no answer, for longer than that timeout. A later fragment has no port, so no NAT can tell its pieces from those of a datagram for the address's new holder.
While format 8 is active there is no list, and for about two seconds after the finalization it may be incomplete.

## Tests

- `an_address_that_is_given_to_a_tenant_counts_as_shared_while_it_has_anothers_flows` in `crates/protocol/tests/rules/hand_overs.rs`
- `an_address_that_is_handed_over_counts_as_shared_until_the_last_holders_udp_has_ended` in `crates/sim/tests/races/tenants.rs`
- `it_ceases_to_once_that_flows_owner_has_died` in `crates/sim/tests/races/tenants.rs`
