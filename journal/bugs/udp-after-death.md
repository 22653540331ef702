+++
status = "limit"
severity = "medium"
breaks = ["B16"]
when = "An instance dies."
effect = "Its share of new UDP flows is refused for one idle timeout: 10 s for DNS, and up to two minutes otherwise."
remedy = "Drain an instance before you stop it."
+++

# udp-after-death: after a death, a tier with room refuses new UDP

## Why it is a limit
This is not mended. Flows die with their owner, and no other node learns of them. Take two runs with the same death. In one a client had a UDP flow with the dead owner, and in the other it had none.
In both it sends the same datagram just under one timeout later, and its server is silent. The survivors see the same in both, so they do the same.
To open a flow remaps a live one in silence in the first run. So they must refuse, and in the second run that refuses a new flow.

The proof covers a client's first packet. Ferry also refuses a retry from the same port until the timeout is over. That retry cannot be told from a packet that the client sent before the refusal reached it, or because the refusal was lost.

## How it showed
After a kill, the dead owner's slots refuse new DNS and NTP for 5 s, pings for a minute and other UDP for two, though the tier is empty. New connections may be refused only while capacity is short.

## Cause
It is the heir's [quarantine](../../docs/design/failover.md#udp-and-echoes), and is on purpose.

## Fix
None can exist unless flows outlive their owner. Take two runs with the same death. In one a client had a flow with the dead owner, and in the other it had none. In both it sends the same datagram a second later.
The heir sees the same in both, so it does the same. If it opens a flow, then in the first run it has silently remapped one. If it refuses, then in the second it has refused a new one. A right answer comes first.

To tell the runs apart, some survivor must learn of each flow before its first packet leaves. That is replication, which Ferry does not do.

Nor can the wait be shorter, since the old flow's client may be silent for all but a moment of its timeout. What could be spared is the *second* refusal of one client, which has had word by then. That would keep
its mapping honest, but not its port safe: the heir does not yet know to which ports the old flows' servers are sending.

## Cost
With a tenth of connections UDP and one instance of three dead, 3 to 4% of all new ones are refused for two minutes.

## Tests
`a_successor_with_room_takes_new_udp_at_once` in `crates/flows/tests/slot/successors.rs`.

## Known issue
After an instance dies, its share of new UDP flows and pings is refused for one idle timeout: 5 s for DNS and NTP, a minute for pings, and two for other UDP, or longer towards a server that still sends to a dead flow.
A client that tries again from another port will usually land in another slot. Drain an instance before you stop it.

## Review
Only read, twice, and the argument holds. A quarantine that does not end is [endless-orphan](endless-orphan.md) or [kept-udp](kept-udp.md).

## The conditions in full
After an instance dies, its share of new UDP flows and pings is refused for one idle timeout: 5 s for DNS and NTP, a minute for pings, and two for other UDP, or longer towards a server that still sends to a dead flow. A client that tries again from another port will usually land in another slot. Drain an instance before you stop it.
