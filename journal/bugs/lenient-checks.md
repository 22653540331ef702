+++
status = "open"
severity = "low"
breaks = ["D93"]
harm = "wrong answer"
summary = "The project's own checkers can pass a run that wrongly refuses a packet, in a few known ways. No tier is affected."
when = "The simulator, `ferry-lab` or the audit judges a refusal of one of the kinds that the entry lists."
effect = "A check passes though a promise may have been broken."
remedy = "Do not take a pass as proof of those promises."
mechanism = "The test rigs"
+++

# lenient-checks: checks that can let a broken promise pass

## How it showed
An independent reading of 2c715550 listed the checks that had been loosened, or could not fail. A second reading found that these still stand. Both were by models, and neither ran anything.

## What is left

| check | what it lets pass | what would mend it |
| --- | --- | --- |
| `make mutants` | It has had no whole run since the list had 774 rules. It now has about 1,000. | Run it. |
| `is_of_doubtful_age` in the simulator | A refused reply after the silence of any switch, whether or not the worker counted it as `doubtful_age` | Go by the reply's own switch, and compare with the workers' counts. |
| `Quarantines` in the simulator | Refusals that follow from the table's own lists of deaths and fenced workers, even if those are wrong | Check the lists against the log's records. |
| `refusals_while_full` in the runner | Any refusal that a worker counts as `vip_full` | Compare with the number of flows at VIPs. |
| The race of an owner that goes deaf with no lease | It no longer restarts the log, since a log that restarts beside a dead instance waits for the operator. | Add a race in which the operator confirms, with the same five seconds. |
| Four races in the build for rings | They return at once there, and count as passed. Each does its work in the build for UDP. | Assert what must hold on rings. |
| The seeds | None has the default `dns_ntp`, or padded bundles. | Add a kind of seed. |
| The audit | A successor's wrong reset of a repeated SYN | Record which packet a reset answers. |
| The runner | A dead owner's port that serves the same server again too soon | Apply the hold-down to a dead owner's UDP ports. |
| The audit | It takes a successor's second ICMP error for a refusal, which can excuse a lost packet. | Count such errors apart, as the simulator does. |
| `receive_repeat` in the promises' rig | A second error that comes any time late | Bound its delay. |
| The limit on copies of barrier pings in a turn | `sent < REPEATS_PER_TURN` can be taken out, and no test fails. | Add a test with copies. |
| `a_switch_that_waits_for_its_core_leaves_room_for_a_whole_hold_within_50_ms` | It passes with a lower threshold for the second step of the linger, for a reason that is not known. | Trace that. |
| `age/tenures.rs` | Eighteen races and five mutants of this code were deleted, and the code still runs. | Delete the code, or put the tests back. |

## What was on that list, and is not here

| item | why |
| --- | --- |
| A sample of seeds with tenants and real lookups was left out. | It is back in `make test`. |
| The notice of a flow's end was accepted if any of its bindings was idle. | The latest one must be. |
| Five mutants survived. | [Four are mended by reading, and one rule is gone](../decisions/mutants.md#what-became-of-those-five). |
| Four scenarios were made lighter. | They are back, as [heavier-busy-tiers](heavier-busy-tiers.md). |
| `dns-socket`, `listener:dns`, `listener:ntp` and `fleet:rack` have other times. | A lookup lasts 10 s from its client's last packet, which the changelog of 2c715550 lists as a changed promise. Each case is as strict about that rule. |
| Two races of revival allow 2.4 and 3.5 s, where they allowed 0.3 and 2.5. | That is the wait after a restart of the log, which the same changelog lists. The old limits still apply if the log has run on. |
| The runner takes the median delay at rest off the 50 ms. | The promise is about what a move adds. Its report has the whole delay too. |
| The fleet's cases excuse an error for a flow that had timed out beside a dead switch. | A slot that gives such a flow up must send that error. The excuse needs a whole timeout after the flow's last answer. |
| The simulator accepts a remap once a refusal has left the tier. | That is the limit [lost-refusal](lost-refusal.md), which has a test of its own. |

The simulator's allowance for delay after an election, and the runner's rule that one refusal excuses a second of a connection's packets, also stand. Each is bounded and follows a fault, and neither reading proposed a stricter rule.

## Tests
None is written. Each row needs a planted fault that its checker misses.
