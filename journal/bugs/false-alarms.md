+++
status = "open"
severity = "low"
breaks = []
harm = "delay"
summary = "The project's own checkers sometimes fail a sound run, which costs a developer's time. No tier is affected."
when = "Thousands of fresh seeds are run, or the audit, or the case `fleet:dead-switch`."
effect = "A check reports a broken promise that the tier has kept. About one fresh seed in 5,000 does."
remedy = "Compare the failure with the entry's list before you trace it."
mechanism = "The test rigs"
+++

# false-alarms: faults of the checkers themselves

## How it showed
Independent tests of 2c715550 ran 44,686 fresh seeds, and repeated the failures that nobody had traced. They put these down to the checkers. A later reading found the code of each unchanged.
The seeds are those of 2c715550 or earlier. At 49c57847, 173001000093800050 and 10304500001082018246 still fail, and so does 10411001000094400912, which has the first row's symptom.
The other seeds with no star pass there, which shows only that they take other courses. Those with a star need `run_sending(Class::Query, …)`, and were not replayed.

## Causes

| checker | its mistake | seeds |
| --- | --- | --- |
| `check_health` in the simulator | It allows for [router-hold](router-hold.md) only in seeds that have a router, though a long fault can outlast the hold time too. | 2790000009316402048, 173001000093800050 |
| `judge_availability` | It misses a successor that is between two renewals at the moment of a fence. | 1000001900020327 |
| `churn::await_exits` | Its operator does not forget one dead witness of two, so a switch [cannot leave](witness-majority.md). | 2082026514 |
| `autoscaling::finish` | It expects nobody to serve if the only live instance is cordoned. | 15384250500072000431 |
| `open_everywhere` | It opens NAT flows in a slot in which a folded tenant has taken the few ports. | 10304500001082018246 |
| `Traffic::read` | It rejects a packet that reaches another tenant, though its server had paused beyond the timeout and the hold-down. | 10262500001094200893, 10438500003094400990* |
| `judge_cause` | It counts a late SYN, which waits for the NAT log, before a refusal that left meanwhile. | 42000001094403404, 5123250001094406711 |
| `Traffic::read` | It pairs a refusal with the wrong packet once the 16-bit identification has wrapped. This is inferred. | 5142000001993200298* |
| `pairRefusals` in the audit | If one missing packet has no refusal, it calls the refused ones of that flow lost too. See [lost-at-vip](lost-at-vip.md). | 310153 of `audit:mixed` |
| The audit | By reading, it takes the keep-alives that follow an inexact reset for corrupted packets. | |
| The recorder of the fleet's cases | A flow whose answer was lost with a switch never counts as timed out, so the error for it is taken for a reset. | |

## Tests
None is written. Each needs its seed, or a race, that passes only with the mended checker.
