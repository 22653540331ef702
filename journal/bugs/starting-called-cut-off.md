+++
status = "open"
severity = "low"
breaks = ["N19"]
harm = "refusal"
summary = "With thousands of next hops, a starting instance is reported as cut off from them, and a scale to it is refused meanwhile."
when = "An instance starts in a tier that has thousands of next hops."
effect = "Until it has pinged them all, `ferry status` says to mend its network, and `ferry scale` may be refused for that reason."
remedy = "Wait some seconds. `ferry roll` does so by itself."
+++

# starting-called-cut-off: a starting instance is called cut off from its next hops

## How it showed

An independent test saw it during `ferry roll` in a tier with [8,000 next hops](new-next-hops.md).

## Cause

A worker's first report waits until it knows of every next hop, and the leader takes a worker with no report for one that has never been answered.

## What was tried

To call such a worker sound is wrong. One whose pings never come back never reports, and the autoscaler then began to fill it, as `a_new_instance_is_not_filled_until_a_next_hop_has_answered_it` showed. It needs a state of its own, "starting", which keeps it out of plans as now, and is no problem in the status until it has lasted too long.

## Tests

- `a_worker_that_is_still_pinging_its_next_hops_for_the_first_time_has_lost_none` in `crates/protocol/src/coordinator/detector/sides.rs`, which is expected to fail
