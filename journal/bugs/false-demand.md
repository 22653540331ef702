+++
status = "mended"
+++

# false-demand: a switch that lies about its queue makes a busy worker shed for all the others

Mended by [the window and the deadline](../decisions/window-and-deadline.md), which replaced the overload control that is described below. Its tests pass, and are no longer marked. A switch that lies can still take half of the windows, and inflate the load that the autoscaler sees.

## How it showed

In the worker's own arithmetic, and not on the shipped program. A worker whose core was full, and which had no queue, was told by one switch of a million packets queued. It then had its switches admit 0.1% of their packets.

## Cause

A worker adds up what its switches say that they are offered. It sheds only while its own core is full, and for 40 ms after, so a lie does nothing to a worker that has time to spare.

## Fix

None was made. The liar must be a switch that has been broken into, or a process of the tier's own user on the worker's host, which is given a ring. Either can do worse: such a switch can speak as any other, and such a process can send true packets until the worker is full.

To believe a switch only as far as it delivers would not help. A liar that delivers the admitted share of what it claims says and does just what an honest switch does under a true flood, and that never costs him more packets than one
worker carries. Only shedding that differs from switch to switch would tell on him, and [every switch must shed alike](../../docs/design/load.md#overload). This was reasoned, and not tried.

## Cost

Nothing.

## Tests

- `one_switch_cannot_talk_a_busy_worker_into_shedding_for_the_others` in `crates/protocol/src/overload/windows.rs`

That test is the measurement.

## Review

Nothing was tried. By arithmetic the argument holds: a liar who delivers a tenth of what the worker carries, and claims a hundred times as much as it carries, is believed by any rule that goes by deliveries.
