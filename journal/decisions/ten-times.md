# Ten times the tier

**The problem.** `tenfold` takes 400 instances to 640 and back, under 1,000 switches, as 1,640 processes on 32 cores. It must settle
in 5 s, and its first run took 5.9. A longer lease more than halved that, so we blamed the lease requests.

A profile said otherwise. Growing took 0.8 s and 676 moves. Shrinking took 2.2 s and 4,962 moves, for 5,975 slots, and for over a
second of it nine cores did nothing but TLS handshakes.

- The [planner](planner.md) hands out slots in the order that it is given them, so it needs each worker's together, in *runs*. It
  was given them in the table's order, in which a new tier has dealt them out like cards. So nearly every slot went between a pair
  of its own, with a connection and three records in the log. The planner's tests list each worker's slots together, and never saw
  it.
- The keys were on P-384, which nobody had chosen: it is the default of the library that makes them. The key exchange is no
  stronger than P-256.

## What was tried

One run each, each row on top of those before. The host's other tenants move these figures by tens of percent.

| | grow, s | shrink, s | moves to shrink | a switch, µs a packet | coordinator, MiB |
| --- | --- | --- | --- | --- | --- |
| before | 1.06 | 3.50 | 4,930 | 236 | 216 |
| each worker's slots in runs | 0.89 | 0.82 | 618 | 176 | 194 |
| keys on P-256 | 1.17 | 1.22 | 618 | 188 | 192 |
| nodes visit only the links that have work; the leader sends the table to 64 nodes a turn, and admits 32 a write | 1.01 | 0.88 | 619 | 151 | 58 |
| an idle worker wakes every 80 ms, not 20 (dropped) | 0.83 | 0.63 | 628 | 177 | 54 |

The first change is nearly all of the time. P-256's gain is lost in the noise here: that run and the next waited five times as
long for their host as the two before. It is kept on the profile's word. Longer sleeps saved no CPU that we could see. The
coordinator's peak had been copies of the table and of its changes, made for hundreds of members in one turn.

Old and new were then run alternately, three times each. "New" kept each emptied worker's slots in one run, which at this size is
what the final code does too.

| | `7a4e013` | new |
| --- | --- | --- |
| slowest operation, s | 4.83, 4.56, 3.87 | 0.87, 0.97, 0.90 |
| coordinator, MiB | 235, 187, 189 | 51, 56, 53 |
| CPU for each packet, instances and switches, µs | 419, 434, 419 | 339, 347, 332 |

The final code was run once, on a host that was taking a fifth of the CPU away: 2.92 s.

## How many runs of slots?

A pair of workers has one move open at a time. So a *giver* with many flows needs several *takers*, or it spends the operation
waiting for commits. Cutting its slots into several runs gives it those.

| `harborline-5mpps`, on a quiet host | grow, s | shrink, s |
| --- | --- | --- |
| slot by slot | 0.91, 0.90, 0.92 | 1.08, 1.01, 0.99 (failed on delay) |
| one run for each emptied worker | 0.96, 0.94 | 1.06, 1.10 |
| **up to six for each emptied worker** | 0.90 | 0.78 |
| two for every giver, when growing too | 1.22, 0.77 | 1.38 (failed on delay), 0.89 |

The kept row was measured once. Two more tries, on a busy host, failed on delay, with 2.71 and 1.67 s to grow and 1.27 and 1.31 s to shrink.
So did all six tries on such a host with one run of slots, or six, for every giver.

Cutting a growing tier's surplus into runs also makes it faster, but the pauses longer, probably because a taker then has more
installs in hand:

| `eighth`, runs for each giver | first grow, s | pause p99, ms |
| --- | --- | --- |
| one (kept) | 0.32, 0.29, 0.26 | 1.33, 1.33, 1.32 |
| two | 0.23, 0.22, 0.18 | 1.95, 1.43, 2.13 |
| six | 0.21, 0.20, 0.22 | 2.56, 2.76, 2.62 |

The pause matters more, so growing is as it was.

## What is left

At rest the tier still takes about 18 of the 32 cores, much of it in waking up. By arithmetic, 256,000 of its datagrams a second are lease
requests and their answers. Asking fewer switches would change how a worker is found dead, and was not tried.
