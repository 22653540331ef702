+++
status = "mended"
+++

# limit-after-death: after a death, a VIP refused its returning clients at 70% of its limit

## How it showed
A VIP had 3,200 of its 4,000 connections, in four slots. One of two instances died, and its clients connected again. About 400 of them were refused.

## Cause
Each slot enforced its own part of `max_flows`. The surviving slots were still nearly full, and the clients returned to all slots alike.

## Fix
A worker that has inherited slots pools its slots' parts. Any other still goes slot by slot, which holds the limit exactly through any move.

## Cost
If pooled slots move apart while they are uneven, the emptier ones can fill up, and the VIP exceeds its limit until the fuller ones' extra flows end.
Slots that a spare inherits are not pooled with the survivors', so there the refusals remain. Only a count for the whole tier could mend both.

## Tests
`after_a_death_a_vip_takes_back_its_clients_and_no_more_than_its_limit` in `crates/protocol/tests/rules/floods.rs`.
