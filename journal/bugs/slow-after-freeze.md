+++
status = "open"
severity = "low"
breaks = ["D45"]
harm = "delay"
summary = "Once, after all instances had been frozen for 8 s, one served nothing for 2.4 s more."
when = "All instances stand still for some seconds. It has been seen once."
effect = "One instance's packets wait for a few seconds more."
remedy = "None is needed: it passed by itself."
mechanism = "Failover and leases"
+++
# slow-after-freeze: an instance was slow to serve again after all had been frozen

## How it showed
In an independent test at 2c715550, all instances were frozen for 8 s. One of them served nothing for 2.4 s more. It was seen once in twenty runs with random faults.

## Cause
Not known.

## Tests
None. It has not been traced, so no test can aim at it.
