+++
status = "limit"
harm = "refusal"
summary = "After an instance's death, each new UDP flow in its slots is refused for a second."
severity = "medium"
breaks = ["B16"]
when = "An instance dies."
effect = "For one idle timeout, each new UDP flow in its slots is refused for a second before it is admitted. That is 10 s for DNS, and up to two minutes otherwise."
remedy = "Drain an instance before you stop it."
+++

# udp-after-death: after a death, a tier with room refuses new UDP

## Why it is a limit
This is not mended. Flows die with their owner, and no other node learns of them. Take two runs with the same death. In one a client had a UDP flow with the dead owner, and in the other it had none.
In both it sends the same datagram just under one timeout later, and its server is silent. The survivors see the same in both, so they do the same.
To open a flow remaps a live one in silence in the first run. So they must refuse, and in the second run that refuses a new flow.

The proof covers a client's first packet. A retry from the same port is [admitted a second later](../decisions/refuse-once.md), but for the cases that [the design](../../docs/design/failover.md#udp-and-echoes) lists.
That retry cannot be told from one whose refusal was lost on the way, or dropped by the client's firewall. Such a client [gets its new port unawares](lost-refusal.md).

## How it showed
After a kill, the dead owner's slots refuse new DNS and NTP for 5 s, pings for a minute and other UDP for two, though the tier is empty. New connections may be refused only while capacity is short.

## Cause
It is the heir's [quarantine](../../docs/design/failover.md#udp-and-echoes), and is on purpose.

## Fix
None can exist unless flows outlive their owner. Take two runs with the same death. In one a client had a flow with the dead owner, and in the other it had none. In both it sends the same datagram a second later.
The heir sees the same in both, so it does the same. If it opens a flow, then in the first run it has silently remapped one. If it refuses, then in the second it has refused a new one. A right answer comes first.

To tell the runs apart, some survivor must learn of each flow before its first packet leaves. That is replication, which Ferry does not do.

Nor can the wait be shorter, since the old flow's client may be silent for all but a moment of its timeout. The later refusals of one client have been spared since.

## Cost
With a tenth of connections UDP and one instance of three dead, 3 to 4% of all new ones are refused for two minutes.

## Tests
`a_successor_with_room_takes_new_udp_at_once` in `crates/flows/tests/slot/successors.rs`.

## Review
Only read, twice, and the argument holds. A quarantine that does not end is [endless-orphan](endless-orphan.md) or [kept-udp](kept-udp.md).
