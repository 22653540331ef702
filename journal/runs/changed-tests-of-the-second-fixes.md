# A review of the changed tests, from 7c1b21b0 to 3dac9773

A model that wrote none of these changes read their diffs. It built and ran nothing, so it did not check that the mutants are caught.
No test that passed at 7c1b21b0 is now expected to fail, and no seed that was listed then has been dropped.

## Tests, checkers and mutants

| change | verdict | why, and what would mend it |
| --- | --- | --- |
| Fairness leaves out slots that may be parked | As strict, since aabcfa5f | The old checker was wrong. The first new form excused the slot at every switch until its move ended. It now covers only the switch that was cut off, until a lease after the fault. |
| Fairness weighs senders by the queue | As strict by reading, since aabcfa5f | The measure matches the design, and the thresholds are the same. A second count was a new excuse, and was taken out. The planted bias is not kept as a test, and its figures are for the form with two counts. |
| `a_spare_that_leaves_while_no_leader_answers_has_not_failed` | **Looser** | The old form also refused a failure that is logged and then withdrawn. Keep it as a marked test. |
| `a_drain_does_not_end_early_under_a_leader_that_started_with_a_fast_clock` | **Looser** | The old form was wrong, but the new one no longer has a leader take office during a drain. Add that case. |
| The mutant for recovery with an old configuration | **Looser** | The rule stands, and has no mutant now. Add one. |
| Four marked overload seeds must pass, and 11 are added | Stricter | 1910001689 and 1955000179 are listed as passing with no fix of stall-sheds. 1000001947320407 and 1000001941000059, which also met that bug, are in no test. |
| Two seeds lose their marks because they take another course | As strict | That is no fix. dns-socket-remapped keeps a marked test. |
| The count of a kill in format 7 | Stricter | The old test asked for the bug. |
| The packet for a lapsed flow, and the late survivor of a restore | As strict | Each old scene relied on a bug, and a new test covers it. |
| The waiting packet of a removed VIP | As strict | It now removes the VIP, as the case that showed the bug did. |
| The switch whose file lacks a move, late answers for a lease, the full queue of the NAT log, and the fake socket for ARP | As strict | The scenes follow the fixes, and the final assertions are the same. |
| The simulator's seal for any incarnation | As strict | It follows the real seal. |
| The simulator's test write of a witness | Excuses nothing old | It takes no time unless the disk is stalled, so a slow one is not simulated. |
| Other mutants, new fields and new arguments | As strict | They follow the code. |

## Shedding a stall's backlog after three leases

Commit eca4bbab broke D39, and the rule that only overload sheds. It never asked whether the worker was overloaded.
Such a backlog must be either late or shed, and the design has time give way. It was undone in 9a3dc479, and its race has its old mark again.

## Bugs that are called mended

These admit a remainder for which the review found no open entry.

| bug | what is left |
| --- | --- |
| hairpin-fragments-mix | If the sums are equal, one wrong join in 65,536 passes, and all do in format 7. |
| vip-same-network, bundled-old-holder, wider-hop-keeps-old-holder, newcomer-changed-hands, recovered-old-build | All or part of the bug stays with format 7. |
| drain-ends-early | A new leader whose clock is fast ends a drain early. |
| ignored-filled | A spare is still filled if it joins during the outage, or all coordinators restart. |
| moved-overload | A destination with a burst of its own may pass the bound. |
| half-full-store | Light senders still lose about 20 ms of packets. |
| former-port-trimmed | A draining backend can lose its connections. |
| own-etcd-restore | A restore whose routes alone are too large still waits. |
| neighbour-churn | Some packets were overtaken, which was not traced. |

Seeds 1944001727 and 1944001322 fail and have no entry. Nor have the false reports of silence from switches that keep stalling. parked-heavy-sender was the checker's fault, so it is no fix of the product.

## Arguments for limits

| bug | verdict |
| --- | --- |
| no-revival | It holds if a whole failover fits in the time for which the switch was away, which the workers can measure. With over two serving instances the outage rule makes that 30 s, so a restart of 3 s is not covered there. |
| witness-gaps, restored-range | Not limits, and rightly open. They show that a right answer costs availability or a word from the operator, and the design pays both. |
| stall-sheds | It holds for lateness, and gives no reason to shed. |
| nat-log-outage, own-etcd-rewind | They claim no more than they show, and are rightly open. |

## Since that review

The three looser changes are put right, and most of the remainders and both seeds now have open entries. The rest are [listed as leads](second-fixes-of-format-8.md#leads-that-have-no-file-yet). no-revival is an open bug again.
The new marked race of [diluted-by-restart](../bugs/diluted-by-restart.md) did not show its bug on rings, for a reason that was not traced, so it now uses datagrams in both builds. That change has had no second reader.
