+++
status = "mended"
+++

# missed-deal: a switch that misses the first deal drops live flows' packets

## How it showed
In the simulator a switch stopped hearing the coordinators before the slots were first dealt out. A connection was opened by another switch, and its server wrote by this one, which was ready and dropped the packet as `no_owner`.
It did so even if it heard the owner. The flow is live, but the packet was never numbered, so no accepted packet is lost.

## Cause
In that switch's table no slot has an owner. It asked workers for redirects only while it was new, or sent a slot to a worker that was gone. And it stores a packet only on a link to an owner.

## Fix
While any slot has no route, a switch asks each worker with a newer table to redirect it, as a new switch does.

That left a switch that does not hear the owner either. It cannot tell that tier from one with no instance, so it cannot keep the packets. Instead it is not ready: while any slot lacks a route, a switch is ready only for half a lease after each word from the leader.
It has accepted none of the packets that it drops, and the router sends it no more.

To be unready whenever a slot lacks a route was simpler. But scripts wait for every node's `/readyz` before the first `ferry scale`, and would have waited for ever.

## Cost
Such a switch still drops a slot's packets until the owner has next asked it for a lease and answered, about half a second.

## Tests
- `a_switch_that_has_missed_the_first_deal_asks_the_owners_for_their_slots` in `crates/sim/tests/races/successors.rs`
- `and_follows_them_to_their_next_owners` in `crates/sim/tests/races/successors.rs`
- `one_that_does_not_hear_the_owner_either_is_not_ready` in `crates/sim/tests/races/successors.rs`
