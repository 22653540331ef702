# A rescue hands its queue over a little at a time

## The problem
In `rescue`, three workers are offered twice what they carry, and seven more are added. At c7a89452 moved flows were delayed by 69 and 92 ms, where 8a53ebb8 took 6.
Both runs also failed, since a packet took 271 and 281 ms against a bound of 250. Traces of every link, taken each 4 ms, showed two separate causes.

**A slot brings its queue.** That is 76 ms of its traffic in the switches, and more in the windows. Each destination was handed about 60 ms of work within a few flips, and all its later packets waited behind that.

**The windows added up to 75 ms of work, and not 30.** Eight links had 16,400 packets outstanding at a worker that carries 220,000 a second.
A link fills its window at once, so the worker serves its packets in one stretch. Only then does the link hear its window, and just then it looks the latest, since the others last spoke after they had shed.
So each link had the large window in turn, and kept it for the 50 ms in which it heard nothing. A steady overload delayed packets by 200 ms, where the manual said 150. The simulator's races had three switches, which hide this.

## The roofline
The backlog is 380 ms of one worker's time, or 55 ms for each destination. The copies take about 230 ms, in which a destination has two thirds of its time to spare. So the destinations can carry all of the backlog, if it is spread over the rescale.
A slot cannot pass its own packets, so the floor is the backlog of the busiest slot. That takes 8% of a worker, which makes 6 ms.

To shorten the queue by shedding must shed more in all. The sources never idle, so whatever the destinations are not handed is lost: about 100,000 packets.

## The options
One run each of `rescue` cut to 4.2 s, with the scale at 3 s and seed 5900, on a quiet EPYC of family 26. The switches and traces are in 670eaf30. All of these runs had the old windows.

| | moved flows' p99 and longest, ms | slowest packet, ms | shed, thousands | rescale, s |
| --- | --- | --- | --- | --- |
| as it was | 70, 92 | 281 | 1,554 | 0.27 |
| the source sheds down to 10 ms, and cuts its windows to a third | 24, 28 | 256 | 1,602 | 0.23 |
| moves of 6% of a worker, with a gap between a destination's grants | 13, 23 | 234 | 1,540 | 0.33 |
| **the same, one at a time, with the gap counted from the flip** | **6, 13** | 244 | 1,535 | 0.36 |
| that, with a shorter gap and windows cut to a third | 6, 17 | 219 | 1,526 | 0.35 |
| moves of 5%, one at a time, with the gap counted from the grant and windows cut to a third | 5, 12 | 252 | 1,544 | 0.43 |

The plan had been to shed, and to change the promise that no packet is shed before it has waited 50 ms. That delayed moved flows for longer than pacing did, and shed 3% more. So the promise and its tests stand.

For the windows, each link's part beyond the even share now follows its target over some time. These are the longest delays in a steady overload in the simulator, in ms:

| switches | 3 | 8 | 20 |
| --- | --- | --- | --- |
| at once, on UDP and on rings | 148, 142 | 161, 197 | 159, 227 |
| over 30 ms | 138, 140 | 140, 133 | 141, 140 |
| **over 60 ms** | 126, 128 | 137, 125 | 145, 138 |

At first the sum followed slowly too. A new worker guesses its speed too high, so a drain into one then took 267 ms. The sum is now cut at once.

## What it costs
A rescue takes about 0.1 s longer, in 75 moves and not 45, and its sources shed for 80 ms longer. Fewer packets are shed at the destinations, so the totals above are equal within their noise.
In the simulator, whose slots have next to nothing to copy, the pacing alone takes moved flows from 20 ms to 6, and sheds 2,677 packets after the command where 2,224 were shed.

Moves keep their usual size once a next hop has left pings unanswered, since smaller ones need more pings.

## What still stands in the way
- The leader goes by the loads that it had when it made the plan. A source that becomes overloaded later is not paced.
- A slot that takes over 15% of a worker delays its destination by over 15 ms by itself.
- If the leader dies between a release and its flip, those slots' packets go through their source's queue until the destination has redirected the switches. That was up to 87 ms in the simulator.
