# Telling a worker that a silent switch is still ready

## The problem
A worker gives up on a switch that it has not heard for the router's hold time. Only the leader could tell it that such a switch was still ready, so with no leader a broken path [remapped a flow](../bugs/leaderless-path.md).

## The options
Only the last was built. The others were rejected by reasoning.

| option | against |
| --- | --- |
| Give up on nobody while there is no leader | A rack with a switch and most coordinators would stop new DNS for good. |
| A switch with no leader becomes unready if it misses any worker | One death would make them all unready. |
| Pass on only the switches that say that they miss somebody | A switch that has just restarted, or whose table lacks that worker, misses nobody yet. After a death all 200 say so. |
| Pass on how long ago each switch was ready | About 800 bytes in each request with 200 switches. Time in transit is not counted, so a report that circulates ages too slowly. |
| **One bit for each switch that has said that it is ready, passed on once** | 26 bytes in each request with 200 switches. A renewal has only the bits that its asker lacked, which as a rule is none. |

A bit can be 3 s old when it arrives. That would have added 3 s to every wait for a dead switch, so a worker heeds it only for a switch that it has not heard for longer than that.

## What it does not do
The switch with the broken path stays ready until a coordinator leads. To withdraw it safely, somebody must see to it that no more than half of the switches do.

## Review
A review read this together with the other changes to silent switches, fences and voters.

- Two entries had been called limits, though each shows only a conflict between two promises. [changed-rate](../bugs/changed-rate.md) and [partition-remap](../bugs/partition-remap.md) are open bugs. The argument for [last-voters](../bugs/last-voters.md) holds.
- The leader took a switch that reported no miss to reach every worker, even one that its table did not list yet. A spare that died as it joined could so make a healthy switch unready. That is mended.
- A seed that was put down to a finished quarantine coming back was the open move of [long-quarantine](../bugs/long-quarantine.md). That part is mended.
- Nine seeds failed because the simulator's operator waited for a switch to exit before restoring the log for which that switch stayed. [The changed tests](../runs/changed-tests.md) list this and three more.
