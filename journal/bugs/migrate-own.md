+++
status = "mended"
+++

# migrate-own: hosts in a range that was once another customer's lost packets when their next hop moved

## How it showed
In an independent test, a tenant moved a /24 of its /16 to another next hop while a switch was cut off. Another tenant had once had that /24, behind a third next hop. The move took one step instead of two, and 50 of 50 replies were dropped.

## Cause
The fix of [interim-admits-old-holder](interim-admits-old-holder.md) withheld the interim route for every removed route, wherever it had led.

## Fix
A removed route counts only if its hosts could send through one of the next hops that the interim route would have.

## Cost
If the last holder was behind the tenant's old next hop, the move still takes one step, and a late switch still drops those hosts' packets. The same changes describe two runs: in one the tenant's hosts are behind the old next hop, and in the other the last holder's still are. An interim route would send the tenant's answers to the latter.

## Tests
- `a_range_moves_in_two_steps_unless_its_last_holder_was_behind_the_old_next_hop` in `crates/protocol/tests/rules/hand_overs.rs`
