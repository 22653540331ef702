+++
status = "mended"
+++

# order-of-a-sleeper: one unconfirmed death stopped a slot's new UDP three deaths later

## How it showed
In seed 5120000000000000082 an instance came back at another address, so its old process stayed listed as one that may wake. The slot's fourth successor had that owner's order of ports, and refused UDP for good. No release had this.

## Cause
Successors took the four orders strictly in turn.

## Fix
A successor passes over the orders of owners that may wake. Only when all four are taken is there none, as [woken-owner](woken-owner.md) says.

## Cost
A successor that passes over one order has nearly the order of the owner before it. Their TCP ports then overlap after one eighth, and not six.

## Tests
- `one_owner_that_may_wake_keeps_no_later_successor_from_all_ports` in `crates/flows/tests/slot/woken_owners.rs`
