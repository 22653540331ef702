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

The leader goes by the version that each worker reports, and does not wait for its slots' sweeps. So a removal could still be missed if 4,096 more of its kind came within the second or so that those take.

## Tests

- `a_named_tenants_many_removals_do_not_hide_a_hand_over_from_a_worker_that_is_behind` in `crates/protocol/tests/rules/hand_overs.rs`
- `no_change_makes_the_table_forget_a_removal_that_a_node_lacks` in `crates/protocol/src/coordinator/leader/rollout.rs`
