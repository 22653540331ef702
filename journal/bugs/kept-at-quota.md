+++
status = "mended"
+++

# kept-at-quota: a live flow that was kept for a loss was refused at a quota, and `ferry flow` denied it

## How it showed
In an independent test, a switch lost one round of 100 streams, and their tenant reached its `max_ports` before the next. All were refused, no client was told, and all got other ports later.
`ferry flow` also said that there was no such flow.

## Cause
A kept flow counts against no quota, so its next packet was treated like a new flow's. The refusal went to the server. `ferry flow` went by the flow's deadline alone.

## Fix
A flow that may have lost a packet goes on whatever the quota says, and so does any kept flow whose server sends a datagram. `ferry flow` finds every flow that would pass a packet.

## Cost
After a loss, a tenant or a VIP can be over its limit by the flows that were kept. It opens no new one until it is under it again.

## Tests
- `a_flow_that_may_have_lost_its_packets_goes_on_though_its_vip_has_filled_up_meanwhile` in `crates/flows/tests/slot/losses.rs`
- `a_flow_that_is_kept_is_found_by_an_operator` in `crates/flows/tests/slot/losses.rs`
