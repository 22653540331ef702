+++
status = "mended"
+++

# quota-ratchet: each rescale let a tenant at its quota take more ports

## How it showed
A tenant with a quota of 1,000 kept trying while the tier went from two workers to one and back. It began with 1,098 ports, and had 1,392 after fifteen rounds.

## Cause
Each worker allows its part of the quota and a margin for chance. A tenant filled the margin, the slots moved on, and other slots had their turn.

## Fix
The leader adds up the workers' reports, and tells them which tenants are at their quota in the tier as a whole. A worker gives those a port only in place of one that they have given back there.

Two other rules were weighed, by reasoning alone. A margin in proportion to a worker's slots only slows the ratchet: each new division of the slots still leaves some worker
below its allowance, and nothing lowers the others. To refuse a listed tenant outright would refuse one that has just closed all its connections, for the two seconds that the list lags.

The first version took a tenant off the list as soon as the sum was below its quota, scaled by the slots that the log gave each worker. On real processes the count then rose from 1,098 to 1,144 in one
of twenty rescales, most likely because a source reports after its release and before the flip. Workers now say how many slots they have, and while slots move a tenant stays listed down to three quarters of its quota.

## Cost
One small message a second to each worker. A tenant that first reaches its quota in mid-rescale can still fill the margins of those two seconds, once.

## Tests
- `rescales_give_a_tenant_that_is_at_its_quota_no_more_ports` in `crates/sim/tests/races/tenants.rs`
- `a_tenant_that_is_at_its_quota_in_the_whole_tier_gets_a_port_only_for_one_that_it_gave_back` in `crates/flows/tests/slot/tenants.rs`
