+++
status = "open"
severity = "low"
breaks = []
harm = "outage"
summary = "A node that is cut off from the coordinators keeps a range's new holder waiting for as long as the cut lasts."
when = "A range or a VIP changes hands while a switch or an instance is cut off from the coordinators alone."
effect = "That node drops its share of the new holder's packets until the cut heals. If it is a switch, and the change gives a next hop in `edge.routes` new hosts, the new holder is served nowhere."
remedy = "Mend the path, or drain the node that `ferry config` says it waits for."
+++

# cut-node-delays-holder: a cut-off node keeps a range's new holder waiting

## How it showed

In an independent test's case, once [its leak](cut-worker-keeps-holder.md) was mended. With one of three instances cut off, the new holder got 555 of 800 answers.

## Cause

A running node gets its table only from the leader. Its peers can tell it [what to stop serving](../../docs/design/tenants.md#when-a-range-changes-hands), but not the new routes. And the second step of a change waits for every switch that is not dead.

## Fix

None has been tried. Switches and workers could pass the table's changes on to each other, and tell the leader which versions their peers have. To fence the node instead would end other customers' flows.

## Tests

- `a_worker_that_hears_no_leader_serves_the_next_holder_within_a_minute` in `crates/protocol/tests/rules/hand_overs.rs`, expected to fail
