+++
status = "mended"
+++
# Beside a dead switch, a tenant or a VIP could have any number of flows

Found by an independent test. It came with the fix of [dead-switch-quota](dead-switch-quota.md), and 1f2b04bf does not have it.

## How it showed

One switch of three was dead. UDP clients fell silent for their timeout, others opened flows, and the first sent again. Under a limit of 1,280, a tenant had 5,340 working flows and a VIP 4,786.

## Cause

A flow that is kept past its timeout stops counting. Any packet made it live again, with no look at the limit.

## Fix

A packet that reached the tier after the flow's timeout revives it only if the quota or the limit has room. Otherwise it is refused as a new flow would be. The record stays, for any packet that the silent switch has.

## Cost

At the limit, a flow is refused whose packets all went into the silent switch for a whole timeout, until there is room or that switch delivers them.

## Tests

`a_packet_that_comes_after_such_a_flows_timeout_revives_it_only_within_the_limit` in `crates/flows/tests/slot/limits.rs`
