+++
status = "open"
severity = "medium"
breaks = ["B1", "B8", "D39", "D45"]
harm = "lost packets"
summary = "On a crowded host, switches shed hundreds of packets around a partition, though the load is light."
when = "A partition heals, or lasts, while instances wait for cores. It has shown at 1,000 packets a second for each worker."
effect = "Switches shed a few hundred packets of live flows."
remedy = "Give each worker a core of its own."
+++

# shed-after-cut: a switch sheds packets just after a partition has healed

Two causes are mended, but [later runs still shed](#known-issue). This came with [the window and deadline](../decisions/window-and-deadline.md).

## How it showed
In two of two runs of the audit `mixed`, with `--shared-hosts 2 --narrow`, at about 1,000 packets a second for each worker.

| commit | seed | fault | shed |
| --- | --- | --- | --- |
| 2d9b32af | 13861 | A one-way cut of 2.4 s, with moves running. The machine was crowded. | 91, within 0.5 s of the heal |
| d0d3e2ec | 805899 | A partition of 6.8 s. The audit had its cores to itself. | 615, within a second of the heal |

## Cause
A light backlog fits the window, so all of it is numbered during the cut and none waits. Grace was reckoned from the oldest waiting packet, so such a link got none. After the heal the worker is busy with the backlog,
on a host where everything else is catching up too, and its window shrinks. New packets then wait behind the numbered ones with only the ordinary deadline.

The four packets that were [once shed with no fault](../runs/promise-runs.md) fit a second cause, which was found by reading. One wait for a core of 55 ms, in the middle of a turn, made a worker say that it was overloaded, and also cut the speed that its windows go by.

## Fix
Grace goes by the link's oldest packet, numbered or not. A worker is overloaded only after three intervals without rest, and a stall is one interval. See [the decision](../decisions/room-for-bursts.md).

## Tests
- `a_backlog_that_fits_in_the_window_earns_as_much_grace_as_one_that_does_not` in `crates/sim/tests/races/overload/stalls.rs`
- `one_long_wait_for_a_core_is_no_overload` in `crates/protocol/src/overload/meter.rs`

The audit with seed 805899 was run for three minutes, on three cores of a crowded machine, once before the fix and once after. Before, the switch that had been cut off shed 58 packets as a partition of 5.7 s healed.
After, that switch shed none. **But another shed 215**, a second after a partition of 6.8 s, while a large run shared its cores, and instances waited for them for 30 ms at a time. That was not traced.
It fits [crowded-rescale](crowded-rescale.md), since slots were then moving to two instances that had just joined again.

## Known issue
At fb25394a, with the fix, `audit:udp` (seed 730008) and `audit:mixed` (seed 370513) [lost 348 and 277 packets](../runs/promise-runs.md), on a machine with much stolen time.
At 1f2b04bf, in one of nine audits with a development build, switches shed 350 during a cut of 0.9 s. That audit had two cores, and the instance waited for one over 60% of the time.
So a worker that waits for a core probably still passes for overloaded. That is inferred.
[short-stalls](short-stalls.md) has since mended that for waits of 10 ms or more, but these audits have not been run again.

No quick test shows what is left: it has needed minutes of real processes on too few cores, and does not come in every run. `tools/promises/run audit:udp audit:mixed` has shown it.
