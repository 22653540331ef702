+++
status = "open"
severity = "medium"
breaks = []
harm = "delay"
summary = "With tens of thousands of backends, each one that goes down or up holds all packets for about 100 ms."
when = "The tier has tens of thousands of backends, and a health check changes its verdict."
effect = "Every flow's packets wait for about 100 ms, and up to 245 ms if verdicts keep changing."
remedy = "Spread that many backends over several tiers."
mechanism = "Balancing and health checks"
+++
# verdict-holds-packets: with very many backends, each change of health holds all packets

## How it showed
In an independent test at 2c715550 with 32,768 backends, one backend that went down held all packets for about 100 ms. Three verdicts a second held them for up to 245 ms.

## Cause
Each verdict rebuilds the whole policy, on every packet thread.

## A fix to try
Rebuild only the VIPs of that backend. Commit 1670c4c5 does, and the case below passes with it. It is not merged, since it has not been through the races and the seeds.

## Tests
- Expected to fail: the case `largest:verdict` in `tools/promises/cases/largest_tiers.py`
