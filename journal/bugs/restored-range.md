+++
status = "open"
severity = "medium"
breaks = ["D86", "D99"]
harm = "wrong answer"
summary = "After a restore that no switch or instance has outlived, a range's new holder can pass for the one in the backup."
when = "A backup from before a range changed hands is restored, and every switch and instance has restarted. Or the only survivor is heard after the slots have been dealt out, and until then. Or an older backup was restored first, during an upgrade that is not finalized."
effect = "The new holder passes for the old one: the NAT log names the wrong customer, and answers go to the old `mac`."
remedy = "Take a backup after each such change, and leave the nodes running for a restore. If none survived, repeat the later changes before the router sends traffic again."
+++

# restored-range: a restore can give a range back to its former holder

## How it showed

A reading of the code found it.

## Cause

A restore brings back the backup's routes, and only a surviving node can say that one has changed hands since.

## What is mended

The leader [compares the backup with a survivor's whole table](../decisions/restore-comparison.md). That covers ranges in `edge.routes`, any number of removals,
and a survivor that is first heard after the slots have been dealt out. If an operator has also changed the configuration by then, the differences are only listed.

## What is left

With no survivor, a tier in which nothing has changed since the backup looks the same as one in which a range has changed hands. Two things have not been tried.
A switch that has restarted could offer the table on its disk. And a tier that hears no survivor could pass no tenant's packets until the operator has confirmed
its configuration, which would add a step to every such restore.

## Tests

- `a_range_of_the_default_tenant_does_not_go_back_to_its_old_mac` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `a_survivor_that_is_heard_only_after_the_slots_are_dealt_out_is_compared_too` in `crates/sim/tests/races/histories.rs`
- `a_restore_that_hears_no_survivor_gives_no_range_back_by_itself` in `crates/protocol/tests/rules/restores.rs`, expected to fail
