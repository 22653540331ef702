# heir-straggler: an heir dropped a live connection's own late segment

**Mended.**

## How it showed
Seed 1900000804 lost an accepted packet. Faults had left 7,600 packets in one switch for a worker that was overloaded, and a server's ACK waited behind them for 1.36 s. That wait is [stall-sheds](bug-stall-sheds.md).
Meanwhile the connection went on through the other switches. Its owner then dropped the ACK as `tcp_window`.

## Cause
A segment may be 16 MiB late, as a rule. But the slot had been inherited, and for `timeouts.inherited_ports` an heir dropped any from outside that was more than a window late, lest it be of the dead owner's connection on the same port.

## Fix
Such a segment passes if it acknowledges something that this client has sent, from its SYN on. An old connection whose numbers lie just behind the new one's still does not pass.

## Cost
By arithmetic, an old connection with the same port and remote end and with random numbers now passes more often in that time: at worst one in 65,000, once the new client has sent 16 MiB, and one in 10 million at 100 KB.
It was one in 2 billion with windows of 64 KB, and one in 130,000 with 8 MB. After that time it has always been one in 65,000. Only the server's first number could narrow this, and a record has no room for it.
A late reset is still dropped, and so is a late segment whose acknowledgement lies just before the point where the client's numbers come round to its SYN again, each 4 GiB.

## Tests
`a_new_connections_own_late_segments_do_reach_its_client` in `crates/flows/tests/slot/heirs.rs`, and the seed.

## Review
Not reviewed.
