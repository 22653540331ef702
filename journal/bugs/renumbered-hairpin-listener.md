+++
status = "open"
severity = "low"
breaks = ["B13"]
harm = "wrong answer"
summary = "After a failover, a tenant that only listens to one of the tier's own VIPs can get another port with no error, if its backend has two VIPs."
when = "A tenant's UDP flow to one of the tier's own VIPs was shown to its backend under another port, because its public port had just reached that backend through another VIP. Then the balancer's owner dies, and the tenant sends nothing for a timeout."
effect = "The stream stops with no error, and the tenant's next packet gets another public port and perhaps another backend."
remedy = "Give each UDP VIP backend addresses or ports of its own."
+++

# renumbered-hairpin-listener: a tenant that listens to a VIP under another port is not told of a death

## How it showed
By reading, while [hairpin-listener](hairpin-listener.md) was mended, and then in a test of the slots alone.

## Cause
The backend sends to a port below 1536 of the pool's address, which stands for the NAT's real port. Only the dead owner knew which that was, so its successor cannot address an error to it.

## What a fix needs
The NAT could tell the client of each hairpinned flow that times out while the balancer's slot is not clean. That fails if both slots have died. Or the balancer could refuse such flows, and never renumber them. Neither was tried.

## Tests
- Expected to fail: `even_if_its_backend_was_shown_another_port` in `crates/flows/tests/slot/listeners.rs`
