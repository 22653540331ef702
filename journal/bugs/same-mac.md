+++
status = "open"
severity = "medium"
breaks = ["D99"]
harm = "wrong answer"
summary = "A range's new holder gets the old holder's packets if their routes have the same `mac`."
when = "One change gives a range in `edge.routes` to another customer, whose route has the same `mac`."
effect = "The old holder's flows go on, so their servers' packets reach the new holder."
remedy = "Make each customer a named tenant, or remove the route in one change and add it in the next."
+++

# same-mac: a range's new holder with the same MAC address gets the old holder's flows

## How it showed

By reading, and then in a slot alone.

## Cause

Nothing names the owner of a route in `edge.routes`, so [its hosts are known by its `mac`](../../docs/design/ending-flows.md#removals). The same address behind another next hop is taken for a host that has migrated,
unless the configuration shows it in two places.

## Fix

None yet. If the route does not change at all, none can exist: the configuration and the server's packets are the same whether or not a silent host has been replaced.

If the next hop changes, the tier sees a change that could mean either. Such a change already needs `--force` or a `speaks_for` entry, since the old next hop may no longer send for the range.
The tier could end the flows unless it has that entry, as it does when the `mac` changes. A forced migration would then end its flows too.

## Tests

- `a_range_that_goes_to_another_host_with_the_same_mac_takes_no_flow_along` in `crates/flows/tests/slot/ending.rs`, expected to fail
