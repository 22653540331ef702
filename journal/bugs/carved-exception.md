+++
status = "mended"
+++

# carved-exception: a file's tenants were applied against the old routes

## How it showed
In an independent test one file gave a named tenant 10.1.0.0/16 out of the default tenant's /8, and added a route that kept 10.1.2.0/24 for the default tenant. All 50 flows of that /24 ended. While such a change waited for a dead switch, its hosts passed for the named tenant's. A named tenant lost flows in the reverse case. 1f2b04bf has these bugs too.

## Cause
A file's tenants are logged before its other keys, and their losses were worked out beside the old `edge.routes`. The first step of the change also held the new route back.

## Fix
From format 8 on, the tenants' record carries the default tenant's next prefixes if both change. The losses, and the warning of them, are those of the whole change. The new route [comes at once](parts-hide-tenant.md).

## Cost
One more kind of record in the log.

## Tests
- `hosts_keep_their_flows_if_one_change_gives_away_their_range_and_makes_them_an_exception` in `crates/protocol/tests/rules/first_steps.rs`
- `so_they_do_if_one_change_takes_back_their_range_and_drops_their_exception` in `crates/protocol/tests/rules/first_steps.rs`
