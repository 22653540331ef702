+++
status = "open"
severity = "low"
breaks = ["D92"]
harm = "delay"
summary = "With tens of thousands of backends, each edit of a VIP takes 0.6 s and grows every log member's memory by 5 MB."
when = "The tier has tens of thousands of backends, and VIPs are edited one at a time."
effect = "Edits are slow, and each member of the log takes 900 MB of memory after 150."
remedy = "Make many edits in one change, with `ferry config --set`."
mechanism = "The log and its witnesses"
+++
# vip-edits-grow-log: with very many backends, each edit of a VIP grows the log's members by megabytes

## How it showed
In an independent test at 2c715550 with 32,768 backends, each edit of one VIP took 0.6 s and grew every log member by 5 MB. They had 900 MB after 150 edits. It was not seen whether that growth ends.
The time may explain why the case `big-log` [gave no verdict in 14 minutes](../runs/last-check-of-format-9.md).
In the case below, 30 edits grew a member's memory by 155 MB. Its database grew by 16 MB.

## Cause
Not traced.

## Tests
- Expected to fail: the case `largest:edits` in `tools/promises/cases/largest_tiers.py`
