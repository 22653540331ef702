+++
status = "open"
severity = "low"
breaks = ["P120"]
harm = "refusal"
summary = "An address or a tenant cannot be folded or unfolded once it is there, so some commands that worked before folding are refused."
when = "A tier has over 512 slots. An address that a folded tenant had is to be shared or given to an unfolded tenant, or a folded tenant is to use other addresses. Or an address of the pool is given to a tenant."
effect = "The first three are refused. In the last the tenant is not folded, and gets only a small part of its address's ports."
remedy = "Give each new tenant an address that is new to the pool, or that a folded tenant had."
+++
# Nothing is folded or unfolded once it is there

This came with [home slots](../decisions/home-slots.md), and was known when they were designed.

## Cause

A live flow must keep its slot, and a port's hold-downs and streams are noted in the slot that had it. Nothing tells the leader that an address has none of these left.

## A fix to try

An address that is retired could change its home once a count of all slots has found no record on it and no port of it that expects UDP, and no slot of it is in quarantine. The count exists, for [addresses that are handed over](own-address-fragments.md).
The change must reach every switch before the address is used again, as a new address does. That would let an address go back to the shared pool, and let a new tenant fold one that has drained.

A tenant that has flows needs more: a bitmap of the slots that have been folded, filled in rounds, each of which closes to the tenant the slots in which it has nothing.

## Old scripts
An independent test at 2c715550 found three commands that work in ad4df48b and now exit with 2, in a tier of over 512 slots: `tenant set --remove-public` of a tenant's only address, `config add-public` of a removed tenant's address, and `tenant set --public` of such an address.
The cause is that a new tenant with an address of its own is folded by default. To fold only on request would let those scripts run again.

## Tests

- Expected to fail: `an_address_that_a_folded_tenant_has_given_up_can_be_shared` in `crates/sim/tests/races/tenants/homes.rs`
