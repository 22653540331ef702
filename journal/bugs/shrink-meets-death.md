+++
status = "mended"
mechanism = "Sizing and the planner"
+++

# shrink-meets-death: the runner calls a shrink uneven when the hot slot's owner dies during it

## How it showed
`a_tier_that_sizes_itself_keeps_every_promise` failed in a run of `make test` at 2f946ca2. The shrink began at 5.970 s and ended at 6.069 s, and instance 0 was killed at 6.001 s. The busiest had "at least 1.28 times the mean".

It repeats if the scenario starts with five instances, and has one step: `{ when = "logged_not_on_all_switches", after = "2s", do = "kill", target = "busiest_instance" }`.
At 21,000 and 16,000 packets a second, the judge found 1.30 and 1.32 times the mean.

## Cause
The fault was the judge's. The hot slot had a worker to itself, so the other three each held a third of the flows, and only an even load could make up for that. The judge measured the load from the start of the shrink until the
next step after its end. A kill during the shrink is not such a step, so nearly all of that time came after the death. For two seconds the hot slot delivered nothing. Then its heavy flow was reset, and opened again in another slot.

The shrink had ended two seconds before the tier could know of the death. In the repeats, the autoscaler went on to replace the dead instance, and gave the new hot slot a worker to itself.

Why the tier had grown to five instances in the first run was not traced. Five is within the scenario's `max`.

## Fix
If an operation ends while one of its serving instances is dead and not yet fenced, its load is measured from the step before until that death. The bound is still 1.25 times the mean, and a load that was uneven before the death now fails,
whatever it is afterwards. Every other operation is judged as before.

Our first idea was to count the packets that were offered. That would still count the heavy flow's new slot, so the verdict would depend on how soon the next step comes.

## Tests
`an_operation_that_ends_before_a_death_is_noticed_is_judged_by_the_load_before_that` in `crates/lab/src/judge/tests.rs`.

With real processes, the old judge called the shrink uneven in four runs of four, and the new one in none of four. In one of the latter the shrink outlasted the failover, and two were not looked at for that.
All eight failed for delay, and three of the new build's also shed packets. Compilers shared their cores, and up to 15 s was stolen from a run.
