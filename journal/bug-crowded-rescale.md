# crowded-rescale: a rescale on a machine whose cores are full sheds packets

**Open.**

## How it showed
A tier grew from three instances to six, with its switches and the runner, on three cores of a busy machine. Two runs of three shed 14,729 and 20,239 packets, until seconds after the rescale had ended, and delayed none by over 156 ms.
At 2514181 three runs shed nothing, and their longest delays were 111 to 442 ms. In the simulator, a source that has half its core for 450 ms of a move sheds 855 to 1,353 packets.

## Cause
It came with the fix of [shared-core](bug-shared-core.md). A worker sheds once packets have waited 110 ms, whoever has taken its core, and the new workers take time from the old.

## Fix
None. The move already gives way, down to 2% of the worker's time, but the new workers' own turns remain. The fix of shared-core stays, since without it packets waited for up to 20 s.
Not tried: waiting longer before shedding while a move may be the cause. That spares a short crowding, and risks the 250 ms in a long one.

## Cost
None.

## Tests
`a_rescale_that_crowds_its_sources_core_sheds_nothing` in `crates/sim/tests/races/overload/waits.rs`, expected to fail.

## Known issue
If workers share cores that are already nearly full, growing the tier on that machine can make the switches shed packets, during the rescale and after it, because the new workers take time from the old. No accepted packet is lost and no connection is reset. Give each worker a core of its own.
