+++
status = "mended"
mechanism = "Next hops"
+++
# too-big-unlimited: errors about packets that are too big have no limit on their rate

## How it showed
In an independent test at 2c715550, 4,000 packets of 1,500 bytes for a VIP drew 4,000 errors in 0.4 s, in three runs of three. At a closed port they drew about 250. The errors are smaller than the packets.

## Cause
`Egress::fit_and_send` in `crates/protocol/src/next_hop/egress.rs` takes no token from the limit on replies.

## Fix
Each worker sends each /24 (in IPv6, /48) of the VIPs' clients `limits.stray_replies_per_s` of these errors a second, and 200 if that is lower. So a forger keeps no other network from finding its MTU.
Errors about translated flows are not limited. Only a tenant can open such a flow, and a limit would let it use up a server's errors for the other tenants.

## Cost
Beyond that rate a packet that is too big is dropped in silence, and counted as `too_big`.

## Tests
- `each_network_of_a_vips_clients_is_told_at_a_limited_rate_that_packets_are_too_big` in `crates/flows/tests/slot/replies.rs`
- The case `too-big:rate` in `tools/promises/cases/too_big.py`
