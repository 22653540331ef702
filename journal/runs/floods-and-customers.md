# Floods and customers' cases on the release build

Every run is listed, and each was made once. The machine was an EPYC of family 26 with 32 cores, with several cases at a time on cores of their own. The builds had their profiles.
c2aeeec7 is c4185edd without [the fix of small-mss](../bugs/small-mss.md).

## A flood at one VIP

`tools/promises/run 'flooded-vip:*'` floods one worker at twice its capacity for 8 s, and then drains it. Another tenant makes 200 requests a second, each on a new connection. Links are rings unless the row says otherwise.
**No case held in full, since the 50 ms are missed.** That is [flood-delays](../bugs/flood-delays.md).

At c2aeeec7:

| flood | sources | offered, carried (Mpps) | in the flood: median, longest (ms), number of 50 ms or more | the same in the drain | drain (s) | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| SYNs | 1 | 4.9, 2.2 | 13, 48, 0 | 21, 72, 4 | 1.3 | 1.4% |
| SYNs | 200 | 2.7, 1.1 | 15, 43, 0 | 21, 197, 458 | 15.2 | 2.0% |
| SYNs | 100,000 | 2.3, 1.0 | 15, 38, 0 | 20, 217, 213 | 11.4 | 1.9% |
| UDP | 1 | 7.1, 3.1 | 23, 448, 270 | 20, 54, 2 | 1.3 | 1.3% |
| UDP | 200 | 3.7, 1.6 | 18, 148, 108 | 16, 193, 82 | 6.0 | 1.1% |
| UDP | 100,000 | 3.4, 1.6 | 23, 120, 80 | 16, 41, 0 | 6.6 | 0.9% |
| handshakes | 1 | 6.3, 2.9 | 24, 261, 362 | 25, 108, 103 | 2.4 | 0.9% |
| handshakes | 200 | 3.9, 1.9 | 13, 29, 0 | 26, 1389, 656 | 14.2 | 1.2% |
| handshakes | 100,000 | 4.0, 1.9 | 14, 31, 0 | 29, 460, 729 | 8.5 | 1.1% |
| SYNs, links by UDP | 200 | 3.6, 1.5 | 17, 58, 9 | 20, 114, 94 | 14.2 | 1.2% |
| UDP, links by UDP | 200 | 2.9, 1.4 | 22, 277, 197 | 47, 494, 1192 | 13.2 | 0.8% |
| handshakes, links by UDP | 200 | 3.8, 1.8 | 16, 56, 2 | 25, 327, 571 | 11.9 | 0.9% |

Every drain completed. 1,028 of 18,455 requests in the floods took 50 ms or more, and 4,104 of 21,518 in the drains.
**One case lost requests.** Beside handshakes from 200 sources, 5 of 4,479 were not answered and 3 connections were not open at the end. The case's client never retransmits, and its longest request took 1.4 s. That was not traced. The other eleven lost none.

At c4185edd, with less time stolen:

| flood | sources | offered, carried (Mpps) | in the flood: median, longest (ms), number of 50 ms or more | the same in the drain | drain (s) | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| SYNs | 1 | 4.4, 2.0 | 14, 198, 33 | 17, 38, 0 | 1.0 | 0.3% |
| SYNs | 200 | 3.8, 1.7 | 13, 49, 0 | 15, 51, 1 | 5.5 | 0.2% |
| SYNs | 100,000 | 2.8, 1.3 | 13, 29, 0 | 16, 97, 233 | 5.8 | 0.2% |
| UDP | 1 | 8.6, 4.0 | 17, 292, 157 | 38, 200, 220 | 2.2 | 0.2% |
| UDP | 200 | 4.4, 1.9 | 14, 37, 0 | 14, 71, 6 | 9.8 | 0.3% |
| UDP | 100,000 | 3.8, 1.7 | 14, 70, 12 | 17, 161, 10 | 7.6 | 0.3% |
| handshakes | 1 | 5.2, 2.3 | 15, 33, 0 | 20, 139, 58 | 1.7 | 0.5% |
| handshakes | 200 | 2.6, 1.3 | 15, 49, 0 | 25, 280, 227 | 11.1 | 0.4% |
| handshakes | 100,000 | 3.3, 1.5 | 16, 283, 111 | 19, 120, 60 | 8.4 | 1.4% |

All 27,153 requests were answered, their connections stayed open, and every drain completed. 313 of 13,980 requests in the floods took 50 ms or more, and 815 of 11,463 in the drains.
Whether the later run is worse for its stolen time, or for having more cases beside it, is not known.

## Whole addresses and short connections

Stock Linux hosts used ordinary sockets through a tier with 384 addresses and the default settings. A disturbed run scales from two instances to four, drains one, and may then kill another.
The hypervisor took 101 s of processor time during the first set and 52 s during the second, so these show function and not speed.

| case | at c4185edd | at c2aeeec7 |
| --- | --- | --- |
| `own-address`: 55,000 connections to one server | None was refused. | None was refused. |
| The same up to 64,000, through a scale and a drain | The first refusal came after 63,026, which is 98% of the ports. | Not run. |
| 55,000 through a scale, a drain and a death | One failed, at the failover. | Not run. |
| `short-connections`: 90,000 requests, paced for 90 s | None was refused. | None was refused. |
| The same through a scale and a drain | No result. | None failed, but it took 109 s. |
| The same with a death too | No result. | No result. |
| 20 hosts in the shared pool open 1,000 connections each, through a scale and a drain | With a death too, 9 kept one address. The others had one to three connections from another, and one connection failed. | 10 kept one address. The others had one or two connections from another. |

The runs with no result were cut off by a limit of 110 s. A first try at the first set ran no tier, since the program was missing.

**A host does not always keep one address for its first 1,000 connections.** That is [unpaired-early](../bugs/unpaired-early.md), here with under 20,000 flows in the pool.

## Not run again

Stock WireGuard and QUIC clients after a kill were [last tried at c375add7](check-of-early-admission.md).

## The holds for a switch's lost packets

Four parts of [that fix](../bugs/forgotten-too-soon.md) were taken out in turn, and a race failed for each: the lenient hold for a silent switch, the hold in an offer, the hold of a worker that never heard the switch, and counting from the last watermark.
