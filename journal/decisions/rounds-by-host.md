# Each host has rounds of its own, at a pace that follows its idle time

**A slow move holds up only its own two hosts, and on a host with a scheduler the gap between rounds follows the idle share of its cores.**

## The problem

[Rounds](rounds.md) were made for a tier on one host, where a slow move shows that the host is full. So every round waited for the slowest move of the last one, for up to 200 ms.
[Across 150 hosts](../runs/real-network.md#the-whole-tier) some move is always slow for reasons of its own. Rounds came 110 to 200 ms apart, and the best run settled in 5.5 s, where 5 are allowed.

On one host the pace was wrong both ways. With a third of the cores idle a scale still took 2.3 s. With none idle, rounds still came every 100 ms, and took about two cores that the packets needed.

## The roofline

Across hosts, the median instance has five or six moves of about 180 ms each, so a scale needs about 1 s. On one host a scale takes about 6 core-seconds on family 25, which is 0.6 s of ten idle cores.

## Across hosts

| option | result |
| --- | --- |
| Begin a round once three quarters of the last one's moves are ready, and 110 ms have passed | Not built. It takes 4 s at best, and would hurry a full host, where most moves are copied in one burst and only a few are slow. |
| No rounds unless workers share a host | Not built. Every move would be open at once, so one stall of a next hop would abort them all, and each switch would get all the flips together. |
| **Only the hosts of an unfinished step sit rounds out, and all hosts together begin twice what one may** | Chosen. |

In the race `across_hosts_a_slow_move_holds_up_only_its_own_hosts`, 16 instances become 32, and every other source stalls for 170 ms in each move. That takes 0.45 s on separate hosts, and 1.38 s if they share an address, which is the old rule.

On 150 real hosts, at f5199bf8, the whole tier's scales then settled in 1.4 to 2.3 s.

Workers share a host if they share an IP address. Containers with addresses of their own on one machine are therefore taken for separate hosts. Each then has one round's moves at a time, and keeps to its own share of a core.
That was not run.

**A second way to go at the pace of one host** showed in the code. Any move that was aborted for a dropped ping set [a gap](paced-moves.md) of 100 ms between the steps of all sources, and the leg that had failed went first again.
So one source that lost its answers kept the whole tier at five moves a second, for the 8 s until it gave up on the next hop. A router's limit strikes whichever source pings next, so there is now no gap until an eighth of the operation's sources have gone unanswered.
With eight sources or fewer nothing changes. This has a unit test, and the races behind a router that limits pings still pass. No real run is known to have shown it.

## On one host

Each worker tells the leader its host's idle share with its request for a lease, so a host of 64 workers is reported on every few milliseconds. The gap is 6 ms divided by what is idle beyond 4%, and lies between 32 and 200 ms.
A round of Harborline's takes about 5.5 ms of all 32 cores, so a scale takes about half of what was idle, and with seven idle cores it keeps the old pace.
The first reports are from before the scale, and would start it at twice that pace. So for 200 ms the rounds are taken to use half already. That was reasoned from the code, and not timed.

The wait for a core, which each worker measures for itself, was the first guess at such evidence. It does not tell: all workers are due at the same moment of a tick, so they waited for 5.3% of their time at rest with ten cores idle, and for 4.0% in a scale.

These are `harborline` cut to 11 s, on 32 cores of family 25. The first two rows are one build, with a fixed gap as a temporary switch, and ran one after the other. The others are runs that were made for other purposes.

| pace | idle cores, on average | stolen, s | settled, s | `cpu_s` | moved flows: p99, longest, ms | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| by idle time | 6.1 | 0 | 2.66, 2.53 | 1.97, 1.92 | 19, 39 | pass |
| every 64 ms | 5.8 | 0 | 2.20, 2.40 | 1.97, 1.97 | 20, 41 | pass |
| by idle time, in a later build | 5.8 | up to 4 | 4.57, **1.36** | 2.41, 1.46 | 20, 41 | the second scale replaced the first, 4.5 s after it |
| by idle time, with a switch and an instance killed | 2.0 | 155 | 4.08, 6.97 | 2.06, 2.30 | 53, 129 | fail, with nothing shed |

So a scale takes 1.4 s when there is time for it, and that run's delay was no longer. **That a slower pace shortens the delay on a nearly full host has not been shown:** the one pair differs by less than runs do.
A run with a third of the cores idle throughout was not made.

The scale of 4.57 s aborted six moves after their grants, and its copies cost two thirds more. Our guess is that they had gone stale, since a grant then waited for the next round, up to 200 ms later.
A move is now granted after 64 ms however long the gap is. The race shows that, and no real run has.

## What stands in the way

- **A hold that misses the switches' turn.** A pause is 7 ms as a rule and 16 ms for the slowest 1%, which is one tick more. The longest delay of a moved flow is about the longest of an unmoved one plus such a tick.
  A source that is about to hold could be called first of the workers, so that its pings leave early in the tick. That was not built.
- **A scale's cost has no large part left.** [The profile](cheaper-scales.md#on-family-25) has the list.
