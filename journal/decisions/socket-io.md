# Socket I/O

**The problem.** A worker may spend 125 ns on a packet, kernel included, and one trip through the kernel's UDP path
costs ten times that. The same thread must answer a hand-over within a fraction of a millisecond.

All figures are from a throw-away benchmark on loopback, on a 32-core VM with Linux 6.18 that other work kept busy
(load average 20–60). Differences under a third are noise.

## Four ways to move datagrams

One thread sends a batch and then reads it, so there are no wake-ups. On loopback the sender also pays for delivery.
Nanoseconds a datagram, send + receive: the median of five runs, and in brackets the run with the slowest sending.

| | a call each | `sendmmsg`, `recvmmsg` | io_uring | **`mmsg` with GSO and GRO** |
| --- | --- | --- | --- | --- |
| 86 bytes, 4 next hops | 1251 + 346 (1347 + 366) | 1268 + 351 (1490 + 397) | 1137 + 395 (1326 + 447) | **60 + 11** (61 + 12) |
| mixed sizes, 4 next hops | 1137 + 330 (1480 + 399) | 1034 + 315 (1447 + 405) | 1167 + 417 (1268 + 443) | **520 + 157** (722 + 204) |
| 8,900 bytes, 1 peer | 1388 + 493 (2181 + 709) | 1301 + 552 (2155 + 782) | 1436 + 642 (1440 + 646) | **467 + 356** (475 + 358) |
| 400 bytes, one to each of 64 peers | 1771 + 663 (1781 + 668) | 1253 + 634 (1750 + 804) | 1129 + 588 (1160 + 600) | 1292 + 734 (1347 + 758) |

We expected batching the calls to matter, and it hardly does: the cost is the trip through the stack, not the entry
to the kernel. io_uring (batches of `sendmsg` and `recvmsg`, with deferred task work) makes the same trips and gains
nothing; its multishot receive and zero-copy send were not tried, and nor was AF_XDP, which needs privileges and
bypasses the host's routing.

Only segmentation saves trips. It needs a run of equal datagrams to one destination, and egress alternates between
next hops, so `sys::Udp` first sorts each batch into runs, keeping the order for each destination. If the kernel
refuses a run, as it does above the path's MTU, the datagrams go singly and that size is not tried again. The
receiver's gain needs the sender to have segmented, or a network card that coalesces.

The last row is a switch at full size, and nothing helps it. The only cure there is fewer datagrams, which is why a
switch lets packets wait for others (`linger`), and a worker sleeps briefly between turns (a *nap*).

A driver that opens 80,000 sealed bundles of 8,900 bytes a second from four senders, copies each, and sends it on,
uses 5.6–6.2 µs of CPU a bundle, wake-ups included. At a hundred packets a bundle that is about 60 ns a packet.

## One thread, and no runtime

The thread sleeps in one `ppoll`, on its UDP sockets and on an epoll descriptor that stands for all its connections.
A nap is then just leaving the UDP sockets out of the call; with them inside epoll, each nap would cost two more
calls. An async runtime's timers tick in milliseconds, and a thread for the connections would double the wake-ups
of each hop. These three were reasoned about, not measured.

Three hops over TLS (4 KB, a confirmation, a release), 1,500 times a run, three runs each, in µs:

| bundles a second through each end | scheduling | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| none | real-time | 196–265 | 301–365 | 476–925 |
| 10,000 | real-time | 149–191 | 234–291 | 306–3,723 |
| 80,000 | real-time | 168–189 | 315–329 | 2,175–6,300 |
| none | nice −20 | 85–233 | 380–3,806 | 3,749–8,744 |
| 10,000 | nice −20 | 209–224 | 3,129–4,543 | 4,850–7,177 |
| 80,000 | nice −20 | 230–313 | 2,591–3,887 | 7,405–10,877 |

Packets hardly slow a hand-over, because a turn reads for 100 µs at most and yields to a message. On a host with more
runnable threads than cores, the tail is the scheduler's time slice, and `nice` does not cure it.

## Memory

A datagram may be 64 KiB, so a batch of 32 needs 2 MiB of room. It is mapped and never touched by us, with huge pages
off, and a call asks for only about 128 KiB going by the last batch. An idle instance has 1.2–1.5 MB of memory of its
own. Its RSS is 10.5–11.1 MB, the rest being the binary's and the C library's pages, which all nodes of a host share.

## Dead connections

TCP's back-off can keep a connection silent for as long again as the cut lasted. So a connection is closed after 2.5 s without an
acknowledgement, with keep-alives each second, and dialed afresh. After ten cuts of 0.5–15 s, made with a packet filter, messages
flowed again 0.16–1.06 s after the healing. Connections to coordinators were [later made
quicker](stranded-workers.md#getting-back-in-touch).

A dead peer must not hold up datagrams for the others either. With an MTU of 1,500, a third of each batch going to a neighbour
that never answers and a third to no route, all 15,000 datagrams for the live peer arrived, and the slowest call took 0.4 ms.
