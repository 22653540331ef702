+++
status = "mended"
+++

# endless-catch-up: a node that misses some changes of a large configuration never catches up

## How it showed
With 4,096 VIPs, a switch was cut off during 70 changes. 30 s after the cut it lacked them all, and the leader had closed its connection 60 times as oversized.

## Cause
Each change holds the whole configuration, they were kept by count, and all that a node lacked went in one frame.

## Fix
At most 2 MiB of changes are kept. A node that is further behind gets the table.

## Cost
Each change is encoded once more as it comes, and once as it goes. After 1,000 large changes a coordinator had 23 MB, where it had 459.

## Tests
- `what_brings_a_node_up_to_date_fits_a_frame` in `crates/protocol/tests/rules/upkeep.rs`

On the shipped program the switch catches up, with no election and no closed connection.

## Review
Only read, a single change of over 2 MiB too, after which a node gets the table. Nothing was found.
