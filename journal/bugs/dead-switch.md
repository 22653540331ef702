+++
status = "open"
severity = "medium"
breaks = ["B8", "P11"]
harm = "lost packets"
summary = "A switch that crashes loses the packets that it had not yet delivered."
when = "A switch crashes."
effect = "It loses the packets that it had not yet delivered, as a router would. No flow ends."
remedy = "Stop switches with SIGTERM."
+++

# dead-switch: the packets that a switch has accepted die with it

## How it showed
Whenever a switch is killed under traffic. What was in its socket is lost, and so is what it stored that no worker has. Both checkers excuse that.

## Cause
A switch's memory has the only copy of a packet until a worker has received it.

## Fix
None was tried, since none can be whole. A packet first reaches one host, and nothing at the edge acknowledges it or sends it again. If that host dies before it has passed on a copy, no node knows that the packet ever was.
To call a packet accepted only once a second host has it would lose the same packets under another name, and the quickest way to a second host is the one that it already takes, to its worker.
A copy at a second switch would save only what waits for a worker that is cut off, frozen or overloaded. That is a second fault, and the copy would double the traffic between nodes.

Nor were the packets saved that a worker has when it [gives up on their switch](outlived-switch.md). This is reasoned, and nothing was built. Once the watermark has moved on, their flows may have ended, so they are safe only until then.
At that instant a worker could step over the gaps and process what it has set aside. But it drops those after half a second of the switch's silence, and the shipped unit takes a second to start it again.
To keep them longer would let a dead switch take the room that moves and other switches need. To step over a gap sooner would lose or reorder a packet of a switch that is only frozen.

## The argument that it is a limit
A review found it sound for the time of one hop. The entry also covers the longer exposure described at the end of this section, which has no proof, so it stays open.

The edge is plain VXLAN: the router sends each packet once, to one switch, and nothing acknowledges it. Take two runs. In the first, a packet reaches a switch whose host then loses power before it has sent anything more.
In the second, the packet never comes, and the host loses power at the same moment. Every other node receives the same messages in both runs, so the tier sends the same in both. It cannot send the packet in the second, so it loses it in the first.
No design escapes this, since there is always a first host and a time before it has passed anything on.

That proves a limit for a host that dies, for the time that one hop takes, and no more. Ferry's exposure is longer by choice in three ways: a packet may wait up to `linger` to share a datagram, it may wait for a worker that is behind or out of reach,
and a worker drops what it has set aside when the switch dies. The first is a trade for CPU that the operator can undo. The other two need a second fault or an overload.

A second independent reading also rejects the whole entry as a limit, though copies on other hosts are ruled out. Two better systems need no such copy:

- If only the process crashes, its host still has the packets. A store in shared memory, and an edge socket that the supervisor holds, would give them to the next process. The NAT log's spool already outlasts a crash in that way.
- A worker that has a dead switch's packets could process them before it gives up on that switch. They are on a living host, so no argument about the first host covers them.

Neither was built.

## Cost
None. But the fix for [outlived-switch](outlived-switch.md) drops a few more.

A switch also ends itself with a panic if something writes over its own half of a ring, since that is the only copy of those packets. The case `ring-nonsense` allows that.

## Tests
Expected to fail: `a_packet_outlives_the_switch_that_accepted_it` in `crates/protocol/tests/rules/ingress.rs`.

## Known issue
A switch that crashes loses the packets that it had not yet got to a worker, as a router would: the last few milliseconds' as a rule, and more if a worker was behind or out of reach. It also loses any that a worker has yet to process when the switch is unlisted or starts again. No flow ends. Stop a switch with SIGTERM, which loses none.

## Review
An independent review only read the argument and the test, and found no fault in them.

## The conditions in full
A switch that crashes loses the packets that it had not yet got to a worker, as a router would: the last few milliseconds' as a rule, and more if a worker was behind or out of reach. It also loses any that a worker has yet to process when the switch is unlisted or starts again. No flow ends. Stop a switch with SIGTERM, which loses none.
