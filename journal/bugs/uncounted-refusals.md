+++
status = "mended"
+++

# uncounted-refusals: a tenant's count of refusals was false

## How it showed
`ferry tenant list` showed 0 refused for a tenant that had used up its address and been refused 42,224 times. A count of 1,524 became 0 when the leader was killed.

## Cause
Only the quotas counted refusals, and only the leader's memory had the sum.

## Fix
Every refused attempt to open a flow is counted. A worker numbers its counts and repeats them until the log has them, and the log keeps each tenant's total and each worker's last number.
Running totals for each pair of worker and tenant would have needed no answer from the leader, but a snapshot would have had up to a million of them.

## Cost
While some named tenant is being refused, the leader logs up to two small records a second.

## Tests
- `a_tenants_refusals_are_counted_once_whoever_leads` in `crates/sim/tests/races/tenants.rs`
- `a_tenant_that_has_used_up_its_own_address_is_named_and_its_refusals_are_counted` in `crates/sim/tests/races/tenants.rs`
