# heir-straggler: an heir drops a live connection's own late segment

**Partly mended.** It is left on the ports that a dead owner may have had towards the same server.

## How it showed
At 5cbec3bb, seed 1900000804 lost an accepted packet. Faults had left 7,600 packets in one switch for a worker that was overloaded, and a server's ACK waited behind them for 1.36 s. That wait is [stall-sheds](bug-stall-sheds.md).
Meanwhile the connection went on through the other switches. Its owner then dropped the ACK as `tcp_window`.

Seed 1000001900005096 came to show it too, once changes to links and markers were joined. A backlog of some seconds had built up in two switches, and an heir dropped about 2,000 segments of one connection.
In a trial build that lets such segments through, 2,184 took that way and the seed passed every check.

## Cause
A segment may be 16 MiB late, as a rule. But the slot had been inherited, and for `timeouts.inherited_ports` an heir drops any from outside that is more than a window late, lest it be of the dead owner's connection on the same port.

## Fix
An heir needs the narrow window only if a dead owner may have had the same port towards the same server. So towards each server one port in 128 is set aside for each of the four orders, and no owner with another order gives it to TCP.
An heir hands those out first. On them it passes a late segment that acknowledges something which this client has sent. No old connection had such a port, so the odds of a wrong client are nil there, and elsewhere they are as before.
An heir trusts none if its own order has been in use within `tcp_established` and a hold-down, as after a restore.

When they are taken it goes on to other ports. To refuse instead would end the bug, but would leave a popular server 4 new connections a second for each address, for two minutes after each death. To set more aside costs what is told below.

### On the other ports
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

One thing is left to try, since it reads more than those numbers. If both ends use TCP timestamps, an heir could ask that every segment echo one that this client has sent. That would lower the odds within the windows, and might pay for some stragglers.
It needs 8 more bytes in a record, and so a new format, and does nothing for a connection without timestamps.

## Cost
TCP towards any one server has 62,500 of an address's 64,000 ports. So with a single server the first refusal can come at 90% of the pool, where it was 92%.
With 1,000 servers of which one has 61%, it came at 94.6% in the mean of 30 runs and 91.7% at worst, where it was 94.9% and 92.4%.
`heirs-of-a-full-pool` and `survivors-of-a-full-pool` still refused nothing, in one run each of a debug build. A slot's state has a new field. An heir must not trust ports that an owner of an earlier build may have had, so this needs a new format.

## Tests
- `a_new_connections_own_late_segments_do_reach_its_client`, `an_heir_passes_late_segments_on_no_port_that_three_earlier_owners_had_though_they_had_all_they_could` and
  `a_fourth_heir_passes_none_while_the_first_owners_connections_could_have_lived` in `crates/flows/tests/slot/heirs.rs`.
- Seed 1000001900005096 is again among those that must pass. If the heir trusts no port, it fails as before.
- Expected to fail: `so_they_do_on_a_port_that_the_dead_owner_may_have_had` in `crates/flows/tests/slot/heirs.rs`.

## Known issue
For `timeouts.inherited_ports` after an instance dies, its heir may drop a server's segment of a new connection if the segment was so late that more than a window has passed since, through other switches. That takes a server to which new connections have had a 128th of the slot's ports, a slot that has been restored or lost four owners in the last two hours, or ever if its heir is newer than that, or a client that has just sent a multiple of 4 GiB. TCP has gone on without the segment, and the connection is not harmed. Have the router choose a switch by each flow's addresses and ports, as ECMP does.

## Review
A second reader undid the first fix, for the reason above.

For a while the seed was expected to fail. That mark named the very loss, but it took the later checks off a seed that guards [late-word](bug-late-word.md), and so was less strict than what it replaced.

Eight old tests gave TCP towards one server every port, or nearly. Two have lower numbers, which is the cost: 62,500 ports, and 90% with one server beside 92% with many. The other six take their last ports with UDP or other servers, and ask what they did.
