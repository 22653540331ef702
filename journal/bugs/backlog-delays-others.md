+++
status = "mended"
+++

# backlog-delays-others: one switch's backlog delays the packets of switches that had no fault

Mended by [the window and the deadline](../decisions/window-and-deadline.md), which replaced the overload control that is described below. Its tests pass, and are no longer marked.

## How it showed
A worker is 60% busy, and one switch of three is cut off from it for 3 s. Afterwards another switch's packets waited 302 ms on UDP, and 429 ms on rings. Seed 1973001372 had 893 ms, and passed,
because one fault on any path turned off every bound on delay for the rest of a run.

## Cause
A worker with no time to spare serves the oldest first, in three ways. That is fair in an overload, but after a fault it makes everybody wait until they are as late as the backlog.

1. On UDP, a switch kept more on its way the older its packets were, without limit.
2. Of rings and datagrams, those that have waited longer get three quarters of the worker, and a backlog goes by datagram.
3. Rings are read in the order in which they were written, and a link that returns to its ring writes the rest of its backlog there at once.

## Fix
The first is eased: age counts only up to 250 ms. Since the fixes of [jammed-link](jammed-link.md) the race's delay on UDP is under 50 ms even after a cut of 8 s, where it was 903. With the worker 80% busy, a cut of 3 s gives 127 ms.

The third is mended for a backlog that is over half a second old: it goes into its ring a little at a time, by the same limit as on UDP. The cut of 8 s now gives 216 ms on rings, where it gave 1.45 s.
To keep to that limit until the backlog has gone was tried, and changed nothing. So the rest is likely to be the second cause, for which nothing was tried.

In the simulator a fault now excuses delays and full stores only until three leases and half a second after it, and after any fault that comes in that time. A bad start or a lost log still excuses them for the rest of a run.
So does any switch's fault, for that time, excuse every other switch's packets. That can be narrowed only once rings are mended.

## Cost
None in speed. A backlog gets only the time that other traffic leaves, so by reasoning its own packets come later on a busy worker.

## Tests
In `crates/sim/tests/races/backlogs.rs`, both with the first reproduction's workload: `one_switchs_backlog_delays_no_packet_of_another_by_over_50_ms_on_udp` and
`one_switchs_backlog_delays_no_packet_of_another_by_over_250_ms_on_rings`.
`a_larger_backlog_delays_no_packet_of_another_switch_by_over_50_ms_on_rings` is expected to fail, and its twin on UDP passes. `one_switchs_backlog_makes_no_other_shed` passes.
`a_fault_excuses_no_delay_once_the_tier_has_got_over_it` in `crates/sim/tests/races/delays.rs` tests the checker.

## Review
An independent review tried cuts of 1 to 8 s, loads of 60 to 90% and up to 200 switches. UDP keeps to 50 ms only in the mildest of them. From 70% load the healthy switches also shed packets, until
shedding was changed for other reasons. That change lengthened the delay on rings, from 0.8 s to 1.25 s after a cut of 8 s.
Another read the limit on what goes into a ring, and tried a cut of 8 s at 80% load on both transports. The spare fifth of the worker takes 13 s over that backlog, which is longer than the checker's excuse,
so it reports the delay, up to 2.1 s by then, of the packets that the same switch accepted later.
