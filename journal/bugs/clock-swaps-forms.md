+++
status = "open"
severity = "low"
breaks = ["B8"]
harm = "reordering"
summary = "If a switch's wall clock steps back by a few milliseconds, a flow that arrives both in bundles and as plain VXLAN can be reordered."
when = "A peer sends one flow in both forms. The clock is set back between two of its datagrams, by less than they then wait in the switch's sockets."
effect = "Those packets change places."
remedy = "Have the time daemon slew the clock."
mechanism = "The edge"
+++

# clock-swaps-forms: the edge's two sockets are merged by the wall clock

## How it showed
Its author saw it while giving bundles [a socket of their own](../decisions/no-receive-offload.md). It has not been tried on real processes.

## Cause
The kernel's timestamps are all that orders the two sockets, and they go by the wall clock. A step back shows only while an older timestamp still lies in the future.

## A fix to try
Measure the step against the monotonic clock, and take a timestamp that falls within one socket for the place of it.

## Tests
`so_it_does_if_both_have_waited_for_longer_than_the_clock_was_set_back_by` in `crates/node/src/driver/edge/runs.rs`
