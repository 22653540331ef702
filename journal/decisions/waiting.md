# How threads wait, and who evens them out

## The problem

Waits were tied to `linger`, which grew with the number of switches: an idle tier of 200 took 7.6 ms to pass a packet. And a busy node slept between its turns. On a virtual machine a
wake-up costs more than a short turn, and the waker pays too.

## The node

- **A nap follows the node's own packet rate,** from nothing to 0.8 ms. The prototype's fixed 0.5 and 0.7 ms would delay an idle tier. With no naps it passed 0 runs of 5, since workers sent a million small datagrams a second.
- **A thread with a core polls,** and yields between looks, so that many can share one. It goes back to sleeping after 50 ms without a packet.
- **A thread with a backlog keeps its core for 4 ms.** At first each yielded after every turn, and one that needed half a core got no more than those that needed a twentieth.
- **Priority is ordinary.** Real-time threads [stall the log](sharing-a-machine.md).

## The runner

Each shard used to send its own bundles to each switch, nearly empty. Now shards leave packets in each other's mailboxes, and one speaks to each switch. It still checks every packet.

The kernel cannot even out threads that poll, since all look equally busy. So the runner pins them, and trades them between cores every 30 ms. That was the hard part. These are runs of `harborline`
cut to 9 s, on rings and at ordinary priority. The machine's speed drifted by a third between them, so only large differences mean anything.

| what counts as a thread's load | runs | latest packet in a scale, ms |
| --- | --- | --- |
| its time at work; a switch's times 0.7; moves left out (`2c779b4`) | 8 | 128 to 1,980 |
| **its time at work, and more the longer it waits for its turn** | 13 | 73 to 268 |
| … and a copy takes less of a full core ([since undone](twenty-five.md#what-was-tried-and-what-was-not)) | 8 | 48 to 433 |
| … but threads move only one at a time, with no trades | 3 | 570 to 2,400 |
| … with 9 shards, or 20, in place of 12, and 31 cores | 1 each | 408 and 706 |

**Why the first collapsed.** Time at work is what a thread *gets*, not what it needs. One core had five workers and twelve switches, each of which waited 14 ms for its turn, while the median core went round in
0.3 ms. Both added up to 0.8. So nothing was moved, and 1% of all packets were two seconds late. The time that a core takes to go round its threads shows what the sum hides.

Moving single threads is simpler than trading, but two shards that met on a core could never be parted.

## Wrong guesses

- The collapse looked like the rings' fault: thousands of spills, and hot links that stayed on UDP. Those were all effects of one starved worker.
- Each scale began with a stall of 100 ms everywhere. It was the runner's own lock around the placement, which shards took while a thread was being moved.
- Giving shards, switches and workers separate cores did worse than mixing them. A switch's work shrinks as its turns grow longer, so a few on each core act as a cushion.
- Trading faster or slower, or smoothing the loads more or less, made no difference that the drift did not hide.

## Shards that are tied to no core

At 12 Mpps the machine looked as full as at 25, and shards were a second late with 55% of a core each. Switches and workers take whatever time there is, in smaller batches. A shard cannot take less.

- **Any core with time takes over a shard that has waited** (`ec3f846`). Each core has a thread for that. One whose core goes round slowly waits longer before it does, so the shards flow to where the time is.
- **That alone did not help.** All shards still stood still together, for 28 to 220 ms: one had lost its core while it copied under a mailbox's lock. Now only buffers change hands there. At 20 Mpps the runner's worst
  lateness went from 182 ms to 27, and p99 from 140 ms to 42, in one run each with 2 to 3 cores stolen.
- **A stolen core attracted threads.** They got little done there, so it looked empty, and they looked too light to be worth moving. One had fourteen, each waiting up to 270 ms. Theft now counts as load (`9d1027d`).
- **Keeping those threads off a small tier's cores gained nothing** (`e398746`), in three runs each of `rescue` and `eighth-vxlan`.
- **Each switch is spoken to every 1.4 ms** if there are 200. With more shards it had become 0.7, and each datagram costs a switch a turn.

**Naps by cost lost.** A worker with 200 rings and 80,000 packets a second napped for 0.16 ms between turns that cost about 0.1. Napping for eight times the cost of a turn (`3e443fc`), together with the longer period, took
`harborline-5mpps` from a latest packet of 128 ms to 35, in one run each. But on UDP a nap looks like queueing, so quiet links began to batch: `idle-links` went from a p50 of 0.22 ms to 1.06, twice in turn. The nap follows the rate again, and
grows with the number of rings (`883e1e7`).

**A thread that does not yield has the core to itself** among threads that do. A rescale begins with some 170 ms of TLS handshakes. We let those run on the packets' cores, to spare the log, and every operation then began with a spike. We blamed the
copy first, and a slow start for it changed nothing. This is the latest packet in an operation's first 160 ms, in eight operations each:

| handshakes | ms |
| --- | --- |
| on the packets' cores (`9d1027d`) | 25 to 53 |
| … yielding after each step (`46365e9`) | 15 to 38 |
| **yielding, and on the log's cores** (`6ac20cd`) | 7 to 22 |
