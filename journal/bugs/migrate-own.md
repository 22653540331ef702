+++
status = "open"
severity = "low"
breaks = ["B8"]
harm = "lost packets"
summary = "Hosts that move to another next hop can lose packets, if their range was once another customer's."
when = "A tenant moves part of its range to another next hop, another customer once had that part, and a switch is late to hear of the change."
effect = "That switch drops the hosts' packets from the new next hop until it has the change."
remedy = "Move such hosts only while every switch hears the leader."
+++

# migrate-own: hosts in a range that was once another customer's lost packets when their next hop moved

## How it showed
In an independent test, a tenant moved a /24 of its /16 to another next hop while a switch was cut off. Another tenant had once had that /24, behind a third next hop. The move took one step instead of two, and 50 of 50 replies were dropped.

## Cause
The fix of [interim-admits-old-holder](interim-admits-old-holder.md) withheld the interim route for every removed route, wherever it had led.

## Fix
One is written, and has yet to be merged. With it, a removed route counts only if it led to one of the next hops that the interim route would have. The table keeps those since [other-hop](other-hop.md).

## Tests
- Expected to fail: `a_range_moves_in_two_steps_unless_its_last_holder_was_behind_the_old_next_hop` in `crates/protocol/tests/rules/hand_overs.rs`
