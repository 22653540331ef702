# What the check at fb25394a found, traced

| finding | cause | outcome |
| --- | --- | --- |
| Seven wrong resets | The audit did not know that a repeated SYN to a retired backend is reset. The SYN-ACK that passes afterwards is harmless: the client has closed, and resets it. | The audit knows the rule. |
| Flows 25850 and 25874 | Frozen switches [swallowed the health checks](../bugs/swallowed-checks.md) of a sound backend. | Mended. The audit still reports both in the old record. |
| Seed 5140001000000000238 | A switch that nobody heard still got tables, and took those for contact. So it did not know that a change could have spread past it. | Mended, with a race. |
| `fleet:rack-rounds` | After several failovers over three quarters of the slots are refilling, so the planner's upper quartile was one of those. | It goes by the fullest sixteenth, and the case held in one run. But one instance then had 1.5 times the mean of flows. The planner now evens out present flows too, which only a unit test has checked. To pad the refilling slots' load instead left the real load uneven, and was dropped. |
| Leaders deposed in `evening` | Not reproduced. In 22 s of its flood on 32 cores, the leader's thread took 14% of a core and a follower's 9%. | Stolen time is the likely cause, and is not proved. |

Seeds found three more after moves began to be retried. In 2332, two switches that could only join each waited for the other to be heard, and the tier stayed down.
In 264 a next hop fell silent during a hold, and in 1900000189 and 1900000310 an overloaded source released just before a dead one did. Each held packets back for half a second. All are mended.
A source that is overloaded and has just seen a stall still releases at once if its next hop has been quiet for under 350 ms. That is part of [late-answer](../bugs/late-answer.md).

## Review
A review read these mends, and the [tests and checkers that changed](changed-tests.md#excuses-that-now-expire-and-races-that-passed-by-luck) with them.
It found that a switch with a broken path went on discounting backends' timeouts after the router had left it. That is mended.

Ten open bugs had been called limits or requirements. Six are open again, and each file says why.

| entry | verdict |
| --- | --- |
| udp-after-death, order-across-switches, heir-reflects | Limits. Each has two runs that look the same. The first and the last rest on flows not being replicated. |
| core-wait | A requirement. It is ordinary, and has a metric and an alert. |
| [changed-rate](../bugs/changed-rate.md), [deadline-40](../bugs/deadline-40.md), [late-answer](../bugs/late-answer.md), [long-turn](../bugs/long-turn.md), [unanswered-release](../bugs/unanswered-release.md), [unerased-table](../bugs/unerased-table.md) | Open. |

| test or checker | verdict |
| --- | --- |
| The simulator's three excuses that now expire | Stricter, by reading. No planted fault shows their new bounds. |
| The audit's excuse for a retired backend | Too wide. It covered any number of resets, and a retirement that had begun and ended between two SYNs. Each SYN that met one, and did not come out, now excuses one reset. The three records of fb25394a get the same reports. |
| The race of a scale after a burst | Looser. Without the census the old race ended with 80 flows and 0, and the new one passes. The race of a drain after a burst does fail without it, and now has a mutant. Nothing checks the balance of a few flows. |
| The race of a slot that changes faster than it is copied | Larger sockets are right for the faster slot, by the requirement on queues. The slower one did not need them, and has its old ones again. |
| The slot's test of a doubtful answer | As strict about the new rule. It refuses more, and keeps a case that must pass. |
| The race of a next hop that falls silent during a hold | Stricter. It asserts its scene, and fails without its rule. |
| The races of 1b000cf8, and the unit test of the pace | Each is stricter than before that commit. The unit test now pins the number of flips from both sides. |
| The cases `config`, `tells`, `evening` and `heir-streams:crowded` | Accepted. The first follows a deliberate feature, ports on the pool's addresses. The others change only how the scene is set up. |
| The case `upgrade:by-restarts` | Accepted for D69. A build that replaces itself is no evidence for D104. |
