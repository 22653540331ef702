+++
status = "mended"
+++

# churn-ends-drain: thousands of later backends end a draining backend's connections

## How it showed
A review of the fix for [former-port-trimmed](former-port-trimmed.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The table remembers a fixed number of ports, and forgets one whether or not it still has flows. Those must then end, or their answers would leave from the NAT pool.

## Fix
Once backends that were left out take half of the list, workers report which draining backends have flows. The leader logs those again, which makes them the newest. So steady churn now pushes out only backends that have no flow.
That costs a slow search of every slot's flows for as long as the list is that full.

A report takes up to half a minute to have its effect, and a burst can fill the other half before then. So the leader also refuses, unless it is forced, a change that would push out a backend which may have flows.
A backend is known to have none once every worker has been heard for a minute of that search, and none has reported it.

## Cost
A change that leaves out more than about 4,000 backends within a minute can be refused until that minute is over. `ferry vip remove` is never refused, though it also takes a place in the list. It can end a drain only if all 8,192 places are of backends that were left out, and the oldest has flows.

## Tests
- `a_backend_that_has_flows_outlasts_any_number_of_later_ones_that_have_none` in `crates/protocol/src/coordinator/leader/vips/former_ports.rs`
- `a_change_is_harmful_if_it_pushes_out_a_backend_that_has_not_been_seen_to_have_no_flows` in `crates/protocol/src/coordinator/leader/vips/former_ports.rs`
- `the_leader_refuses_to_leave_out_more_backends_than_the_table_can_let_drain` in `crates/protocol/tests/rules/edits.rs`
- `a_slot_reports_its_draining_backends_once_thousands_have_been_left_out` in `crates/flows/tests/slot/former_vips.rs`
