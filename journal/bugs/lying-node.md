+++
status = "open"
severity = "low"
breaks = []
harm = "security"
summary = "A node that is broken or stolen can take half of a worker's capacity, grow the tier, and perhaps keep every coordinator from leading."
when = "A node with valid keys sends false reports."
effect = "Other switches' packets are shed sooner, and the autoscaler adds instances. A false report of a later table may stop all leadership."
remedy = "Stop that node, and `ferry keys revoke` it."
mechanism = "Keys and trust"
+++
# lying-node: one node's false reports can mislead the tier

## How it showed
It is what was left when [false-demand](false-demand.md) and [rewound-log](rewound-log.md) were mended. It is known from reading.

## Cause
A worker believes what a switch says of its queue. So a switch that lies can take half of the windows, and inflate the load that the autoscaler sees.
A coordinator believes one node that reports a later table than the log has, as it must believe the last survivor. So one false report can depose every leader. That was written before the log had witnesses, and has not been checked since.

## Tests
None has been written yet.
