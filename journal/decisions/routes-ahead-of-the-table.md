# The switches get new routes ahead of the table

**The leader sends each flip's routes as soon as the log has it. The change of the table follows when the witnesses have stored it.**
In a large tier that cut the bundles which a scale retransmits from 280,000 to about 4,000.

## The problem

A source forwards a moved slot's packets until their switch has the new route. A switch retransmits a forwarded packet after 42 ms, in
case the forward was lost, and does so by datagram even if it has a ring. With 200 switches those datagrams are nearly empty.

The report now has `flip_ms`, the time from a release until the log and the switches have the flip. It showed that the log was prompt
(5 ms, p99 16) and that the switches were not (70 ms, p99 118). By the code, the rest is:

| part | ms on average |
| --- | --- |
| the wait for the next broadcast, which comes every 66 ms among 264 members | 33 |
| the witnesses' round trip, with the scenario's lag of 0 to 20 ms on each message to a switch | about 20 |
| the same lag on the change itself | 12 |

## Options

| option | outcome |
| --- | --- |
| Broadcast every 16 ms, as the prototype did | Not timed. The prototype had no witnesses. With them the sum is still about 45 ms, so half of the flips would miss the retransmit. |
| Send the table's flips without the witnesses | Not built. A rewound log could then give two different tables one version, which the witnesses exist to prevent. |
| Have each destination redirect every switch at once | Not built. It costs 200 datagrams a move. It would also bypass the lag that the scenario puts on route updates, and so flatter the result. |
| Exempt the witnesses' requests from the scenario's lag | Rejected. It changes the test, and a slow disk would still delay routes. |
| **A message with only the routes, every 40 µs for each switch** | Chosen. It reuses the switch's code for redirects, and is subject to the lag. |

It is safe because a route says only that a source has released some slots. That is final whatever the log later forgets, and the witnesses
have stored the move's plan, so no other move can have its epoch. `races/flips.rs` loses such a flip from the log.

## Figures

`harborline` shortened to 8 s at 18 Mpps, with scales at 2 and 5 s, on a 32-core EPYC of family 26. Both builds had four cores for the control
plane, and neither had the later work on the packet path. There is one run of each, so only the counts are beyond the noise.

| | forwarded | retransmitted bundles | p99 and longest delay in a scale, ms | scales, s |
| --- | --- | --- | --- | --- |
| before (under `perf record`) | 1,585,000 | 280,000 | 23, 96 | over 3, 3.3 |
| after | 476,000 | 4,200 | 12, 37 | 1.8, 1.5 |

Later runs at 20 and 25 Mpps had 2,700 to 27,000 bundles. The routes reached the switches in 23 to 28 ms (p99 41 to 55).
The target of a p99 under 35 ms is missed: the log's own p99 is about 20 ms in a scale, and the scenario adds up to 20.

## Review

- A review found that nothing checked the argument's premise, that the witnesses have stored the plan. See [false-flip](../bugs/false-flip.md).
- A lost flip whose destination is dead, with or without its source, now has a race, and passes.
- To see whether the races still reach their scenes, all 800 were run by datagram with and without the message, and the branches that each reached were compared. Those that make a switch late do it by a cut or a freeze, which holds this message back too.
  One change was systematic: a destination that misses the release now learns of it from a packet, so `ProofByTable` fell from 17 runs to the one race that is written for it.
