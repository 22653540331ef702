+++
status = "mended"
+++

# removal-forgotten: the table forgot a removal that a worker had yet to hear of

## How it showed

An independent test cut an instance off from the coordinators, gave a range to another customer, and then took 4,096 routes from an unrelated tenant. After the cut had healed and the command had returned 0, a third of the old holder's flows still delivered to the new one.

## Cause

The table kept the last 4,096 removals, whoever lacked them.

## Fix

The leader refuses a change that would push out a removal which a worker or a live switch lacks. A named tenant's removal does not count, since its flows can reach no other tenant.
From format 8 on, named tenants' removals have 4,096 places of their own. So a cut-off node delays a change only once 4,096 backends, VIPs or ranges of `edge.routes` have been removed during the cut.

At first the leader went by the version that each worker reported, and did not wait for its slots' sweeps. A review pointed out that a removal could still be missed if 4,096 more of its kind came before those were done. That is a second or so, or as long as the worker has no lease.
From format 10 on, a worker also reports how far its slots have been swept. That figure lags by a lease or two, so that a slot which moves unswept is reported by its next owner before the last one stops. The cost is that a change is refused for up to two leases if it would push out a removal as new as that.

## What is left to the operator

- A range that changes hands [behind the same `mac` and next hop](same-mac.md) changes nothing in the configuration, and its frames look just as before. No system could tell that from a range that has not changed hands.
- A `speaks_for` entry says that the hosts behind two next hops are the same. The configuration and the frames are the same whether that is true or not, so the tier can only take its word.
- What [format 7 never stored](unmended-in-format-7.md) is in no log or table.

## Tests

- `a_named_tenants_many_removals_do_not_hide_a_hand_over_from_a_worker_that_is_behind` in `crates/protocol/tests/rules/hand_overs.rs`
- `no_change_makes_the_table_forget_a_removal_that_a_node_lacks` in `crates/protocol/src/coordinator/leader/rollout.rs`
- `the_table_forgets_no_removal_for_which_a_slot_has_yet_to_be_swept` in `crates/protocol/tests/rules/upkeep.rs`
