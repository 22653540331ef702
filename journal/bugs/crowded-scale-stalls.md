+++
status = "open"
severity = "low"
breaks = ["B1", "B14"]
harm = "outage"
summary = "On a host with far more busy threads than cores, a scale has been rolled back or has not ended, and packets have waited 20 s."
when = "A host has many times more busy threads than cores while the tier is rescaled."
effect = "The scale is rolled back, or takes over a minute. Packets can wait for many seconds."
remedy = "Give each busy node its own cores."
mechanism = "Moves"
+++
# crowded-scale-stalls: on a very crowded host, scales have stalled

## How it showed
In [an independent check](../runs/check-of-early-admission.md) with 160 to 225 runnable threads, one scale was rolled back after 32 aborted moves, and another did not end in 75 s.
At 2c715550, with 26 switches, a flood, freezes and very little CPU, packets twice waited over 20 s and a scale took over 40 s. On freer cores the longest wait was 3.5 s.

## Cause
Not known. [Waiting for cores](core-wait.md) is likely, but that has not been shown.

## Tests
None. It has not been traced, so no test can aim at it.
