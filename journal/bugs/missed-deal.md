+++
status = "open"
severity = "medium"
breaks = ["D33"]
when = "A switch is cut off from the coordinators before the slots are first assigned."
effect = "It drops packets, yet stays ready."
remedy = "Route traffic to a new tier once every switch has the leader's `table_version`."
+++

# missed-deal: a switch that misses the first deal drops live flows' packets

Part of it is mended. 

## How it showed
In the simulator a switch stopped hearing the coordinators before the slots were first dealt out. A connection was opened by another switch, and its server wrote by this one, which was ready and dropped the packet as `no_owner`.
It did so even if it heard the owner. The flow is live, but the packet was never numbered, so no accepted packet is lost.

## Cause
In that switch's table no slot has an owner. It asked workers for redirects only while it was new, or sent a slot to a worker that was gone. And it stores a packet only on a link to an owner.

## Fix
While any slot has no route, a switch asks each worker with a newer table to redirect it, as a new switch does.

That leaves a switch that does not hear the owner either. It cannot tell that tier from one with no instance, whose packets it must not keep for ever. To keep them it would need a store that belongs to no link, and a rule for when to give them up. That was not tried.

## Cost
No format changes. Such a switch still drops a slot's packets until the owner has next asked it for a lease and answered, about half a second.

## Tests
- `a_switch_that_has_missed_the_first_deal_asks_the_owners_for_their_slots` in `crates/sim/tests/races/successors.rs`
- `and_follows_them_to_their_next_owners` in `crates/sim/tests/races/successors.rs`
- `one_that_does_not_hear_the_owner_either_keeps_its_packets` in `crates/sim/tests/races/successors.rs`, expected to fail

## Known issue
If a switch is cut off from the coordinators before a tier's slots are first dealt out, it drops the packets for each instance that it has not heard since, where it would otherwise keep them. It has not accepted them, and counts them as `no_owner`, but stays ready if it hears another instance. Route traffic to a new or restored tier only once every switch's `table_version` is the leader's.

## Review
The first test fails without the fix. In 120 scripted runs the owner then crashed, restarted, was drained, was fenced alive or shared its slots out, and the switch's route was right each time. Twelve such runs are now a test, which passes without the fix too. 1,800 fresh seeds pass.
By reading, the fix only asks more often: a worker redirects only while it has a lease, once for each request for one, and a switch takes only a later epoch.
Reasoned, not shown: if the log is [rewound](rewound-log.md) to before the first deal and deals again, such a switch keeps the first deal's routes, and its table shows no conflict.

## The conditions in full
If a switch is cut off from the coordinators before a tier's slots are first dealt out, it drops the packets for each instance that it has not heard since, where it would otherwise keep them. It has not accepted them, and counts them as `no_owner`, but stays ready if it hears another instance. Route traffic to a new or restored tier only once every switch's `table_version` is the leader's.
