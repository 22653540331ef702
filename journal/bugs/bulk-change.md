+++
status = "open"
severity = "medium"
breaks = ["N19"]
harm = "refusal"
summary = "A change to all tenants of a very large tier deposes each leader that is asked, and is not made."
when = "One `ferry config --set` changes about 100,000 routes' worth of tenants."
effect = "The command gives up with status 3 after several elections."
remedy = "Change a few thousand tenants at a time."
mechanism = "Configuration"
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

## Tests

None is written yet.
