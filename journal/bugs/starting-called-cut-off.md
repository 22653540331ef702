+++
status = "mended"
+++

# starting-called-cut-off: a starting instance is called cut off from its next hops

## How it showed

An independent test saw it during `ferry roll` in a tier with [8,000 next hops](new-next-hops.md).

## Cause

A worker's first report waits until it knows of every next hop, and the leader takes a worker with no report for one that has never been answered.

## Fix

A worker with no report is *starting* for two seconds, and 5 ms more for each next hop. Only after that is it cut off. A command takes a starting spare last, and its moves wait for the report.
The leader's own operations leave it out, since one whose pings never come back never reports, and they would keep commands waiting.

## Cost

An instance that never reports is named so much later: 42 s with 8,000 next hops.

## Tests

- `a_worker_that_is_still_pinging_its_next_hops_for_the_first_time_has_lost_none` in `crates/protocol/src/coordinator/detector/sides.rs`
