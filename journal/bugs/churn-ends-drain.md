+++
status = "open"
severity = "low"
breaks = ["N31"]
harm = "ended flows"
summary = "A backend that was left out loses its open connections if thousands of others in its network are left out at once."
when = "The table holds 8,192 ports of former backends. About 4,000 of them were left out within a minute, or nearly all still have connections."
effect = "Its connections are ended, and both ends are told."
remedy = "Keep the backend listed as `draining` until its connections have closed."
+++

# churn-ends-drain: thousands of later backends end a draining backend's connections

## How it showed
A review of the fix for [former-port-trimmed](former-port-trimmed.md) found that this part remained. It has been shown by the tests below, and not on real processes.

## Cause
The table remembers a fixed number of ports, and forgets one whether or not it still has flows. Those must then end, or their answers would leave from the NAT pool.

## Fix
Once backends that were left out take half of the list, workers report which draining backends have flows. The leader logs those again, which makes them the newest. So steady churn now pushes out only backends that have no flow.
That costs a slow search of every slot's flows for as long as the list is that full.

A report takes up to half a minute to have its effect. A burst that fills the other half before then still ends a drain. Such a change could wait for a report from every slot, which has not been built.

## Tests
- `a_backend_that_has_flows_outlasts_any_number_of_later_ones_that_have_none` in `crates/protocol/src/coordinator/leader/vips/former_ports.rs`
- `a_slot_reports_its_draining_backends_once_thousands_have_been_left_out` in `crates/flows/tests/slot/former_vips.rs`
- Expected to fail: `a_draining_backend_keeps_its_flows_through_its_own_networks_churn` in `crates/flows/tests/slot/former_vips.rs`
