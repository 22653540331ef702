# A wanted size, a back-off, and next hops that ignore an instance

## The problem
At 8a53ebb8 the tier had three goals: the running operation's, `keep` (only after a SIGTERM), and `wanted` (only with the autoscaler). Each had its own code to begin
operations, and `ferry roll` had a fourth, `regain_size`. Whatever none of them covered stayed as it fell. These were measured on real processes, each host in its own network namespace:

| case | at 8a53ebb8 | now |
| --- | --- | --- |
| `flap`: one of three instances crashes six times, 12 s apart, with two spares | refilled six times; 12,237 resets, against 2,702 for the first crash | never refilled; 2,752 resets, all at the first crash |
| `short-scale`: 3 to 6, and one of the three spares dies | 43 slots on one instance and 21 on others | 23 to 27 slots each, and 1,622 to 1,768 flows |
| `rack-rounds`: a rack is lost during each of 12 scales | three scales moved nothing | every scale shares the slots among the instances that are left; see below |
| `dead-instance`: one of two hosts loses power | the spares stayed idle | a spare serves: 65 and 63 slots |
| `blind-scale`: a tenant host's firewall lacks two spares | `complete`, and 104 of 200 sessions went silent | refused, with exit code 2; 200 of 200 answer |

Eight seconds after each scale of `rack-rounds`, the fullest instance had at most 1.27 times the mean of flows in eleven rounds. In the twelfth it had 1.43 times, with 41 to 44 slots each,
most likely since slots that have just failed over are empty, and the planner counts them as full. All 12 rounds were run twice, and the balance was recorded in the second run only.

## The decision
One goal in the log (`state/wanted.rs`), and one place that pursues it (`leader/reconciler.rs`). Deleted: `keep` and its review, the departures' and the autoscaler's
own code to begin operations, `least_instances`, and the roll's `regain_size` and `size_wanted`.

What each part gains by itself: the goal gives the spare in `dead-instance`. Planning with the instances that there are, where the planner used to refuse, gives the balance in
`short-scale`. Holding every operation to its number mends short-operation. The back-off gives `flap`, which the goal alone would have made worse, since a tier with no autoscaler would then refill the host too.

## Options that were weighed
Only the chosen ones were built, except where a figure is given.

| question | chosen | against the others |
| --- | --- | --- |
| What does a scale say that ends with five of six? | `rolled_back`, with the reason | A new outcome would break programs that match on the three. To wait without end would hang scripts. |
| Is a host in back-off used when there is no other spare? | No, unless an operator asks | With no spare, a crash loop would reset a third of the connections each time. Overload resets none. |
| What if most instances fail together? | The back-off is ignored | One instance of forty would carry the tier for 30 s. |
| How is the back-off timed? | By the leader's own clock, with a record at its end | Wall-clock times in the log are simpler, but hosts with no time service disagree. |
| What does `fill` add? | One, if that instance's drain took one | "Serving plus one" loses an instance that dies during a roll. "Wanted plus one" overshoots when an operator fills a host in back-off. |
| What of a serving instance that one next hop ignores? | It keeps its slots and gets no more | If it were emptied, any tenant could put instances out of service. |
| How is a burst during a scale mended? | One check a second after the end | Fresh loads before `complete` would add a round trip, and up to 100 ms, to every rescale. |

## Wrong guesses
- The back-off first ran from the failure. A host that takes a minute to reboot had then sat it out before it was back. It now runs only while the instance does.
- A cut-off instance was first replaced after one second in every tier. Five races failed or stopped showing their bug, since a cut of a few seconds now moved every flow. Without the autoscaler it waits 30 s.
- Cordons were first made to count against successors in every tier. Three races that drain an instance and expect it to inherit failed, and that rule was left as it was.
- The back-off was first a constant. Seventeen or so races restart an instance and then expect it to be chosen, so it became `timing.back_off`, which the scripts' plain tier sets to zero. The seeds use an eighth of a lease.
- The marked test of stale-plan could not have passed under any rule. It opened 80 flows, and below 1,000 a worker the planner goes by slots on purpose. Its replacement opens 2,400.
- A cut switch can make a next hop look silent to one worker for a moment, since the answers go through the switches. That only changes which spare is preferred, or refuses a command that can be run again.

## Rollouts and dead switches
`add-public` waited for every listed switch, so a dead one blocked the very remedy for a full pool. The leader's own silence is no evidence, because a switch that only the coordinators cannot reach still carries
traffic. So workers now report the switches that they do not hear, and a rollout passes over one that nobody has heard for the router's hold time.
Reports sent from a worker's first moment changed the course of two finely tuned races, and said nothing useful, so a worker waits for its second.

## Review
A review found three faults, each of which now has a race in `crates/sim/tests/races/size.rs`.

- A next hop that ignored one serving instance got every drain refused, and so every roll. The only way on was `--force`, which moved flows to that very instance. A shrink now leaves it as it is, if the others can carry the flows.
- A drain that a next hop stopped midway gave "0 flows do not fit on 0 workers" as its reason. It now names the next hop.
- A drain that gave up and was asked for again lowered the wanted size twice, if the tier was short just then.

It left three things as they were.

- A tenant can stop automatic growth. Open flows come before capacity.
- A third change of VNIs is refused at once while a dead switch lacks the second, with `ferry forget` named. That switch could deliver one side's packets as another's, even from its socket's backlog.
- A restored tier waits for every switch of the lost log, or for `ferry forget`. The backup's voters may be out of date, so no majority of them shows that the old leases are over.

With the retries, a relay in `detours.rs` held 116 slots in one seed of six, where one operation leaves it 108 at most. That is [mended](../bugs/relay-fills.md).
