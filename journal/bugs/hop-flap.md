+++
status = "open"
severity = "low"
breaks = ["D18"]
harm = "reordering"
summary = "After an instance is cut off from the switches, flows change between healthy next hops, which can reorder their packets."
when = "A route has several next hops and a health check, and an instance hears no switch for over half a second."
effect = "For up to a second as the cut begins and as it ends, flows go to another healthy next hop. Where the paths differ in length, their packets may be reordered."
remedy = "None is known."
+++

# hop-flap: a cut from the switches moves flows between healthy next hops

## How it showed
In an independent test, flows changed next hop 281 times in six cuts of 3 s. Nothing was lost or reordered, but the paths were equally long.

## Cause
Answers to pings come through the switches. So the next hops fall silent one by one, and the first to be heard again takes the others' slots.

## Fix
A worker could count no silence while it hears no switch. It would then find a next hop that has died during the cut later than it does now.

Commit 9d3d1b0f has a fix: flows leave a next hop only while others answer.
It is not merged, because that commit and 09de829f together make `a_flow_that_fails_over_does_not_overtake_what_is_held_for_order_of_it` lose a packet, and that loss has not been traced.

## Tests
Expected to fail: `a_worker_that_is_cut_off_keeps_its_flows_with_their_next_hops` in `crates/protocol/src/next_hop/tests.rs`.
