+++
status = "open"
severity = "medium"
breaks = ["D86", "D99"]
harm = "wrong answer"
summary = "After a restore that no node and no switch's disk has outlived, a range's new holder can pass for the one in the backup."
when = "A backup from before a range changed hands is restored, every switch and instance has restarted, and no switch has its disk. Or the only survivor is heard after the slots have been dealt out, and until then. Or an older backup was restored first, while nodes of format 7 still ran."
effect = "The new holder passes for the old one: the NAT log names the wrong customer, and answers go to the old `mac`."
remedy = "Take a backup after each such change, and leave the nodes running for a restore. If none survived, nor any switch's disk, repeat the later changes before the router sends traffic again."
+++

# restored-range: a restore can give a range back to its former holder

## How it showed

A reading of the code found it.

## Cause

A restore brings back the backup's routes, and only a surviving node can say that one has changed hands since.

## What is mended

The leader [compares the backup with a survivor's whole table](../decisions/restore-comparison.md). That covers ranges in `edge.routes`, any number of removals,
and a survivor that is first heard after the slots have been dealt out. If an operator has also changed the configuration by then, the differences are only listed.

A switch that has restarted offers the table on its disk, so a power cut of the whole site no longer hides the later changes. That costs one introduction from each switch, and the transfer of one table.
A switch that restarts again between its join and that offer has overwritten its file.

## What is left

Take two runs with the same backup. In one nothing changes afterwards. In the other a range goes to a new holder behind the same next hop. If the log, every process and every switch's disk
are then lost, the restored tier starts from the same bytes in both. So it must either serve the range in both, or withhold it in both.

It could withhold it in both, and pass no tenant's packets until the operator has confirmed the configuration. That would add a step to every such restore, and one that follows
the released runbook would carry no traffic. It has not been built.

## Tests

- `a_range_of_the_default_tenant_does_not_go_back_to_its_old_mac` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `a_survivor_that_is_heard_only_after_the_slots_are_dealt_out_is_compared_too` in `crates/sim/tests/races/histories.rs`
- `a_restore_that_no_node_has_outlived_is_compared_with_the_tables_on_the_switches_disks` in `crates/sim/tests/races/histories.rs`
- `a_restore_that_hears_no_survivor_gives_no_range_back_by_itself` in `crates/protocol/tests/rules/restores.rs`, expected to fail
