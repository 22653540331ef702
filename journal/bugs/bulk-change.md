+++
status = "open"
severity = "low"
breaks = ["N19", "D43"]
harm = "delay"
summary = "A change to all tenants of a very large tier can depose the leader a few times before it is made."
when = "One `ferry config --set` changes about 100,000 routes' worth of tenants, and the coordinators' cores are slow or shared."
effect = "The command takes some 20 s, with a few elections, and may give up with status 3. A failover that falls in that time takes a second or two longer."
remedy = "Change a few thousand tenants at a time."
+++

# bulk-change: a change to all tenants deposes the leader that is asked

## How it showed

In an independent test one file gave a quota to each of 16,384 tenants with 131,072 routes. The command gave up after 18 s and seven elections, and nothing was changed.

## Cause

The leader decides a change and writes it in one step, and its followers take over when the log's head has stood still for 700 ms. A profile put the decision alone at about 1.3 s:

| part | time | why |
| --- | --- | --- |
| Validation | 0.55 s | It ran three times, and formatted an error message for each next hop. |
| The history's entry | 0.47 s | It compared every tenant as JSON, and kept twelve lines. |
| Harms | 0.18 s | It compared the routes of tenants whose prefixes had not changed. |

## Fix

Those three causes are gone. With every node on three cores the same change now lands, but it still took 18 s and three elections, in one run.

What is left is in proportion to the change, which has 9 MB: it is hashed twice, encoded, written to etcd and applied, with no heartbeat in between. The leader could write one between the decision and the batch, and could announce in the head that a long write follows.

## Tests

- `a_change_to_many_tenants_describes_the_first_and_only_counts_the_others` in `crates/wire/tests/config_change.rs`

No test is expected to fail. The elections depend on the machine's speed, and the simulator's coordinators take no time to decide.
