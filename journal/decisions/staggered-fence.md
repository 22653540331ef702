# A large tier's switches do not write a fence at the same moment

## The problem
`harborline-killed` [failed three times of three](../runs/busy-tiers.md), by 67, 71 and 76 ms, each time about 2.4 s after the instance was killed. Flows that the dead instance had never owned were delayed too.

A shortened copy of the scenario ran once under `tools/spikes`, on 32 cores of family 26 with no profile. That run passed, so the trace shows what a failover costs, and not the failure itself. At rest about 13 cores were idle.

| moment | work | processor time | median delay |
| --- | --- | --- | --- |
| The fence | Each of 200 switches copies its table, and a thread encodes and syncs it. | 0.4 s within 35 ms, over half of it in those threads | from 11 to 24 ms |
| The successors' announcements | Each switch looks through what it has stored for the dead worker, once for each successor, and drops most of it. | 0.25 s within 25 ms | from 11 to 15 ms |

The run that failed by 76 ms had both rises, and a third of the first one's size as the last successors were named. About one worker's packets were late then. Our guess is that this worker waited for a core behind the writers. Time was also stolen in that run: 11 s, in two runs of 77 s together.

The roofline is the idle cores: 0.4 s of work needs 31 ms of them, and any quicker write takes its time from packets.

## The options
| option | result |
| --- | --- |
| Write only the fence, in a file of its own | It would remove most of the cost, but is a new stored format with its own rules of recovery. Not built. |
| Give the writers a lower priority | On a full host a failover would wait for them without bound, and the copy would stay on the packet thread. Not built. |
| Look through the store once for all successors | It saves 0.07 s at most, and packets would have to wait for the end of the turn. Not built. |
| **Spread the writes over 100 ms, by the switch's id** | Chosen. Writes that bring only moves were spread already. |

It applies to tiers of 25 switches or more, and to every change that was written at once. A fence still counts only when it is on the disk.

## The result
| build | seed | slots that died | verdict | highest median and p99 of any 20 ms in the failover | successors after |
| --- | --- | --- | --- | --- | --- |
| 0c27ffd5 | 58401 | 190 | **fail,** 76 ms | 27, 50 ms | 2.44 s |
| 5d651cbc | 58401 | 63 | pass, 40 ms | p99 under 26 ms | 2.40 s |
| 5d651cbc | 58411 | 192 | pass, 60 ms | 24, 44 ms | 2.40 s |

The limit of 50 ms is on what a packet takes beyond the usual 11.5. The runs did not take turns, other jobs used some of the machine, and the first pass lost a third as many slots, so **this is weak evidence.**
In the last run the rise at the fence was gone, and the one that is left came with the successors' announcements. That run also had a stall of 113 ms with no operation running.

Three runs each on family 25, in turn with a build that lacks it, [all failed, and showed no gain](failover-on-a-full-host.md).

The writes have [since been spread over 250 ms](failover-on-a-full-host.md#a-profile-on-family-25), which makes both figures below two and a half times as long.

## What it costs
A failover waits for a majority of the switches, which is about 50 ms longer. One that must wait for all of them is 100 ms longer.

## What still stands in the way
The announcements still cost all switches their time at once.
