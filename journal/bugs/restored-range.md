+++
status = "open"
severity = "low"
breaks = []
harm = "wrong answer"
summary = "After a restore, a range's new holder can pass for the one in the backup."
when = "The log is restored from a backup that was taken before a range changed hands behind the same next hop. The range is in `edge.routes`, or no surviving node remembers the change."
effect = "The new holder passes for the old one: the NAT log gives the old name, and answers go to the old `mac`."
remedy = "Take a backup after each such change. After a restore, repeat the later changes before the router sends traffic again."
+++

# restored-range: a restore can give a range back to its former holder

## How it showed

By reading, and then in the log's state machine alone.

## Cause

A restore brings back the backup's routes. Surviving nodes report the hosts that *named* tenants have lost since, and the new leader takes those away again. That leaves out:

- ranges in `edge.routes`, though the survivors' tables list those removals too;
- removals older than the last 4,096;
- survivors that are first heard after the slots have been dealt out;
- the case in which no node survives.

## Fix

None yet. The first three can be mended. The last can too, at a price: a restored tier that hears no survivor could pass no tenant's packets until the operator has confirmed its configuration.

## Tests

- `hosts_that_have_changed_hands_since_the_backup_do_not_go_back_to_their_old_tenant` in `crates/protocol/tests/rules/restores.rs`
- `nor_do_those_of_the_default_tenant_go_back_to_their_old_mac` in `crates/protocol/tests/rules/restores.rs`, expected to fail
