# Plain VXLAN: slow links, source ports and mixed sizes

Real hosts send and take one packet a datagram. Three things were wrong with that way out.

## One slow link stalled the whole worker

One socket served every next hop, and the worker [slept while that was backed up](backlogs.md). We put a 200 Mbit/s shaper on the link towards one tenant, which
downloaded with iperf3, and timed a neighbour's requests over another link. One run each, on a busy machine:

| | goodput | neighbour's p50 / p99 | the worker's `BUSY` |
| --- | --- | --- | --- |
| ea7ab77 | 185 Mbit/s | 18.2 / 28.4 ms | 100% |
| a socket and a queue for each path | 184 Mbit/s | 0.7 / 9.7 ms | 21%, and `ferry status` names the link |

The kernel says how much a *socket* has queued, and not how much a destination has, so each path has its own. Only reasoned about:

- *Never wait, and let the device drop*, as the kernel's NAT does. It brings back the losses of a backlog, and nobody can count them. `IP_RECVERR` would report
  them, but `sendmmsg` loses the error of any message but the first, and sending that again could double a part of a run.
- *A queue of so many bytes.* Any size is too small for a fast link's burst, or too long for a slow link and a hold's deadline. So the bound is 20 ms, the shortest deadline.

**Two wrong guesses**, both shown by the trial of [backlogs.md](backlogs.md): loopback shaped to 1 Gbit/s with a queue of 1.5 MB, 30,000 packets a second, and a switch frozen for a second.

| | lost in each run | dropped by the shaper |
| --- | --- | --- |
| before | 0, 0 | none |
| 20 ms for everything, and no socket waits | 867; 3,043 | 98; 411 |
| the fabric's sockets wait for their device again | 2,192; 1,395; 2,764 | 13 to 41 |
| **and a backlog may wait until the calm after it** | 2; 76; 0 | 30 to 48 |

So the sleep was needed twice: to keep a switch from crowding egress out of a shared queue, and to keep the tier's own burst. What is still lost there are the runner's own datagrams, which
never reached a switch: in this trial they share the one queue. But it shows that several paths fill a device's queue further than one socket did. A switch still waits as a whole for a slow
link to one worker, and a worker for one that carries its acknowledgements or forwards.

## Source ports

All of a worker's egress had one outer header for each next hop, so ECMP and RSS could not spread it. A slot now keeps to one of four source ports. A port for each flow, as Linux has,
would need a marker for each flow, and would leave no runs. Even four divide the runs by four, so a route that has several next hops uses fewer ports.
A next hop that rations its echoes gets no more of them at rest than before, and up to four times as many in a move. We did not try that on a real rationing host, nor measure a real card's RSS.

## The cost

A run had to be of consecutive datagrams to its destination, so with mixed sizes most runs had one or two. A datagram now names its flow, and joins the last run of its size unless
its flow has a packet in a later one. The profile then showed the route's lookup, the choice of an IP identifier, and a checked copy for each datagram of a run. So the sockets are connected, and a run is put end to end first.
Those two were not measured apart. Receiving is unchanged.

`eighth-vxlan`, 3.25 Mpps over UDP at ordinary priority, on 32 cores. The first three rows are from hosts that others kept busy, the third most of all, which also had another batching between nodes.

| | runner's shards | verdicts | quiet p99, ms | ns in switch / instance |
| --- | --- | --- | --- | --- |
| 094fbe4 | 15 | invalid | 5,377 | 2,320 / 3,854 |
| runs by flow | 15 | 3 failed | 1,686 to 2,315 | 1,920–1,970 / 2,110–2,230 |
| connected, and end to end | 11; 10; 8; 6 | invalid; failed; failed; passed | 2,164; 53; 803; 6.2 | 1,470–1,870 / 1,790–3,030 |
| **as it is** | 8 | **5 of 5 passed** | **1.50 to 1.63** | 1,450–1,560 / 1,620–1,810 |

With 15 shards there were more heavy threads than cores. Fewer shards also mean fewer next hops, and so longer runs. **The switch's figure is flattered**: the runner sends runs too, and
loopback delivers them whole, which no real host's traffic would allow.

`tools/packet-cost/run` (last in ad4df48b) has no such help. It sends 50,000 flows one datagram at a time from 256 source ports, and neither link coalesces or segments. In ns a packet:

| packets a second | the kernel's NAT | Ferry | of which receiving, switch, instance |
| --- | --- | --- | --- |
| 75,000 | 6,047 | 12,001 | 1,102; 5,236; 5,663 |
| 150,000 (the kernel's one core carried 109,000) | 5,865 | 8,619 | 1,254; 4,781; 2,584 |

Five earlier runs at 150,000, on busier machines, gave 6,000 to 9,400 for the kernel and 4,900 to 9,500 for Ferry. So on equal terms the kernel is far dearer than the 2.1 µs that we used to quote, and Ferry is dearer still: its cost falls as
the rate rises, since it pays for wake-ups and the kernel, running inside the sender's call, pays for none. We first steered each box to cores of its own with RPS, and measured only the interrupts between cores.
