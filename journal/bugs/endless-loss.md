+++
status = "open"
severity = "low"
harm = "wrong answer"
summary = "An overload that outlasts a successor's quarantine by two timeouts can let a dead owner's UDP flow be remapped."
breaks = ["B6"]
when = "An instance dies, and its successor sheds or drops packets in every timeout for 63 s (DNS) or six and a half minutes (other UDP). Every packet of one of the dead owner's flows is among those."
effect = "That flow's next packet gets another port or backend with no error. A stream that loses every packet for as long after its flow has ended can likewise reach its port's next client."
remedy = "Leave enough capacity for the loss of an instance."
+++

# endless-loss: short losses prolong a quarantine only for a bounded time

This is what is left of [outage-remap](outage-remap.md). It was found by reading, and has not been seen on real processes.

A successor cannot tell a new flow from a dead owner's flow whose packets have all been shed. If it waited for a timeout with no loss, one tenant's flood would have every lookup in those slots refused
for as long as it lasted, and the guards of streams would use up the ports. So it waits for the router's hold time and two more timeouts, which gives a live flow at least three more tries.

A switch could say whose packets it has shed, by slot or by a digest of the flow. The wait could then go on for those alone. That has not been built.

## Tests
- Expected to fail: `a_dead_owners_flow_is_refused_however_long_its_packets_are_shed` in `crates/flows/tests/slot/losses.rs`
