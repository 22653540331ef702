+++
status = "open"
severity = "low"
breaks = ["B14", "P21"]
harm = "delay"
summary = "If slots leave an instance that is still working off a moved backlog, its own flows wait behind that backlog."
when = "An instance has just taken slots with a backlog, and gives up some slot before that has left."
effect = "Its other flows' packets wait until the backlog has left."
remedy = "Let one rescale settle before the next."
mechanism = "Moves"
+++
# second-move-merges: a second move makes a destination's own packets wait behind a moved backlog

## How it showed
It was [known when the side queue was designed](../decisions/side-queue.md).

## Cause
A moved slot's backlog waits in a queue beside the destination's own packets. A move away from that destination merges the two.

## Tests
Expected to fail: `that_delays_none_of_the_workers_own_flows_by_over_50_ms` in `crates/sim/tests/races/backlogs/side_queue.rs`
