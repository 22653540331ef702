# Keeping the link, after racing it against TCP, QUIC and a receiver-driven design

## The problem
The link between a switch and a worker is Ferry's own reliable transport over UDP, and five of its bugs were jams on slow or disorderly networks. A well-kept transport might have ended them all.

## The race
705aecfe has the rig and the rivals, in `race/`. It runs Ferry's real switch and worker, kernel TCP, QUIC streams (quinn-proto) and a receiver-driven design after NDP and Homa ("pull") between two network namespaces, on a shared virtual machine.
There are 200 senders unless stated. CPU is the median of three runs, and each fault is one run. Rows marked "model" use a virtual clock, so they lack TCP. Only Ferry's CPU includes steering and NAT.

| | Ferry | TCP | QUIC | pull |
| --- | --- | --- | --- | --- |
| ns a packet at both ends: 400 kpps of 64 bytes | 2,350 | 2,450 | 3,360 | 1,870 |
| the same: 256 links, 125 kpps | 6,470 | 6,480 | 10,540 | 5,250 |
| 0.2% loss on quiet links: longest delay, ms | **121** | 45 | 32 | 34 |
| catching up after a cut of 3 s, ms | 515 | 276 | **over 4,000** | 183 |
| the path narrows from 8,900 to 1,500: longest delay, ms | 374 | 701 | 99 | 44 |
| 20 Mbit/s at 70%, after a cut of 0.5 s | **falls behind** | 2.6 s | 2.3 s | 4.4 s |
| 3 senders, 40 ms of jitter: longest delay, s | 1.0 | 1.7 | **4.9** | 1.2 |
| model: jammed, of 144 mixes | 12 | | 25 | 2 |
| model: 10 Gbit/s and a round trip of 10 ms: catching up, s | 0.45 | | 0.85 | **3.0** |
| model: 20 switches 80 ms away: the others' longest delay, ms | 28 | | 24 | **147** |

None wins overall. TCP needs the timer options of Linux 6.15, without which one loss costs 222 ms, and would take the link out of the simulator. Pull is the best on paper, but each of its six versions mended some cases and broke others.

## What was kept, and what was tried
- **A tail probe.** The race showed that the loss of the last datagram before a lull waited out the ack delay. One probe after 20 ms takes the longest delay from 120 to 28 ms in the model. It adds no datagrams at Harborline's rate, and half as many again on links that are nearly idle.
- **No search for the path MTU** (435dbcd0). Twelve jams become four, so the search causes most of them. But a narrow path would never be found.
- **Checking the MTU only when a link is stuck** (d393bfc7). It jams 8 mixes and saves 269 lines, but finds a black hole in 1.1 s and not 0.3. Stepping the size down on loss was worse: it jammed 17.

## The decision
The link jammed in none of the 48 gigabit mixes, and in none of the 36 half-loaded ones with ordinary packets. What is left needs a network that no data centre has. So a gigabit, a queue of a megabyte, paths chosen by flow and a correct `mtu` are
[requirements](../../docs/design/link.md#what-the-network-must-provide), and `ferry status` says when a link shows that one is not met. That is a decision and not a fix: the four tests are still expected to fail.
