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

## Why no rule can mend all of it
Cut the instance off from every other node at some moment, and copy the disks of the log and the switches just after. Two runs go on from there.

1. The instance is failed over. Its successor serves and dies, and the log and the switches start again from the copies.
2. Their hosts lose power at the moment of the copy, and start again at the same time as in the first run.

When the cut heals, every node that is heard has the same disk in both runs, and the instance has received the same messages at the same times. So any rule does the same in both.
In the second run the instance has the only copy of flows that nobody has reset, and must serve them with nobody awake. So it serves in the first too.

## A fix to try for the rest
In the test above the copies are two seconds older than the instance's last lease, so the runs differ. Each renewal follows a write of the head. If it carried the head's counter, and the worker reported that in a roll call, the leader would know that its log is an old copy.
It would still not know whether anybody was fenced, so it would have to end every instance's flows, also when last night's snapshots are put back and nothing has failed since. Today those flows go on. This has not been built.

## Tests
- Expected to fail: the case `witnesses:all-rewound` in `tools/promises/cases/witnesses.py`
