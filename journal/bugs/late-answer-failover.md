+++
status = "mended"
+++
# After a failover, a late answer to a hairpinned lookup can reach another tenant

Found by an independent test. It is not new: 1f2b04bf has it too.

## How it showed

One tenant made hairpinned lookups at a DNS VIP, an instance died, and another tenant made lookups at a second VIP with the same backend. In two runs 41 and 32 of 1,000 repeated answers to the first tenant reached the other. Without a death none did.

## Cause

The note that a backend may still answer a client's port dies with the slot, and the successor admits lookups after 5 s.

## Fix

A balanced lookup passes no answer whose identifier it has not sent, if its backend is shared or its client is in the pool. That needs no note.

Simple clients use one identifier for ever, so that is not enough. The NAT held a port down only towards the VIP that it had asked. It now also avoids that port towards the tier's other VIPs, and uses one order of ports towards all of them, so that its own successor avoids it too. This part takes effect once format 8 is finalized, since an owner and its successor must agree on the order.

To hold the port down towards all VIPs without exception would be exact. But all DNS VIPs together would then get only one resolver's share of a public address, with no fault. [A narrow case](late-answer-same-id.md) was therefore left, and has since been mended.

## Cost

By arithmetic, each hairpinned lookup leaves 9 more bytes in the NAT's slot for two minutes.

## Tests

In `crates/flows/tests/slot/queries.rs`:

- `a_late_answer_does_not_pass_in_another_vips_flow_after_a_failover`
- `a_port_that_has_asked_one_vip_does_not_ask_another_while_there_are_others_though_its_owner_has_died`
