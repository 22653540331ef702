+++
status = "open"
severity = "medium"
breaks = ["B16"]
harm = "refusal"
summary = "A slot cannot borrow ports, so connections are refused while others are free: nine tenths of a tenant's own, at worst."
when = "About nine tenths of the public ports are in use, or 74% with 4,096 slots. For a tenant with one address of its own that is not folded onto home slots it is 52% with 2,048 slots, and 10% with 16,384."
effect = "Some new connections are refused, since a slot cannot borrow ports."
remedy = "Add public addresses before then."
+++

# full-slot: a connection is refused for want of a port while the pool has some free

## Why this is still a bug

A NAT with one table can use every port, so this is no limit. Nor is it something that the network or the host lacks: the operator has given enough addresses, and Ferry leaves a tenth of them unused.
`FerryPoolFilling` warns of it, once the fullest slot has been over 85% for five minutes.

## How it showed
`survivors-of-a-full-pool` kills one instance of three when the pool is 70% full. Seeds 978307693 and 938305732 refused one and three connections, with a tenth of the pool free.
The scenario passes now only because its slots have 2,000 ports each. With 1,500, which Harborline has, [a model](../decisions/hold-down.md#larger-slots) has it happen in 9% of such deaths.

## Cause
A port belongs to one slot, and a hash chooses a connection's slot. By chance the fullest slot runs out well before the mean does.

## Fix
None was tried. [Larger slots](default-slots.md) made it rarer. The cure is for a slot to borrow ports, and every switch would then have to learn where each borrowed port's replies go.
Nothing less would do: a switch finds the slot of a reply by its port alone, and promise 2 lets no port serve two flows. By arithmetic, chance would leave only a fiftieth unused with some 20,000 ports in a slot, which makes too few slots to move.

## Cost
None.

## Tests
Expected to fail: `no_connection_is_refused_while_a_fiftieth_of_the_pool_is_free` in `crates/flows/tests/slot/nat.rs`. The scenario was not run again.

## Known issue
Once about nine tenths of the public ports are in use, some new connections are refused, since a slot cannot borrow another's ports. Open flows notice nothing, and a client that tries again from another port will usually pass.
Keep the pool under nine tenths full, even after a death, or add public addresses.
