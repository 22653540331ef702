# A window and a deadline, in place of guessing why a worker is slow

## The problem
At 8a53ebb8 a worker estimated its capacity, its load and the *cause* of its queue, and told every switch what share to drop ([the earlier entry](overload.md)). Everything was accepted until it had decided, so nothing
bounded the wait: 2.9 s after a step to 20 times capacity. It had 31 constants, and a dozen open bugs were wrong guesses at the cause. All senders lost alike, so one flood cost its neighbours over half of their packets.

## The options
| option | result |
| --- | --- |
| Mend the guesses one by one | Four rounds of that had each opened as many bugs as they closed. |
| A window from the worker, and a deadline at the switch | Chosen. The wait is bounded by construction, and only the worker's speed is estimated. |
| The same, with deadlines of 100 to 130 ms so as to keep the checker's old rule | 44 of 400 seeds still failed it, and the bound of 250 ms broke. So the rule was changed. |

The prototype is 733d69cb. Longest delays in the simulator, in ms. The first two columns are on UDP, and the last is the worse of UDP and rings.

| case | 8a53ebb8 | prototype | now |
| --- | --- | --- | --- |
| a step to 20 times capacity, 3 switches | 2,879 | 162 | 152 |
| the same, 200 switches | not run | not run | 170 |
| the core falls to a quarter | 552 | 144 | 167 |
| the same in a move | 847 | 220 | 170 |
| a steady overload | 65 | 130 | 130 to 150 |

On real processes, on four cores of a busy machine, `rescue-small` delays an overloaded worker's packets by 148 ms at most on rings and on UDP, where it was 70. That is the price.

## What differs from the prototype, and why
Each change was made for the failure beside it. Several were tried in one run, so their gains are separate only where the failures were.

| change | without it |
| --- | --- |
| The queue is blocks of bytes. | One allocation for each waiting packet. |
| One queue for each link. A slot's packets are merged in by arrival. | The prototype had a second queue that got only spare room. Moved slots then bore all the loss, and packets numbered from it were missing from the watermark. Its gain is given up: [moved-backlog](../bugs/moved-backlog.md) stays as it was. |
| The deadline falls with each doubling of a sender's share. | With one threshold, a sender with 7% of the queue was treated like one with 90%. |
| A switch must be 60 ms later than the others to take all the room. | A flood took all the room at one switch and then none. Light senders lost 5 to 9% beside a flood of ten times capacity. With 30 ms, three equal switches shed between 41 and 56%. |
| A switch gives its packets' age as of the last ack. | Each link looked the latest just as it was being granted, so the windows added up to far more than 30 ms. The step through 200 switches took over 250 ms. |
| A packet may wait 20 ms longer beside a heavier sender. | On rings, 130 packets of open connections were shed in a second of a SYN flood. It costs 10 to 20 ms in the table above. |
| The window comes with each request for a lease too. | An unused link had a fixed first window: too small for a switch 80 ms away, and too large when 200 switches began at once. |
| The window stretches while packets wait for an idle worker. | Distant switches were throttled. It must not stretch for packets that are only forwarded: a seed then delayed one by 266 ms. |
| Shedding needs a worker that has had no rest for 55 ms. | Switches that kept freezing shed for a worker that was idle a third of the time. |
| Grace beyond the backlog's age fades. | An overload just after a freeze still had 0.8 s of queue two seconds later. Taking it away at once was wrong too: a short wait for the core then shed 265 packets of a backlog. |
| A move's quarter is a quarter of the wall clock. | On a quarter of a core the copy took all of the worker's time, and packets waited 260 ms. |
| An overloaded source shortens its deadlines. | On real processes, the packets of moved flows waited up to 54 ms behind the queue that came with them. Now it is 22 to 33. |

A source that is behind answers a probe only after its queue, which is now up to 30 ms. With a move every 10 ms, each such ack counted a release that the switch had not yet been told of, so the link sent only probes for 180 ms (seed 1900000181).
The worker now tells of its releases again as it answers.

## The 19 races that the prototype broke
- **Seven broke the checker's old rule,** that a worker was 95% busy for the 100 ms before any shedding. They pass unchanged under the new one.
- **Five asserted the old policy.** The overload that follows a stall passes unchanged. The other four were replaced. A crowded source sheds nothing in 150 ms, and in 450 ms only what it cannot carry (two tests). A busy switch sheds more than a quiet one, but together they shed just the excess. Full rings keep packets for 160 ms at most, and not 100.
- **Six were unfinished,** and pass unchanged: what is shed counts as load, two with very small buffers, two delays of 53 and 55 ms, and the SYN flood.
- **One tested the checker** with a burst that waited 300 ms. No burst does now, so it starves the worker instead.

## Wrong guesses in the checkers
The first form of each new rule failed runs that were right. Moving slots do lose more if their senders are heavier, so only light senders are compared. A packet that is read just before a flip may be shed for the destination, so those are left out.
And a worker takes up to 10 ms and a round trip to notice that it is idle and to say so.

## Review
A review traced every failure of the 2,000 overload seeds, of which 6 to 8 failed in each run. It found four faults in the product and one in the checker.

| fault | fix |
| --- | --- |
| A worker's first request for a lease had no window, which means no limit. A flip in the next 60 ms numbered a whole overload's queue, and packets waited up to 271 ms. | An incarnation has windows from its start. |
| A worker that joined again counted all the packets of its earlier incarnations as one turn's, and so overrated its speed. This was found by reading. | The meter starts from the worker's count. |
| A packet that a source forwards from a ring is acknowledged only after its retransmit, 42 ms later, and used up the window until then. While a flip was late, packets waited 57 ms for two idle workers. | It is retransmitted at once if others wait for a worker that has time to spare. |
| A hold began in a turn of 377 packets, which took 56 ms. | Turns are kept short from the end of the pre-copy on. That alone only moved the seed's failure: a worker that had just been given slots had no measure of a packet's cost, and so no limit. One that is behind now goes by its meter. Outside moves, a worker with both rings and datagrams can still take such turns. |
| The checker expected a crashed worker to have a successor within three leases, even if the log had been lost. | That case is now excused from the loss on, as it already was from the next founding or restore. |

The last was first taken for a buffer that was too small for the deadline. To let such a link borrow changed nothing in that seed, and was undone.

Two things were seen and not mended. Rings get half of a worker's time whatever their windows, so in a mixed tier the packets of the datagram links waited 190 ms where those of a ring waited 90.
And one seed in 3,000 on rings met [stall-sheds](../bugs/stall-sheds.md): a backlog of 0.55 s that shrank too slowly.

After the fixes the 2,000 seeds pass. Of 2,000 fresh ones, two on rings fail, and were not traced: 1000001900020327 (a worker lost its flows though no other was in reach) and 1000001900020815 (moving slots shed 114 packets too many).

The review also read the changed checkers and races.

- The rule on idleness is new, and the old rule had nothing like it, so its allowances weaken no earlier test. It does not notice up to 15 ms of idleness in a wait of 100, or any amid a fault.
- Moving slots are compared with the others only by their light senders. That is narrower than before: a bias against heavy senders of a moving slot would go unnoticed.
- A source at 80 to 90% load that has half of its core for 450 ms used to shed nothing, and now sheds. The races follow the new rule, but for a user that is a loss: see [crowded-rescale](../bugs/crowded-rescale.md).
- reordered-link, slow-search and heavy-slot ask for ordinary things. move-burst does too, but one burst is not reported. jammed-link's requirement was not enough as it stood: its model jammed 200 switches on a gigabit with jumbo frames from 80% on. The requirement now says how much room to leave.
