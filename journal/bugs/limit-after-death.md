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

These were weighed, and none was built:

| option | why not |
| --- | --- |
| A slot lends part of its limit to another of its worker, and both carry the loan when they move | Once they are apart, nothing pays it back. If the lender then dies, its successor has the whole part again, and the VIP exceeds its limit. |
| The failover cuts the parts of the inherited slots, and raises the others' by as much | It suits long connections only. Short ones fill the inherited slots within seconds, and would be refused where now they are not. |
| The leader arranges a loan when a slot refuses | It is sound, if the log has the loan. The lenders' parts are cut, they report that they are below the new ones, and only then are the borrowers' raised. Paying back is the same in reverse. That takes a report, a record and a field of the table. |

With a part *f* of the slots lost, the others fill to 1 + *f* times what they had. So the bug matters in small tiers: with 40 instances, refusals begin 2.5% sooner than usual.

## Tests
- `after_a_death_a_vip_takes_back_its_clients` in `crates/protocol/tests/rules/floods.rs`, expected to fail
