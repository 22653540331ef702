+++
status = "mended"
+++
# A late answer to a hairpinned lookup can reach another tenant through a new VIP

Found by an independent test. It is not new: 1f2b04bf has it too.

## How it showed

A second VIP with the same backend was added 9 s after one tenant's hairpinned lookups, and another tenant made lookups at it. In two runs 43 and 36 repeated answers to the first tenant reached the other. None did if the VIP was added before the lookups.

## Cause

`may_send_until` in `crates/flows/src/slot/backend_streams.rs` noted nothing if the backend had only one VIP when the flow ended.

## Fix

A lookup whose client is in the pool is always noted. Other clients keep their ports, and for them [the check of identifiers](late-answer-failover.md) keeps the old answer out. To note their lookups too would cost a busy public resolver memory that `max_flows` does not bound.

## Cost

By arithmetic, each hairpinned lookup leaves 36 bytes in the balancer's slot for two minutes, and 9 more for each further identifier.

## Tests

In `crates/flows/tests/slot/queries.rs`:

- `a_late_answer_does_not_pass_in_the_flow_of_a_vip_that_was_added_since`
- `nor_does_it_with_the_same_identifier_after_the_backend_has_changed_its_vip`
