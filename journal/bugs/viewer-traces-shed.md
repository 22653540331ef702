+++
status = "open"
severity = "medium"
breaks = ["D26"]
harm = "lost packets"
summary = "A viewer's traces can make a busy worker shed packets."
when = "The tier has tens of thousands of backends, and somebody asks for traces in a loop."
effect = "A worker that is over half busy sheds packets."
remedy = "Give the viewer's token only to those whom you trust."
mechanism = "Commands, the API and upkeep"
+++

# viewer-traces-shed: a viewer's traces made a worker shed live traffic

## How it showed

In an independent test the tier had 4,096 VIPs with 8 backends each, and a viewer asked for traces in a loop. A worker that was 60% busy shed up to a fifth of its packets.

## Cause

A trace runs on a copy of the slot and of the worker's context, on the packet thread. That copied all VIPs and backends, which took 15 ms, and nothing spaced traces out.

## Tests

None is written yet.
