+++
status = "mended"
+++

# who-held-packet: `ferry who` named another tenant for a packet that a move had held

## How it showed
In an independent test, a next hop answered a move's source 5 s late, so the destination [held its packets back](unanswered-release.md). Their flows ended meanwhile, and the ports were handed out again.
`ferry who` put 40 of 100 segments down to another tenant's host, and 38 to nobody. 2c715550 did the same.

## Cause
A packet that is held for order had no tie to its flow, and left whenever the wait was over.

## Fix
When the NAT log is told that a port is free, the packets that are held from that port leave, within 10 ms. To drop them would lose packets that had been accepted.
To keep the flow until they have left was weighed too. It would cover timeouts, but not `ferry flow kill`, a removal or a flow that gives way.

## Cost
With the NAT log on, the last packets of a flow that ends during such a wait can overtake its earlier ones, if the source's path really has stalled for that long.

## Tests
- `a_packet_that_is_held_for_order_leaves_when_the_nat_log_is_told_that_its_port_is_free` in `crates/protocol/src/next_hop/tests.rs`
