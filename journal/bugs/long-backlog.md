+++
status = "open"
severity = "low"
breaks = []
when = "A switch returns from a freeze or a cut of over 4.8 s."
effect = "Its whole backlog leaves within 400 ms, which a shallow queue may drop."
remedy = "Have the router leave a silent switch within seconds."
+++

# long-backlog: a backlog of over 4.8 s leaves faster than a network is asked to carry

## How it showed
By reading: [backlogs](../decisions/backlogs.md) admitted it. A backlog is to leave twelve times as fast as it came. In the race below, one of 20 s left 50 times as fast.

## Cause
It is spread over 400 ms at most, since fresh packets wait behind it. Nobody resends what a queue beyond the worker drops.

## Fix
None was tried. Without that cap a backlog of a minute would hold its switch's fresh packets up for five seconds, and the worker's wait for calm before a hand-over would have to grow with it.

## Cost
None.

## Tests
Expected to fail: `a_backlog_of_twenty_seconds_leaves_no_faster_than_one_of_four` in `crates/sim/tests/races/backlogs.rs`. It shows the pace. No run has shown a loss by it.

## Known issue
When a switch comes back from a freeze or a cut of over 4.8 s, all that it kept leaves within 400 ms, however much that is. Ferry loses none of it, but a shallow queue on the way to the next hop may. Have the router leave a silent switch within seconds.

## The conditions in full
When a switch comes back from a freeze or a cut of over 4.8 s, all that it kept leaves within 400 ms, however much that is. Ferry loses none of it, but a shallow queue on the way to the next hop may. Have the router leave a silent switch within seconds.
