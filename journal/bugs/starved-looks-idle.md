+++
status = "mended"
+++

# starved-looks-idle: the status and the autoscaler took starved workers for idle ones

## How it showed
While [a shared host had collapsed](stays-collapsed.md) in an independent test, `ferry status` showed its workers as 0 to 5% busy. The autoscaler called the tier 38% busy, and shrank it.

## Cause
A worker's load was its packets, shed ones included, times what one costs on a core. That takes the worker to have a whole core.

## Fix
A worker counts as at least full for the time in which its switches shed packets for it.

## Cost
The autoscaler may add instances to a host that has no cores for them.

## Tests
- `a_worker_that_is_starved_of_its_core_counts_as_full_while_packets_are_shed` in `crates/protocol/src/overload/mod.rs`
