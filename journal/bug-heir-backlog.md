# heir-backlog: what an heir is owed delays the flows that it already had

**Open.**

## How it showed
At c11fecbb `autoscaler` failed in [five runs of ten](../docs/audit.md#the-suites-at-c11fecbb), on both transports. Packets with no fault on their path took 52 to 116 ms, always just as the heirs began, 2.1 to 2.3 s after a kill.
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
Since the fix of [late-switch-loss](bug-late-switch-loss.md#cost), a switch gives an heir what it has kept since that heir may have begun: with no cut, the last third of a lease or so.
`Routes::reroute` puts all of it on the heir's link, where the packets of the heir's other slots wait behind it. The heir refuses nearly all of it, which costs it as much time as to pass it.
In a trial build whose switches give an heir nothing, the race on UDP takes 2 ms where it took 74.

## Fix
None was tried. A switch that learns of the heir promptly, from the heir or from the table, might go back less far. Or it might let the link's other slots pass what is owed, since order holds only within a flow.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `what_an_heir_is_owed_delays_none_of_its_own_flows_by_over_50_ms` in `crates/sim/tests/races/backlogs.rs`.
The seeds do not show it, since a fault [excuses every delay for a while](bug-backlog-delays-others.md#fix). The judge of scenarios bounds a delay only during an operation, so it shows only where one runs just then.

## Known issue
As an heir takes over from a dead instance, it is given up to 0.7 s of that instance's traffic at once. The flows that it already had can then be delayed by over 50 ms, for a moment: 116 ms has been seen, and 77 in the simulator at a worker that was 40% busy. They lose nothing. The more time the heirs have to spare, the shorter the delay.

## Review
None yet.
