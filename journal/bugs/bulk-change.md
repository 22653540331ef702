+++
status = "open"
severity = "low"
breaks = ["N19", "D43"]
harm = "delay"
mechanism = "The log and its witnesses"
summary = "A change to all tenants of a very large tier can be followed by an election, and holds up a failover while it is made."
when = "One `ferry config --set` changes about 100,000 routes' worth of tenants, and the nodes' cores are slow or shared."
effect = "The command takes some seconds, and succeeds. A failover that falls in that time takes a second or two longer."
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

Those three causes went first, but the change still took 18 s and three elections. The rest of the work is in proportion to the change, so now the heartbeat does not wait for it.

From format 10 on, the log's client writes a key of its own while the leader's thread is computing, and with [each part](snapshot-deposes.md) of a large batch. That write succeeds only while the head is this leader's, and followers count it as they count the head.
A thread that hangs uses no time on a core, so it gets no heartbeat. One that computes gets it for five seconds at most. The members also share one copy of the change, and `ferry` and a relaying coordinator wait a second longer for each MiB of a request.

With every node on five cores, the independent test's change now took 7 s and no election, and an instance that died meanwhile was failed over after 4.8 s. That is one run.

## Cost

A leader in an endless loop is replaced after five seconds, and not one.

## What is left

With 16,000 tenants and every node on two or four cores, five runs of six had an election, and one of those had two. In the two runs whose log was read, it came after the change had been logged, when the leader wrote that it heard too few switches.
The switches probably stand still for over a second as they take the change in, and a follower whose view is a moment older takes over. It could wait until it has heard them anew.

## Tests

- `a_leader_whose_heartbeat_goes_on_keeps_its_office_and_its_requests` in `crates/protocol/tests/rules/repairs.rs`
- `followers_see_the_heartbeat_of_a_leader_that_is_at_work_and_of_no_other` in `crates/ferry/tests/log/parts.rs`
- `a_change_to_many_tenants_describes_the_first_and_only_counts_the_others` in `crates/wire/tests/config_change.rs`

No test is expected to fail. The election depends on the machine's speed, and the simulator's nodes take no time to take in a change.
