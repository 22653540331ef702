+++
status = "open"
severity = "low"
breaks = ["N28"]
harm = "refusal"
summary = "After a death, a VIP refuses its returning clients at 70% of its limit."
when = "An instance dies while a VIP has most of its `max_flows`, and its clients connect again."
effect = "Those that land in the surviving slots are refused, though the VIP is well below its limit."
remedy = "Set `max_flows` to half as much again as the VIP needs, or have clients retry from another port."
+++

# limit-after-death: after a death, a VIP refuses its returning clients at 70% of its limit

## How it showed
A VIP had 3,200 of its 4,000 connections, in four slots. One of two instances died, and its clients connected again. About 400 of them were refused.

## Cause
Each slot enforced its own part of `max_flows`. The surviving slots were still nearly full, and the clients returned to all slots alike.

## Fix
None yet. A worker that had inherited slots pooled their parts of the limit, which passed the test below. That was taken out again: once pooled slots move apart, the emptier ones
fill up and the VIP exceeds its limit, which N28 rules out. Nor did it help where a spare was the successor. A count for the whole tier, as tenants' quotas have, lags by seconds, so it would exceed the limit too.

A fix that keeps the limit needs the log. If a part *f* of the slots dies, the failover can cut their parts of the limit to *f* times the usual, since they start empty, and raise the others' by *f*.
That adds up to the limit, and is just where the clients return. But the loan must be paid back as flows end, or the inherited slots refuse early in their turn. Only the leader can know when the others have shrunk,
so that takes reports, a record and a field of the table. It has not been built.

## Tests
- `after_a_death_a_vip_takes_back_its_clients` in `crates/protocol/tests/rules/floods.rs`, expected to fail
