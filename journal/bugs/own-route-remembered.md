+++
status = "open"
severity = "medium"
breaks = ["N7", "N8"]
harm = "lost packets"
summary = "A tenant that merges its own routes loses their traffic, if part of the range once went to another tenant."
when = "A tenant removes a route inside a wider one of its own with another `mac`, after part of that route went to another tenant."
effect = "The command needs no `--force`, but all frames from the removed route's `mac` are dropped as `changed_hands`."
remedy = "Keep the narrower route until its hosts send through the wider one's router."
+++

# own-route-remembered: a route is remembered as removed when only part of it changed hands

## How it showed
In an independent test a tenant had a /16, and a /24 inside it with another MAC address. One /32 of the /24 went to a second tenant. `tenant set --remove-route` of the /24 then succeeded without `--force`, and none of 100 open flows passed. It is new since 1f2b04bf.

## Cause
By a reading of the code, `remember` in `wire/src/removal/removed_routes.rs` records the whole /24 when a part of it is lost, and `has_sent` ignores that the wider route is the same tenant's.

## Fix
None was tried. Only the part that changed hands could be remembered, or each entry could name its tenant.

## Cost
Not known.

## Tests
- `a_tenant_may_merge_its_own_routes_after_one_host_has_gone_to_another` in `crates/protocol/tests/rules/hand_overs.rs`
