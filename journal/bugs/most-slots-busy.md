+++
status = "open"
severity = "low"
breaks = []
harm = "ended flows"
summary = "A worker with over 100,000 slots is half busy at rest and sheds new flows. On crowded cores such instances have been fenced."
when = "A tier is founded with about 262,144 slots, and has few workers."
effect = "Workers shed new flows at a light load. Once they were fenced, which ends their connections."
remedy = "Keep the default number of slots."
mechanism = "Sizing and the planner"
+++
# most-slots-busy: a tier with the most slots that are allowed is busy at rest

## How it showed
In an independent test at 2c715550, a tier of 262,144 slots was accepted. A worker with half of them was 47% busy at rest, and shed new flows. Once, on crowded cores, instances were fenced.
In the case below, an instance with only silent flows took 41% of a core, and `ferry_tier_instance_busy_ratio` said 0. With 4,096 slots it took 1%.

## Cause
Not traced. By reading, `has_outgrown_measure` has a worker report every slot after each 3% of growth.

## Tests
- Expected to fail: the case `largest:slots` in `tools/promises/cases/largest_tiers.py`
