# A new flow waits for its line in the NAT log

**The problem.** The NAT log is evidence, and cannot be replaced. A power cut took its last second, and a long stall took all that did not fit in memory
([nat-log-outage](../bugs/nat-log-outage.md)). No system can log every flow that it carries unless a new flow may wait or be refused.

**The rule.** No packet leaves with a public port until some disk has the line of its flow. If a line has waited for a second, the worker refuses the waiting flows and all new NAT flows,
and the leader drains its instance. The options below were reasoned about, and only the chosen ones were built.

## Where the packets wait

| option | why not, or why |
| --- | --- |
| Before they are processed, in the slot's queue. | A slot takes each switch's packets in order, so open flows would wait behind a new one. And the line needs the port, which processing chooses. |
| In the flow's record, with a flag. | The fast path would have to test the flag, with the log off too. |
| **After translation, by public port.** | The slot goes on, and the switch can forget the packet. The resets that the tier sends by itself pass the same place, so they wait too. With the log off a packet tests the one flag that it tested before. |

The worker learns of one time, before which everything is on the disk. That both lets packets go and shows a stall.

## Moves

| option | why not, or why |
| --- | --- |
| Release only once the slots' packets have left. | The pause would grow by up to two syncs, and a stalled instance could not be drained. |
| Begin the pause at a moment when none waits. | With 1,250 new flows a second in a move's slots and syncs of 10 ms, about a dozen always wait. |
| Refuse new flows in slots that are about to move. | Every rescale would refuse honest connections. |
| **The final copy takes them along.** | It grows by those dozen packets. The destination logs each flow as `still_open`, and sends them after its own sync, so nothing depends on the source's disk. |

A move puts off its pause while more than a megabyte waits in its slots. A destination of format 8 would ignore the packets, so until an upgrade is finalized the source sends them before its pause.
Its log says so, and `ferry who` then allows for a flow that died unseen with its owner.

## A stall

To let flows wait for ever would need memory without a bound. To drop their packets would lose what a switch has accepted. So each waiting packet is translated back, and answered as if its flow had been refused at once.

A worker that was frozen, or had no lease, gives its disk a whole second afresh. Otherwise a freeze of 1.5 s, which ends no flow, would refuse those that opened just before it.

We first meant to treat a stalled instance as one that is cut off. But full disks tend to come together, and an instance that is cut off can take no flows: a SIGTERM elsewhere would then have ended open
flows for the sake of new ones. So a stalled instance is the last resort after a SIGTERM or a death, and none is drained if fewer than half would be left.
The leader at first drained at once. When every disk stalled together, it then moved the first instance to report onto a spare that was about to. It now waits a second.

## What was seen

On a virtual disk whose syncs took 0.5 ms at the median, a tier of ad4df48b was upgraded while 550 flows opened in each second and slots kept moving. In four runs of five, all of about 33,000 packets
came out once and in order, and moves took 4 to 7 waiting flows along. In the first run a second's worth of flows did not come out, and the run took two seconds longer. That is what a stall of the disk
would do, and compilers shared it, but that run recorded neither refusals nor syncs. Slow syncs are now logged, and the case `nat-log:upgrade` tells the two apart.

With a full disk of 256 KB, 1,300 of 100,000 new flows opened, all of them were on the disk, and the other 98,700 were refused.

## What stays

The spool stays. It keeps the ends of flows through a kill, and all lines if the operator has chosen that nothing waits.

`ferry who` is still not certain of the time between a dead worker's last line and the failover. No flow can have opened unseen then, but a file that ends there looks just like a copy that was taken too early.
