+++
status = "open"
severity = "low"
breaks = ["B14"]
when = "A leaving instance is cut off from its successor while a next hop is slow."
effect = "That next hop's packets wait up to 6 s."
remedy = "None."
+++

# unheard-leave: a source leaves before its destination has heard that a wait is over

## How it showed
In seed 1000008700085187, at a841be38, a SYN took 236 ms, four seconds after the faults had ended. It came at the end of a wait of 6.25 s, and left with the packets that had been kept back for all of that.

## Cause
A source that was leaving had asked its destination for [the long wait](unanswered-release.md#fix). A cut then stopped its words to that one. 72 ms later it told the leader that it waited for nothing, and was let go.
The destination never heard that the wait was over, and sat out 6 s by a slow clock. It asks every 20 ms, but the source had exited a second before the cut healed.

## Fix
None has been tried. A source could count as sending until its destination has acknowledged the end of its waits, or they have run out.

## Cost
None, as nothing has changed.

## Tests
Expected to fail: `a_source_stays_until_the_end_of_its_wait_has_been_heard` in `crates/sim/tests/races/next_hops.rs`. The seed has since taken another course.

## Known issue
If an instance that has had SIGTERM is cut off from the one that took its flows, while that keeps packets back for a next hop that is late to answer, it can exit without its word that the wait is over being heard. Those packets then wait for up to 6 s, as if it had died. The wait loses and reorders nothing.

## Review
None yet.

## The conditions in full
If an instance that has had SIGTERM is cut off from the one that took its flows, while that keeps packets back for a next hop that is late to answer, it can exit without its word that the wait is over being heard. Those packets then wait for up to 6 s, as if it had died. The wait loses and reorders nothing.
