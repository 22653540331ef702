+++
status = "open"
severity = "low"
breaks = ["B8"]
harm = "lost packets"
summary = "Soon after a failover, a live connection's very late segment is dropped."
when = "Soon after a failover, a server's segment comes over a window late by another switch."
effect = "The segment is dropped. The connection goes on."
remedy = "Have the router choose switches by flow."
+++

# heir-straggler: an heir drops a live connection's own late segment

## How it showed
At 5cbec3bb, seed 1900000804 lost an accepted packet. Faults had left 7,600 packets in one switch for a worker that was overloaded, and a server's ACK waited behind them for 1.36 s. That wait is [stall-sheds](stall-sheds.md).
Meanwhile the connection went on through the other switches. Its owner then dropped the ACK as `tcp_window`.

Seed 1000001900005096 came to show it too, once changes to links and markers were joined. A backlog of some seconds had built up in two switches, and an heir dropped about 2,000 segments of one connection.
In a trial build that lets such segments through, 2,184 took that way and the seed passed every check.

## Cause
A segment may be 16 MiB late, as a rule. But the slot had been inherited, and for `timeouts.inherited_ports` an heir drops any from outside that is more than a window late, lest it be of the dead owner's connection on the same port.

## Fix
**Tried and undone** (2af4d5b3): to pass such a segment if it acknowledges something that this client has sent. That passed the test and the seed. But by arithmetic an old connection's segment then reached the port's new client more often:
one in 10 million once that client has sent 100 KB, and one in 65,000 at 16 MiB, where with windows of 64 KB it is one in 2 billion. A packet for the wrong client is worse than the loss of one that TCP no longer needs.

**No rule on a segment's numbers can mend it without raising those odds.** An old connection's numbers are random beside the new one's, so its odds are the share of all pairs of numbers that pass. To pass one more late segment is to pass more pairs.
The rest is reasoned, and none of it was built.

| idea | why not |
| --- | --- |
| Keep the server's first number, and pass only what both ends have sent. | The pairs that pass are then the product of the bytes sent each way. The bug needs more than a window to have passed, so those always add to the windows' own. At 16 MiB each way the odds are one in 65,000 again. |
| Pass a late segment only if it has waited. | An old connection's segments wait in the same switches, and would get the wider odds. |
| Judge it by the windows of the moment when it arrived. | With exact times the odds would stay. But a stamp has ticks of 134 ms and an age may err by a second, in which many windows pass. To allow for all of those raises the odds, and to pick one drops segments that pass now. Each record would also need a history. |
| Pass what arrived long after the server's SYN, since that server has no older connection on these ports. | Its earlier segments may be on their way for a segment's lifetime. By default that is all of `inherited_ports`. |

**Tried and undone:** TCP timestamps. The heir noted both ends' from the server's SYN, beside its table. It passed a late segment if both its numbers were among those sent, and both its timestamps within 2^17 ticks after the first.
The connection's own segment then passed. An old connection's did not if its server had the same clock, or if either clock was random. But one did reach the new client if both its ends were other hosts with clocks a little ahead.
Hosts that count from their boot and were started together have such clocks, and for them the odds are those of the first row. A connection without timestamps gained nothing, so the marked test still failed.

**Tried and undone:** to set one port in 128 aside, towards each server, for each of the four orders. No owner with another order gave those to TCP, so an heir could hand them out first and pass its late segments there.
That was sound, and passed the test and the seed. But the bug stayed on every other port, and the cost was paid at all times, with or without a death:

- TCP towards one server had 62,500 of an address's 64,000 ports, and was refused with the rest free. The first refusal came at 90% of the pool, not 92%. Eight old tests failed, and they are right.
- Each such refusal walked past the free ports. It read 340 words in a slot of 2,000 ports and 1,078 in one of 32,000, which is [dear-refusal](dear-refusal.md) again.

To refuse a connection for which there is a port harms a customer, and to drop a segment that TCP has gone on without does not. An owner cannot use those ports as a last resort, since its heir would not know that it had.
It would first have to say so where that outlives it, in the log or at the switches. That was not built.

## Cost
None.

## Tests
Expected to fail: `a_new_connections_own_late_segments_do_reach_its_client` in `crates/flows/tests/slot/successors.rs`.
Seed 1000001900005096 is among those that must pass again, for [late-word](late-word.md). It passes only because other changes have sent it another way.

## Known issue
For `timeouts.inherited_ports` after an instance dies, its heir drops a server's segment of a new connection if the segment was so late that more than a window has passed since, through other switches. TCP has gone on without it, and the connection is not harmed. Have the router choose a switch by each flow's addresses and ports, as ECMP does.

## Review
A second reader undid each fix, for the reasons above.

## The conditions in full
For `timeouts.inherited_ports` after an instance dies, its successor drops a server's segment of a new connection if the segment was so late that more than a window has passed since, through other switches. TCP has gone on without it, and the connection is not harmed. Have the router choose a switch by each flow's addresses and ports, as ECMP does.
