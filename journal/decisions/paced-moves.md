# Moves are retried and paced when a next hop does not answer

## The problem
Behind a next hop that answers 100 pings a second, a rescale of 20 workers delayed packets by 596 ms with no fault anywhere. All moves pinged at once, and most pings were dropped.
Each source released after 30 ms all the same, and its destination held packets back until a retransmission was answered. The simulator subtracted that wait, so no seed showed it.

## The options
| option | result |
| --- | --- |
| Release, and hold back at the destination, as before | 596 ms. It stays as the last resort. |
| Release, and do not wait for a next hop that is known to limit pings | Reorders when its path stalls. Not built. |
| Resume and retry, with no pacing | The retries would collide as the first tries did. Not built by itself. |
| A configured rate of pings | Few operators know the figure, and several next hops may share one policer. Not built. |
| Slow start for every operation | Slows each rescale behind prompt next hops. Not built. |
| **Resume and retry, and pace from the first failure on** | Chosen. |

Plans and grants are paced separately, because each sends pings, and the first could use up the burst that the second needs.
A source gives up on a next hop after 8 s, so that a tenant's host cannot block a drain.

## What each step gained
In the simulator, with a token bucket of 100 a second and a burst of 10. The longest delay was 29 to 30.2 ms in every row. A move is unconfirmed here only if a worker took the live router for dead.

| step | 12 to 20 workers and back | 40 to 64 workers and back |
| --- | --- | --- |
| Retries, and a first gap of 20 ms | 2.0 and 3.0 s; 2 moves unconfirmed | 6.6 and 1.9 s; 39 unconfirmed |
| Sources stagger their probes after an abort | 2.0 and 1.8 s; none, but still taken for dead | 20.6 and 0.2 s; 53 unconfirmed |
| Probes out of phase, more time before silence in a large tier, and a first gap of 50 ms (not measured apart) | 2.5 and 1.7 s; none, but one with `health_check` | 16.9 and 12.9 s; none |
| A first gap of 100 ms | See the race in `next_hops/routers.rs` | Not run again: it takes two minutes |

## Wrong guesses
- That the moves' pings were the whole load. Workers that start together probed together, every second, so 64 of them exceeded the limit at rest.
- That a small first gap would do, since it doubles. The router then stays over its limit for half a second, which is as long as a health check waits.
- That every source can afford to wait. One that no switch reaches never gets an answer, and an overloaded one sheds packets meanwhile. Three races showed it.
- That a source which hears no switch should never retry. In seed 3000000416 a switch then came back, and a packet waited 66 ms. To retry once was no better: see the review.

## Costs
- A next hop that has only just died aborts moves until it counts as silent, and the operation is then paced for about two seconds more.
- Draining an instance that is cut off from a live next hop takes 8 s longer.
- One next hop that answers too few pings for any move paces the whole operation, and each source gives up on it by itself. At 20 or 30 pings a second, 12 to 20 workers took 31 and 39 s, where a prompt next hop takes under 0.1 s.
  Its packets still waited 385 to 530 ms. The leader could give up for all sources at once, but an abort does not name the next hop.

## Many next hops
A turn with any ping due used to scan every path, and so did each offer, hold and release: 50,000 paths with 10,000 next hops. Pings are now in a queue by time, and paths in use are listed.
A new worker probes 10,000 next hops in 2.5 s, where it took 50 s. These figures are counted from the code, and were not timed.

## Review
The figures are from the simulator, except in the last paragraph.

**A source that heard few switches retried once, and that delayed packets by 6 s.** Its second try came before the next hop counted as silent, so it released. The next hop answered the destination, which took that for a stalled path.
The exception is gone. A drain of such a source now takes under 2 s, and no packet waits after the flip, in ten of ten timings.

The exception was meant for an overloaded source whose switches keep stalling. Such a source is idle between their bursts, so it seldom counted as overloaded at the moment of a retry.

| an overloaded source | stalling switches: timings of 12 with no flip in 1.4 s | 8 to 16 workers at 125% load and 100 pings a second: longest delay in four timings |
| --- | --- | --- |
| never retries | 0 | 373 to 686 ms |
| retries once, and remembers its overload for a second | 5 | 148 to 267 ms |
| **the same, but never within a second of a stall** | 0 | 153 to 171 ms |

The last row was chosen, and [later undone](../bugs/overloaded-release.md): an overloaded source now retries as any other does.
Its price was that this growth takes 2.3 to 3.1 s, where it takes 0.2 to 0.5 s with no retries, and the tier sheds packets meanwhile.

**Sources forgot their tries after 30 s,** so in a long paced operation each began its 8 s afresh. At 30 pings a second, 32 to 40 workers took 81 s. With a memory of five minutes it takes 43 s.

**`a_slot_that_changes_faster_than_it_is_copied_still_moves` failed once, by 2 ms.** Its longer case gave the same delays with retries and without, in six of six seeds. Without them, one seed of 26 failed, at 56 ms.
There a switch sent the new owner 255 KB in one turn, half of it was dropped, and the repair took another round trip of 28 ms. That is [move-burst](../bugs/move-burst.md).
The simulated socket holds 256 datagrams, a third of the megabyte that queues must have. With 768, the same 26 seeds take 37 to 49 ms. The race is unchanged, so it can fail again after any change of timing.

**`router:late` failed its first run,** with 105.6 ms against a bound of 100. That was a debug build, with 20 workers on three cores of a busy machine. The same run's holds of 30 ms took 41 to 50, which is enough to explain it. The bound is unchanged.
A second run on those cores took 91.2 ms, with holds of up to 41. Nothing was mended in between, so it needs a run on idle cores. In the same sitting `router` took 33.5 ms and `router:busy` 34.8, once each.

## Late answers do not slow the pace
Across 150 hosts [a scale took 13 to 28 s](../runs/real-network.md#the-runs-at-53ae5e08), and 240 of 346 aborts were for want of an answer. That network stalls for 100 ms and more, at any rate of pings.
Each such abort sets a gap of 100 ms or doubles it, and a flip takes an eighth off. So the gap never shrinks once one move in six is aborted, and a scale makes about five moves a second. One abort alone costs 1.6 s.

| option | result |
| --- | --- |
| Slow down only when most moves are aborted | One next hop's stall aborts every open move, just as a limit does. Not built. |
| Set the gap from the rate of flips | A large tier begins with a few moves in a round, so the first rate is low, and random aborts keep it so. Not built. |
| Drop the gap if a move is aborted even at the slow pace | It takes seconds to learn when aborts are rare, and swamps a router with a very low limit. Not built. |
| Release without the answer, as 1c6829c did | It settled in 3 s, and reordered packets. |
| **Ask whether the pings were dropped or only late** | Chosen. |

A limit drops a ping and its first repeat. A stalled path delivers them late, and a path that is slightly lossy drops one of them. So a source that gets an answer to either, within a second of the abort, tells the leader.
An answer that later ones have overtaken counts too, since answers come by different switches. A first version ignored those, took five of seven aborts in one stall for drops, and so took 1.95 s for one scale of the race on rings.
The leader still slows down at once, since a router must not stay over its limit. It drops the gap, and sets none, while half or more of the operation's aborts are known to have been for late answers. No rule of order changed.

In the simulator, paths took 4 to 12 ms, 2% of the switches' datagrams were lost, and some paths stalled for 40 to 140 ms about every 20 ms. Each figure is one scale, in seconds.

| tier | before | after |
| --- | --- | --- |
| 20 to 32 workers and back, 3 switches, three seeds | 1.2, 1.7, 0.7, **19.9,** 0.6, 0.1 | 0.1, 0.3, 0.4, 0.2, 0.2, 0.1 |
| 10 to 16 workers and back, 26 switches, in rounds | **31.4,** 0.5 | 1.7, 1.0 |
| 12 to 20 workers and back, with rarer stalls and a router that answers 100 pings a second | 6.2, 8.7, 11.1, 7.2 | the same |

The last row is of a first version, which forgot the aborts whenever the gap ended. The first row is the race `paths_that_stall_and_lose_a_few_pings_do_not_make_a_scale_crawl`.

**Costs.** A quicker scale has more moves open during a stall. After 16 slow answers in a row a next hop counts as late, and moves are then released while the destination keeps its packets back: 14 moves in the first two rows, where there were 5. They kept their order.
A router that queues pings and drops none is no longer spared. And if an operation has had many aborts for late answers, it takes as many for drops before a router is spared.
