+++
status = "mended"
+++
# swallowed-refusal: after a failover, the NAT dropped the tier's own errors about hairpinned lookups

## How it showed
In an independent test, 16 s after a death, tenants sent DNS to the tier's own VIPs. None of 100 was told of a closed port, and none of 53 that its flow had ended when its backend was removed. So their next queries changed backends unawares.

## Cause
A successor's lookups pass only answers and errors that have their own identifiers. The tier's own refusals quote only the UDP header, and its notices have no query to quote.

## Fix
An error passes all the same if it is about one of the tier's own addresses and quotes no data. A VIP has one flow for each public port, whichever query opened it, so that error is about the present client's flow too.

## Cost
For two timeouts after a failover, such a lookup may be refused by an error that was meant for the port's last client.

## Tests
- `after_a_failover_a_tenant_is_told_that_a_vip_has_refused_its_query_or_ended_its_flow` in `crates/flows/tests/slot/reaching.rs`
