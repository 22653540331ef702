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

A switch could say whose packets it has shed, by slot or by a digest of the flow. The wait could then go on for those alone. That has not been built, and would leave the packets that a full socket drops, which no process sees.
It would also add work for each shed packet, just when the switch is short of time. And a flood of forged flows would fill any digest of bounded size, so the wait would still need its bound.

## Why no system could mend all of it
Let a switch's socket overflow for an instant in every timeout, from a death until some time *t*. In one run the dead owner's client sends just at those instants. In the other it has never sent. In both it sends at *t*.
Every node has seen the same, so it either passes both packets or refuses both. To pass remaps the first run's flow. To refuse, whatever *t* is, refuses every new flow once for as long as the losses last,
and a stub resolver, which uses a new port for each try, is then never served. So a system can bound the refusals or rule out the remap, but not both. Only the length of the bound is a choice.

An independent reading could not break that. It covers only packets that no process has seen, and not those that a switch sheds, so this stays a bug.

## Tests
- Expected to fail: `a_dead_owners_flow_is_refused_however_long_its_packets_are_shed` in `crates/flows/tests/slot/losses.rs`
