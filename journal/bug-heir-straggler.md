# heir-straggler: an heir drops a live connection's own late segment

**Open.**

## How it showed
At 5cbec3bb, seed 1900000804 lost an accepted packet. Faults had left 7,600 packets in one switch for a worker that was overloaded, and a server's ACK waited behind them for 1.36 s. That wait is [stall-sheds](bug-stall-sheds.md).
Meanwhile the connection went on through the other switches. Its owner then dropped the ACK as `tcp_window`.

## Cause
A segment may be 16 MiB late, as a rule. But the slot had been inherited, and for `timeouts.inherited_ports` an heir drops any from outside that is more than a window late, lest it be of the dead owner's connection on the same port.

## Fix
**Tried and undone** (2af4d5b3): to pass such a segment if it acknowledges something that this client has sent. That passed the test and the seed. But by arithmetic an old connection's segment then reached the port's new client more often:
one in 10 million once that client has sent 100 KB, and one in 65,000 at 16 MiB, where with windows of 64 KB it is one in 2 billion. A packet for the wrong client is worse than the loss of one that TCP no longer needs.

To keep the server's first number in the record would narrow that for short connections, but not for long ones. The segment's age might tell it from an old connection's too. Neither was tried.

## Cost
None.

## Tests
Expected to fail: `a_new_connections_own_late_segments_do_reach_its_client` in `crates/flows/tests/slot/heirs.rs`.

## Known issue
For `timeouts.inherited_ports` after an instance dies, its heir drops a server's segment of a new connection if the segment was so late that more than a window has passed since, through other switches. TCP has gone on without it, and the connection is not harmed. Have the router choose a switch by each flow's addresses and ports, as ECMP does.

## Review
A second reader undid the fix, for the reason above.
