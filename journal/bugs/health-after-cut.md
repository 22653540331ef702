+++
status = "open"
severity = "low"
breaks = ["D17", "P88"]
harm = "wrong answer"
summary = "After a long outage on a crowded host, healthy backends can be marked down."
when = "All instances are cut off for about a minute while traffic goes on, and the host is short of cores."
effect = "`ferry status` lists healthy backends as down as the backlog leaves. No connection was seen to lose its backend."
remedy = "Give each node its own cores."
mechanism = "Balancing and health checks"
+++

# health-after-cut: healthy backends are sometimes still marked down after an outage

## How it showed
The case that found [backlog-health](backlog-health.md) cuts both instances off for 55 s, while 8,000 packets a second go on coming. All five backends answer every check. It then reads `down` in `ferry status --json` for 12 s.

| build | runnable threads on 32 cores | backends marked down | connections that changed backend |
| --- | --- | --- | --- |
| c7a89452 | 104 | 5 | 0 |
| c7a89452 | 49 | 0 | 0 |
| ad4df48b, at the same time and on the same four cores | 49 | 5 | 0 |

## Cause
Not traced. A check has no result if its worker sees a packet that has waited long. That does not cover a check whose answer is late beyond the tier, as when the next hop itself is working off the backlog.
The case's next hop shared the tier's cores, so that is the likeliest cause, and then the backends really were slow. The runs recorded no times of answers.

## Fix
That cause is mended. A check that times out after a backlog is made again, for as long as the backlog had waited, as is [one whose answer may have been shed](shed-checks.md).
The entry stays open because the cause was inferred, and the case has not been run since.

## Cost
For as long again as an outage lasted, a silent backend is taken out after about 33 intervals, and not 3.

## Tests
`nor_while_it_may_be_behind_that_backlog_beyond_the_tier` in `crates/protocol/tests/rules/health.rs` shows the mended cause. No test of the whole is small enough: it takes 90 s on a host that is short of cores.
