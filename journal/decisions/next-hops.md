# Order as far as the next hop

## The problem

A source released as soon as its last packets had left its network card. If its path to the next hop was longer than the
destination's, the destination's first packets arrived first. A run across machines, with two instances 10 ms further away, reordered
348 packets. There was a setting for this, `egress_guard`, but it was 0 by default, could be 10 ms at the default deadline, and paused
every move for its whole length. Nothing noticed a dead next hop either.

No scenario could show it, since loopback's paths are all alike. The step `impair` with `from = "edge"` came first (3463e53). At that commit
`uneven-paths` reordered 265 to 303 packets in each of four runs.

## Three designs

1. **Markers** (3b4ef0b). The source sends an ICMP echo down each path behind its last packets, and releases when the answer is back.
2. **Flowlets** (d9b62aa, removed in f8cbe0a). The source releases at once, and names the flows that have sent within a guard of 20 ms. The
   destination keeps back just those flows' packets until the guard has run. It needs nothing of the next hop.
3. **Return through the ingress switch**, which knows the order. We only reasoned about this. It is exact, but every packet would cross the
   fabric twice, at rest too, and a switch would need a buffer to reorder in, and a rule for the gaps that dropped packets leave.

On an idle machine of 32 cores, in turn, four fresh seeds each. Times are milliseconds, and delays leave out the step's own.

| | before | markers | flowlets |
| --- | --- | --- | --- |
| `eighth`: pause, median | 0.52–0.58 | 0.88–1.12 | 0.59–0.62 |
| pause, p99 | 1.16, 1.28, 1.52, 1.59 | 1.41, 1.47, 1.67, **4.85** | 1.23, 1.24, 1.31, 1.48 |
| moved flows' delay, p99.9 | 3.5–5.8 | 3.4–9.2 | 18.4–18.8 |
| first scale settled in | 0.27–0.38 s | 0.26–0.34 s | 0.48–0.58 s |
| `uneven-paths`: reordered | 265–303 | 0 | 0 |
| longest pause | 0.6–1.6 | 10.9–11.5 | 0.8–1.0 |
| moved flows' delay, p99 | 0.9–1.1 | 1.3–2.0 | 13.4–14.0 |
| `uneven-smoke` with 30 ms for 10: reordered | not run | 0, with pauses of 31 | 53–117 |

**Markers won.** Flowlets have the better *pause*, but only because their wait is somewhere that the pause does not count. What a client
sees is the delay, and there every busy flow pays the whole guard in every move, on an even network too. And a guard is still a guess: beyond
it they reorder, and nobody is told. Markers cost what the path costs, and find a dead next hop on the way. We did not find the cause of the 4.85 ms.
That run's packets were also slower when nothing moved (p99 1.8 against 1.3).

Later we ran b04e135 and d9a8c00 in turn in the same way. The second has much else that is new.

| | b04e135 | d9a8c00 |
| --- | --- | --- |
| `eighth`, five seeds: pause, median | 0.46–0.60 | 0.88–1.04 |
| pause, p99 | 0.96, 1.01, 1.04, 1.47, 1.97 | 1.27, 1.68, 1.73, 1.84, 1.84 |
| moved flows' delay, p99.9 | 3.6–10.1 | 3.0–6.0 |
| `idle-links`, with 200 switches, three seeds: longest pause | 1.4–1.6 | 8.6–9.2 |
| moved flows' delay, p99 | 15.1–15.3 | 15.6–16.6 |
| `uneven-paths`, five seeds | | all pass, with longest pauses of 10.8–11.2 |

We had allowed `eighth`'s p99 to grow by 0.5 ms. Its median grew by 0.17 in the first sitting and by 0.69 in the second, so that is not shown.

## Making a stock Linux answer

We once set this idea aside: "VXLAN has none, and a ping may take another path than the packets". Both go away if the ping is *inside* the tunnel.
The trouble is that a configuration has no inner address for a next hop, and a worker has no socket that could take an ICMP reply.

- **To whom.** Linux answers for any of its addresses on any device, so the outer address in `via` serves as the inner one. That fails where the device
  is in another namespace, as in our own audit. Hence `gateway`.
- **From whom.** From a public address or a VIP. Every next hop must route those to the tier already, and so the echo passes a strict `rp_filter`,
  which the real clients now have on. The reply comes to a switch, which passes it on.
- **Cost at a switch.** The identifier is 0, which no flow has. So a switch looks for answers only among packets that it would have dropped.

Only reasoned about: *ARP* needs no route back, but an edge bundle cannot carry it, and it has room for 46 bits and no signature. *A reply straight to the worker*
saves the switch's leg, but needs a raw socket and fails a strict `rp_filter`. *A BFD echo* needs a next hop that forwards, and a tenant's host does not.
*Port unreachable* and *time exceeded* are rate-limited.

With the shipped program, Linux next hops in namespaces and two instances 10 ms further away, iperf3 got 5 datagrams out of order before, and the captures now
match packet for packet. Across six virtual machines, with the lab's traffic at 28,000 packets a second and two instances 10 ms further from it, five seeds each:

| | reordered | longest pause, ms |
| --- | --- | --- |
| b04e135 | 23, 23, 24, 43, 46 | 3.4–7.8 |
| markers | none | 14.1–18.8 |

## Where no answer can come in time

Always waiting for the answer is exact, and was our first plan. Four cases spoil it.

- **A dead next hop** would block every move, and cannot be told from one that drops pings. So a silent path gets a guard of at least 20 ms, which is the most that
  `egress_guard` could ever be. That made the setting needless, and the wait for the network card before a hand-over too. We kept
  the calm after a backlog: a hold in the middle of one would only run into its deadline.
- **Finding that out during the hold** would cost a pause and an abort. So markers also go with the install, and the move waits for those.
- **Paths that are all long** need no wait at all, yet the answer takes the whole round trip. With slow switches it is the way *back* that is long: 80 ms in
  `slow-switches`. So beyond 20 ms the source compares its path with the destination's, less the leg from the switch, and if they are alike it waits 30 ms at most.
  That is more than such paths require. We chose the margin over the pause, since the comparison is of past packets. Across machines, with both 30 ms away,
  a packet was held for 34 ms and then travelled for 31, and that run failed on `max_pause`. It reordered nothing, where b04e135 reordered 165.
- **A source that really is 60 ms further** cannot keep both promises. It waits: 70 ms in `source-far-from-the-edge`.

**Failover among `via`** is off by default, like a VIP's health check. A next hop also falls silent when the switch that it answers through has died,
and two next hops keep no order between them. An operator whose next hops are interchangeable should turn it on.

## Wrong guesses

- That a slightly longer hold harms nobody. `one-elephant-and-no-buffer` fills its 4 KiB in 240 µs, and had passed because a hold sometimes took less. With markers its drain
  took 7.7 s and 39 aborts. We tried leaving the packets that overflow *after* the confirmation to their switches (2dd518f), and it passed five seeds of five. But those packets
  came back at the switch's back-off, up to 65 ms later, and promise 5 says to abort, so that was removed in 302d47e. `move_buffer` must now hold a slot's packets for a round trip to the next hop, or for the guard.
  The corner is unchanged, and since then failed two runs of six, by a drain that did not finish in time. Nothing was lost in them.
- That half of `hold_deadline` and the last round trip is guard enough. Six seeds of 600,000 reordered after a guard of 5 to 6 ms on a path of up to 16. A last round trip says nothing sure about a path that has
  gone silent since. The guard is now 20 ms at least, and the simulator no longer makes any allowance for a path that was never measured.
- Two of the races for these rules passed with the rule taken out, and a third depended on which slot the planner chose.
- The runner's step first added its delay twice, once for each of an instance's two listeners. The tier failed as expected, so only the delays in the report gave it away.
- On four shared cores `uneven-paths` failed four runs of five on `max_pause`, with nothing reordered. Packets there took 44 to 108 ms when nothing moved. On eight it passed five of five.

## An answer that waited out a nap

An answer waited in its switch's socket like any packet, for up to `linger`, which is 8 ms with 200 switches. The paths do not require that.
A second socket on the edge's port, with a filter in the kernel, could wake the switch for answers alone, but could not see into an edge bundle.
We did not build it. A move already sends a marker with its offer, long before its hold, and the answers come back by the same way. So that marker
says that a move is under way, and the switch that passes it on takes no nap for 250 ms. Only those switches pay, and only during an operation.
An install that takes longer, with no other marker in between, still meets a nap.

In one pair of short runs of `idle-links`, on eight cores of a busy machine, the median pause went from 6.0 to 1.9 ms, and the longest only from 9.8 to 8.5.
We did not find what the slowest holds still wait for.

## One rule in place of the table

The four cases above became a table of paths, tried only on next hops that answer always or never. A real one rations its echoes. At 5 to 20 answers a second, the install's
marker used up the answer, the path did not count as silent, and the hold got neither answer nor guard: a scale met 85 to 131 aborts, and ended only with the traffic. Answers that came
20 to 120 ms late were taken for distance, and paused flows for up to 120 ms. A dead next hop paused slots that had never used it. One tenant's firewall could do each of these.

| option | outcome |
| --- | --- |
| A fifth case: "silent" after two holds with no answer | A sketch settled in 0.3 to 0.8 s. It kept the table, and did nothing for late answers. |
| Release on the answer, or when the last packet is 30 ms old by the turn that processed it | A prototype settled in 85 to 156 ms. But a source that stalled for 20 to 28 ms before sending reordered on paths that differ by 5 to 15 ms, and a slot paused for other slots' paths. |
| The same, trusting only answers if the hold's turn took over 2 ms | 58 to 84 ms. A stall earlier in that turn was not covered. |
| **Release on the answer, or 30 ms after the first poll that follows the marker's sending** (f73c1cf) | It covers a stall anywhere, and needs no clock for each packet. Paths are noted for each move, so concurrent moves do not wait for each other's. The product lost 73 lines. |

Neither the sketch nor the prototypes were committed. The table is in f73c1cf's parent. The last design has a price: a slot that used a mute path at any time since its offer waits the whole deadline.

With the shipped program on four cores of a very busy machine, and 24,000 packets a second:

| the next hop | slots | `ferry scale 2` took | longest hold | aborts |
| --- | --- | --- | --- | --- |
| answers 5 echoes a second | 16 | 63 and 92 ms | 30.4 ms | 0 |
| the same | 1,024 | 537 and 655 ms | 33.8 ms | 0 |
| answers after 20 to 120 ms | 1,024 | 586 and 596 ms | 30.5 ms | 0 |

Each such move waits 30 ms before its grant and 30 ms in its hold, and the eight or so moves of the larger tier added up. `uneven-paths` passed five fresh seeds, with longest pauses of
16 to 24 ms while the runner itself was 9 to 15 ms late. `all-far-from-the-edge` passed, and so did `source-far-from-the-edge` with a deadline of 80 ms and a pause of 73.

**What it gives up.** A source that is over 30 ms further away used to wait, and now reorders unless the deadline is raised. So the operator is told of each unconfirmed move (aa72939).
The floor of 20 ms is there because a deadline of 10 reordered in 15 of the prototype's 3,000 seeds, whose paths differ by up to 16. The model has no next hops, and needed no change.

## A buffer that fills during the wait

With holds of 30 ms, an abort at `move_buffer` would let a mute next hop block a busy slot for ever. So we went back to leaving the overflow to the switches, and mended what had spoilt it: the
source now asks for those packets when the hold ends (bbb0569). In the race they are then under 32 ms late.

- `one-elephant-and-no-buffer` then passed five seeds of five, but one needed 19 aborts and all of its 2 s, since 4 KiB can fill before the destination has confirmed. So a slot now aborts
  for the buffer only once (0be3494). Five more seeds had 0 to 4 aborts, and settled in 0.09 to 0.25 s. **One of those failed**, with packets of moved and unmoved flows alike 50.2 and 50.3 ms late, while no
  pause was over 10.3 ms. The tier had four cores at ordinary priority, under a load average of over 100, and the runner was 19 ms late. We take that for the cause, and have not shown it.
- We guessed that asking once was enough. In seed 4315 four switches answered at once, some packets did not get through, and they came again at the doubled back-off, 56 ms late.
  The request now restarts the back-off (f3526e3), and seeds 0 to 7,999 pass, with no tier spared its long paths any more.
