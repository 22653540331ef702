+++
status = "mended"
+++

# same-mac: a range's new holder with the same MAC address got the old holder's flows

## How it showed

By a reading of the code, and then in a slot alone. One change gave a range in `edge.routes` to another customer, whose route had the same `mac` behind another next hop. The old holder's servers then reached the new one. That was a leak between customers, with no fault.

## Cause

Nothing names the owner of a route in `edge.routes`, so its hosts were known by its `mac`. The same address behind another next hop was taken for a host that had migrated.

## Fix

That guess is gone. Hosts [keep their flows](../../docs/design/tenants.md#removals) only if they keep their `mac` at one of their next hops, by address and port, or if an old next hop lists them in `speaks_for`. It takes effect once format 8 is finalized, since every node must derive the same table from a change.

If a range changes hands behind the same `mac` and the same next hop, the tier is told nothing that could show it. Such a route must be removed first, or its holders be named tenants.

## Cost

A migration needed `--force` or a `speaks_for` entry already. With `--force` alone it now ends the hosts' flows.

## Tests

- `a_range_that_goes_to_another_host_with_the_same_mac_takes_no_flow_along` in `crates/flows/tests/slot/ending.rs`
- `but_a_gateway_is_replaced_with_its_flows_if_the_old_one_still_speaks_for_them` in `crates/flows/tests/slot/ending.rs`
