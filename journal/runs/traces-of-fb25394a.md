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
A source that is overloaded and has just seen a stall still releases at once if its next hop has been quiet for under 350 ms.
