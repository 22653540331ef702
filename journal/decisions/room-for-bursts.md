# Room for bursts, and ranking senders against each other

## The problem
With [the window and the deadline](window-and-deadline.md), [a large tier shed packets](../runs/large-tier-after-the-redesigns.md) that it had the capacity for.
Each worker was made to log every 10 ms in which it had no rest or a switch had packets waiting. The run was `harborline` cut to 12 Mpps and 4 million flows, in a dev build, on an EPYC of family 26. It showed three causes.

1. **A worker that shares its core measures a speed close to its traffic.** Workers that do over 1,000 kpps had a third of a core for 100 ms, and measured 80 to 300. A link's window was then 10 to 40 packets.
2. **A link with a heavy flow had the least room.** At rest it got four times what it had outstanding, which is some 8 ms of its traffic.
3. **The first packets to be shed were SYNs,** while the lab opened its flows. Their deadline was 56 ms, so they went although no queue was near the 250 ms that are promised.

The delays of 75 to 120 ms in a scale were not the windows' doing. They fell together with sources that had a quarter to a half of a core for 60 ms or more.

## What was chosen
| change | why |
| --- | --- |
| A fresh packet may use four windows, less its age, until the worker is overloaded. | The bound is on the sum of two waits, and a packet that did not wait at the switch has 90 ms to spare. A fixed number of packets would break the bound on a slow worker. |
| What is left of the second half of the windows follows each link's traffic. | Cause 2. By packets outstanding, 495 packets waited in the race with a heavy link on rings, since that count is 1 for any link that is acknowledged at once. |
| No deadline is under 120 ms as an overload begins. | Cause 3. |
| Grace goes by the oldest packet, numbered or not, and one long wait for a core is no overload. | [shed-after-cut](../bugs/shed-after-cut.md) |
| The windows go by a sixteenth of a worker's speed on its core at least. | Speed and windows can shrink each other. This is reasoned, and its gain was not measured. An eighth delayed packets by 256 ms on a twentieth of a core. |
| Rings and datagrams are served in order of arrival, the rings with a lead of 20 ms. | One ring took nearly all of a worker's time. With bursts, 3 seeds in 1,000 on rings broke the 250 ms. With no lead, a healthy switch waited 56 ms behind another's backlog. |
| Held packets stop counting gradually. | Forwarded packets shut a window for 42 ms, and the switch shed for a worker that idled and could not say so (1 seed in 1,000). |
| Senders are counted in a count-min sketch, and ranked against a sample of the queue. | With 1,023 buckets, a light sender could share one with a heavy one. In seed 1000001900020815 a sender with 3% lost everything for seconds. A flood from over 16 sources also looked light. |

Two pairs of large runs, in turn, had only an early form of the first change, and not the third:

| | shed | longest delay, ms |
| --- | --- | --- |
| without bursts | 344, 253 | 110, 121 |
| with them | 0, 45 | 96, 79 |

The price, in the simulator: a step to 20 times takes up to 180 ms, where it was 170. A core that falls to a quarter during a move takes up to 210, where it was 170.

## On real processes
These are `rescue-small` with other steps, in a dev build, on six cores of a busy machine. Every run that the runner kept up with is listed.

| case | rings | UDP |
| --- | --- | --- |
| A step from 3,000 to 200,000 packets a second, at 100 µs a packet: longest delay, ms | 157, 162 | **217**, 165, 175, 173, **213**, 160 |
| A freeze of 1 s at 38,000 a second, at 20 µs a packet: shed | 0, at 82% | 0, at 86% |
| The same at 39,500 | 0, at 85% | **29,898**, at 90% |

**So the step misses its 200 ms on UDP in two runs of six,** though it keeps the 250 that are promised. The late packets were sent within 10 ms of the step. The second of those runs also shed two packets of the final sweep. Neither was traced.
Four runs with a step to 900,000 and back were of no use: the runner fell behind, and it dates what is overdue by the new, lower rate.

## What failed
- **To call a worker behind only if its turns leave packets unread** (55d07c03). The guess was that short turns fill the clock at any load. It changed the verdict in 4 of about 1,500 busy intervals, and was dropped.
- **A burst of four times any grant.** Links with a queue are granted large windows in turn, so the bursts added up, and the step through 200 switches took 217 ms. A burst now grows only while nothing waits.
- **Grace for every silence of 50 ms.** As an overload begins, the worker's own queue makes such a silence. The step took over 256 ms.
- **A burst on top of the stretch for a distant switch.** The two oscillated, with delays of 400 ms.
- **To end the long first deadline with each link's own first loss.** A link that had not yet shed seems to have taken the room of those that had, which then lost packets of open connections. It now goes by how long the worker has been overloaded.
- **To rank packets by their destination too** (eb632760), so that a forged flood at one VIP spares the others. In an ordinary overload the clients of a popular VIP then lost everything, and others a quarter.
- **Grace for any moved backlog that is 250 ms old.** A link's record of its oldest packet lags while one move follows another, so an overload got 358 ms of grace.

## Not built
A flood from outside with a forged source for each packet still costs light senders as much as itself. To count all sources that a switch has not lately seen as one sender would mend that, at the cost of a filter of some megabytes.

## A source's deadline falls gradually too

`one_that_crowds_it_for_longer_sheds_only_what_the_core_cannot_carry` shed 1,074 packets on rings, where it allows 1,055. A trace in steps of 10 ms showed that 443 of them went in one step.
The first packet to be shed made the source ask for short deadlines, and those ignored the limit for an overload that has just begun. Now only a shortage of memory ignores it.

| shed at 80% load, over seven start times | before | after |
| --- | --- | --- |
| rings | 861 to 1,196 | 593 to 903 |
| UDP | 368 to 640 | 145 to 411 |

The cost is that a destination may be handed up to 57 ms more of queue in the first second of an overload. That was not measured on real processes.

## Review
A review read the windows, the grace and the ranking, and traced three failed seeds. It found nothing that loses an accepted packet.

- Two seeds were faults of checkers: see [the changed tests](../runs/changed-tests.md#verdicts).
- The third is a real delay, [moved-overload](../bugs/moved-overload.md), and is open.
- Ranking by tenant has a cost that was not weighed: [tenants-shed-first](../bugs/tenants-shed-first.md), also open.
- The runner no longer dates an overdue packet before the one that preceded it. The four runs that this spoiled were not repeated.

The step's 217 ms on UDP, and the two packets shed in a sweep, are still not traced.
