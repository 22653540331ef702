+++
status = "mended"
+++

# viewer-traces-shed: a viewer's traces made a worker shed live traffic

## How it showed

In an independent test the tier had 4,096 VIPs with 8 backends each, and a viewer asked for traces in a loop. A worker that was 60% busy shed up to a fifth of its packets.

## Cause

A trace runs on a copy of the slot and of the worker's context, on the packet thread. That copied all VIPs and backends, which took 15 ms, and nothing spaced traces out.

## Fix

The copy borrows the configuration. A worker makes 100 traces a second at most, and copies no more than 500,000 flows a second for them.

## Cost

Beyond that rate a trace may come back without the instance's answer, whoever has asked for it.

## Tests

- `a_copy_has_the_only_policy_and_gives_it_back` in `crates/flows/src/context.rs`
- `a_worker_makes_few_traces_in_a_second_and_fewer_of_a_full_slot` in `crates/flows/tests/slot/limits.rs`
