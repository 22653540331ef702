# unanswered-strays: a ping to the tier, a tenant's echo reply and GRE get no answer

**Open.**

## How it showed
The protocol says that a packet which has no flow and cannot open one gets a reset or an ICMP error. `tools/promises/run strays` sent four that got neither:
a ping to a VIP, a ping to a public address, and a tenant's echo reply and GRE.

## Cause
Only workers answer, and a packet reaches one by its flow's key. These can have no key, so the switch drops them, and counts them as `no_flow` or `unsupported_protocol`.

## Fix
None was tried. They could be steered by their addresses alone, to a worker that only refuses them. But a switch knows the answers to [markers](next-hops.md) by the fact that they cannot be steered,
and a worker's fast path trusts that the switch has read each packet as a flow's. Both would have to change with it.

## Cost
None.

## Tests
Expected to fail: `what_can_never_have_a_flow_is_answered_too` in `crates/flows/tests/slot/replies.rs`.

## Known issue
A ping to a VIP or a public address, a tenant's echo reply, and any protocol but TCP, UDP and ICMP are dropped and counted with no ICMP error, so their senders wait for a timeout. Probe a VIP on its service's port.
