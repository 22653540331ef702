+++
status = "open"
severity = "high"
breaks = ["D41", "D42"]
harm = "lost packets"
summary = "After a burst, a host whose many switches share cores with its workers can stay at a fraction of its rate."
when = "Dozens of switches share cores with the workers, and the host is overloaded for a second or two."
effect = "A fifth of the normal traffic may come out, seconds late, until the load falls well below what the host carried before. `ferry status` shows the workers as idle and stalled."
remedy = "Give the switches and the instances separate cores, or keep such a host well below its limit."
+++

# stays-collapsed: a short overload leaves a shared host at a fraction of its rate

## How it showed
An independent test ran 25 switches and 5 instances on 4 cores, with the scheduler. The tier carried 12 Mpps. After two seconds at 24 it delivered under 2 of 9 Mpps for as long as the test lasted, up to 4.8 s late, by rings and by UDP.

## Cause
A packet that waits costs its switch several times as much as one that passes, so switches with queues never sleep. They far outnumber the workers and have the same priority, so they take nine tenths of the cores. The starved workers then keep the queues long.

## What has been tried
These are single runs of 25 switches and 4 instances on 3 cores of a busy host, at 3.5 to 4 Mpps after a burst. That was about all that the tier could carry.

| switches | came out, Mpps |
| --- | --- |
| [shed cheaply once their sockets lag](shedding-swamps-switches.md) | 0.4 to 0.9 |
| the same, with a niceness of 10 and not 4 | 2.5 to 3.0 |
| the same, with 14 | 2.3 to 3.0 |
| the same, with 19 | 2.0 to 2.5 |

The first fails because the switches do keep up, at the workers' expense. A lower priority was not kept: packets were still seconds late, and it would also act on a full host that is not overloaded, where it has not been measured.

A switch of a large tier was also made to shed cheaply if it shed at all while it waited for a core a third of the time. In one run of a debug build, which had no slack even before the burst, it delivered half of its load six seconds afterwards.
That shows no gain, and it would cost the ranking of senders, so it was not kept.

## Tests
It has none, since the simulator charges a switch nothing for its work.
