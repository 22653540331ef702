+++
status = "mended"
+++

# stale-pace: one slow round trip went on pacing a link, so that backlogs took seconds

It came with the fix of [jammed-link](jammed-link.md).

## How it showed
In [an audit of 30 minutes](../runs/audit-results.md#thirty-minutes-at-6c20f9a1), with seed 597890 and narrow paths. A switch's backlog took 1.75 s to leave after a partition, and 0.75 s after a one-way cut, where 400 ms are promised.
Once, with no fault on its path, a burst came at a packet a millisecond, and its last took 58 ms. The nodes had their cores.

## Cause
A window that losses have cut is paced over its round trip, and the search of a narrow path makes such losses. The round trip was measured only while the window was over half full, and a stall or a cut could make one measure 50 ms.
On a fast link, that pace kept the window nearly empty. So nothing measured again, and the pace rose only as the window grew, by a sixteenth of what arrived.

The audit records no windows, so this is inferred from the rates. Such a pace grows e-fold in 640 ms. The first backlog's grew from 5,000 to 19,000 packets a second in 0.9 s, which is e-fold in 670 ms.

## Fix
While no urgent mark is being timed, the echo of any other shows that the round trip is no longer than that took. The link then paces by twice that time at most. In the model, a burst that took 375 ms takes 1.

## Cost
None was seen. Of 144 modelled links that were 50 to 85% used, the same 18 stayed jammed after a cut with the fix and without. Speed was not measured.

## Tests
`one_slow_round_trip_does_not_go_on_pacing_a_link` in `crates/protocol/tests/rules/bottleneck.rs`.

With the fix, the audit ran the first 17 minutes of the same seed and options, and passed with a longest delay of 29 ms. A seed does not repeat an audit's timing, so that is weaker evidence than the model's.
The cases `jam`, `busy-link` and `sizes` of `tools/promises` held.

## Review
By reading, the bound is never too low: it is taken only from the echo of that mark or a later one, even after the link has emptied. No race was added.
