+++
status = "open"
severity = "high"
breaks = ["D105", "N59"]
harm = "wrong answer"
summary = "A late answer to a hairpinned lookup can reach another tenant through a new VIP."
when = "A DNS VIP is added with the backend of another, tenants use both through the NAT, and the backend answers an earlier lookup late or twice. It takes no fault."
effect = "One tenant receives the answer to another tenant's lookup."
remedy = "Give each VIP a backend address or port of its own."
+++
# A late answer to a hairpinned lookup can reach another tenant through a new VIP

Found by an independent test. It is not new: 1f2b04bf has it too.

## How it showed

A second VIP with the same backend was added 9 s after one tenant's hairpinned lookups, and another tenant made lookups at it. In two runs 43 and 36 repeated answers to the first tenant reached the other. None did if the VIP was added before the lookups.

## Cause

This is from a reading of the code. `may_send_until` in `crates/flows/src/slot/backend_streams.rs` notes nothing if the backend has only one VIP when the flow ends.

## A fix to try

None has been tried. Always note lookups whose client is in the pool, or check the identifiers of a shared backend's answers. The test shows the balancer's part: the old answer passes in the new flow.

## Tests

`a_late_answer_does_not_pass_in_the_flow_of_a_vip_that_was_added_since` in `crates/flows/tests/slot/queries.rs` is expected to fail.
