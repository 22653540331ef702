+++
status = "mended"
mechanism = "The log and its witnesses"
+++
# vip-edits-grow-log: with very many backends, each edit of a VIP grows the log's members by megabytes

## How it showed
In an independent test at 2c715550 with 32,768 backends, each edit of one VIP took 0.6 s and grew every log member by 5 MB. They had 900 MB after 150 edits. It was not seen whether that growth ends.
The time may explain why the case `big-log` [gave no verdict in 14 minutes](../runs/last-check-of-format-9.md).
In the case below, 30 edits grew a member's memory by 155 MB. Its database grew by 16 MB.

## Cause
Each edit logs all VIPs, which take over 2 MB, and so makes a snapshot due as well. etcd keeps its last 1,000 to 2,000 entries in memory, whatever their size. That is from reading, and agrees with the 5 MB for each edit.

## Fix
Large values are [compressed and stored in parts](snapshot-deposes.md). The case's 30 edits now grow a member by 14 MB, and not 155. No entry has much over 128 KiB, so the entries that a member keeps have a bound too.

## Cost
None was measured. An edit still sends the whole configuration through the API and to every node, so it takes time in proportion to that.

## Tests
- The case `largest:edits` in `tools/promises/cases/largest_tiers.py`
