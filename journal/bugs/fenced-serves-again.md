+++
status = "open"
severity = "low"
breaks = ["B4", "D102", "N1"]
harm = "wrong answer"
summary = "If the log and the switches are all put back from old snapshots, an instance that was failed over can serve again."
when = "The log and the switches start from copies of their disks that are older than a failover. The old owner still runs, and no node that knows of the failover is heard."
effect = "Connections that were reset pass again, under ports that may have been given out since. Beside a second running copy of the tier, a slot has two owners."
remedy = "Stop every instance before you put hosts back from snapshots. Use `ferry restore` to go back in time."
mechanism = "The log and its witnesses"
+++
# fenced-serves-again: a fenced instance serves again after every record of its fence is put back

## How it showed
An independent test at 2c715550 froze an instance until it was failed over, and killed its successor. The log and all switches then started from older copies of their disks, and the instance woke.
100 of 100 connections that had been failed over passed again, with no command, in two runs of two. With the current disks none did.

## Cause
No node that knows of the fence is heard, so the tier sees just what it would after a power cut. If the successor is alive behind a partition, in a second running copy of the tier, the slots have two owners. That has not been run.

[witness-gaps](witness-gaps.md#what-no-rule-can-prevent) argues that any rule against this needs an operator after every power cut. An independent reading found that its two runs do look alike, but that the conclusion says too much.
In both runs the instance has outlived the log and the switches. After a power cut of the whole site it has not, and has no flows to bring back. So a rule could ask for `ferry confirm`, or start the slots empty, only when an instance has run on through such a restart.
That would cost those flows, or a wait for the operator, whenever just the control hosts lose power. It is a choice between a right answer and open flows, which was made for the flows. So this stays a bug.
[The model](../decisions/resumption.md) behind the present rule leaves out moves, changes of voters and late messages.

## Tests
- Expected to fail: the case `witnesses:all-rewound` in `tools/promises/cases/witnesses.py`
