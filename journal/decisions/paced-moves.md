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
- That a source which hears no switch should never retry. In seed 3000000416 a switch then came back, and a packet waited 66 ms. To retry until the next hop was silent kept slots on a source whose switches kept stalling. It now retries once.

## Costs
- A next hop that has only just died aborts moves until it counts as silent, and the operation is then paced for about two seconds more.
- Draining an instance that is cut off from a live next hop takes 8 s longer.

## Many next hops
A turn with any ping due used to scan every path, and so did each offer, hold and release: 50,000 paths with 10,000 next hops. Pings are now in a queue by time, and paths in use are listed.
A new worker probes 10,000 next hops in 2.5 s, where it took 50 s. These figures are counted from the code, and were not timed.
