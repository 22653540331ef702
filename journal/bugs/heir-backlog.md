+++
status = "mended"
+++

# heir-backlog: what an heir is owed delays the flows that it already had

## How it showed
At c11fecbb `autoscaler` failed in [five runs of ten](../runs/audit-results.md#the-suites-at-c11fecbb), on both transports. Packets with no fault on their path took 52 to 116 ms, always just as the heirs began, 2.1 to 2.3 s after a kill.
In all ten runs the median delay rose just then, from 1 ms to between 16 and 48. Nothing was shed.

The host stole 2 to 5% of the cores at that moment in the three that failed on rings, and 0.4% in the two on UDP. The simulator, which has no waits for a core, shows it too.
There, two workers are equally busy and one is killed. The other's own packets take up to:

| each was busy | 10% | 20% | 30% | 35% | 40% | 45% |
| --- | --- | --- | --- | --- | --- | --- |
| on UDP, as it inherits | 11 ms | 25 | 31 | 29 | 74 | 67 |
| on rings | 13 | 27 | 26 | 97 | 77 | 31 |
| on either, in the two seconds after | 0.3 | 0.4 | 0.6 | 0.9 | 1.2 | 10 |

Each is one run. Why they do not rise evenly was not traced.

## Cause
Since the fix of [late-switch-loss](late-switch-loss.md#cost), a switch gave an heir what it had kept since that heir may have begun: with no cut, the last third of a lease or so.
`Routes::reroute` puts all of it on the heir's link, where the packets of the heir's other slots wait behind it. The heir refuses nearly all of it, which costs it as much time as to pass it.
In a trial build whose switches give an heir nothing, the race on UDP takes 2 ms where it took 74.

## Fix
An heir's first word says when it began, by the switch's own clock, and the switch gives it only what came since, to within a bundle and 50 ms. A switch that has the table first keeps the slot
on the fenced link for up to 25 ms, until that word comes (`switch/routes.rs`). In one run at each of the loads above, the longest delay as it inherits is now 9 ms on UDP and 10 on rings. The shipped program has not been timed.

Another was built earlier, and left out. While a slot awaited an heir, workers sent each near switch a **reminder** every 20 ms: a request for a lease, which showed that they had yet to inherit. The switch then went back about 0.2 s, and not 0.7.
The race fell from 74 to 37 ms on UDP, and from 77 to 52 on rings. Of 50 runs at other loads and moments, 5 took over 50 ms where 19 had.
But [the shipped program showed no gain](#review), and with 200 switches and 64 workers the requests rose from 26,000 a second to 223,000, for as long as no heir could be named.

The heir now repeats its word after 5 and 15 ms, so one lost datagram no longer matters. Pacing would not help, since the heir's own packets would wait behind the paced ones.
If all three are lost, what it is owed waits in [a side queue](../decisions/side-queue.md), which the link's other slots pass. With each worker 41 to 48% busy, the longest delay was up to 103 ms without that, and is up to 48 with it.

## Cost
A redirect has one more field. If the word is lost, the heir's new flows wait 25 ms. The dead flows' packets of the last half second get no reset, and their next ones do.

## Tests
- `what_a_successor_is_owed_delays_none_of_its_own_flows_by_over_50_ms` in `crates/sim/tests/races/backlogs.rs`
- `a_successor_is_given_next_to_nothing_that_came_before_it_began` in `crates/sim/tests/races/successors.rs`
- `a_successor_is_given_all_that_came_after_the_table_named_it` in `crates/sim/tests/races/successors.rs`
- `a_switch_that_has_the_table_waits_only_a_moment_for_the_successors_word` in `crates/sim/tests/races/successors.rs`
- `a_successor_whose_first_word_is_lost_delays_none_of_its_own_flows_by_over_50_ms` in `crates/sim/tests/races/backlogs.rs`
- `nor_does_one_whose_repeats_of_it_are_lost_too` in `crates/sim/tests/races/backlogs.rs`

The seeds do not show it, since a fault [excuses every delay for a while](backlog-delays-others.md#fix). The judge of scenarios bounds a delay only during an operation, so it shows only where one runs just then.

## Review
A second reader ran `autoscaler` with reminders and without. It failed in 2 runs of 18 with them, and in 1 of 18 without, each time as the heirs began. The median of the longest delays was 34 ms against 38.
So the five failures in ten at c11fecbb probably owed much to a crowded host. Reminders lost no more packets in 7,200 simulated runs, but those runs showed that [a far switch lost some](late-switch-loss.md#tests) either way.

Every run is below, in order, on fresh seeds, four at a time on 16 cores. The other 16 ran builds and tests. The first twenty were planned, and the rest were added to compare the builds.

| reminders | transport | seed | verdict | longest delay |
| --- | --- | --- | --- | --- |
| yes | rings | 4054140082 | pass | 26.5 ms |
| yes | rings | 1629064359 | pass | 40.1 ms |
| yes | rings | 2631546841 | pass | 30.4 ms |
| yes | rings | 2514660832 | pass | 32.6 ms |
| yes | rings | 1740718316 | pass | 34.0 ms |
| yes | UDP | 1876523898 | pass | 38.2 ms |
| yes | UDP | 3789506529 | pass | 31.8 ms |
| yes | UDP | 1012339348 | pass | 29.7 ms |
| yes | UDP | 2327931067 | pass | 25.2 ms |
| yes | UDP | 2535861765 | pass | 31.3 ms |
| no | rings | 1940278815 | pass | 34.6 ms |
| no | rings | 548471154 | pass | 37.8 ms |
| no | rings | 1376900911 | pass | 36.0 ms |
| no | rings | 1262159168 | pass | 28.5 ms |
| no | rings | 2419058455 | pass | 33.2 ms |
| no | UDP | 3124901333 | pass | 45.1 ms |
| no | UDP | 3004313817 | **fail** | 54.6 ms |
| no | UDP | 1418793760 | pass | 37.4 ms |
| no | UDP | 3169330718 | pass | 39.6 ms |
| no | UDP | 3544917077 | pass | 38.2 ms |
| yes | rings | 2019524529 | **fail** | 63.5 ms |
| yes | rings | 2796370306 | pass | 22.9 ms |
| yes | rings | 2440771471 | pass | 43.0 ms |
| yes | rings | 2266869911 | pass | 34.2 ms |
| no | rings | 2473340619 | pass | 29.6 ms |
| no | rings | 396217166 | pass | 30.2 ms |
| no | rings | 3206946187 | pass | 44.2 ms |
| no | rings | 3443373883 | pass | 43.1 ms |
| yes | UDP | 2216859593 | pass | 42.2 ms |
| yes | UDP | 2703813594 | pass | 34.6 ms |
| yes | UDP | 2408968822 | **fail** | 60.3 ms |
| yes | UDP | 3962872146 | pass | 35.9 ms |
| no | UDP | 2521987672 | pass | 43.8 ms |
| no | UDP | 3260018000 | pass | 28.8 ms |
| no | UDP | 2178215634 | pass | 45.6 ms |
| no | UDP | 263987073 | pass | 38.2 ms |
