# When a link sends

With 200 switches every link waited for `linger`, 8 ms, however idle the tier was: `idle-links` had a delay of 7.6 ms at the median
and 14 ms at p99. But sending each packet by itself would take over two cores of a busy worker. So the wait has to follow the load.

## What the gap follows

A link keeps its part-filled bundles a *gap* apart, and so sends at once when it has been idle. Four signs of load were considered.

| the gap follows | |
| --- | --- |
| the packet rate | Only reasoned about. It cannot tell a host with a core for each thread from one with nine threads on each. |
| the share of time that a thread is busy | Only reasoned about. Small turns fill whatever time there is, so a lightly loaded thread that polls looks busy. |
| the wait in the node's own sockets (090ca9a) | Blind to the network. Across four machines at 0.3 Mpps their tunnel filled while the sockets stayed empty: probes were lost, and in the scales packets took 313 ms at p99. One run, and the next design was not run on that layout. |
| **all the queueing on a link's way** (c5d0117) | Each bundle has its switch's clock, and the worker compares each transit with the quickest. That covers the network, the socket, a shared core and the worker's own queue, and needs no timestamps from the kernel. |

The multiple, 16, was chosen by estimate and not tuned. Acks and resends now go by the number of switches, with the same values as before at the default `linger`.

Runs of 7 and 9 s with both scales, on 32 cores, over UDP, at ordinary priority. The machine was shared, and the first two rows met a spell in which the runner itself was late.

| design | scenario | verdict | quiet p50, p99 | longest pause |
| --- | --- | --- | --- | --- |
| sockets | `idle-links` | pass | 0.20, 14.6 ms | 2.3 ms |
| sockets, before polling was made cheaper | `harborline-udp` | **invalid**: it collapsed | 62, 398 ms | 91 ms |
| whole way | `idle-links` | pass | 0.16, 0.66 ms | 0.5 ms |
| whole way | `harborline-udp` | **fail**: a moved flow's packet was held up for 91 ms | 4.5, 10.5 ms | 26 ms |
| at ba31290 | `idle-links` | pass | 0.16, 0.78 ms | 1.3 ms |
| at ba31290 | `harborline-udp` | **fail**: 374 ms, and the first scale was replaced | 5.0, 16.1 ms | 39 ms |
| at ba31290 | `harborline-udp` | **fail**: 292 ms | 5.0, 14.2 ms | 33 ms |
| at ba31290 | the same at 2.5 Mpps | **fail**: 50.9 ms | 4.2, 10.5 ms | 17 ms |
| at ba31290 | the same at 2.5 Mpps | pass | 4.0, 10.0 ms | 17 ms |

So `harborline-udp` no longer collapses, and loses nothing, but it does not pass. Half the rate costs the same CPU: 12,800 links that each send every `linger` or so fill
the machine whatever they carry, and leave little for a move. The next things to try are a longer bound and a cheaper datagram. Why ba31290 did worse than the run before it was not found.

## What small bundles uncovered

The change of timing made the simulator find four older defects.

- A packet that was lost just as a hold ended waited out a back-off that had doubled all through the hold: 64 ms. A link's oldest bundle now backs off only twice (28bd01b).
- Hundreds of bundles of one packet, sent again at once, overflowed the worker's socket. Resends now share datagrams (28bd01b).
- A switch that woke from a stall answered old requests for leases after new ones, which made its packets seem older, and an heir refused one after its quarantine (fd6aa7c).
- A store's limit was lowered below what a hold had put in it, and the next packet was dropped. The former limit was made to last 50 ms more (59c203f), and now [comes down as the store empties](simulator.md#with-rings-and-small-bundles).

A worker took half the ack delay off its queue even for rings, which have no acks. Counting the unacknowledged packets exactly (af6a657) failed
`a_worker_that_was_overloaded_before_gives_a_move_a_fixed_share`: its last move got only the least share, probably because the source is by then just about full. So the
allowance stays, for the share of the traffic that comes by datagram (ba31290). That race has little margin.

## Credits from the receiver

Five rules say when a link may send: a window of bytes, a window of time for a worker that is behind, the pacing of a backlog, a stop for a silent worker, and the back-off of resends.
The rival (419951c, removed in ebd8bfe) has the worker grant bytes in each ack, as QUIC does, in place of the first four. The back-off stays in both.

| | five rules | credits |
| --- | --- | --- |
| lines of the product | | 19 more |
| races that fail, of 237 | 0 | 3: two of overload, and the spreading of what piled up for a frozen worker |
| tests of backlogs that fail, of 9 | 0 | 2, though their stand-in for a worker grants a fixed credit |

The cases move to the worker and do not go away: it must still grant one amount when it is behind, another for a backlog, and a third otherwise. And a credit is given before the trouble.
One that is large enough for a burst lets a switch that wakes from a stall send its backlog at once, and lets any switch fill a frozen worker's socket. Only the sender knows of those in time.
So the five rules stay. The rival got one attempt, and having lost on the races it was not run on seeds or scenarios.

## Across 149 machines

`harborline-udp` for 14 s: 200 switches on 50 hosts and 64 instances on 64, with two cores each, and the traffic on 32. All threads slept between turns, at ordinary priority. The network is a tunnel that uses
the hosts' own cores, which were 66 to 76% busy at the median in the two runs where that was read. Its idle round trip was 1.3 to 2.4 ms. The code had the gap of c5d0117. **No run passed.** Every run is listed.

| Mpps | seed | lost, reordered | settled, up and down | quiet p50, p99 | pause p50, max |
| --- | --- | --- | --- | --- | --- |
| 12.5 | 12 | 43,681, 2 | replaced, 9.2 s | 26, 82 ms | 36, 78 ms |
| 8 | 14 | 9,632, 0 | 3.4, 2.0 s | 27, 86 ms | 34, 126 ms |
| 5 | 11 | 0, 0 | 3.4, 2.2 s | 26, 74 ms | 34, 74 ms |
| 5 | 21 | 0, 6 | 5.1, 4.7 s | 30, 87 ms | 36, 103 ms |
| 5 | 22 | 3,181, 0 | replaced, 7.5 s | 25, 73 ms | 35, 97 ms |
| 5 | 23 | 0, 0 | 3.8, 2.5 s | 29, 88 ms | 35, 77 ms |
| 5, with a `linger` of 16 ms | 13 | 0, 0 | 3.4, 1.6 s | 25, 68 ms | 32, 61 ms |
| 2.5 | 31 | 0, 0 | 3.9, 2.3 s | 25, 71 ms | 32, 70 ms |
| 2.5 | 32 | invalid: only 26 instances could serve when it was to begin. The cause was not found | | | |
| 2.5 | 33 | 0, 0 | 3.3, 2.3 s | 24, 70 ms | 32, 68 ms |
| 0.2, with 5,000 new connections a second | 15 | 0, 0 | 1.7, 1.0 s | 11, 28 ms | 7, 52 ms |

**Why a pause is several round trips.** This is inferred from these figures and the code; no hold was traced. A marker makes three hops: to the next hop, to a switch, and back to the source. The source waits for the slowest
of all its next hops, here 32, and the release is a fourth hop. A packet makes three hops too, and under load those took 25 ms at the median and over 70 at p99. So the slowest marker nearly always runs into `hold_deadline`, and
the median pause is those 30 ms and one hop. At 0.2 Mpps it is 7 ms. The longest pauses fit the deadline plus a slow release, which no deadline can bound. The reorderings fit paths that differed by more than the deadline. The losses were not traced then. [A later entry](../runs/real-network.md) traces all of these.
