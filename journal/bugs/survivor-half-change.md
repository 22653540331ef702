+++
status = "mended"
+++

# survivor-half-change: a restore took half of a change

## How it showed

An independent test lost the log while a new next hop waited for a silent switch. After `ferry confirm --survivor`, a tenant had the internal key `announced`, and no command could read the configuration. With a route in `edge.routes`, the range had neither its old route nor its new one.

## Cause

A table had only the first step of such a change, and the restore took that for the configuration.

## Fix

The table carries the second step too, and the restore takes the configuration that the operator asked for. A backup has always been restored in that way.

The configuration from before the change was the other candidate. But the first step has already put removals in force, and a range's next holder may be using it.

A table of format 9 cannot have the second step. From one of those, tenants keep their old next hops, and a range whose route is gone gets the one that was announced. The result is valid and readable, and the dry run shows it, but the rest of the change must be repeated.

## Cost

One more change of the table for each change that waits. Meanwhile the table has the waiting tenants, and the pool, the routes or the VIPs if those wait, twice.

## Tests

- `a_change_that_waited_for_a_switch_is_taken_whole` in `crates/protocol/tests/rules/restores/comparisons.rs`
- `in_format_9_such_a_change_leaves_every_range_a_route_and_a_configuration_that_can_be_read` in `crates/protocol/tests/rules/restores/comparisons.rs`
