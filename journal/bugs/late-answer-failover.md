+++
status = "open"
severity = "high"
breaks = ["D105", "N59", "N1"]
harm = "wrong answer"
summary = "After a failover, a late answer to a hairpinned lookup can reach another tenant."
when = "Two DNS VIPs share a backend, an instance dies between two tenants' hairpinned lookups at them, and the backend answers the first late or twice."
effect = "One tenant receives the answer to another tenant's lookup."
remedy = "Give each VIP a backend address or port of its own."
+++
# After a failover, a late answer to a hairpinned lookup can reach another tenant

Found by an independent test. It is not new: 1f2b04bf has it too.

## How it showed

One tenant made hairpinned lookups at a DNS VIP, an instance died, and another tenant made lookups at a second VIP with the same backend. In two runs 41 and 32 of 1,000 repeated answers to the first tenant reached the other. Without a death none did.

## Cause

This is from a reading of the code. The note that a backend may still answer a client's port dies with the slot, and the successor admits lookups after 5 s.

## A fix to try

None has been tried. Until the lost notes would have expired, pass a shared backend's answer only if it has the identifier of one of the flow's queries. The test shows the balancer's part: the old answer passes in the new flow.

## Tests

`a_late_answer_does_not_pass_in_another_vips_flow_after_a_failover` in `crates/flows/tests/slot/queries.rs` is expected to fail.
