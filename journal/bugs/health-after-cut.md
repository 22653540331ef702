+++
status = "mended"
mechanism = "Balancing and health checks"
+++

# health-after-cut: healthy backends were sometimes still marked down after an outage

## How it showed
The case that found [backlog-health](backlog-health.md) cuts both instances off for 55 s, while 8,000 packets a second go on coming. All five backends answer every check. It then reads `down` in `ferry status --json` for 12 s.

| build | runnable threads on 32 cores | backends marked down | connections that changed backend |
| --- | --- | --- | --- |
| c7a89452 | 104 | 5 | 0 |
| c7a89452 | 49 | 0 | 0 |
| ad4df48b, at the same time and on the same four cores | 49 | 5 | 0 |

## Cause
A check has no result if its worker sees a packet that has waited long. That does not cover a check that is late beyond the tier, as when the next hop or its link is working off the backlog.

At first that was only inferred. The case `health:after-cut` now has this cause alone: its cores are idle, and the backlog queues at a link beyond the tier. With 2c715550 all five backends were listed as down.

## Fix
A check that times out after a backlog is made again, for as long as the backlog had waited, as is [one whose answer may have been shed](shed-checks.md).

The first scene was then run again, with a cut of 45 s and 24 busy loops on the tier's four cores. With 2c715550 all five backends were listed as down in one run of two. With the fix none was, in three runs.

## Cost
For as long again as an outage lasted, a silent backend is taken out after about 33 intervals, and not 3.

## Tests
- `nor_while_it_may_be_behind_that_backlog_beyond_the_tier` in `crates/protocol/tests/rules/health.rs`
- The case `health:after-cut` in `tools/promises/cases/health_checks.py`
