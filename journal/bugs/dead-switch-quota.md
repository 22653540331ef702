+++
status = "mended"
+++

# dead-switch-quota: beside a dead switch, a tenant or a VIP with a limit was refused nearly everything

## How it showed

Two independent tests killed one switch of three. A tenant at a quarter of its `max_ports` was refused from 22 s on, until `ferry forget`, and so was a VIP with `max_flows`. A drain was refused because 63,838 flows did not fit, of which 6,650 were live. A forwarded port went on refusing UDP, and a host changed its public address.

## Cause

Flows that have timed out are kept while a silent switch may have packets for them, and they counted as live. A slot gave up on that switch only for want of ports or room.

## Fix

Such flows are still kept, but a second after their timeout they count against no quota, limit or plan. A packet makes them count again. A slot also gives up for a port that waits to be forwarded, and before it lets a host's pairing give way.

## What else was considered

To give up on the switch at each such refusal. That refuses the tenant for the router's hold time and a timeout first, and loses a frozen switch's packets for no need.

## Cost

While a switch is silent, a slot reads the records that are past their timeouts three times a second. A tenant may then hold more ports than its quota, and flows that a waking switch revives can take it or a VIP over the limit until they end.

## Tests

- `flows_that_are_kept_for_a_dead_switch_count_against_no_quota_limit_or_plan` in `crates/flows/tests/slot/limits.rs`
- `nor_do_they_keep_a_port_from_being_forwarded` in `crates/flows/tests/slot/limits.rs`
- `nor_do_they_drive_a_host_from_its_address` in `crates/flows/tests/slot/limits.rs`
