# Giving up on a switch that the router has left

## The problem
No idle flow ended while any switch was silent. With one switch host of five dead, real processes refused all new DNS, UDP and pings from 148 s on, until somebody typed `ferry forget`.
Waiting for ever did not even keep its promise: a frozen switch's socket fills in a fraction of a second, and flows whose packets it drops are remapped.

## The options
The first four were tried in a prototype at 8a53ebb8, and the last two in a model that searched every order of events for one port.

| option | result |
| --- | --- |
| Packets live for 10 s | 90 of 1,152 tests newly failed. Every failover would refuse DNS for 15 s and not 5. |
| A lease for switches, of 30 s | 63 failed. A cut of 135 s would end every flow, though no port is short. |
| Give up on demand after 30 s, with 0.1% for drift | 36 failed, six of them with wrong answers. |
| The same with a tenth for drift | 44 failed, and 128 of 1,000 seeds refused a reply. |
| Either of those, with a router that obeys | The model still remapped a flow: a packet from the 30th second earns a whole timeout. |
| **On demand, after the hold time and the timeout** | No remap in the model. Built. Four tests asserted the old rule, and were replaced. |

## What each part gains
All runs are of real processes in network namespaces, on four shared cores, once each, with a router that follows `/readyz`.

| run | at 8a53ebb8 | now | which part |
| --- | --- | --- | --- |
| One switch of five dead for ten minutes, 1,500 new flows a second | all new UDP refused from 148 s | none of 1.2 million flows refused | giving up on flows |
| A rack lost: two switches, two instances and the leader | DNS refused in the failed slots until `ferry forget` | for 39 s; other UDP for 165 s | giving up on quarantines |
| One switch cut from one instance for 60 s | it stayed ready, and its packets waited all that time | unready in 2.1 s; 766 of 350,275 packets waited | readiness |

Nothing was remapped or misdelivered in any of them.

## Choices within it
- **A search, and no second watermark.** To judge each packet by a watermark for its own timeout would have put six deadlines in each chunk of the table, and a branch on the packet path. A slot that gives up searches its table once instead, at most ten times a second.
- **The margin is the greater of a tenth and a lease and a half, and not their sum.** A path that breaks is noticed up to a lease and a half later. The leader's word to the worker covers that time too, so the sum would only prolong every wait.
- **Switches that a worker has never heard get the whole wait.** Not to wait for them would have ended the last of [kept-udp](../bugs/kept-udp.md). But a new switch can be ready beside a broken path, and a right answer comes first.
- **The leader decides on readiness.** A worker knows which switches it misses, but cannot tell them. A local rule, such as "most workers reached", leaves a single broken path in service. The price is [leaderless-path](../bugs/leaderless-path.md).
- **Rosters stay.** They are what lets flows end on time, with no shortage, while no coordinator leads.

## Wrong guesses
- A worker that had just been listed counted as reached. So each restart of any worker made a switch ready for a lease, though nobody could hear it. Four of the first 600 seeds with a router showed that.
- After an outage, paths come back one by one, and the leader made the last switch unready. A switch must now fare worse than the others for half a lease.
- A new leader's first answer was "stay ready", which brought a broken switch back and restarted the router's timer (seed 5120000000000000958).
- A switch that had just started had missed nobody yet, and so spoke against one that had (seed 2000000153).
- A late packet was compared with its flow by the limits of its age, which grow by a tenth of the silence. After 50 s that refused packets of flows that were seconds older than they.
- A paused switch seemed harmless, since its packets only look older. But on waking it reported that nothing had waited, the watermark passed packets in its socket, and a race remapped a flow. Workers now add the pause.
- To lift the quarter that is kept for TCP as soon as a slot may give up would have let a flood's handshakes fill three quarters of the room. The shares now stay, and a refusal by them starts a search.

## Review
A review read the rule against the model's counterexamples, and found no way to a remap beyond the two that are filed.

- A switch could become unready just after a short cut had healed, since a worker needs two rounds of requests to show that answers arrive (seed 1900000254). An ack on a stalled link now shows it too. A path with no traffic still takes the two rounds.
- The simulator excuses the refusal of any packet that has waited the *shortest* timeout at a switch that the router had to leave. The rule allows that only for a packet that would open a flow, so the seeds would not notice a slot that gave up on a long-lived flow too soon.
  Tests of a single slot cover that, now for established TCP too.
- By reading, a switch that returns beside a broken path can be ready for a moment before the leader tells that worker, which meanwhile still takes the router to have left it.
