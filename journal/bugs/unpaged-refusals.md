+++
status = "mended"
+++

# unpaged-refusals: nobody was paged while all new connections were refused

## How it showed
An independent test filled the NAT log's disk on every instance. 97% of new connections were refused, and the only alert was a ticket. Another found that a crash which broke connections raised no alert of its own.

## Cause
`FerryRefusingConnections` listed the four reasons that were to page, and a later one was missing.

## Fix
It lists those that do not page, so a new reason does. `FerryFailover` is new, and stands for 15 minutes after a failover.

## Cost
None.

## Tests
- `deploy/alerts-test.yml`, for `promtool test rules`
